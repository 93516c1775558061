package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/device/eventstream"
	"github.com/wistera/lineal/internal/device/freshness"
	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// errAbandoned stops a storage that an SDK of schema version 3 has copied for a recovery. The copy
// can have reproduced the lost history, so that no node refuses the cursor any longer.
var errAbandoned = fmt.Errorf("another storage has recovered from this one: %w", ErrHistoryMismatch)

// recoveryState is guarded by the Store's mutex.
type recoveryState struct {
	// initialView is the view before the first event.
	initialView []keyvalue.Entry
	own         syncstate.OwnLog
	// savedOwnSeq is the last event of own that was handed to the storage.
	savedOwnSeq uint64
	// insertedOwnEvents holds the results of own.Insert since then.
	insertedOwnEvents []syncstate.OwnEvent
	// mismatchErr keeps the Store disconnected until a recovery. It is not stored, because its cause may be a wrong URL.
	mismatchErr         error
	isRecoveryRequested bool
}

// Recover continues on the server's history after sync has stopped with ErrHistoryMismatch,
// and else does nothing. It returns once that is durable, and does not wait for the network.
//
// The view returns to the start of the log, and OnConfirmed gets the log from there. This client's
// confirmed events (see Options.RecoverySize) that the server has lost are pushed again, and then the
// pending ones. Those that do not apply as they are become UnresolvedEvents.
//
// A running callback delays the recovery, so a callback must not call Recover.
func (s *Store) Recover(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := context.Cause(s.ctx)
	if err == nil && s.mismatchErr == nil {
		return nil
	}
	s.isRecoveryRequested = true
	sendSignal(s.wakeup)
	for count := s.machineStatus.RecoveryCount; err == nil && count == s.machineStatus.RecoveryCount; {
		changed := s.getChangeSignal()
		s.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		s.mutex.Lock()
		err = errors.Join(context.Cause(ctx), context.Cause(s.ctx))
	}
	if err == nil {
		err = s.saveNow(nil)
	}
	if err != nil {
		return fmt.Errorf("recover store %q: %w", s.options.StoreID, err)
	}
	return nil
}

// haltForRecovery shows err, an ErrHistoryMismatch, as StateStopped. The caller holds the mutex.
func (s *Store) haltForRecovery(err error) {
	s.mismatchErr = fmt.Errorf("sync store %q: %w", s.options.StoreID, err)
	s.reducerErr, s.failedSeq, s.markedSeqs = nil, 0, nil
	s.haltWithCause(s.mismatchErr)
}

// haltWithCause disconnects, and replaces any earlier cause of StateStopped. The caller holds the mutex.
func (s *Store) haltWithCause(cause error) {
	if s.halted.Err() != nil {
		s.halted, s.halt = context.WithCancelCause(s.ctx)
	}
	s.halt(cause)
	s.disconnect()
}

// startRecovery adds the whole change to one checkpoint. The caller is the sync goroutine,
// holds the mutex and has no connection.
func (s *Store) startRecovery() {
	s.flush()
	if s.deliverEffects(); s.ctx.Err() != nil {
		return
	}
	checkpoint, summed := s.machine.Recover(keyvalue.NewTable(slices.Clone(s.initialView)), &s.own), s.openCheckpoint()
	summed.isRecovery, summed.RecoveredChanges, summed.HeldChanges = true, nil, nil
	summed.rebuild.tableChange = tableChange{isCleared: true, size: checkpoint.ViewSize}
	summed.rebuild.addChanges(slices.Clone(s.initialView))
	s.completeRebuild()

	s.recoveryState = recoveryState{initialView: s.initialView, own: syncstate.OwnLog{Unread: new(eventlog.EventRange)}}
	s.header.progress, s.header.CallbackCursor, s.header.SnapshotSeq = progress{}, Cursor{}, 0
	s.savedSeq = 0
	s.discardRetainedEvents()
	s.selection, s.isLoadingSnapshot, s.unusableSeq, s.skippedEventsErr = nil, false, 0, nil
	s.passedEvents, s.connectionErr, s.machineStatus = nil, nil, s.machine.Status()
	s.freshness = freshness.New(convertTime(time.Now()), 0, 0)
	s.halted, s.halt = context.WithCancelCause(s.ctx)
	s.addCheckpoint(checkpoint)
	s.notifyChange()
}

// UnresolvedEvents returns, in commit order, this client's events of a lost history that do not
// apply to the log as they are. They are stored, and are not in the view. Each is retried when the
// log changes, and leaves the list only once it applies or through DiscardUnresolved.
// The refused events of a revoked topic are in the list too.
func (s *Store) UnresolvedEvents() []UnresolvedEvent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	events := slices.DeleteFunc(s.machine.ListRecovered(), func(event UnresolvedEvent) bool { return event.Reason == "" })
	for index := range events {
		events[index].Event = cloneEvent(events[index].Event)
	}
	return events
}

// DiscardUnresolved durably removes the UnresolvedEvents with these IDs, and the others of their
// atomic commits. If one of ids is not in that list, it fails with ErrInvalid and removes none.
func (s *Store) DiscardUnresolved(ids ...string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := ErrClosed
	if !s.isClosed {
		ids, err = s.machine.DiscardUnresolved(ids)
	}
	if err == nil {
		if s.flush(); s.machine.IsSwitchReady() {
			sendSignal(s.wakeup) // Their keys leave the subscription, also offline.
		}
		// The machine's checkpoint may wait for a callback, which may be the caller.
		err = s.saveNow(ids)
	}
	if err != nil {
		return fmt.Errorf("discard events of store %q: %w", s.options.StoreID, err)
	}
	return nil
}

// listUnsettledIDs returns the events that may still be pushed. The caller holds the mutex.
func (s *Store) listUnsettledIDs() eventstream.IDList {
	ids := slices.Clone(s.unsettled)
	for _, event := range s.machine.ListRecovered() {
		if !event.IsRefused && !s.unsettled.Contains(event.Event.ID) {
			ids.Append(event.Event.ID)
		}
	}
	return ids
}
