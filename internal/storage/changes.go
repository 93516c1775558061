package storage

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// maxTrackedKeySize bounds the tombstones that all trackers hold, in bytes.
	maxTrackedKeySize  = 16 << 20
	trackedKeyOverhead = 64
	// tombstoneScanCount is the number of index keys in one step of ScanTombstones.
	tombstoneScanCount = 4096
)

// ErrTrackerEnded means that a ChangeTracker was closed or superseded, or that its replica was replaced.
var ErrTrackerEnded = errors.New("the replica has changed")

// StoreChange is the state of a store after a change.
type StoreChange struct {
	StoreInfo
	// Generation and Phase are as in StoreState.
	Generation eventlog.StoreGeneration
	Phase      StorePhase
	// RestoreID is the store's entry of History.RestoreIDs, or 0.
	RestoreID uint64
	// CutSeq is nil unless the store is cut before its head.
	CutSeq *uint64
	// Tombstones holds the latest writes up to Head.TombstoneCount, possibly not all that are new.
	Tombstones []eventlog.EventKey
}

// GetState returns the state of the store after c.
func (c *StoreChange) GetState() StoreState { return StoreState{c.Head, c.Generation, c.Phase} }

// Changes holds stores as they were after one entry of their partition.
type Changes struct {
	EpochKey  eventlog.EpochKey
	HistoryID uint64
	// Stores is in ascending order.
	Stores []StoreChange
}

// ChangeTracker finds the changed stores of a partition without a checkpoint or a scan. It is not safe for concurrent use.
type ChangeTracker struct {
	db                      *DB
	group, replacementCount uint64
	history                 History

	// DB.stateMutex guards the following fields.
	changes map[string]*StoreChange
	// needsListing means that history is outdated, which may change the cut of every store.
	needsListing bool
}

// TrackChanges ends any earlier tracker of group.
func (db *DB) TrackChanges(group uint64) *ChangeTracker {
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	if previous := db.trackers[group]; previous != nil {
		previous.removeChanges()
	}
	db.trackers[group] = &ChangeTracker{db: db, group: group, replacementCount: db.replacementCounts[group], changes: map[string]*StoreChange{}, needsListing: true}
	return db.trackers[group]
}

// Close releases the memory of t.
func (t *ChangeTracker) Close() {
	t.db.stateMutex.Lock()
	defer t.db.stateMutex.Unlock()
	if t.removeChanges(); t.db.trackers[t.group] == t {
		delete(t.db.trackers, t.group)
	}
}

func measureKeys(keys []eventlog.EventKey) (size int) {
	for _, key := range keys {
		size += trackedKeyOverhead + len(key.ClientID) + len(key.ID)
	}
	return size
}

// recordChange requires DB.stateMutex and store.mutex. It does nothing for a nil tracker.
func (t *ChangeTracker) recordChange(store *activeStore, tombstones []eventlog.EventKey) {
	if t == nil {
		return
	}
	change := t.changes[store.id]
	if change == nil {
		change = &StoreChange{StoreInfo: StoreInfo{ID: store.id}}
		t.changes[store.id] = change
	}
	change.Head = store.head.Head
	if size := measureKeys(tombstones); change.Head.IsDeleted || t.db.trackedKeySize+size > maxTrackedKeySize {
		t.db.trackedKeySize, change.Tombstones = t.db.trackedKeySize-measureKeys(change.Tombstones), nil
	} else {
		t.db.trackedKeySize, change.Tombstones = t.db.trackedKeySize+size, append(change.Tombstones, tombstones...)
	}
}

// recordValues requires DB.stateMutex. It does nothing for a nil tracker.
func (t *ChangeTracker) recordValues() {
	if t != nil {
		t.needsListing = true
	}
}

// removeChanges requires DB.stateMutex.
func (t *ChangeTracker) removeChanges() (removed map[string]*StoreChange) {
	for _, change := range t.changes {
		t.db.trackedKeySize -= measureKeys(change.Tombstones)
	}
	removed, t.changes = t.changes, map[string]*StoreChange{}
	return removed
}

// checkCurrent requires DB.stateMutex.
func (t *ChangeTracker) checkCurrent() error {
	if t.db.trackers[t.group] != t || t.db.replacementCounts[t.group] != t.replacementCount {
		return fmt.Errorf("follow the changes of partition %d: %w", t.group, ErrTrackerEnded)
	}
	return nil
}

// TakeChanges returns at least the stores that have changed since the previous call. The first
// call returns all stores. After an error, the tracker must be closed.
func (t *ChangeTracker) TakeChanges() (Changes, error) {
	t.db.stateMutex.Lock()
	changes, needsListing, err := t.removeChanges(), t.needsListing, t.checkCurrent()
	t.needsListing = false
	t.db.stateMutex.Unlock()
	if err == nil && needsListing {
		err = t.addAllStores(changes)
	}
	if err != nil {
		return Changes{}, err
	}
	result := Changes{EpochKey: t.history.Key, HistoryID: t.history.HistoryID}
	for _, change := range slices.SortedFunc(maps.Values(changes), func(a, b *StoreChange) int { return strings.Compare(a.ID, b.ID) }) {
		if cutSeq, _ := t.history.FindCut(change.ID, change.Head.Seq); cutSeq < change.Head.Seq {
			change.CutSeq = &cutSeq
		}
		state := t.history.DescribeStore(change.ID, change.Head)
		change.Generation, change.Phase, change.RestoreID = state.Generation, state.Phase, t.history.RestoreIDs[change.ID]
		result.Stores = append(result.Stores, *change)
	}
	return result, nil
}

func (t *ChangeTracker) openView() (*Snapshot, error) {
	view, err := t.db.OpenSnapshot(t.group)
	if err != nil {
		return nil, err
	}
	t.db.stateMutex.Lock()
	err = t.checkCurrent()
	t.db.stateMutex.Unlock()
	if err != nil {
		return nil, errors.Join(err, view.Close())
	}
	return view, nil
}

func (t *ChangeTracker) addAllStores(changes map[string]*StoreChange) error {
	view, err := t.openView()
	if err != nil {
		return err
	}
	defer view.Close()
	if t.history, err = view.reader.readHistory(); err != nil {
		return view.wrapError(err)
	}
	stores, err := view.ListStores("", 0)
	for _, store := range stores {
		if tracked := changes[store.ID]; tracked == nil || tracked.Head != store.Head {
			changes[store.ID] = &StoreChange{StoreInfo: store}
		}
	}
	return err
}

// ScanTombstones passes the tombstones that a store of the latest Changes has got since its Head.TombstoneCount
// was afterCount to visit, in batches. With an afterCount of 0 it passes each key once.
func (t *ChangeTracker) ScanTombstones(store StoreChange, afterCount uint64, visit func([]eventlog.EventKey) error) error {
	if newCount := store.Head.TombstoneCount - afterCount; newCount == 0 {
		return nil
	} else if trackedCount := uint64(len(store.Tombstones)); afterCount > 0 && newCount <= trackedCount {
		return visit(store.Tombstones[trackedCount-newCount:])
	}
	view, err := t.openView()
	if err != nil {
		return err
	}
	defer view.Close()
	epoch, err := view.reader.readEpoch()
	if err != nil {
		return view.wrapError(err)
	}
	head, err := view.ReadHead(store.ID)
	if err == nil && (head.IsDeleted || epoch.Key != t.history.Key) {
		err = fmt.Errorf("scan the tombstones of store %q: %w", store.ID, ErrTrackerEnded)
	}
	for after := new(eventlog.EventKey); after != nil && err == nil; {
		var keys []eventlog.EventKey
		after, err = view.scanTombstoneRange(store.ID, afterCount, store.Head.TombstoneCount, *after, tombstoneScanCount, func(key eventlog.EventKey) error {
			keys = append(keys, key)
			return nil
		})
		if err == nil {
			err = visit(keys)
		}
	}
	return err
}
