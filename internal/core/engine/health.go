package engine

import (
	"time"

	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/peerwire"
)

// cutOffLinkTimeout is how long the relay's links outlast the node's contact with its peers.
const cutOffLinkTimeout = 500 * time.Millisecond

// SetAvoidLeadership makes the node hand over its leaderships, whatever its health.
func (e *Engine) SetAvoidLeadership(shouldAvoid bool) {
	e.avoidsLeadership = shouldAvoid
	e.updateAvailability(e.health.Verdict())
}

func (e *Engine) updateAvailability(verdict health.Verdict) {
	e.Host.SetAvoidLeadership(e.avoidsLeadership || verdict.AvoidsLeadership)
	e.Manager.SetProbation(!e.avoidsLeadership && verdict.State == health.Probation)
}

// prepareHandover lets the turns in use end first, unless this node is degraded: all writers of the partition would wait.
func (e *Engine) prepareHandover(partition uint64, isPending bool) (isReady bool) {
	return e.Leader.PrepareHandover(partition, isPending) || e.health.Verdict().AvoidsLeadership
}

func (e *Engine) flushHealth(now time.Time) {
	if !e.health.Tick(now) {
		return
	}
	verdict := e.health.Verdict()
	e.output.Health = &verdict
	e.updateAvailability(verdict)
	e.Host.TimeoutExtension, e.Relay.TimeoutExtension, e.Leader.TimeoutExtension = verdict.TimeoutExtension, verdict.TimeoutExtension, verdict.TimeoutExtension
	for _, nodeID := range verdict.UnreachablePeers {
		e.Host.ConfirmSilence(now, nodeID)
	}
	if verdict.State != health.CutOff {
		e.contactTime = now
	} else if now.Sub(e.contactTime) >= cutOffLinkTimeout {
		// A node that can receive but not send gets updates until the leaders' timeouts.
		for _, nodeID := range verdict.SilentPeers {
			e.Relay.ReportUnreachable(now, nodeID)
		}
	}
}

// ReportPartialMessage reports that more bytes of a large message have arrived from a node
// or, if not isInbound, at that node. Everything else in that direction waits behind it.
func (e *Engine) ReportPartialMessage(now time.Time, nodeID uint64, isInbound bool) {
	if e.health.RecordPartialMessage(now, nodeID, isInbound) {
		e.renewTimeouts(now, nodeID, isInbound)
	}
}

// ReportUnansweredCall reports that a call to a node, which bypasses the Engine, has failed or is overdue.
func (e *Engine) ReportUnansweredCall(now time.Time, nodeID uint64) {
	e.health.RecordUnansweredCall(now, nodeID)
}

// ReportBulkTimeout reports that a bulk connection to a node could not be opened in time.
func (e *Engine) ReportBulkTimeout(now time.Time, nodeID uint64) {
	if e.health.RecordBulkTimeout(now, nodeID) {
		// The next attempt renews the detour if it fails too.
		e.outbox.addRouted(Message{To: nodeID, IsBulk: true, Envelope: &peerwire.Envelope{}})
	}
}

// renewTimeouts restarts the timeouts for the messages that wait behind a large one from or to a node.
func (e *Engine) renewTimeouts(now time.Time, nodeID uint64, isInbound bool) {
	// The readers of an evicted node must learn that they are stale.
	if e.health.GetState() != health.Evicted {
		e.Relay.ReportPartialMessage(now, nodeID)
	}
	if isInbound {
		e.Host.ReportPartialEnvelope(now, nodeID)
		e.Leader.ReportPartialMessage(now, nodeID)
	}
}

// Forward returns the message that makes the node via deliver message for the node from.
func Forward(from, via uint64, message Message) Message {
	forwarded := &peerwire.Forwarded{From: from, To: message.To, IsBulk: message.IsBulk, Envelope: message.Envelope}
	return Message{To: via, IsBulk: message.IsBulk, Envelope: &peerwire.Envelope{Forwarded: forwarded}}
}

// routeMessages sends the messages for a cut link through a third node.
func (e *Engine) routeMessages(messages []Message) {
	for index, message := range messages {
		envelope := message.Envelope
		if message.isRouted {
			continue
		}
		e.health.RecordSend(message.To, envelope.Replication != nil || envelope.RelayBatch != nil || envelope.LocatedPartitions != nil)
		if via := e.health.FindDetour(message.To); via != 0 {
			messages[index] = Forward(e.config.NodeID, via, message)
		}
	}
}

// receiveForwarded passes an envelope on over the direct link only, so none can circulate.
func (e *Engine) receiveForwarded(now time.Time, sender uint64, envelope *peerwire.Envelope) error {
	forwarded := envelope.GetForwarded()
	if forwarded.GetTo() == e.config.NodeID {
		return e.receiveContent(now, forwarded.GetFrom(), sender, forwarded.GetEnvelope())
	}
	if _, isMember := e.Placement().FindNode(forwarded.GetTo()); isMember && forwarded.GetFrom() == sender {
		e.health.RecordForward(sender, forwarded.GetTo())
		e.outbox.addRouted(Message{To: forwarded.GetTo(), IsBulk: forwarded.GetIsBulk(), Envelope: envelope})
	}
	return nil
}

func (c collaborator) SendProbe(to, via uint64, probe *peerwire.Probe) {
	message := Message{To: to, Envelope: &peerwire.Envelope{Probe: probe}}
	if via != 0 {
		message = Forward(c.config.NodeID, via, message)
	}
	c.outbox.addRouted(message)
}

func (c collaborator) SendTransferProbe(to uint64, probe *peerwire.TransferProbe) {
	c.outbox.addRouted(Message{To: to, IsBulk: true, Envelope: &peerwire.Envelope{TransferProbe: probe}})
}

func (c collaborator) TakeDiskDelay() (time.Duration, bool) { return c.Host.TakeDiskDelay() }

func (c collaborator) TakeSegmentCounts(nodeID uint64) (sentCount, retransmittedCount uint32) {
	if c.config.TakeSegmentCounts == nil {
		return 0, 0
	}
	return c.config.TakeSegmentCounts(nodeID)
}

func (c collaborator) CountDevices() (count int, isFull bool) {
	if c.config.CountDevices == nil {
		return 0, false
	}
	return c.config.CountDevices()
}
