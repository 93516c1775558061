package memory

import (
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
	granted     chan struct{}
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
	use, added := r.use, &waiter{r, size, make(chan struct{})}
	use.account.mutex.Lock()
	r.setSize(0)
	owned := use.openShare(r.owner)
	element := owned.waiters.PushBack(added)
	use.stats.WaiterCount++
	use.updateShare(owned)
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
		use.removeWaiter(owned, element)
		return context.Cause(ctx)
	}
}

// IsContended reports whether owner, or another that holds less, waits for memory of u.
func (u *Use) IsContended(owner string) bool {
	u.account.mutex.Lock()
	defer u.account.mutex.Unlock()
	owned := u.shares[owner]
	return owned.hasWaiters() || len(u.waiting) > 0 && u.waiting[0].size < owned.getSize()
}

func (u *Use) removeWaiter(owned *share, element *list.Element) {
	owned.waiters.Remove(element)
	u.stats.WaiterCount--
	u.updateShare(owned)
}

func (u *Use) grantWaiters() {
	for len(u.waiting) > 0 {
		owned := u.waiting[0]
		first := owned.getFirstWaiter()
		if !first.reservation.canGrowTo(first.size) {
			return
		}
		u.removeWaiter(owned, owned.waiters.Front())
		first.reservation.setSize(first.size)
		close(first.granted)
	}
}

// shareHeap orders the shares with waiters by their size after their next grant.
type shareHeap []*share

func (h shareHeap) Len() int { return len(h) }

func (h shareHeap) Less(a, b int) bool {
	return h[a].size+h[a].getFirstWaiter().size < h[b].size+h[b].getFirstWaiter().size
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
