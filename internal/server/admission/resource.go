package admission

import (
	"cmp"
	"context"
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
	// chooseBypass returns nil, or leaf or an ancestor if work may start at its expense although the resource is full.
	chooseBypass(now time.Time, used usage, leaf *flow, work Work) (charged *flow)
	// recordStart returns work.Cost, or an estimate in place of 0.
	recordStart(work Work) time.Duration
	recordEnd(now time.Time, ended Grant, cost time.Duration)
	// startPeriod takes the share of the previous period in which work waited.
	startPeriod(now time.Time, backlogShare float64)
}

// usage describes running work. sparseCost is the part of cost that has bypassed the queue.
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
		g.charged.addCost(cost - g.cost)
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
		first := r.root.findFirstWaiter()
		charged := r.capacity.chooseBypass(now, r.used, first.leaf, first.work)
		if charged == nil && !r.capacity.hasRoom(now, r.used) {
			break
		}
		first.leaf.serveWaiter(first)
		r.waiterCount--
		first.grant = r.startWork(now, first.work, cmp.Or(charged, first.leaf), charged != nil)
		close(first.admitted)
	}
	r.mutex.Unlock()
}

// startWork charges a flow, unless that is nil.
func (r *resource) startWork(now time.Time, work Work, charged *flow, isSparse bool) Grant {
	grant := Grant{resource: r, charged: charged, startTime: now, periodNumber: r.periodNumber, isSparse: isSparse, usedBefore: r.used}
	grant.cost = r.capacity.recordStart(work)
	r.used.add(grant, 1)
	r.currentUsed.add(grant, 1)
	if charged != nil {
		charged.addCost(grant.cost)
	}
	return grant
}

// startOrQueue returns a waiter if work cannot start, or errFull unless it mayWait.
func (r *resource) startOrQueue(work Work, mayWait bool) (Grant, *waiter, error) {
	now := r.lock()
	defer r.unlock(now)
	if r.waiterCount == 0 && r.capacity.hasRoom(now, r.used) {
		return r.startWork(now, work, nil, false), nil, nil
	}
	leaf := r.root.openLeaf(work)
	r.isContended = true
	if charged := r.capacity.chooseBypass(now, r.used, leaf, work); charged != nil || work.IsBlocking {
		return r.startWork(now, work, cmp.Or(charged, leaf), charged != nil), nil, nil
	}
	if !mayWait {
		return Grant{}, nil, errFull
	}
	added := &waiter{work: work, leaf: leaf, admitted: make(chan struct{})}
	leaf.addWaiter(added)
	r.waiterCount++
	return Grant{}, added, nil
}

func (r *resource) waitForGrant(ctx context.Context, added *waiter) (Grant, error) {
	select {
	case <-added.admitted:
		return added.grant, nil
	case <-ctx.Done():
	}
	defer r.unlock(r.lock())
	if added.grant.resource != nil {
		return added.grant, nil
	}
	added.leaf.removeWaiter(added)
	r.waiterCount--
	return Grant{}, context.Cause(ctx)
}
