package delivery

import (
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
)

// partialFlushDivisor bounds the partial flushes in an interval, because small frames compress less.
const partialFlushDivisor = 8

// FlushSchedule says when a feed's input is due, and for which sessions.
//
// A store has one commit in each epoch, so an event has already waited once when it arrives. A commit
// is therefore due early enough that it normally does not wait again. A change of the rebase queue is due
// late enough that it normally shares the next commit's flush. A message, such as an offer, gets a partial
// flush at once, which writes only to its recipient. The zero value is ready for use.
type FlushSchedule struct {
	interval time.Duration
	// startTime is that of the latest full flush with updates, and partialTime that of the latest partial flush.
	startTime, partialTime time.Time
	// Each due time is zero without such input.
	fullDueTime, partialDueTime time.Time
}

// RecordUpdate takes an update or a change of the status. Devices wait for it if isAwaited, as for a commit.
func (s *FlushSchedule) RecordUpdate(now time.Time, isAwaited bool) {
	dueTime := getLatest(now, s.startTime.Add(s.interval/2))
	if !isAwaited {
		dueTime = getLatest(now.Add(s.interval/2), s.startTime.Add(s.interval+s.interval/4))
	}
	s.fullDueTime = deadline.Earliest(s.fullDueTime, dueTime)
}

// RecordMessage takes a message for one session.
func (s *FlushSchedule) RecordMessage(now time.Time) {
	s.partialDueTime = getLatest(now, s.partialTime.Add(s.interval/partialFlushDivisor))
}

// GetDueTime returns when the next flush must start, or the zero time.
func (s *FlushSchedule) GetDueTime() time.Time {
	return deadline.Earliest(s.fullDueTime, s.partialDueTime)
}

// HasUpdates reports whether a session lacks an update.
func (s *FlushSchedule) HasUpdates() bool { return !s.fullDueTime.IsZero() }

// StartFlush returns Input.IsPartial for a flush that takes all input.
func (s *FlushSchedule) StartFlush(now time.Time) (isPartial bool) {
	if isPartial = !s.partialDueTime.IsZero() && !deadline.IsDue(s.fullDueTime, now); isPartial {
		s.partialTime = now
	} else if !s.fullDueTime.IsZero() {
		s.startTime, s.fullDueTime = now, time.Time{}
	}
	s.partialDueTime = time.Time{}
	return isPartial
}

// SetInterval takes the result of FlushCost.ChooseInterval.
func (s *FlushSchedule) SetInterval(interval time.Duration) { s.interval = interval }

func getLatest(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}
