package certificates

import (
	"log/slog"
	"os"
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
