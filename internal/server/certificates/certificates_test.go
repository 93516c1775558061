package certificates

import (
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/server/certificates/certificatetest"
)

var discardLogger = slog.New(slog.DiscardHandler)

func TestCertificateIsReloadedOnceBothFilesAreReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := certificatetest.NewAuthority(t)
		served, renewed := authority.Issue("old.example"), authority.Issue("new.example")
		config, err := NewServerConfig(served.Certificate, served.Key, discardLogger)
		require.NoError(t, err)
		getServedName := func() string {
			time.Sleep(reloadInterval)
			certificate, err := config.GetCertificate(nil)
			require.NoError(t, err)
			return certificate.Leaf.DNSNames[0]
		}
		require.NoError(t, os.Rename(renewed.Certificate, served.Certificate))
		require.Equal(t, "old.example", getServedName())
		require.NoError(t, os.Rename(renewed.Key, served.Key))
		require.Equal(t, "new.example", getServedName())
	})
}

func TestUnusablePeerCertificateIsRefusedAtStart(t *testing.T) {
	authority := certificatetest.NewAuthority(t)
	for expected, files := range map[string]certificatetest.Files{
		"not lineal-node":   authority.Issue("web.example"),
		"unknown authority": certificatetest.NewAuthority(t).Issue(PeerName),
		"does not match":    {Certificate: authority.Issue(PeerName).Certificate, Key: authority.Key},
	} {
		_, err := NewPeerConfig(files.Certificate, files.Key, authority.Certificate, discardLogger)
		require.ErrorContains(t, err, expected)
	}
}

// connectPeers returns the error of a handshake at either end.
func connectPeers(clientConfig, serverConfig *tls.Config) error {
	clientSocket, serverSocket := net.Pipe()
	results := make(chan error)
	for _, conn := range []*tls.Conn{tls.Client(clientSocket, clientConfig), tls.Server(serverSocket, serverConfig)} {
		go func() {
			_ = conn.SetDeadline(time.Now().Add(time.Millisecond))
			err := conn.Handshake()
			_, _ = io.Copy(io.Discard, conn.NetConn()) // A pipe has no buffer for an alert.
			results <- err
		}()
	}
	return errors.Join(<-results, <-results)
}

func TestPeerAuthorityIsReplacedWithoutARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		oldAuthority, newAuthority := certificatetest.NewAuthority(t), certificatetest.NewAuthority(t)
		oldPEM, oldErr := os.ReadFile(oldAuthority.Certificate)
		newPEM, newErr := os.ReadFile(newAuthority.Certificate)
		require.NoError(t, errors.Join(oldErr, newErr))
		startPeer := func(files certificatetest.Files, authorityFile string) *tls.Config {
			config, err := NewPeerConfig(files.Certificate, files.Key, authorityFile, discardLogger)
			require.NoError(t, err)
			return config
		}
		running := startPeer(oldAuthority.Issue(PeerName), oldAuthority.Certificate)
		require.NoError(t, os.WriteFile(newAuthority.Certificate, slices.Concat(oldPEM, newPEM), 0o600))
		restarted := startPeer(newAuthority.Issue(PeerName), newAuthority.Certificate)
		for _, step := range []struct {
			content   []byte
			isTrusted bool
		}{{oldPEM, false}, {slices.Concat(oldPEM, newPEM), true}, {nil, true}, {oldPEM, false}} {
			require.NoError(t, os.WriteFile(oldAuthority.Certificate, step.content, 0o600))
			time.Sleep(reloadInterval)
			require.Equal(t, step.isTrusted, connectPeers(running, restarted) == nil)
			require.Equal(t, step.isTrusted, connectPeers(restarted, running) == nil)
		}

		otherName := oldAuthority.Issue("web.example")
		pair, err := tls.LoadX509KeyPair(otherName.Certificate, otherName.Key)
		require.NoError(t, err)
		foreign := &tls.Config{Certificates: []tls.Certificate{pair}, InsecureSkipVerify: true}
		require.ErrorContains(t, connectPeers(running, foreign), "not lineal-node")
		require.ErrorContains(t, connectPeers(foreign, running), "not lineal-node")
		require.Error(t, connectPeers(&tls.Config{InsecureSkipVerify: true}, running))
	})
}

func TestUnusablePeerCertificateIsRefusedInAReload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := certificatetest.NewAuthority(t)
		files, unusable := authority.Issue(PeerName), authority.Issue("web.example")
		config, err := NewPeerConfig(files.Certificate, files.Key, authority.Certificate, discardLogger)
		require.NoError(t, err)
		require.NoError(t, errors.Join(os.Rename(unusable.Certificate, files.Certificate), os.Rename(unusable.Key, files.Key)))
		time.Sleep(reloadInterval)
		require.NoError(t, connectPeers(config, config))
	})
}
