package peer

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/server/certificates"
	"github.com/wistera/lineal/internal/server/certificates/certificatetest"
)

func TestRemovedAuthorityEndsOpenConnections(t *testing.T) {
	t.Parallel()
	var endpoints [2]*endpoint
	var authorityFiles [2]string
	var authorityPEMs [2][]byte
	authorities := [2]*certificatetest.Authority{certificatetest.NewAuthority(t), certificatetest.NewAuthority(t)}
	for index, authority := range authorities {
		content, err := os.ReadFile(authority.Certificate)
		require.NoError(t, err)
		authorityPEMs[index], authorityFiles[index] = content, filepath.Join(t.TempDir(), "ca.pem")
	}
	for index, authority := range authorities {
		require.NoError(t, os.WriteFile(authorityFiles[index], slices.Concat(authorityPEMs[:]...), 0o600))
		files := authority.Issue(certificates.PeerName)
		config, err := certificates.NewPeerConfig(files.Certificate, files.Key, authorityFiles[index], slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		endpoints[index] = startEndpoint(t, uint64(index+1), config)
	}
	for index, sender := range endpoints {
		receiver := endpoints[1-index]
		sender.peerAddress.Store(receiver.address)
		require.True(t, sender.Send(uint64(2-index), ClassLive, rawMessage("message")))
		receive(t, receiver.received[ClassLive])
	}
	require.EqualValues(t, 2, endpoints[0].Counters.OpenConnections.Load())

	require.NoError(t, os.WriteFile(authorityFiles[0], authorityPEMs[0], 0o600))
	require.Eventually(t, func() bool { return endpoints[0].Counters.OpenConnections.Load() == 0 }, idleTimeout/2, 10*time.Millisecond)
}
