package syncstate

import (
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// deferredWindowSize is the size of a push while the node defers this device's events, unless the Deferral allows more.
const deferredWindowSize = 16 << 10

// deferral keeps the excess of an overload on the device: the chain has one small push in flight
// at a time, until one has passed without a Deferral.
type deferral struct {
	// err is nil outside a deferral.
	err error
	// isCurrent means that the events in flight have had a Deferral.
	isCurrent bool
	pushSize  int
}

func (m *Machine) receiveDeferral(message *wire.Deferral) {
	if c := &m.connection.chain; message.GetChain() == c.number && c.inFlightCount > 0 {
		pushSize := max(int(message.GetPushSize()), deferredWindowSize)
		if c.deferral.isCurrent {
			pushSize = min(pushSize, c.deferral.pushSize) // The gateway and the leader may both defer a push.
		}
		c.deferral = deferral{&ServerError{Code: message.GetCode(), Message: "the server defers this device's events"}, true, pushSize}
		c.progressTime = time.Time{}
	}
}

// recordDrain follows the resolution of the last event in flight.
func (c *chain) recordDrain() {
	if c.deferral.err != nil && !c.deferral.isCurrent {
		c.deferral.err, c.window.growth = nil, 2*c.deferral.pushSize-minWindowSize
	}
	c.deferral.isCurrent = false
}

// getWindowSize returns the bytes in flight at which the chain stops pushing.
func (c *chain) getWindowSize() int {
	if c.deferral.err != nil {
		return min(c.window.getSize(), c.deferral.pushSize)
	}
	return c.window.getSize()
}
