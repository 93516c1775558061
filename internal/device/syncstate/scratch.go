package syncstate

import (
	"bytes"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// scratchView is the view of the replays for the server. It remembers the events
// that it has applied, so that the next replay starts at the first difference. In
// a busy store that is near the end of a queue of about a thousand events.
type scratchView struct {
	layer
	steps deque[step]
	// nextIndex is the number of steps that the current replay has passed.
	nextIndex int
	// repeatCount is the number of sent events that the current replay had to apply again.
	repeatCount int
	// hasFailure reports that the current replay passed over an event that the reducer failed on.
	hasFailure bool
}

// step is one applied version.
type step struct {
	record *eventlog.Record
	// isReplayed reports that the rebase function produced it on the steps before it.
	isReplayed bool
	endWrite   int
	// seq is the predicted Seq of record or, for a tombstone, of the event before it.
	seq uint64
	// hasReadSeq reports that the reducer called GetSeq.
	hasReadSeq bool
}

// rewind starts a replay on the confirmed view.
func (s *scratchView) rewind() { s.nextIndex, s.repeatCount = 0, 0 }

// skipStep passes the next step if it has applied record already.
func (s *scratchView) skipStep(record *eventlog.Record, needsReplay bool) bool {
	steps := s.steps.items
	isSame := s.nextIndex < len(steps) && steps[s.nextIndex].record == record && (steps[s.nextIndex].isReplayed || !needsReplay)
	if isSame {
		s.nextIndex++
	}
	return isSame
}

// skipGroup passes the next steps if they have replayed all of members, with the sent versions as the result.
func (s *scratchView) skipGroup(members group) bool {
	for index, member := range members {
		if !s.skipStep(&member.sent.record, true) {
			s.nextIndex -= index
			return false
		}
	}
	return true
}

// beginStep rolls back the steps that the current replay has not passed.
func (s *scratchView) beginStep() *layer {
	s.rollBack(s.findStartWrite(s.nextIndex))
	s.steps.truncate(s.nextIndex)
	return &s.layer
}

func (s *scratchView) findStartWrite(stepIndex int) int {
	if stepIndex == 0 {
		return s.firstWrite
	}
	return s.steps.items[stepIndex-1].endWrite
}

// predictSeq returns the Seq of the next step's event.
func (s *scratchView) predictSeq(cursor eventlog.Cursor) uint64 {
	if s.nextIndex == 0 {
		return cursor.Seq + 1
	}
	return s.steps.items[s.nextIndex-1].seq + 1
}

// endStep follows the reducer's run on a record that was not replayed.
func (s *scratchView) endStep(record *eventlog.Record, seq uint64) {
	s.addStep(step{record: record, endWrite: s.getNextWrite(), seq: seq, hasReadSeq: s.hasReadSeq})
}

// addStep takes a step with the result of predictSeq.
func (s *scratchView) addStep(added step) {
	if added.record.IsTombstone() {
		added.seq--
	}
	s.steps.push(added)
	s.nextIndex++
}

// confirm follows the confirmed view, which has just applied record.
func (s *scratchView) confirm(record *eventlog.Record) {
	for len(s.steps.items) > 0 {
		first := s.steps.items[0]
		isTombstone := first.record.IsTombstone()
		if !isTombstone && !bytes.Equal(first.record.Bytes, record.Bytes) {
			s.clearForReuse()
			s.steps.truncate(0)
			return
		}
		s.release(first.endWrite)
		if s.steps.removeFirst(1); !isTombstone {
			return
		}
	}
}

func (s *scratchView) reset() {
	s.clear()
	s.steps.truncate(0)
}
