package admission

import "time"

const (
	// A turn admits the waiting pushes of one store up to maxTurnCost, so that they share a log entry and a flush.
	maxTurnCost = 2 * time.Millisecond
	// Beyond singlePushCost, the cost of a turn counts backlogFactor times, up to minBatchCharge. A store
	// with a backlog thus falls behind those without one at once, and gets few large turns.
	singlePushCost, backlogFactor, minBatchCharge = 100 * time.Microsecond, 3, time.Millisecond
)

// computeTurnCharge returns the amount by which a turn with cost advances the tag of its store.
func computeTurnCharge(cost time.Duration) time.Duration {
	return max(cost, min(singlePushCost+backlogFactor*(cost-singlePushCost), minBatchCharge))
}

// runTurn admits the first waiter of the resource, which belongs to store. In a window, it also admits the next ones of store.
func (r *resource) runTurn(now time.Time, store *flow, isSparse bool) {
	for current := store; current.parent != nil; current = current.parent {
		current.recordSelection()
	}
	turnCost := r.admitFirstWaiter(now, store, isSparse)
	if r.window == nil {
		return
	}
	for store.hasWaiters() && turnCost+store.findFirstWaiter().work.Cost <= maxTurnCost {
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
