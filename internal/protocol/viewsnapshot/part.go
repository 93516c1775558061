// Package viewsnapshot defines the format of a snapshot of a view; see docs/snapshot-format.md.
package viewsnapshot

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"io"
	"iter"

	"github.com/klauspost/compress/gzip"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// MaxPartSize bounds the entries of a part, and MaxCompressedSize their gzip data, in bytes.
	MaxPartSize       = 4 << 20
	MaxCompressedSize = MaxPartSize + MaxPartSize/256

	meanPartSize = 256 << 10
	fullPartSize = 1 << 20
)

// PartID is the SHA-256 of a Part.
type PartID [sha256.Size]byte

func (id PartID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id PartID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *PartID) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(id) {
		return fmt.Errorf("part ID %.80q is not %d hexadecimal digits: %w", text, 2*len(id), eventlog.ErrInvalid)
	}
	*id = PartID(decoded)
	return nil
}

// Part holds encoded entries.
type Part []byte

// SplitEntries returns the parts of entries, which are sorted by key. The caller owns each.
// An entry of 3 MiB or more may give a part above MaxPartSize, which no node accepts.
func SplitEntries(entries iter.Seq2[string, []byte]) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		var part Part
		for key, value := range entries {
			start := len(part)
			part = append(binary.AppendUvarint(part, uint64(len(key))), key...)
			hash := crc32.ChecksumIEEE(part[len(part)-len(key):])
			part = append(binary.AppendUvarint(part, uint64(len(value))), value...)
			if len(part) >= fullPartSize || uint64(hash) < uint64(len(part)-start)*(1<<32/meanPartSize) {
				if !yield(part) {
					return
				}
				part = make(Part, 0, meanPartSize)
			}
		}
		if len(part) > 0 {
			yield(part)
		}
	}
}

// ComputeID hashes p.
func (p Part) ComputeID() PartID { return sha256.Sum256(p) }

// Compress returns p as it is stored and sent.
func (p Part) Compress() []byte {
	var data bytes.Buffer
	// A part is compressed once and downloaded many times. The level is valid.
	writer, _ := gzip.NewWriterLevel(&data, gzip.BestCompression)
	_, _ = writer.Write(p) // A bytes.Buffer accepts every write.
	_ = writer.Close()
	return data.Bytes()
}

// DecompressPart returns the part that data holds, if that has the given id.
func DecompressPart(id PartID, data []byte) (Part, error) {
	var plain bytes.Buffer
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		// A gzip member ends with its plain size.
		plain.Grow(int(min(binary.LittleEndian.Uint32(data[len(data)-4:]), MaxPartSize)) + bytes.MinRead)
		_, err = plain.ReadFrom(io.LimitReader(reader, MaxPartSize+1))
	}
	part := Part(plain.Bytes())
	switch {
	case err != nil:
		return nil, fmt.Errorf("decompress part %s (%w): %w", id, err, eventlog.ErrInvalid)
	case len(part) > MaxPartSize:
		return nil, fmt.Errorf("part %s has more than %d bytes of entries: %w", id, MaxPartSize, eventlog.ErrTooLarge)
	case part.ComputeID() != id:
		return nil, fmt.Errorf("part %s has the SHA-256 %s: %w", id, part.ComputeID(), eventlog.ErrInvalid)
	}
	return part, nil
}

// VisitEntries passes slices of p to visit.
func (p Part) VisitEntries(visit func(key, value []byte)) error {
	for rest := []byte(p); len(rest) > 0; {
		var fields [2][]byte
		for index := range fields {
			size, start := binary.Uvarint(rest)
			if start <= 0 || size > uint64(len(rest)-start) {
				return fmt.Errorf("part has a malformed entry at offset %d: %w", len(p)-len(rest), eventlog.ErrInvalid)
			}
			end := start + int(size)
			fields[index], rest = rest[start:end:end], rest[end:]
		}
		visit(fields[0], fields[1])
	}
	return nil
}
