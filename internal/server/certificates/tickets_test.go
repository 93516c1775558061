package certificates

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/tlssession"
	"github.com/wistera/lineal/internal/server/certificates/certificatetest"
)

type ticketFixture struct {
	t         *testing.T
	authority *certificatetest.Authority
	files     certificatetest.Files
	client    *tls.Config
}

func newTicketFixture(t *testing.T, base *tls.Config) *ticketFixture {
	f := &ticketFixture{t: t, authority: certificatetest.NewAuthority(t)}
	var err error
	base.RootCAs, err = LoadAuthorities(f.authority.Certificate)
	require.NoError(t, err)
	// The client's clock stands still, so that only the server expires a session.
	startTime := time.Now()
	base.Time = func() time.Time { return startTime }
	f.files, f.client = f.authority.Issue("node.example"), new(tlssession.Cache).CloneConfig(base)
	return f
}

func (f *ticketFixture) startNode(files certificatetest.Files) *tls.Config {
	config, err := NewServerConfig(files.Certificate, files.Key, discardLogger)
	require.NoError(f.t, err)
	return config
}

func (f *ticketFixture) connect(node *tls.Config, host string) (isResumed bool) {
	clientSocket, serverSocket := net.Pipe()
	defer clientSocket.Close()
	go func() { _, _ = tls.Server(serverSocket, node).Write([]byte{1}) }() // The client reports a failure.
	f.client.ServerName = host
	conn := tls.Client(clientSocket, f.client)
	_, err := conn.Read(make([]byte, 1))
	require.NoError(f.t, err)
	return conn.ConnectionState().DidResume
}

func TestSessionResumesOnEveryNodeWithTheSameKey(t *testing.T) {
	f := newTicketFixture(t, &tls.Config{})
	require.False(t, f.connect(f.startNode(f.files), "node.example"))
	require.True(t, f.connect(f.startNode(f.files), "node.example"))
	require.True(t, f.connect(f.startNode(f.files), "127.0.0.1"))
	require.False(t, f.connect(f.startNode(f.authority.Issue("node.example")), "node.example"))
}

func TestSessionIsNotOfferedToAHostOutsideItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newTicketFixture(t, &tls.Config{})
		node := f.startNode(f.files)
		f.connect(node, "node.example")
		clientSocket, serverSocket := net.Pipe()
		defer clientSocket.Close()
		// A pipe has no buffer for the client's alert.
		_ = clientSocket.SetDeadline(time.Now().Add(time.Second))
		go func() { _ = tls.Server(serverSocket, node).Handshake() }() // The client reports the failure.
		f.client.ServerName = "other.example"
		require.ErrorContains(t, tls.Client(clientSocket, f.client).Handshake(), "not other.example")
	})
}

func TestSessionOfTLS12ResumesOnlyInItsProcess(t *testing.T) {
	f := newTicketFixture(t, &tls.Config{MaxVersion: tls.VersionTLS12})
	node := f.startNode(f.files)
	require.False(t, f.connect(node, "node.example"))
	require.True(t, f.connect(node, "node.example"))
	require.False(t, f.connect(f.startNode(f.files), "node.example"))
}

func TestClientThatVerifiesCertificatesItselfDoesNotResume(t *testing.T) {
	for _, base := range []*tls.Config{{InsecureSkipVerify: true}, {VerifyPeerCertificate: func([][]byte, [][]*x509.Certificate) error { return nil }}} {
		f := newTicketFixture(t, base)
		node := f.startNode(f.files)
		f.connect(node, "node.example")
		require.False(t, f.connect(node, "node.example"))
	}
}

func TestSessionEndsAfterAWeekOrWithItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newTicketFixture(t, &tls.Config{})
		renewed, node := f.authority.Issue("node.example"), f.startNode(f.files)
		f.connect(node, "node.example")
		time.Sleep(6 * ticketKeyPeriod)
		require.True(t, f.connect(node, "node.example"))
		time.Sleep(8 * ticketKeyPeriod)
		require.False(t, f.connect(node, "node.example"))

		require.NoError(t, os.Rename(renewed.Certificate, f.files.Certificate))
		require.NoError(t, os.Rename(renewed.Key, f.files.Key))
		time.Sleep(reloadInterval)
		require.False(t, f.connect(node, "node.example"))
		require.True(t, f.connect(node, "node.example"))
	})
}

func TestTicketKeysRotateAndTolerateClockSkew(t *testing.T) {
	files := certificatetest.NewAuthority(t).Issue("node.example")
	certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	require.NoError(t, err)
	today, todayErr := deriveTicketKeys(&certificate, 100)
	tomorrow, tomorrowErr := deriveTicketKeys(&certificate, 101)
	require.NoError(t, todayErr)
	require.NoError(t, tomorrowErr)
	require.NotEqual(t, today[0], tomorrow[0])
	require.Contains(t, today, tomorrow[0])
	require.NotContains(t, tomorrow, today[earlierTicketKeyCount])
}
