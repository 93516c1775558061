package sequencer

import (
	"maps"
	"slices"

	"github.com/wistera/lineal/internal/protocol/tentative"
)

// stagingArea holds the waiting items whose records the devices already have.
//
// A slow group has hundreds of events. Sent on admission, they would occupy a slow
// link for longer than its round trip, just when the store waits for that link.
// Staged as they arrive, they enter and leave the queue by reference.
type stagingArea struct {
	items   map[uint64]*item // by staged ref
	size    int
	lastRef uint64
}

func (a *stagingArea) add(staged *item) {
	if a.items == nil {
		a.items = map[uint64]*item{}
	}
	a.lastRef++
	a.items[a.lastRef], staged.stagedRef = staged, a.lastRef
	a.size += staged.record.GetSize()
	staged.chain.stagedSize += staged.record.GetSize()
}

func (a *stagingArea) remove(staged *item) {
	delete(a.items, staged.stagedRef)
	staged.stagedRef = 0
	a.size -= staged.record.GetSize()
	staged.chain.stagedSize -= staged.record.GetSize()
}

func (a *stagingArea) addSnapshot(changes *tentative.ChangeList) {
	for _, ref := range slices.Sorted(maps.Keys(a.items)) {
		changes.AddStage(ref, a.items[ref].record.Bytes)
	}
}

func (q *rebaseQueue) canStage(waiting *item) bool {
	size := waiting.record.GetSize()
	return waiting.chain.stagedSize+size <= q.config.ChainWindowSize && q.staged.size+size <= q.congestion.scaleSize(q.config.StagingSize)
}

// stageItems publishes the waiting items of c that its next entry can hold, if
// other devices will have to wait for that entry.
func (q *rebaseQueue) stageItems(c *chain) {
	if !slices.ContainsFunc(c.items[c.queuedCount:], func(waiting *item) bool { return waiting.scope.IsWholeStore() }) {
		return
	}
	for _, waiting := range c.items[c.queuedCount:] {
		if waiting.stagedRef != 0 {
			continue
		}
		if !q.canStage(waiting) {
			return
		}
		q.staged.add(waiting)
		q.changes.AddStage(waiting.stagedRef, waiting.record.Bytes)
	}
}

// unstageItem must precede a change of waiting.record.
func (q *rebaseQueue) unstageItem(waiting *item) {
	if waiting.stagedRef != 0 {
		q.changes.AddRemoveStaged(waiting.stagedRef)
		q.staged.remove(waiting)
	}
}

// publishEnqueue announces that added has joined the queue.
func (q *rebaseQueue) publishEnqueue(added *item) {
	added.ref = q.incrementRevision()
	added.firstRef = added.ref
	if added.stagedRef == 0 {
		q.changes.AddEnqueue(added.ref, added.record.Bytes)
		return
	}
	q.changes.AddEnqueueStaged(added.stagedRef, added.ref)
	q.staged.remove(added)
}

// publishDequeue announces that removed has left the queue.
func (q *rebaseQueue) publishDequeue(removed *item) {
	if removed.ref == 0 {
		return
	}
	if removed.chain.isEnded || !q.canStage(removed) {
		q.changes.AddRemove(removed.ref)
		return
	}
	q.staged.add(removed)
	q.changes.AddStageQueued(removed.ref, removed.stagedRef)
}
