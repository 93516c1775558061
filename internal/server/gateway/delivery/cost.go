package delivery

import "time"

const (
	// A feed's interval is at least idleFactor times the duration of its flush, up to maxCostInterval.
	idleFactor      = 3
	maxCostInterval = 20 * time.Millisecond
	// minFlushInterval is the delay below which a timer would overshoot by more than it saves.
	minFlushInterval = 300 * time.Microsecond
	// minCostlyDuration is that of a flush which would hold up those of other feeds.
	minCostlyDuration = 500 * time.Microsecond
)

// FlushCost is the smoothed duration of a feed's flushes, each of which costs one socket
// write for each session, whatever it carries. The zero value is ready for use.
type FlushCost struct{ duration time.Duration }

// RecordFlush takes the duration of a flush with updates.
func (c *FlushCost) RecordFlush(duration time.Duration) {
	// The cap keeps one preemption from delaying the following flushes.
	c.duration += (min(duration, 2*c.duration+minFlushInterval) - c.duration) / 8
}

// IsHigh reports whether a flush deserves a goroutine of its own.
func (c *FlushCost) IsHigh() bool { return c.duration >= minCostlyDuration }

// ChooseInterval returns the usual time between the starts of two flushes. It exceeds
// epochLength for a feed that would otherwise occupy a processor.
func (c *FlushCost) ChooseInterval(epochLength time.Duration) time.Duration {
	interval := max(epochLength, min(idleFactor*c.duration, maxCostInterval))
	if interval < minFlushInterval {
		return 0
	}
	return interval
}
