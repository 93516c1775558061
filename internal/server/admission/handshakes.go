package admission

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"
)

// maxYieldCredit bounds the time without yields after a yield, which may have included a pause of the process.
const maxYieldCredit = 250 * time.Millisecond

// HandshakeQueue bounds the key exchanges that run at once.
//
// A budget cannot protect live work from a failover: thousands of handshakes would be runnable, and
// each step of a push would wait behind them all. With fewer handshakes than processors, live work
// finds one at once, and handshakes still get all the time that it leaves.
type HandshakeQueue struct {
	metrics *metrics
	// yieldProcessor is runtime.Gosched, except in tests.
	yieldProcessor func()

	mutex     sync.Mutex
	freeCount int
	// Handshakes that start before nextYieldTime do not yield.
	nextYieldTime time.Time
	// hosts holds each *hostQueue of byHost, in the order of their turns.
	hosts  list.List
	byHost map[string]*hostQueue
}

type hostQueue struct {
	name    string
	turn    *list.Element
	waiters list.List // of chan struct{}
}

// NewHandshakeQueue returns a queue that runs slotCount handshakes at once, and reports its waits as ClassHandshake.
func (c *Controller) NewHandshakeQueue(slotCount int) *HandshakeQueue {
	return &HandshakeQueue{metrics: c.metrics, yieldProcessor: runtime.Gosched, freeCount: slotCount, byHost: map[string]*hostQueue{}}
}

// Acquire waits for a slot, or returns the cause of the end of ctx. Unless it fails, Release must follow.
func (q *HandshakeQueue) Acquire(ctx context.Context, host string) error {
	q.mutex.Lock()
	if q.freeCount > 0 {
		q.freeCount--
		q.mutex.Unlock()
		return nil
	}
	own := q.byHost[host]
	if own == nil {
		own = &hostQueue{name: host}
		own.turn, q.byHost[host] = q.hosts.PushBack(own), own
	}
	admitted := make(chan struct{})
	element := own.waiters.PushBack(admitted)
	q.mutex.Unlock()
	defer q.metrics.startWait(ClassHandshake)()
	select {
	case <-admitted:
		q.yieldIfDue()
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	default:
		q.removeWaiter(own, element)
		return context.Cause(ctx)
	}
}

// yieldIfDue lets the run queue pass. A goroutine that is woken runs next, so a chain of handshakes would otherwise
// pass every preempted goroutine. The slot is idle during a yield, so handshakes then run for as long as it took:
// the slot works for half of the time even if the run queue is long.
func (q *HandshakeQueue) yieldIfDue() {
	startTime := time.Now()
	q.mutex.Lock()
	isDue := !startTime.Before(q.nextYieldTime)
	q.mutex.Unlock()
	if !isDue {
		return
	}
	q.yieldProcessor()
	endTime := time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if yieldTime := endTime.Add(min(endTime.Sub(startTime), maxYieldCredit)); yieldTime.After(q.nextYieldTime) {
		q.nextYieldTime = yieldTime
	}
}

func (q *HandshakeQueue) removeWaiter(own *hostQueue, element *list.Element) {
	if own.waiters.Remove(element); own.waiters.Len() == 0 {
		q.hosts.Remove(own.turn)
		delete(q.byHost, own.name)
	}
}

// Release passes a slot to the next waiter.
func (q *HandshakeQueue) Release() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hosts.Len() == 0 {
		q.freeCount++
		return
	}
	next := q.hosts.Front().Value.(*hostQueue)
	q.hosts.MoveToBack(next.turn)
	first := next.waiters.Front()
	close(first.Value.(chan struct{}))
	q.removeWaiter(next, first)
}
