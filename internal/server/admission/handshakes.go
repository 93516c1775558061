package admission

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/wistera/lineal/internal/protocol/handshakehint"
)

// maxRememberedCount bounds the hints and the stores that a queue remembers until it is empty.
const maxRememberedCount = 1 << 16

// Handshake describes a ClientHello.
type Handshake struct {
	Host string
	// Hint and StoreHash, which it names, are zero without a valid hint.
	Hint      [handshakehint.Size]byte
	StoreHash uint64
	// OnWait, if set, is called when a handshake with a hint begins to wait.
	OnWait func()
}

// HandshakeQueue bounds the key exchanges that run at once.
//
// A budget cannot protect live work from a failover: thousands of handshakes would be runnable, and
// each step of a push would wait behind them all. With fewer handshakes than processors, live work
// finds one at once, and handshakes still get all the time that it leaves.
//
// The hosts take turns. A handshake with a hint gives its turn to one of a promoted store, and
// gets that one's in exchange. So hints delay no handshake that lacks one.
type HandshakeQueue struct {
	metrics *metrics
	// hasHints lets the events of a node without a failover skip the mutex.
	hasHints atomic.Bool

	mutex     sync.Mutex
	freeCount int
	// hosts holds each *hostQueue of byHost, in the order of their turns.
	hosts  list.List
	byHost map[string]*hostQueue
	// These three start anew whenever no handshake waits. promoted holds each *handshakeWaiter of a promoted store.
	stores    map[uint64]*storeHandshakes
	usedHints map[[handshakehint.Size]byte]struct{}
	promoted  list.List
}

type hostQueue struct {
	name    string
	turn    *list.Element
	waiters list.List // of *handshakeWaiter
}

type storeHandshakes struct {
	isPromoted bool
	// waiters is empty if isPromoted. It may hold some that have left.
	waiters []*handshakeWaiter
}

type handshakeWaiter struct {
	admitted chan struct{}
	hasHint  bool
	// turn is the element of host.waiters, or nil after the wait. promotion is that of HandshakeQueue.promoted, or nil.
	host            *hostQueue
	turn, promotion *list.Element
}

// NewHandshakeQueue returns a queue that runs slotCount handshakes at once, and reports its waits as ClassHandshake.
func (c *Controller) NewHandshakeQueue(slotCount int) *HandshakeQueue {
	return &HandshakeQueue{metrics: c.metrics, freeCount: slotCount, byHost: map[string]*hostQueue{}}
}

// Acquire waits for a slot, or returns the cause of the end of ctx. Unless it fails, Release must follow.
func (q *HandshakeQueue) Acquire(ctx context.Context, handshake Handshake) error {
	added := q.startOrQueue(handshake)
	if added == nil {
		return nil
	}
	defer q.metrics.startWait(ClassHandshake)()
	if added.hasHint && handshake.OnWait != nil {
		handshake.OnWait()
	}
	select {
	case <-added.admitted:
		// A goroutine that is woken runs next, so a chain of handshakes would pass every preempted goroutine.
		runtime.Gosched()
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if added.turn == nil {
		return nil
	}
	q.removeWaiter(added)
	return context.Cause(ctx)
}

// startOrQueue returns nil if it has taken a slot.
func (q *HandshakeQueue) startOrQueue(handshake Handshake) *handshakeWaiter {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.freeCount > 0 {
		q.freeCount--
		return nil
	}
	host := q.byHost[handshake.Host]
	if host == nil {
		host = &hostQueue{name: handshake.Host}
		host.turn, q.byHost[host.name] = q.hosts.PushBack(host), host
	}
	added := &handshakeWaiter{admitted: make(chan struct{}), host: host}
	added.turn = host.waiters.PushBack(added)
	if added.hasHint = q.useHint(handshake.Hint); !added.hasHint {
		return added
	}
	if store := q.openStore(handshake.StoreHash); store.isPromoted {
		added.promotion = q.promoted.PushBack(added)
	} else {
		store.waiters = append(store.waiters, added)
	}
	return added
}

// useHint accepts each hint once, so that nobody can take other turns with copies of it.
func (q *HandshakeQueue) useHint(hint [handshakehint.Size]byte) (isAccepted bool) {
	if _, isUsed := q.usedHints[hint]; isUsed || hint == [handshakehint.Size]byte{} || len(q.usedHints)+len(q.stores) >= maxRememberedCount {
		return false
	}
	if !q.hasHints.Swap(true) {
		q.stores, q.usedHints = map[uint64]*storeHandshakes{}, map[[handshakehint.Size]byte]struct{}{}
	}
	q.usedHints[hint] = struct{}{}
	return true
}

func (q *HandshakeQueue) openStore(storeHash uint64) *storeHandshakes {
	if q.stores[storeHash] == nil {
		q.stores[storeHash] = &storeHandshakes{}
	}
	return q.stores[storeHash]
}

// PromoteStore reports that a push or a delivery waits for the devices of a store. It also applies to those that arrive later.
func (q *HandshakeQueue) PromoteStore(storeHash uint64) {
	if !q.hasHints.Load() {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.stores == nil || q.stores[storeHash] == nil && len(q.stores) >= maxRememberedCount {
		return
	}
	store := q.openStore(storeHash)
	for _, waiter := range store.waiters {
		if waiter.turn != nil {
			waiter.promotion = q.promoted.PushBack(waiter)
		}
	}
	store.isPromoted, store.waiters = true, nil
}

func (q *HandshakeQueue) removeWaiter(removed *handshakeWaiter) {
	host := removed.host
	if host.waiters.Remove(removed.turn); host.waiters.Len() == 0 {
		q.hosts.Remove(host.turn)
		delete(q.byHost, host.name)
	}
	if removed.turn = nil; removed.promotion != nil {
		q.promoted.Remove(removed.promotion)
	}
	if q.hosts.Len() == 0 {
		q.stores, q.usedHints = nil, nil
		q.hasHints.Store(false)
	}
}

// HasWaiters reports whether a further handshake would wait behind others.
func (q *HandshakeQueue) HasWaiters() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.hosts.Len() > 0
}

// CountPromoted returns the number of waiting handshakes of promoted stores.
func (q *HandshakeQueue) CountPromoted() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.promoted.Len()
}

// Release passes a slot to the next waiter.
func (q *HandshakeQueue) Release() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hosts.Len() == 0 {
		q.freeCount++
		return
	}
	host := q.hosts.Front().Value.(*hostQueue)
	q.hosts.MoveToBack(host.turn)
	next := host.waiters.Front().Value.(*handshakeWaiter)
	if next.hasHint && q.promoted.Len() > 0 {
		first := q.promoted.Front().Value.(*handshakeWaiter)
		next.host, next.turn, first.host, first.turn = first.host, first.turn, next.host, next.turn
		next.turn.Value, first.turn.Value = next, first
		next = first
	}
	q.removeWaiter(next)
	close(next.admitted)
}
