package gateway

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/server/admission"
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

func TestKeyExchangesRunInSlotsThatNoClientCanHold(t *testing.T) {
	registry := prometheus.NewRegistry()
	f := startFixtureWith(t, Config{Registerer: registry}, (*httptest.Server).StartTLS)
	var startedCount atomic.Int64
	resumeServer, resumeClients := make(chan struct{}), make(chan struct{})
	defer close(resumeClients)
	config := f.gateway.AdmitTLS(&tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		startedCount.Add(1)
		<-resumeServer
		return &f.server.TLS.Certificates[0], nil
	}})
	secure := httptest.NewUnstartedServer(f.gateway)
	secure.Listener = tls.NewListener(rawsocket.WrapListenerForTLS(secure.Listener), config)
	secure.Start()
	t.Cleanup(secure.Close)

	const waiterCount = 5
	slotCount := getHandshakeSlotCount()
	for range slotCount + waiterCount {
		conn, err := net.Dial("tcp", secure.Listener.Addr().String())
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
