package leader

import "time"

const (
	// A commit may wait for congestionFactor times the queueing delay beyond toleratedDelay.
	congestionFactor = 8
	toleratedDelay   = 2 * time.Millisecond
	maxBatchDelay    = 40 * time.Millisecond

	// congestionPeriod is the time constant of the queueing delay's average.
	congestionPeriod = 500 * time.Millisecond
	// These caps keep one stall from being taken for load.
	maxDelaySample  = 15 * time.Millisecond
	maxSampleWeight = 0.125
	// baselineCreep is the growth of the least latency per second, which follows a change of route.
	baselineCreep = 100 * time.Microsecond
)

// congestionMeter measures how long the node's entries wait in queues between their
// proposal and their application, whichever processor, disk or link is the cause.
type congestionMeter struct {
	sampleTime time.Time
	baseline   time.Duration // the least latency
	delay      time.Duration // moving average over time of the latency above baseline
}

func (m *congestionMeter) recordEntry(now time.Time, latency time.Duration) {
	if m.sampleTime.IsZero() {
		m.sampleTime, m.baseline = now, latency
	}
	elapsed := now.Sub(m.sampleTime)
	m.sampleTime, m.baseline = now, min(m.baseline+time.Duration(elapsed.Seconds()*float64(baselineCreep)), latency)
	sample := min(latency-m.baseline, maxDelaySample)
	m.delay += time.Duration(float64(sample-m.delay) * min(elapsed.Seconds()/congestionPeriod.Seconds(), maxSampleWeight))
}

// getBatchDelay returns how long a commit may wait for others of its store.
func (m *congestionMeter) getBatchDelay() time.Duration {
	return min(congestionFactor*max(m.delay-toleratedDelay, 0), maxBatchDelay)
}
