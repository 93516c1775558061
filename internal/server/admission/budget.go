package admission

import (
	"cmp"
	"time"
)

const (
	// tickInterval is that of the refills while work waits for a budget.
	tickInterval = 4 * time.Millisecond
	// lateTickDuration is the time between two ticks that shows a queue for the processors.
	lateTickDuration = tickInterval + 2*time.Millisecond
	// maxRefillDuration bounds the burst after a pause of the process.
	maxRefillDuration = 4 * tickInterval

	// typicalCost is that of sending one block, and minCost covers the fixed costs of a task.
	typicalCost = 200 * time.Microsecond
	minCost     = 12 * time.Microsecond
	// averagedTaskCount is the weight of budget.meanCost against one task.
	averagedTaskCount = 16
)

// budget is a capacity in processor time: a token bucket. Work is charged an estimate when it
// starts, and the difference when it ends, so one that waits for a disk or a peer blocks no other.
type budget struct {
	// rate is in cores.
	rate float64
	// maxCredit lets a short burst on an idle budget pass without a wait.
	credit, maxCredit time.Duration
	refillTime        time.Time
	// skippedDuration is that of the previous tick if it added no credit, and else 0.
	skippedDuration time.Duration
	meanCost        time.Duration
}

func newBudgetResource(rate float64, maxCredit time.Duration) *resource {
	return &resource{capacity: &budget{rate: rate, credit: maxCredit, maxCredit: maxCredit, meanCost: typicalCost, refillTime: time.Now()}}
}

// refillBudget returns the number of waiters before the refill.
func refillBudget(r *resource, rate float64) (waiterCount int) {
	now := r.lock()
	defer r.unlock(now)
	b := r.capacity.(*budget)
	b.rate = rate
	b.refill(now, r.waiterCount > 0)
	return r.waiterCount
}

func (b *budget) hasRoom(time.Time, usage) bool  { return b.credit > 0 }
func (b *budget) startPeriod(time.Time, float64) {}

func (b *budget) recordStart(work Work) time.Duration {
	cost := cmp.Or(work.Cost, b.meanCost)
	b.credit -= cost
	return cost
}

func (b *budget) recordEnd(_ time.Time, ended Grant, cost time.Duration) {
	cost = max(cost, minCost)
	b.credit += ended.cost - cost
	b.meanCost += (cost - b.meanCost) / averagedTaskCount
}

// refill adds the credit for the time since the last call.
//
// While work waits, a late tick leaves its credit to the next. The rate reacts too slowly for a garbage collection, and
// the Go scheduler polls sockets and resumes preempted goroutines promptly only when its queues
// empty.
func (b *budget) refill(now time.Time, hasWaiters bool) {
	duration := now.Sub(b.refillTime)
	switch b.refillTime = now; {
	case !hasWaiters:
		b.credit = min(b.credit+time.Duration(b.rate*float64(duration)), b.maxCredit)
		return
	case duration >= lateTickDuration && b.skippedDuration == 0:
		b.skippedDuration = duration
		return
	}
	duration, b.skippedDuration = duration+b.skippedDuration, 0
	b.credit += time.Duration(b.rate * float64(min(duration, maxRefillDuration)))
}
