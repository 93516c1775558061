package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"

	"github.com/klauspost/compress/zstd"
)

const (
	formatName    = "lineal-history"
	formatVersion = 2
	// oldestFormatVersion lacks only the fields for atomic commits and snapshots.
	oldestFormatVersion = 1
)

var zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

// A history file holds JSON values: a header, then Stores by ascending ID. The
// order lets ReadFiles merge any number of files with one store in memory.
type header struct {
	Format     string          `json:"format"`
	Version    int             `json:"version"`
	Attachment json.RawMessage `json:"attachment,omitempty"`
}

// WriteFile writes the history to path, compressed with zstd.
func (r *Recorder) WriteFile(path string) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(compressor)
	err = encoder.Encode(header{formatName, formatVersion, r.Attachment})
	for store, snapshotErr := range r.Stores() {
		if err = errors.Join(err, snapshotErr); err == nil {
			for index := range store.Actors {
				store.Actors[index].Steps = slices.Collect(store.Actors[index].ListSteps)
			}
			err = encoder.Encode(store)
		}
	}
	if err = errors.Join(err, compressor.Close()); err != nil {
		return fmt.Errorf("write history %s: %w", path, err)
	}
	return nil
}

// ReadFiles yields the stores of history files, compressed or not, by ascending
// ID. Records of one store from several files are merged. It stops at the first error.
func ReadFiles(paths ...string) iter.Seq2[*Store, error] {
	return func(yield func(*Store, error) bool) {
		var readers []*fileReader
		for _, path := range paths {
			reader := &fileReader{path: path}
			defer reader.close()
			if err := reader.open(); err != nil {
				yield(nil, fmt.Errorf("read history %s: %w", path, err))
				return
			}
			readers = append(readers, reader)
		}
		for {
			store, err := mergeNextStore(readers)
			if (store == nil && err == nil) || !yield(store, err) || err != nil {
				return
			}
		}
	}
}

// ReadAttachment returns the Recorder.Attachment of a history file.
func ReadAttachment(path string) (json.RawMessage, error) {
	reader := &fileReader{path: path}
	defer reader.close()
	if err := reader.open(); err != nil {
		return nil, fmt.Errorf("read history %s: %w", path, err)
	}
	return reader.attachment, nil
}

// mergeNextStore returns nil after the last store.
func mergeNextStore(readers []*fileReader) (*Store, error) {
	var merged *Store
	for _, reader := range readers {
		if reader.next != nil && (merged == nil || reader.next.ID < merged.ID) {
			merged = &Store{ID: reader.next.ID}
		}
	}
	for _, reader := range readers {
		for reader.next != nil && reader.next.ID == merged.ID {
			if err := errors.Join(merged.merge(reader.next), reader.advance()); err != nil {
				return nil, fmt.Errorf("read history %s: %w", reader.path, err)
			}
		}
	}
	return merged, nil
}

func (s *Store) merge(other *Store) error {
	switch {
	case s.Preload.EventCount == 0:
		s.Preload = other.Preload
	case other.Preload.EventCount != 0 && other.Preload.Digest != s.Preload.Digest:
		return fmt.Errorf("store %q has preload digest %x, but %x in an earlier file", s.ID, other.Preload.Digest, s.Preload.Digest)
	}
	s.Actors, s.Logs = append(s.Actors, other.Actors...), append(s.Logs, other.Logs...)
	return nil
}

type fileReader struct {
	path         string
	file         *os.File
	decompressor *zstd.Decoder
	decoder      *json.Decoder
	attachment   json.RawMessage
	// next is nil at the end of the file.
	next *Store
}

func (f *fileReader) open() (err error) {
	if f.file, err = os.Open(f.path); err != nil {
		return err
	}
	buffered := bufio.NewReader(f.file)
	var source io.Reader = buffered
	if magic, _ := buffered.Peek(len(zstdMagic)); bytes.Equal(magic, zstdMagic) {
		if f.decompressor, err = zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1)); err != nil {
			return err
		}
		source = f.decompressor
	}
	f.decoder = json.NewDecoder(source)
	var actual header
	if err := f.decoder.Decode(&actual); err != nil {
		return fmt.Errorf("header: %w", err)
	}
	if actual.Format != formatName || actual.Version < oldestFormatVersion || actual.Version > formatVersion {
		return fmt.Errorf("format is %q version %d, expected %q version %d to %d", actual.Format, actual.Version, formatName, oldestFormatVersion, formatVersion)
	}
	f.attachment = actual.Attachment
	f.decoder.DisallowUnknownFields()
	return f.advance()
}

func (f *fileReader) advance() error {
	previous, store := f.next, new(Store)
	f.next = nil
	switch err := f.decoder.Decode(store); {
	case errors.Is(err, io.EOF):
		return nil
	case err != nil:
		return err
	case previous != nil && store.ID < previous.ID:
		return fmt.Errorf("store %q follows store %q, expected ascending order", store.ID, previous.ID)
	}
	f.next = store
	return nil
}

func (f *fileReader) close() {
	if f.decompressor != nil {
		f.decompressor.Close()
	}
	if f.file != nil {
		f.file.Close()
	}
}
