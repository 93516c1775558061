package viewsnapshot

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"iter"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// MaxPartSize bounds the entries of a part, in bytes.
	MaxPartSize = 5 << 20

	meanPartSize = 1 << 20
	fullPartSize = 2 << 20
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
