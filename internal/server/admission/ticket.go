package admission

import "time"

// Ticket is a push that waits for its window without a goroutine. When an overload starts, thousands
// of new goroutines would fill the run queue, in which replication and live delivery would then wait.
type Ticket struct {
	resource *resource
	// waiter is nil if the push was admitted at once.
	waiter  *waiter
	endWait func()
}

// Enqueue calls onGrant on a new goroutine when work, a push without IsLarge, may start.
func (c *Controller) Enqueue(work Work, onGrant func(Grant)) Ticket {
	ticket := Ticket{resource: c.findResource(work), endWait: c.metrics.startWait(work.Class)}
	endWait := ticket.endWait
	start := func(grant Grant) {
		go func() {
			endWait()
			onGrant(grant)
		}()
	}
	grant, added, _ := ticket.resource.startOrQueue(work, start)
	if ticket.waiter = added; added == nil {
		start(grant)
	}
	return ticket
}

// AddCost adds to the Work.Cost of a push that still waits, and otherwise returns false.
func (t Ticket) AddCost(cost time.Duration) (isAdded bool) {
	if t.waiter == nil {
		return false
	}
	r := t.resource
	now := r.lock()
	defer r.unlock(now)
	if t.waiter.leaf == nil {
		return false
	}
	t.waiter.work.Cost += cost
	t.waiter.leaf.addCosts(0, cost)
	r.recordArrival(now, Work{StoreID: t.waiter.work.StoreID, Cost: cost})
	return true
}

// Cancel ends the wait. If the push has been admitted, onGrant still runs.
func (t Ticket) Cancel() {
	if t.waiter != nil && t.resource.cancelWaiter(t.waiter) {
		t.endWait()
	}
}
