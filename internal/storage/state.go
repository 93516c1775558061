package storage

import (
	"bytes"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// Value is an opaque entry of a group's state machine. Nil Data deletes Key.
type Value struct {
	Key  string
	Data []byte
}

// Head is the replicated summary of a store.
type Head struct {
	eventlog.Cursor
	// A deleted store has no events, and refuses commits until it is revived.
	IsDeleted bool
	// TombstoneCount counts the writes of tombstones; see eventlog.TombstoneTally.
	TombstoneCount uint64
	// LogSize is the uncompressed size of all records and topics in bytes.
	LogSize uint64
	// CommitTimeMs is the commit time of the last event in Unix milliseconds, or 0.
	CommitTimeMs int64
	// RevivalIndex is that of the entry that last revived the store. It is 0 without one, and for a deleted store.
	RevivalIndex uint64
}

// Advance moves h to the end of block, which starts at h.
func (h *Head) Advance(block *eventlog.Block) {
	h.Cursor, h.LogSize, h.CommitTimeMs = block.End, h.LogSize+uint64(block.GetSize()), block.Metadata.GetLastTimeMs()
}

// tombstoneQuotaSize is what a tombstone counts in Head.QuotaSize, in bytes.
const tombstoneQuotaSize = 128

// QuotaSize returns the bytes of the store that count against quotas. They are the same on every replica.
func (h Head) QuotaSize() uint64 { return h.LogSize + tombstoneQuotaSize*h.TombstoneCount }

// StoreInfo names a store and its head.
type StoreInfo struct {
	ID   string
	Head Head
}

// headRecord adds the progress of this replica's maintenance to a head.
type headRecord struct {
	Head
	// isDirty says that the store has a key in tableDirty and awaits maintenance.
	isDirty bool
	// The events up to sealedSeq are in final blocks. tailSize is the size of the others.
	sealedSeq, tailSize uint64
	// openSize is the size of the events after the last block boundary.
	openSize uint64
	// The events up to indexedSeq are in the index on disk.
	indexedSeq uint64
	// isSummarized says that all events have arrived in a Summary. Unlike the others, it is the same on every replica.
	isSummarized bool
}

func (h *Head) appendEncoding(data []byte) []byte {
	return appendUints(appendCursor(data, h.Cursor), encodeFlags(h.IsDeleted), h.TombstoneCount, h.LogSize)
}

func (h *headRecord) encode() []byte {
	return appendUints(h.appendEncoding(make([]byte, 0, 48)), encodeFlags(h.isDirty, h.isSummarized), h.sealedSeq, h.tailSize, h.openSize, h.indexedSeq, uint64(h.CommitTimeMs), h.RevivalIndex)
}

func decodeHead(value []byte) (head headRecord, err error) {
	decoder := decoder{data: value}
	head.Cursor = decoder.readCursor()
	decoder.readFlags(&head.IsDeleted)
	head.TombstoneCount, head.LogSize = decoder.readUint(), decoder.readUint()
	decoder.readFlags(&head.isDirty, &head.isSummarized)
	head.sealedSeq, head.tailSize, head.openSize, head.indexedSeq = decoder.readUint(), decoder.readUint(), decoder.readUint(), decoder.readUint()
	if len(decoder.data) > 0 { // Formats before 5 end here.
		head.CommitTimeMs = int64(decoder.readUint())
	}
	if len(decoder.data) > 0 { // Format 5 ends here.
		head.RevivalIndex = decoder.readUint()
	}
	return head, decoder.finish("store head")
}

// stateReader reads one state machine, from the engine or from a view.
type stateReader struct {
	kv.Reader
	space space
}

func (r stateReader) readApplied() (EntryID, error) {
	return decodeEntryID(readValue(r, r.space.buildKey(tableApplied)))
}

func (r stateReader) readConfState() (*raftpb.ConfState, error) {
	state := &raftpb.ConfState{}
	value, err := readValue(r, r.space.buildKey(tableConfState))
	if err != nil {
		return state, err
	}
	if err := proto.Unmarshal(value, state); err != nil {
		return state, fmt.Errorf("decode the membership (%w): %w", err, eventlog.ErrCorrupt)
	}
	return state, nil
}

func (r stateReader) readValues() (values []Value, err error) {
	prefix := r.space.buildKey(tableValue)
	err = scanValues(r, prefix, prefixEnd(prefix), func(key, value []byte) (bool, error) {
		values = append(values, Value{Key: string(key[len(prefix):]), Data: bytes.Clone(value)})
		return true, nil
	})
	return values, err
}

func writeApplied(batch *batch, space space, applied EntryID) {
	if applied.Index > 0 {
		batch.set(space.buildKey(tableApplied), applied.encode())
	}
}

func writeGroupState(batch *batch, space space, confState *raftpb.ConfState, values []Value) error {
	if confState != nil {
		value, err := proto.MarshalOptions{Deterministic: true}.Marshal(confState)
		if err != nil {
			return fmt.Errorf("encode the membership: %w", err)
		}
		batch.set(space.buildKey(tableConfState), value)
	}
	for _, value := range values {
		if key := append(space.buildKey(tableValue), value.Key...); value.Data == nil {
			batch.Delete(key)
		} else {
			batch.set(key, value.Data)
		}
	}
	return nil
}

func (r stateReader) readHead(storeID string) (headRecord, error) {
	value, err := readValue(r, r.space.buildKey(tableHead, storeID))
	if value == nil {
		return headRecord{Head: Head{Cursor: eventlog.StartCursor(storeID)}}, err
	}
	return decodeHead(value)
}

// scanHeads visits the stores after afterStoreID in ascending order, while visit returns true.
func (r stateReader) scanHeads(afterStoreID string, visit func(storeID string, head headRecord) bool) error {
	start, end := prefixEnd(r.space.buildKey(tableHead, afterStoreID)), prefixEnd(r.space.buildKey(tableHead))
	return scanValues(r, start, end, func(key, value []byte) (bool, error) {
		names, err := parseNames(key, 1)
		if err != nil {
			return false, err
		}
		head, err := decodeHead(value)
		return err == nil && visit(names[0], head), err
	})
}

func (r stateReader) listStores(afterStoreID string, maxCount int) (stores []StoreInfo, err error) {
	if maxCount <= 0 {
		maxCount = math.MaxInt
	}
	err = r.scanHeads(afterStoreID, func(storeID string, head headRecord) bool {
		stores = append(stores, StoreInfo{storeID, head.Head})
		return len(stores) < maxCount
	})
	return stores, err
}

// ReadApplied returns the last entry that was applied to group.
func (db *DB) ReadApplied(group uint64) (EntryID, error) {
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	if buffer := db.buffers[group]; buffer != nil && buffer.applied.Index > 0 {
		return buffer.applied, nil
	}
	return readState(db, group, stateReader.readApplied)
}

// ReadValues returns the opaque values of group in the order of their keys.
func (db *DB) ReadValues(group uint64) ([]Value, error) {
	return readState(db, group, stateReader.readValues)
}

// ReadHead returns the applied head of a store. An unknown store is empty.
func (db *DB) ReadHead(group uint64, storeID string) (Head, error) {
	return readState(db, group, func(reader stateReader) (Head, error) { return db.readAppliedHead(reader, storeID) })
}

// readAppliedHead must run within readState.
func (db *DB) readAppliedHead(reader stateReader, storeID string) (Head, error) {
	if err := db.checkPostponed(reader.space.group, storeID); err != nil {
		return Head{}, err
	}
	if head, _, isLoaded := db.readBuffered(reader.space.group, storeID); isLoaded {
		return head, nil
	}
	head, err := reader.readHead(storeID)
	return head.Head, err
}

// ListStores returns the stores after afterStoreID in ascending order, deleted
// ones included: at most maxCount, or all if maxCount is 0.
func (db *DB) ListStores(group uint64, afterStoreID string, maxCount int) ([]StoreInfo, error) {
	if err := db.lockAndCheckpoint(group); err != nil {
		return nil, err
	}
	return readState(db, group, func(reader stateReader) ([]StoreInfo, error) { return reader.listStores(afterStoreID, maxCount) })
}
