package auth

import (
	"context"
	"crypto"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// KeyStatus tells whether a key is still in the JWKS. Nil stands for a secret, which changes only with a restart.
type KeyStatus struct {
	// ctx ends with the withdrawal.
	ctx      context.Context
	withdraw context.CancelFunc
}

// IsWithdrawn reports whether the key has left the JWKS, which ends the rights of its tokens.
func (s *KeyStatus) IsWithdrawn() bool { return s != nil && s.ctx.Err() != nil }

// AfterWithdrawal is context.AfterFunc for the withdrawal of the key.
func (s *KeyStatus) AfterWithdrawal(action func()) (stop func() bool) {
	if s == nil {
		return func() bool { return true }
	}
	return context.AfterFunc(s.ctx, action)
}

// replaceKeys withdraws the current keys that keys lacks. Calls must be sequential.
func (s *keySet) replaceKeys(keys []publicKey) {
	remaining := slices.Clone(*s.keys.Load())
	for index, key := range keys {
		if knownIndex := slices.IndexFunc(remaining, key.isEqual); knownIndex >= 0 {
			keys[index].status = remaining[knownIndex].status
			remaining = slices.Delete(remaining, knownIndex, knownIndex+1)
		} else {
			keys[index].status = new(KeyStatus)
			keys[index].status.ctx, keys[index].status.withdraw = context.WithCancel(context.Background())
		}
	}
	s.keys.Store(&keys)
	for _, key := range remaining {
		key.status.withdraw()
	}
}

func (k publicKey) isEqual(other publicKey) bool {
	material, isComparable := k.key.(interface{ Equal(crypto.PublicKey) bool })
	return k.id == other.id && k.algorithm == other.algorithm && isComparable && material.Equal(other.key)
}

// findSigner returns the status of the one among candidates that has verified token.
func findSigner(token *jwt.Token, candidates []publicKey) *KeyStatus {
	signedText := token.Raw[:strings.LastIndexByte(token.Raw, '.')]
	for index, candidate := range candidates {
		if index == len(candidates)-1 || token.Method.Verify(signedText, token.Signature, candidate.key) == nil {
			return candidate.status
		}
	}
	return nil
}
