package scheduler

import (
	"container/list"
	"context"
	"slices"
	"time"
)

const (
	// laneIdleTimeout is the time without a wait after which the budget is searched anew.
	laneIdleTimeout = time.Second
	// idleCreditDuration, at the initial budget, lets a short download on an idle lane pass without a wait.
	idleCreditDuration = 250 * time.Millisecond
	// typicalCost is that of sending one block. It is charged on admission and corrected afterwards.
	typicalCost = 200 * time.Microsecond
	// minCost covers the fixed costs of a task.
	minCost = 12 * time.Microsecond
	// maxActiveCount bounds the running tasks. If none of them ends for stallDuration, they stop
	// counting: they wait for a disk or a peer, and many unavailable stores would block the lane.
	maxActiveCount = 128
	stallDuration  = 100 * time.Millisecond
	// MaxStoreActiveCount keeps the reads of an unavailable store from occupying the lane.
	MaxStoreActiveCount = 8
	// maxDebt bounds the rounds that a store skips after costly work.
	maxDebt = 16 * typicalCost
	// maxStepCost keeps a wait for the disk from being charged as processor time.
	maxStepCost = 5 * time.Millisecond
	// maxChargeDelay lets paced work notice that it has become urgent, as a compaction does before writes stall.
	maxChargeDelay = 500 * time.Millisecond

	// lateTickDuration is the time between two ticks that shows a queue for the processors.
	lateTickDuration = tickInterval + 2*time.Millisecond
	// maxRefillDuration bounds the burst after a pause of the process.
	maxRefillDuration = 4 * tickInterval
)

// Work names a kind of work that gets the share of one store. No store ID has such a value.
type Work string

// The kinds of work.
const (
	Maintenance Work = "\x00maintenance"
	Compaction  Work = "\x00compaction"
	Scrubbing   Work = "\x00scrubbing"
)

type laneStore struct {
	id          string
	waiters     list.List // of chan struct{}, oldest first
	activeCount int
	element     *list.Element // in lane.eligible, or nil
}

// lane is the queue of background work. Stores get equal shares of the budget by deficit
// round-robin, and a store's tasks run in order: a short backlog finishes early and a long
// one keeps its share.
type lane struct {
	stores   map[string]*laneStore
	eligible list.List // of *laneStore that have waiters and are below their limit
	// debts holds what stores have used beyond typicalCost for each round, while others waited.
	debts map[string]time.Duration
	// countedTasks holds the store of each running task that counts against maxActiveCount.
	countedTasks []*laneStore
	// progressTime is when such a task last started or ended.
	progressTime time.Time
	waiterCount  int

	credit, usedBudget time.Duration
	// exhaustionTime is the latest admission without credit. creditTime is that of the latest idle credit.
	exhaustionTime, creditTime time.Time
	// skippedDuration is that of the previous tick if it added no credit, and else 0.
	skippedDuration time.Duration
}

func newLane() lane { return lane{stores: map[string]*laneStore{}, debts: map[string]time.Duration{}} }

// Admit blocks until one task may start. Unless it fails, Finish must follow.
func (s *Scheduler) Admit(ctx context.Context, storeID string) error {
	l, admitted := &s.lane, make(chan struct{})
	s.mutex.Lock()
	s.prepareLane(time.Now())
	store := l.stores[storeID]
	if store == nil {
		store = &laneStore{id: storeID}
		l.stores[storeID] = store
	}
	waiter := store.waiters.PushBack(admitted)
	l.waiterCount++
	l.updateStore(store)
	l.dispatch()
	s.mutex.Unlock()

	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	default:
		store.waiters.Remove(waiter)
		l.waiterCount--
		l.updateStore(store)
		return ctx.Err()
	}
}

// prepareLane gives an idle lane its credit, and starts the frequent ticks once that is used up.
func (s *Scheduler) prepareLane(now time.Time) {
	l := &s.lane
	wasIdle := l.isIdle(now)
	if wasIdle && now.Sub(l.creditTime) >= laneIdleTimeout {
		s.controller.ResetBudget()
		l.credit, l.creditTime = time.Duration(s.controller.GetBudget()*float64(idleCreditDuration)), now
	}
	if l.credit > 0 {
		return
	}
	if l.exhaustionTime = now; wasIdle {
		select {
		case s.wakeUp <- struct{}{}:
		default:
		}
	}
}

// Finish reports that an admitted task has taken cost of processor time.
func (s *Scheduler) Finish(storeID string, cost time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	l, cost := &s.lane, max(cost, minCost)
	store := l.stores[storeID]
	store.activeCount--
	if index := slices.Index(l.countedTasks, store); index >= 0 {
		l.countedTasks, l.progressTime = slices.Delete(l.countedTasks, index, index+1), time.Now()
	}
	l.credit, l.usedBudget = l.credit+typicalCost-cost, l.usedBudget+cost
	if l.waiterCount == 0 {
		clear(l.debts)
	} else if debt := min(l.debts[storeID]+cost-typicalCost, maxDebt); debt > 0 {
		l.debts[storeID] = debt
	} else {
		delete(l.debts, storeID)
	}
	l.updateStore(store)
	l.dispatch()
}

// Charge paces work that belongs to no store and runs in steps. It takes the duration of
// the latest step, and waits until the budget covers it, for at most maxChargeDelay.
func (s *Scheduler) Charge(ctx context.Context, work Work, duration time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, maxChargeDelay)
	defer cancel()
	if s.Admit(ctx, string(work)) == nil {
		s.Finish(string(work), min(duration, maxStepCost))
	}
}

// GetLaneDelay estimates how long a task that arrived now would wait.
func (s *Scheduler) GetLaneDelay() time.Duration {
	state := s.GetState()
	return time.Duration(float64(state.WaiterCount) * float64(typicalCost) / state.Budget)
}

func (l *lane) isIdle(now time.Time) bool {
	return l.waiterCount == 0 && now.Sub(l.exhaustionTime) >= laneIdleTimeout
}

func (l *lane) isExhausted() bool { return l.credit <= 0 }

func (l *lane) updateStore(store *laneStore) {
	isEligible := store.waiters.Len() > 0 && store.activeCount < MaxStoreActiveCount
	if isEligible && store.element == nil {
		store.element = l.eligible.PushBack(store)
	} else if !isEligible && store.element != nil {
		l.eligible.Remove(store.element)
		store.element = nil
	}
	if store.activeCount == 0 && store.waiters.Len() == 0 {
		delete(l.stores, store.id)
	}
}

// removeStalledTasks keeps tasks that are only slow, or their charges would come too late to stop further ones.
func (l *lane) removeStalledTasks(now time.Time) {
	if now.Sub(l.progressTime) >= stallDuration {
		l.countedTasks = nil
	}
}

func (l *lane) dispatch() {
	for l.credit > 0 && len(l.countedTasks) < maxActiveCount && l.eligible.Len() > 0 {
		store := l.eligible.Front().Value.(*laneStore)
		l.eligible.MoveToBack(store.element)
		if l.debts[store.id] >= typicalCost {
			l.debts[store.id] -= typicalCost
			continue
		}
		close(store.waiters.Remove(store.waiters.Front()).(chan struct{}))
		l.waiterCount--
		l.countedTasks, l.progressTime = append(l.countedTasks, store), time.Now()
		store.activeCount++
		l.credit -= typicalCost
		l.updateStore(store)
	}
}

// refill adds the credit for a tick that lasted duration, at a budget in cores.
//
// A late tick adds none. The budget reacts too slowly for a garbage collection, and the Go
// scheduler polls sockets and resumes preempted goroutines promptly only when its queues
// empty. If the next tick is late too, the lane was not the cause, and gets both refills.
func (l *lane) refill(budget float64, duration time.Duration) {
	switch {
	case duration < lateTickDuration:
		l.skippedDuration = 0
	case l.skippedDuration == 0:
		l.skippedDuration, duration = duration, 0
	default:
		l.skippedDuration, duration = 0, duration+l.skippedDuration
	}
	l.credit = max(l.credit, min(l.credit, 0)+time.Duration(budget*float64(min(duration, maxRefillDuration))))
	l.dispatch()
}
