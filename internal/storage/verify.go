package storage

import (
	"cmp"
	"context"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// verifyPageSize is the number of stores or keys that Verify reads between checks of its context.
const verifyPageSize = 256

// Digest summarizes a state machine. Replicas with equal Applied have equal digests.
type Digest struct {
	Applied EntryID
	// StoreCount excludes deleted stores.
	StoreCount, EventCount uint64
	// LogSize is the uncompressed size of all records in bytes.
	LogSize uint64
	// Hash covers the store heads, whose hashes cover the events, and the opaque values.
	Hash uint64
}

// ComputeDigest reads the heads of all stores of group, but no events.
func (db *DB) ComputeDigest(group uint64) (Digest, error) {
	snapshot, err := db.OpenSnapshot(group)
	if err != nil {
		return Digest{}, err
	}
	defer snapshot.Close()
	return snapshot.ComputeDigest()
}

// ComputeDigest is DB.ComputeDigest in the view.
func (s *Snapshot) ComputeDigest() (Digest, error) {
	digest, hasher := Digest{Applied: s.Applied}, xxh3.New()
	var buffer []byte
	err := s.reader.scanHeads("", func(storeID string, head headRecord) bool {
		if !head.IsDeleted {
			digest.StoreCount++
		}
		digest.EventCount, digest.LogSize = digest.EventCount+head.Seq, digest.LogSize+head.LogSize
		buffer = head.appendEncoding(appendBytes(buffer[:0], storeID))
		_, _ = hasher.Write(buffer) // A hash never fails.
		return true
	})
	if err != nil {
		return Digest{}, s.wrapError(err)
	}
	values, err := s.ReadValues()
	for _, value := range values {
		_, _ = hasher.Write(appendBytes(appendBytes(buffer[:0], value.Key), value.Data))
	}
	digest.Hash = hasher.Sum64()
	return digest, err
}

// Verify reads everything that is stored for group, in bounded memory and concurrently
// with writes. It checks every checksum, each log's hash chain against its head, and
// the index entry of every event. Damage gives an error that wraps eventlog.ErrCorrupt.
func (db *DB) Verify(ctx context.Context, group uint64) error {
	return db.VerifyPaced(ctx, group, func() {})
}

// VerifyPaced is Verify that calls pause after each page of keys and each block, with no scan open.
func (db *DB) VerifyPaced(ctx context.Context, group uint64, pause func()) error {
	snapshot, err := db.OpenSnapshot(group)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	err = cmp.Or(
		verifyChecksums(ctx, db.engine, groupPrefix(spaceGroup, group), pause),
		verifyChecksums(ctx, db.engine, groupPrefix(spaceRaftLog, group), pause),
		verifyChecksums(ctx, snapshot.view, snapshot.reader.space.buildPrefix(0), pause),
	)
	if err != nil {
		return snapshot.wrapError(err)
	}
	for afterStoreID := ""; ; {
		stores, err := snapshot.ListStores(afterStoreID, verifyPageSize)
		if err != nil || len(stores) == 0 {
			return err
		}
		for _, store := range stores {
			if err := snapshot.verifyStore(ctx, store.ID, pause); err != nil {
				return snapshot.wrapError(fmt.Errorf("verify store %q: %w", store.ID, err))
			}
			afterStoreID = store.ID
		}
	}
}

// verifyChecksums scans in pages, because an open scan retains the engine's memtables.
func verifyChecksums(ctx context.Context, reader kv.Reader, prefix []byte, pause func()) error {
	for start, keyCount := prefix, verifyPageSize; keyCount == verifyPageSize; {
		keyCount = 0
		err := scanValues(reader, start, prefixEnd(prefix), func(key, _ []byte) (bool, error) {
			if keyCount++; keyCount == verifyPageSize {
				start = append(key[:len(key):len(key)], 0)
			}
			return keyCount < verifyPageSize, ctx.Err()
		})
		if err != nil {
			return err
		}
		pause()
	}
	return nil
}

func (s *Snapshot) verifyStore(ctx context.Context, storeID string, pause func()) error {
	head, err := s.reader.readHead(storeID)
	if err != nil {
		return err
	}
	actual := Head{Cursor: eventlog.StartCursor(storeID), IsDeleted: head.IsDeleted}
	index := memoryIndex{reader: stateReader{cachedReader{s.view, map[string][]byte{}}, s.reader.space}, storeID: storeID}
	for {
		blocks, err := s.reader.readBlocks(storeID, actual.Seq, eventlog.TargetBlockSize)
		if err != nil {
			return err
		}
		if len(blocks) == 0 {
			break
		}
		for _, block := range blocks {
			if block.Start != actual.Cursor {
				return fmt.Errorf("block starts at %+v, expected %+v: %w", block.Start, actual.Cursor, eventlog.ErrCorrupt)
			}
			if err := verifyIndex(&index, block, head.indexedSeq); err != nil {
				return err
			}
			actual.Cursor, actual.LogSize = block.End, actual.LogSize+uint64(block.PlainSize)
		}
		pause()
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	if actual.Seq < head.Seq {
		return newMissingEventsError(storeID, actual.Seq, head.Seq)
	}
	err = s.ScanTombstones(storeID, func(eventlog.EventKey) error {
		actual.TombstoneCount++
		return ctx.Err()
	})
	if err == nil && actual != head.Head {
		return fmt.Errorf("data has head %#v, expected %#v: %w", actual, head.Head, eventlog.ErrCorrupt)
	}
	return err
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

func verifyIndex(index *memoryIndex, block eventlog.Block, indexedSeq uint64) error {
	events, err := appendIndexedEvents(nil, block)
	if err != nil {
		return err
	}
	for _, event := range events {
		if event.hasCounter && event.seq > indexedSeq {
			continue
		}
		seq, _, err := index.find(event.key)
		if err != nil {
			return err
		}
		if seq != event.seq {
			return fmt.Errorf("index has seq %d for event %q of client %q, expected %d: %w", seq, event.key.ID, event.key.ClientID, event.seq, eventlog.ErrCorrupt)
		}
	}
	return nil
}

func newMissingEventsError(storeID string, lastSeq, headSeq uint64) error {
	return fmt.Errorf("log of store %q ends at seq %d, head %d: %w", storeID, lastSeq, headSeq, eventlog.ErrCorrupt)
}
