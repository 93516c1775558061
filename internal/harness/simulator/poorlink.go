package simulator

import (
	"bytes"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// A poor link downloads slowly and often fails between a push and its outcome. So its
// device uploads from an old cursor, and repeats events that the log already has.

func (c *connection) isPoor() bool { return c.device.hasPoorLink && !c.world.isCalm }

// drawCheckpointDelay lets a crash on a poor link move the cursor back before a resolved conflict.
func (d *device) drawCheckpointDelay() time.Duration {
	delay := d.world.drawDuration(0, d.world.scenario.maxCheckpointDelay)
	if d.hasPoorLink && !d.world.isCalm {
		delay += time.Second
	}
	return delay
}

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
		hasReplacement := slices.ContainsFunc(message.GetPush().GetVersions(), func(version *wire.Version) bool {
			return bytes.Contains(version.GetRecord(), []byte(`"process"`))
		})
		return (message.GetReplay() != nil || hasReplacement) && c.world.drawChance(0.5) || message.GetPush() != nil && c.world.drawChance(0.1)
	}
	switch d := c.device; {
	case !slices.ContainsFunc(messages, isLost):
	case c.world.drawChance(0.5):
		d.disconnect(c, "poor link")
		d.commitSuccessor()
	default:
		// With its last checkpoints, the device loses the view that its versions came from.
		d.schedule(0, func() {
			d.world.log("%s crashes", d.name)
			d.crash()
			d.start()
			d.commitSuccessor()
		})
	}
}

// commitSuccessor adds an event that depends on a pending one, which the next push may repeat.
func (d *device) commitSuccessor() {
	for _, pending := range slices.Backward(d.disk.Pending) {
		if keys := pending.Event.ConflictKeys; len(keys) > 0 {
			event := eventlog.Event{ClientID: d.clientID, ID: d.newEventID(), Type: typeNote, Data: []byte("0"), ConflictKeys: keys}
			if d.world.drawChance(0.3) {
				// Every replay replaces this one, also without a conflict.
				event.Type, event.Data = history.OnConflictRetry, formatCondition(history.Condition{Job: keys[0], Revision: event.ID, ExpectedRevision: "none"})
			}
			d.commitEvents(event)
			return
		}
	}
}
