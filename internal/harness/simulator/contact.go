package simulator

import (
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
)

// drawContactInterval makes a device change between the foreground, the background and the default until the faults end.
func (d *device) drawContactInterval() {
	w := d.world
	if d.planner.ContactInterval = 0; !w.isCalm {
		d.planner.ContactInterval = drawItem(&w.scheduler, 0, wire.MinContactInterval, wire.MinBatchInterval, wire.MinBatchInterval)
		d.schedule(w.drawDuration(100*time.Millisecond, 8*time.Second), d.drawContactInterval)
	}
	d.plannerTimer.fireWithin(0)
}

func (c *connection) setContactInterval(intervalMs uint32) {
	c.feed.state.SetContactInterval(c.node.readClock(), c.id, time.Duration(intervalMs)*time.Millisecond)
	if !c.hasContact {
		c.hasContact = true
		c.node.schedule(delivery.ContactTick, c.tickContact)
	}
}

func (c *connection) tickContact() {
	if !c.isClosed {
		c.advanceContact()
		c.node.schedule(delivery.ContactTick, c.tickContact)
	}
}

func (c *connection) advanceContact() {
	if cursor, needsBlocks := c.feed.state.AdvanceContact(c.node.readClock(), c.id); needsBlocks {
		c.world.cover("gateway: paused session gets blocks")
		c.catchUp = &catchUp{cursor: cursor}
		c.advanceCatchUp()
	}
}
