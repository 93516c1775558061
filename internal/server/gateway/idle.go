package gateway

import (
	"time"

	"github.com/wistera/lineal/internal/server/gateway/delivery"
)

const (
	// idleTimeout ends a connection that has not answered a ping.
	idleTimeout = delivery.MaxPingInterval + 30*time.Second
	// A sweep enforces it, because the runtime scans the timers of read deadlines many times a second.
	idleSweepInterval = 5 * time.Second
	// minDownloadRate is that of the slowest supported link, in bytes per second.
	minDownloadRate = 8 << 10
)

// setReadTimeout limits the following reads. Only the reader calls it.
func (c *connection) setReadTimeout(timeout time.Duration) {
	isExact := timeout < idleTimeout
	// The next read reports a closed socket.
	if isExact {
		_ = c.socket.SetReadDeadline(time.Now().Add(timeout))
	} else if c.hasReadDeadline {
		_ = c.socket.SetReadDeadline(time.Time{})
	}
	c.hasReadDeadline = isExact
	c.idleDeadline.Store(int64(time.Since(c.gateway.startTime) + timeout))
}

// allowForTransfer gives the device time to receive size bytes, which the buffers of a kernel or a proxy may hide.
func (c *connection) allowForTransfer(size int) {
	if size <= smallEnvelopeSize {
		return
	}
	deadline := int64(time.Since(c.gateway.startTime) + idleTimeout + time.Duration(size/minDownloadRate)*time.Second)
	// A concurrent call can replace it only by its own deadline.
	if deadline > c.transferDeadline.Load() {
		c.transferDeadline.Store(deadline)
	}
}

// scheduleExpiry starts a timer if the token expires before the sweep after the next. The runtime
// would scan a permanent timer for each connection many times a second.
func (c *connection) scheduleExpiry(elapsed time.Duration) {
	if deadline := c.tokenDeadline.Load(); deadline != 0 && time.Duration(deadline)-elapsed <= 2*idleSweepInterval {
		time.AfterFunc(time.Duration(deadline)-elapsed, func() {
			if c.tokenDeadline.Load() == deadline {
				c.fail(errTokenExpired)
			}
		})
	}
}

// closeIdleConnections also ends the tokens that expire or whose key is withdrawn. It returns false once the gateway has no connections and accepts none.
func (g *Gateway) closeIdleConnections(now time.Time) (shouldRepeat bool) {
	var expired, withdrawn []*connection
	elapsed := int64(now.Sub(g.startTime))
	g.mutex.Lock()
	for current := range g.connections {
		current.scheduleExpiry(time.Duration(elapsed))
		if current.tokenKey.Load().IsWithdrawn() {
			withdrawn = append(withdrawn, current)
		}
		if deadline := current.idleDeadline.Load(); deadline != 0 && max(deadline, current.transferDeadline.Load()) < elapsed {
			expired = append(expired, current)
		}
	}
	shouldRepeat = !g.isDraining || len(g.connections) > 0
	g.mutex.Unlock()
	for _, current := range withdrawn {
		go current.fail(errTokenExpired)
	}
	for _, current := range expired {
		current.socket.abort()
	}
	return shouldRepeat
}

func (g *Gateway) scheduleIdleSweep() {
	time.AfterFunc(idleSweepInterval, func() {
		if g.closeIdleConnections(time.Now()) {
			g.scheduleIdleSweep()
		}
	})
}
