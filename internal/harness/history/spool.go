package history

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"sync/atomic"
)

// chunkSize is the size from which the encoded records of a series move to the spool.
const chunkSize = 2 << 10

// Spool is a temporary file that holds the records of a run until they are checked. It is
// safe for concurrent use.
type Spool struct {
	file    *os.File
	size    atomic.Int64
	onError func(error)
}

// NewSpool creates a file in directory that ends with Close or with the process. After a
// call of onError, the history is incomplete.
func NewSpool(directory string, onError func(error)) (*Spool, error) {
	file, err := os.CreateTemp(directory, "history-")
	if err != nil {
		return nil, fmt.Errorf("create the history's temporary file: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Spool{file: file, onError: onError}, nil
}

// Close frees the file's space.
func (s *Spool) Close() error { return s.file.Close() }

type extent struct{ offset, size int64 }

func (s *Spool) writeChunk(chunk []byte) extent {
	size := int64(len(chunk))
	offset := s.size.Add(size) - size
	if _, err := s.file.WriteAt(chunk, offset); err != nil {
		s.onError(fmt.Errorf("write the history's temporary file: %w", err))
		return extent{}
	}
	return extent{offset, size}
}

func (s *Spool) readChunk(at extent) string {
	chunk := make([]byte, at.size)
	if _, err := s.file.ReadAt(chunk, at.offset); err != nil {
		s.onError(fmt.Errorf("read the history's temporary file: %w", err))
		return ""
	}
	return string(chunk)
}

// series is an append-only list of encoded records. It is not safe for concurrent use.
type series[T any, P interface {
	*T
	transcode(*codec)
}] struct {
	// spooled precedes tail.
	spooled []extent
	tail    codec
	count   int
}

// add keeps no reference to record. spool may be nil.
func (s *series[T, P]) add(spool *Spool, record P) {
	record.transcode(&s.tail)
	if s.count++; spool != nil && len(s.tail.output) >= chunkSize {
		s.spooled, s.tail.output = append(s.spooled, spool.writeChunk(s.tail.output)), s.tail.output[:0]
	}
}

// list yields the records that s has now, also concurrently with later calls of add.
func (s *series[T, P]) list(spool *Spool) iter.Seq[T] {
	spooled, tail := s.spooled, string(s.tail.output)
	return func(yield func(T) bool) {
		var record, zero T
		for index := range len(spooled) + 1 {
			decoder := codec{isDecoding: true, input: tail}
			if index < len(spooled) {
				decoder.input = spool.readChunk(spooled[index])
			}
			for ; decoder.input != ""; record = zero {
				if P(&record).transcode(&decoder); !yield(record) {
					return
				}
			}
		}
	}
}

func (s *series[T, P]) collect(spool *Spool) []T {
	return slices.AppendSeq(slices.Grow([]T(nil), s.count), s.list(spool))
}
