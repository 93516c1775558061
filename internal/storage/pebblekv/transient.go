package pebblekv

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wistera/lineal/internal/storage/kv"
)

// transientItem is a transient key that is only in the write-ahead log and in memory.
type transientItem struct {
	key, value []byte
	// order sorts most keys of a bucket without a read of their memory.
	order uint64
	// position is the end of the item's batch in the write-ahead log.
	position uint64
}

// bucket holds the transient keys with one prefix of up to kv.BucketPrefixSize bytes.
type bucket struct {
	prefix string
	id     bucketID
	// items is ordered by key. They take precedence over Pebble's values.
	items []transientItem
	// Pebble has no key of the bucket from storedLimit on. Nil means that this is unknown.
	storedLimit []byte
}

// bucketID is a prefix, padded with zeros, and its size.
type bucketID [kv.BucketPrefixSize + 1]byte

func makeBucketID(key []byte) (id bucketID) {
	id[kv.BucketPrefixSize] = byte(copy(id[:kv.BucketPrefixSize], key))
	return id
}

// computeOrder returns the 8 bytes after the prefix of key, padded with zeros.
func computeOrder(key []byte) uint64 {
	var suffix [8]byte
	copy(suffix[:], key[len(getBucketPrefix(key)):])
	return binary.BigEndian.Uint64(suffix[:])
}

func (b *bucket) findIndex(key []byte) int {
	order, hasPrefix := computeOrder(key), makeBucketID(key) == b.id
	isAtOrAfter := func(index int) bool {
		if item := &b.items[index]; item.order != order && hasPrefix {
			return item.order > order
		}
		return bytes.Compare(b.items[index].key, key) >= 0
	}
	if count := len(b.items); count == 0 || !isAtOrAfter(count-1) {
		return count
	}
	return sort.Search(len(b.items), isAtOrAfter)
}

// setItem copies key and value into memory of their own, because the items of a batch differ in their lifetimes.
func (b *bucket) setItem(key, value []byte, position uint64) {
	index := b.findIndex(key)
	if index == len(b.items) || !bytes.Equal(b.items[index].key, key) {
		b.items = slices.Insert(b.items, index, transientItem{order: computeOrder(key)})
	}
	item := &b.items[index]
	if item.position = position; item.key != nil && len(item.value) == len(value) {
		copy(item.value, value)
		return
	}
	joined := bytes.Join([][]byte{key, value}, nil)
	item.key, item.value = joined[:len(key)], joined[len(key):]
}

func (b *bucket) deleteItems(start, end []byte) {
	startIndex := b.findIndex(start)
	endIndex := max(startIndex, b.findIndex(end))
	if startIndex == 0 {
		// Truncating a long Raft log key by key must not move its other entries each time.
		clear(b.items[:endIndex])
		b.items = b.items[endIndex:]
	} else {
		b.items = slices.Delete(b.items, startIndex, endIndex)
	}
}

// spillItems moves the items up to maxPosition into batch.
func (b *bucket) spillItems(batch *pebble.Batch, maxPosition uint64) {
	b.items = slices.DeleteFunc(b.items, func(item transientItem) bool {
		if item.position > maxPosition {
			return false
		}
		_ = batch.Set(item.key, item.value, nil) // A batch without an index returns no error.
		if b.storedLimit != nil && bytes.Compare(item.key, b.storedLimit) >= 0 {
			b.storedLimit = buildSuccessor(item.key)
		}
		return true
	})
	if len(b.items) == 0 {
		b.items = nil
	}
}

func buildSuccessor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

func isTransient(key []byte) bool { return len(key) > 0 && key[0] >= kv.MinTransientByte }

func getBucketPrefix(key []byte) []byte { return key[:min(len(key), kv.BucketPrefixSize)] }

// transientTable keeps transient keys out of Pebble until they are read or their part
// of the write-ahead log is released. Most are deleted or overwritten before that.
type transientTable struct {
	// stored reads Pebble.
	stored   kv.Reader
	byPrefix map[bucketID]*bucket
	// ordered is sorted by prefix.
	ordered []*bucket
}

func (t *transientTable) findBucketIndex(prefix []byte) int {
	return sort.Search(len(t.ordered), func(index int) bool { return t.ordered[index].prefix >= string(prefix) })
}

func (t *transientTable) getBucket(key []byte) *bucket {
	prefix := getBucketPrefix(key)
	found := t.byPrefix[makeBucketID(key)]
	if found == nil {
		found = &bucket{prefix: string(prefix), id: makeBucketID(key), storedLimit: t.readStoredLimit(prefix)}
		t.byPrefix[found.id], t.ordered = found, slices.Insert(t.ordered, t.findBucketIndex(prefix), found)
	}
	return found
}

// readStoredLimit returns nil after an error, which the next read of the bucket reports.
func (t *transientTable) readStoredLimit(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) == 0 {
		return nil
	}
	end[len(end)-1]++
	lastKey, _, err := t.stored.GetLast(prefix, end)
	if err != nil {
		return nil
	}
	return buildSuccessor(lastKey)
}

// listBuckets returns the buckets that may have keys in [start, end).
func (t *transientTable) listBuckets(start, end []byte) []*bucket {
	if !isTransient(end) {
		return nil
	}
	startIndex := t.findBucketIndex(getBucketPrefix(start))
	return t.ordered[startIndex:max(startIndex, t.findBucketIndex(end))]
}

// deleteRange deletes the items in [start, end), and reports whether Pebble may have keys in that range.
// From the start of a bucket, that includes deleted keys, for the sake of Pebble.Erase.
func (t *transientTable) deleteRange(start, end []byte) (mayBeStored bool) {
	if prefix := getBucketPrefix(start); isTransient(start) && len(start) > kv.BucketPrefixSize && bytes.Equal(prefix, getBucketPrefix(end)) {
		if only := t.byPrefix[makeBucketID(prefix)]; only != nil {
			only.deleteItems(start, end)
			return only.storedLimit == nil || bytes.Compare(start, only.storedLimit) < 0
		}
	}
	for _, current := range t.listBuckets(start, end) {
		current.deleteItems(start, end)
	}
	return true
}

// applyOperations applies the encoded operations, which end at position in the
// write-ahead log, and adds those that concern Pebble to batch.
func (t *transientTable) applyOperations(operations []byte, position uint64, batch *pebble.Batch) {
	var successor []byte
	// The methods of a batch without an index return no error.
	kv.VisitOperations(operations, func(kind kv.OperationKind, key, value []byte) {
		switch {
		case kind == kv.OperationSet && isTransient(key):
			t.getBucket(key).setItem(key, value, position)
		case kind == kv.OperationSet:
			_ = batch.Set(key, value, nil)
		case kind == kv.OperationDelete:
			if successor = append(append(successor[:0], key...), 0); t.deleteRange(key, successor) {
				_ = batch.Delete(key, nil)
			}
		case t.deleteRange(key, value):
			_ = batch.DeleteRange(key, value, nil)
		}
	})
}
