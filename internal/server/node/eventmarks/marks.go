// Package eventmarks writes and reads the marks with which an operator lets devices pass a malformed event.
package eventmarks

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/reads"
	"github.com/wistera/lineal/internal/server/node/requests"
	"github.com/wistera/lineal/internal/server/node/rpc"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// markTimeout covers a leader election.
	markTimeout = 5 * time.Second
	// queryTimeout is short, because marks are read while nodes fail.
	queryTimeout = time.Second
)

// Mark names an event that a device passes if its reducer fails on it.
type Mark struct {
	StoreID string `json:"store_id"`
	Seq     uint64 `json:"seq"`
}

// Service writes and reads the marks of all stores.
type Service struct {
	env              *nodeenv.Environment
	calls            *rpc.Calls
	leaders          *requests.Client
	listMarks        rpc.Procedure[string, []uint64]
	listCurrentMarks rpc.Procedure[markCall, []uint64]
}

type markCall struct {
	StoreID string          `json:"store_id"`
	Barrier storage.EntryID `json:"barrier"`
}

func New(env *nodeenv.Environment, calls *rpc.Calls, leaders *requests.Client, local *reads.LocalReader) *Service {
	return &Service{
		env: env, calls: calls, leaders: leaders,
		listMarks: rpc.Register(calls, "list_marks", local.ListMarks),
		listCurrentMarks: rpc.Register(calls, "list_current_marks", func(ctx context.Context, call markCall) ([]uint64, error) {
			return reads.ReadAfterBarrier(local, call.StoreID, call.Barrier, func() ([]uint64, error) { return local.ListMarks(ctx, call.StoreID) })
		}),
	}
}

// MarkEvent returns once mark is durable on a majority. It is idempotent.
func (m *Service) MarkEvent(ctx context.Context, mark Mark) error {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	history, err := m.leaders.ReadHistory(ctx, mark.StoreID)
	if err != nil {
		return err
	}
	if head := history.Head; mark.Seq == 0 || mark.Seq > head.Seq {
		return apiwire.NewNotFoundError("store %q has no event with seq %d; its head is %d", mark.StoreID, mark.Seq, head.Seq)
	}
	seqs, err := m.ReadMarks(ctx, mark.StoreID, true)
	if err != nil || slices.Contains(seqs, mark.Seq) {
		return err
	}
	if len(seqs) >= eventlog.MaxMarkCount {
		return fmt.Errorf("store %q has %d marked events, the maximum: %w", mark.StoreID, len(seqs), eventlog.ErrTooLarge)
	}
	request := sequencer.AppendRequest{Records: eventlog.AppendTombstone(nil, eventlog.NewMarkKey(mark.Seq)), StoreGeneration: history.Generation}
	result, err := m.leaders.StartAppend(ctx, mark.StoreID, request)()
	if errors.Is(err, backend.ErrGenerationChanged) {
		// An automatic retry could mark another event.
		message := fmt.Sprintf("store %q was restored or has lost data during the request; check its event %d, and repeat the command", mark.StoreID, mark.Seq)
		return &apiwire.Error{Status: http.StatusConflict, Code: apiwire.CodeStateChanged, Message: message}
	} else if err != nil {
		return err
	}
	if result.Status != sequencer.AppendCommitted && result.Status != sequencer.AppendDuplicate {
		return fmt.Errorf("mark seq %d of store %q: %s: %w", mark.Seq, mark.StoreID, result.Message, backend.ErrUnavailable)
	}
	m.env.Logger.Warn("an operator marked an event as malformed", "store_id", mark.StoreID, "seq", mark.Seq)
	return nil
}

// ReadMarks is a gateway.MarkReader.
func (m *Service) ReadMarks(ctx context.Context, storeID string, isFresh bool) ([]uint64, error) {
	if isFresh {
		return requests.RetryAtBarrier(ctx, m.leaders, storeID, func(ctx context.Context, barrier storage.EntryID) ([]uint64, error) {
			return rpc.CallFirstReplica(ctx, m.calls, storeID, m.listCurrentMarks, markCall{storeID, barrier})
		})
	}
	nodeIDs := m.getReplicas(storeID)
	if slices.Contains(nodeIDs, m.env.NodeID) {
		nodeIDs = []uint64{m.env.NodeID}
	}
	return m.mergeMarks(ctx, storeID, nodeIDs)
}

func (m *Service) getReplicas(storeID string) []uint64 {
	current := m.env.Placement.Load()
	return current.Replicas(current.FindPartition(storeID))
}

// InspectMarks returns the marks of the reachable replicas if it gets no fresh list within queryTimeout.
func (m *Service) InspectMarks(ctx context.Context, storeID string) (seqs []uint64, mayBeIncomplete bool) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	reachableSeqs := make(chan []uint64, 1)
	go func() {
		seqs, _ := m.mergeMarks(ctx, storeID, m.getReplicas(storeID)) // Copies names the replicas that fail.
		reachableSeqs <- seqs
	}()
	if seqs, err := m.ReadMarks(ctx, storeID, true); err == nil {
		return seqs, false
	}
	return <-reachableSeqs, true
}

// mergeMarks returns the marks that any of nodeIDs has, and fails if none answers.
func (m *Service) mergeMarks(ctx context.Context, storeID string, nodeIDs []uint64) ([]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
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
