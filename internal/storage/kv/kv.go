// Package kv defines the ordered key-value engine under a node's storage, and
// implements it in memory, for the simulator. Package pebblekv implements it on disk.
//
// Batches are atomic and totally ordered. A crash keeps a prefix of them that
// includes the last synced one. Engines and views are safe for concurrent use;
// batches are not. Keys that start with the byte 0 or 0xff are reserved.
package kv

import (
	"context"
	"encoding/binary"
	"errors"
)

// Keys whose first byte is at least MinTransientByte are transient: they should be
// short-lived and rarely read, and cost little to write. They are as durable as other
// keys, but a View must not be used for them, and a scan may see part of a concurrent
// batch. Those with the same first BucketPrefixSize bytes should be few, or be written
// in ascending order.
const (
	MinTransientByte = 0xf0
	BucketPrefixSize = 9
)

var (
	// ErrFailed marks an engine that accepts no more writes after a disk error.
	ErrFailed = errors.New("storage engine failed")
	// ErrClosed marks an operation on a closed engine or view.
	ErrClosed = errors.New("storage engine closed")
)

// Reader reads keys. Errors caused by damaged files wrap eventlog.ErrCorrupt.
type Reader interface {
	// Get returns a copy of the value of key.
	Get(key []byte) (value []byte, isFound bool, err error)
	// Scan calls visit for the keys in [start, end), in ascending order and from one
	// consistent state, until visit returns false or an error. The arguments of
	// visit are valid only during the call, and visit must not use the engine.
	Scan(start, end []byte, visit func(key, value []byte) (bool, error)) error
	// GetSorted calls visit, as Scan does, for each of keys that exists. They must be in ascending
	// order and not transient. It is much faster than Get for keys that are absent.
	GetSorted(keys [][]byte, visit func(index int, value []byte) error) error
	// GetLast returns a copy of the greatest key in [start, end) and its value, or a nil key.
	GetLast(start, end []byte) (key, value []byte, err error)
}

// View is an immutable state of an engine. It retains overwritten data until Close.
type View interface {
	Reader
	Close() error
}

// Engine is an ordered key-value store.
type Engine interface {
	View
	// NewView returns the current state.
	NewView() (View, error)
	// Write applies batch. If shouldSync, it and every earlier batch are durable on return.
	Write(batch *Batch, shouldSync bool) error
}

// BulkWriter is an Engine whose space is limited.
type BulkWriter interface {
	// PrepareBulkWrite precedes each batch of a large copy. It may wait for the engine to
	// free space. If too little is left, it returns an error, and the engine stays usable.
	PrepareBulkWrite() error
}

// PrepareBulkWrite does nothing unless engine is a BulkWriter.
func PrepareBulkWrite(engine Engine) error {
	if writer, isLimited := engine.(BulkWriter); isLimited {
		return writer.PrepareBulkWrite()
	}
	return nil
}

// Range is the keys in [Start, End).
type Range struct{ Start, End []byte }

// Eraser is an Engine whose files retain deleted data.
type Eraser interface {
	// Erase removes the data in ranges from all files. Each range must have just been deleted, and no open view may see its data.
	Erase(ctx context.Context, ranges []Range) error
}

// OperationKind identifies a write in a Batch.
type OperationKind uint8

// The values are stored in the write-ahead log.
const (
	OperationSet OperationKind = iota
	OperationDelete
	OperationDeleteRange
)

// operationHeaderSize covers an operation's kind, and the sizes of its key and of its value or range end.
const operationHeaderSize = 1 + 4 + 4

// Batch is a list of writes. The zero value is empty. Its methods copy their arguments.
type Batch struct {
	// data is the encoded operations, as the write-ahead log stores them.
	data []byte
}

// Set sets the value of key to the concatenation of valueParts.
func (b *Batch) Set(key []byte, valueParts ...[]byte) {
	b.AddOperation(OperationSet, key, valueParts...)
}

// Delete deletes key.
func (b *Batch) Delete(key []byte) { b.AddOperation(OperationDelete, key) }

// DeleteRange deletes the keys in [start, end).
func (b *Batch) DeleteRange(start, end []byte) { b.AddOperation(OperationDeleteRange, start, end) }

// IsEmpty reports whether b has no writes.
func (b *Batch) IsEmpty() bool { return len(b.data) == 0 }

// Reset empties b and keeps its memory.
func (b *Batch) Reset() { b.data = b.data[:0] }

// Bytes returns the encoded operations, for VisitOperations.
func (b *Batch) Bytes() []byte { return b.data }

// AddOperation adds an operation of any kind.
func (b *Batch) AddOperation(kind OperationKind, key []byte, valueParts ...[]byte) {
	valueSize := 0
	for _, part := range valueParts {
		valueSize += len(part)
	}
	b.data = binary.LittleEndian.AppendUint32(append(b.data, byte(kind)), uint32(len(key)))
	b.data = append(binary.LittleEndian.AppendUint32(b.data, uint32(valueSize)), key...)
	for _, part := range valueParts {
		b.data = append(b.data, part...)
	}
}

// VisitOperations decodes the data of one or more batches.
func VisitOperations(data []byte, visit func(kind OperationKind, key, value []byte)) {
	for len(data) > 0 {
		keyEnd := operationHeaderSize + int(binary.LittleEndian.Uint32(data[1:]))
		valueEnd := keyEnd + int(binary.LittleEndian.Uint32(data[5:]))
		visit(OperationKind(data[0]), data[operationHeaderSize:keyEnd], data[keyEnd:valueEnd])
		data = data[valueEnd:]
	}
}
