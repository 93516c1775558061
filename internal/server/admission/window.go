package admission

import (
	"time"

	"github.com/wistera/lineal/internal/core/pacing"
)

const (
	// targetDelay is the time from admission to receipt under overload. A leader needs about half of it
	// for the batches of its highest rate. A slow leader gets baseDelayFactor times its baseDelay, so that
	// its next batch is ready when one ends, plus minQueueDelay and the wait for its epoch.
	targetDelay, minQueueDelay, baseDelayFactor = 50 * time.Millisecond, 15 * time.Millisecond, 2
	// minWindow is the cost of about 50 events. It grows with the target.
	minWindow = 2 * time.Millisecond
	// In one round trip, a window shrinks by at most reductionGain. That of a slow leader may double. Others
	// grow by at most cautiousGain, because much of a push's cost comes later, in compactions and garbage collections.
	reductionGain, cautiousGain = 0.8, 0.3
	// A full window also grows by additiveIncrease in each round trip, so that the windows of several nodes converge.
	// With proportional changes alone, the node with the longest target would reduce all others to minWindow.
	additiveIncrease = minWindow / 8
	// minThroughput, for each period, is assumed of a leader that has had no recent pushes.
	// Below busyThroughput, a load is too small to explain a delay that a probe does not remove.
	minThroughput, busyThroughput = 100 * time.Millisecond, 150 * time.Millisecond
	// On a saturated node, stalls may add maxSaturatedDelay, which covers a usual garbage collection.
	maxSaturatedDelay = 125 * time.Millisecond
	// A probe divides the window by probeDivisor for probeTargetCount target delays, in each probePeriodCount-th period.
	probeDivisor, probeTargetCount, probePeriodCount = 6, 4, 4
	// minScheduledProbeDuration gives nodes with similar targets equal probes. Otherwise the node with
	// the longest probe measures the queue of those that have resumed, and so keeps the longest target.
	minScheduledProbeDuration = 400 * time.Millisecond
)

// window is the capacity of one leader: the cost of the pushes that may be between their admission and
// their receipt. It grows while they take less than the target delay, and shrinks while they take
// longer, whichever processor, loop, disk or link they wait for.
type window struct {
	getEpochLength func() time.Duration
	saturation     *saturationMeter
	limit          time.Duration
	base           baseDelay
	stalls         stallMeter
	storeRates     storeRates
	// load is the cost of the arrivals, and completedCost that of the current period's receipts.
	load          usualRate
	completedCost time.Duration
	periodDelay   meanDelay
	// isOverloaded means that the previous period had a backlog, or a long delay without a stall.
	isOverloaded bool
}

func newWindow(getEpochLength func() time.Duration) *window {
	w := &window{getEpochLength: getEpochLength, saturation: &saturationMeter{}, limit: minWindow, storeRates: storeRates{}}
	w.startProbe(time.Now(), noMaxDelay)
	return w
}

func newWindowResource(getEpochLength func() time.Duration, saturation *saturationMeter) *resource {
	w := newWindow(getEpochLength)
	w.saturation = saturation
	return &resource{capacity: w, window: w}
}

func isScheduledProbeTime(now time.Time) bool { return now.Unix()%probePeriodCount == 0 }

func (w *window) startProbe(now time.Time, maxDelay time.Duration) {
	duration := probeTargetCount * w.getTarget()
	if isScheduledProbeTime(now) && w.base.measurements[0].count > 0 {
		duration = max(duration, minScheduledProbeDuration)
	}
	w.base.startProbe(now, min(duration, period), w.limit/probeDivisor, maxDelay)
}

func (w *window) getTarget() time.Duration { return w.computeTarget(w.base.value) }

func (w *window) computeTarget(base time.Duration) time.Duration {
	return max(targetDelay, minQueueDelay+baseDelayFactor*base+w.getEpochWait())
}

// getEpochWait returns the mean wait for the end of a usual epoch. Longer ones result from queues.
func (w *window) getEpochWait() time.Duration {
	return min(w.getEpochLength(), pacing.TargetEpochLength) / 2
}

func (w *window) getLimit(now time.Time) time.Duration {
	if w.base.isProbing(now) {
		return w.base.probeLimit
	}
	return w.limit
}

func (w *window) getUsualThroughput() time.Duration { return max(w.load.meanCost, minThroughput) }

// estimateUsualCost returns the cost that the leader usually completes in duration.
func (w *window) estimateUsualCost(duration time.Duration) time.Duration {
	return time.Duration(float64(w.getUsualThroughput()) * duration.Seconds() / period.Seconds())
}

func (w *window) hasRoom(now time.Time, used usage) bool {
	return used.cost == used.sparseCost || used.cost < w.getLimit(now)
}

// hasStallRoom allows for the pushes that a stall accumulates, so that a fault does not throttle a load that has
// not risen. It excludes the blocks of an import, which would fill any room.
func (w *window) hasStallRoom(now time.Time, used usage, work Work) bool {
	// The first probe of a window must not delay its first pushes.
	isRemeasuring := w.base.isProbing(now) && w.base.measurements[1].count > 0
	if w.isOverloaded || isRemeasuring || w.stalls.hasLoadRisen(now) || work.Cost > maxTurnCost {
		return false
	}
	delay := w.stalls.getToleratedDelay()
	if w.saturation.isSaturated.Load() {
		delay = min(delay, maxSaturatedDelay)
	}
	return used.cost < w.estimateUsualCost(max(w.getTarget(), delay))
}

func (w *window) recordArrival(now time.Time, work Work) {
	w.load.cost += work.Cost
	w.storeRates.recordArrival(now, work)
	w.stalls.recordArrival(now, work.Cost, w.getUsualThroughput())
}

func (w *window) recordStart(work Work) time.Duration { return work.Cost }

func (w *window) recordEnd(now time.Time, ended Grant, cost time.Duration) {
	if cost == 0 {
		return
	}
	w.completedCost += cost
	w.stalls.recordReceipt(cost, w.getUsualThroughput())
	delay := now.Sub(ended.startTime)
	if sample := max(delay-w.getEpochWait(), 0); ended.isCommitted {
		w.periodDelay.add(sample)
		w.base.recordCommit(ended, sample)
	}
	weight, target := float64(min(cost, w.limit)), w.getTarget()
	var change float64
	// A window that is mostly empty proves nothing.
	if usedShare := min(float64(ended.usedBefore.cost+cost)/float64(w.limit), 1); usedShare >= 0.5 {
		slack := usedShare * min(max(float64(target-delay)/float64(target-w.base.value), 0), 1)
		if change = slack * slack; target == targetDelay {
			change *= cautiousGain
		}
	}
	if ended.usedBefore.cost+cost >= w.limit {
		change += float64(additiveIncrease) / float64(w.limit)
	}
	if delay > target {
		change -= reductionGain * float64(delay-target) / float64(delay)
	}
	w.limit = max(w.limit+time.Duration(weight*change), target/(targetDelay/minWindow))
}
