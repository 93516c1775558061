package peer

import (
	"crypto/tls"
	"errors"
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

func TestChangeOfTheAuthorityLosesNoMessage(t *testing.T) {
	t.Parallel()
	oldAuthority, newAuthority := certificatetest.NewAuthority(t), certificatetest.NewAuthority(t)
	oldPEM, oldErr := os.ReadFile(oldAuthority.Certificate)
	newPEM, newErr := os.ReadFile(newAuthority.Certificate)
	require.NoError(t, errors.Join(oldErr, newErr))
	for changedIndex, role := range []string{"sender", "receiver"} {
		var endpoints [2]*endpoint
		var authorityFiles [2]string
		var configs [2]*tls.Config
		var files [2]certificatetest.Files
		for index := range endpoints {
			authorityFiles[index], files[index] = filepath.Join(t.TempDir(), "ca.pem"), oldAuthority.Issue(certificates.PeerName)
			require.NoError(t, os.WriteFile(authorityFiles[index], slices.Concat(oldPEM, newPEM), 0o600))
			var err error
			configs[index], err = certificates.NewPeerConfig(files[index].Certificate, files[index].Key, authorityFiles[index], slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			endpoints[index] = startEndpoint(t, uint64(index+1), configs[index])
		}
		sender, receiver := endpoints[0], endpoints[1]
		sender.peerAddress.Store(receiver.address)
		exchangeMessage := func() {
			require.True(t, sender.Send(2, ClassLive, rawMessage("message")))
			select {
			case <-receiver.received[ClassLive]:
			case <-sender.unreachable:
				t.Fatalf("the change at the %s has failed the connection", role)
			}
		}
		exchangeMessage()
		otherIndex := 1 - changedIndex
		previous, _ := configs[otherIndex].GetCertificate(nil)
		replacement := newAuthority.Issue(certificates.PeerName)
		require.NoError(t, errors.Join(os.Rename(replacement.Certificate, files[otherIndex].Certificate), os.Rename(replacement.Key, files[otherIndex].Key)))
		require.Eventually(t, func() bool {
			current, _ := configs[otherIndex].GetCertificate(nil)
			return current != previous
		}, testTimeout, 10*time.Millisecond)
		require.NoError(t, os.WriteFile(authorityFiles[changedIndex], newPEM, 0o600))
		// This outlasts the check of the connection and its forced end.
		for start := time.Now(); time.Since(start) < 3*renewalTimeout; time.Sleep(time.Millisecond) {
			exchangeMessage()
		}
		require.Empty(t, sender.unreachable)
	}
}
