package node

import (
	"iter"
	"sync"
	"sync/atomic"
	"time"
)

const (
	loadPeriod = 50 * time.Millisecond
	// maxLightLoad is the share of the time in iterations above which the loop is busy.
	maxLightLoad = 0.4
)

// iterationRunner runs the iterations of the loop, one at a time, for any goroutine.
//
// Waking another thread costs more than an iteration with one input, so under light load
// the goroutine with the input runs the iteration. Iterations are a coroutine, because they
// would otherwise grow the stack of every connection. Under heavy load they are left
// to the loop's own goroutine, whose batches grow. See journal/fan-out.md.
type iterationRunner struct {
	isBusy atomic.Bool

	mutex       sync.Mutex
	resume      func() (struct{}, bool)
	stop        func()
	periodStart time.Time
	busyTime    time.Duration
}

// newIterationRunner takes the function of one iteration, and one that observes its duration.
func newIterationRunner(runIteration func(now time.Time), observe func(time.Duration)) *iterationRunner {
	r := &iterationRunner{}
	r.resume, r.stop = iter.Pull(func(yield func(struct{}) bool) {
		for isOpen := true; isOpen; isOpen = yield(struct{}{}) {
			now := time.Now()
			runIteration(now)
			duration := time.Since(now)
			observe(duration)
			r.recordIteration(now, duration)
		}
	})
	return r
}

func (r *iterationRunner) recordIteration(now time.Time, duration time.Duration) {
	r.busyTime += duration
	if elapsed := now.Sub(r.periodStart); elapsed >= loadPeriod {
		r.isBusy.Store(r.busyTime.Seconds() > maxLightLoad*elapsed.Seconds())
		r.periodStart, r.busyTime = now, 0
	}
}

// run waits for a running iteration, and runs the next.
func (r *iterationRunner) run() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.resume()
}

// tryRun runs an iteration unless one is running or the loop is busy. The caller must hold no lock.
func (r *iterationRunner) tryRun() (hasRun bool) {
	if r.isBusy.Load() || !r.mutex.TryLock() {
		return false
	}
	defer r.mutex.Unlock()
	r.resume()
	return true
}

// close waits for a running iteration. No iteration runs after it.
func (r *iterationRunner) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stop()
}
