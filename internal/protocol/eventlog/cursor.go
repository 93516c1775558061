package eventlog

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// A token is the base64url of the version, the seq and the hash, followed by optional fields in the
// order of their tags. A tag determines its field's size, and a token with an unknown one is invalid.
// Tags are below 64, so the text of every token starts with that of the unsigned one.
const (
	CursorFormatVersion = 1
	cursorSize          = 17
	signatureTag        = 1
	signedCursorSize    = cursorSize + 1 + len(Signature{})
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

// AppendText appends the unsigned token of c. It never fails.
func (c Cursor) AppendText(text []byte) ([]byte, error) {
	return SignedCursor{Cursor: c}.AppendText(text)
}

// MarshalText returns the unsigned token of c.
func (c Cursor) MarshalText() ([]byte, error) { return c.AppendText(nil) }

// UnmarshalText is ParseCursor.
func (c *Cursor) UnmarshalText(text []byte) (err error) {
	*c, err = ParseCursor(string(text))
	return err
}

// String returns the unsigned token of c.
func (c Cursor) String() string { return SignedCursor{Cursor: c}.String() }

// ParseCursor returns the position of a token, without its signature.
func ParseCursor(token string) (Cursor, error) {
	signed, err := ParseSignedCursor(token)
	return signed.Cursor, err
}

// AppendBinary appends the bytes of the token of c. It never fails.
func (c SignedCursor) AppendBinary(data []byte) ([]byte, error) {
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(data, CursorFormatVersion), c.Seq), c.Hash)
	if c.IsSigned() {
		data = append(append(data, signatureTag), c.Signature[:]...)
	}
	return data, nil
}

// UnmarshalBinary is the inverse of AppendBinary.
func (c *SignedCursor) UnmarshalBinary(data []byte) error {
	isSigned := len(data) == signedCursorSize && data[cursorSize] == signatureTag
	if len(data) != cursorSize && !isSigned || data[0] != CursorFormatVersion {
		return ErrInvalid
	}
	*c = SignedCursor{Cursor: Cursor{Seq: binary.BigEndian.Uint64(data[1:]), Hash: binary.BigEndian.Uint64(data[9:])}}
	if isSigned {
		c.Signature = Signature(data[cursorSize+1:])
	}
	return nil
}

// AppendText appends the token of c. It never fails.
func (c SignedCursor) AppendText(text []byte) ([]byte, error) {
	data, _ := c.AppendBinary(make([]byte, 0, signedCursorSize))
	return base64.RawURLEncoding.AppendEncode(text, data), nil
}

// MarshalText returns the token of c.
func (c SignedCursor) MarshalText() ([]byte, error) { return c.AppendText(nil) }

// UnmarshalText is ParseSignedCursor.
func (c *SignedCursor) UnmarshalText(text []byte) (err error) {
	*c, err = ParseSignedCursor(string(text))
	return err
}

// String returns the token of c.
func (c SignedCursor) String() string {
	text, _ := c.MarshalText()
	return string(text)
}

// ParseSignedCursor parses a token, which may be unsigned. It does not verify the signature.
func ParseSignedCursor(token string) (signed SignedCursor, _ error) {
	if data, err := base64.RawURLEncoding.DecodeString(token); err != nil || signed.UnmarshalBinary(data) != nil {
		return SignedCursor{}, fmt.Errorf("cursor %.64q is not a version %d cursor token: %w", token, CursorFormatVersion, ErrInvalid)
	}
	return signed, nil
}
