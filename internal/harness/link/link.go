package link

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// receiveBufferSize keeps the kernel from adding megabytes to the link's queue.
	receiveBufferSize = 128 << 10
	// minDirectMbitRate is the rate from which a link without delay needs no queue.
	minDirectMbitRate = 1000
)

// Link applies a Model to the TCP connections of one device. An idle connection
// costs no goroutine and no buffer. A Link is safe for concurrent use.
type Link struct {
	model      *Model
	clock      *Clock
	loop       *Loop
	byteCounts [2]atomic.Int64 // by Direction

	// mutex also guards the state of the connections.
	mutex       sync.Mutex
	queues      [2]Queue
	connections []connection
	// outageCount is the number of outages that have started.
	outageCount int
	outageTimer *time.Timer
	isClosed    bool
	trace       trace
}

// connection is the part of a net.Conn that its Link uses, with the mutex locked.
type connection interface {
	// interrupt applies the start of an outage. It returns whether the socket is closed.
	interrupt(isSilent bool) bool
}

// New returns a link without connections.
func New(model *Model, clock *Clock, loop *Loop) *Link {
	return &Link{model: model, clock: clock, loop: loop, queues: [2]Queue{model.NewQueue(Up), model.NewQueue(Down)}, trace: trace{entryTime: Forever}}
}

// Loop returns the loop that serves the connections.
func (l *Link) Loop() *Loop { return l.loop }

// Start schedules the outages. The clock's origin must be set.
func (l *Link) Start() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for !l.isClosed && l.outageCount < len(l.model.Outages) {
		outage := l.model.Outages[l.outageCount]
		if delay := outage.Start - l.clock.Now(); delay > 0 {
			l.outageTimer = time.AfterFunc(delay, l.Start)
			return
		}
		l.outageCount++
		l.interrupt(outage.IsSilent)
	}
}

func (l *Link) interrupt(isSilent bool) {
	l.connections = slices.DeleteFunc(l.connections, func(c connection) bool { return c.interrupt(isSilent) })
	l.queues[Up].Clear()
	l.queues[Down].Clear()
}

// Close resets all connections and makes later attempts fail.
func (l *Link) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	if l.outageTimer != nil {
		l.outageTimer.Stop()
	}
	l.interrupt(false)
}

// ByteCount returns the bytes that have entered the link, in both directions.
func (l *Link) ByteCount() int64 { return l.GetByteCount(Up) + l.GetByteCount(Down) }

// GetByteCount is ByteCount for one direction.
func (l *Link) GetByteCount(direction Direction) int64 { return l.byteCounts[direction].Load() }

// Dial opens a TCP connection over the link. It has the signature of net.Dialer.DialContext.
func (l *Link) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return l.dial(ctx, network, address, l.isDirect(), l.clock.hasOrigin())
}

func (l *Link) dial(ctx context.Context, network, address string, isDirect, isLimited bool) (net.Conn, error) {
	newDownError := func() error { return fmt.Errorf("dial %s: link is down: %w", address, syscall.ENETUNREACH) }
	l.mutex.Lock()
	now, outageCount := l.clock.Now(), l.outageCount
	l.trace.recordDial(now)
	l.mutex.Unlock()
	if l.model.IsDown(now) {
		return nil, newDownError()
	}
	if !l.clock.SleepUntil(ctx, l.model.GetConnectTime(now)) {
		return nil, fmt.Errorf("dial %s: %w", address, ctx.Err())
	}
	raw, err := sockets.openSocket(ctx, network, address, isLimited)
	if err != nil {
		return nil, err
	}
	socket, isTCP := raw.(*net.TCPConn)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case !isTCP:
		raw.Close()
		return nil, fmt.Errorf("dial %s: network is %q, expected TCP", address, network)
	case l.isClosed || l.outageCount != outageCount:
		resetSocket(socket)
		return nil, newDownError()
	case isDirect:
		c := &directConn{Conn: socket, socket: socket, link: l}
		l.connections = append(l.connections, c)
		return c, nil
	}
	_ = socket.SetReadBuffer(receiveBufferSize) // A failure only lengthens the queue.
	c, err := newDelayedConn(l, socket)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	l.connections = append(l.connections, c)
	return c, nil
}

func (l *Link) isDirect() bool {
	network := l.model.Network
	_, maxRoundTripMs := network.RoundTripMs.GetRange()
	return maxRoundTripMs == 0 && len(l.model.stalls) == 0 && network.SilentShare == 0 &&
		min(network.UpMbitRate, network.DownMbitRate) >= minDirectMbitRate
}

// removeConnection requires the mutex.
func (l *Link) removeConnection(removed connection) {
	l.connections = slices.DeleteFunc(l.connections, func(c connection) bool { return c == removed })
}

// resetSocket closes socket with a TCP reset. Close waits for concurrent calls on
// the socket, which may need the link's mutex, so it runs in its own goroutine.
func resetSocket(socket *net.TCPConn) {
	_ = socket.SetLinger(0) // It fails only if the socket is already closed.
	go socket.Close()
}

// directConn is a connection on a fast link without delay. It needs no goroutine
// and no copy: a call blocks for the transmission time of its bytes.
type directConn struct {
	net.Conn
	socket *net.TCPConn
	link   *Link
}

func (c *directConn) Read(buffer []byte) (int, error) {
	size, err := c.socket.Read(buffer)
	c.transmit(Down, size)
	return size, err
}

func (c *directConn) Write(data []byte) (int, error) {
	c.transmit(Up, len(data))
	return c.socket.Write(data)
}

func (c *directConn) transmit(direction Direction, size int) {
	c.link.byteCounts[direction].Add(int64(size))
	c.link.mutex.Lock()
	now := c.link.clock.Now()
	delay := c.link.queues[direction].Send(now, size) - now
	c.link.mutex.Unlock()
	// A shorter sleep would overshoot. The queue carries the remainder forward.
	if delay > time.Millisecond {
		time.Sleep(delay)
	}
}

func (c *directConn) Close() error {
	c.link.mutex.Lock()
	c.link.removeConnection(c)
	c.link.mutex.Unlock()
	return c.socket.Close()
}

func (c *directConn) interrupt(bool) bool {
	resetSocket(c.socket)
	return true
}
