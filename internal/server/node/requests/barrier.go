package requests

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// BarrierReadTimeout covers a leader election.
	BarrierReadTimeout  = 5 * time.Second
	BarrierPollInterval = 100 * time.Millisecond
)

// ReadBarrier returns an entry that covers everything that partition acknowledged before the call.
// A store's head covers only its events, because a tombstone or a mark has no seq.
func (c *Client) ReadBarrier(ctx context.Context, partition uint64) (storage.EntryID, error) {
	barrier, err := c.StartRequest(ctx, peerwire.NewReadBarrierRequest(partition))()
	if err != nil {
		return storage.EntryID{}, fmt.Errorf("reach the leader of partition %d: %w", partition, err)
	}
	return storage.EntryID{Index: barrier.GetAppliedIndex(), Term: barrier.GetAppliedTerm()}, nil
}

// RetryAtBarrier repeats read with one barrier, which a follower reaches shortly after its leader.
func RetryAtBarrier[R any](ctx context.Context, c *Client, storeID string, read func(context.Context, storage.EntryID) (R, error)) (none R, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, BarrierReadTimeout, ErrTimeout)
	defer cancel()
	barrier, err := c.ReadBarrier(ctx, c.env.Placement.Load().FindPartition(storeID))
	if err != nil {
		return none, err
	}
	for {
		result, err := read(ctx, barrier)
		if err == nil || errors.Is(err, backend.ErrStoreDeleted) {
			return result, err
		}
		select {
		case <-time.After(BarrierPollInterval):
		case <-ctx.Done():
			return none, err
		}
	}
}

// CheckBarrier also fails on a node without a replica, which has applied nothing.
func CheckBarrier(nodeID, partition uint64, applied, barrier storage.EntryID) error {
	if applied.Term < barrier.Term || applied.Index < barrier.Index {
		return fmt.Errorf("partition %d on node %d has applied entry %d of term %d, expected at least entry %d and term %d: %w",
			partition, nodeID, applied.Index, applied.Term, barrier.Index, barrier.Term, backend.ErrUnavailable)
	}
	return nil
}
