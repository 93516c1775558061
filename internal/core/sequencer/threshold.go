package sequencer

import (
	"slices"
	"time"
)

const (
	thresholdLifetime = 50 * time.Millisecond
	// commonDelayFactor leaves room for the spread of a delay that overload causes.
	commonDelayFactor = 2
)

// thresholds holds the round trips above which a link counts as slow.
type thresholds struct {
	// usual follows the median of the links' averages.
	usual time.Duration
	// current also follows the present delays of the fastest quarter of the links: if
	// they are late too, the cause is common to all, and evictions would only add work.
	current time.Duration
	// peak is the unit of all timeouts. It holds the highest current until peakEndTime,
	// so that the other links can answer after a common delay.
	peak                    time.Duration
	updateTime, peakEndTime time.Time
}

// linkMonitor holds the links of a store and the thresholds that follow from them.
type linkMonitor struct {
	config *Config
	queue  *rebaseQueue

	byClient   linkTable
	thresholds thresholds
}

func (m *linkMonitor) updateThresholds(now time.Time) {
	t, linkCount := &m.thresholds, len(m.byClient)
	if now.Sub(t.updateTime) < thresholdLifetime || linkCount == 0 {
		return
	}
	roundTrips, delays := make([]time.Duration, 0, linkCount), make([]time.Duration, 0, linkCount)
	for _, c := range m.queue.active {
		c.link.delay = max(c.link.delay, c.estimateDelay(now))
	}
	for _, l := range m.byClient {
		roundTrips, delays = append(roundTrips, l.roundTrip), append(delays, max(l.delay, l.estimateRoundTrip(now)))
		l.delay = 0
	}
	slices.Sort(roundTrips)
	slices.Sort(delays)
	t.usual = max(m.config.SlowRoundTrip, scaleDuration(roundTrips[(linkCount-1)/2], m.config.SlowFactor)+m.config.SlowMargin)
	t.current, t.updateTime = max(t.usual, commonDelayFactor*delays[(linkCount-1)/4]), now
	if t.current >= t.peak || !now.Before(t.peakEndTime) {
		t.peak, t.peakEndTime = t.current, now.Add(2*t.usual)
	}
}

func (m *linkMonitor) getSlowThreshold(now time.Time) time.Duration {
	m.updateThresholds(now)
	return m.thresholds.current
}
