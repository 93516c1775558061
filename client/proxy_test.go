package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// socket is the node's end of a device's WebSocket. Its errors end the connection,
// which the device under test reports.
type socket struct {
	ctx context.Context
	*websocket.Conn
}

func closeSocket(conn *websocket.Conn) { _ = conn.CloseNow() }

func (s socket) send(messages ...*wire.ServerMessage) {
	data, _ := proto.Marshal(&wire.ServerEnvelope{Messages: messages})
	_ = s.Write(s.ctx, websocket.MessageBinary, data)
}

func (s socket) receive(envelope proto.Message) bool {
	_, data, err := s.Read(s.ctx)
	return err == nil && proto.Unmarshal(data, envelope) == nil
}

func newSocketHandler(t *testing.T, serve func(device socket)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if conn, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: []string{wire.Subprotocol}}); err == nil {
			defer closeSocket(conn)
			conn.SetReadLimit(-1)
			serve(socket{t.Context(), conn})
		}
	})
}

func startServer(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// proxyRules decides, for each message, whether a proxy forwards it. Nil forwards all.
type proxyRules struct {
	forwardUp   func(device socket, message *wire.ClientMessage) bool
	forwardDown func(connectionNumber int64, message *wire.ServerMessage) bool
}

// startProxy relays WebSocket messages to and from the node at url.
func startProxy(t *testing.T, url string, rules proxyRules) []string {
	var connectionCount atomic.Int64
	return []string{startServer(t, newSocketHandler(t, func(device socket) {
		//nolint:bodyclose // websocket.Dial owns the body.
		conn, _, err := websocket.Dial(device.ctx, url+wire.Path, &websocket.DialOptions{Subprotocols: []string{wire.Subprotocol}})
		if err != nil {
			return
		}
		defer closeSocket(conn)
		conn.SetReadLimit(-1)
		node, connectionNumber := socket{device.ctx, conn}, connectionCount.Add(1)
		go func() {
			defer closeSocket(device.Conn)
			for envelope := new(wire.ServerEnvelope); node.receive(envelope); {
				for _, message := range envelope.GetMessages() {
					if rules.forwardDown == nil || rules.forwardDown(connectionNumber, message) {
						device.send(message)
					}
				}
			}
		}()
		for envelope := new(wire.ClientEnvelope); device.receive(envelope); {
			for _, message := range envelope.GetMessages() {
				if rules.forwardUp == nil || rules.forwardUp(device, message) {
					data, _ := proto.Marshal(&wire.ClientEnvelope{Messages: []*wire.ClientMessage{message}})
					_ = node.Write(node.ctx, websocket.MessageBinary, data)
				}
			}
		}
	}))}
}

// network dials connections that it can make discard all bytes without closing them.
type network struct{ generation atomic.Int64 }

type silenceableConn struct {
	net.Conn
	network    *network
	generation int64
}

func (n *network) silenceConnections() { n.generation.Add(1) }

func (n *network) dial(ctx context.Context, protocol, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{}).DialContext(ctx, protocol, address)
	if err != nil {
		return nil, err
	}
	return &silenceableConn{conn, n, n.generation.Load()}, nil
}

func (c *silenceableConn) isSilent() bool { return c.generation != c.network.generation.Load() }

func (c *silenceableConn) Read(buffer []byte) (int, error) {
	for {
		if size, err := c.Conn.Read(buffer); err != nil || !c.isSilent() {
			return size, err
		}
	}
}

func (c *silenceableConn) Write(data []byte) (int, error) {
	if c.isSilent() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}
