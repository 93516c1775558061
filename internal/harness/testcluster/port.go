package testcluster

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// mailbox is a listener that receives its connections from ports.
type mailbox struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	close       func()
}

func newMailbox(address net.Addr) *mailbox {
	m := &mailbox{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
	m.close = sync.OnceFunc(func() { close(m.closed) })
	return m
}

func (m *mailbox) Accept() (net.Conn, error) {
	select {
	case connection := <-m.connections:
		return connection, nil
	case <-m.closed:
		return nil, net.ErrClosed
	}
}

func (m *mailbox) Close() error {
	m.close()
	return nil
}

func (m *mailbox) Addr() net.Addr { return m.address }

// port holds a loopback address for a whole test, so that no other process takes it
// while its node is stopped.
type port struct {
	listener net.Listener
	// canCut wraps connections, which hides their concrete type.
	canCut bool

	mutex  sync.Mutex
	target *mailbox
	isCut  bool
	// rate, if not 0, limits the bytes per second of each connection.
	rate atomic.Int64
	// lossy holds the connections that have lost data.
	lossy map[net.Conn]struct{}
}

func openPort(t testing.TB, canCut bool) *port {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	p := &port{listener: listener, canCut: canCut, lossy: map[net.Conn]struct{}{}}
	go p.acceptConnections()
	return p
}

func (p *port) getAddress() string { return p.listener.Addr().String() }

func (p *port) acceptConnections() {
	for {
		connection, err := p.listener.Accept()
		if err != nil {
			return
		}
		if p.canCut {
			connection = &cuttableConnection{connection, p}
		}
		p.mutex.Lock()
		target := p.target
		p.mutex.Unlock()
		if target == nil {
			connection.Close()
			continue
		}
		select {
		case target.connections <- connection:
		case <-target.closed:
			connection.Close()
		}
	}
}

func (p *port) setTarget(target *mailbox) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.target = target
}

// setCut starts or ends the silent loss of everything that is sent to the port.
func (p *port) setCut(isCut bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isCut = isCut; !isCut {
		for connection := range p.lossy {
			connection.Close()
		}
		clear(p.lossy)
	}
}

func (p *port) shouldDiscard(connection net.Conn) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isCut {
		p.lossy[connection] = struct{}{}
	}
	return p.isCut
}

const limitedReadSize = 16 << 10

type cuttableConnection struct {
	net.Conn
	port *port
}

func (c *cuttableConnection) Read(buffer []byte) (int, error) {
	for {
		rate := c.port.rate.Load()
		if rate > 0 {
			buffer = buffer[:min(len(buffer), limitedReadSize)]
		}
		size, err := c.Conn.Read(buffer)
		if rate > 0 {
			time.Sleep(time.Duration(int64(size) * int64(time.Second) / rate))
		}
		if size == 0 || !c.port.shouldDiscard(c.Conn) {
			return size, err
		}
	}
}
