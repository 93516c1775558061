package sequencer

import (
	"cmp"
	"slices"

	"github.com/wistera/lineal/internal/base/planted"
)

// A chain commits in order, so one conflict queues all its later events. Most of them need
// no replay, and nobody replays on them. Such an item is lazy: it has its position, but is
// published, and takes room in the window, only once an item with one of its keys is.
//
// The devices therefore see a lazy item later than its position, or not at all. So no replay
// validates it, and its proposal counts as a change of order. spec/lazy.pml is the model.

// canBeLazy reports whether the first waiting item of c, which is about to be queued, needs no publication.
func (q *rebaseQueue) canBeLazy(c *chain) bool {
	added := c.items[c.queuedCount]
	if !c.isGroupStart(c.queuedCount) {
		return c.items[c.queuedCount-1].isLazy
	}
	// An item with several keys or the whole store needs another replay after a lazy dependency, so they must not alternate.
	if !added.isValid || added.scope.IsWholeStore() || q.byScope.wholeStoreCount+q.byScope.orderedCount > 0 || added.stagedRef != 0 {
		return false
	}
	// A change to an earlier item with one of its keys would cost it its position.
	for _, key := range added.scope {
		for _, earlier := range slices.Backward(q.byScope.findItems(key)) {
			if earlier.isLazy || earlier.isProposed {
				break
			}
			if !earlier.isValid {
				return false
			}
		}
	}
	return true
}

// publishDependencies publishes the lazy groups that share a key with added or with each other,
// in the order of the queue. So the published items of a key always precede the others.
func (q *rebaseQueue) publishDependencies(added *item) {
	if planted.IsActive(planted.KeepDependencyUnpublished) {
		return
	}
	found := []*item{added}
	for index := 0; index < len(found); index++ {
		for _, key := range found[index].scope {
			found = q.byScope.takeUnpublished(found, key)
		}
	}
	found = found[1:]
	slices.SortFunc(found, comparePositions)
	for _, first := range found {
		index, _ := slices.BinarySearchFunc(q.items, first, comparePositions)
		for hasNext := first.ref == 0; hasNext; index++ {
			member := q.items[index]
			q.addToWindow(member, -member.record.GetSize())
			q.publishEnqueue(member)
			q.config.Counters.LatePublicationCount++
			q.addToWindow(member, member.record.GetSize())
			hasNext = member.hasSuccessor
		}
	}
}

func comparePositions(a, b *item) int { return cmp.Compare(a.position, b.position) }
