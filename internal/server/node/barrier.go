package node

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
	// barrierReadTimeout covers a leader election.
	barrierReadTimeout  = 5 * time.Second
	barrierPollInterval = 100 * time.Millisecond
)

// readBarrier returns an entry that covers everything that partition acknowledged before the call.
// A store's head covers only its events, because a tombstone or a mark has no seq.
func (b *Backend) readBarrier(ctx context.Context, partition uint64) (storage.EntryID, error) {
	barrier, err := b.startRequest(ctx, peerwire.NewReadBarrierRequest(partition))()
	if err != nil {
		return storage.EntryID{}, fmt.Errorf("reach the leader of partition %d: %w", partition, err)
	}
	if barrier.GetAppliedTerm() == 0 {
		return storage.EntryID{}, fmt.Errorf("the leader of partition %d runs a version without read barriers: %w", partition, backend.ErrUnavailable)
	}
	return storage.EntryID{Index: barrier.GetAppliedIndex(), Term: barrier.GetAppliedTerm()}, nil
}

// retryAtBarrier repeats read with one barrier, which a follower reaches shortly after its leader.
func retryAtBarrier[R any](ctx context.Context, b *Backend, storeID string, read func(context.Context, storage.EntryID) (R, error)) (none R, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, barrierReadTimeout, errRequestTimeout)
	defer cancel()
	barrier, err := b.readBarrier(ctx, b.env.Placement.Load().FindPartition(storeID))
	if err != nil {
		return none, err
	}
	for {
		result, err := read(ctx, barrier)
		if err == nil || errors.Is(err, backend.ErrStoreDeleted) {
			return result, err
		}
		select {
		case <-time.After(barrierPollInterval):
		case <-ctx.Done():
			return none, err
		}
	}
}

// readAfterBarrier returns the result of read if this node's replica has applied barrier.
func readAfterBarrier[R any](r *replicaReader, storeID string, barrier storage.EntryID, read func() (R, error)) (none R, _ error) {
	partition := r.env.Placement.Load().FindPartition(storeID)
	checkReplica := func() error {
		applied, err := r.disk.DB.ReadApplied(partition)
		if err != nil {
			return r.convertReadError(partition, err)
		}
		return r.checkBarrier(partition, applied, barrier)
	}
	if err := checkReplica(); err != nil {
		return none, err
	}
	result, err := read()
	if err != nil {
		return none, err
	}
	// A replica that was removed during read has found nothing.
	return result, checkReplica()
}

// checkBarrier also fails on a node without a replica, which has applied nothing.
func (r *replicaReader) checkBarrier(partition uint64, applied, barrier storage.EntryID) error {
	if applied.Term < barrier.Term || applied.Index < barrier.Index {
		return fmt.Errorf("partition %d on node %d has applied entry %d of term %d, expected at least entry %d and term %d: %w",
			partition, r.env.NodeID, applied.Index, applied.Term, barrier.Index, barrier.Term, backend.ErrUnavailable)
	}
	return nil
}
