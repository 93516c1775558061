package storage

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

const (
	checksumSize = 4
	// maxPointDeleteCount is the most keys that are deleted one by one. A range
	// deletion slows every read of its memtable, so it must replace many keys.
	maxPointDeleteCount = 64
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// batch adds checksums to the values of a kv.Batch.
type batch struct {
	kv.Batch
	// The following are working memory, which saves allocations.
	checksum    [checksumSize]byte
	key, header [maxCommitHeaderSize]byte
	// written, if set, gets a copy of each value.
	written map[string][]byte
}

var batchPool = sync.Pool{New: func() any { return new(batch) }}

func acquireBatch() *batch { return batchPool.Get().(*batch) }

func (b *batch) release() {
	b.Reset()
	batchPool.Put(b)
}

func (b *batch) set(key, value []byte) { b.setWithHeader(key, nil, value) }

func (b *batch) setWithHeader(key, header, body []byte) {
	binary.LittleEndian.PutUint32(b.checksum[:], computeChecksum(key, header, body))
	b.Set(key, header, body, b.checksum[:])
	if b.written != nil {
		b.written[string(key)] = slices.Concat(header, body, b.checksum[:])
	}
}

func (b *batch) deletePrefix(prefix []byte) { b.DeleteRange(prefix, prefixEnd(prefix)) }

func computeChecksum(parts ...[]byte) (checksum uint32) {
	for _, part := range parts {
		checksum = crc32.Update(checksum, castagnoliTable, part)
	}
	return checksum
}

func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, computeChecksum(data))
}

// cutChecksum returns data without its trailing checksum, which also covers key.
func cutChecksum(key, data []byte) (payload []byte, isValid bool) {
	size := len(data) - checksumSize
	if size < 0 || binary.LittleEndian.Uint32(data[size:]) != computeChecksum(key, data[:size]) {
		return nil, false
	}
	return data[:size:size], true
}

func verifyValue(key, value []byte) ([]byte, error) {
	payload, isValid := cutChecksum(key, value)
	if !isValid {
		return nil, fmt.Errorf("value of key %q (%d bytes) has a wrong checksum: %w", key, len(value), eventlog.ErrCorrupt)
	}
	return payload, nil
}

// readValue returns the verified value of key. It is nil only if key is absent.
func readValue(reader kv.Reader, key []byte) ([]byte, error) {
	value, isFound, err := reader.Get(key)
	if err != nil {
		return nil, fmt.Errorf("read key %q: %w", key, err)
	}
	if !isFound {
		return nil, nil
	}
	return verifyValue(key, value)
}

// scanValues is kv.Reader.Scan with verified values.
func scanValues(reader kv.Reader, start, end []byte, visit func(key, value []byte) (bool, error)) error {
	return reader.Scan(start, end, func(key, value []byte) (bool, error) {
		payload, err := verifyValue(key, value)
		if err != nil {
			return false, err
		}
		return visit(key, payload)
	})
}

func appendUints(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = binary.AppendUvarint(data, value)
	}
	return data
}

func appendBytes[T string | []byte](data []byte, value T) []byte {
	return append(binary.AppendUvarint(data, uint64(len(value))), value...)
}

func appendCursor(data []byte, cursor eventlog.Cursor) []byte {
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint(data, cursor.Seq), cursor.Hash)
}

// encodeFlags returns a set whose bit i is flags[i].
func encodeFlags(flags ...bool) (set uint64) {
	for index, flag := range flags {
		if flag {
			set |= 1 << index
		}
	}
	return set
}

// decoder reads the results of the append functions without copying. After
// malformed input it returns zero values, and finish returns an error.
type decoder struct {
	data        []byte
	isMalformed bool
}

func (d *decoder) fail() { d.data, d.isMalformed = nil, true }

func (d *decoder) readUint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.data = d.data[size:]
	return value
}

// readCount reads the length of a list whose elements have at least minSize bytes each.
func (d *decoder) readCount(minSize int) int {
	count := d.readUint()
	if count > uint64(len(d.data)/minSize) {
		d.fail()
		return 0
	}
	return int(count)
}

func (d *decoder) readBytes() []byte {
	size := d.readCount(1)
	value := d.data[:size:size]
	d.data = d.data[size:]
	return value
}

func (d *decoder) readRest() (rest []byte) {
	rest, d.data = d.data, nil
	return rest
}

func (d *decoder) readCursor() eventlog.Cursor {
	cursor := eventlog.Cursor{Seq: d.readUint()}
	if len(d.data) < 8 {
		d.fail()
		return cursor
	}
	cursor.Hash, d.data = binary.LittleEndian.Uint64(d.data), d.data[8:]
	return cursor
}

func (d *decoder) readFlags(flags ...*bool) {
	set := d.readUint()
	for index, flag := range flags {
		*flag = set&(1<<index) != 0
	}
}

// finish checks that the input, which the error calls subject, was well-formed and is consumed.
func (d *decoder) finish(subject string) error {
	if d.isMalformed || len(d.data) > 0 {
		return fmt.Errorf("%s is malformed: %w", subject, eventlog.ErrCorrupt)
	}
	return nil
}
