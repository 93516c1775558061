package storage

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// EntryID identifies a Raft entry.
type EntryID struct{ Index, Term uint64 }

func (id EntryID) encode() []byte { return appendUints(nil, id.Index, id.Term) }

// compareEntryIDs orders the ends of logs as an election does.
func compareEntryIDs(a, b EntryID) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

func decodeEntryID(value []byte, err error) (EntryID, error) {
	if value == nil {
		return EntryID{}, err
	}
	decoder := decoder{data: value}
	id := EntryID{Index: decoder.readUint(), Term: decoder.readUint()}
	return id, decoder.finish("entry ID")
}

// GroupState is the stored state of one group, without its entries and stores.
type GroupState struct {
	Group uint64
	// HardState is never nil. Its commit index is at least Applied.Index.
	HardState *raftpb.HardState
	// ConfState is the membership at Applied. It is never nil.
	ConfState *raftpb.ConfState
	// The log holds the entries after Truncated, up to Last.
	Truncated, Last EntryID
	Applied         EntryID
	// Metadata and Tombstone are opaque. Only Tombstone survives a removal.
	Metadata, Tombstone []byte
	// Err is set by LoadGroups if the group cannot be read. It can still be removed.
	Err error
}

// EstimateLastEntry returns Last, or the best lower bound for it if the end of the log is unreadable.
func (s *GroupState) EstimateLastEntry() EntryID {
	return EntryID{max(s.Last.Index, s.Truncated.Index, s.HardState.GetCommit()), max(s.Last.Term, s.Truncated.Term, s.Applied.Term)}
}

// Bootstrap is the initial state machine of a new group. Its log starts after Applied.
type Bootstrap struct {
	Applied   EntryID
	ConfState *raftpb.ConfState
	Values    []Value
	// KeepsStores carries the stores and values of the group's current state machine over.
	KeepsStores bool
	// AppliesLog first applies the readable entries of the current log to the kept stores, and cuts those that uncommitted entries change.
	AppliesLog bool
	// NewerStores, if not nil, is the result of MergeReplicas, which replaces the kept stores. Of the values, it keeps only the phases.
	NewerStores *Installer
	// DropsEpoch deletes the kept Epoch, so that the next leader cuts every store at 0.
	DropsEpoch bool
}

// RaftUpdate changes one group, in the order of the fields. Zero fields change nothing.
type RaftUpdate struct {
	Group uint64
	// Remove deletes everything but the tombstone, and aborts an installation other than Install.
	Remove bool
	// Install replaces the state machine with a complete snapshot and empties the log.
	Install   *Installer
	Bootstrap *Bootstrap
	HardState *raftpb.HardState
	// Entries replaces the log from the index of its first element.
	Entries []*raftpb.Entry
	// Truncate deletes the entries up to this one, which must have been applied.
	Truncate            EntryID
	Metadata, Tombstone []byte
}

func (u *RaftUpdate) replacesState() bool { return u.Remove || u.Install != nil || u.Bootstrap != nil }

// logBounds says that a log holds the entries after truncated, up to lastIndex.
type logBounds struct{ truncatedIndex, lastIndex uint64 }

// WriteRaft applies updates atomically. If shouldSync, they and all earlier updates
// are durable on return. Concurrent calls share their fsync.
func (db *DB) WriteRaft(updates []RaftUpdate, shouldSync bool) error {
	for index := range updates {
		update := &updates[index]
		if update.Bootstrap != nil && update.Bootstrap.AppliesLog {
			if err := db.applyReadableEntries(update.Group); err != nil {
				return err
			}
		}
		// These changes may depend on the applied state, so it must not be lost without them.
		if update.Truncate.Index > 0 && update.Truncate.Index > db.GetCheckpointIndex(update.Group) || update.Metadata != nil || update.Tombstone != nil {
			if err := db.lockAndCheckpoint(update.Group); err != nil {
				return err
			}
		}
	}
	if err := db.writeRaftUnsynced(updates); err != nil || !shouldSync {
		return err
	}
	return db.engine.Write(&kv.Batch{}, true)
}

// raftWrite collects the changes of one WriteRaft. They reach the DB's memory only on success.
type raftWrite struct {
	*batch
	db          *DB
	logBounds   map[uint64]logBounds
	generations map[uint64]uint32
	// emptiedGroups lists those of generations whose stores are replaced.
	emptiedGroups []uint64
}

// buildEntryKey returns a key that is valid until the next call.
func (w *raftWrite) buildEntryKey(group, index uint64) []byte {
	return binary.BigEndian.AppendUint64(appendGroupPrefix(w.key[:0], spaceRaftLog, group), index)
}

func (db *DB) writeRaftUnsynced(updates []RaftUpdate) error {
	db.raftMutex.Lock()
	defer db.raftMutex.Unlock()
	write := raftWrite{batch: acquireBatch(), db: db, logBounds: make(map[uint64]logBounds, len(updates))}
	defer write.release()
	if slices.ContainsFunc(updates, func(update RaftUpdate) bool { return update.replacesState() }) {
		db.stateMutex.Lock()
		defer db.stateMutex.Unlock()
		db.generationMutex.Lock()
		defer db.generationMutex.Unlock()
		write.generations = map[uint64]uint32{}
	}
	for index := range updates {
		if err := write.addUpdate(&updates[index]); err != nil {
			return wrapGroupError(updates[index].Group, err)
		}
	}
	// A running read must be marked as outdated before it can miss a key.
	for group := range write.generations {
		db.replacementCounts[group]++
		db.active.removeGroup(group)
	}
	if err := db.engine.Write(&write.Batch, false); err != nil {
		return fmt.Errorf("write %d Raft updates: %w", len(updates), err)
	}
	maps.Copy(db.logBounds, write.logBounds)
	for _, group := range write.emptiedGroups {
		db.forgetPostponed(group)
	}
	for _, group := range slices.Sorted(maps.Keys(write.generations)) {
		db.generations[group] = write.generations[group]
		delete(db.installers, group)
		delete(db.usages, group)
		db.discardBuffer(group)
		db.setCheckpointIndex(group, 0)
		// An error delays only maintenance, and reads of the group report it.
		_ = db.scheduleDirtyStores(db.getSpace(group))
	}
	return nil
}

func (w *raftWrite) addUpdate(update *RaftUpdate) error {
	group := update.Group
	if update.replacesState() {
		if err := w.replaceState(update); err != nil {
			return err
		}
	}
	if !raft.IsEmptyHardState(update.HardState) {
		state := update.HardState
		w.set(append(appendGroupPrefix(w.key[:0], spaceGroup, group), fieldHardState), appendUints(w.header[:0], state.GetTerm(), state.GetVote(), state.GetCommit()))
	}
	if len(update.Entries) > 0 || update.Truncate.Index > 0 {
		if err := w.updateLog(update); err != nil {
			return err
		}
	}
	if update.Metadata != nil {
		w.set(groupKey(group, fieldMetadata), update.Metadata)
	}
	if update.Tombstone != nil {
		w.set(groupKey(group, fieldTombstone), update.Tombstone)
	}
	return nil
}

func (w *raftWrite) replaceState(update *RaftUpdate) error {
	group := update.Group
	current, applied := w.db.getSpace(group), EntryID{}
	previousGeneration, isReplaced := w.generations[group]
	if isReplaced {
		current.generation = previousGeneration
	}
	if update.Remove {
		w.DeleteRange(groupPrefix(spaceGroup, group), groupKey(group, fieldTombstone))
	}
	keepsStores := update.Bootstrap != nil && update.Bootstrap.KeepsStores
	if !keepsStores && w.db.checkGroupPostponed(group) != nil {
		w.deletePrefix(groupKey(group, fieldPostponed))
		w.emptiedGroups = append(w.emptiedGroups, group)
	}
	installer := update.Install
	if keepsStores {
		installer = update.Bootstrap.NewerStores
	}
	switch {
	case keepsStores && installer == nil:
		deleteStagedState(w.batch, current)
	case installer == nil:
		w.deletePrefix(groupPrefix(spaceState, group))
		current.generation = 0
	case isReplaced || installer != w.db.installers[group] || !installer.isComplete:
		return fmt.Errorf("install a snapshot that is incomplete or aborted: %w", eventlog.ErrInvalid)
	default:
		for _, dead := range listDeadRanges(installer.space, installer.keptExtents) {
			w.DeleteRange(dead.Start, dead.End)
		}
		current, applied = installer.space, installer.Applied
	}
	if previous, err := w.getLogBounds(group); err != nil || previous.lastIndex > 0 {
		w.db.markStateErasure(w.batch, group)
	}
	if bootstrap := update.Bootstrap; bootstrap != nil {
		applied = bootstrap.Applied
		if writeApplied(w.batch, current, applied); bootstrap.DropsEpoch {
			w.Delete(append(current.buildKey(tableValue), epochValueKey...))
		}
		if err := writeGroupState(w.batch, current, bootstrap.ConfState, bootstrap.Values); err != nil {
			return err
		}
	}
	w.deletePrefix(groupPrefix(spaceRaftLog, group))
	if update.Install != nil || update.Bootstrap != nil {
		w.Delete(groupKey(group, fieldInstalling))
		w.set(groupKey(group, fieldGeneration), appendUints(nil, uint64(current.generation)))
		w.set(groupKey(group, fieldTruncated), applied.encode())
	}
	w.generations[group], w.logBounds[group] = current.generation, logBounds{applied.Index, applied.Index}
	return nil
}

func (w *raftWrite) getLogBounds(group uint64) (logBounds, error) {
	if bounds, isFound := w.logBounds[group]; isFound {
		return bounds, nil
	}
	return w.db.getLogBounds(group)
}

// getLogBounds requires raftMutex.
func (db *DB) getLogBounds(group uint64) (logBounds, error) {
	if bounds, isFound := db.logBounds[group]; isFound {
		return bounds, nil
	}
	truncated, last, err := db.readLogRange(group)
	return logBounds{truncated.Index, last.Index}, err
}

func (w *raftWrite) updateLog(update *RaftUpdate) error {
	group := update.Group
	bounds, err := w.getLogBounds(group)
	if err != nil {
		return err
	}
	if len(update.Entries) > 0 {
		firstIndex := update.Entries[0].GetIndex()
		if firstIndex <= bounds.truncatedIndex || firstIndex > bounds.lastIndex+1 {
			return fmt.Errorf("append at index %d to a log from %d to %d: %w", firstIndex, bounds.truncatedIndex+1, bounds.lastIndex, eventlog.ErrInvalid)
		}
		for offset, entry := range update.Entries {
			if expectedIndex := firstIndex + uint64(offset); entry.GetIndex() != expectedIndex {
				return fmt.Errorf("append entry %d, expected %d: %w", entry.GetIndex(), expectedIndex, eventlog.ErrInvalid)
			}
			header := appendUints(w.header[:0], entry.GetTerm(), uint64(entry.GetType()))
			w.setWithHeader(w.buildEntryKey(group, entry.GetIndex()), header, entry.GetData())
		}
		lastIndex := firstIndex + uint64(len(update.Entries)) - 1
		w.deleteEntries(group, lastIndex+1, bounds.lastIndex+1)
		bounds.lastIndex = lastIndex
	}
	if index := update.Truncate.Index; index > bounds.lastIndex {
		return fmt.Errorf("truncate at index %d, last index %d: %w", index, bounds.lastIndex, eventlog.ErrInvalid)
	} else if index > bounds.truncatedIndex {
		w.deleteEntries(group, bounds.truncatedIndex+1, index+1)
		w.set(groupKey(group, fieldTruncated), update.Truncate.encode())
		bounds.truncatedIndex = index
	}
	w.logBounds[group] = bounds
	return nil
}

func (w *raftWrite) deleteEntries(group, low, high uint64) {
	if high > low+maxPointDeleteCount {
		w.DeleteRange(entryKey(group, low), entryKey(group, high))
		return
	}
	for index := low; index < high; index++ {
		w.Delete(w.buildEntryKey(group, index))
	}
}
