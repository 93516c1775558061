package gateway

import (
	"errors"
	"os"
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// minQuietGap is the mean time between messages from which a goroutine costs more than a poll for each.
	minQuietGap           = time.Second
	averagedGapCount      = 4
	idleTimeoutResolution = 10 * time.Second
)

// runReader returns when the connection has ended or is suspended.
func (c *connection) runReader() {
	c.socket.waiter.Resume, c.messageTime, c.messageGap = c.resumeReader, time.Now(), 2*minQuietGap
	if !c.suspendReader() {
		c.resumeReader(false)
	}
}

func (c *connection) resumeReader(isTimeout bool) {
	err := errDisconnected
	for !isTimeout {
		if err = c.readEnvelope(wire.MaxClientEnvelopeSize, idleTimeout, c.handleMessage); err != nil {
			break
		}
		now := time.Now()
		c.messageGap += (now.Sub(c.messageTime) - c.messageGap) / averagedGapCount
		if c.messageTime = now; c.messageGap >= minQuietGap && c.suspendReader() {
			return
		}
	}
	c.finish(err)
}

// suspendReader reports whether another goroutine will continue to read.
func (c *connection) suspendReader() bool {
	// With a past deadline, Peek sees only what the buffers hold, also those of TLS.
	c.setReadDeadline(time.Unix(1, 0))
	if _, err := c.input.Peek(1); !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	return c.gateway.poller.Suspend(&c.socket.waiter, c.socket.Conn, c.messageTime.Add(idleTimeout))
}
