package structure

import (
	"bytes"
	"hash/maphash"
	"math/bits"
)

// table is an append-only list of byte strings.
type table struct {
	data []byte
	// offsets holds the start of each entry, and the end of the last.
	offsets []uint32
}

func (t *table) reset() { t.data, t.offsets = t.data[:0], append(t.offsets[:0], 0) }

func (t *table) getCount() int { return len(t.offsets) - 1 }

func (t *table) get(index int) []byte { return t.data[t.offsets[index]:t.offsets[index+1]] }

func (t *table) hasCapacity(size int, l limit) bool {
	return t.getCount() < l.entryCount && len(t.data)+size <= l.size
}

// add returns the index of the new entry, or -1 if it would exceed l.
func (t *table) add(entry []byte, l limit) int {
	if !t.hasCapacity(len(entry), l) {
		return -1
	}
	t.data = append(reserve(t.data, len(entry)), entry...)
	t.offsets = append(reserve(t.offsets, 1), uint32(len(t.data)))
	return t.getCount() - 1
}

// reserve doubles a full slice. With append alone, a table of megabytes would be copied four times over.
func reserve[T any](items []T, count int) []T {
	if len(items)+count <= cap(items) {
		return items
	}
	return append(make([]T, 0, 1<<bits.Len(uint(len(items)+count-1))), items...)
}

const (
	minSlotCount = 64
	// A slot holds an entry's index plus 1 in these bits, and part of its hash in the others.
	slotIndexMask = 1<<17 - 1
)

// hashSeed is random, so that no input can force collisions. It does not affect the output.
var hashSeed = maphash.MakeSeed()

func computeHash(entry []byte) uint32 { return uint32(maphash.Bytes(hashSeed, entry)) }

// hashIndex finds the entries of a table. Unlike a map, it allocates nothing for an
// entry and holds no pointers for the garbage collector to scan.
type hashIndex struct {
	slots     []uint32
	usedCount int
}

func (h *hashIndex) reset() {
	// The next use is likely to need as many slots as the last, and clearing more is wasted.
	slotCount := max(len(h.slots), minSlotCount)
	for slotCount > minSlotCount && slotCount > 8*h.usedCount {
		slotCount /= 2
	}
	h.slots, h.usedCount = append(h.slots[:0], make([]uint32, slotCount)...), 0
}

// find returns the index of entry in t, or -1.
func (h *hashIndex) find(t *table, entry []byte, hash uint32) int {
	mask := uint32(len(h.slots) - 1)
	for position := hash & mask; h.slots[position] != 0; position = (position + 1) & mask {
		slot := h.slots[position]
		if index := int(slot&slotIndexMask) - 1; (slot^hash)&^slotIndexMask == 0 && bytes.Equal(t.get(index), entry) {
			return index
		}
	}
	return -1
}

// insert registers entry index of t, unless index is -1.
func (h *hashIndex) insert(t *table, index int, hash uint32) {
	if index < 0 {
		return
	}
	if h.usedCount++; 2*h.usedCount > len(h.slots) {
		previousSlots := h.slots
		h.slots = make([]uint32, 2*len(previousSlots))
		for _, slot := range previousSlots {
			if movedIndex := int(slot&slotIndexMask) - 1; movedIndex >= 0 {
				h.fillSlot(movedIndex, computeHash(t.get(movedIndex)))
			}
		}
	}
	h.fillSlot(index, hash)
}

func (h *hashIndex) fillSlot(index int, hash uint32) {
	mask := uint32(len(h.slots) - 1)
	position := hash & mask
	for h.slots[position] != 0 {
		position = (position + 1) & mask
	}
	h.slots[position] = hash&^slotIndexMask | uint32(index+1)
}
