package client_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/protocol/handshakehint"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestReconnectionResumesTheTLSSession(t *testing.T) {
	t.Parallel()
	resumptions := make(chan bool, 100)
	secure := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		resumptions <- request.TLS.DidResume
		response.WriteHeader(http.StatusBadGateway)
	}))
	t.Cleanup(secure.Close)
	server := client.Server{TLSConfig: secure.Client().Transport.(*http.Transport).TLSClientConfig}
	openStore(t, []string{secure.URL}, client.Options{Server: server})
	require.False(t, receiveValue(t, resumptions))
	// A second attempt may start before the first has its ticket.
	for attemptCount := 1; !receiveValue(t, resumptions); attemptCount++ {
		require.Less(t, attemptCount, 8)
	}
}

func TestReconnectionOffersItsHintOnceAndAnnouncesAPush(t *testing.T) {
	t.Parallel()
	for _, version := range []uint16{tls.VersionTLS13, tls.VersionTLS12} {
		hint, devices := [handshakehint.Size]byte{7}, make(chan socket, 100)
		secure := httptest.NewUnstartedServer(newFakeNode(t, func(device socket, _ *wire.Hello) {
			welcome := newWelcome(60_000)
			welcome.GetWelcome().HandshakeHint = hint[:]
			devices <- device
			device.send(welcome)
		}))
		// The test decides each handshake after the first Welcome.
		var isHeld atomic.Bool
		hellos, refusals := make(chan *tls.ClientHelloInfo, 100), make(chan struct{})
		secure.TLS = &tls.Config{MaxVersion: version, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if !isHeld.Load() {
				return nil, nil //nolint:nilnil // It selects the listener's configuration.
			}
			hellos <- hello
			<-refusals
			return nil, net.ErrClosed
		}}
		secure.StartTLS()
		t.Cleanup(secure.Close)
		t.Cleanup(func() { close(refusals) })
		server := client.Server{TLSConfig: secure.Client().Transport.(*http.Transport).TLSClientConfig}
		store := openStore(t, []string{secure.URL}, client.Options{Server: server})
		waitForStatus(t, store, func(status client.Status) bool { return status.URL != "" })
		isHeld.Store(true)
		for range len(devices) {
			closeSocket((<-devices).Conn)
		}

		hello := receiveValue(t, hellos)
		offered, isFound := handshakehint.Find(hello.SupportedProtos)
		if require.Equal(t, version == tls.VersionTLS13, isFound); !isFound {
			continue
		}
		require.Equal(t, hint, offered)
		commit(t, store, newEvent("note", 1))
		signal := make([]byte, len(handshakehint.PushSignal))
		_, err := io.ReadFull(hello.Conn, signal)
		require.NoError(t, err)
		require.Equal(t, handshakehint.PushSignal, string(signal))
		refusals <- struct{}{}
		require.Empty(t, receiveValue(t, hellos).SupportedProtos)
	}
}

func TestHintedReconnectionVerifiesTheNodeAndResumes(t *testing.T) {
	t.Parallel()
	devices, resumptions := make(chan socket, 100), make(chan bool, 100)
	secure := httptest.NewTLSServer(newFakeNode(t, func(device socket, _ *wire.Hello) {
		welcome := newWelcome(60_000)
		welcome.GetWelcome().HandshakeHint = make([]byte, handshakehint.Size)
		devices <- device
		device.send(welcome)
	}))
	t.Cleanup(secure.Close)
	config := secure.Client().Transport.(*http.Transport).TLSClientConfig
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != "" {
			resumptions <- state.DidResume && len(state.VerifiedChains) > 0
		}
		return nil
	}
	store := openStore(t, []string{secure.URL}, client.Options{Server: client.Server{TLSConfig: config}})
	waitForStatus(t, store, func(status client.Status) bool { return status.URL != "" })
	for range len(devices) {
		closeSocket((<-devices).Conn)
	}
	// Only a hinted handshake offers a protocol.
	require.True(t, receiveValue(t, resumptions))
	receiveValue(t, devices)
}
