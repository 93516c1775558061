package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// The first byte of a key.
const (
	spaceErasure  = 'E' // group, number, store
	spaceFormat   = 'F'
	spaceIdentity = 'I'
	spaceNode     = 'N'
	spaceState    = 's' // group, generation, table, ...
	// Raft's keys are transient, and a group's share a bucket.
	spaceGroup   = kv.MinTransientByte     // group, field
	spaceRaftLog = kv.MinTransientByte + 1 // group, index
)

// The fields of a group outside its state machine.
const (
	fieldGeneration = 'g'
	fieldHardState  = 'h'
	fieldInstalling = 'i'
	fieldMetadata   = 'm'
	fieldPostponed  = 'p' // store, entry index, ordinal
	fieldTruncated  = 't'
	fieldTombstone  = 'z' // the last field, because removal deletes those before it
)

// The tables of a state machine.
const (
	tableApplied   = 'a'
	tableExtent    = 'b' // store
	tableConfState = 'c'
	tableDirty     = 'd' // store
	tableHead      = 'h' // store
	tableID        = 'i' // store; or store, node number
	tableConflict  = 'k' // store; or store, shard, last sequence number
	tableSegment   = 'l' // store, last sequence number
	tableEviction  = 'm' // store; after tableSegment, so that a snapshot's first chunk lacks it
	tableOutcome   = 'o' // store, client, event ID
	tablePage      = 'p' // store, client, ID prefix, page number
	tableValue     = 'v' // key
	tableWatermark = 'w' // store, client, ID prefix
)

// eventTables lists the tables that the deletion of a store empties.
var eventTables = []byte{tableExtent, tableID, tableConflict, tableSegment, tableEviction, tableOutcome, tablePage, tableWatermark}

// spacePrefixSize is the size of the prefix that the keys of a state machine share.
const spacePrefixSize = 1 + 8 + 4

func groupPrefix(keySpace byte, group uint64) []byte {
	return appendGroupPrefix(make([]byte, 0, 24), keySpace, group)
}

func appendGroupPrefix(key []byte, keySpace byte, group uint64) []byte {
	return binary.BigEndian.AppendUint64(append(key, keySpace), group)
}

func groupKey(group uint64, field byte) []byte { return append(groupPrefix(spaceGroup, group), field) }

func entryKey(group, index uint64) []byte {
	return binary.BigEndian.AppendUint64(groupPrefix(spaceRaftLog, group), index)
}

// space is the key range of one state machine. A snapshot is installed into the
// next generation, so that one write replaces the whole state.
type space struct {
	group      uint64
	generation uint32
}

func (s space) next() space { return space{s.group, s.generation + 1} }

func (s space) buildPrefix(spareSize int) []byte {
	key := append(make([]byte, 0, spacePrefixSize+spareSize), spaceState)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key, s.group), s.generation)
}

// buildKey terminates each name with a zero byte, which valid names do not contain.
func (s space) buildKey(table byte, names ...string) []byte {
	size := 1 + 8
	for _, name := range names {
		size += len(name) + 1
	}
	key := append(s.buildPrefix(size), table)
	for _, name := range names {
		key = append(append(key, name...), 0)
	}
	return key
}

func (s space) buildSegmentKey(storeID string, endSeq uint64) []byte {
	return binary.BigEndian.AppendUint64(s.buildKey(tableSegment, storeID), endSeq)
}

// parseNames is the inverse of buildKey.
func parseNames(key []byte, nameCount int) ([]string, error) {
	names, rest := make([]string, nameCount), key[min(spacePrefixSize+1, len(key)):]
	for index := range names {
		name, suffix, isTerminated := bytes.Cut(rest, []byte{0})
		if !isTerminated {
			return nil, fmt.Errorf("key %q has %d names, expected %d: %w", key, index, nameCount, eventlog.ErrCorrupt)
		}
		names[index], rest = string(name), suffix
	}
	return names, nil
}

// prefixEnd returns the least key after all keys that start with prefix, which
// must contain a byte below 0xff.
func prefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}
