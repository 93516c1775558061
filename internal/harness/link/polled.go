package link

import (
	"context"
	"net"
)

// PolledConn is a connection that needs no goroutine once it has a receiver.
type PolledConn interface {
	net.Conn
	// SetReceiver ends the use of Read. From then on Write never blocks: bytes beyond the
	// link's queue arrive when those of a blocked writer would.
	SetReceiver(receiver Task)
	// ReadArrived is Read without waiting. After each call, the link's loop runs the receiver
	// once, as soon as further bytes or an error have arrived.
	ReadArrived(buffer []byte) (int, error)
}

// DialPolled is Dial for TCP. Its result always passes the link's loop. RequestDial replaces the limit on its rate.
func (l *Link) DialPolled(ctx context.Context, address string) (PolledConn, error) {
	conn, err := l.dial(ctx, "tcp", address, false, false)
	if err != nil {
		return nil, err
	}
	return conn.(PolledConn), nil
}

func (c *delayedConn) SetReceiver(receiver Task) {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	c.receiver = receiver
}

func (c *delayedConn) ReadArrived(buffer []byte) (size int, err error) {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	if c.err != nil {
		return 0, c.err
	}
	now := c.link.clock.Now()
	size, err = c.takeArrived(now, buffer)
	c.isReceiverWaiting = err == nil
	c.updateTimer(now)
	return size, err
}
