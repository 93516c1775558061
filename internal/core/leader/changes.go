package leader

import (
	"container/list"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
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
	// Generation is 0 for a deleted store.
	Generation eventlog.StoreGeneration
	id         uint64
	log        *changeLog
}

// changeLog has the stores of a partition that changed in this term after startID. It exists from the first read.
type changeLog struct {
	startID, lastID uint64
	latest          map[string]*list.Element // of Leader.storeChanges
}

// advanceChangeID returns an ID that no earlier change or position exceeds, in microseconds.
func (l *Leader) advanceChangeID(now time.Time) uint64 {
	l.lastChangeID = max(l.lastChangeID, uint64(max(now.UnixMicro(), 0)))
	return l.lastChangeID
}

// recordHead reports the head of result, unless its store is being revived and so still counts as deleted.
func (l *Leader) recordHead(now time.Time, owner *partition, result *storage.ApplyResult) {
	if owner.changes != nil && !owner.isRestoring(result.StoreID) {
		l.recordChange(now, owner, StoreChange{StoreID: result.StoreID, HeadSeq: result.Head.Seq, Generation: owner.history.ComputeGeneration(result.RevivalIndex)})
	}
}

func (l *Leader) recordChange(now time.Time, owner *partition, change StoreChange) {
	log := owner.changes
	if log == nil {
		return
	}
	element := log.latest[change.StoreID]
	if element == nil {
		element = l.storeChanges.PushBack(&StoreChange{StoreID: strings.Clone(change.StoreID), log: log})
		log.latest[getChange(element).StoreID] = element
		l.changeMemory.addSize(storeChangeSize + len(change.StoreID))
	}
	l.storeChanges.MoveToBack(element)
	l.lastChangeID++
	log.lastID = l.advanceChangeID(now)
	latest := getChange(element)
	latest.HeadSeq, latest.IsDeleted, latest.Generation, latest.id = change.HeadSeq, change.IsDeleted, change.Generation, log.lastID
	if l.storeChanges.Len() > maxChangedStoreCount {
		// Only the readers that have not passed this change must list its partition again.
		oldest := l.removeChange(l.storeChanges.Front())
		oldest.log.startID = oldest.id
	}
}

func getChange(element *list.Element) *StoreChange { return element.Value.(*StoreChange) }

func (l *Leader) removeChange(element *list.Element) *StoreChange {
	change := l.storeChanges.Remove(element).(*StoreChange)
	delete(change.log.latest, change.StoreID)
	l.changeMemory.addSize(-storeChangeSize - len(change.StoreID))
	return change
}

func (l *Leader) discardChanges(owner *partition) {
	if owner.changes != nil {
		for _, element := range owner.changes.latest {
			l.removeChange(element)
		}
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
		owner.changes = &changeLog{startID: changeID, latest: map[string]*list.Element{}}
	}
	if after.LeaderID != l.id || after.ChangeID < owner.changes.startID {
		return ChangePosition{l.id, changeID}, false
	}
	return after, true
}

// ReadChanges returns the oldest changes of the stores that isSelected accepts, at most maxCount, which is positive.
// afterIDs maps partitions to the ChangeIDs that ResumeChanges has just returned. The result has
// all their changes up to the one ID endID, which keeps a reader's cursor small.
func (l *Leader) ReadChanges(afterIDs map[uint64]uint64, isSelected func(storeID string) bool, maxCount int) (changes []StoreChange, endID uint64) {
	afterIDsByLog, minAfterID := map[*changeLog]uint64{}, l.lastChangeID
	for partitionID, afterID := range afterIDs {
		if log := l.partitions[partitionID].changes; log.lastID > afterID {
			afterIDsByLog[log], minAfterID = afterID, min(minAfterID, afterID)
		}
	}
	var first *list.Element
	for element := l.storeChanges.Back(); element != nil && getChange(element).id > minAfterID; element = element.Prev() {
		first = element
	}
	for element := first; element != nil; element = element.Next() {
		change := getChange(element)
		if afterID, isRequested := afterIDsByLog[change.log]; isRequested && change.id > afterID && isSelected(change.StoreID) {
			if len(changes) == maxCount {
				return changes, changes[maxCount-1].id
			}
			changes = append(changes, *change)
		}
	}
	return changes, l.lastChangeID
}
