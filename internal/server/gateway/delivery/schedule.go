package delivery

import "time"

// FlushSchedule says when a feed's input is due.
//
// A store has one commit in each epoch, so an event has
// already waited once when it arrives. A commit is therefore due early enough that
// it normally does not wait again, and other input late enough that it normally
// shares the next commit's flush. The zero value is ready for use.
type FlushSchedule struct {
	startTime time.Time
	interval  time.Duration
}

// RecordFlush records that a flush with updates started at startTime, and the
// interval that FlushCost chose after it.
func (s *FlushSchedule) RecordFlush(startTime time.Time, interval time.Duration) {
	s.startTime, s.interval = startTime, interval
}

// GetDueTime returns when input must be flushed. hasCommit means that it moves the head.
func (s *FlushSchedule) GetDueTime(hasCommit bool) time.Time {
	if hasCommit {
		return s.startTime.Add(s.interval / 2)
	}
	return s.startTime.Add(s.interval + s.interval/4)
}
