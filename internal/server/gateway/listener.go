package gateway

import (
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/server/rawsocket"
)

// getMaxSocketCount returns how many file descriptors clients may hold. The rest
// stay available for storage and peers.
func getMaxSocketCount() int {
	descriptorCount := getMaxDescriptorCount()
	return descriptorCount - min(descriptorCount/2, 2048)
}

// LimitListener returns a listener that closes new TCP connections at once while
// clients hold their whole share of the process's file descriptors. Devices get a
// proper refusal well before that, at Config.MaxConnectionCount.
func (g *Gateway) LimitListener(listener net.Listener) net.Listener {
	return &limitedListener{
		Listener: listener, maxCount: int64(getMaxSocketCount()), metrics: g.metrics, idleSockets: g.memory.idleSockets, getPeerCount: g.config.GetPeerCount,
		unusedSockets: &g.unusedSockets, anonymous: &g.anonymous,
	}
}

type limitedListener struct {
	net.Listener
	maxCount     int64
	openCount    atomic.Int64
	metrics      *metrics
	idleSockets  *memory.Use
	getPeerCount func() int

	unusedSockets, anonymous *anonymousSockets
}

// getFurtherReserve returns the descriptors that a large cluster needs beyond the fixed reserve.
func (l *limitedListener) getFurtherReserve() int64 {
	const socketsPerPeer, coveredPeerCount = 4, 128
	if l.getPeerCount == nil {
		return 0
	}
	return min(int64(socketsPerPeer*max(l.getPeerCount()-coveredPeerCount, 0)), l.maxCount/2)
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		tcpConn, isTCP := accepted.(*net.TCPConn)
		if err != nil || !isTCP {
			return accepted, err
		}
		if l.openCount.Add(1) <= l.maxCount-l.getFurtherReserve() || l.unusedSockets.evictOldest() || l.anonymous.evictOldest() {
			rawsocket.LimitUnsentSize(tcpConn)
			return &countedConn{TCPConn: tcpConn, listener: l}, nil
		}
		l.openCount.Add(-1)
		l.metrics.refusals.WithLabelValues("descriptor_limit").Inc()
		tcpConn.Close()
	}
}

// countedConn embeds the concrete type to keep its access to the descriptor.
type countedConn struct {
	*net.TCPConn
	listener *limitedListener
	isClosed atomic.Bool

	mutex      sync.Mutex
	idleMemory memory.Reservation
	unused     anonymousEntry
}

// TrackIdleSocket is the http.Server.ConnState for the connections of LimitListener. It
// reserves their memory while they have no request, and closes those that get none.
func TrackIdleSocket(conn net.Conn, state http.ConnState) {
	counted, isCounted := rawsocket.Unwrap(conn).(*countedConn)
	if !isCounted {
		return
	}
	counted.mutex.Lock()
	defer counted.mutex.Unlock()
	counted.idleMemory.Release()
	unusedSockets := counted.listener.unusedSockets
	unusedSockets.remove(&counted.unused)
	if state != http.StateNew && state != http.StateIdle {
		return
	}
	// With an owner for each state, idle connections cannot keep new ones out.
	counted.idleMemory = counted.listener.idleSockets.NewReservation(state.String())
	if counted.idleMemory.GrowTo(connectionSize) != nil {
		counted.listener.metrics.refusals.WithLabelValues("socket_memory").Inc()
		if state != http.StateNew || !unusedSockets.evictOldest() {
			counted.Close()
			return
		}
		counted.idleMemory.Resize(connectionSize)
	}
	if state == http.StateNew {
		unusedSockets.add(&counted.unused, func() { counted.Close() })
	}
}

func (c *countedConn) Close() error {
	if !c.isClosed.Swap(true) {
		c.listener.openCount.Add(-1)
	}
	return c.TCPConn.Close()
}
