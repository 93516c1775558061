package eventlog

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// EpochKey is the random secret of one epoch of a partition's history. A restore or an
// accepted loss replaces it, so a valid signature shows that a position is from the current epoch.
type EpochKey [16]byte

// Signature authenticates a position of one store in one epoch. The zero value means that there is none.
type Signature [12]byte

// SignedCursor is the content of a cursor token.
type SignedCursor struct {
	Cursor
	Signature Signature
}

// Signer signs the positions of one store. A nil Signer leaves them unsigned. It is not safe for concurrent use.
type Signer struct {
	cipher cipher.Block
	buffer [aes.BlockSize]byte
}

// NewSigner derives the key of a store, so that a signature is invalid in any other.
func NewSigner(key EpochKey, storeID string) *Signer {
	derivation := hmac.New(sha256.New, key[:])
	derivation.Write([]byte(storeID))
	block, _ := aes.NewCipher(derivation.Sum(nil)[:len(key)]) // It fails only for another key size.
	return &Signer{cipher: block}
}

// Sign returns cursor, which must be in the store's confirmed log, with its signature.
func (s *Signer) Sign(cursor Cursor) SignedCursor {
	if s == nil {
		return SignedCursor{Cursor: cursor}
	}
	// A position is exactly one block, and a block cipher is a MAC for messages of that size.
	binary.BigEndian.PutUint64(s.buffer[:], cursor.Seq)
	binary.BigEndian.PutUint64(s.buffer[8:], cursor.Hash)
	s.cipher.Encrypt(s.buffer[:], s.buffer[:])
	return SignedCursor{cursor, Signature(s.buffer[:])}
}

// HasSigned reports whether signed is a result of Sign.
func (s *Signer) HasSigned(signed SignedCursor) bool {
	expected := s.Sign(signed.Cursor)
	return signed.IsSigned() && hmac.Equal(expected.Signature[:], signed.Signature[:])
}

// IsSigned reports whether c has a signature, which may be invalid.
func (c SignedCursor) IsSigned() bool { return c.Signature != Signature{} }
