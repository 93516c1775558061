package admission

import (
	"slices"
	"time"
)

const (
	// stallRateShare of the usual throughput is the least that a leader with work completes unless it stalls.
	stallRateShare = 0.8
	// stallPeriodCount outlasts the measurement of a longer base delay, and the growth of the window to it.
	stallPeriodCount = 6
	// maxToleratedDelay bounds the queue of a leader that has become too slow for its usual load.
	maxToleratedDelay, maxStallDuration = 1500 * time.Millisecond, time.Second
	// A push may wait for the end of one stall, and then for another.
	stallFactor = 3
	// A load has risen when it is loadBurst ahead of risenLoadFactor times the usual throughput.
	loadBurst = 200 * time.Millisecond
)

// stallMeter tells a slow leader from an overloaded one. Both have long delays, but an overloaded leader
// completes at least its usual throughput, whereas a fault first makes it fall behind that.
type stallMeter struct {
	// lag is the time by which the receipts were behind the usual throughput at updateTime.
	lag        time.Duration
	updateTime time.Time
	// maxLags has the longest lag of each recent period, the current one first.
	maxLags [stallPeriodCount]time.Duration
	// lagIntegral is the sum of lag over the current period, in square seconds.
	lagIntegral float64
	load        rateDebt
}

func (m *stallMeter) recordArrival(now time.Time, cost, throughput time.Duration) {
	m.load.add(now, cost, time.Duration(risenLoadFactor*float64(max(throughput, busyThroughput))))
}

// hasLoadRisen reports whether the arrivals exceed the usual throughput, and so would add a queue to a stall.
func (m *stallMeter) hasLoadRisen(now time.Time) bool { return m.load.paidTime.Sub(now) > loadBurst }

// acceptLoad follows a period whose arrivals have caused no queue.
func (m *stallMeter) acceptLoad() { m.load = rateDebt{} }

// advance must precede each change of usedCost, the cost in flight. throughput is the usual cost of a period.
func (m *stallMeter) advance(now time.Time, usedCost, throughput time.Duration) {
	// A load below the usual one cannot reach that throughput, so the work in flight bounds the lag.
	elapsed, previousLag := min(now.Sub(m.updateTime), maxStallDuration), m.lag
	m.lag = min(m.lag+elapsed, 2*convertCostToTime(usedCost, throughput), maxStallDuration)
	m.lagIntegral += (previousLag + m.lag).Seconds() / 2 * elapsed.Seconds()
	m.updateTime, m.maxLags[0] = now, max(m.maxLags[0], m.lag)
}

// getExplainedDelay returns the longest mean delay of the current period that is no queue. Stalls that recur account for a
// multiple of the mean lag. A latency that rises and stays causes only one stall, whose duration counts if isLoadUnchanged.
func (m *stallMeter) getExplainedDelay(isLoadUnchanged bool) time.Duration {
	delay := time.Duration(stallFactor * m.lagIntegral / period.Seconds() * float64(time.Second))
	if isLoadUnchanged {
		return max(delay, time.Duration(float64(slices.Max(m.maxLags[:]))/stallRateShare))
	}
	return delay
}

func (m *stallMeter) recordReceipt(cost, throughput time.Duration) {
	m.lag = max(m.lag-convertCostToTime(cost, throughput), 0)
}

func convertCostToTime(cost, throughput time.Duration) time.Duration {
	return time.Duration(float64(period) * float64(cost) / (stallRateShare * float64(throughput)))
}

func (m *stallMeter) startPeriod() {
	copy(m.maxLags[1:], m.maxLags[:])
	m.maxLags[0], m.lagIntegral = 0, 0
}

// getToleratedDelay returns the longest delay of a push that the recent stalls account for.
func (m *stallMeter) getToleratedDelay() time.Duration {
	return min(stallFactor*slices.Max(m.maxLags[:]), maxToleratedDelay)
}
