package leader

import (
	"container/heap"
	"time"
)

// timerHeap holds the stores that have a deadline, the earliest first.
type timerHeap []*store

// setDeadline adds, moves or, for the zero time, removes the timer of target.
func (h *timerHeap) setDeadline(target *store, deadline time.Time) {
	previous := target.deadline
	target.deadline = deadline
	switch {
	case previous.Equal(deadline):
	case previous.IsZero():
		heap.Push(h, target)
	case deadline.IsZero():
		heap.Remove(h, target.timerIndex)
	default:
		heap.Fix(h, target.timerIndex)
	}
}

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(a, b int) bool { return h[a].deadline.Before(h[b].deadline) }

func (h timerHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].timerIndex, h[b].timerIndex = a, b
}

func (h *timerHeap) Push(value any) {
	added := value.(*store)
	added.timerIndex = len(*h)
	*h = append(*h, added)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return removed
}
