package admission

import (
	"math"
	"time"

	"github.com/wistera/lineal/internal/core/pacing"
)

const (
	// targetDelay is the time from admission to receipt under overload. A leader needs about
	// half of it for the batches of its highest rate. minQueueDelay is left after a long baseDelay.
	targetDelay, minQueueDelay = 50 * time.Millisecond, 15 * time.Millisecond
	// sparseDelay is the target of stores below their share. It outlasts a stall of a disk or a process.
	// Stores within their usual rate get a usualDelayDivisor-th of it.
	sparseDelay, usualDelayDivisor = 500 * time.Millisecond, 4
	// minWindow is the cost of about 50 events.
	minWindow = 2 * time.Millisecond
	// In one round trip, a window at most doubles or halves. Within a period of a late receipt it grows only
	// by cautiousGain, because much of a push's cost comes later, in compactions and garbage collections.
	growthGain, cautiousGain, reductionGain = 1, 0.1, 0.5
	// additiveGrowth for each round trip makes the windows of several nodes converge to equal shares of a leader.
	additiveGrowth = minWindow / 8
	// A pause needs more waiters than one import or one writer causes, whose pushes may be slow by their size alone.
	minPausedWaiterCount = 4
	maxPause             = 500 * time.Millisecond
	// A queue that outlasts the assured rate for maxAssuredPeriodCount is an overload, and loses that rate.
	maxAssuredPeriodCount = 4
	// maxBaseDelayAgeS bounds how long a full window can hide that the delay without queues has fallen.
	maxBaseDelayAgeS = 8
)

// window is the capacity of one leader: the cost of the pushes that may be between their admission and
// their receipt. It grows while they take less than the target delay, and shrinks while they take
// longer, whichever processor, loop, disk or link they wait for.
type window struct {
	getEpochLength func() time.Duration
	assured        *assuredRate
	limit          time.Duration
	usualRates     usualRates
	// backlogPeriodCount counts the consecutive periods that have ended with waiters.
	backlogPeriodCount int
	// lateTime is that of the latest receipt beyond the target delay.
	lateTime time.Time
	// A push that exceeds limit is followed by a pause, so that the mean cost in flight is limit.
	pauseEndTime time.Time
	// completed is the cost of the receipts within about sparseDelay before decayTime.
	completed float64
	decayTime time.Time
	// baseDelay is the delay without queues, as of a slow disk or a distant majority.
	baseDelay time.Duration
	// minDelay is the shortest delay of a commit in the current period beyond an epoch, or 0.
	minDelay time.Duration
	// isProbing admits only the assured rate, or one push at a time, from probeTime until one has measured baseDelay.
	isProbing bool
	probeTime time.Time
}

// getTarget ignores the epochs beyond their target length. Those follow from queues, and would prolong them.
func (w *window) getTarget() time.Duration {
	return max(targetDelay, min(w.getEpochLength(), pacing.TargetEpochLength)+minQueueDelay+w.baseDelay*5/4)
}

func (w *window) hasRoom(now time.Time, used usage, waiterCount int) bool {
	isPaused := waiterCount >= minPausedWaiterCount && now.Before(w.pauseEndTime)
	return !isPaused && (used.cost == used.sparseCost || !w.isProbing && used.cost < w.limit) ||
		w.assured.hasRoom(now, used.cost) && w.backlogPeriodCount < maxAssuredPeriodCount
}

// chooseBypass keeps stores below their share or their usual rate from waiting for the next receipt, or behind one large push.
func (w *window) chooseBypass(now time.Time, used usage, leaf *flow, work Work) (charged *flow) {
	store, tenant := leaf.parent, leaf.parent.parent
	switch waitingTenants := tenant.parent.waiting; {
	case used.sparseCost >= w.limit+time.Duration(w.completed):
		return nil
	case len(waitingTenants) > 0 && tenant.tag > waitingTenants[0].tag+w.limit:
		return nil
	case store.getLead()+work.Cost <= -flowCredit/4:
		return leaf
	case w.usualRates.open(work.StoreID).take(now, work.Cost, used.sparseCost+work.Cost < w.limit+time.Duration(w.completed/usualDelayDivisor)):
		return tenant
	}
	return nil
}

func (w *window) recordStart(now time.Time, work Work) time.Duration {
	w.assured.charge(now, work.Cost)
	w.usualRates.open(work.StoreID).cost += work.Cost
	return work.Cost
}

func (w *window) recordEnd(now time.Time, ended Grant, cost time.Duration) {
	if cost == 0 {
		return
	}
	w.completed = w.completed*math.Exp(-now.Sub(w.decayTime).Seconds()/(sparseDelay+w.baseDelay).Seconds()) + float64(cost)
	w.decayTime = now
	delay, weight := now.Sub(ended.startTime), float64(min(cost, w.limit))
	// A window that is mostly empty proves nothing.
	isUsed := 2*ended.usedCost >= w.limit
	if isUsed {
		w.limit += time.Duration(float64(additiveGrowth) * weight / float64(w.limit))
	}
	switch ratio := float64(delay) / float64(w.getTarget()); {
	case ratio > 1:
		w.limit, w.lateTime = max(w.limit-time.Duration(reductionGain*weight*(1-1/ratio)), minWindow), now
	case !isUsed:
	case now.Sub(w.lateTime) < period:
		w.limit += time.Duration(cautiousGain * weight * (1 - ratio))
	default:
		w.limit += time.Duration(growthGain * weight)
	}
	if cost > w.limit {
		w.pauseEndTime = now.Add(min(time.Duration(float64(delay)*(float64(cost)/float64(w.limit)-1)), maxPause))
	}
	if !ended.isCommitted {
		return
	}
	if delay = max(delay-w.getEpochLength(), 1); w.minDelay == 0 || delay < w.minDelay {
		w.minDelay, w.baseDelay = delay, min(w.baseDelay, delay)
	}
	if w.isProbing && (ended.wasAlone || ended.startTime.Sub(w.probeTime) > w.getTarget()) {
		w.baseDelay, w.isProbing = w.minDelay, false
	}
}

// startPeriod measures baseDelay again. A full window hides it, so that is emptied if the result could
// matter. Periods follow the wall clock, so all nodes empty their windows at the same time.
func (w *window) startPeriod(now time.Time, wasContended, hasWaiters bool) {
	if w.usualRates.finishPeriod(hasWaiters); !wasContended {
		w.baseDelay = w.minDelay
	}
	if w.probeTime, w.backlogPeriodCount = now, w.backlogPeriodCount+1; !hasWaiters {
		w.backlogPeriodCount = 0
	}
	isConfirmed := w.minDelay <= w.baseDelay*9/8 && now.Unix()%maxBaseDelayAgeS != 0
	w.isProbing, w.minDelay = hasWaiters && w.minDelay > minQueueDelay && !isConfirmed, 0
}
