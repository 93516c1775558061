package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// LoadGroups returns every group that has state or a tombstone, in ascending order.
func (db *DB) LoadGroups() ([]GroupState, error) {
	groups, err := db.listGroups()
	if err != nil {
		return nil, err
	}
	states := make([]GroupState, len(groups))
	for index, group := range groups {
		state, err := db.LoadGroup(group)
		if err != nil && !errors.Is(err, eventlog.ErrCorrupt) {
			return nil, err
		}
		state.Err = err
		states[index] = state
	}
	return states, nil
}

// LoadGroup returns the state of group, which is empty for an unknown group. With an
// error it returns the fields that could be read.
func (db *DB) LoadGroup(group uint64) (GroupState, error) {
	db.raftMutex.Lock()
	defer db.raftMutex.Unlock()
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	state, reader := GroupState{Group: group}, stateReader{db.engine, db.getSpace(group)}
	var errs [7]error
	errs[6] = db.checkpointGroup(group)
	state.Metadata, errs[0] = readValue(db.engine, groupKey(group, fieldMetadata))
	state.Tombstone, errs[1] = readValue(db.engine, groupKey(group, fieldTombstone))
	state.Truncated, state.Last, errs[2] = db.readLogRange(group)
	state.Applied, errs[3] = reader.readApplied()
	state.ConfState, errs[4] = reader.readConfState()
	state.HardState, errs[5] = db.readHardState(group, state.Applied.Index)
	return state, wrapGroupError(group, errors.Join(errs[:]...))
}

// readHardState raises the commit index to appliedIndex, since Raft does not
// require the commit index to be stored before its entries are applied.
func (db *DB) readHardState(group, appliedIndex uint64) (*raftpb.HardState, error) {
	var term, vote, commit uint64
	value, err := readValue(db.engine, groupKey(group, fieldHardState))
	if value != nil {
		decoder := decoder{data: value}
		term, vote, commit = decoder.readUint(), decoder.readUint(), decoder.readUint()
		err = decoder.finish("hard state")
	}
	return &raftpb.HardState{Term: &term, Vote: &vote, Commit: new(max(commit, appliedIndex))}, err
}

func (db *DB) listGroups() (groups []uint64, err error) {
	const groupEnd = 1 + 8
	err = db.engine.Scan([]byte{spaceGroup}, []byte{spaceGroup + 1}, func(key, _ []byte) (bool, error) {
		if len(key) <= groupEnd {
			return false, fmt.Errorf("group key %q is too short: %w", key, eventlog.ErrCorrupt)
		}
		if group := binary.BigEndian.Uint64(key[1:groupEnd]); len(groups) == 0 || groups[len(groups)-1] != group {
			groups = append(groups, group)
		}
		return true, nil
	})
	return groups, err
}

func (db *DB) readTruncated(group uint64) (EntryID, error) {
	return decodeEntryID(readValue(db.engine, groupKey(group, fieldTruncated)))
}

func (db *DB) readLogRange(group uint64) (truncated, last EntryID, err error) {
	if truncated, err = db.readTruncated(group); err != nil {
		return truncated, last, err
	}
	key, value, err := db.engine.GetLast(entryKey(group, truncated.Index+1), prefixEnd(groupPrefix(spaceRaftLog, group)))
	if key == nil || err != nil {
		return truncated, truncated, err
	}
	if value, err = verifyValue(key, value); err != nil {
		return truncated, last, err
	}
	entry, err := decodeEntry(key, value)
	return truncated, EntryID{entry.GetIndex(), entry.GetTerm()}, err
}

// decodeEntry shares memory with value.
func decodeEntry(key, value []byte) (*raftpb.Entry, error) {
	decoder := decoder{data: value}
	entry := &raftpb.Entry{
		Index: new(binary.BigEndian.Uint64(key[len(key)-8:])),
		Term:  new(decoder.readUint()),
		Type:  raftpb.EntryType(decoder.readUint()).Enum(),
	}
	if data := decoder.readRest(); len(data) > 0 {
		entry.Data = data
	}
	return entry, decoder.finish("Raft entry")
}

// ReadEntries implements raft.Storage.Entries, and returns raft.ErrCompacted and
// raft.ErrUnavailable unwrapped, as that interface requires.
func (db *DB) ReadEntries(group, low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	var entries []*raftpb.Entry
	size, isFull := uint64(0), false
	err := scanValues(db.engine, entryKey(group, low), entryKey(group, high), func(key, value []byte) (bool, error) {
		entry, err := decodeEntry(key, value)
		if err != nil || entry.GetIndex() != low+uint64(len(entries)) {
			return false, err
		}
		size += uint64(proto.Size(entry))
		if isFull = size > maxSize && len(entries) > 0; !isFull {
			entry.Data = bytes.Clone(entry.Data)
			entries = append(entries, entry)
		}
		return !isFull, nil
	})
	if err != nil {
		return nil, wrapGroupError(group, fmt.Errorf("read entries %d to %d: %w", low, high-1, err))
	}
	if nextIndex := low + uint64(len(entries)); !isFull && nextIndex < high {
		_, err := db.explainMissingEntry(group, nextIndex)
		return nil, err
	}
	return entries, nil
}

// ReadTerm implements raft.Storage.Term.
func (db *DB) ReadTerm(group, index uint64) (uint64, error) {
	key := entryKey(group, index)
	value, err := readValue(db.engine, key)
	if err != nil {
		return 0, wrapGroupError(group, err)
	}
	if value != nil {
		entry, err := decodeEntry(key, value)
		return entry.GetTerm(), wrapGroupError(group, err)
	}
	truncated, err := db.explainMissingEntry(group, index)
	if errors.Is(err, raft.ErrCompacted) && truncated.Index == index {
		return truncated.Term, nil
	}
	return 0, err
}

// explainMissingEntry always returns an error.
func (db *DB) explainMissingEntry(group, index uint64) (truncated EntryID, err error) {
	if truncated, err = db.readTruncated(group); err != nil {
		return truncated, wrapGroupError(group, err)
	}
	if index <= truncated.Index {
		return truncated, raft.ErrCompacted
	}
	return truncated, raft.ErrUnavailable
}
