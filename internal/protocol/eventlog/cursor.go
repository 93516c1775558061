package eventlog

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

const (
	CursorFormatVersion = 1
	cursorSize          = 17
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Cursor is a position in a store's confirmed log: after event Seq, in the
// history whose prefix has Hash.
type Cursor struct {
	Seq uint64
	// Hash holds the CRC-32C (high half) and the CRC-32 (low half) of the store ID
	// followed by records 1 to Seq. It detects damage and divergence, not forgery.
	Hash uint64
}

// StartCursor returns the position before the first event of a store.
func StartCursor(storeID string) Cursor { return Cursor{}.Advance([]byte(storeID), 0) }

// Advance returns the position after records, which holds eventCount records.
func (c Cursor) Advance(records []byte, eventCount int) Cursor {
	high := crc32.Update(uint32(c.Hash>>32), castagnoliTable, records)
	low := crc32.Update(uint32(c.Hash), crc32.IEEETable, records)
	return Cursor{Seq: c.Seq + uint64(eventCount), Hash: uint64(high)<<32 | uint64(low)}
}

// AppendText appends the opaque token of c. It never fails.
func (c Cursor) AppendText(text []byte) ([]byte, error) {
	data := [cursorSize]byte{CursorFormatVersion}
	binary.BigEndian.PutUint64(data[1:], c.Seq)
	binary.BigEndian.PutUint64(data[9:], c.Hash)
	return base64.RawURLEncoding.AppendEncode(text, data[:]), nil
}

// MarshalText returns the opaque token of c.
func (c Cursor) MarshalText() ([]byte, error) { return c.AppendText(nil) }

// UnmarshalText parses a token.
func (c *Cursor) UnmarshalText(text []byte) (err error) {
	*c, err = ParseCursor(string(text))
	return err
}

// String returns the opaque token of c.
func (c Cursor) String() string {
	text, _ := c.MarshalText()
	return string(text)
}

// ParseCursor parses the result of Cursor.String.
func ParseCursor(token string) (Cursor, error) {
	data, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || len(data) != cursorSize || data[0] != CursorFormatVersion {
		return Cursor{}, fmt.Errorf("cursor %.64q is not a version %d cursor token: %w", token, CursorFormatVersion, ErrInvalid)
	}
	return Cursor{Seq: binary.BigEndian.Uint64(data[1:]), Hash: binary.BigEndian.Uint64(data[9:])}, nil
}
