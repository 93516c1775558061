// Package keyvalue holds a device's confirmed view in memory.
//
// With a million keys, a Go map took a quarter of a catch-up: each write waits for its
// own cache misses, and growth reads every key again. A Table stores the hashes and
// overlaps the misses of a batch; see journal/client-storage.md. It is not safe for
// concurrent use.
package keyvalue

import (
	"hash/maphash"
	"runtime"
	"slices"
	"unsafe"
)

const (
	minSlotCount = 8
	// batchSize is the number of changes whose memory is loaded ahead.
	batchSize = 64
)

var hashSeed = maphash.MakeSeed()

// Entry is a key with its value. As a change, a nil Value deletes the key.
type Entry struct {
	Key   string
	Value []byte
}

// Clone copies the key and the value into one allocation.
func (e Entry) Clone() Entry {
	data := append(append(make([]byte, 0, e.Size()), e.Key...), e.Value...)
	clone := Entry{Key: unsafe.String(unsafe.SliceData(data), len(e.Key))}
	if e.Value != nil {
		clone.Value = data[len(e.Key):]
	}
	return clone
}

// Size returns the bytes of the key and the value.
func (e Entry) Size() int { return len(e.Key) + len(e.Value) }

// Table is a hash table with linear probing. The zero value is empty.
type Table struct {
	entries []Entry
	// slots has a length that is 0 or a power of two. At most half of them are used.
	slots []slot
	size  int
	// sortedKeys is built by the first search by range, so that other apps pay nothing for it.
	sortedKeys *KeySet
}

type slot struct {
	hash uint32
	// entryNumber is the index of the entry plus 1, or 0 in a free slot.
	entryNumber uint32
}

// NewTable returns a table after changes.
func NewTable(changes []Entry) *Table {
	table := new(Table)
	table.Apply(changes)
	return table
}

func hashKey(key string) uint32 { return uint32(maphash.String(hashSeed, key)) }

// Size returns the bytes of all keys and values.
func (t *Table) Size() int { return t.size }

// Entries returns all entries, in no defined order. The result is valid until the next change.
func (t *Table) Entries() []Entry { return t.entries }

// Get returns the value of key.
func (t *Table) Get(key string) (value []byte, isFound bool) {
	if len(t.entries) == 0 {
		return nil, false
	}
	if number := t.slots[t.findSlot(key, hashKey(key))].entryNumber; number != 0 {
		return t.entries[number-1].Value, true
	}
	return nil, false
}

// findSlot returns the index of the slot of key, or else of the free slot for it.
func (t *Table) findSlot(key string, hash uint32) uint32 {
	mask := uint32(len(t.slots) - 1)
	for index := hash & mask; ; index = (index + 1) & mask {
		if found := t.slots[index]; found.entryNumber == 0 || (found.hash == hash && t.entries[found.entryNumber-1].Key == key) {
			return index
		}
	}
}

// Apply makes changes in order. It keeps their keys and values.
func (t *Table) Apply(changes []Entry) {
	var hashes [batchSize]uint32
	for batch := range slices.Chunk(changes, batchSize) {
		t.reserveSlots(len(t.entries) + len(batch))
		for index := range batch {
			hashes[index] = hashKey(batch[index].Key)
		}
		t.prefetchEntries(hashes[:len(batch)])
		for index, change := range batch {
			t.applyChange(change, hashes[index])
		}
	}
}

// prefetchEntries reads what findSlot will most likely read. The iterations of each
// loop are short and independent, so the processor overlaps their cache misses.
func (t *Table) prefetchEntries(hashes []uint32) {
	var slots [batchSize]slot
	for index, hash := range hashes {
		slots[index] = t.slots[hash&uint32(len(t.slots)-1)]
	}
	var sum byte
	for index, hash := range hashes {
		if found := slots[index]; found.hash == hash && found.entryNumber != 0 && t.entries[found.entryNumber-1].Key != "" {
			sum += t.entries[found.entryNumber-1].Key[0]
		}
	}
	runtime.KeepAlive(sum)
}

func (t *Table) applyChange(change Entry, hash uint32) {
	slotIndex := t.findSlot(change.Key, hash)
	switch number := t.slots[slotIndex].entryNumber; {
	case change.Value == nil && number == 0:
	case change.Value == nil:
		t.deleteEntry(slotIndex)
	case number != 0:
		t.size += len(change.Value) - len(t.entries[number-1].Value)
		t.entries[number-1] = change
	default:
		t.entries, t.size = append(t.entries, change), t.size+change.Size()
		t.slots[slotIndex] = slot{hash, uint32(len(t.entries))}
		t.sortedKeys.Add(change.Key)
	}
}

// deleteEntry moves the last entry into the gap.
func (t *Table) deleteEntry(slotIndex uint32) {
	number, lastIndex := t.slots[slotIndex].entryNumber, len(t.entries)-1
	deleted, last := t.entries[number-1], t.entries[lastIndex]
	t.slots[t.findSlot(last.Key, hashKey(last.Key))].entryNumber = number
	t.entries[number-1] = last
	t.entries, t.size = slices.Delete(t.entries, lastIndex, lastIndex+1), t.size-deleted.Size()
	t.freeSlot(slotIndex)
	t.sortedKeys.Delete(deleted.Key)
}

// freeSlot moves back each later slot whose probe sequence passes the freed one.
func (t *Table) freeSlot(freeIndex uint32) {
	mask := uint32(len(t.slots) - 1)
	for index := (freeIndex + 1) & mask; t.slots[index].entryNumber != 0; index = (index + 1) & mask {
		if probeLength := (index - t.slots[index].hash) & mask; probeLength >= (index-freeIndex)&mask {
			t.slots[freeIndex], freeIndex = t.slots[index], index
		}
	}
	t.slots[freeIndex] = slot{}
}

func (t *Table) reserveSlots(entryCount int) {
	if 2*entryCount <= len(t.slots) {
		return
	}
	previousSlots, slotCount := t.slots, max(len(t.slots), minSlotCount)
	for slotCount < 2*entryCount {
		slotCount *= 2
	}
	t.slots, t.entries = make([]slot, slotCount), slices.Grow(t.entries, slotCount/2-len(t.entries))
	mask := uint32(slotCount - 1)
	for _, moved := range previousSlots {
		if moved.entryNumber == 0 {
			continue
		}
		index := moved.hash & mask
		for t.slots[index].entryNumber != 0 {
			index = (index + 1) & mask
		}
		t.slots[index] = moved
	}
}

func (t *Table) getSortedKeys() *KeySet {
	if t.sortedKeys == nil {
		t.sortedKeys = new(KeySet)
		for _, entry := range t.entries {
			t.sortedKeys.Add(entry.Key)
		}
	}
	return t.sortedKeys
}

// ListKeys returns the keys that r selects, in its direction.
func (t *Table) ListKeys(r Range) []string { return t.getSortedKeys().AppendKeys(nil, r) }

// CountKeys returns the number of keys in r, whatever its Limit.
func (t *Table) CountKeys(r Range) int { return t.getSortedKeys().CountKeys(r) }
