package wal

import "slices"

// An append rewrites the sector in which the previous record ends, and a power loss during that write can destroy the whole
// sector. So each sync also writes the content of its last sector to one of two slots at the start of the segment. The slots
// alternate, and the one that is not being written restores what was synced before.
//
// A slot has the form of a record whose position is the offset of the sector in the file. Its salt and its body
// are inverted, so that findRecords sees no record in it. The segments of node data 5 and earlier have no slots.
const (
	sectorSize = 4 << 10
	// slotSize has room for a header and a full sector.
	slotSize          = 2 * sectorSize
	slotCount         = 2
	firstRecordOffset = slotCount * slotSize
)

// encodeTailCopy returns the next slot and its offset. record is the segment's last, and ends at s.offset.
func (s *openSegment) encodeTailCopy(record []byte) (slot []byte, offset int64) {
	size := int((s.offset-1)%sectorSize + 1)
	if size <= len(record) {
		s.tail, record = s.tail[:0], record[len(record)-size:]
	}
	s.tail = append(s.tail, record...)
	s.slot = slices.Grow(s.slot[:0], slotSize)[:headerSize+size]
	s.slot[encodingOffset] = encodingPlain
	copyInverted(s.slot[headerSize:], s.tail)
	sealRecord(s.slot, ^s.salt, uint64(s.offset)-uint64(size))
	return s.slot, s.recordCount % slotCount * slotSize
}

// restoreTails copies the intact slots of content to their sectors. Appends change no earlier byte, so both slots are correct.
func restoreTails(content []byte, salt uint64) {
	for offset := 0; offset < min(firstRecordOffset, len(content)); offset += slotSize {
		if tail, _, isIntact := parseRecord(content[offset:], ^salt); isIntact && tail.Start < uint64(len(content)) {
			copyInverted(content[tail.Start:], tail.Payload)
		}
	}
}

func copyInverted(destination, source []byte) {
	for index := range min(len(destination), len(source)) {
		destination[index] = ^source[index]
	}
}
