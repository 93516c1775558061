package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// A record is its segment's salt (8 bytes), a CRC-32C of the rest (4), the position of
// its payload (8), the payload's size (4) and the payload. Numbers are little-endian.
const (
	checksumOffset = 8
	positionOffset = 12
	sizeOffset     = 20
	headerSize     = 24
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Record is the data of one or more appends, which a crash keeps or loses together.
type Record struct {
	// Start is the position of the first byte of Payload.
	Start   uint64
	Payload []byte
}

// End returns the position after the last byte of the payload.
func (r Record) End() uint64 { return r.Start + uint64(len(r.Payload)) }

// sealRecord writes the header of encoded, whose payload is in place.
func sealRecord(encoded []byte, salt, start uint64) {
	binary.LittleEndian.PutUint64(encoded, salt)
	binary.LittleEndian.PutUint64(encoded[positionOffset:], start)
	binary.LittleEndian.PutUint32(encoded[sizeOffset:], uint32(len(encoded)-headerSize))
	binary.LittleEndian.PutUint32(encoded[checksumOffset:], crc32.Checksum(encoded[positionOffset:], castagnoliTable))
}

// findRecords returns every intact record in the content of a segment, also those after
// damage. The salt excludes the records of the file's earlier use, and any that a payload imitates.
func findRecords(content []byte, salt uint64) (records []Record) {
	marker := binary.LittleEndian.AppendUint64(nil, salt)
	for {
		offset := bytes.Index(content, marker)
		if offset < 0 || len(content)-offset < headerSize {
			return records
		}
		content = content[offset:]
		size := headerSize + int(binary.LittleEndian.Uint32(content[sizeOffset:]))
		if size > len(content) || binary.LittleEndian.Uint32(content[checksumOffset:]) != crc32.Checksum(content[positionOffset:size], castagnoliTable) {
			content = content[1:]
			continue
		}
		records = append(records, Record{binary.LittleEndian.Uint64(content[positionOffset:]), content[headerSize:size:size]})
		content = content[size:]
	}
}
