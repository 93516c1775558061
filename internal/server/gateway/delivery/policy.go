package delivery

import (
	"time"

	"github.com/wistera/lineal/internal/core/cadence"
)

const (
	maxFlushInterval = 20 * time.Millisecond
	// minFlushInterval is the delay below which a timer would overshoot by more than it saves.
	minFlushInterval = 300 * time.Microsecond
	// Bounds of the ratio of a feed's flush interval to the duration of its flush.
	minIdleFactor = 3
	maxIdleFactor = 24
	// Bounds of the wait for a batch. A feed that takes 1% of a core is not worth delaying.
	maxBatchInterval = 100 * time.Millisecond
	maxBatchFactor   = 100
)

// FlushPolicy chooses the least time between the starts of two flushes of a feed.
//
// A flush costs one socket write for each session, whatever it carries. The
// interval is a multiple of that measured cost, so a small store is sent at once
// and an overloaded node coalesces more. The multiple is larger where the
// devices' round trips hide the delay. The zero value is ready for use.
type FlushPolicy struct {
	start time.Time // of the latest flush
	// Smoothed over the flushes. spacing is the time between their starts.
	duration, spacing time.Duration
	eventCount        float64
}

// RecordFlush records a flush that confirmed eventCount events.
func (p *FlushPolicy) RecordFlush(start time.Time, duration time.Duration, eventCount int) {
	// The cap keeps one preemption from delaying the following flushes.
	p.duration += (min(duration, 2*p.duration+minFlushInterval) - p.duration) / 8
	if !p.start.IsZero() { // the first flush jumps to the head
		p.spacing += (min(start.Sub(p.start), time.Second) - p.spacing) / 8
		p.eventCount += (float64(eventCount) - p.eventCount) / 8
	}
	p.start = start
}

// ChooseInterval returns the interval for devices with a typical roundTrip, on a
// node that can afford one flush for batchSize events.
func (p *FlushPolicy) ChooseInterval(roundTrip time.Duration, batchSize float64) time.Duration {
	interval := max(cadence.GetHiddenDelay(roundTrip), minIdleFactor*p.duration)
	interval = min(interval, maxIdleFactor*p.duration, maxFlushInterval)
	batchInterval := time.Duration((batchSize - 1) * float64(p.spacing) / max(p.eventCount, 1))
	interval = max(interval, min(batchInterval, maxBatchFactor*p.duration, maxBatchInterval))
	if interval < minFlushInterval {
		return 0
	}
	return interval
}
