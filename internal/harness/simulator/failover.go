package simulator

import (
	"errors"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/device/failover"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// failoverState carries out the decisions of a failover.Planner, as the SDK does.
// Its one URL stands for a load balancer.
type failoverState struct {
	planner      *failover.Planner
	plannerTimer timer
	// connection is the primary, or nil. connections also holds the candidates.
	connection  *connection
	connections []*connection
	// receiveTime is when the primary last delivered an envelope.
	receiveTime time.Duration
	isRedialing bool
}

func (d *device) startPlanner() {
	d.planner = failover.New(failover.Config{URLs: []string{"cluster"}, Random: d.world.random.Float64})
	d.plannerTimer = timer{owner: &d.process, fire: d.advancePlanner}
	if d.world.drawChance(0.2) {
		d.drawContactInterval()
	}
	d.advancePlanner()
}

func (d *device) advancePlanner() {
	w := d.world
	actions := d.planner.Advance(d.readClock(), w.now-d.receiveTime)
	for _, closure := range actions.Close {
		d.removeConnection(closure.Attempt, closure.Err)
	}
	if actions.ShouldPing {
		w.cover("device: ping after a push")
		d.connection.sendToNode([]*wire.ClientMessage{{Body: &wire.ClientMessage_Ping{Ping: &wire.Ping{}}}})
	}
	if actions.Request != nil {
		d.connection.sendToNode([]*wire.ClientMessage{actions.Request})
	}
	if actions.Dial != nil {
		w.cover("device: second connection")
		d.dialNode(actions.Dial)
	}
	if d.planner.IsIdle() && !d.isRedialing {
		d.isRedialing = true
		retryAfter, backoff := d.planner.GetRetryDelays(d.readClock())
		d.schedule(retryAfter+backoff, func() {
			d.isRedialing = false
			d.dialNode(d.planner.Begin())
		})
	}
	d.plannerTimer.setDeadline(actions.Deadline)
}

func (d *device) dialNode(attempt *failover.Attempt) {
	w := d.world
	d.planner.RecordDial(d.readClock(), attempt)
	// As in the SDKs, no connection moves the cursor while the device reads the log up to it.
	_, needsLog := d.machine.GetWholeStoreBackfill()
	if d.plannerTimer.fireWithin(0); d.isOffline || needsLog {
		d.planner.RecordFailure(d.readClock(), attempt, errors.New("the device is offline"))
		return
	}
	c := w.connect(d, w.drawMember())
	c.attempt, d.connections = attempt, append(d.connections, c)
	d.schedule(w.drawDuration(time.Millisecond, 100*time.Millisecond)+d.roundTrip, func() {
		if !c.isBroken && slices.Contains(d.connections, c) {
			d.planner.RecordOpen(d.readClock(), attempt)
			c.hello = d.machine.NewHello("")
			d.planner.CompleteHello(attempt, c.hello)
			c.sendToNode([]*wire.ClientMessage{{Body: &wire.ClientMessage_Hello{Hello: c.hello}}})
			d.advancePlanner()
		}
	})
}

// acceptEnvelope reports whether source is the primary, which its first envelope may make it.
func (d *device) acceptEnvelope(source *connection, envelope []*wire.ServerMessage) bool {
	w := d.world
	defer d.advancePlanner()
	if source != d.connection {
		if !d.planner.RecordWelcome(d.readClock(), source.attempt, envelope, w.now-d.receiveTime) {
			return false
		}
		if d.connection != nil {
			w.cover("device: switch of connections")
		}
		if source.hello.GetCursorSeq() != d.machine.Status().Cursor.Seq {
			w.cover("device: connections overlap")
		}
		d.connection = source
		if d.machine.Attach(source.hello); !d.disk.usesTopics && w.drawChance(w.scenario.snapshotShare) {
			d.searchSnapshot(source)
		}
	}
	d.receiveTime = w.now
	d.planner.RecordEnvelope(d.readClock(), envelope)
	return true
}

// disconnect ends closed, unless it has ended before.
func (d *device) disconnect(closed *connection, reason string) {
	if err := errors.New(reason); d.planner.RecordFailure(d.readClock(), closed.attempt, err) {
		d.removeConnection(closed.attempt, err)
		d.advancePlanner()
	}
}

func (d *device) removeConnection(attempt *failover.Attempt, reason error) {
	index := slices.IndexFunc(d.connections, func(c *connection) bool { return c.attempt == attempt })
	removed := d.connections[index]
	d.connections = slices.Delete(d.connections, index, index+1)
	d.world.log("%s disconnects from %s: %v", d.name, removed.node.name, reason)
	if removed.closeFromDevice(); removed == d.connection {
		d.connection = nil
		d.machine.Disconnect()
		d.requestFlush()
	}
}

// moveDevices asks all devices of the node to move. It reports whether there are any.
func (n *nodeProcess) moveDevices() bool {
	if n.isStopped {
		return false
	}
	for _, c := range n.connections {
		c.requestMove()
	}
	return len(n.connections) > 0
}
