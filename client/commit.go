package client

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Receipt stands for one committed event until its outcome is known.
type Receipt struct {
	// ID is the event's ID, the same in the log, in streams and in its Outcome.
	ID string

	store    *Store
	record   Record
	metadata syncstate.Metadata
	// outcome and resolved are guarded by the store's mutex. The first waiter
	// creates resolved.
	outcome  *Outcome
	resolved chan struct{}
}

// Commit adds an event with the given Type, Data, ConflictKeys and Topics to the pending
// events. It does not wait for the network. When it returns, the event is durable
// in the local storage and visible in the view. Concurrent commits share one
// write to the disk.
//
// After ErrStorage the event may or may not be pending at the next Open. After
// any other error it was not committed.
func (s *Store) Commit(event Event) (*Receipt, error) {
	receipts, err := s.CommitAll([]Event{event})
	if err != nil {
		return nil, err
	}
	return receipts[0], nil
}

// CommitAll commits independent events in order, with one write to the disk. Each has its
// own outcome: some may be confirmed while others are dropped. For one outcome, use CommitAtomic.
func (s *Store) CommitAll(events []Event) ([]*Receipt, error) { return s.commitEvents(events, false) }

// CommitAtomic commits events with one outcome: all are confirmed, at consecutive sequence
// numbers, or none is. If one is dropped or refused, all are, with its reason. More than
// 256 events or 1 MiB give ErrTooLarge.
func (s *Store) CommitAtomic(events []Event) ([]*Receipt, error) { return s.commitEvents(events, true) }

func (s *Store) commitEvents(events []Event, isAtomic bool) ([]*Receipt, error) {
	receipts, err := s.saveEvents(events, isAtomic)
	if err != nil {
		return nil, fmt.Errorf("commit to store %q: %w", s.options.StoreID, err)
	}
	return receipts, nil
}

func (s *Store) saveEvents(events []Event, isAtomic bool) ([]*Receipt, error) {
	for index, event := range events {
		if event.ID != "" {
			return nil, fmt.Errorf("event has ID %.256q, but Commit assigns the ID: %w", event.ID, ErrInvalid)
		}
		// Validation runs outside the mutex, so errors name an event by its index.
		event.ClientID, event.ID = s.options.ClientID, "#"+strconv.Itoa(index)
		if err := new(event.ToLogEvent()).Validate(); err != nil {
			return nil, err
		}
	}
	receipts, group, err := s.enqueueCommits(events, isAtomic)
	if group != nil {
		<-group.saved
		err = group.err
	}
	return receipts, err
}

// enqueueCommits returns the group that will save the events, or nil if there is
// nothing to wait for.
func (s *Store) enqueueCommits(events []Event, isAtomic bool) ([]*Receipt, *commitGroup, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, nil, ErrClosed
	}
	if s.storageErr != nil {
		return nil, nil, s.storageErr
	}
	if err := s.getDeletionError(); err != nil {
		return nil, nil, err
	}
	for _, event := range events {
		if err := syncstate.CheckCommitScope(event.ConflictKeys, s.machineStatus.Subscription, s.requested); err != nil {
			return nil, nil, err
		}
	}
	metadata := syncstate.Metadata{BaseSeq: new(s.machineStatus.Cursor.Seq), RecoveryCount: s.machineStatus.RecoveryCount}
	receipts, size, ids, commitLength := make([]*Receipt, 0, len(events)), s.pendingSize, s.ids, 1
	if isAtomic {
		commitLength = max(1, len(events))
	}
	for members := range slices.Chunk(events, commitLength) {
		records := ids.encodeCommit(members, s.options.ClientID, len(s.pending)+s.unsavedCount+len(receipts))
		for _, record := range records {
			receipt := &Receipt{ID: record.ID, store: s, record: record, metadata: metadata}
			if isAtomic {
				receipt.metadata.GroupID = records[0].ID
			}
			receipts, size = append(receipts, receipt), size+record.GetSize()
		}
	}
	if isAtomic {
		if err := eventlog.ValidateGroup(len(events), size-s.pendingSize); err != nil {
			return nil, nil, err
		}
	}
	if size > s.options.MaxPendingSize {
		return nil, nil, fmt.Errorf("pending events would have %d bytes, MaxPendingSize is %d: %w",
			size, s.options.MaxPendingSize, ErrTooManyPending)
	}
	s.ids, s.pendingSize, s.unsavedCount = ids, size, s.unsavedCount+len(receipts)
	if s.database == nil {
		s.applyCommits(receipts)
		return receipts, nil, nil
	}
	return receipts, s.addToGroup(receipts), nil
}

func (s *Store) newReceipt(event *LogEvent) *Receipt {
	return &Receipt{ID: event.ID, store: s, record: eventlog.NewRecord(event)}
}

// applyCommits hands durable events to the machine.
func (s *Store) applyCommits(receipts []*Receipt) {
	s.unsavedCount -= len(receipts)
	for _, receipt := range receipts {
		s.addPending(receipt)
		s.machine.CommitWithMetadata(receipt.record.Event, receipt.metadata)
	}
	s.flush()
}

func (s *Store) addPending(receipt *Receipt) {
	s.pending = append(s.pending, receipt)
	s.unsettled.Append(receipt.ID)
}

// resolveReceipts relies on outcomes being in commit order.
func (s *Store) resolveReceipts(outcomes []Outcome) {
	for _, outcome := range outcomes {
		receipt := s.pending[0]
		s.pending[0], s.pending = nil, s.pending[1:]
		s.pendingSize -= receipt.record.GetSize()
		receipt.outcome = &outcome
		if receipt.resolved != nil {
			close(receipt.resolved)
		}
	}
	if len(outcomes) > 0 {
		s.notifyChange()
	}
}

// Wait returns the event's final outcome. If ctx ends, the Store is closed or
// sync stops first, it returns that error and the event stays pending.
func (r *Receipt) Wait(ctx context.Context) (Outcome, error) {
	outcome, resolved := r.getOutcome()
	if outcome == nil {
		err := r.store.waitForSignal(ctx, resolved)
		if outcome, _ = r.getOutcome(); outcome == nil {
			return Outcome{}, fmt.Errorf("wait for the outcome of event %q: %w", r.ID, err)
		}
	}
	return cloneOutcome(*outcome), nil
}

func (r *Receipt) getOutcome() (*Outcome, <-chan struct{}) {
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	if r.outcome == nil && r.resolved == nil {
		r.resolved = make(chan struct{})
	}
	return r.outcome, r.resolved
}
