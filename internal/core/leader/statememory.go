package leader

import (
	"container/list"

	"github.com/wistera/lineal/internal/base/memory"
)

const (
	// The memory of a store without its Sequencer, of a subscription, and of an entry of a changeLog, in bytes.
	// The first and the last are without the store's ID.
	storeSize        = 512
	subscriptionSize = 192
	storeChangeSize  = 160
	// minIdleDivisor selects the part of the use's maximum that may stay idle even if other uses
	// have taken the memory. Without it, a busy store would lose its state after each commit.
	minIdleDivisor    = 32
	stateSlackDivisor = 256
	// stateOwner owns the state of all stores. It is no cause for a refusal, so it needs no shares.
	stateOwner = ""
)

// stateMemory accounts for the state of the stores apart from their events. What no device or request
// is using is a cache of the log, and gives way when the total exceeds its share.
type stateMemory struct {
	reservation    memory.Reservation
	size, idleSize int
	// idleStores holds each *store whose idleSize is positive, the least recently flushed first.
	idleStores list.List
}

// stateUsage is the part of one store in a stateMemory.
type stateUsage struct {
	size, idleSize int
	element        *list.Element
}

// addSize reserves up to a 256th more than size, because concurrent shards would otherwise lock the account for each event.
func (m *stateMemory) addSize(growth int) {
	if m.size += growth; m.size > m.reservation.Size() || m.size+m.size/stateSlackDivisor < m.reservation.Size() {
		m.reservation.Resize(m.size + m.size/stateSlackDivisor/2)
	}
}

func (m *stateMemory) setUsage(target *store, size, idleSize int) {
	usage := &target.stateUsage
	m.addSize(size - usage.size)
	m.idleSize += idleSize - usage.idleSize
	usage.size, usage.idleSize = size, idleSize
	switch {
	case idleSize > 0 && usage.element == nil:
		usage.element = m.idleStores.PushBack(target)
	case idleSize > 0:
		m.idleStores.MoveToBack(usage.element)
	case usage.element != nil:
		m.idleStores.Remove(usage.element)
		usage.element = nil
	}
}

func (m *stateMemory) updateStore(target *store) {
	size := storeSize + len(target.id) + subscriptionSize*len(target.subscriptions)
	if target.sequencer == nil {
		m.setUsage(target, size, 0)
		return
	}
	sequencerSize, idleSize := target.sequencer.EstimateStateSize()
	if size += sequencerSize; idleSize == sequencerSize && len(target.subscriptions) == 0 {
		idleSize = size
	}
	m.setUsage(target, size, idleSize)
}

// releaseIdleState must precede the flush of the dirty stores, which discards those that it leaves idle.
func (l *Leader) releaseIdleState() {
	for {
		largest, idleSize := l.shards[0], 0
		for _, s := range l.shards {
			if idleSize += s.stateMemory.idleSize; s.stateMemory.idleSize > largest.stateMemory.idleSize {
				largest = s
			}
		}
		if idleSize <= l.minIdleSize || l.stateUse.HasRoom(stateOwner) {
			return
		}
		m := &largest.stateMemory
		oldest := m.idleStores.Front().Value.(*store)
		oldest.sequencer.ReleaseIdleState()
		m.setUsage(oldest, oldest.stateUsage.size-oldest.stateUsage.idleSize, 0)
		largest.markStoreDirty(oldest)
	}
}

// removeStore ends the state of target, whose outstanding commits become irrelevant.
func (s *shard) removeStore(target *store) {
	s.discardSequencer(target)
	s.releaseReceipts(target, false)
	s.stateMemory.setUsage(target, 0, 0)
	delete(target.partition.stores, target.id)
}
