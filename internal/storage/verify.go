package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// verifyPageSize is the number of stores or keys that Verify reads between checks of its context.
const verifyPageSize = 256

// Verify reads everything that is stored for group, in bounded memory and concurrently
// with writes. It checks every checksum, each log's hash chain against its head, and
// the index entry of every event. Damage gives an error that wraps eventlog.ErrCorrupt.
func (db *DB) Verify(ctx context.Context, group uint64) error {
	return db.VerifyPaced(ctx, group, skipPause)
}

func skipPause() (shouldReopen bool) { return false }

// VerifyPaced is Verify that calls pause after each page of keys and each block, with no
// scan open. If pause returns true, it continues in a new snapshot, because an open one
// keeps the deleted data of every group on the disk.
func (db *DB) VerifyPaced(ctx context.Context, group uint64, pause func() (shouldReopen bool)) error {
	snapshot, err := db.OpenSnapshot(group)
	if err != nil {
		return err
	}
	v := &verifier{db: db, snapshot: snapshot}
	defer func() { v.snapshot.Close() }()
	for _, prefix := range [][]byte{groupPrefix(spaceGroup, group), groupPrefix(spaceRaftLog, group), snapshot.reader.space.buildPrefix(0)} {
		if err := v.verifyChecksums(ctx, prefix, pause); err != nil {
			return v.snapshot.wrapError(err)
		}
	}
	for afterStoreID := ""; ; {
		stores, err := v.snapshot.ListStores(afterStoreID, verifyPageSize)
		if err != nil || len(stores) == 0 {
			return err
		}
		for _, store := range stores {
			firstSnapshot := v.snapshot
			err := v.verifyStore(ctx, store.ID, pause)
			if v.snapshot != firstSnapshot && errors.Is(err, eventlog.ErrCorrupt) {
				// The store may have been deleted, or its replica replaced. Only one snapshot proves damage.
				err = v.verifyStore(ctx, store.ID, skipPause)
			}
			if err != nil {
				return v.snapshot.wrapError(fmt.Errorf("verify store %q: %w", store.ID, err))
			}
			afterStoreID = store.ID
		}
	}
}

// verifier holds the current snapshot of one VerifyPaced.
type verifier struct {
	db       *DB
	snapshot *Snapshot
}

// finishStep pauses, and replaces the snapshot if pause requests that.
func (v *verifier) finishStep(ctx context.Context, pause func() (shouldReopen bool)) error {
	if shouldReopen := pause(); !shouldReopen || ctx.Err() != nil {
		return ctx.Err()
	}
	next, err := v.db.OpenSnapshot(v.snapshot.reader.space.group)
	if err != nil {
		return err
	}
	previous := v.snapshot
	v.snapshot = next
	return previous.Close()
}

// verifyChecksums scans in pages, because an open scan retains the engine's memtables.
func (v *verifier) verifyChecksums(ctx context.Context, prefix []byte, pause func() (shouldReopen bool)) error {
	for start, keyCount := prefix, verifyPageSize; keyCount == verifyPageSize; {
		keyCount = 0
		err := scanValues(v.db.engine, start, prefixEnd(prefix), func(key, _ []byte) (bool, error) {
			if keyCount++; keyCount == verifyPageSize {
				start = append(key[:len(key):len(key)], 0)
			}
			return keyCount < verifyPageSize, ctx.Err()
		})
		if err == nil {
			err = v.finishStep(ctx, pause)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// verifyStore checks a store against its head in the current snapshot. In later
// snapshots it ignores newer events, so it ends however fast the store grows.
func (v *verifier) verifyStore(ctx context.Context, storeID string, pause func() (shouldReopen bool)) error {
	firstSnapshot := v.snapshot
	head, err := firstSnapshot.reader.readHead(storeID)
	if err != nil {
		return err
	}
	if blocks, err := firstSnapshot.reader.readBlocks(storeID, head.Seq, 1); err != nil {
		return err
	} else if len(blocks) > 0 {
		return fmt.Errorf("log continues after head %d: %w", head.Seq, eventlog.ErrCorrupt)
	}
	actual := Head{Cursor: eventlog.StartCursor(storeID), IsDeleted: head.IsDeleted, RevivalIndex: head.RevivalIndex}
	var tombstones eventlog.TombstoneTally
	err = firstSnapshot.ScanTombstones(storeID, func(key eventlog.EventKey) error {
		tombstones.AddKey(key)
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	actual.TombstoneCount = min(max(head.TombstoneCount, tombstones.KeyCount), tombstones.GetMaxWriteCount())
	ids, err := firstSnapshot.reader.readIDIndex(storeID)
	if err != nil {
		return err
	}
	var index memoryIndex
	for indexSnapshot := (*Snapshot)(nil); actual.Seq < head.Seq; {
		reader := v.snapshot.reader
		if indexSnapshot != v.snapshot {
			indexSnapshot = v.snapshot
			index = memoryIndex{reader: stateReader{cachedReader{reader.Reader, map[string][]byte{}}, reader.space}, storeID: storeID}
		}
		blocks, err := reader.readBlocks(storeID, actual.Seq, eventlog.TargetBlockSize)
		if err == nil && v.snapshot != firstSnapshot {
			blocks, err = sliceBlocks(blocks, actual.Seq, head.Seq)
		}
		if err != nil {
			return err
		}
		if len(blocks) == 0 {
			return newMissingEventsError(storeID, actual.Seq, head.Seq)
		}
		eviction, err := reader.readEviction(storeID)
		if err != nil {
			return err
		}
		for _, block := range blocks {
			if block.Start != actual.Cursor {
				return fmt.Errorf("block starts at %+v, expected %+v: %w", block.Start, actual.Cursor, eventlog.ErrCorrupt)
			}
			if actual.Advance(&block); IsEvicted(block) {
				actual.CommitTimeMs = head.CommitTimeMs // A header has no commit times, and no topics.
				if actual.Seq == min(eviction.seq, head.Seq) {
					actual.LogSize = min(eviction.logSize, head.LogSize)
				}
			} else if err := verifyIndex(&index, block, head.indexedSeq, &ids); err != nil {
				return err
			}
		}
		if err := v.finishStep(ctx, pause); err != nil {
			return err
		}
	}
	if actual != head.Head {
		return fmt.Errorf("data has head %#v, expected %#v: %w", actual, head.Head, eventlog.ErrCorrupt)
	}
	return nil
}

// sliceBlocks limits consecutive blocks to the events from afterSeq+1 to endSeq.
// Maintain moves the boundaries of the newest blocks.
func sliceBlocks(blocks []eventlog.Block, afterSeq, endSeq uint64) (_ []eventlog.Block, err error) {
	blocks = slices.DeleteFunc(blocks, func(block eventlog.Block) bool { return block.Start.Seq >= endSeq })
	if len(blocks) == 0 {
		return nil, nil
	}
	if blocks[0].Start.Seq < afterSeq {
		if blocks[0], err = blocks[0].SliceAfter(afterSeq); err != nil {
			return nil, err
		}
	}
	blocks[len(blocks)-1], err = blocks[len(blocks)-1].SliceUntil(endSeq)
	return blocks, err
}

// cachedReader saves reading an index page again for each of its events.
type cachedReader struct {
	kv.Reader
	values map[string][]byte
}

// Get returns a value that the caller must not modify.
func (r cachedReader) Get(key []byte) ([]byte, bool, error) {
	if value, isFound := r.values[string(key)]; isFound {
		return value, true, nil
	}
	value, isFound, err := r.Reader.Get(key)
	if len(r.values) >= maxCachedSourceCount {
		clear(r.values)
	}
	if isFound {
		r.values[string(key)] = value
	}
	return value, isFound, err
}

func verifyIndex(index *memoryIndex, block eventlog.Block, indexedSeq uint64, ids *idIndex) error {
	events, err := appendIndexedEvents(nil, block)
	if err != nil {
		return err
	}
	var hashes []uint64
	for _, event := range events {
		if !event.hasCounter && event.seq <= ids.indexedSeq {
			hashes = append(hashes, hashEventKey(event.key))
		}
	}
	slices.Sort(hashes)
	isInTrie := map[idEntry]bool{}
	if err := (idTrie{index.reader, index.storeID}).findEntries(hashes, func(entry idEntry) { isInTrie[entry] = true }); err != nil {
		return err
	}
	for _, event := range events {
		if !event.hasCounter && ids.isUsed && (event.seq > ids.indexedSeq || isInTrie[idEntry{hashEventKey(event.key), event.seq}]) {
			continue
		}
		if event.hasCounter && event.seq > indexedSeq {
			continue
		}
		interval, err := index.find(event.key)
		if err != nil {
			return err
		}
		if event.seq <= interval.afterSeq || event.seq > interval.untilSeq {
			return fmt.Errorf("index has seq %d for event %q of client %q, expected %d: %w", interval.untilSeq, event.key.ID, event.key.ClientID, event.seq, eventlog.ErrCorrupt)
		}
	}
	return nil
}

func newMissingEventsError(storeID string, lastSeq, headSeq uint64) error {
	return fmt.Errorf("log of store %q ends at seq %d, head %d: %w", storeID, lastSeq, headSeq, eventlog.ErrCorrupt)
}
