package gateway

import (
	"bytes"
	"crypto/tls"
	"net"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/handshakehint"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/certificates"
	"github.com/wistera/lineal/internal/server/rawsocket"
)

// stalledConn sends its ClientHello, and reads nothing before resume is closed.
type stalledConn struct {
	net.Conn
	resume <-chan struct{}
}

func (c stalledConn) Read(buffer []byte) (int, error) {
	<-c.resume
	return c.Conn.Read(buffer)
}

// listenWithAdmission serves TLS as a node does. observe gets the server name of each admitted handshake.
func (f *fixture) listenWithAdmission(observe func(serverName string)) (address string) {
	config := f.gateway.AdmitTLS(&tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if hello.ServerName != "" {
			observe(hello.ServerName)
		}
		return &f.server.TLS.Certificates[0], nil
	}})
	secure := httptest.NewUnstartedServer(f.gateway)
	secure.Listener = tls.NewListener(rawsocket.WrapListenerForTLS(secure.Listener), config)
	secure.Start()
	f.t.Cleanup(secure.Close)
	return secure.Listener.Addr().String()
}

func TestKeyExchangesRunInSlotsThatNoClientCanHold(t *testing.T) {
	registry := prometheus.NewRegistry()
	f := startFixtureWith(t, Config{Registerer: registry}, (*httptest.Server).StartTLS)
	var startedCount atomic.Int64
	resumeServer, resumeClients := make(chan struct{}), make(chan struct{})
	defer close(resumeClients)
	address := f.listenWithAdmission(func(string) {
		startedCount.Add(1)
		<-resumeServer
	})

	const waiterCount = 5
	slotCount := getHandshakeSlotCount()
	for range slotCount + waiterCount {
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer conn.Close()
		go func() { _ = tls.Client(stalledConn{conn, resumeClients}, &tls.Config{ServerName: "node"}).Handshake() }()
	}
	resumeOnce := sync.OnceFunc(func() { close(resumeServer) })
	defer resumeOnce()
	f.waitUntil(func() bool {
		return int(startedCount.Load()) == slotCount && countWaiters(t, registry, admission.ClassHandshake) == waiterCount
	})
	resumeOnce()
	f.waitUntil(func() bool { return int(startedCount.Load()) == slotCount+waiterCount })
}

// joiningConn appends a handshakehint.PushSignal to its first write, so that both arrive together.
type joiningConn struct {
	net.Conn
	suffix string
}

func (c *joiningConn) Write(data []byte) (int, error) {
	_, err := c.Conn.Write(append(slices.Clone(data), c.suffix...))
	c.suffix = ""
	return len(data), err
}

func TestHandshakesWithAWaitingPushOrDeliveryGoFirst(t *testing.T) {
	registry, admitted := prometheus.NewRegistry(), make(chan string, 100)
	f := startFixtureWith(t, Config{Registerer: registry}, (*httptest.Server).StartTLS)
	g, address := f.gateway, f.listenWithAdmission(func(serverName string) { admitted <- serverName })
	connected := f.dial()
	connected.send(newHello(startCursor, ""))
	welcomeHint := connected.receive().GetWelcome().GetHandshakeHint()
	for range getHandshakeSlotCount() {
		require.NoError(t, g.handshakes.Acquire(f.ctx, admission.Handshake{}))
	}
	var results []chan error
	dial := func(name string, hint []byte, suffix string) *handshakehint.Dial {
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		hinted, result := handshakehint.NewDial(hint), make(chan error, 1)
		config := &tls.Config{ServerName: name, InsecureSkipVerify: true, NextProtos: hinted.ListProtocols()} //nolint:gosec // The name is a label.
		go func() { result <- tls.Client(hinted.Wrap(&joiningConn{conn, suffix}), config).Handshake() }()
		results = append(results, result)
		f.waitUntil(func() bool { return countWaiters(t, registry, admission.ClassHandshake) == len(results) })
		return hinted
	}
	sealHint := func(storeID string) []byte { return g.hints.SealHint(certificates.HashStoreID(storeID)) }
	waitForPromoted := func(count int) { f.waitUntil(func() bool { return g.handshakes.CountPromoted() == count }) }

	dial("forged", bytes.Repeat([]byte{1}, handshakehint.Size), handshakehint.PushSignal)
	dial("quiet", sealHint("quiet"), "")
	dial("receiver", welcomeHint, "")
	dial("colleague", sealHint("late"), "")
	lateWriter := dial("late-writer", sealHint("late"), "")
	dial("writer", sealHint("early"), handshakehint.PushSignal)
	waitForPromoted(1)
	lateWriter.AnnouncePush()
	waitForPromoted(3)
	f.backend.commit(false, f.backend.newRecords(1, 10)...)
	waitForPromoted(4)

	g.handshakes.Release()
	for _, expected := range []string{"forged", "writer", "colleague", "late-writer", "receiver", "quiet"} {
		require.Equal(t, expected, <-admitted)
	}
	for _, result := range results {
		require.NoError(t, <-result)
	}
}

func TestDeviceJoinsItsRelayedStoreWhileHandshakesWait(t *testing.T) {
	f := startFixture(t, Config{Steering: fixedSteering{replicaURL: testLeaderURL}, HasReachableURLs: true})
	queue := f.gateway.handshakes
	for range getHandshakeSlotCount() {
		require.NoError(t, queue.Acquire(f.ctx, admission.Handshake{}))
	}
	go func() { _ = queue.Acquire(f.ctx, admission.Handshake{}) }()
	f.waitUntil(queue.HasWaiters)
	isRedirected := func() bool {
		_, answer := f.sendSteerableHello()
		return answer.GetError().GetRedirectUrl() == testLeaderURL
	}
	require.True(t, isRedirected())
	f.connect(startCursor, "")
	require.False(t, isRedirected())
	queue.Release()
	require.True(t, isRedirected())
}
