package memory

import (
	"cmp"
	"container/list"
	"context"
)

// share is the state of one owner in one use. A nil share is empty.
type share struct {
	owner     string
	size      int
	waiters   list.List // of *waiter, oldest first
	heapIndex int       // in Use.waiting, or -1
}

type waiter struct {
	reservation *Reservation
	size        int
	// number orders the waiters of a use by their arrival.
	number  uint64
	granted chan struct{}
	// queue is the share that the waiter waits for, and element its entry there.
	queue   *share
	element *list.Element
}

func (s *share) getSize() int {
	if s == nil {
		return 0
	}
	return s.size
}

func (s *share) hasWaiters() bool { return s != nil && s.waiters.Len() > 0 }

func (s *share) getFirstWaiter() *waiter { return s.waiters.Front().Value.(*waiter) }

// WaitForSize releases r, so that waiters cannot deadlock, and then waits until it holds
// size bytes. The owner that would hold the least is served first.
func (r *Reservation) WaitForSize(ctx context.Context, size int) error {
	use, added := r.use, &waiter{reservation: r, size: size, granted: make(chan struct{})}
	use.account.mutex.Lock()
	r.setSize(0)
	use.lastWaiterNumber++
	added.number = use.lastWaiterNumber
	name, _ := r.findLimitingShare(size)
	use.addWaiter(name, added)
	use.account.unlock()

	select {
	case <-added.granted:
		return nil
	case <-ctx.Done():
	}
	use.account.mutex.Lock()
	defer use.account.unlock()
	select {
	case <-added.granted:
		return nil
	default:
		use.removeWaiter(added)
		return context.Cause(ctx)
	}
}

// IsContended reports whether the owner or group of r, or another that holds less, waits for memory of its use.
// It may be called concurrently with the other methods.
func (r *Reservation) IsContended() bool {
	u := r.use
	u.account.mutex.Lock()
	defer u.account.mutex.Unlock()
	name, size := r.findLimitingShare(r.size)
	return u.shares[r.owner].hasWaiters() || u.shares[name].hasWaiters() || len(u.waiting) > 0 && u.waiting[0].size < size
}

func (u *Use) addWaiter(shareName string, added *waiter) {
	added.queue = u.openShare(shareName)
	added.element = added.queue.waiters.PushBack(added)
	u.stats.WaiterCount++
	u.updateShare(added.queue)
}

func (u *Use) removeWaiter(removed *waiter) {
	removed.queue.waiters.Remove(removed.element)
	u.stats.WaiterCount--
	u.updateShare(removed.queue)
}

func (u *Use) grantWaiters() {
	for len(u.waiting) > 0 {
		first := u.waiting[0].getFirstWaiter()
		switch name, _ := first.reservation.findLimitingShare(first.size); {
		case first.reservation.canGrowTo(first.size):
			u.removeWaiter(first)
			first.reservation.setSize(first.size)
			close(first.granted)
		case name != first.queue.owner:
			// At the front of a share that has room, it would block all other owners.
			u.removeWaiter(first)
			u.addWaiter(name, first)
		default:
			return
		}
	}
}

// shareHeap orders the shares with waiters by their size after their next grant, and equal ones by their wait.
type shareHeap []*share

func (h shareHeap) Len() int { return len(h) }

func (h shareHeap) Less(a, b int) bool {
	first, second := h[a].getFirstWaiter(), h[b].getFirstWaiter()
	return cmp.Or(cmp.Compare(h[a].size+first.size, h[b].size+second.size), cmp.Compare(first.number, second.number)) < 0
}

func (h shareHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].heapIndex, h[b].heapIndex = a, b
}

func (h *shareHeap) Push(added any) {
	added.(*share).heapIndex = len(*h)
	*h = append(*h, added.(*share))
}

func (h *shareHeap) Pop() any {
	lastIndex := len(*h) - 1
	removed := (*h)[lastIndex]
	(*h)[lastIndex], removed.heapIndex = nil, -1
	*h = (*h)[:lastIndex]
	return removed
}
