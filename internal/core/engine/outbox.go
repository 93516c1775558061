package engine

import (
	"slices"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/replication"
)

// outbox merges the traffic of one flush into as few envelopes as possible,
// normally one for each peer, because each costs a write to a socket.
type outbox struct {
	nodeID   uint64
	messages []Message
	spare    []Message
	local    []*peerwire.Envelope
	// open holds the last undelivered envelope for each node's live connection.
	open map[uint64]*peerwire.Envelope
}

func newOutbox(nodeID uint64) outbox {
	return outbox{nodeID: nodeID, open: map[uint64]*peerwire.Envelope{}}
}

func isAlwaysUsable(*peerwire.Envelope) bool { return true }

// getEnvelope returns the open envelope for a node if isUsable accepts it, and else a new one.
func (o *outbox) getEnvelope(to uint64, isUsable func(open *peerwire.Envelope) bool) *peerwire.Envelope {
	envelope := o.open[to]
	if envelope != nil && isUsable(envelope) {
		return envelope
	}
	envelope = &peerwire.Envelope{}
	o.open[to] = envelope
	if to == o.nodeID {
		o.local = append(o.local, envelope)
	} else {
		o.messages = append(o.messages, Message{To: to, Envelope: envelope})
	}
	return envelope
}

func (o *outbox) addReplication(source replication.Envelope) {
	if source.IsBulk {
		o.messages = append(o.messages, Message{To: source.To, IsBulk: true, Envelope: &peerwire.Envelope{Replication: source.Data}})
		return
	}
	o.getEnvelope(source.To, func(open *peerwire.Envelope) bool { return open.Replication == nil }).Replication = source.Data
}

// addRouted queues a message whose route is already chosen.
func (o *outbox) addRouted(message Message) {
	message.isRouted = true
	o.messages = append(o.messages, message)
}

func (o *outbox) addLocation(to uint64, location *peerwire.Location) {
	envelope := o.getEnvelope(to, isAlwaysUsable)
	envelope.Locations = append(envelope.Locations, location)
}

// takeLocal returns the oldest envelope for this node, or nil.
func (o *outbox) takeLocal() *peerwire.Envelope {
	if len(o.local) == 0 {
		return nil
	}
	envelope := o.local[0]
	if o.local = slices.Delete(o.local, 0, 1); len(o.local) == 0 {
		delete(o.open, o.nodeID)
	}
	return envelope
}

// takeMessages returns a slice that is valid until the next call.
func (o *outbox) takeMessages() []Message {
	for _, message := range o.messages {
		delete(o.open, message.To)
	}
	clear(o.spare)
	o.messages, o.spare = o.spare[:0], o.messages
	return o.spare
}
