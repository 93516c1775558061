package archive

import (
	"container/heap"
	"strings"
	"time"
)

// pusherTimeout is the time for which a client keeps its position and credit. It is twice the SDKs' longest backoff.
const pusherTimeout = 10 * time.Second

type pusherID struct{ storeID, clientID string }

// pusher is a client of one store whose pushes have exceeded a budget.
type pusher struct {
	pushTime time.Time
	// periodSize counts the bytes that it has pushed in the current fairnessPeriod.
	periodSize int64
	// creditSize is the part of the budget that is reserved for its next pushes.
	creditSize int64
	// startTag is the virtual time up to which it has been served. While heapIndex is not negative, it waits for neededSize bytes until finishTag.
	startTag, finishTag, neededSize int64
	heapIndex                       int
}

// pushQueue shares a budget equally among stores, and a store's part among its clients, by self-clocked fair queueing.
// It holds no pushes. A refused one keeps its position, and gets credit for its repetition, so the backoff of a client does not matter.
// Virtual time counts the bytes for each store.
type pushQueue struct {
	pushers map[pusherID]*pusher
	// clientCounts counts the pushers of each store.
	clientCounts map[string]int
	waiters      pusherHeap
	virtualTime  int64
	// creditSize is the sum over pushers.
	creditSize int64
}

// getPusher adds the pusher if it is unknown.
func (q *pushQueue) getPusher(now time.Time, id pusherID) *pusher {
	found := q.pushers[id]
	if found == nil {
		if q.pushers == nil {
			q.pushers, q.clientCounts = map[pusherID]*pusher{}, map[string]int{}
		}
		found = &pusher{startTag: q.virtualTime, heapIndex: -1}
		// clientID may share the memory of a whole push.
		q.pushers[pusherID{id.storeID, strings.Clone(id.clientID)}] = found
		q.clientCounts[id.storeID]++
	}
	found.pushTime = now
	return found
}

// enqueue adds a refused push of size bytes, or replaces the earlier one. maxTagOffset bounds the effect of what waiter has pushed before.
func (q *pushQueue) enqueue(waiter *pusher, storeID string, size, maxTagOffset int64) {
	if waiter.heapIndex < 0 {
		waiter.startTag = min(max(waiter.startTag, q.virtualTime-maxTagOffset), q.virtualTime+maxTagOffset)
	}
	q.dequeue(waiter)
	waiter.neededSize = size - waiter.creditSize
	waiter.finishTag = waiter.startTag + waiter.neededSize*int64(q.clientCounts[storeID])
	heap.Push(&q.waiters, waiter)
}

func (q *pushQueue) dequeue(waiter *pusher) {
	if waiter.heapIndex >= 0 {
		heap.Remove(&q.waiters, waiter.heapIndex)
	}
}

// grantCredit serves the first waiter, and returns the bytes of its new credit.
func (q *pushQueue) grantCredit() int64 {
	first := heap.Pop(&q.waiters).(*pusher)
	first.startTag, q.virtualTime = first.finishTag, max(q.virtualTime, first.finishTag)
	first.creditSize += first.neededSize
	q.creditSize += first.neededSize
	return first.neededSize
}

// spendCredit records an admitted push, and returns the part of size that no credit has covered.
func (q *pushQueue) spendCredit(admitted *pusher, storeID string, size int64) (uncoveredSize int64) {
	q.dequeue(admitted)
	coveredSize := min(admitted.creditSize, size)
	admitted.creditSize -= coveredSize
	q.creditSize -= coveredSize
	admitted.periodSize += size
	admitted.startTag += (size - coveredSize) * int64(q.clientCounts[storeID])
	return size - coveredSize
}

// startPeriod removes the pushers that have left, and returns their credit.
func (q *pushQueue) startPeriod(now time.Time) (unusedSize int64) {
	for id, current := range q.pushers {
		if current.periodSize = 0; now.Sub(current.pushTime) >= pusherTimeout {
			q.dequeue(current)
			unusedSize += current.creditSize
			delete(q.pushers, id)
			if q.clientCounts[id.storeID]--; q.clientCounts[id.storeID] == 0 {
				delete(q.clientCounts, id.storeID)
			}
		}
	}
	if q.creditSize -= unusedSize; len(q.pushers) == 0 {
		*q = pushQueue{}
	}
	return unusedSize
}

// pusherHeap has the lowest finishTag first.
type pusherHeap []*pusher

func (h pusherHeap) Len() int           { return len(h) }
func (h pusherHeap) Less(a, b int) bool { return h[a].finishTag < h[b].finishTag }

func (h pusherHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].heapIndex, h[b].heapIndex = a, b
}

func (h *pusherHeap) Push(value any) {
	added := value.(*pusher)
	added.heapIndex, *h = len(*h), append(*h, added)
}

func (h *pusherHeap) Pop() any {
	removed := (*h)[len(*h)-1]
	removed.heapIndex, *h = -1, (*h)[:len(*h)-1]
	return removed
}
