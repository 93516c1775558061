package certificates

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/handshakehint"
)

// A hint is one AES block: the store's hash, then random bytes up to hintCheckOffset, and zeros.
const storeHashSize, hintCheckOffset = 6, 12

const storeHashMask = 1<<(8*storeHashSize) - 1

// HashStoreID returns the name of a store in a hint. A collision only changes the order of handshakes.
func HashStoreID(storeID string) uint64 { return xxh3.HashString(storeID) & storeHashMask }

// HintCipher seals and opens the hints of package handshakehint. Like those of the session tickets,
// its key follows from the certificate's private key. It is safe for concurrent use.
type HintCipher struct {
	// GetCertificate returns the same pointer until the certificate changes, or nil.
	GetCertificate func() *tls.Certificate

	key atomic.Pointer[hintKey]
}

type hintKey struct {
	certificate *tls.Certificate
	// block is nil if the certificate has no key that can be read.
	block cipher.Block
}

func (c *HintCipher) getBlock() cipher.Block {
	certificate, key := c.GetCertificate(), c.key.Load()
	if certificate == nil {
		return nil
	}
	if key == nil || key.certificate != certificate {
		key = &hintKey{certificate: certificate}
		if secret, err := deriveKey(certificate, "lineal handshake hint key"); err == nil {
			key.block, _ = aes.NewCipher(secret[:]) // The size is valid.
		}
		c.key.Store(key)
	}
	return key.block
}

// SealHint returns a new hint, or nil without a key.
func (c *HintCipher) SealHint(storeHash uint64) []byte {
	block := c.getBlock()
	if block == nil {
		return nil
	}
	hint := make([]byte, handshakehint.Size)
	binary.LittleEndian.PutUint64(hint, storeHash)
	_, _ = rand.Read(hint[storeHashSize:hintCheckOffset]) // It never returns an error.
	block.Encrypt(hint, hint)
	return hint
}

// OpenHint accepts only a result of SealHint with the same private key.
func (c *HintCipher) OpenHint(hint [handshakehint.Size]byte) (storeHash uint64, isValid bool) {
	block := c.getBlock()
	if block == nil {
		return 0, false
	}
	block.Decrypt(hint[:], hint[:])
	return binary.LittleEndian.Uint64(hint[:]) & storeHashMask, binary.LittleEndian.Uint32(hint[hintCheckOffset:]) == 0
}
