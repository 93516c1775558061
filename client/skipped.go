package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/device/syncstate"
)

// isCallbackBehind reports whether OnConfirmed gets its events from deliverSkippedEvents.
func (s *Store) isCallbackBehind() bool { return s.header.CallbackCursor != Cursor{} }

// getCallbackCursor returns the position of OnConfirmed if the stored view has passed it, and else the zero value.
func (s *Store) getCallbackCursor() Cursor {
	return cmp.Or(s.header.CallbackCursor, s.unreportedCursor)
}

// resumeSkippedEvents continues after Open. A crash may have left the view behind the callback.
func (s *Store) resumeSkippedEvents() {
	if s.options.OnConfirmed == nil || s.header.CallbackCursor.Seq >= s.machineStatus.Cursor.Seq {
		s.header.CallbackCursor = Cursor{}
	}
	if !s.isCallbackBehind() {
		return
	}
	after, untilSeq := s.header.CallbackCursor, s.machineStatus.Cursor.Seq
	if !s.retained.containsEvent(after.Seq + 1) {
		s.startSkippedEvents()
		return
	}
	// The events are at hand, so their call precedes the stored outcomes and the connection.
	_, records := decodeBatches(s.retained.selectBatches(after.Seq, untilSeq), after.Seq, untilSeq)
	s.undelivered = slices.Insert(s.undelivered, 0, syncstate.Effects{Confirmed: records})
	s.header.CallbackCursor, s.unreportedCursor = Cursor{}, after
}

func (s *Store) startSkippedEvents() {
	recoveryCount := s.machineStatus.RecoveryCount
	s.syncer.Go(func() { s.deliverSkippedEvents(recoveryCount) })
}

// deliverSkippedEvents gives OnConfirmed the events that a snapshot has skipped, and the later ones
// until it reaches the view. It reads one batch at a time, and only while the view is at the head.
// A later recovery ends it.
func (s *Store) deliverSkippedEvents(recoveryCount int) {
	backlog := s.openBacklog(true)
	defer s.closeBacklog(backlog)
	for failureCount := 0; s.ctx.Err() == nil; {
		s.mutex.Lock()
		after, status, changed := s.header.CallbackCursor, s.getStatus(), s.getChangeSignal()
		isDone := recoveryCount != s.machineStatus.RecoveryCount
		if !isDone && after == status.Cursor && len(s.undelivered) == 0 {
			s.setCallbackCursor(Cursor{})
			isDone = true
		}
		s.mutex.Unlock()
		switch {
		case isDone:
			return
		case after == status.Cursor || !status.State.isAtHead():
			s.waitForRetry(nil, changed)
		case s.deliverSkippedBatch(after, status, backlog, recoveryCount) == nil:
			failureCount = 0
		default:
			failureCount++
			s.waitForRetry(time.After(getBackoff(failureCount)), nil)
		}
	}
}

func (s *Store) deliverSkippedBatch(after Cursor, status Status, backlog *retainedLog, recoveryCount int) error {
	records, err := s.readConfirmed(s.ctx, after, storeSnapshot{Status: status}, batchEventCount, backlog)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && recoveryCount == s.machineStatus.RecoveryCount {
		err = s.callUnlocked("OnConfirmed", func() { s.options.OnConfirmed(records) })
	}
	if recoveryCount != s.machineStatus.RecoveryCount {
		return nil
	}
	if s.skippedEventsErr = exposeServerError(err); err == nil {
		for index := range records {
			after = after.Advance(records[index].Bytes, 1)
		}
		backlog.discardThrough(after.Seq)
	}
	s.setCallbackCursor(after)
	return err
}

func (s *Store) setCallbackCursor(cursor Cursor) {
	s.header.CallbackCursor = cursor
	s.openCheckpoint()
	s.notifyChange()
}
