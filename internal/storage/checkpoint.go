package storage

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// maxGroupBufferSize bounds one group's part of Options.MaxBufferSize.
const maxGroupBufferSize = 4 << 20

// groupBuffer is the part of a group's applied state that the engine lacks. The Raft
// log can restore it, so one checkpoint writes many commits of a store as one segment.
// DB.stateMutex guards it.
type groupBuffer struct {
	space   space
	applied EntryID
	stores  []*activeStore
	size    int
	dueTime time.Time
}

func (db *DB) getBuffer(group uint64) *groupBuffer {
	buffer := db.buffers[group]
	if buffer == nil {
		buffer = &groupBuffer{space: db.getSpace(group), dueTime: chooseCheckpointTime(db.application.now, group, db.options.CheckpointInterval)}
		db.buffers[group] = buffer
	}
	return buffer
}

// addStore must precede a change to store.
func (b *groupBuffer) addStore(store *activeStore) {
	if !store.isBuffered {
		store.isBuffered = true
		b.stores = append(b.stores, store)
	}
}

func (db *DB) discardBuffer(group uint64) {
	if buffer := db.buffers[group]; buffer != nil {
		db.bufferSize -= buffer.size
		delete(db.buffers, group)
	}
}

// bufferedCommit has a copy of its data, which would otherwise retain a whole message from the leader.
type bufferedCommit struct {
	segment
	// continuesBlock says that a checkpoint may join it to its predecessor.
	continuesBlock bool
}

// writeBuffered requires stateMutex and store.mutex.
func (db *DB) writeBuffered(batch *batch, store *activeStore) {
	for rest := store.buffered[store.rewrittenCount:]; len(rest) > 0; {
		joined := rest[0].segment
		if rest = rest[1:]; len(rest) > 0 && rest[0].continuesBlock {
			var metadata eventlog.MetadataBuilder
			metadata.Add(joined.Metadata, joined.EventCount())
			db.joinedData = append(db.joinedData[:0], joined.Data...)
			for ; len(rest) > 0 && rest[0].continuesBlock; rest = rest[1:] {
				db.joinedData, joined.End = append(db.joinedData, rest[0].Data...), rest[0].End
				metadata.Add(rest[0].Metadata, rest[0].EventCount())
			}
			joined.Data, joined.PlainSize, joined.Metadata = db.joinedData, len(db.joinedData), metadata.Build()
		}
		writeSegment(batch, store.space, store.id, &joined)
	}
}

// appendBlock requires s.mutex. Commits are joined only within a block: one ends at the
// first commit that fills it, before a commit that would double it, and around imported
// blocks. So every replica seals the same blocks, whenever it takes its checkpoints.
func (s *activeStore) appendBlock(block *eventlog.Block, blockSize uint64) {
	head, size := &s.head, uint64(block.GetSize())
	if block.IsCompressed || head.openSize+size > 2*blockSize {
		head.openSize = 0
	}
	added := segment{Block: *block, isSealed: block.IsCompressed}
	s.buffered, s.bufferedSize = append(s.buffered, bufferedCommit{added.clone(), head.openSize > 0}), s.bufferedSize+size
	if head.openSize += size; block.IsCompressed || head.openSize >= blockSize {
		head.openSize = 0
	}
	if block.IsCompressed && head.sealedSeq == head.Seq {
		head.sealedSeq = block.End.Seq
	} else {
		head.tailSize += size
	}
	head.Advance(block)
	head.isSummarized = false
}

// writeCheckpoints adds the buffers of groups to batch and writes it. It requires stateMutex.
func (db *DB) writeCheckpoints(batch *batch, groups []uint64) error {
	for _, group := range groups {
		buffer := db.buffers[group]
		for _, store := range buffer.stores {
			store.mutex.Lock()
			db.writeBuffered(batch, store)
			store.writeHead(batch, !store.head.IsDeleted)
			store.mutex.Unlock()
		}
		writeApplied(batch, buffer.space, buffer.applied)
	}
	if err := db.engine.Write(&batch.Batch, false); err != nil {
		return fmt.Errorf("write a checkpoint of %d groups: %w", len(groups), err)
	}
	for _, group := range groups {
		for _, store := range db.buffers[group].stores {
			store.mutex.Lock()
			store.isBuffered, store.buffered, store.bufferedSize, store.rewrittenCount = false, nil, 0, 0
			db.active.update(store, &db.options)
			store.mutex.Unlock()
		}
		db.setCheckpointIndex(group, db.buffers[group].applied.Index)
		db.discardBuffer(group)
	}
	return nil
}

func (db *DB) setCheckpointIndex(group, index uint64) {
	db.checkpointMutex.Lock()
	defer db.checkpointMutex.Unlock()
	db.checkpointIndexes[group] = index
}

// GetCheckpointIndex returns an index, possibly 0, up to which the log of group can be truncated without a checkpoint.
func (db *DB) GetCheckpointIndex(group uint64) uint64 {
	db.checkpointMutex.Lock()
	defer db.checkpointMutex.Unlock()
	return db.checkpointIndexes[group]
}

// checkpointGroup makes the engine hold everything that was applied to group. It requires stateMutex.
func (db *DB) checkpointGroup(group uint64) error {
	if db.buffers[group] == nil {
		return nil
	}
	batch := acquireBatch()
	defer batch.release()
	return db.writeCheckpoints(batch, []uint64{group})
}

// checkpointStore makes the engine hold everything that was applied to store. It requires stateMutex.
func (db *DB) checkpointStore(store *activeStore) error {
	if !store.isBuffered {
		return nil
	}
	return db.checkpointGroup(store.space.group)
}

func (db *DB) lockAndCheckpoint(group uint64) error {
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	return db.checkpointGroup(group)
}

// checkpointAll locks for one group at a time, so that Apply waits only briefly.
func (db *DB) checkpointAll() error {
	db.stateMutex.Lock()
	groups := slices.Sorted(maps.Keys(db.buffers))
	db.stateMutex.Unlock()
	for _, group := range groups {
		if err := db.lockAndCheckpoint(group); err != nil {
			return err
		}
	}
	return nil
}

// readBuffered returns the head of a loaded store and its commits that the engine
// lacks, which are immutable. It must run within readState.
func (db *DB) readBuffered(group uint64, storeID string) (head Head, commits []bufferedCommit, isLoaded bool) {
	store := db.active.find(group, storeID)
	if store == nil {
		return Head{}, nil, false
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return store.head.Head, store.buffered, store.isLoaded
}
