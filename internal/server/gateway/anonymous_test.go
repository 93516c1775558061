package gateway

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// tryUpgrade returns nil after a refusal.
func (f *fixture) tryUpgrade() *testDevice {
	//nolint:bodyclose // Dial closes it
	conn, _, err := websocket.Dial(f.ctx, f.server.URL, &websocket.DialOptions{Subprotocols: []string{wire.Subprotocol}})
	if err != nil {
		return nil
	}
	f.t.Cleanup(func() { _ = conn.CloseNow() })
	return &testDevice{fixture: f, conn: conn}
}

func TestDeviceDisplacesASocketWithoutAToken(t *testing.T) {
	const socketCount = 40
	openWebSocket := func(f *fixture) { f.tryUpgrade() }
	openSocket := func(f *fixture) {
		conn, err := new(net.Dialer).DialContext(f.ctx, "tcp", f.server.Listener.Addr().String())
		require.NoError(f.t, err)
		f.t.Cleanup(func() { conn.Close() })
	}
	for name, testCase := range map[string]struct {
		config         Config
		maxSocketCount int64
		open           func(*fixture)
	}{
		"memory of connections": {Config{Memory: memory.NewAccount(socketCount * connectionSize)}, 1000, openWebSocket},
		"number of connections": {Config{MaxConnectionCount: 3}, 1000, openWebSocket},
		"memory of sockets":     {Config{Memory: memory.NewAccount(socketCount * connectionSize)}, 1000, openSocket},
		"descriptors":           {Config{}, 3, openSocket},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixtureWith(t, testCase.config, func(server *httptest.Server) {
				server.Listener.(*limitedListener).maxCount = testCase.maxSocketCount
				server.Config = &http.Server{Handler: server.Config.Handler, ConnState: TrackIdleSocket, ReadHeaderTimeout: testTimeout}
				server.Start()
			})
			for range socketCount {
				testCase.open(f)
			}
			time.Sleep(minAnonymousAge)
			var device *testDevice
			// The last sockets may have been accepted late. None of them times out by itself so soon.
			require.Eventually(t, func() bool {
				device = f.tryUpgrade()
				return device != nil
			}, helloTimeout/2, 10*time.Millisecond)
			device.send(newHello(startCursor, ""))
			require.NotNil(t, device.receive().GetWelcome())
		})
	}
}
