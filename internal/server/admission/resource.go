package admission

import (
	"errors"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/sequencer"
)

// period is the interval of a resource's housekeeping. A Grant stops counting in the period after the
// next, because it then waits for something other than capacity, such as an unavailable store.
const period = time.Second

var errFull = errors.New("the resource is full")

// capacity decides how much work a resource admits. The resource's mutex guards it.
type capacity interface {
	hasRoom(now time.Time, used usage) bool
	// recordStart returns work.Cost, or an estimate in place of 0.
	recordStart(work Work) time.Duration
	recordEnd(now time.Time, ended Grant, cost time.Duration)
	// startPeriod takes the share of the previous period in which work waited.
	startPeriod(now time.Time, backlogShare float64)
}

// usage describes running work. sparseCost is the part of cost that has bypassed a full window.
type usage struct{ cost, sparseCost time.Duration }

func (u *usage) add(grant Grant, sign int) {
	if u.cost += time.Duration(sign) * grant.cost; grant.isSparse {
		u.sparseCost += time.Duration(sign) * grant.cost
	}
}

// resource is a fair queue in front of a capacity.
type resource struct {
	mutex    sync.Mutex
	capacity capacity
	// window is the capacity if that is the window of a leader, and else nil.
	window *window
	// root has flows only since the latest period in which the resource was never full.
	root        flow
	isContended bool
	waiterCount int
	// used covers the grants of the current and the previous period, and currentUsed the former.
	used, currentUsed usage
	periodNumber      int
	periodStartTime   time.Time
	// backlogDuration is the time with waiters in the current period, up to lockTime.
	backlogDuration time.Duration
	lockTime        time.Time
}

// Grant is admitted work. Exactly one call of Finish should follow.
type Grant struct {
	resource     *resource
	cost         time.Duration
	startTime    time.Time
	periodNumber int
	// charged is nil for work that found the resource free.
	charged *flow
	// hold is nil unless the work is a push of large events.
	hold *largeHold
	// usedBefore describes the other work that was running at startTime.
	usedBefore            usage
	isSparse, isCommitted bool
}

// Finish reports that the work has ended and had cost, which is 0 if it was not executed.
func (g Grant) Finish(cost time.Duration) {
	// The next large push must find this one gone from its window.
	defer g.hold.release(cost > 0)
	r := g.resource
	now := r.lock()
	defer r.unlock(now)
	if g.periodNumber >= r.periodNumber-1 {
		r.used.add(g, -1)
	}
	if g.periodNumber == r.periodNumber {
		r.currentUsed.add(g, -1)
	}
	if r.capacity.recordEnd(now, g, cost); g.charged != nil && cost != g.cost {
		g.charged.addCosts(cost-g.cost, 0)
	}
}

// RecordReceipt is Finish as a backend.ReceiptFunc.
func (g Grant) RecordReceipt(receipt sequencer.Receipt) {
	if g.isCommitted = receipt == sequencer.ReceiptCommitted; receipt == sequencer.ReceiptLost {
		g.Finish(0)
	} else {
		g.Finish(g.cost)
	}
}

func (r *resource) lock() (now time.Time) {
	r.mutex.Lock()
	if now = time.Now(); r.waiterCount > 0 {
		r.backlogDuration += now.Sub(r.lockTime)
	}
	r.lockTime = now
	if r.window != nil {
		r.window.stalls.advance(now, r.used.cost, r.window.getUsualThroughput())
	}
	if startTime := now.Truncate(period); !startTime.Equal(r.periodStartTime) {
		if r.root.advanceTime(); !r.isContended {
			r.root = flow{}
		}
		r.capacity.startPeriod(now, r.backlogDuration.Seconds()/period.Seconds())
		r.used, r.currentUsed, r.isContended = r.currentUsed, usage{}, r.waiterCount > 0
		r.periodNumber, r.periodStartTime, r.backlogDuration = r.periodNumber+1, startTime, 0
	}
	return now
}

// unlock first admits the waiters for which there is room.
func (r *resource) unlock(now time.Time) {
	for r.waiterCount > 0 {
		next := r.root.findFirstWaiter()
		isSparse := !r.hasRoom(now, next.work)
		if isSparse && r.window == nil {
			break
		}
		if isSparse {
			if next = r.window.findBypassingWaiter(now, r.used, next); next == nil {
				break
			}
		}
		r.runTurn(now, next.leaf.parent, isSparse)
	}
	r.mutex.Unlock()
}

func (r *resource) hasRoom(now time.Time, work Work) bool {
	return r.capacity.hasRoom(now, r.used) || r.window != nil && r.window.hasStallRoom(now, r.used, work)
}

// startWork charges a flow, unless that is nil.
func (r *resource) startWork(now time.Time, work Work, charged *flow, isSparse bool) Grant {
	grant := Grant{resource: r, charged: charged, startTime: now, periodNumber: r.periodNumber, isSparse: isSparse, usedBefore: r.used}
	grant.cost = r.capacity.recordStart(work)
	r.used.add(grant, 1)
	r.currentUsed.add(grant, 1)
	if charged != nil {
		charged.addCosts(grant.cost, 0)
	}
	return grant
}

// startOrQueue returns a waiter if work cannot start, or errFull if onGrant is nil.
func (r *resource) startOrQueue(work Work, onGrant func(Grant)) (Grant, *waiter, error) {
	now := r.lock()
	defer r.unlock(now)
	if r.waiterCount == 0 && r.hasRoom(now, work) {
		r.recordArrival(now, work)
		return r.startWork(now, work, nil, false), nil, nil
	}
	r.isContended = true
	leaf := r.openLeaf(now, &work)
	isSparse := r.window != nil && r.window.allowsBypass(now, r.used, leaf, work)
	if !isSparse && !work.IsBlocking && onGrant == nil {
		return Grant{}, nil, errFull
	}
	if r.recordArrival(now, work); isSparse || work.IsBlocking {
		grant := r.startWork(now, work, leaf, isSparse)
		if isSparse && work.loadGroup != loadGroupSteady {
			chargeBypass(leaf.parent, work.Cost)
		}
		return grant, nil, nil
	}
	added := &waiter{work: work, leaf: leaf, onGrant: onGrant}
	leaf.addWaiter(added)
	r.waiterCount++
	return Grant{}, added, nil
}

// openLeaf sets the loadGroup of work, and returns its flow.
func (r *resource) openLeaf(now time.Time, work *Work) *flow {
	weight := 1.0
	if r.window != nil {
		if usualCost, isSteady := r.window.storeRates.findSteadyCost(now, *work); isSteady {
			work.loadGroup, weight = loadGroupSteady, float64(usualCost)/float64(minSteadyCost)
		}
	}
	leaf := r.root.openLeaf(*work)
	// The weight of a flow with waiters is part of its heap's order.
	if !leaf.parent.hasWaiters() {
		leaf.parent.weight = weight
	}
	return leaf
}

func (r *resource) recordArrival(now time.Time, work Work) {
	if r.window != nil {
		r.window.recordArrival(now, work)
	}
}

// cancelWaiter reports whether canceled was still in the queue.
func (r *resource) cancelWaiter(canceled *waiter) (isCanceled bool) {
	defer r.unlock(r.lock())
	if isCanceled = canceled.leaf != nil; isCanceled {
		r.removeWaiter(canceled)
	}
	return isCanceled
}

func (r *resource) removeWaiter(removed *waiter) {
	removed.leaf.removeWaiter(removed)
	removed.leaf = nil
	r.waiterCount--
}
