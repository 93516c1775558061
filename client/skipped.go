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
	var records []Record
	switch held := s.machine.GetHeldLog(); {
	case held != nil:
		records = held.Records[held.CountEvents(after.Seq):]
	case s.retained.containsEvent(after.Seq + 1):
		_, records = decodeBatches(s.retained.selectBatches(after.Seq, untilSeq), after.Seq, untilSeq)
	default:
		s.startSkippedEvents()
		return
	}
	// The events are at hand, so their call precedes the stored outcomes and the connection.
	if s.header.CallbackCursor = (Cursor{}); len(records) > 0 {
		s.undelivered, s.unreportedCursor = slices.Insert(s.undelivered, 0, syncstate.Effects{Confirmed: records}), after
	}
}

// countLogChanges counts the replacements of the device's log.
func (s *Store) countLogChanges() int { return s.machineStatus.RecoveryCount + s.switchCount }

func (s *Store) startSkippedEvents() {
	changeCount := s.countLogChanges()
	s.syncer.Go(func() { s.deliverSkippedEvents(changeCount) })
}

// deliverSkippedEvents gives OnConfirmed the events that a snapshot has skipped, and the later ones
// until it reaches the view. It reads one batch at a time, and only while the view is at the head.
// A later recovery or change of topics ends it.
func (s *Store) deliverSkippedEvents(changeCount int) {
	backlog := s.openBacklog(true)
	defer s.closeBacklog(backlog)
	for failureCount := 0; s.ctx.Err() == nil; {
		s.mutex.Lock()
		after, status, changed := s.header.CallbackCursor, s.getStatus(), s.getChangeSignal()
		isDone := changeCount != s.countLogChanges()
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
		case s.deliverSkippedBatch(after, status, backlog, changeCount) == nil:
			failureCount = 0
		default:
			failureCount++
			s.waitForRetry(time.After(getBackoff(failureCount)), nil)
		}
	}
}

func (s *Store) deliverSkippedBatch(after Cursor, status Status, backlog *retainedLog, changeCount int) error {
	records, err := s.readConfirmed(s.ctx, after, storeSnapshot{Status: status, end: status.Cursor}, batchEventCount, backlog)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && changeCount == s.countLogChanges() {
		err = s.callUnlocked("OnConfirmed", func() { s.options.OnConfirmed(records) })
	}
	if changeCount != s.countLogChanges() {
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
