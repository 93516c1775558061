package syncstate

import (
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// An acknowledgement frees the upload window while the device catches up. It is no outcome: the
// event stays pending, and in the chain, until the cursor reaches it. A new chain pushes it again.

func (m *Machine) receiveAcknowledgement(acknowledgement *wire.Acknowledgement) {
	c := &m.connection.chain
	endIndex := min(acknowledgement.GetEndIndex(), c.nextIndex)
	if acknowledgement.GetChain() != c.number || c.eventCount == 0 || endIndex <= c.acknowledgedIndex {
		return
	}
	for _, pending := range m.pending.events[:m.findUnsentIndex()] {
		if c.isInFlight(pending) && pending.chainIndex < endIndex {
			c.releaseWindow(pending)
		}
	}
	c.acknowledgedIndex, c.progressTime, c.failureCount, m.pushError = endIndex, time.Time{}, 0, nil
}

// announceLag requests acknowledgements for events that were pushed while the connection was in step.
func (m *Machine) announceLag() {
	if c := &m.connection.chain; c.inFlightCount > 0 && !c.isLagging && !m.connection.isInStep() {
		m.sendPush(&wire.Push{})
	}
}
