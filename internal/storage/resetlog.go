package storage

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// applyReadableEntries applies the rest of a replica's log in place, for a reset without a merge.
//
// A lost majority may have acknowledged other events at the indexes that are not known to be committed.
// So each store is cut before its first such commit, in the write that applies it.
func (db *DB) applyReadableEntries(group uint64) error {
	state, err := db.LoadGroup(group)
	cutSeqs := map[string]uint64{}
	// Without the applied index, an entry could be applied twice.
	for index := state.Applied.Index + 1; index > 1 && index <= state.EstimateLastEntry().Index && ignoreDamage(err) == nil; index++ {
		var value []byte
		if value, err = readValue(db.engine, entryKey(group, index)); value == nil {
			continue
		}
		var entry *raftpb.Entry
		if entry, err = decodeEntry(entryKey(group, index), value); err != nil {
			continue
		}
		request := ApplyRequest{Group: group, Entries: []*raftpb.Entry{entry}, MayPostpone: true}
		if index > state.HardState.GetCommit() {
			request.Values = db.lowerCuts(group, entry, cutSeqs)
		}
		_, err = db.Apply([]ApplyRequest{request})
	}
	if ignoreDamage(err) == nil && len(cutSeqs) > 0 {
		// The commands may have lifted or replaced the cuts.
		request := ApplyRequest{Group: group}
		for _, storeID := range slices.Sorted(maps.Keys(cutSeqs)) {
			request.Values = append(request.Values, db.newLowerCutValue(group, storeID, cutSeqs[storeID]))
		}
		_, err = db.Apply([]ApplyRequest{request})
	}
	return cmp.Or(ignoreDamage(err), db.lockAndCheckpoint(group))
}

// lowerCuts records the start of each commit of entry in cutSeqs, and returns the values that this changes.
func (db *DB) lowerCuts(group uint64, entry *raftpb.Entry, cutSeqs map[string]uint64) (values []Value) {
	if entry.GetType() != raftpb.EntryNormal || len(entry.GetData()) == 0 {
		return nil
	}
	command, _ := DecodeCommand(entry.GetData()) // Apply reports the same error.
	for _, commit := range command.Commits {
		startSeq := commit.Commit.Block.Start.Seq
		if cutSeq, isCut := cutSeqs[commit.StoreID]; !isCut || startSeq < cutSeq {
			cutSeqs[commit.StoreID], values = startSeq, append(values, db.newLowerCutValue(group, commit.StoreID, startSeq))
		}
	}
	return values
}

// newLowerCutValue keeps a stored cut that is before cutSeq. An unreadable one counts as 0.
func (db *DB) newLowerCutValue(group uint64, storeID string, cutSeq uint64) Value {
	history, err := readState(db, group, func(reader stateReader) (History, error) { return reader.readPartialHistory(cutValuePrefix + storeID) })
	if stored, isStored := history.CutSeqs[storeID]; isStored || err != nil {
		cutSeq = min(cutSeq, stored)
	}
	return NewCutValue(storeID, cutSeq)
}
