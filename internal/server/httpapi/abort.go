package httpapi

import (
	"context"
	"net"
	"net/http"

	"github.com/wistera/lineal/internal/server/rawsocket"
)

type socketKey struct{}

// tcpSocket is a connection that can end with a reset.
type tcpSocket interface {
	SetLinger(timeoutS int) error
	Close() error
}

// AttachConnection is the http.Server.ConnContext that a Server needs.
func AttachConnection(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, rawsocket.Unwrap(conn))
}

// beginBody commits the response to its status.
//
// HTTP/1.0, which nginx speaks to its upstreams by default, ends a body of unknown
// length by closing the connection. Until finishBody, a close therefore sends a TCP
// reset. That also covers the death of this process.
func (e *exchange) beginBody() {
	if !e.hasResponded && !e.request.ProtoAtLeast(1, 1) {
		if socket, isTCP := e.request.Context().Value(socketKey{}).(tcpSocket); isTCP {
			_ = socket.SetLinger(0) // If the connection is closed, the write fails too.
			e.server.unframedSockets.Store(e, socket)
		}
	}
	e.hasResponded = true
}

// finishBody ends the response. Unless isComplete, it does so in a way that every HTTP
// client reports as an error, and does not return.
func (e *exchange) finishBody(isComplete bool) {
	if !e.request.ProtoAtLeast(1, 1) {
		isComplete = isComplete && http.NewResponseController(e.response).Flush() == nil
		if socket, isFound := e.server.unframedSockets.LoadAndDelete(e); isFound && isComplete {
			_ = socket.(tcpSocket).SetLinger(-1)
		} else if isFound {
			// Closing the TLS connection above it would announce an orderly end.
			socket.(tcpSocket).Close()
		}
	}
	if !isComplete {
		// The server omits the last chunk of HTTP/1.1, and resets a stream of HTTP/2.
		panic(http.ErrAbortHandler)
	}
}

func (s *Server) resetUnframedSockets() {
	for _, socket := range s.unframedSockets.Range {
		socket.(tcpSocket).Close()
	}
}
