package sequencer

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// scopeIndex finds the items of the queue by their keys. The zero value is empty.
type scopeIndex struct {
	// A hash retains no push, and a collision costs only a needless replay.
	byKeyHash       map[uint64]keyItems
	wholeStoreCount int
	// orderedCount counts the items with needsOrder, and filteredCount those of filtered chains.
	orderedCount, filteredCount int
}

// keyItems holds the items with one key, in the order of the queue.
type keyItems struct {
	items []*item
	// hasUnpublished is false if all of them are known to be published.
	hasUnpublished bool
}

func (x *scopeIndex) findItems(key string) []*item { return x.byKeyHash[xxh3.HashString(key)].items }

// hasUnproposedPredecessor reports whether such an item ahead of queued has one of its keys.
func (x *scopeIndex) hasUnproposedPredecessor(queued *item) bool {
	for _, key := range queued.scope {
		// The items of a key are proposed in order.
		items := x.findItems(key)
		if index, _ := slices.BinarySearchFunc(items, queued, comparePositions); index > 0 && !items[index-1].isProposed {
			return true
		}
	}
	return false
}

func (x *scopeIndex) countItem(counted *item, increment int) {
	if counted.scope.IsWholeStore() {
		x.wholeStoreCount += increment
	}
	if counted.needsOrder() {
		x.orderedCount += increment
	}
	if counted.chain != nil && counted.chain.isFiltered {
		x.filteredCount += increment
	}
}

func (x *scopeIndex) addItem(added *item) {
	x.countItem(added, 1)
	for _, key := range added.scope {
		if x.byKeyHash == nil {
			x.byKeyHash = map[uint64]keyItems{}
		}
		hash := xxh3.HashString(key)
		entry := x.byKeyHash[hash]
		index := len(entry.items)
		for index > 0 && entry.items[index-1].position > added.position { // only for a turn; see enqueueTurn
			index--
		}
		x.byKeyHash[hash] = keyItems{slices.Insert(entry.items, index, added), entry.hasUnpublished || added.isLazy}
	}
}

// takeUnpublished appends the unpublished items with key to found. The caller must publish them.
func (x *scopeIndex) takeUnpublished(found []*item, key string) []*item {
	hash := xxh3.HashString(key)
	if entry := x.byKeyHash[hash]; entry.hasUnpublished {
		x.byKeyHash[hash] = keyItems{items: entry.items}
		for _, queued := range entry.items {
			if queued.isLazy && queued.ref == 0 {
				found = append(found, queued)
			}
		}
	}
	return found
}

// removeItems forgets those of items that have isRemoved.
func (x *scopeIndex) removeItems(items []*item) {
	var hashes []uint64
	for _, removed := range items {
		if !removed.isRemoved {
			continue
		}
		x.countItem(removed, -1)
		for _, key := range removed.scope {
			hashes = append(hashes, xxh3.HashString(key))
		}
	}
	slices.Sort(hashes)
	for _, hash := range slices.Compact(hashes) {
		entry := x.byKeyHash[hash]
		if entry.items = deleteRemovedItems(entry.items); len(entry.items) > 0 {
			x.byKeyHash[hash] = entry
		} else {
			delete(x.byKeyHash, hash)
		}
	}
	if len(x.byKeyHash) == 0 {
		x.byKeyHash = nil // A map never shrinks.
	}
}

func deleteRemovedItems(items []*item) []*item {
	return slices.DeleteFunc(items, func(queued *item) bool { return queued.isRemoved })
}
