package admission

import (
	"cmp"
	"container/heap"
	"slices"
	"time"
)

// flowCredit is the cost by which a flow that has used less than its share may pass the others. It covers
// one push of each of them, so such a flow never waits for a whole round.
const flowCredit = 2 * time.Millisecond

// flow is a node in the tree of classes, tenants, stores and clients. The children of a flow
// get equal shares of cost, by start-time fair queueing. Only the leaves have waiters.
type flow struct {
	parent *flow
	// tag is the cost that the flow has received, on the scale of parent.virtualTime.
	tag time.Duration
	// virtualTime is the tag of the child that was served last.
	virtualTime time.Duration
	// hasAdvanced means that a child without credit was served in this period.
	hasAdvanced bool
	children    map[string]*flow
	// waiting holds the children with waiters. heapIndex is the position in parent.waiting, or -1.
	waiting   flowHeap
	heapIndex int
	// turnNumber orders the flows with equal tags. lastTurnNumber is the latest among the children.
	turnNumber, lastTurnNumber uint64
	waiters                    []*waiter
}

type waiter struct {
	work     Work
	leaf     *flow
	grant    Grant
	admitted chan struct{}
}

// openLeaf returns the flow of work below the root f.
func (f *flow) openLeaf(work Work) *flow {
	for _, name := range [...]string{string(work.Class), work.Tenant, work.StoreID, work.ClientID} {
		child := f.children[name]
		if child == nil {
			if f.children == nil {
				f.children = map[string]*flow{}
			}
			child = &flow{parent: f, tag: f.virtualTime - flowCredit, heapIndex: -1}
			f.children[name] = child
		}
		f = child
	}
	return f
}

func (f *flow) hasWaiters() bool { return len(f.waiters)+len(f.waiting) > 0 }

// getLead returns by how much f is ahead of its share. It is negative while f has credit.
func (f *flow) getLead() time.Duration { return max(f.tag-f.parent.virtualTime, -flowCredit) }

func (f *flow) findFirstWaiter() *waiter {
	for len(f.waiting) > 0 {
		f = f.waiting[0]
	}
	return f.waiters[0]
}

func (f *flow) addWaiter(added *waiter) {
	// Costly work forfeits its credit, or cheap work would wait behind that of every new flow.
	for current := f; current.parent != nil && current.heapIndex < 0; current = current.parent {
		current.tag = max(current.tag, current.parent.virtualTime+min(added.work.Cost-flowCredit, 0))
	}
	f.waiters = append(f.waiters, added)
	f.addCost(0)
}

func (f *flow) removeWaiter(removed *waiter) {
	index := slices.Index(f.waiters, removed)
	f.waiters = slices.Delete(f.waiters, index, index+1)
	f.addCost(0)
}

// serveWaiter removes the result of findFirstWaiter from the leaf f.
func (f *flow) serveWaiter(served *waiter) {
	for current := f; current.parent != nil; current = current.parent {
		if parent := current.parent; current.tag >= parent.virtualTime {
			parent.virtualTime, parent.hasAdvanced = current.tag, true
		}
	}
	f.removeWaiter(served)
}

// addCost charges f and its ancestors, and restores the order of their heaps.
func (f *flow) addCost(cost time.Duration) {
	for ; f.parent != nil; f = f.parent {
		parent, isQueued := f.parent, f.heapIndex >= 0
		if !isQueued {
			parent.lastTurnNumber++
			f.tag, f.turnNumber = parent.virtualTime+f.getLead(), parent.lastTurnNumber
		}
		switch f.tag += cost; {
		case isQueued && f.hasWaiters():
			heap.Fix(&parent.waiting, f.heapIndex)
		case isQueued:
			heap.Remove(&parent.waiting, f.heapIndex)
		case f.hasWaiters():
			heap.Push(&parent.waiting, f)
		}
	}
}

// advanceTime forgets the flows that have their whole credit. It also advances a virtualTime
// that has stood still, as a steady arrival of new flows makes it, so that no flow starves.
func (f *flow) advanceTime() {
	if !f.hasAdvanced {
		f.virtualTime += flowCredit
	}
	f.hasAdvanced = false
	for name, child := range f.children {
		if child.advanceTime(); !child.hasWaiters() && len(child.children) == 0 && child.getLead() == -flowCredit {
			delete(f.children, name)
		}
	}
}

type flowHeap []*flow

func (h flowHeap) Len() int { return len(h) }

func (h flowHeap) Less(a, b int) bool {
	return cmp.Or(cmp.Compare(h[a].tag, h[b].tag), cmp.Compare(h[a].turnNumber, h[b].turnNumber)) < 0
}

func (h flowHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].heapIndex, h[b].heapIndex = a, b
}

func (h *flowHeap) Push(added any) {
	added.(*flow).heapIndex = len(*h)
	*h = append(*h, added.(*flow))
}

func (h *flowHeap) Pop() any {
	lastIndex := len(*h) - 1
	removed := (*h)[lastIndex]
	(*h)[lastIndex], removed.heapIndex, *h = nil, -1, (*h)[:lastIndex]
	return removed
}
