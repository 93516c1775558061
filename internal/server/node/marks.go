package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/rpc"
	"github.com/wistera/lineal/internal/storage"
)

// markTimeout covers a leader election.
const markTimeout = 5 * time.Second

// EventMark names an event that a device passes if its reducer fails on it.
type EventMark struct {
	StoreID string `json:"store_id"`
	Seq     uint64 `json:"seq"`
}

// eventMarks writes and reads the marks of all stores.
type eventMarks struct {
	*environment
	backend          *Backend
	listMarks        rpc.Procedure[string, []uint64]
	listCurrentMarks rpc.Procedure[markCall, []uint64]
}

type markCall struct {
	StoreID string          `json:"store_id"`
	Barrier storage.EntryID `json:"barrier"`
}

func newEventMarks(b *Backend) *eventMarks {
	return &eventMarks{
		environment: b.environment, backend: b,
		listMarks: rpc.Register(b.calls, "list_marks", b.replicas.listMarks),
		listCurrentMarks: rpc.Register(b.calls, "list_current_marks", func(ctx context.Context, call markCall) ([]uint64, error) {
			return readAfterBarrier(b.replicas, call.StoreID, call.Barrier, func() ([]uint64, error) { return b.replicas.listMarks(ctx, call.StoreID) })
		}),
	}
}

// markEvent returns once mark is durable on a majority. It is idempotent.
func (m *eventMarks) markEvent(ctx context.Context, mark EventMark) error {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	head, err := m.backend.ReadHead(ctx, mark.StoreID)
	if err != nil {
		return err
	}
	if mark.Seq == 0 || mark.Seq > head.Seq {
		return newNotFoundError("store %q has no event with seq %d; its head is %d", mark.StoreID, mark.Seq, head.Seq)
	}
	seqs, err := m.readMarks(ctx, mark.StoreID, true)
	if err != nil || slices.Contains(seqs, mark.Seq) {
		return err
	}
	if len(seqs) >= eventlog.MaxMarkCount {
		return fmt.Errorf("store %q has %d marked events, the maximum: %w", mark.StoreID, len(seqs), eventlog.ErrTooLarge)
	}
	result, err := m.backend.StartAppend(ctx, mark.StoreID, sequencer.AppendRequest{Records: eventlog.AppendTombstone(nil, eventlog.NewMarkKey(mark.Seq))})()
	if err != nil {
		return err
	}
	if result.Status != sequencer.AppendCommitted && result.Status != sequencer.AppendDuplicate {
		return fmt.Errorf("mark seq %d of store %q: %s: %w", mark.Seq, mark.StoreID, result.Message, backend.ErrUnavailable)
	}
	m.env.Logger.Warn("an operator marked an event as malformed", "store_id", mark.StoreID, "seq", mark.Seq)
	return nil
}

// readMarks is a gateway.MarkReader.
func (m *eventMarks) readMarks(ctx context.Context, storeID string, isFresh bool) ([]uint64, error) {
	if isFresh {
		return retryAtBarrier(ctx, m.backend, storeID, func(ctx context.Context, barrier storage.EntryID) ([]uint64, error) {
			return m.readCurrentMarks(ctx, markCall{storeID, barrier})
		})
	}
	nodeIDs := m.getReplicas(storeID)
	if slices.Contains(nodeIDs, m.env.NodeID) {
		nodeIDs = []uint64{m.env.NodeID}
	}
	return m.mergeMarks(ctx, storeID, nodeIDs)
}

func (m *eventMarks) getReplicas(storeID string) []uint64 {
	current := m.env.Placement.Load()
	return current.Replicas(current.FindPartition(storeID))
}

func (m *eventMarks) readCurrentMarks(ctx context.Context, call markCall) (_ []uint64, failures error) {
	for _, nodeID := range m.backend.calls.ListReplicas(call.StoreID) {
		seqs, err := m.listCurrentMarks(ctx, nodeID, call)
		if err == nil {
			return seqs, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, describeReplicaFailures(call.StoreID, failures)
}

// inspectMarks returns the marks of the reachable replicas if it gets no fresh list within storeQueryTimeout.
func (m *eventMarks) inspectMarks(ctx context.Context, storeID string) (seqs []uint64, mayBeIncomplete bool) {
	ctx, cancel := context.WithTimeout(ctx, storeQueryTimeout)
	defer cancel()
	reachableSeqs := make(chan []uint64, 1)
	go func() {
		seqs, _ := m.mergeMarks(ctx, storeID, m.getReplicas(storeID)) // Copies names the replicas that fail.
		reachableSeqs <- seqs
	}()
	if seqs, err := m.readMarks(ctx, storeID, true); err == nil {
		return seqs, false
	}
	return <-reachableSeqs, true
}

// mergeMarks returns the marks that any of nodeIDs has, and fails if none answers.
func (m *eventMarks) mergeMarks(ctx context.Context, storeID string, nodeIDs []uint64) ([]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, storeQueryTimeout)
	defer cancel()
	type answer struct {
		seqs []uint64
		err  error
	}
	var seqs []uint64
	var failures []error
	for _, received := range nodeenv.MapConcurrently(nodeIDs, func(nodeID uint64) answer {
		seqs, err := m.listMarks(ctx, nodeID, storeID)
		return answer{seqs, err}
	}) {
		if seqs = append(seqs, received.seqs...); received.err != nil {
			failures = append(failures, received.err)
		}
	}
	if len(failures) == len(nodeIDs) {
		return nil, fmt.Errorf("read the marks of store %q (%w): %w", storeID, errors.Join(failures...), backend.ErrUnavailable)
	}
	slices.Sort(seqs)
	return slices.Compact(seqs), nil
}
