package admission

import "time"

const (
	// A turn admits the waiting pushes of one store up to maxTurnCost, so that they share a log entry and a flush.
	maxTurnCost = 4 * time.Millisecond
	// Each turn counts as at least minTurnCharge, so single events keep their order whatever their sizes. A further cost counts
	// backlogFactor times, up to minBatchCharge. A store with a backlog thus falls behind the others at once, and gets few large turns.
	minTurnCharge, backlogFactor, minBatchCharge = 130 * time.Microsecond, 4, flowCredit
)

// computeTurnCharge returns the amount by which a turn with cost advances the tag of its store.
func computeTurnCharge(cost time.Duration) time.Duration {
	return max(cost, min(minTurnCharge+backlogFactor*max(cost-minTurnCharge, 0), minBatchCharge))
}

// runTurn admits the first waiter of store. In a window, it also admits the next ones.
func (r *resource) runTurn(now time.Time, store *flow, isSparse bool) {
	for current := store; current.parent != nil; current = current.parent {
		current.recordSelection()
	}
	turnCost := r.admitFirstWaiter(now, store, isSparse)
	if r.window == nil {
		return
	}
	maxCost := maxTurnCost
	if base := &r.window.base; base.isProbing(now) {
		// The turns of several nodes must not fill a probe.
		maxCost = min(maxCost, base.probeLimit)
	}
	for store.hasWaiters() && turnCost+store.findFirstWaiter().work.Cost <= maxCost {
		turnCost += r.admitFirstWaiter(now, store, isSparse)
	}
	store.advanceTag(computeTurnCharge(turnCost) - turnCost)
}

func (r *resource) admitFirstWaiter(now time.Time, store *flow, isSparse bool) (cost time.Duration) {
	first := store.findFirstWaiter()
	leaf := first.leaf
	leaf.recordSelection()
	r.removeWaiter(first)
	first.onGrant(r.startWork(now, first.work, leaf, isSparse))
	return first.work.Cost
}
