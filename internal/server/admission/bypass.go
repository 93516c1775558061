package admission

import "time"

// sparseDelay is the most that the pushes which bypass a full window add to its delay, at the usual throughput.
// Without a bypass, a push would wait for the next receipt, and so miss an epoch or follow one large push.
const sparseDelay = 30 * time.Millisecond

func (w *window) hasSparseRoom(now time.Time, used usage, cost time.Duration) bool {
	delay, limit := w.base.value+sparseDelay, w.getLimit(now)
	if w.base.isProbing(now) {
		// This is less than the usual load has in flight without a queue, so it cannot keep one that the probe must remove.
		delay = (w.base.value + w.getEpochWait()) / 2
	}
	return used.sparseCost+min(used.cost-used.sparseCost, limit)+cost <= limit+w.estimateUsualCost(delay)
}

// keepsCredit reports whether store would keep half of its credit after a turn with cost.
func keepsCredit(store *flow, cost time.Duration) bool {
	return store.getLead()+computeTurnCharge(cost) <= -flowCredit/2
}

// findBypassingWaiter returns a waiter that may start although the window is full, or nil. first is that of the queue.
func (w *window) findBypassingWaiter(now time.Time, used usage, first *waiter) *waiter {
	store := first.leaf.parent
	if first.work.loadGroup == loadGroupSteady || keepsCredit(store, store.queuedCost) {
		if w.hasSparseRoom(now, used, first.work.Cost) {
			return first
		}
	}
	if !w.base.isProbing(now) || !w.hasSparseRoom(now, used, 0) {
		return nil
	}
	// A share of a probe's small window does not cover a steady store.
	for _, tenant := range store.parent.parent.parent.waiting {
		if group := tenant.children[loadGroupSteady]; group != nil && group.hasWaiters() {
			if steady := group.findFirstWaiter(); w.hasSparseRoom(now, used, steady.work.Cost) {
				return steady
			}
		}
	}
	return nil
}

// allowsBypass reports whether new work may start although the window is full or has
// waiters. Its store must be steady, or have credit and precede all waiting ones of its group.
func (w *window) allowsBypass(now time.Time, used usage, leaf *flow, work Work) bool {
	exceedsShare := func(f *flow) bool {
		return len(f.parent.waiting) > 0 && f.tag > f.parent.waiting[0].tag+w.limit+flowCredit
	}
	store, group, tenant := leaf.parent, leaf.parent.parent, leaf.parent.parent.parent
	switch {
	case !w.hasSparseRoom(now, used, work.Cost), store.hasWaiters(), exceedsShare(tenant):
		return false
	case work.loadGroup == loadGroupSteady:
		return len(group.waiting) == 0 && !exceedsShare(group)
	}
	finishTag := group.virtualTime + store.getLead() + computeTurnCharge(work.Cost)
	return keepsCredit(store, work.Cost) && (len(group.waiting) == 0 || finishTag < group.waiting[0].getFinishTag())
}

// chargeBypass follows the start of a push with cost on the credit of store. The store's group does not
// pay for it, or the first pushes of a burst would put all its small stores behind the steady ones.
func chargeBypass(store *flow, cost time.Duration) {
	store.advanceTag(computeTurnCharge(cost) - cost)
	store.parent.advanceTag(-cost)
}
