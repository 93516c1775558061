package admission

import (
	"cmp"
	"container/heap"
	"slices"
	"time"
)

// flowCredit is the cost by which a flow that has used less than its share may pass the others. It covers
// one turn of each of them, so such a flow never waits for a whole round.
const flowCredit = 2 * time.Millisecond

// flow is a node in the tree of classes, tenants, load groups, stores and clients. The children of a flow get
// equal shares of cost, by fair queueing in the order of their finish tags. Only the leaves have waiters.
type flow struct {
	parent *flow
	// tag is the cost that the flow has received, on the scale of parent.virtualTime.
	tag time.Duration
	// weight divides each cost. It exceeds 1 only for a steady store.
	weight float64
	// queuedCost is that of all waiters below the flow, of which the finish tag includes at most maxBatchCost.
	queuedCost, maxBatchCost time.Duration
	// exemptWaiter, unless it is nil, is the large push that has not raised the maxBatchCost of its child.
	exemptWaiter *waiter
	// virtualTime is the highest tag with which a child was served.
	virtualTime time.Duration
	// hasAdvanced means that a child without credit was served in this period, and periodCost is the cost of that period.
	hasAdvanced bool
	periodCost  time.Duration
	children    map[string]*flow
	// waiting holds the children with waiters. heapIndex is the position in parent.waiting, or -1.
	waiting   flowHeap
	heapIndex int
	// turnNumber orders the flows with equal tags. lastTurnNumber is the latest among the children.
	turnNumber, lastTurnNumber uint64
	waiters                    []*waiter
}

type waiter struct {
	work Work
	// leaf is nil once the waiter has left the queue.
	leaf *flow
	// onGrant runs under the mutex of the resource.
	onGrant func(Grant)
}

// openLeaf returns the flow of work below the root f.
func (f *flow) openLeaf(work Work) *flow {
	for _, name := range [...]string{string(work.Class), work.Tenant, work.loadGroup, work.StoreID, work.ClientID} {
		child := f.children[name]
		if child == nil {
			if f.children == nil {
				f.children = map[string]*flow{}
			}
			child = &flow{parent: f, weight: 1, tag: f.virtualTime - flowCredit, heapIndex: -1}
			f.children[name] = child
		}
		f = child
	}
	return f
}

func (f *flow) hasWaiters() bool { return len(f.waiters)+len(f.waiting) > 0 }

// getLead returns by how much f is ahead of its share. It is negative while f has credit.
func (f *flow) getLead() time.Duration { return max(f.tag-f.parent.virtualTime, -flowCredit) }

// getFinishTag returns the tag after the next turn. When a burst starts, all flows still
// have their credit, and only queuedCost tells those that cause it from the others.
func (f *flow) getFinishTag() time.Duration {
	return f.tag + time.Duration(float64(computeTurnCharge(min(f.queuedCost, f.maxBatchCost)))/f.weight)
}

func (f *flow) findFirstWaiter() *waiter {
	for len(f.waiting) > 0 {
		f = f.waiting[0]
	}
	return f.waiters[0]
}

func (f *flow) addWaiter(added *waiter) {
	for current := f; current.parent != nil; current = current.parent {
		if current.heapIndex < 0 {
			current.maxBatchCost = flowCredit
		}
	}
	// A round of large pushes takes seconds, in which small stores would use up their credit. Above
	// the store, a large push would also delay the small ones of other stores.
	if added.work.Class == ClassPush && added.work.Cost > flowCredit {
		f.recordLargePush(added)
		f.parent.recordLargePush(added)
	}
	f.waiters = append(f.waiters, added)
	f.addCosts(0, added.work.Cost)
}

// recordLargePush includes the cost of added in the finish tag, unless f has credit: the virtual time may not advance by that
// cost before the push times out. Only one child of a parent is exempt at a time, so a burst of large pushes cannot precede the small ones.
func (f *flow) recordLargePush(added *waiter) {
	if f.getLead() < 0 && f.parent.exemptWaiter == nil {
		f.parent.exemptWaiter = added
	} else {
		f.maxBatchCost = max(f.maxBatchCost, added.work.Cost)
	}
}

func (f *flow) removeWaiter(removed *waiter) {
	for current := f.parent; current != nil; current = current.parent {
		if current.exemptWaiter == removed {
			current.exemptWaiter = nil
		}
	}
	index := slices.Index(f.waiters, removed)
	f.waiters = slices.Delete(f.waiters, index, index+1)
	f.addCosts(0, -removed.work.Cost)
}

// recordSelection advances the virtual time of the parent of f, which is served next.
func (f *flow) recordSelection() {
	if parent := f.parent; f.tag >= parent.virtualTime {
		parent.virtualTime, parent.hasAdvanced = f.tag, true
	}
}

// addCosts adds to the tag and the queuedCost of f and its ancestors.
func (f *flow) addCosts(cost, queuedCost time.Duration) {
	for ; f.parent != nil; f = f.parent {
		f.queuedCost += queuedCost
		f.advanceTag(cost)
	}
}

// advanceTag charges f alone, and restores the order of its parent's heap.
func (f *flow) advanceTag(cost time.Duration) {
	parent, isQueued := f.parent, f.heapIndex >= 0
	if !isQueued {
		parent.lastTurnNumber++
		f.tag, f.turnNumber = parent.virtualTime+f.getLead(), parent.lastTurnNumber
	}
	cost = time.Duration(float64(cost) / f.weight)
	f.periodCost += cost
	switch f.tag += cost; {
	case isQueued && f.hasWaiters():
		heap.Fix(&parent.waiting, f.heapIndex)
	case isQueued:
		heap.Remove(&parent.waiting, f.heapIndex)
	case f.hasWaiters():
		heap.Push(&parent.waiting, f)
	}
}

// advanceTime ends a period, and forgets the flows that have their whole credit. A steady arrival of new flows makes a
// virtualTime stand still. It then advances by the mean cost of the active children, so that no flow starves. Every
// child gains that step as credit, so with a fixed step the credit of many children would exceed the capacity.
func (f *flow) advanceTime() {
	var totalCost, activeCount time.Duration
	for _, child := range f.children {
		if child.periodCost > 0 || child.hasWaiters() {
			totalCost, activeCount = totalCost+child.periodCost, activeCount+1
		}
	}
	if activeCount == 0 {
		f.virtualTime += flowCredit
	} else if !f.hasAdvanced {
		f.virtualTime += min(totalCost/activeCount, flowCredit)
	}
	f.hasAdvanced, f.periodCost = false, 0
	for name, child := range f.children {
		if child.advanceTime(); !child.hasWaiters() && len(child.children) == 0 && child.getLead() == -flowCredit {
			delete(f.children, name)
		}
	}
}

type flowHeap []*flow

func (h flowHeap) Len() int { return len(h) }

func (h flowHeap) Less(a, b int) bool {
	return cmp.Or(cmp.Compare(h[a].getFinishTag(), h[b].getFinishTag()), cmp.Compare(h[a].turnNumber, h[b].turnNumber)) < 0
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
