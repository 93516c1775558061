package delivery

import "time"

const (
	maxFlushInterval = 20 * time.Millisecond
	// minFlushInterval is the delay below which a timer would overshoot by more than it saves.
	minFlushInterval = 300 * time.Microsecond
	// Bounds of the ratio of a feed's flush interval to the duration of its flush.
	minIdleFactor = 3
	maxIdleFactor = 24
	// roundTripDivisor sets the share of the devices' round trip that coalescing may add.
	roundTripDivisor = 4
)

// FlushPolicy chooses the least time between the starts of two flushes of a feed.
//
// A flush costs one socket write for each session, whatever it carries. The
// interval is a multiple of that measured cost, so a small store is sent at once
// and an overloaded node coalesces more. The multiple is larger where the
// devices' round trips hide the delay. The zero value is ready for use.
type FlushPolicy struct {
	duration time.Duration // smoothed
}

// RecordFlush records how long a flush took.
func (p *FlushPolicy) RecordFlush(duration time.Duration) {
	// The cap keeps one preemption from delaying the following flushes.
	p.duration += (min(duration, 2*p.duration+minFlushInterval) - p.duration) / 8
}

// ChooseInterval returns the interval for devices with a typical roundTrip.
func (p *FlushPolicy) ChooseInterval(roundTrip time.Duration) time.Duration {
	interval := min(max(roundTrip/roundTripDivisor, minIdleFactor*p.duration), maxIdleFactor*p.duration, maxFlushInterval)
	if interval < minFlushInterval {
		return 0
	}
	return interval
}
