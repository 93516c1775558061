package storage

import "github.com/wistera/lineal/internal/protocol/eventlog"

// reviveStore empties the store of the first of operations, if that is deleted. The store gets a new activeStore,
// because maintenance that began before the deletion relies on its flag to discard the result.
func (a *application) reviveStore(operations []operation) {
	deleted := operations[0].store
	deleted.mutex.Lock()
	isDeleted := deleted.isLoaded && deleted.head.IsDeleted
	deleted.mutex.Unlock()
	if !isDeleted {
		return
	}
	a.db.active.remove(deleted)
	revived := a.db.lockStore(deleted.space, deleted.id)
	defer revived.mutex.Unlock()
	revived.storeState = storeState{
		head:  headRecord{Head: Head{Cursor: eventlog.StartCursor(revived.id), RevivalIndex: operations[0].revivalIndex}},
		index: memoryIndex{reader: stateReader{a.db.engine, revived.space}, storeID: revived.id, isDiskEmpty: true},
	}
	revived.isLoaded, revived.writeTime = true, a.now
	revived.resetCount++
	a.db.getBuffer(revived.space.group).addStore(revived)
	a.dueGroups = append(a.dueGroups, revived.space.group)
	a.db.trackers[revived.space.group].recordChange(revived, nil)
	for index := range operations {
		later := &operations[index]
		if later.store != deleted {
			continue
		}
		later.store = revived
		for eventIndex := later.eventStart; eventIndex < later.eventEnd; eventIndex++ {
			if event := &a.events[eventIndex]; event.source != nil {
				event.source, _ = revived.index.loadSource(event.source.key, true) // It reads nothing from an empty disk.
			}
		}
	}
}
