package cluster

import (
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
)

// receiveBufferSize keeps the kernel from queueing megabytes ahead of a limited interface.
const receiveBufferSize = 128 << 10

// proxy forwards TCP connections to one address. While it is blocked it discards
// their bytes and hides their ends, as a network that drops packets would.
type proxy struct {
	listener       net.Listener
	targetAddress  string
	source, target *networkInterface

	mutex      sync.Mutex
	blockCount int
	isClosed   bool
	tunnels    map[*tunnel]struct{}
}

type tunnel struct {
	source, target net.Conn
	// isBlocked is permanent, because a byte stream cannot continue after a loss.
	isBlocked atomic.Bool
}

func startProxy(targetAddress string, source, target *networkInterface) (*proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, fmt.Errorf("start proxy to %s: %w", targetAddress, err)
	}
	p := &proxy{listener: listener, targetAddress: targetAddress, source: source, target: target, tunnels: map[*tunnel]struct{}{}}
	go func() {
		for {
			source, err := listener.Accept()
			if err != nil {
				return
			}
			go p.serve(source)
		}
	}()
	return p, nil
}

func (p *proxy) serve(source net.Conn) {
	target, err := net.Dial("tcp", p.targetAddress)
	if err != nil {
		source.Close()
		return
	}
	for _, socket := range []net.Conn{source, target} {
		_ = socket.(*net.TCPConn).SetReadBuffer(receiveBufferSize) // A failure only lengthens the queue.
	}
	t := &tunnel{source: source, target: target}
	p.mutex.Lock()
	p.tunnels[t] = struct{}{}
	t.isBlocked.Store(p.blockCount > 0)
	if p.isClosed {
		p.closeTunnel(t)
	}
	p.mutex.Unlock()
	go p.forward(t, &shapedWriter{target: source, sender: p.target, receiver: p.source}, target)
	p.forward(t, &shapedWriter{target: target, sender: p.source, receiver: p.target}, source)
}

func (p *proxy) forward(t *tunnel, to *shapedWriter, from io.Reader) {
	buffer := make([]byte, 64<<10)
	for err := error(nil); err == nil; {
		var size int
		if size, err = from.Read(buffer); err == nil && !t.isBlocked.Load() {
			_, err = to.Write(buffer[:size])
		}
	}
	to.drain()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !t.isBlocked.Load() {
		p.closeTunnel(t)
	}
}

func (p *proxy) closeTunnel(t *tunnel) {
	t.source.Close()
	t.target.Close()
	delete(p.tunnels, t)
}

func (p *proxy) block() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.blockCount++
	for t := range p.tunnels {
		t.isBlocked.Store(true)
	}
}

// unblock undoes one block. The last one closes the connections that lost bytes.
func (p *proxy) unblock() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.blockCount--; p.blockCount == 0 {
		for t := range p.tunnels {
			p.closeTunnel(t)
		}
	}
}

func (p *proxy) close() {
	p.listener.Close()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	for t := range p.tunnels {
		p.closeTunnel(t)
	}
}
