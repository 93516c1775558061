package simulator

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// A poor link downloads slowly and often fails between a push and its outcome. So its
// device uploads from an old cursor, and repeats events that the log already has.

func (c *connection) isPoor() bool { return c.device.hasPoorLink && !c.world.isCalm }

// paceCatchUp delays the next block.
func (c *connection) paceCatchUp() {
	if state := c.catchUp; c.isPoor() {
		state.isReading = true
		c.node.schedule(c.world.drawDuration(0, 400*time.Millisecond), func() {
			state.isReading = false
			c.advanceCatchUp()
		})
	}
}

// loseAnswer may end the connection before the answer to messages, which still arrive.
func (c *connection) loseAnswer(messages []*wire.ClientMessage) {
	if !c.isPoor() {
		return
	}
	isLost := func(message *wire.ClientMessage) bool {
		return message.GetReplay() != nil && c.world.drawChance(0.5) || message.GetPush() != nil && c.world.drawChance(0.1)
	}
	switch d := c.device; {
	case !slices.ContainsFunc(messages, isLost):
	case c.world.drawChance(0.5):
		d.disconnect(c, "poor link")
	default:
		// With its last checkpoints, the device loses the view that its versions came from.
		d.schedule(0, func() {
			d.world.log("%s crashes", d.name)
			d.crash()
			d.start()
		})
	}
}
