package admission

import "time"

const (
	// A period is quiet below, and backlogged above, these shares of time in which pushes wait.
	maxQuietShare, minBacklogShare = 0.25, 0.75
	// The usual throughput is the mean load of quietSampleCount periods without a queue. A longer memory would be wrong after
	// devices or leaders have moved. An overload becomes usual only over overloadSampleCount periods.
	quietSampleCount, overloadSampleCount = 3, 300
	// A load is unchanged up to unchangedLoadFactor times the usual throughput, and has risen from risenLoadFactor.
	unchangedLoadFactor, risenLoadFactor = 1.1, 1.25
	// A delay that stalls explain is a fault from minFaultDelay. Another node's overload may cause a shorter one.
	minFaultDelay = 200 * time.Millisecond
)

// startPeriod derives the base delay and the usual load from the period that has ended.
func (w *window) startPeriod(now time.Time, backlogShare float64) {
	isQuiet := backlogShare < maxQuietShare
	maxBaseDelay, isNewAndSlow := w.findMaxBaseDelay()
	hasQueue := w.periodDelay.value > max(w.computeTarget(min(w.base.value, maxBaseDelay)), maxBaseDelay)
	w.isOverloaded = backlogShare > minBacklogShare || hasQueue
	switch {
	case !isQuiet:
		w.probeIfDue(now)
	case w.load.sampleCount == 0 && maxBaseDelay < w.base.value && w.base.measurements[1].count == 0:
		// The first pushes of a new load may have measured the queue of another node.
		w.startProbe(now, w.base.value)
	case w.periodDelay.count > 0:
		w.base.addMeasurement(meanDelay{min(w.periodDelay.value, maxBaseDelay), w.periodDelay.count})
	}
	// A load that became usual under an unconfirmed base delay could raise that again, without a bound.
	if isQuiet && w.periodDelay.value+w.getEpochWait() <= w.computeTarget(w.base.probedValue) || isNewAndSlow {
		w.acceptLoad()
	} else {
		w.load.meanCost, w.load.cost = w.load.meanCost+(w.completedCost-w.load.meanCost)/overloadSampleCount, 0
	}
	if isQuiet {
		// An unused limit, as after an import, halves in each period down to the cost of two target delays.
		w.limit = min(w.limit, max(w.limit/2, w.estimateUsualCost(2*w.getTarget())))
	}
	w.storeRates.finishPeriod(isQuiet)
	w.stalls.startPeriod()
	w.completedCost, w.periodDelay = 0, meanDelay{}
}

// findMaxBaseDelay returns the most of the period's delay that may count as base delay without a probe.
// isNewAndSlow means that the leader has stalled from the start, and so has had no period without a queue.
func (w *window) findMaxBaseDelay() (maxDelay time.Duration, isNewAndSlow bool) {
	loadFactor := float64(w.load.cost) / float64(max(w.load.meanCost, busyThroughput))
	explainedDelay := w.stalls.getExplainedDelay(loadFactor <= unchangedLoadFactor)
	isNewAndSlow = w.load.sampleCount < quietSampleCount && explainedDelay > minFaultDelay
	// A queue for the processors causes stalls too, so they explain nothing on a saturated node or once the load has risen.
	if isNewAndSlow || loadFactor <= risenLoadFactor && !w.saturation.isSaturated.Load() {
		return max(w.base.value, explainedDelay), isNewAndSlow
	}
	return w.base.probedValue, false
}

// acceptLoad makes the arrivals of the current period part of the usual load. After an idle one, that is unknown.
func (w *window) acceptLoad() {
	if w.stalls.acceptLoad(); w.load.cost == 0 {
		w.load = usualRate{}
	} else {
		w.load.addSample(quietSampleCount)
	}
}

// probeIfDue measures the base delay, which a full window hides. Periods follow the wall clock, so all nodes probe at the same time.
func (w *window) probeIfDue(now time.Time) {
	// Small pushes cause replays and collections that outlast a probe. Imports do not, and always start as a risen load.
	hasRisen := w.load.sampleCount >= quietSampleCount && float64(w.completedCost) > risenLoadFactor*float64(w.load.meanCost)
	isBusy := hasRisen && w.completedCost > busyThroughput || w.saturation.isSaturated.Load()
	mayRise := !isBusy || w.completedCost >= minWindow*time.Duration(w.periodDelay.count)
	switch isDue := isScheduledProbeTime(now) || w.periodDelay.value > w.getTarget()*3/2; {
	case isDue && mayRise:
		w.startProbe(now, noMaxDelay)
	case isDue, w.base.isFalling():
		// Outside the schedule, other nodes may not probe, and their queue must not raise the target.
		w.startProbe(now, w.base.value)
	}
}
