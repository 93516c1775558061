package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

const chunkVersion = 4

// chunkHeader starts each chunk of a snapshot. Pairs of a key, without its space's
// prefix, and a value follow, and then the chunk's checksum.
type chunkHeader struct {
	applied EntryID
	// previousChecksum is that of the preceding chunk, or 0. The chain detects a
	// missing chunk and one from another stream.
	previousChecksum uint64
}

// Snapshot is a consistent view of one group's state machine. It retains
// overwritten data on disk until Close. Only Next, OmitBlocks and GetProgress are unsafe for concurrent use.
type Snapshot struct {
	Applied   EntryID
	ConfState *raftpb.ConfState

	db             *DB
	number         uint64
	view           kv.View
	reader         stateReader
	readAllExtents func() ([]extent, error)
	chunkSize      int
	// nextKey is nil after the last chunk.
	nextKey          []byte
	chunkCount       int
	previousChecksum uint64
	// omittedSeqs holds, by store, the last event that OmitBlocks has left out.
	omittedSeqs map[string]uint64
	// The plain sizes of the events of the heads that were read, of the omitted events, and of those that were read.
	totalSize, omittedSize, readSize uint64
}

// OpenSnapshot returns the current state of group. Its cost does not depend on the size of the stores.
func (db *DB) OpenSnapshot(group uint64) (*Snapshot, error) {
	snapshot, err := db.OpenView(group)
	if err != nil {
		return nil, err
	}
	if snapshot.Applied, err = snapshot.reader.readApplied(); err == nil {
		snapshot.ConfState, err = snapshot.reader.readConfState()
	}
	if err == nil {
		err = db.checkGroupPostponed(group)
	}
	if err != nil {
		return nil, snapshot.wrapError(errors.Join(err, snapshot.Close()))
	}
	return snapshot, nil
}

// OpenView is OpenSnapshot without any read, so the result lacks Applied and ConfState.
func (db *DB) OpenView(group uint64) (*Snapshot, error) {
	if err := db.lockAndCheckpoint(group); err != nil {
		return nil, err
	}
	db.generationMutex.RLock()
	defer db.generationMutex.RUnlock()
	snapshot := &Snapshot{db: db, number: db.viewCount.Add(1), chunkSize: db.options.ChunkSize}
	view, err := db.engine.NewView()
	if err != nil {
		return nil, wrapGroupError(group, err)
	}
	snapshot.view, snapshot.reader = view, stateReader{view, db.getSpace(group)}
	snapshot.nextKey, snapshot.readAllExtents = snapshot.reader.space.buildPrefix(0), sync.OnceValues(snapshot.reader.readAllExtents)
	db.openSnapshots.Store(snapshot, nil)
	return snapshot, nil
}

// Close releases the view.
func (s *Snapshot) Close() error {
	s.db.openSnapshots.Delete(s)
	return s.view.Close()
}

// Next returns the next chunk for Installer.Write, or io.EOF after the last one. A
// chunk exceeds Options.ChunkSize by at most one value, which is at most one block.
func (s *Snapshot) Next() ([]byte, error) {
	if s.nextKey == nil {
		return nil, io.EOF
	}
	chunk := appendUints(nil, chunkVersion, s.Applied.Index, s.Applied.Term, s.previousChecksum)
	for maxSize, isFull := len(chunk)+s.chunkSize, false; s.nextKey != nil && !isFull; {
		var err error
		if chunk, isFull, err = s.appendPairs(chunk, maxSize); err != nil {
			return nil, s.wrapError(fmt.Errorf("read snapshot at index %d: %w", s.Applied.Index, err))
		}
	}
	if s.nextKey == nil {
		chunk = appendBytes(chunk, "") // An empty key ends the stream.
	}
	s.chunkCount, s.previousChecksum = s.chunkCount+1, uint64(computeChecksum(chunk))
	return appendChecksum(chunk), nil
}

// appendPairs advances s.nextKey until chunk is full, the keys end, or it has skipped the omitted blocks of a store.
func (s *Snapshot) appendPairs(chunk []byte, maxSize int) (_ []byte, isFull bool, _ error) {
	reader, err := s.getExtentReader(tableSegment)
	if err != nil {
		return nil, false, err
	}
	space, start := s.reader.space, s.nextKey
	s.nextKey = nil
	err = scanValues(reader, start, prefixEnd(space.buildPrefix(0)), func(key, value []byte) (bool, error) {
		var stored segment
		var err error
		table := key[spacePrefixSize]
		if table == tableSegment {
			stored, err = decodeSegment(value)
		}
		if isFull = len(chunk) >= maxSize || stored.isSealed && s.chunkCount == 0; isFull || err != nil {
			s.nextKey = space.expandKey(key[spacePrefixSize:])
			return false, err
		}
		switch table {
		case tableExtent:
			return true, nil
		case tableEviction:
			// The receiver keeps its own with its blocks.
			if names, err := parseNames(key, 1); err != nil || s.omittedSeqs[names[0]] > 0 {
				return true, err
			}
		case tableHead:
			head, _ := decodeHead(value) // Only the progress depends on it.
			s.totalSize += head.LogSize
		case tableSegment:
			names, err := parseNames(key, 1)
			if err != nil {
				return false, err
			}
			if omittedSeq := s.omittedSeqs[names[0]]; stored.End.Seq <= omittedSeq {
				// The receiver fills in the value, which it alone knows.
				chunk = appendBytes(appendBytes(chunk, space.buildKey(tableExtent, names[0])[spacePrefixSize:]), "")
				s.nextKey = space.buildSegmentKey(names[0], omittedSeq+1)
				return false, nil
			}
			s.readSize += uint64(stored.GetSize())
		}
		chunk = appendBytes(appendBytes(chunk, key[spacePrefixSize:]), value)
		return true, nil
	})
	return chunk, isFull, err
}

// GetProgress returns the plain size of the events in the chunks so far, and of those in all chunks. The latter grows during the first chunks.
func (s *Snapshot) GetProgress() (readSize, totalSize uint64) {
	return s.readSize, s.totalSize - min(s.omittedSize, s.totalSize)
}

func (s *Snapshot) wrapError(err error) error { return wrapGroupError(s.reader.space.group, err) }

// ReadValues is DB.ReadValues in the view.
func (s *Snapshot) ReadValues() ([]Value, error) {
	values, err := s.reader.readValues()
	return values, s.wrapError(err)
}

// ReadHead is DB.ReadHead in the view.
func (s *Snapshot) ReadHead(storeID string) (Head, error) {
	head, err := s.reader.readHead(storeID)
	return head.Head, s.wrapError(err)
}

// ListStores is DB.ListStores in the view.
func (s *Snapshot) ListStores(afterStoreID string, maxCount int) ([]StoreInfo, error) {
	stores, err := s.reader.listStores(afterStoreID, maxCount)
	return stores, s.wrapError(err)
}

// ReadBlocks is DB.ReadBlocks in the view.
func (s *Snapshot) ReadBlocks(storeID string, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	blocks, err := s.reader.readBlocks(storeID, afterSeq, maxSize)
	if err != nil {
		return nil, s.wrapError(err)
	}
	return s.db.fetchEvictedBlocks(s.reader.space.group, storeID, blocks)
}

// ScanTombstones passes each dropped event of a store to visit, in ascending order,
// and stops at the first error. visit must not use the DB or the snapshot.
func (s *Snapshot) ScanTombstones(storeID string, visit func(eventlog.EventKey) error) error {
	_, err := s.ScanTombstonesAfter(storeID, math.MaxUint64, eventlog.EventKey{}, math.MaxInt, visit)
	return err
}

// ScanTombstonesAfter is ScanTombstones for at most maxKeyCount index keys, tombstones
// or not, that follow after. It returns the next call's after, or nil at the end. It skips
// the tombstones that this replica has applied since Head.TombstoneCount was tombstoneCount.
func (s *Snapshot) ScanTombstonesAfter(storeID string, tombstoneCount uint64, after eventlog.EventKey, maxKeyCount int, visit func(eventlog.EventKey) error) (last *eventlog.EventKey, err error) {
	return s.scanTombstoneRange(storeID, 0, tombstoneCount, after, maxKeyCount, visit)
}

// scanTombstoneRange also skips the tombstones from before Head.TombstoneCount exceeded afterCount, unless that is 0.
func (s *Snapshot) scanTombstoneRange(storeID string, afterCount, tombstoneCount uint64, after eventlog.EventKey, maxKeyCount int, visit func(eventlog.EventKey) error) (last *eventlog.EventKey, err error) {
	space := s.reader.space
	start, end := prefixEnd(space.buildKey(tableOutcome, storeID, after.ClientID, after.ID)), prefixEnd(space.buildKey(tableOutcome, storeID))
	err = scanValues(s.view, start, end, func(key, value []byte) (bool, error) {
		maxKeyCount--
		storedCount, isTombstone := decodeTombstone(value)
		isIncluded, isLast := isTombstone && storedCount <= tombstoneCount && (afterCount == 0 || storedCount > afterCount), maxKeyCount <= 0
		if !isIncluded && !isLast {
			return true, nil
		}
		names, err := parseNames(key, 3)
		if err != nil {
			return false, err
		}
		current := eventlog.EventKey{ClientID: names[1], ID: names[2]}
		if isLast {
			last = &current
		}
		if isIncluded {
			err = visit(current)
		}
		return !isLast, err
	})
	return last, s.wrapError(err)
}

// Installer writes the chunks of a snapshot beside a group's current state, which
// stays in use until RaftUpdate.Install. A restart discards the chunks.
type Installer struct {
	// Applied and ConfState are set once the snapshot is complete.
	Applied   EntryID
	ConfState *raftpb.ConfState

	db    *DB
	space space
	// isMerge marks a result of MergeReplicas.
	isMerge bool
	// offeredExtents holds, by store, the blocks of BuildInventory.
	offeredExtents   map[string][]extent
	offeredEvictions map[string]evictionRecord
	// DB.stateMutex guards the following fields.
	keptExtents []extent
	expected    chunkHeader
	chunkCount  int
	isComplete  bool
}

// BeginInstall starts to receive a snapshot of group and aborts any earlier installer.
func (db *DB) BeginInstall(group uint64) (*Installer, error) {
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	return db.replaceInstaller(group, false)
}

// replaceInstaller requires stateMutex.
func (db *DB) replaceInstaller(group uint64, isMerge bool) (*Installer, error) {
	var batch batch
	current := db.getSpace(group)
	deleteStagedState(&batch, current)
	batch.set(groupKey(group, fieldInstalling), nil)
	if err := db.engine.Write(&batch.Batch, false); err != nil {
		return nil, fmt.Errorf("begin to install group %d: %w", group, err)
	}
	db.installers[group] = &Installer{db: db, space: current.next(), isMerge: isMerge}
	return db.installers[group], nil
}

func deleteStagedState(batch *batch, current space) {
	batch.deletePrefix(current.next().buildPrefix(0))
	batch.Delete(groupKey(current.group, fieldInstalling))
}

// Write stores the next chunk, without a sync, and reports whether it was the last.
// A chunk that is refused changes nothing.
func (i *Installer) Write(chunk []byte) (isComplete bool, err error) {
	batch := acquireBatch()
	defer batch.release()
	decoded, err := i.decodeChunk(chunk, batch)
	if err == nil {
		err = kv.PrepareBulkWrite(i.db.engine)
	}
	if err == nil {
		err = i.writeChunk(batch, decoded)
	}
	if err != nil {
		return false, fmt.Errorf("install a snapshot chunk of group %d: %w", i.space.group, err)
	}
	return decoded.isLast, nil
}

// decodedChunk is a chunk without its pairs.
type decodedChunk struct {
	chunkHeader
	checksum    uint64
	keptExtents []extent
	isLast      bool
}

func (i *Installer) decodeChunk(chunk []byte, batch *batch) (decoded decodedChunk, _ error) {
	payload, isValid := cutChecksum(nil, chunk)
	if !isValid {
		return decoded, fmt.Errorf("chunk of %d bytes has a wrong checksum: %w", len(chunk), eventlog.ErrCorrupt)
	}
	decoder := decoder{data: payload}
	if version := decoder.readUint(); version != chunkVersion {
		return decoded, fmt.Errorf("chunk has format version %d, expected %d: %w", version, chunkVersion, ErrUnsupportedVersion)
	}
	decoded.chunkHeader, decoded.checksum = chunkHeader{EntryID{decoder.readUint(), decoder.readUint()}, decoder.readUint()}, uint64(computeChecksum(payload))
	for key := i.space.buildPrefix(0); len(decoder.data) > 0; {
		suffix := decoder.readBytes()
		if decoded.isLast = len(suffix) == 0; decoded.isLast {
			break
		}
		value := decoder.readBytes()
		if suffix[0] == tableExtent {
			storeID := string(bytes.TrimSuffix(suffix[1:], []byte{0}))
			extents := i.offeredExtents[storeID]
			if eviction := i.offeredEvictions[storeID]; eviction.seq > 0 {
				batch.set(i.space.buildKey(tableEviction, storeID), eviction.encode())
			}
			if len(extents) == 0 {
				return decoded, fmt.Errorf("chunk omits the blocks of store %q, which the inventory lacks: %w", suffix[1:], eventlog.ErrInvalid)
			}
			value, decoded.keptExtents = encodeExtents(extents), append(decoded.keptExtents, extents...)
		}
		key = append(key[:spacePrefixSize], suffix...)
		batch.set(key, value)
	}
	return decoded, decoder.finish("chunk")
}

func (i *Installer) writeChunk(batch *batch, chunk decodedChunk) (err error) {
	i.db.stateMutex.Lock()
	defer i.db.stateMutex.Unlock()
	if i.chunkCount == 0 {
		i.expected.applied = chunk.applied
	}
	switch {
	case i.db.installers[i.space.group] != i || i.isComplete:
		return fmt.Errorf("the installation has ended: %w", eventlog.ErrInvalid)
	case chunk.chunkHeader != i.expected:
		return fmt.Errorf("chunk does not follow the %d earlier chunks: %w", i.chunkCount, eventlog.ErrCorrupt)
	}
	if err := i.db.engine.Write(&batch.Batch, false); err != nil {
		return err
	}
	i.expected.previousChecksum, i.keptExtents = chunk.checksum, append(i.keptExtents, chunk.keptExtents...)
	if i.chunkCount++; chunk.isLast {
		i.Applied = chunk.applied
		i.ConfState, err = stateReader{i.db.engine, i.space}.readConfState()
		i.isComplete = err == nil
	}
	return err
}

// Abort deletes the chunks. It does nothing after RaftUpdate.Install or another abort.
func (i *Installer) Abort() error {
	i.db.stateMutex.Lock()
	defer i.db.stateMutex.Unlock()
	group := i.space.group
	if i.db.installers[group] != i {
		return nil
	}
	delete(i.db.installers, group)
	var batch batch
	deleteStagedState(&batch, i.db.getSpace(group))
	i.db.markStateErasure(&batch, group)
	return i.db.engine.Write(&batch.Batch, false)
}
