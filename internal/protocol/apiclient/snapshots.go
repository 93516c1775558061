package apiclient

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
)

func formatSnapshotPath(storeID string, reducerVersion int) string {
	return FormatStorePath(storeID, "snapshots/"+strconv.Itoa(reducerVersion))
}

func formatPartPath(storeID string, id viewsnapshot.PartID) string {
	return FormatStorePath(storeID, "snapshot-parts/"+id.String())
}

// requireMember returns a call.checkResult.
func requireMember(isPresent func() bool) func() error {
	return func() error {
		if !isPresent() {
			return errors.New("a required member is missing")
		}
		return nil
	}
}

func (c *Client) postJSON(ctx context.Context, path string, body, result any, isComplete func() bool) error {
	data, err := json.Marshal(body)
	if err != nil {
		return err
	}
	return c.fetchJSON(ctx, call{method: http.MethodPost, path: path, contentType: "application/json", body: data, checkResult: requireMember(isComplete)}, result)
}

// FindSnapshot returns the latest snapshot of a reducer version.
func (c *Client) FindSnapshot(ctx context.Context, storeID string, reducerVersion int) (latest apiwire.LatestSnapshot, err error) {
	err = c.fetchJSON(ctx, call{method: http.MethodGet, path: formatSnapshotPath(storeID, reducerVersion)}, &latest)
	return latest, err
}

// ReadSnapshotPart passes the compressed part to decode, and retries if that fails.
func (c *Client) ReadSnapshotPart(ctx context.Context, storeID string, id viewsnapshot.PartID, decode func(data []byte) error) error {
	return c.retry(ctx, func(current *attempt) error {
		response, err := current.send(ctx, call{method: http.MethodGet, path: formatPartPath(storeID, id)})
		if err != nil {
			return err
		}
		defer response.Body.Close()
		data := bytes.NewBuffer(make([]byte, 0, min(response.ContentLength, viewsnapshot.MaxCompressedSize)+bytes.MinRead))
		if _, err := data.ReadFrom(io.LimitReader(response.Body, viewsnapshot.MaxCompressedSize)); err != nil {
			return err
		}
		return decode(data.Bytes())
	})
}

// UploadSnapshotPart takes the result of Part.Compress.
func (c *Client) UploadSnapshotPart(ctx context.Context, storeID string, id viewsnapshot.PartID, data []byte) error {
	var stored apiwire.StoredPart
	return c.fetchJSON(ctx, call{
		method: http.MethodPut, path: formatPartPath(storeID, id), contentType: apiwire.PartContentType, body: data,
		checkResult: requireMember(func() bool { return stored.ID == id }),
	}, &stored)
}

// PublishSnapshot has published manifest if it returns no missing parts.
func (c *Client) PublishSnapshot(ctx context.Context, storeID string, manifest *viewsnapshot.Manifest) (missing []viewsnapshot.PartID, err error) {
	var result apiwire.PublishResult
	err = c.postJSON(ctx, formatSnapshotPath(storeID, manifest.ReducerVersion), manifest, &result, func() bool { return result.Missing != nil })
	return result.Missing, err
}

// FindOutcomes returns those of the events that are in the log at or before cursor.
func (c *Client) FindOutcomes(ctx context.Context, storeID string, cursor eventlog.Cursor, events apiwire.OutcomeRequest) ([]apiwire.LoggedEvent, error) {
	var result apiwire.OutcomeResponse
	err := c.postJSON(ctx, FormatStorePath(storeID, "outcomes?cursor="+cursor.String()), events, &result, func() bool { return result.Outcomes != nil })
	return result.Outcomes, err
}

// CountClientEvents counts the events of clientIDs at or before cursor whose IDs have the form PREFIX.COUNTER.
func (c *Client) CountClientEvents(ctx context.Context, storeID string, cursor eventlog.Cursor, clientIDs []string) (eventlog.EventRange, error) {
	var result apiwire.EventCount
	query := apiwire.Query{Cursor: &cursor, Filter: apiwire.Filter{ClientIDs: clientIDs}}
	if err := c.fetchJSON(ctx, call{
		method: http.MethodGet, path: FormatStorePath(storeID, "event-count"), parameters: query.Encode(),
		checkResult: requireMember(func() bool { return result.Events != nil }),
	}, &result); err != nil {
		return eventlog.EventRange{}, err
	}
	return *result.Events, nil
}

// FindDrops returns those of the events that have a tombstone. An empty ClientID stands for every client.
func (c *Client) FindDrops(ctx context.Context, storeID string, events apiwire.OutcomeRequest) ([]apiwire.Drop, error) {
	var result apiwire.DropResponse
	err := c.postJSON(ctx, FormatStorePath(storeID, "drops"), events, &result, func() bool { return result.Drops != nil })
	return result.Drops, err
}

// ListMarks returns the sequence numbers of the events that an operator has marked.
func (c *Client) ListMarks(ctx context.Context, storeID string) ([]uint64, error) {
	var marks apiwire.Marks
	err := c.fetchJSON(ctx, call{
		method: http.MethodGet, path: FormatStorePath(storeID, "marks"), checkResult: requireMember(func() bool { return marks.Seqs != nil }),
	}, &marks)
	return marks.Seqs, err
}
