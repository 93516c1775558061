package leader

import (
	"time"

	"github.com/wistera/lineal/internal/core/cadence"
)

const (
	// A commit may wait for congestionFactor times the queueing delay beyond toleratedDelay.
	congestionFactor = 8
	toleratedDelay   = 2 * time.Millisecond
	maxBatchDelay    = 30 * time.Millisecond

	// congestionPeriod is the time constant of the queueing delay's average.
	congestionPeriod = 500 * time.Millisecond
	// These caps keep one stall from being taken for load.
	maxDelaySample  = 15 * time.Millisecond
	maxSampleWeight = 0.125
	// baselineCreep is the growth of the least latency per second, which follows a change of route.
	baselineCreep = 100 * time.Microsecond

	maxEntryGap        = 4 * cadence.MaxHiddenDelay
	averagedEntryCount = 64
)

// nodeLoad is what a pacer knows about the node's other stores.
type nodeLoad struct {
	// entryGap is the mean time between two entries.
	entryGap time.Duration
	// batchDelay is how long a commit may wait for others of its store.
	batchDelay time.Duration
}

// loadMeter measures the rate of the node's entries, and how long they wait in queues
// between their proposal and their application, whichever processor, disk or link is the cause.
type loadMeter struct {
	sampleTime time.Time
	gap        time.Duration // moving average over the entries
	baseline   time.Duration // the least latency
	delay      time.Duration // moving average over time of the latency above baseline
}

// recordEntry ignores spacingDelay of latency, which is the node's response to congestion and would sustain it.
func (m *loadMeter) recordEntry(now time.Time, latency, spacingDelay time.Duration) {
	if m.sampleTime.IsZero() {
		m.sampleTime, m.gap, m.baseline = now, maxEntryGap, latency
	}
	elapsed := now.Sub(m.sampleTime)
	m.sampleTime, m.baseline = now, min(m.baseline+time.Duration(elapsed.Seconds()*float64(baselineCreep)), latency)
	m.gap += (min(elapsed, maxEntryGap) - m.gap) / averagedEntryCount
	sample := min(max(latency-m.baseline-spacingDelay, 0), maxDelaySample)
	m.delay += time.Duration(float64(sample-m.delay) * min(elapsed.Seconds()/congestionPeriod.Seconds(), maxSampleWeight))
}

func (m *loadMeter) getLoad(now time.Time) nodeLoad {
	if now.Sub(m.sampleTime) > congestionPeriod {
		return nodeLoad{entryGap: maxEntryGap}
	}
	return nodeLoad{entryGap: m.gap, batchDelay: min(congestionFactor*max(m.delay-toleratedDelay, 0), maxBatchDelay)}
}
