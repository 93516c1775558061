package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
)

const (
	// typicalPartSize is reserved for a read whose size is not yet known.
	typicalPartSize = 512 << 10
	// uploadCostFactor converts the plain bytes of an upload, which a node verifies and
	// forwards, into the bytes of a download that takes as much processor time.
	uploadCostFactor = 4
	// partMemberCount is the number of JSON members of a viewsnapshot.PartInfo.
	partMemberCount = 2
)

// Snapshots reaches the copies of view snapshots on the replicas of a store.
type Snapshots interface {
	// ListManifests returns the manifest of each replica that has one of that generation.
	ListManifests(ctx context.Context, log eventlog.LogID, reducerVersion int) ([]*viewsnapshot.Manifest, error)
	// ReadPart returns nil if no replica has the part.
	ReadPart(ctx context.Context, storeID string, id viewsnapshot.PartID) ([]byte, error)
	WritePart(ctx context.Context, storeID string, id viewsnapshot.PartID, data []byte) error
	// Publish returns the parts that a reachable replica lacks.
	Publish(ctx context.Context, log eventlog.LogID, manifest *viewsnapshot.Manifest) ([]viewsnapshot.PartID, error)
	// FindOutcomes returns those of the events that are in the log up to cursor, which is in the store's history.
	FindOutcomes(ctx context.Context, log eventlog.LogID, cursor eventlog.Cursor, events apiwire.OutcomeRequest) ([]apiwire.LoggedEvent, error)
	// CountClientEvents counts the events of clientIDs up to cursor whose IDs have the form PREFIX.COUNTER.
	CountClientEvents(ctx context.Context, log eventlog.LogID, cursor eventlog.Cursor, clientIDs []string) (eventlog.EventRange, error)
	// ListAuthors returns the clients that have used one of idPrefixes, from a replica that has the confirmed event minSeq.
	ListAuthors(ctx context.Context, storeID string, minSeq uint64, idPrefixes []string) ([]string, error)
	// FindDrops returns those of the events that have a tombstone. An empty ClientID stands for every client.
	FindDrops(ctx context.Context, storeID string, events apiwire.OutcomeRequest) ([]apiwire.Drop, error)
	// ListMarks returns the marked events, which a worker's reducer may fail on.
	ListMarks(ctx context.Context, storeID string) ([]uint64, error)
}

func (e *exchange) parseReducerVersion() (int, error) {
	text := path.Base(e.request.URL.Path)
	version, err := strconv.Atoi(text)
	if err != nil || version < 1 {
		return 0, fmt.Errorf("reducer version is %.32q, expected a positive integer: %w", text, eventlog.ErrInvalid)
	}
	return version, nil
}

func (e *exchange) parsePartID() (id viewsnapshot.PartID, err error) {
	err = id.UnmarshalText([]byte(path.Base(e.request.URL.Path)))
	return id, err
}

// readJSON measures the body before it decodes it. maxListSize bounds the elements of its list with their members.
func (e *exchange) readJSON(maxSize, maxListSize int, value any) error {
	const maxOtherMemberCount = 64
	body, err := readBody(e.request, maxSize, &e.requestMemory)
	if err != nil {
		return err
	}
	meter := apiwire.JSONMeter{MaxElementCount: maxListSize + maxOtherMemberCount}
	if _, err := meter.Write(body); err != nil {
		return err
	}
	if err := reserveBuffer(&e.requestMemory, meter.EstimateDecodedSize()); err != nil {
		return err
	}
	body = bytes.TrimPrefix(body, []byte("\uFEFF"))
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("decode the request body (%.512s): %w", err.Error(), eventlog.ErrInvalid)
	}
	// encoding/json replaces what is not Unicode, which makes distinct IDs equal.
	if !jsontext.Value(body).IsValid(jsontext.AllowDuplicateNames(true)) {
		return fmt.Errorf("the request body has an unpaired surrogate, is not UTF-8, or continues after its JSON value: %w", eventlog.ErrInvalid)
	}
	return nil
}

// findSnapshot passes over the snapshots of another history, which may lack a generation or precede a rollback.
func (s *Server) findSnapshot(ctx context.Context, log eventlog.LogID, reducerVersion int, head eventlog.Cursor) (*viewsnapshot.Manifest, error) {
	manifests, err := s.config.Snapshots.ListManifests(ctx, log, reducerVersion)
	slices.SortFunc(manifests, func(a, b *viewsnapshot.Manifest) int { return cmp.Compare(b.Cursor.Seq, a.Cursor.Seq) })
	for _, manifest := range manifests {
		if err := s.clusterLog.Verify(ctx, log, manifest.Cursor, head); !errors.Is(err, eventlog.ErrHistoryMismatch) {
			return manifest, err
		}
	}
	return nil, err
}

func (s *Server) serveManifest(ctx context.Context, current *exchange) error {
	reducerVersion, err := current.parseReducerVersion()
	if err != nil {
		return err
	}
	log, history, err := s.clusterLog.openLog(ctx, current.storeID)
	if err != nil {
		return err
	}
	head := history.Head
	latest := apiwire.LatestSnapshot{HeadSeq: head.Seq}
	if latest.Snapshot, err = s.findSnapshot(ctx, log, reducerVersion, head); err != nil {
		return err
	}
	if latest.Snapshot != nil {
		latest.HeadSeq = max(head.Seq, latest.Snapshot.Cursor.Seq)
	}
	WriteJSONUntil(current.response, latest, current.grant)
	return nil
}

func (s *Server) servePublication(ctx context.Context, current *exchange) error {
	if err := current.grant.CheckPublish(current.storeID); err != nil {
		return err
	}
	var manifest viewsnapshot.Manifest
	reducerVersion, err := current.parseReducerVersion()
	if err = cmp.Or(err, current.readJSON(viewsnapshot.MaxManifestSize, partMemberCount*viewsnapshot.MaxPartCount, &manifest), manifest.Validate()); err != nil {
		return err
	}
	if manifest.ReducerVersion != reducerVersion {
		return fmt.Errorf("reducer_version is %d, but the path has %d: %w", manifest.ReducerVersion, reducerVersion, eventlog.ErrInvalid)
	}
	current.query.Cursor = &manifest.Cursor
	read, err := s.startRead(ctx, current)
	if err != nil {
		return err
	}
	latest, err := s.findSnapshot(ctx, read.LogID, reducerVersion, read.head)
	var missing []viewsnapshot.PartID
	if err == nil && (latest == nil || latest.Cursor.Seq <= manifest.Cursor.Seq) {
		missing, err = s.config.Snapshots.Publish(ctx, read.LogID, &manifest)
	}
	if err == nil {
		WriteJSON(current.response, apiwire.PublishResult{Missing: append([]viewsnapshot.PartID{}, missing...)})
	}
	return err
}

func (s *Server) servePartUpload(ctx context.Context, current *exchange) error {
	id, err := current.parsePartID()
	if err = cmp.Or(current.grant.CheckPublish(current.storeID), err); err != nil {
		return err
	}
	data, err := readBody(current.request, viewsnapshot.MaxCompressedSize, &current.requestMemory)
	if err != nil {
		return err
	}
	err = current.prepareBody(ctx, func() error {
		if err := current.responseMemory.GrowTo(viewsnapshot.MaxPartSize); err != nil {
			return err
		}
		return s.clusterLog.RunInLane(ctx, current.storeID, func() (int, error) {
			part, err := viewsnapshot.DecompressPart(id, data)
			return uploadCostFactor * max(len(part), len(data)), cmp.Or(err, part.VisitEntries(func(_, _ []byte) {}))
		})
	})
	if err == nil {
		err = s.config.Snapshots.WritePart(ctx, current.storeID, id, data)
	}
	if errors.Is(err, backend.ErrUnavailable) {
		// Replicas refuse the parts of a deleted store, but only the leader can confirm the deletion.
		_, _, leaderErr := s.clusterLog.openLog(ctx, current.storeID)
		err = cmp.Or(leaderErr, err)
	}
	if err == nil {
		WriteJSON(current.response, apiwire.StoredPart{ID: id})
	}
	return err
}

func (s *Server) servePart(ctx context.Context, current *exchange) error {
	id, err := current.parsePartID()
	if err == nil {
		// A replica may not yet know of the store's deletion.
		_, _, err = s.clusterLog.openLog(ctx, current.storeID)
	}
	if err != nil {
		return err
	}
	var data []byte
	err = current.prepareBody(ctx, func() error {
		return s.clusterLog.RunInLane(ctx, current.storeID, func() (int, error) {
			if err := current.responseMemory.GrowTo(typicalPartSize); err != nil {
				return 0, err
			}
			part, err := s.config.Snapshots.ReadPart(ctx, current.storeID, id)
			if err = cmp.Or(err, current.responseMemory.GrowTo(len(part))); err == nil {
				data = part
				current.responseMemory.Resize(len(part))
			}
			return len(part), err
		})
	})
	if err != nil {
		return err
	}
	if data == nil {
		return &apiwire.Error{Status: http.StatusNotFound, Code: apiwire.CodeNotFound, Message: fmt.Sprintf("store %q has no snapshot part %s", current.storeID, id)}
	}
	current.writeImmutableBody(apiwire.PartContentType, data)
	return nil
}

func (e *exchange) readOutcomeRequest(needsClientID bool) (events apiwire.OutcomeRequest, err error) {
	if err := e.readJSON(apiwire.MaxPushBodySize, eventlog.MaxPushEventCount, &events); err != nil {
		return events, err
	}
	if needsClientID || events.ClientID != "" {
		err = eventlog.ValidateName("client_id", events.ClientID)
	}
	for _, id := range events.IDs {
		err = cmp.Or(err, eventlog.ValidateName("event ID", id))
	}
	if err == nil && len(events.IDs) > eventlog.MaxPushEventCount {
		err = fmt.Errorf("ids has %d elements, maximum %d: %w", len(events.IDs), eventlog.MaxPushEventCount, eventlog.ErrTooLarge)
	}
	return events, err
}

// serveDrops tells a restored device which commits of its later file were dropped.
func (s *Server) serveDrops(ctx context.Context, current *exchange) error {
	events, err := current.readOutcomeRequest(false)
	if err = cmp.Or(err, current.grant.CheckAuthors(current.storeID, events.ClientID)); err != nil {
		return err
	}
	if _, _, err := s.clusterLog.openLog(ctx, current.storeID); err != nil {
		return err
	}
	drops, err := s.config.Snapshots.FindDrops(ctx, current.storeID, events)
	if err == nil {
		WriteJSONUntil(current.response, apiwire.DropResponse{Drops: append([]apiwire.Drop{}, drops...)}, current.grant)
	}
	return err
}

func (s *Server) serveOutcomes(ctx context.Context, current *exchange) error {
	events, err := current.readOutcomeRequest(true)
	if err != nil {
		return err
	}
	if current.query.Cursor == nil {
		return fmt.Errorf("the parameter cursor is missing: %w", eventlog.ErrInvalid)
	}
	read, err := s.startRead(ctx, current)
	if err != nil {
		return err
	}
	outcomes, err := s.config.Snapshots.FindOutcomes(ctx, read.LogID, read.start, events)
	if err == nil {
		WriteJSONUntil(current.response, apiwire.OutcomeResponse{Outcomes: append([]apiwire.LoggedEvent{}, outcomes...)}, current.grant)
	}
	return err
}

// serveEventCount tells a device where a snapshot skips events of its own client.
func (s *Server) serveEventCount(ctx context.Context, current *exchange) error {
	if current.query.Cursor == nil || len(current.query.Filter.ClientIDs) == 0 {
		return fmt.Errorf("the parameter cursor or client_id is missing: %w", eventlog.ErrInvalid)
	}
	read, err := s.startRead(ctx, current)
	if err != nil {
		return err
	}
	events, err := s.config.Snapshots.CountClientEvents(ctx, read.LogID, read.start, read.Filter.ClientIDs)
	if err == nil {
		WriteJSONUntil(current.response, apiwire.EventCount{Events: &events}, current.grant)
	}
	return err
}

func (s *Server) serveMarks(ctx context.Context, current *exchange) error {
	// A replica lists no marks for a deleted store.
	if _, _, err := s.clusterLog.openLog(ctx, current.storeID); err != nil {
		return err
	}
	seqs, err := s.config.Snapshots.ListMarks(ctx, current.storeID)
	if err == nil {
		WriteJSONUntil(current.response, apiwire.Marks{Seqs: append([]uint64{}, seqs...)}, current.grant)
	}
	return err
}
