package delivery

import (
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// partialFlushDivisor bounds the partial flushes in an interval, because small frames compress less.
	partialFlushDivisor = 8
	// The changes of a rebase queue with minLongQueueCount events wait until one in confirmedShareDivisor of
	// them is confirmed, which adds about half that share to their time in the queue. They wait
	// at most longQueueFactor intervals or maxLongQueueDelay. journal/queue-flushes.md has the measurements.
	minLongQueueCount, confirmedShareDivisor = 100, 8
	longQueueFactor, maxLongQueueDelay       = 4, 40 * time.Millisecond
)

// FlushSchedule says when a feed's input is due, and for which sessions.
//
// A store has one commit in each epoch, so an event has already waited once when it arrives. A commit
// is therefore due early enough that it normally does not wait again. A change of the rebase queue is due
// late enough that it normally shares the next commit's flush. A message, such as an offer, gets a partial
// flush at once, which writes only to its recipient. The zero value is ready for use.
type FlushSchedule struct {
	interval time.Duration
	// queuedCount is the length of the queue at the latest flush, and confirmedCount its confirmations since startTime.
	queuedCount, confirmedCount int
	// startTime is that of the latest full flush with updates, and partialTime that of the latest partial flush.
	startTime, partialTime time.Time
	// Each due time is zero without such input.
	fullDueTime, partialDueTime time.Time
	isSlow                      bool
}

// RecordUpdate takes an update, or nil for a change of the status.
func (s *FlushSchedule) RecordUpdate(now time.Time, update *wire.Update) {
	isAwaited, confirmedCount := update == nil || update.GetResetTerm() != 0, 0
	for _, change := range update.GetChanges() {
		if change.GetKind() == wire.ChangeKind_CHANGE_KIND_CONFIRM_QUEUED {
			confirmedCount += int(change.GetCount())
		}
		isAwaited = isAwaited || change.GetKind() == wire.ChangeKind_CHANGE_KIND_CONFIRM_RECORDS
	}
	s.confirmedCount += confirmedCount
	dueTime := getLatest(now, s.startTime.Add(s.interval/2))
	switch {
	case isAwaited:
	case s.queuedCount >= minLongQueueCount && s.confirmedCount*confirmedShareDivisor < s.queuedCount:
		dueTime = getLatest(now, s.startTime.Add(s.getQueueInterval()))
	case confirmedCount == 0:
		dueTime = getLatest(now.Add(s.interval/2), s.startTime.Add(s.interval+s.interval/4))
	}
	if s.isSlow && dueTime.Before(s.startTime.Add(s.interval+s.interval/2)) {
		// Normally the next epoch's commit starts the flush earlier.
		dueTime = s.startTime.Add(2 * s.interval)
	}
	s.fullDueTime = deadline.Earliest(s.fullDueTime, dueTime)
}

func (s *FlushSchedule) getQueueInterval() time.Duration {
	if s.queuedCount < minLongQueueCount {
		return s.interval
	}
	return max(min(longQueueFactor*s.interval, maxLongQueueDelay), s.interval)
}

// RecordMessage takes a message for one session.
func (s *FlushSchedule) RecordMessage(now time.Time) {
	s.partialDueTime = getLatest(now, s.partialTime.Add(s.getQueueInterval()/partialFlushDivisor))
}

// SetSlow makes updates skip the epoch after a flush; see pacing.EpochController.IsFanOutSlow. Messages do not wait for that.
func (s *FlushSchedule) SetSlow(isSlow bool) { s.isSlow = isSlow }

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
		s.startTime, s.fullDueTime, s.confirmedCount = now, time.Time{}, 0
	}
	s.partialDueTime = time.Time{}
	return isPartial
}

// EndFlush takes the results of FlushCost.ChooseInterval and Feed.GetQueuedCount.
func (s *FlushSchedule) EndFlush(interval time.Duration, queuedCount int) {
	s.interval, s.queuedCount = interval, queuedCount
}

func getLatest(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}
