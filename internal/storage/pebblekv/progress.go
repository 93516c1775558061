package pebblekv

import (
	"encoding/binary"
	"fmt"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

var progressKey = []byte{0}

// progress relates Pebble's state to the write-ahead log. Every batch for Pebble stores
// it. Pebble reads a damaged manifest as one that a crash cut short, and then its
// progress names a part of the log that no longer exists.
type progress struct {
	// Pebble has every write up to releasedPosition, those of keys that are not transient
	// up to appliedPosition, and no later one.
	releasedPosition, appliedPosition uint64
}

func encodeProgress(p progress) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), p.releasedPosition), p.appliedPosition)
}

func readProgress(reader kv.Reader) (progress, error) {
	value, isFound, err := reader.Get(progressKey)
	if !isFound {
		return progress{}, err
	}
	if len(value) != 16 {
		return progress{}, fmt.Errorf("progress has %d bytes, expected 16: %w", len(value), eventlog.ErrCorrupt)
	}
	return progress{binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])}, nil
}
