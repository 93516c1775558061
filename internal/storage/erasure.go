package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// Deleted keys stay in the engine's files until something rewrites those. So the batch that deletes a store, or
// a state machine that may hold one, also writes a marker, which stays until the data has left every file:
//
//  1. The Raft log is truncated beyond the deletion.
//  2. The views from before that are closed.
//  3. The keys are deleted again, because a view may have let the first deletion reach the same file as the data.
//     If the store was revived, only the keys before and after its own are, which also makes step 4 rewrite that file.
//  4. The engine rewrites the files.

// erasure is the progress of one marker since Open.
type erasure struct {
	group uint64
	// storeID is empty for replaced state machines. Otherwise index is that of the deletion.
	storeID string
	index   uint64
	// lastViewNumber is DB.viewCount at the time at which isTruncated was set.
	isTruncated    bool
	lastViewNumber uint64
}

// markErasure requires a number that differs between the markers of a running DB for one group and storeID.
func markErasure(batch *batch, group uint64, storeID string, number uint64) {
	batch.set(append(binary.BigEndian.AppendUint64(groupPrefix(spaceErasure, group), number), storeID...), nil)
}

func (db *DB) markStateErasure(batch *batch, group uint64) {
	markErasure(batch, group, "", db.markerCount.Add(1))
}

func parseErasureKey(key []byte) (*erasure, error) {
	const groupEnd, numberEnd = 1 + 8, 1 + 8 + 8
	if len(key) < numberEnd {
		return nil, fmt.Errorf("erasure key %q is too short: %w", key, eventlog.ErrCorrupt)
	}
	parsed := &erasure{group: binary.BigEndian.Uint64(key[1:]), storeID: string(key[numberEnd:])}
	if parsed.storeID != "" {
		parsed.index = binary.BigEndian.Uint64(key[groupEnd:])
	}
	return parsed, nil
}

// Truncation asks for the Raft log of a group to be truncated up to Index.
type Truncation struct{ Group, Index uint64 }

// Eraser removes deleted data from the files of a DB. A DB may have one, which is not safe for concurrent use.
type Eraser struct {
	db *DB
	// pending holds the markers by key, as of the last PlanErasures.
	pending map[string]*erasure
}

// NewEraser returns the Eraser of db.
func NewEraser(db *DB) *Eraser { return &Eraser{db: db} }

// PendingCount returns the number of unfinished erasures that PlanErasures has found.
func (e *Eraser) PendingCount() int { return len(e.pending) }

// PlanErasures must be called periodically. It returns the truncations that erasures have awaited
// since the previous call. That period lets the other replicas get the entries.
func (e *Eraser) PlanErasures() (truncations []Truncation, _ error) {
	previous, listed := e.pending, map[string]*erasure{}
	err := e.db.engine.Scan([]byte{spaceErasure}, []byte{spaceErasure + 1}, func(key, _ []byte) (_ bool, err error) {
		if listed[string(key)] = previous[string(key)]; listed[string(key)] == nil {
			listed[string(key)], err = parseErasureKey(key)
		}
		return true, err
	})
	if err != nil {
		return nil, fmt.Errorf("list the erasures: %w", err)
	}
	e.pending = listed
	for _, key := range slices.Sorted(maps.Keys(listed)) {
		switch current := listed[key]; {
		case current.isTruncated:
		case !e.db.hasEntry(current.group, current.index):
			current.isTruncated, current.lastViewNumber = true, e.db.viewCount.Load()
		case previous[key] != nil:
			truncations = append(truncations, Truncation{current.group, current.index})
		}
	}
	return truncations, nil
}

// hasEntry is true if the log is unreadable.
func (db *DB) hasEntry(group, index uint64) bool {
	db.raftMutex.Lock()
	defer db.raftMutex.Unlock()
	bounds, err := db.getLogBounds(group)
	return err != nil || bounds.truncatedIndex < index && index <= bounds.lastIndex
}

// RunErasures finishes the erasures that wait for nothing. It may rewrite large files.
func (e *Eraser) RunErasures(ctx context.Context) error {
	oldestViewNumber := uint64(math.MaxUint64)
	for view := range e.db.openSnapshots.Range {
		oldestViewNumber = min(oldestViewNumber, view.(*Snapshot).number)
	}
	var finishedKeys []string
	var ranges []kv.Range
	for _, key := range slices.Sorted(maps.Keys(e.pending)) {
		if current := e.pending[key]; current.isTruncated && current.lastViewNumber < oldestViewNumber {
			deleted, err := e.db.repeatDeletion(current)
			if err == nil {
				finishedKeys, ranges = append(finishedKeys, key), append(ranges, deleted...)
			} else if !errors.Is(err, eventlog.ErrCorrupt) { // The repair of the group ends that.
				return err
			}
		}
	}
	if len(finishedKeys) == 0 {
		return nil
	}
	if eraser, hasFiles := e.db.engine.(kv.Eraser); hasFiles {
		slices.SortFunc(ranges, func(a, b kv.Range) int { return bytes.Compare(a.Start, b.Start) })
		ranges = slices.CompactFunc(ranges, func(a, b kv.Range) bool { return bytes.Equal(a.Start, b.Start) && bytes.Equal(a.End, b.End) })
		if err := eraser.Erase(ctx, ranges); err != nil {
			return fmt.Errorf("erase %d key ranges: %w", len(ranges), err)
		}
	}
	var batch batch
	for _, key := range finishedKeys {
		batch.Delete([]byte(key))
		delete(e.pending, key)
	}
	return e.db.engine.Write(&batch.Batch, false)
}

// repeatDeletion deletes and returns the dead keys that may hold the data of target. Its locks keep them dead meanwhile.
func (db *DB) repeatDeletion(target *erasure) ([]kv.Range, error) {
	db.raftMutex.Lock()
	defer db.raftMutex.Unlock()
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	bounds, err := db.getLogBounds(target.group)
	if err != nil {
		return nil, err
	}
	logKeys := kv.Range{Start: groupPrefix(spaceRaftLog, target.group), End: entryKey(target.group, bounds.truncatedIndex+1)}
	if bounds.lastIndex == bounds.truncatedIndex {
		logKeys = buildPrefixRange(logKeys.Start)
	}
	var batch batch
	ranges, liveRanges, err := db.listErasedRanges(target)
	if err != nil {
		return nil, err
	}
	ranges = append(ranges, logKeys)
	if db.checkGroupPostponed(target.group) == nil {
		ranges = append(ranges, buildPrefixRange(groupKey(target.group, fieldPostponed)))
	}
	for _, keys := range ranges {
		batch.DeleteRange(keys.Start, keys.End)
	}
	for _, keys := range liveRanges {
		// No key has a name without its terminator, so these two deletions change nothing.
		before := keys.Start[:len(keys.Start)-1]
		batch.Delete(before)
		batch.Delete(keys.End)
		ranges = append(ranges, kv.Range{Start: before, End: append(slices.Clone(keys.End), 0)})
	}
	return ranges, db.engine.Write(&batch.Batch, false)
}

func buildPrefixRange(prefix []byte) kv.Range { return kv.Range{Start: prefix, End: prefixEnd(prefix)} }

// listErasedRanges requires stateMutex. liveRanges are those of a store that exists again.
func (db *DB) listErasedRanges(target *erasure) (ranges, liveRanges []kv.Range, _ error) {
	current := db.getSpace(target.group)
	reader := stateReader{db.engine, current}
	if target.storeID == "" {
		extents, err := reader.readAllExtents()
		if err != nil {
			return nil, nil, err
		}
		// The generations restart at 0 after a removal, so the current and later ones can have dead keys too.
		firstUnused := current.next()
		if db.installers[target.group] != nil {
			firstUnused = firstUnused.next()
		}
		ranges = append(listDeadRanges(current, extents), kv.Range{Start: firstUnused.buildPrefix(0), End: prefixEnd(groupPrefix(spaceState, target.group))})
		currentKeys := buildPrefixRange(current.buildPrefix(0))
		lastKey, _, err := db.engine.GetLast(currentKeys.Start, currentKeys.End)
		if lastKey == nil {
			ranges = append(ranges, currentKeys)
		}
		return ranges, nil, err
	}
	head, err := reader.readHead(target.storeID)
	if err != nil {
		return nil, nil, err
	}
	for _, table := range eventTables {
		ranges = append(ranges, buildPrefixRange(current.buildKey(table, target.storeID)))
	}
	for generation := range current.generation {
		ranges = append(ranges, buildPrefixRange(space{target.group, generation}.buildKey(tableSegment, target.storeID)))
	}
	if !head.IsDeleted {
		return nil, ranges, nil
	}
	return ranges, nil, nil
}
