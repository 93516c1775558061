package eventlog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheUnchangedTokenIsSigned(t *testing.T) {
	signer := NewSigner(EpochKey{1}, "crew")
	signed := signer.Sign(Cursor{Seq: 3, Hash: 7})
	token := signed.String()
	require.Equal(t, "AQAAAAAAAAADAAAAAAAAAAcBu8fzX3JeB2-bVBRp", token, "saved cursors must stay valid")
	require.True(t, strings.HasPrefix(token, signed.Cursor.String()))
	parsed, err := ParseSignedCursor(token)
	require.NoError(t, err)
	require.True(t, signer.HasSigned(parsed))
	for _, other := range []*Signer{nil, NewSigner(EpochKey{2}, "crew"), NewSigner(EpochKey{1}, "depot")} {
		require.False(t, other.HasSigned(parsed))
	}
	for index := range token {
		for _, changed := range []string{token[:index], token[:index] + string(token[index]^1) + token[index+1:]} {
			parsed, _ := ParseSignedCursor(changed)
			require.False(t, signer.HasSigned(parsed), changed)
		}
	}
}

func BenchmarkCursorToken(b *testing.B) {
	for name, signer := range map[string]*Signer{"unsigned": nil, "signed": NewSigner(EpochKey{1}, "crew")} {
		b.Run(name, func(b *testing.B) {
			var text []byte
			for seq := uint64(0); b.Loop(); seq++ {
				text, _ = signer.Sign(Cursor{Seq: seq}).AppendText(text[:0])
			}
		})
	}
}

func BenchmarkNewSigner(b *testing.B) {
	for b.Loop() {
		NewSigner(EpochKey{1}, "crew")
	}
}
