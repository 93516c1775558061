package admission

import (
	"math"
	"time"

	"github.com/wistera/lineal/internal/core/pacing"
)

const (
	// targetDelay, plus an epoch, is the time from admission to receipt under overload.
	targetDelay = 30 * time.Millisecond
	// sparseDelay is the same for stores below their share. It outlasts a stall of a disk or a process.
	sparseDelay = 500 * time.Millisecond
	// minWindow is the cost of about 50 events. A window grows from there.
	minWindow = 2 * time.Millisecond
	// maxBaseDelayAgeS bounds how long a full window can hide that the delay without queues has fallen.
	maxBaseDelayAgeS = 8
)

// window is the capacity of one leader: the cost of the pushes that may be between their admission and
// their receipt. It equals what the leader has completed within the target delay. By Little's law it
// thus grows while pushes take less than that, and shrinks while they take longer, whichever
// processor, loop, disk or link they wait for.
type window struct {
	getEpochLength func() time.Duration
	// These sums decay with the target delay and sparseDelay as their time constants, and are those of decayTime.
	completed, sparseCompleted float64
	decayTime                  time.Time
	// baseDelay is the delay without queues, as of a slow disk or a distant majority.
	baseDelay time.Duration
	// minDelay is the shortest delay of a commit in the current period beyond an epoch, or 0.
	minDelay time.Duration
	// isProbing admits one push at a time until one has measured baseDelay. completed stays as it is meanwhile.
	isProbing bool
}

// getTarget ignores the epochs beyond their target length. Those follow from queues, and would prolong them.
func (w *window) getTarget() time.Duration {
	return min(w.getEpochLength(), pacing.TargetEpochLength) + max(targetDelay, targetDelay/2+w.baseDelay*5/4)
}

func (w *window) getLimit(now time.Time) time.Duration {
	if !w.isProbing {
		w.completed *= math.Exp(-now.Sub(w.decayTime).Seconds() / w.getTarget().Seconds())
	}
	w.sparseCompleted *= math.Exp(-now.Sub(w.decayTime).Seconds() / (sparseDelay + w.baseDelay).Seconds())
	w.decayTime = now
	return minWindow + time.Duration(w.completed)
}

func (w *window) hasRoom(now time.Time, used usage) bool {
	return used.cost == used.sparseCost || !w.isProbing && used.cost < w.getLimit(now)
}

// canBypass keeps stores below their share from waiting for the next receipt, or behind one large push.
func (w *window) canBypass(now time.Time, used usage, leaf *flow, cost time.Duration) bool {
	store, limit := leaf.parent, w.getLimit(now)
	return used.sparseCost < limit+time.Duration(w.sparseCompleted) && store.getLead()+cost <= -flowCredit/4 && store.parent.getLead() <= limit
}

func (w *window) recordStart(cost time.Duration) time.Duration { return cost }

func (w *window) recordEnd(now time.Time, ended Grant, cost time.Duration) {
	if cost == 0 {
		return
	}
	if w.getLimit(now); !w.isProbing {
		// Receipts come in bursts. At its full cost, a late burst would admit another of the same size.
		w.completed += float64(cost) * min(1, float64(w.getTarget())/float64(now.Sub(ended.startTime)+1))
	}
	w.sparseCompleted += float64(cost)
	if !ended.isCommitted {
		return
	}
	if delay := max(now.Sub(ended.startTime)-w.getEpochLength(), 1); w.minDelay == 0 || delay < w.minDelay {
		w.minDelay, w.baseDelay = delay, min(w.baseDelay, delay)
	}
	if w.isProbing && ended.wasAlone {
		w.baseDelay, w.isProbing = w.minDelay, false
	}
}

// startPeriod measures baseDelay again. A full window hides it, so that is emptied if the result could
// matter. Periods follow the wall clock, so all nodes empty their windows at the same time.
func (w *window) startPeriod(now time.Time, wasContended, hasWaiters bool) {
	if !wasContended {
		w.baseDelay = w.minDelay
	}
	w.getLimit(now)
	isConfirmed := w.minDelay <= w.baseDelay*9/8 && now.Unix()%maxBaseDelayAgeS != 0
	w.isProbing, w.minDelay = hasWaiters && w.minDelay > targetDelay/2 && !isConfirmed, 0
}
