package leader

import (
	"cmp"
	"slices"
	"strings"
)

// maxChangedStoreCount bounds the change logs of a node together.
const maxChangedStoreCount = 1 << 17

// ChangePosition is a reader's position in the changes of one partition. The zero value precedes every log.
type ChangePosition struct {
	// LeaderID is random for each Leader, and ChangeID one of the IDs that it has issued.
	LeaderID, ChangeID uint64
}

// StoreChange is the latest change of a store.
type StoreChange struct {
	StoreID   string
	HeadSeq   uint64
	IsDeleted bool
	id        uint64
}

// changeLog has the stores of a partition that changed in this term after startID. It exists from the first read.
type changeLog struct {
	startID, lastID uint64
	latest          map[string]StoreChange
}

func (l *Leader) recordChange(owner *partition, change StoreChange) {
	log := owner.changes
	if log == nil {
		return
	}
	if previous, isFound := log.latest[change.StoreID]; isFound {
		change.StoreID = previous.StoreID
	} else if l.changedStoreCount < maxChangedStoreCount {
		change.StoreID = strings.Clone(change.StoreID)
		l.changedStoreCount++
	} else {
		l.discardChanges(owner)
		return
	}
	change.id = l.newID()
	log.latest[change.StoreID], log.lastID = change, change.id
}

func (l *Leader) discardChanges(owner *partition) {
	if owner.changes != nil {
		l.changedStoreCount -= len(owner.changes.latest)
		owner.changes = nil
	}
}

// IsServing reports whether this node leads a partition, in recent contact with a majority.
func (l *Leader) IsServing(partitionID uint64) bool {
	led := l.partitions[partitionID]
	return led != nil && led.isServing && !led.isClosing()
}

// ReadChanges returns up to maxCount stores that changed after a position, in a partition that
// this node serves. Unless isKnown, the caller must list all stores, and then continue from next.
func (l *Leader) ReadChanges(partitionID uint64, after ChangePosition, maxCount int) (changes []StoreChange, next ChangePosition, isKnown bool) {
	owner := l.partitions[partitionID]
	if l.id == 0 {
		l.id = l.config.Random.Uint64() | 1
	}
	if owner.changes == nil {
		owner.changes = &changeLog{startID: l.newID(), latest: map[string]StoreChange{}}
	}
	// Partitions without further changes get equal positions, so a cursor compresses well.
	log, next := owner.changes, ChangePosition{l.id, l.lastID}
	if after.LeaderID != l.id || after.ChangeID < log.startID {
		return nil, next, false
	}
	if log.lastID > after.ChangeID {
		for _, change := range log.latest {
			if change.id > after.ChangeID {
				changes = append(changes, change)
			}
		}
	}
	if slices.SortFunc(changes, func(a, b StoreChange) int { return cmp.Compare(a.id, b.id) }); len(changes) > maxCount {
		changes, next.ChangeID = changes[:maxCount], changes[maxCount-1].id
	}
	return changes, next, true
}
