package admission

import (
	"math"
	"time"
)

// meanDelay is that of the commits in some interval.
type meanDelay struct {
	value time.Duration
	count int
}

func (m *meanDelay) add(delay time.Duration) {
	m.count++
	m.value += (delay - m.value) / time.Duration(m.count)
}

// baseDelay is the part of a leader's delay, beyond half a usual epoch, that a smaller window would not remove, as of a slow
// disk, a distant majority or a host that takes the processors. It is a mean, because such a delay varies widely.
type baseDelay struct {
	// value is the median of measurements, since one garbage collection can fill a probe. The latest is first.
	value        time.Duration
	measurements [3]meanDelay
	// probedValue is the part of value that a probe under a backlog has confirmed. The rest may be a queue.
	probedValue time.Duration
	// The latest probe admits probeLimit until probeEndTime. Its result is at most maxProbeDelay.
	probeStartTime, probeEndTime time.Time
	probeLimit, maxProbeDelay    time.Duration
}

const noMaxDelay = time.Duration(math.MaxInt64)

func (b *baseDelay) startProbe(now time.Time, duration, limit, maxDelay time.Duration) {
	// The pushes of a probe without a result may still be in flight.
	if b.measurements[0].count > 0 {
		b.probeStartTime = now
	}
	b.probeEndTime, b.probeLimit, b.maxProbeDelay = now.Add(duration), limit, maxDelay
	b.startMeasurement()
}

func (b *baseDelay) isProbing(now time.Time) bool { return now.Before(b.probeEndTime) }

func (b *baseDelay) startMeasurement() {
	if b.measurements[0].count > 0 {
		copy(b.measurements[1:], b.measurements[:])
	}
	b.measurements[0] = meanDelay{}
}

// recordCommit adds the delay of ended to the latest probe, if that has admitted it.
func (b *baseDelay) recordCommit(ended Grant, delay time.Duration) {
	if !ended.startTime.Before(b.probeStartTime) && b.isProbing(ended.startTime) && ended.usedBefore.cost-ended.usedBefore.sparseCost < b.probeLimit {
		latest := &b.measurements[0]
		latest.add(delay)
		latest.value = min(latest.value, b.maxProbeDelay)
		if b.updateValue(); b.measurements[1].count > 0 {
			b.probedValue = b.value
		}
	}
}

func (b *baseDelay) addMeasurement(added meanDelay) {
	b.startMeasurement()
	b.measurements[0] = added
	b.updateValue()
	b.probedValue = min(b.probedValue, b.value)
}

func (b *baseDelay) updateValue() {
	first, second, third := b.measurements[0].value, b.measurements[1].value, b.measurements[2].value
	// Of two measurements, the shorter counts.
	if b.value = max(min(first, second), min(max(first, second), third)); b.measurements[1].count == 0 {
		b.value = first
	}
}

// isFalling reports whether the latest measurement is much shorter than an earlier one.
func (b *baseDelay) isFalling() bool {
	return b.value > minQueueDelay && b.measurements[0].value < max(b.value, b.measurements[2].value)*2/3
}
