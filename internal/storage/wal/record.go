package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// A record is its segment's salt (8 bytes), a CRC-32C of the rest (4), the position of
// its payload (8), the size of its body (4), an encoding (1) and the body. Numbers are little-endian.
const (
	checksumOffset = 8
	positionOffset = 12
	sizeOffset     = 20
	encodingOffset = 24
	headerSize     = 25
)

const (
	encodingPlain = iota
	encodingSnappy
)

// minCompressedSize is the payload from which the time to write it exceeds that to compress it.
const minCompressedSize = 16 << 10

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Record is the data of one or more appends, which a crash keeps or loses together.
type Record struct {
	// Start is the position of the first byte of Payload.
	Start   uint64
	Payload []byte
}

// End returns the position after the last byte of the payload.
func (r Record) End() uint64 { return r.Start + uint64(len(r.Payload)) }

// compressRecord returns plain, which is room for a header and a payload, with a compressed body in buffer.
func compressRecord(buffer, plain []byte) []byte {
	payload := plain[headerSize:]
	buffer = slices.Grow(buffer[:0], headerSize+s2.MaxEncodedLen(len(payload)))
	buffer = buffer[:headerSize+len(s2.EncodeSnappy(buffer[headerSize:cap(buffer)], payload))]
	buffer[encodingOffset] = encodingSnappy
	return buffer
}

// sealRecord writes the header of encoded, whose encoding and body are in place.
func sealRecord(encoded []byte, salt, start uint64) {
	binary.LittleEndian.PutUint64(encoded, salt)
	binary.LittleEndian.PutUint64(encoded[positionOffset:], start)
	binary.LittleEndian.PutUint32(encoded[sizeOffset:], uint32(len(encoded)-headerSize))
	binary.LittleEndian.PutUint32(encoded[checksumOffset:], crc32.Checksum(encoded[positionOffset:], castagnoliTable))
}

// parseRecord returns the record at the start of content, with its encoded body as the payload.
func parseRecord(content []byte, salt uint64) (record Record, encoding byte, isIntact bool) {
	if len(content) < headerSize || binary.LittleEndian.Uint64(content) != salt {
		return Record{}, 0, false
	}
	size := headerSize + int(binary.LittleEndian.Uint32(content[sizeOffset:]))
	if size > len(content) || binary.LittleEndian.Uint32(content[checksumOffset:]) != crc32.Checksum(content[positionOffset:size], castagnoliTable) {
		return Record{}, 0, false
	}
	return Record{binary.LittleEndian.Uint64(content[positionOffset:]), content[headerSize:size:size]}, content[encodingOffset], true
}

// findRecords returns every intact record in the content of a segment, also those after
// damage. The salt excludes the records of the file's earlier use, and any that a payload imitates.
func findRecords(content []byte, salt uint64) (records []Record, err error) {
	marker := binary.LittleEndian.AppendUint64(nil, salt)
	restoreTails(content, salt)
	for {
		offset := bytes.Index(content, marker)
		if offset < 0 {
			return records, nil
		}
		record, encoding, isIntact := parseRecord(content[offset:], salt)
		if !isIntact {
			content = content[offset+1:]
			continue
		}
		content = content[offset+headerSize+len(record.Payload):]
		if encoding == encodingSnappy {
			if record.Payload, err = s2.Decode(nil, record.Payload); err != nil {
				return nil, fmt.Errorf("decompress the record at position %d (%w): %w", record.Start, err, eventlog.ErrCorrupt)
			}
		}
		records = append(records, record)
	}
}
