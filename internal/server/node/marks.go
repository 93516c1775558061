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
	backend   backend.Backend
	listMarks procedure[string, []uint64]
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
	m.logger.Warn("an operator marked an event as malformed", "store_id", mark.StoreID, "seq", mark.Seq)
	return nil
}

// readMarks is a gateway.MarkReader. Any replica may answer, because a mark is permanent.
func (m *eventMarks) readMarks(ctx context.Context, storeID string, isFresh bool) ([]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, storeQueryTimeout)
	defer cancel()
	current := m.placement.Load()
	nodeIDs := current.Replicas(current.FindPartition(storeID))
	if !isFresh && slices.Contains(nodeIDs, m.config.NodeID) {
		nodeIDs = []uint64{m.config.NodeID}
	}
	type answer struct {
		seqs []uint64
		err  error
	}
	var seqs []uint64
	var failures []error
	for _, received := range mapConcurrently(nodeIDs, func(nodeID uint64) answer {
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
