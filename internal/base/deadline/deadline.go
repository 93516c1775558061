// Package deadline compares the deadlines of state machines, for which the zero
// time means that there is none.
package deadline

import "time"

// Earliest returns the first of deadlines.
func Earliest(deadlines ...time.Time) time.Time {
	var earliest time.Time
	for _, deadline := range deadlines {
		if earliest.IsZero() || (!deadline.IsZero() && deadline.Before(earliest)) {
			earliest = deadline
		}
	}
	return earliest
}

// IsDue reports whether deadline is set and has been reached at time now.
func IsDue(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }
