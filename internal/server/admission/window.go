package admission

import (
	"math"
	"time"

	"github.com/wistera/lineal/internal/core/pacing"
)

const (
	// targetDelay is the time from admission to receipt under overload. A leader needs about half of it
	// for the batches of its highest rate. A slow leader gets baseDelayFactor times its baseDelay, so that
	// its next batch is ready when one ends, plus minQueueDelay and the wait for its epoch.
	targetDelay, minQueueDelay, baseDelayFactor = 50 * time.Millisecond, 15 * time.Millisecond, 2
	// While pushes wait, stores below their share may add sparseDelay, which outlasts a stall of a disk or
	// a process, and stores within their usual rate usualDelay. Until then, both may add steadyDelay.
	sparseDelay, usualDelay, steadyDelay = 500 * time.Millisecond, 125 * time.Millisecond, 1500 * time.Millisecond
	// minWindow is the cost of about 50 events. It grows with the target.
	minWindow = 2 * time.Millisecond
	// In one round trip, a window shrinks by at most reductionGain. That of a slow leader may double. Others
	// grow by at most cautiousGain, because much of a push's cost comes later, in compactions and garbage collections.
	reductionGain, cautiousGain = 0.8, 0.3
	// minThroughput, for each period, is assumed of a leader that has had no recent pushes.
	// Below busyThroughput, a load is too small to explain a delay that a probe does not remove.
	minThroughput, busyThroughput = 100 * time.Millisecond, 150 * time.Millisecond
	// A leader that commits risenLoadFactor times its usual load is not too slow for that. An overload becomes
	// usual only over overloadSampleCount periods, after which a leader that it has slowed gets a longer target.
	risenLoadFactor, overloadSampleCount = 1.25, 300
	// A probe divides the window by probeDivisor for probeTargetCount target delays, in each probePeriodCount-th period.
	probeDivisor, probeTargetCount, probePeriodCount = 6, 4, 4
	// maxUnprobedDelay bounds the queue of a load that exceeds the capacity too slowly to fill the window.
	maxUnprobedDelay = 500 * time.Millisecond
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

// window is the capacity of one leader: the cost of the pushes that may be between their admission and
// their receipt. It grows while they take less than the target delay, and shrinks while they take
// longer, whichever processor, loop, disk or link they wait for.
type window struct {
	getEpochLength func() time.Duration
	limit          time.Duration
	usualRates     usualRates
	// totalRate is that of all stores.
	totalRate usualRate
	// throughput is the recent cost of receipts for each period, and completedCost that of the current one.
	throughput, completedCost time.Duration
	// isBacklogged means that pushes waited for most of the previous period.
	isBacklogged bool
	// baseDelay is the delay beyond half a usual epoch that a smaller window would not remove, as of a slow disk, a distant
	// majority or a host that takes the processors. It is a mean, because such a delay varies widely.
	baseDelay   time.Duration
	periodDelay meanDelay
	// measurements of baseDelay, the latest first. It is their median, since one garbage collection can fill a probe.
	measurements [3]meanDelay
	// The latest probe admits probeLimit until probeEndTime. Its result is at most maxProbeDelay.
	probeStartTime, probeEndTime time.Time
	probeLimit, maxProbeDelay    time.Duration
}

func newWindow(getEpochLength func() time.Duration) *window {
	w := &window{getEpochLength: getEpochLength, limit: minWindow, usualRates: usualRates{}}
	w.startProbe(time.Now(), math.MaxInt64)
	return w
}

func (w *window) startProbe(now time.Time, maxDelay time.Duration) {
	// The pushes of a probe without a result may still be in flight.
	if w.measurements[0].count > 0 {
		w.probeStartTime = now
	}
	w.probeEndTime = now.Add(min(probeTargetCount*w.getTarget(), period))
	w.probeLimit, w.maxProbeDelay = w.limit/probeDivisor, maxDelay
	w.addMeasurement(meanDelay{})
}

func (w *window) addMeasurement(added meanDelay) {
	if w.measurements[0].count > 0 {
		copy(w.measurements[1:], w.measurements[:])
	}
	w.measurements[0] = added
}

func (w *window) updateBaseDelay() {
	a, b, c := w.measurements[0].value, w.measurements[1].value, w.measurements[2].value
	if w.baseDelay = max(min(a, b), min(max(a, b), c)); w.measurements[2].count == 0 {
		w.baseDelay = a
	}
}

func (w *window) getTarget() time.Duration {
	return max(targetDelay, minQueueDelay+baseDelayFactor*w.baseDelay+w.getEpochWait())
}

// getEpochWait returns the mean wait for the end of a usual epoch. Longer ones result from queues.
func (w *window) getEpochWait() time.Duration {
	return min(w.getEpochLength(), pacing.TargetEpochLength) / 2
}

func (w *window) getLimit(now time.Time) time.Duration {
	if now.Before(w.probeEndTime) {
		return w.probeLimit
	}
	return w.limit
}

func (w *window) hasRoom(now time.Time, used usage) bool {
	return used.cost == used.sparseCost || used.cost < w.getLimit(now)
}

// chooseBypass keeps stores below their share or their usual rate from waiting for the next receipt, or behind one
// large push. A load that has not risen is not the cause of a longer delay, so it also passes a window that is too small.
func (w *window) chooseBypass(now time.Time, used usage, leaf *flow, work Work) (charged *flow) {
	isWithin := func(delay time.Duration) bool {
		if !w.isBacklogged {
			delay = steadyDelay
		}
		return used.sparseCost < w.getLimit(now)+time.Duration(float64(w.throughput)*(delay+w.baseDelay).Seconds()/period.Seconds())
	}
	store, tenant := leaf.parent, leaf.parent.parent
	switch waitingTenants := tenant.parent.waiting; {
	case !isWithin(sparseDelay), len(waitingTenants) > 0 && tenant.tag > waitingTenants[0].tag+w.limit:
		return nil
	case store.getLead()+work.Cost <= -flowCredit/4:
		return leaf
	case w.isBacklogged && w.baseDelay > usualDelay && now.Before(w.probeEndTime):
		// A load that has grown slowly is usual, and would keep the queue that the probe must remove.
		return nil
	case w.usualRates.open(work.StoreID).take(now, work.Cost, isWithin(usualDelay)):
		return tenant
	}
	return nil
}

func (w *window) recordStart(work Work) time.Duration {
	w.usualRates.open(work.StoreID).cost += work.Cost
	w.totalRate.cost += work.Cost
	return work.Cost
}

func (w *window) recordEnd(now time.Time, ended Grant, cost time.Duration) {
	if cost == 0 {
		return
	}
	w.completedCost += cost
	delay := now.Sub(ended.startTime)
	isProbe := !ended.startTime.Before(w.probeStartTime) && ended.startTime.Before(w.probeEndTime)
	if sample := max(delay-w.getEpochWait(), 0); ended.isCommitted {
		if w.periodDelay.add(sample); isProbe && ended.usedBefore.cost-ended.usedBefore.sparseCost < w.probeLimit {
			w.measurements[0].add(sample)
			w.measurements[0].value = min(w.measurements[0].value, w.maxProbeDelay)
			w.updateBaseDelay()
		}
	}
	weight, target := float64(min(cost, w.limit)), w.getTarget()
	var change float64
	// A window that is mostly empty proves nothing.
	if usedShare := min(float64(ended.usedBefore.cost+cost)/float64(w.limit), 1); usedShare >= 0.5 {
		slack := usedShare * min(max(float64(target-delay)/float64(target-w.baseDelay), 0), 1)
		if change = slack * slack; target == targetDelay {
			change *= cautiousGain
		}
	}
	if delay > target {
		change -= reductionGain * float64(delay-target) / float64(delay)
	}
	w.limit = max(w.limit+time.Duration(weight*change), target/(targetDelay/minWindow))
}

// startPeriod measures baseDelay again. A full window hides it, and needs a probe.
// Periods follow the wall clock, so all nodes probe at the same time.
func (w *window) startPeriod(now time.Time, backlogShare float64) {
	isQuiet := backlogShare < 0.25
	isFalling := w.baseDelay > minQueueDelay && w.measurements[0].value < max(w.baseDelay, w.measurements[2].value)*2/3
	for storeID, rate := range w.usualRates {
		if rate.finishPeriod(isQuiet); rate.meanCost == 0 {
			delete(w.usualRates, storeID)
		}
	}
	// A load that has risen may cause its own delay, even if nothing waits.
	maxDelay, maxProbeDelay := max(w.baseDelay, maxUnprobedDelay), time.Duration(math.MaxInt64)
	if w.totalRate.exceeds(risenLoadFactor) {
		// Small pushes cause replays and collections that outlast a probe. Imports do not, and always start as a risen load.
		if maxDelay = w.baseDelay; w.completedCost > busyThroughput && w.completedCost < minWindow*time.Duration(w.periodDelay.count) {
			maxProbeDelay = w.baseDelay
		}
	}
	if total := &w.totalRate; isQuiet {
		total.finishPeriod(isQuiet)
	} else {
		total.meanCost, total.cost = total.meanCost+(total.cost-total.meanCost)/overloadSampleCount, 0
	}
	switch w.isBacklogged = backlogShare > 0.75; {
	case isQuiet && w.periodDelay.count > 0:
		w.periodDelay.value = min(w.periodDelay.value, maxDelay)
		w.addMeasurement(w.periodDelay)
		w.updateBaseDelay()
	case w.isBacklogged && (now.Unix()%probePeriodCount == 0 || w.periodDelay.value > w.getTarget()*3/2):
		w.startProbe(now, maxProbeDelay)
	case w.isBacklogged && isFalling:
		// Other nodes may not probe now, and their queue must not raise the target.
		w.startProbe(now, w.baseDelay)
	}
	w.throughput, w.completedCost, w.periodDelay = max(w.throughput/2, w.completedCost, minThroughput), 0, meanDelay{}
}
