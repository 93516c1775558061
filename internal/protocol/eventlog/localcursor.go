package eventlog

import (
	"math"
	"strconv"
)

// A local cursor is a position among the events that a device with a subscription holds.

// localHashMarker is the high half of the hash of a local cursor. Even a storage that has never had topics recognizes it.
const localHashMarker = 0x746f7063

// IsLocalCursor reports whether cursor is local. It is also true for one in 2^32 other cursors.
func IsLocalCursor(cursor Cursor) bool { return cursor.Hash>>32 == localHashMarker }

// NewLocalCursor marks hash. The first position of a subscription has the hash of its masked start cursor.
func NewLocalCursor(seq, hash uint64) Cursor {
	return Cursor{Seq: seq, Hash: localHashMarker<<32 | hash&math.MaxUint32}
}

// HashEvent continues hash over a record and its topics.
func HashEvent(hash uint64, record []byte, topics []string) uint64 {
	cursor := Cursor{Hash: hash}.Advance(record, 0)
	for _, topic := range topics {
		cursor = cursor.Advance([]byte("\x00"+topic), 0)
	}
	return cursor.Hash
}

// AdvanceLocalCursor returns the position after the next held event. Its hash covers the record, the topics and the Seq.
func AdvanceLocalCursor(cursor Cursor, record *Record) Cursor {
	cursor.Hash = HashEvent(cursor.Hash, record.Bytes, record.Topics)
	return NewLocalCursor(record.Seq, cursor.Advance(strconv.AppendUint([]byte{0}, record.Seq, 10), 0).Hash)
}
