package leader

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// maxChangedStoreCount bounds the change logs of a node together.
const maxChangedStoreCount = 1 << 17

// ChangePosition is a reader's position in the changes of one partition. The zero value precedes every log.
type ChangePosition struct {
	// LeaderID is random for each Leader. ChangeID orders the changes of all its partitions. It
	// follows the clock, because a counter would tell readers the activity of other tenants.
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
	size            int // in bytes
}

// advanceChangeID returns an ID that no earlier change or position exceeds, in microseconds.
func (l *Leader) advanceChangeID(now time.Time) uint64 {
	l.lastChangeID = max(l.lastChangeID, uint64(max(now.UnixMicro(), 0)))
	return l.lastChangeID
}

func (l *Leader) recordChange(now time.Time, owner *partition, change StoreChange) {
	log := owner.changes
	if log == nil {
		return
	}
	if previous, isFound := log.latest[change.StoreID]; isFound {
		change.StoreID = previous.StoreID
	} else if l.changedStoreCount < maxChangedStoreCount {
		change.StoreID = strings.Clone(change.StoreID)
		size := storeChangeSize + len(change.StoreID)
		l.changedStoreCount, log.size = l.changedStoreCount+1, log.size+size
		l.stateMemory.addSize(size)
	} else {
		l.discardChanges(owner)
		return
	}
	l.lastChangeID++
	change.id = l.advanceChangeID(now)
	log.latest[change.StoreID], log.lastID = change, change.id
}

func (l *Leader) discardChanges(owner *partition) {
	if owner.changes != nil {
		l.changedStoreCount -= len(owner.changes.latest)
		l.stateMemory.addSize(-owner.changes.size)
		// The partition's next log starts after every position of this one.
		owner.changes, l.lastChangeID = nil, l.lastChangeID+1
	}
}

// IsServing reports whether this node leads a partition, in recent contact with a majority.
func (l *Leader) IsServing(partitionID uint64) bool {
	led := l.partitions[partitionID]
	return led != nil && led.isServing && !led.isClosing()
}

// ResumeChanges returns after if that is a position in the changes of a partition that this node
// serves. Otherwise the caller must list all stores, and then continue from the returned position.
func (l *Leader) ResumeChanges(now time.Time, partitionID uint64, after ChangePosition) (position ChangePosition, isKnown bool) {
	owner := l.partitions[partitionID]
	if l.id == 0 {
		l.id = l.config.Random.Uint64() | 1
	}
	changeID := l.advanceChangeID(now)
	if owner.changes == nil {
		owner.changes = &changeLog{startID: changeID, latest: map[string]StoreChange{}}
	}
	if after.LeaderID != l.id || after.ChangeID < owner.changes.startID {
		return ChangePosition{l.id, changeID}, false
	}
	return after, true
}

// ReadChanges returns the oldest changes of stores with prefix, at most maxCount, which is positive.
// afterIDs maps partitions to the ChangeIDs that ResumeChanges has just returned. The result has
// all their changes up to the one ID endID, which keeps a reader's cursor small.
func (l *Leader) ReadChanges(afterIDs map[uint64]uint64, prefix string, maxCount int) (changes []StoreChange, endID uint64) {
	endID = l.lastChangeID
	keepOldest := func() {
		if slices.SortFunc(changes, func(a, b StoreChange) int { return cmp.Compare(a.id, b.id) }); len(changes) > maxCount {
			changes, endID = changes[:maxCount], changes[maxCount-1].id
		}
	}
	for partitionID, afterID := range afterIDs {
		log := l.partitions[partitionID].changes
		if log.lastID <= afterID {
			continue
		}
		for _, change := range log.latest {
			if change.id > afterID && change.id <= endID && strings.HasPrefix(change.StoreID, prefix) {
				if changes = append(changes, change); len(changes) == 2*maxCount {
					keepOldest()
				}
			}
		}
	}
	keepOldest()
	return changes, endID
}
