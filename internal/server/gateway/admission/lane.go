// Package admission decides which work a node takes on, and when: reads of
// history, connection attempts and pushes. Its types are safe for concurrent use.
package admission

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	tickInterval = 4 * time.Millisecond
	// laneIdleTimeout ends the ticks of a lane without reads.
	laneIdleTimeout = time.Second
	// initialCreditDuration, at the least rate, lets a short download on an idle lane pass without a wait.
	initialCreditDuration = 500 * time.Millisecond
	// estimatedReadSize is charged on admission and corrected when the read finishes.
	estimatedReadSize = 64 << 10
	// minReadSize is the least charge, for the fixed costs of a read.
	minReadSize    = 4 << 10
	maxActiveCount = 128
	// MaxStoreActiveCount keeps the reads of an unavailable store from occupying the lane.
	MaxStoreActiveCount = 8
)

type laneStore struct {
	waiters     list.List // of chan struct{}, oldest first
	activeCount int
	element     *list.Element // in Lane.eligible, or nil
}

// Lane meters reads of history so that they use only the capacity that live
// traffic leaves. Stores are served round-robin, one block each, and so are the readers of a
// store: a short backlog finishes early and a long one keeps its share.
type Lane struct {
	getNetworkDelay func() time.Duration

	mutex       sync.Mutex
	stores      map[string]*laneStore
	eligible    list.List // of *laneStore that have waiters and are below their limit
	activeCount int
	waiterCount int

	controller rateController
	credit     float64 // bytes
	isTicking  bool
	usedAt     time.Time
}

// NewLane returns an idle lane, which has no goroutine. getNetworkDelay reports
// how long live traffic waits in the queues of the node's network link; it may be nil.
func NewLane(getNetworkDelay func() time.Duration) *Lane {
	return &Lane{getNetworkDelay: getNetworkDelay, stores: map[string]*laneStore{}, controller: newRateController()}
}

// Admit blocks until one read may start. Unless it fails, Finish must follow.
func (l *Lane) Admit(ctx context.Context, storeID string) error {
	admitted := make(chan struct{})
	l.mutex.Lock()
	l.usedAt = time.Now()
	if !l.isTicking {
		l.isTicking, l.controller = true, newRateController()
		l.credit = l.controller.minBytesPerS * initialCreditDuration.Seconds()
		go l.runTicks()
	}
	store := l.stores[storeID]
	if store == nil {
		store = &laneStore{}
		l.stores[storeID] = store
	}
	waiter := store.waiters.PushBack(admitted)
	l.waiterCount++
	l.updateEligibility(store)
	l.dispatch()
	l.mutex.Unlock()

	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	default:
		store.waiters.Remove(waiter)
		l.waiterCount--
		l.releaseStore(storeID, store)
		return ctx.Err()
	}
}

// Finish reports that an admitted read has returned size bytes.
func (l *Lane) Finish(storeID string, size int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	store := l.stores[storeID]
	store.activeCount--
	l.activeCount--
	l.credit += float64(estimatedReadSize - max(size, minReadSize))
	l.releaseStore(storeID, store)
	l.dispatch()
}

// GetState returns the current rate limit and the number of waiting reads.
func (l *Lane) GetState() (bytesPerS float64, waiterCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.controller.bytesPerS, l.waiterCount
}

// GetDelay estimates how long a read that arrived now would wait.
func (l *Lane) GetDelay() time.Duration {
	bytesPerS, waiterCount := l.GetState()
	return time.Duration(float64(waiterCount*estimatedReadSize) / bytesPerS * float64(time.Second))
}

func (l *Lane) releaseStore(storeID string, store *laneStore) {
	l.updateEligibility(store)
	if store.activeCount == 0 && store.waiters.Len() == 0 {
		delete(l.stores, storeID)
	}
}

func (l *Lane) updateEligibility(store *laneStore) {
	isEligible := store.waiters.Len() > 0 && store.activeCount < MaxStoreActiveCount
	if isEligible && store.element == nil {
		store.element = l.eligible.PushBack(store)
	} else if !isEligible && store.element != nil {
		l.eligible.Remove(store.element)
		store.element = nil
	}
}

func (l *Lane) dispatch() {
	for l.credit > 0 && l.activeCount < maxActiveCount && l.eligible.Len() > 0 {
		store := l.eligible.Front().Value.(*laneStore)
		l.eligible.MoveToBack(store.element)
		close(store.waiters.Remove(store.waiters.Front()).(chan struct{}))
		l.waiterCount--
		l.activeCount++
		store.activeCount++
		l.credit -= estimatedReadSize
		l.updateEligibility(store)
	}
}

// runTicks adds credit. How late it wakes up is the delay that live work
// currently has in the run queues of the kernel and of the Go scheduler.
func (l *Lane) runTicks() {
	coreCount, cpuTime := float64(runtime.GOMAXPROCS(0)), getCPUTime()
	for isTicking := true; isTicking; {
		start, startCPUTime := time.Now(), cpuTime
		time.Sleep(tickInterval)
		runtime.Gosched() // an expired timer bypasses the run queue; this does not
		now := time.Now()
		elapsed := now.Sub(start)
		cpuTime = getCPUTime()
		busyShare := (cpuTime - startCPUTime).Seconds() / (coreCount * elapsed.Seconds())
		var networkDelay time.Duration
		if l.getNetworkDelay != nil {
			networkDelay = l.getNetworkDelay()
		}

		l.mutex.Lock()
		l.controller.update(elapsed-tickInterval, networkDelay, busyShare, l.credit <= 0)
		l.credit = max(l.credit, min(l.credit, 0)+l.controller.takeRefill(elapsed))
		l.dispatch()
		isTicking = l.waiterCount > 0 || now.Sub(l.usedAt) < laneIdleTimeout
		l.isTicking = isTicking
		l.mutex.Unlock()
	}
}
