package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Eviction replaces the oldest sealed segments of a store with their headers. The log keeps its cursors and block boundaries,
// so snapshots and verification need no archive, and a block that returns from it is checked against the replica's own hashes.
//
// Every index covers the evicted events, so no Apply and no maintenance needs the archive. Replicas evict
// independently: each reads a block back first. journal/eviction.md says why an agreement would add nothing.

const (
	// evictedCompressionRatio estimates the stored size of an evicted block.
	evictedCompressionRatio = 3
	// The indexes of a store are compacted whenever its evicted events have grown by this fraction.
	compactionDivisor = 16
)

var (
	// ErrArchiveUnavailable means that evicted blocks cannot be read now. It says nothing of this node's disk.
	ErrArchiveUnavailable = errors.New("the archive is unavailable")
	// ErrOtherArchive means that the configured archive is not the one with a store's evicted events.
	ErrOtherArchive = errors.New("restore the objects of that archive, or delete the stores that need it")
	// errBlockEvicted means that a reader of local blocks has met a header.
	errBlockEvicted = fmt.Errorf("the block was evicted: %w", ErrArchiveUnavailable)
)

// ArchiveReader returns the events of each of evicted, compressed or not. Unless mayWait, it only reads memory, and
// otherwise starts to load them and returns lookup.ErrAwaitsArchive. It must be safe for concurrent use.
type ArchiveReader func(group uint64, storeID string, evicted []eventlog.Block, mayWait bool) ([]eventlog.Block, error)

// IsEvicted reports whether block, which ReadStoredBlocks has returned, is only a header.
func IsEvicted(block eventlog.Block) bool { return block.IsCompressed && len(block.Data) == 0 }

// evictionRecord is the value of a store in tableEviction.
type evictionRecord struct {
	// The blocks up to seq, and no others, are evicted. Their records and topics have logSize bytes.
	seq, logSize uint64
	// compactedSeq is the seq of the latest compaction of the indexes.
	compactedSeq uint64
	archiveID    string
}

func (e evictionRecord) encode() []byte {
	return appendBytes(appendUints(nil, e.seq, e.logSize, e.compactedSeq), e.archiveID)
}

func decodeEviction(value []byte) (evictionRecord, error) {
	decoder := decoder{data: value}
	record := evictionRecord{decoder.readUint(), decoder.readUint(), decoder.readUint(), string(decoder.readBytes())}
	return record, decoder.finish("progress of the eviction")
}

func (r stateReader) readEviction(storeID string) (evictionRecord, error) {
	value, err := readValue(r, r.space.buildKey(tableEviction, storeID))
	if value == nil {
		return evictionRecord{}, err
	}
	return decodeEviction(value)
}

func (r stateReader) scanEvictions(visit func(storeID string, record evictionRecord) (shouldContinue bool)) error {
	prefix := r.space.buildKey(tableEviction)
	return scanValues(r, prefix, prefixEnd(prefix), func(key, value []byte) (bool, error) {
		names, err := parseNames(key, 1)
		if err != nil {
			return false, err
		}
		record, err := decodeEviction(value)
		return err == nil && visit(names[0], record), err
	})
}

// readEvictableSeq returns the last event that is sealed and in every index.
func (r stateReader) readEvictableSeq(storeID string, head headRecord) (uint64, error) {
	ids, idErr := r.readIDIndex(storeID)
	spans, err := r.readSpanProgress(storeID)
	return min(head.sealedSeq, spans.seq, (&storeState{head: head, ids: ids}).getIndexedSeq()), errors.Join(idErr, err)
}

// FindEvictedStore returns a store of group with evicted events that are in another archive than exceptID, or "".
func (db *DB) FindEvictedStore(group uint64, exceptID string) (storeID, archiveID string, _ error) {
	found, err := readState(db, group, func(reader stateReader) (found [2]string, err error) {
		err = reader.scanEvictions(func(storeID string, record evictionRecord) bool {
			if record.archiveID != exceptID {
				found = [2]string{storeID, record.archiveID}
			}
			return found[0] == ""
		})
		return found, err
	})
	return found[0], found[1], err
}

// fetchEvictedBlocks returns blocks unchanged unless they are evicted. It must not be called within a scan.
func (db *DB) fetchEvictedBlocks(group uint64, storeID string, blocks []eventlog.Block) ([]eventlog.Block, error) {
	if len(blocks) == 0 || !IsEvicted(blocks[0]) {
		return blocks, nil
	}
	fetched, err := db.readArchive(group, storeID, blocks, true)
	return CompleteBlocks(blocks, fetched), err
}

func (db *DB) readArchive(group uint64, storeID string, evicted []eventlog.Block, mayWait bool) ([]eventlog.Block, error) {
	fetched, err := []eventlog.Block(nil), errors.New("the node runs without --archive")
	if db.options.ReadArchive != nil {
		fetched, err = db.options.ReadArchive(group, storeID, evicted, mayWait)
	}
	if err != nil {
		return nil, NewArchiveError(storeID, evicted[0].Start.Seq, err)
	}
	return fetched, nil
}

// NewArchiveError keeps only the text of cause, because damage to the archive must not start the repair of a replica.
func NewArchiveError(storeID string, afterSeq uint64, cause error) error {
	return fmt.Errorf("read store %q after seq %d: %w: %s", storeID, afterSeq, ErrArchiveUnavailable, cause.Error())
}

// NewOtherArchiveError wraps ErrOtherArchive.
func NewOtherArchiveError(storeID, expectedID, actualID string) error {
	return fmt.Errorf("old events of store %q are only in the archive %s, but --archive is %s; %w", storeID, expectedID, actualID, ErrOtherArchive)
}

// CompleteBlocks turns the events of headers, which fetched has, into the blocks that were evicted.
func CompleteBlocks(headers, fetched []eventlog.Block) []eventlog.Block {
	for index := range fetched {
		block := &fetched[index]
		if *block = block.Compress(); len(headers[index].Metadata) > 0 {
			block.Metadata = headers[index].Metadata
		}
		block.IsSealed = true
	}
	return fetched
}

// MeasureLocalHistory returns, by store, the size of the records in the sealed blocks that are not evicted.
func (db *DB) MeasureLocalHistory(group uint64) (map[string]int64, error) {
	return readState(db, group, func(reader stateReader) (map[string]int64, error) {
		sizes := map[string]int64{}
		headErr := reader.scanHeads("", func(storeID string, head headRecord) bool {
			if head.sealedSeq > 0 {
				sizes[storeID] = int64(head.LogSize - head.tailSize)
			}
			return true
		})
		return sizes, errors.Join(headErr, reader.scanEvictions(func(storeID string, record evictionRecord) bool {
			sizes[storeID] = max(sizes[storeID]-int64(record.logSize), 0)
			return true
		}))
	})
}

// Eviction holds the oldest local blocks of a store, while its caller reads them from the archive.
// A store must have only one at a time.
type Eviction struct {
	Blocks []eventlog.Block
	// EpochKey is that of the partition's epoch in which the store has Blocks.
	EpochKey eventlog.EpochKey

	db      *DB
	space   space
	storeID string
	// The store is still the same one while the counts of its group are unchanged.
	replacementCount, deletionCount uint64
	record                          evictionRecord
	keys                            [][]byte
}

// PrepareEviction selects blocks with at least minSize bytes of records, or all that can be evicted, which may be none.
func (db *DB) PrepareEviction(group uint64, storeID string, minSize int64) (*Eviction, error) {
	db.stateMutex.Lock()
	e := &Eviction{db: db, space: db.getSpace(group), storeID: storeID, replacementCount: db.replacementCounts[group], deletionCount: db.deletionCounts[group]}
	db.stateMutex.Unlock()
	err := e.readBlocks(minSize)
	if err == nil {
		// The epoch comes second, so that it is not from before a revival of the store.
		var epoch Epoch
		epoch, err = stateReader{db.engine, e.space}.readEpoch()
		e.EpochKey = epoch.Key
	}
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	if !e.isCurrent() {
		// The reads may have seen anything, even damage.
		err = errStoreRemoved
	}
	if err != nil {
		e.Blocks = nil
	}
	return e, wrapGroupError(group, ignoreRemoval(err))
}

// isCurrent requires DB.stateMutex. An installer has told its sender which blocks are evicted, so that must not change.
func (e *Eviction) isCurrent() bool {
	db, group := e.db, e.space.group
	return db.replacementCounts[group] == e.replacementCount && db.deletionCounts[group] == e.deletionCount && db.installers[group] == nil
}

func (e *Eviction) readBlocks(minSize int64) (err error) {
	reader := stateReader{e.db.engine, e.space}
	if e.record, err = reader.readEviction(e.storeID); err != nil {
		return err
	}
	head, err := reader.readHead(e.storeID)
	if err != nil || head.sealedSeq <= e.record.seq {
		return err
	}
	extents, err := reader.readExtents(e.storeID)
	if err != nil {
		return err
	}
	start, end := e.space.buildSegmentKey(e.storeID, e.record.seq+1), e.space.buildSegmentKey(e.storeID, head.sealedSeq+1)
	err = scanValues(extentReader{reader, extents}, start, end, func(key, value []byte) (bool, error) {
		stored, err := decodeSegment(value)
		e.keys, e.Blocks, minSize = append(e.keys, bytes.Clone(key)), append(e.Blocks, stored.clone().Block), minSize-int64(stored.GetSize())
		return minSize > 0, err
	})
	if err != nil || len(e.Blocks) == 0 {
		return err
	}
	endSeq, err := reader.readEvictableSeq(e.storeID, head)
	if requiredSeq := e.Blocks[len(e.Blocks)-1].End.Seq; err == nil && endSeq < requiredSeq {
		if err = e.db.indexSealedBlocks(e.space.group, e.storeID, requiredSeq); err == nil {
			head, err = reader.readHead(e.storeID)
		}
		if err == nil {
			endSeq, err = reader.readEvictableSeq(e.storeID, head)
		}
	}
	e.Blocks = slices.DeleteFunc(e.Blocks, func(block eventlog.Block) bool { return block.End.Seq > endSeq })
	return err
}

// indexSealedBlocks writes the indexes that end before requiredSeq early, so that a small or slow store can be evicted too.
func (db *DB) indexSealedBlocks(group uint64, storeID string, requiredSeq uint64) error {
	store, err := db.lockLoadedStore(group, storeID, nil)
	if err != nil {
		return err
	}
	store.mutex.Unlock()
	db.maintenanceMutex.Lock()
	defer db.maintenanceMutex.Unlock()
	store.mutex.Lock()
	sealedSeq, spanSeq, indexedSeq := store.head.sealedSeq, store.spans.seq, store.getIndexedSeq()
	isCurrent := store.isLoaded && !store.isRemoved.Load() && sealedSeq >= requiredSeq
	if store.mutex.Unlock(); isCurrent && spanSeq < requiredSeq {
		err = db.indexSpan(store, store.getOpenSpan(), sealedSeq)
	}
	if isCurrent && indexedSeq < requiredSeq && err == nil {
		err = db.flushIndexes(store)
	}
	return err
}

// Commit evicts the first len(archived) of e.Blocks, unless the store was deleted or replaced. archived must have
// been read from the archive with archiveID. It returns the size of the evicted records.
func (e *Eviction) Commit(archiveID string, archived []eventlog.Block) (evictedSize int64, _ error) {
	if len(archived) == 0 {
		return 0, nil
	}
	if e.record.seq > 0 && e.record.archiveID != archiveID {
		return 0, NewOtherArchiveError(e.storeID, e.record.archiveID, archiveID)
	}
	var batch batch
	keys, record := e.keys[:len(archived)], e.record
	for startIndex, index := 0, 1; index <= len(keys); index++ {
		// Only a range deletion makes the engine compact the tables with the old values soon. Each generation needs its own.
		if index == len(keys) || !bytes.HasPrefix(keys[index], keys[startIndex][:spacePrefixSize]) {
			batch.DeleteRange(keys[startIndex], append(slices.Clip(keys[index-1]), 0))
			startIndex = index
		}
	}
	for index, header := range e.Blocks[:len(archived)] {
		if archived[index].Start != header.Start || archived[index].End != header.End {
			return 0, fmt.Errorf("the archive has other events of store %q after seq %d", e.storeID, header.Start.Seq)
		}
		record.seq, record.logSize, record.archiveID = header.End.Seq, record.logSize+uint64(header.GetSize()), archiveID
		// After a loss, the same events may have been committed again at other times than those in the archive.
		if header.IsCompressed = true; bytes.Equal(header.Metadata, archived[index].Metadata) {
			header.Metadata = nil
		}
		batch.set(keys[index], appendUints(appendBlockHeader(nil, &header), encodeFlags(true, true)))
	}
	batch.set(e.space.buildKey(tableEviction, e.storeID), record.encode())
	if err := e.writeBatch(&batch); err != nil {
		return 0, wrapGroupError(e.space.group, ignoreRemoval(err))
	}
	evictedSize, e.record = int64(record.logSize-e.record.logSize), record
	return evictedSize, nil
}

func (e *Eviction) writeBatch(batch *batch) error {
	e.db.stateMutex.Lock()
	defer e.db.stateMutex.Unlock()
	if !e.isCurrent() {
		return errStoreRemoved
	} else if batch.IsEmpty() {
		return nil
	}
	return e.db.engine.Write(&batch.Batch, false)
}

// CompactIndexes shrinks the index entries of the evicted events, if enough were added. It may follow Commit, and calls pause between its steps.
func (e *Eviction) CompactIndexes(pause func(size int)) error {
	if e.record.seq <= e.record.compactedSeq+e.record.compactedSeq/compactionDivisor {
		return nil
	}
	err := e.compactPages(pause)
	if err == nil {
		err = e.mergeSpans(pause)
	}
	var batch batch
	if err == nil {
		e.record.compactedSeq = e.record.seq
		batch.set(e.space.buildKey(tableEviction, e.storeID), e.record.encode())
	}
	// A removal explains any failure.
	if writeErr := e.writeBatch(&batch); writeErr != nil {
		err = ignoreRemoval(writeErr)
	}
	return wrapGroupError(e.space.group, ignoreRemoval(err))
}
