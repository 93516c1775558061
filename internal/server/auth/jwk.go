package auth

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/MicahParks/jwkset"
)

// publicKey is a key of a JWKS. id and algorithm may be empty.
type publicKey struct {
	id, algorithm string
	key           crypto.PublicKey
	status        *KeyStatus
}

// parseKeySet returns the keys that can verify a signature, and the reasons why it
// skipped others, as RFC 7517, section 5 recommends. keys is nil only if content is no JWKS.
func parseKeySet(content []byte) (keys []publicKey, problems error) {
	var set struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := json.Unmarshal(bytes.TrimPrefix(content, []byte("\uFEFF")), &set); err != nil {
		return nil, err
	} else if set.Keys == nil {
		return nil, errors.New(`response has no array "keys"`)
	}
	keys = []publicKey{}
	for index, encoded := range set.Keys {
		if key, err := parseKey(encoded); err != nil {
			problems = errors.Join(problems, fmt.Errorf("key at index %d: %w", index, err))
		} else if key != nil {
			keys = append(keys, *key)
		}
	}
	return keys, problems
}

// parseKey returns nil for an encryption key. It reads only the members that verification
// needs, because providers deviate from the RFC in others, such as "x5t".
func parseKey(encoded []byte) (*publicKey, error) {
	var members struct {
		KTY                       jwkset.KTY
		CRV                       jwkset.CRV
		KID, ALG, Use, X, Y, N, E string
	}
	if err := json.Unmarshal(encoded, &members); err != nil || members.Use == "enc" {
		return nil, err
	}
	material := jwkset.JWKMarshal{KTY: members.KTY, CRV: members.CRV, X: members.X, Y: members.Y, N: members.N, E: members.E}
	parsed, err := jwkset.NewJWKFromMarshal(material, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
	if err != nil {
		return nil, err
	}
	switch key := parsed.Key().(type) {
	case *rsa.PublicKey, *ecdsa.PublicKey, ed25519.PublicKey:
		return &publicKey{id: members.KID, algorithm: members.ALG, key: key}, nil
	default:
		return nil, fmt.Errorf("kty %q with crv %q cannot verify signatures", members.KTY, members.CRV)
	}
}
