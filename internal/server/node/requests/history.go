package requests

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// maxHistoryChangeCount bounds the concurrent requests of a command for all partitions.
const maxHistoryChangeCount = 1024

// ReadHistory implements backend.Backend.
func (c *Client) ReadHistory(ctx context.Context, storeID string) (backend.History, error) {
	return c.requestHistory(ctx, peerwire.NewReadHeadRequest(storeID))
}

func (c *Client) requestHistory(ctx context.Context, request *peerwire.Request) (backend.History, error) {
	response, err := c.StartRequest(ctx, request)()
	if err != nil {
		return backend.History{}, err
	}
	return backend.History{
		Head: response.Head(), Generation: eventlog.StoreGeneration(response.GetStoreGeneration()),
		Key: peerwire.DecodeEpochKey(response.GetEpochKey()), CutSeq: response.CutSeq,
	}, nil
}

// ReportLoss implements backend.Backend.
func (c *Client) ReportLoss(ctx context.Context, storeID string, seq uint64, key eventlog.EpochKey) error {
	_, err := c.StartRequest(ctx, peerwire.NewHistoryRequest(storeID, &peerwire.HistoryChange{Kind: peerwire.HistoryChange_KIND_REPORT_LOSS, Seq: seq, EpochKey: key[:]}))()
	return err
}

// CutStore makes the store refuse sequence numbers beyond seq.
func (c *Client) CutStore(ctx context.Context, storeID string, seq uint64) error {
	_, err := c.StartRequest(ctx, peerwire.NewHistoryRequest(storeID, &peerwire.HistoryChange{Kind: peerwire.HistoryChange_KIND_CUT_STORE, Seq: seq}))()
	return err
}

// ChangeHistories returns once every partition that isSelected, which may be nil for all, has committed the change.
func (c *Client) ChangeHistories(ctx context.Context, kind peerwire.HistoryChange_Kind, isSelected func(partition uint64) bool) error {
	changes, ctx := errgroup.WithContext(ctx)
	changes.SetLimit(maxHistoryChangeCount)
	for partition := range uint64(c.env.Placement.Load().PartitionCount()) {
		if isSelected != nil && !isSelected(partition) {
			continue
		}
		changes.Go(func() error {
			request := peerwire.NewHistoryRequest("", &peerwire.HistoryChange{Kind: kind})
			request.Partition = &partition
			if _, err := c.StartRequest(ctx, request)(); err != nil {
				return fmt.Errorf("reach the leader of partition %d: %w", partition, err)
			}
			return nil
		})
	}
	return changes.Wait()
}

func (c *Client) ChangePhase(ctx context.Context, storeID string, change *peerwire.HistoryChange) error {
	_, err := c.StartRequest(ctx, peerwire.NewHistoryRequest(storeID, change))()
	return err
}

// ReadRestoredHistory is ReadHistory that also passes a store whose revival has not ended.
func (c *Client) ReadRestoredHistory(ctx context.Context, storeID string) (backend.History, error) {
	request := peerwire.NewReadHeadRequest(storeID)
	request.IsRestore = true
	return c.requestHistory(ctx, request)
}

// ReadLogHead implements backend.Backend. Only its restore knows the generation of a store whose revival has not ended.
func (c *Client) ReadLogHead(ctx context.Context, log eventlog.LogID) (eventlog.Cursor, error) {
	history, err := c.ReadRestoredHistory(ctx, log.StoreID)
	if err == nil && history.Generation != log.Generation {
		return eventlog.Cursor{}, fmt.Errorf("store %q: %w", log.StoreID, backend.ErrGenerationChanged)
	}
	return history.Head, err
}
