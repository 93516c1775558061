package certificates

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/handshakehint"
	"github.com/wistera/lineal/internal/server/certificates/certificatetest"
)

func TestHintOpensOnlyUnderTheSamePrivateKey(t *testing.T) {
	authority := certificatetest.NewAuthority(t)
	newCipher := func(files certificatetest.Files) *HintCipher {
		certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
		require.NoError(t, err)
		return &HintCipher{GetCertificate: func() *tls.Certificate { return &certificate }}
	}
	files, storeHash := authority.Issue("node"), HashStoreID("store")
	issuer, peer, stranger := newCipher(files), newCipher(files), newCipher(authority.Issue("other"))
	hint := [handshakehint.Size]byte(issuer.SealHint(storeHash))
	require.NotEqual(t, hint[:], issuer.SealHint(storeHash), "an observer could link the devices of a store")

	opened, isValid := peer.OpenHint(hint)
	require.True(t, isValid)
	require.Equal(t, storeHash, opened)
	_, isValid = stranger.OpenHint(hint)
	require.False(t, isValid)
	hint[0]++
	_, isValid = peer.OpenHint(hint)
	require.False(t, isValid)
}
