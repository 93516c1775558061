package peer

import (
	"context"
	"net"
	"sync"
)

// SharedListener lets successive Transports use one socket: that of a node that waits to join, and then the member's.
type SharedListener struct {
	address net.Addr
	results chan acceptResult
}

type acceptResult struct {
	connection net.Conn
	err        error
}

// NewSharedListener accepts from listener until ctx ends. The caller closes listener then.
func NewSharedListener(ctx context.Context, listener net.Listener) *SharedListener {
	s := &SharedListener{address: listener.Addr(), results: make(chan acceptResult)}
	go func() {
		for {
			connection, err := listener.Accept()
			select {
			case s.results <- acceptResult{connection, err}:
			case <-ctx.Done():
				if err == nil {
					connection.Close()
				}
				return
			}
		}
	}()
	return s
}

// Open returns a listener whose Close leaves the socket open.
func (s *SharedListener) Open() net.Listener {
	closed := make(chan struct{})
	return &listenerView{shared: s, closed: closed, close: sync.OnceFunc(func() { close(closed) })}
}

type listenerView struct {
	shared *SharedListener
	closed chan struct{}
	close  func()
}

func (v *listenerView) Accept() (net.Conn, error) {
	select {
	case result := <-v.shared.results:
		return result.connection, result.err
	case <-v.closed:
		return nil, net.ErrClosed
	}
}

func (v *listenerView) Close() error {
	v.close()
	return nil
}

func (v *listenerView) Addr() net.Addr { return v.shared.address }
