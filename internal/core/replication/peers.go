package replication

import (
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
)

const (
	// closeHoldTime is how long envelopes do not revive a peer after its connection
	// closed: those that were already on their way prove nothing.
	closeHoldTime = 50 * time.Millisecond
	// watchDuration is how long a probe keeps the pings going to a node that shares no group.
	watchDuration = 10 * time.Second
	// messageOverhead approximates the encoded size of a message without its data.
	messageOverhead = 64
)

// peer is the liveness and the outbox of another node. Liveness is measured
// once per node, so that quiescent groups need no heartbeats.
type peer struct {
	nodeID      uint64
	incarnation uint64
	sequence    uint64
	// isReceiving: envelopes from the peer arrive. isLive: the peer also receives ours.
	isReceiving bool
	isLive      bool
	receiveTime time.Duration
	holdTime    time.Duration
	// contactTime is the last time at which the peer was live or not watched. silentNodes is its own Host.silentNodes.
	contactTime time.Duration
	silentNodes []uint64

	diskOrigin       replicationpb.DiskOrigin
	avoidsLeadership bool

	// sharedGroupCount counts the local replicas whose membership includes the peer.
	sharedGroupCount int
	// Pings go on until watchTime for this node's sake, and until watchedTime for the peer's.
	watchTime   time.Duration
	watchedTime time.Duration

	outbox       *replicationpb.Envelope
	outboxSize   int
	sendSequence uint64
	sendTime     time.Duration
}

func (h *Host) getPeer(nodeID uint64) *peer {
	p := h.peers.get(nodeID)
	if p == nil {
		p = &peer{nodeID: nodeID, contactTime: h.now}
		h.peers.insert(nodeID, p)
	}
	return p
}

func (h *Host) isWatching(p *peer) bool { return p.sharedGroupCount > 0 || h.now < p.watchTime }

// watchPeer starts or prolongs the pings to a node.
func (h *Host) watchPeer(nodeID uint64) *peer {
	p := h.getPeer(nodeID)
	if !h.isWatching(p) {
		h.reserveOutbox(p, 0)
		h.scheduleScan(h.now)
	}
	p.watchTime = h.now + watchDuration
	return p
}

// ReportPeerClosed tells the Host that a connection with nodeID was closed or
// refused. Groups that the node leads start an election without waiting for the
// timeout; if the node is alive, its other followers refuse that election.
func (h *Host) ReportPeerClosed(now time.Time, nodeID uint64) {
	h.now = h.clock.Advance(now)
	if p := h.peers.get(nodeID); p != nil && p.isLive {
		p.holdTime = h.now + closeHoldTime
		h.setPeerLive(p, false)
	}
}

func (h *Host) setPeerLive(p *peer, isLive bool) {
	if p.isLive == isLive {
		return
	}
	p.isLive = isLive
	h.logger.Debug("peer liveness changed", "peer", p.nodeID, "is_live", isLive)
	for _, r := range h.replicas.values {
		if r.leader != nil {
			h.resetFollower(r, p.nodeID)
		} else if r.leaderID.nodeID() == p.nodeID && !isLive {
			h.forgetLeader(r)
		} else if r.leaderID == 0 && isLive {
			r.probeTime = h.scheduleScan(h.now)
			r.probeCount = 0
		}
	}
}

// alignWithPings returns the time of the first pings after deadline. Work that is due then shares their envelopes.
func (h *Host) alignWithPings(deadline time.Duration) time.Duration {
	return deadline.Truncate(h.tuning.PingInterval) + h.tuning.PingInterval
}

func (h *Host) runPeerTimers() {
	isPingDue := h.isDue(h.pingTime)
	if isPingDue {
		h.pingTime = h.scheduleScan(h.alignWithPings(h.now))
	}
	for _, p := range h.peers.values {
		if p.isReceiving && h.isDue(p.receiveTime+h.tuning.PeerTimeout) {
			p.isReceiving = false
			h.setPeerLive(p, false)
		}
		isSilent := p.sendSequence == 0 || h.now-p.sendTime >= h.tuning.PingInterval/4
		if isPingDue && isSilent && (h.isWatching(p) || h.now < p.watchedTime) {
			h.reserveOutbox(p, 0)
		}
	}
}

// Receive handles an envelope from another node, and may retain data. An error means that data is malformed.
func (h *Host) Receive(now time.Time, from uint64, data []byte) error {
	h.now = h.clock.Advance(now)
	envelope := &replicationpb.Envelope{}
	if err := envelope.UnmarshalVTUnsafe(data); err != nil {
		return fmt.Errorf("decode envelope from node %d: %w", from, err)
	}
	if envelope.Version != formatVersion {
		return fmt.Errorf("decode envelope from node %d: version is %d, expected %d", from, envelope.Version, formatVersion)
	}
	if from == 0 || from > MaxNodeID || from == h.nodeID {
		return fmt.Errorf("receive envelope on node %d: invalid sender %d", h.nodeID, from)
	}
	p := h.getPeer(from)
	if !h.origin.checkPeer(from, envelope) {
		return nil
	}
	h.receiveHeader(p, envelope)
	for _, probe := range envelope.Probes {
		h.receiveProbe(p, probe)
	}
	for _, reply := range envelope.ProbeReplies {
		h.receiveProbeReply(p, reply)
	}
	for _, message := range envelope.RaftMessages {
		h.receiveRaftMessage(p, message)
	}
	for _, digest := range envelope.Digests {
		h.receiveDigest(p, digest)
	}
	for _, chunk := range envelope.SnapshotChunks {
		h.receiveSnapshotChunk(p, chunk)
	}
	for _, ack := range envelope.SnapshotAcks {
		h.receiveSnapshotAck(ack)
	}
	for _, control := range envelope.Controls {
		h.output.Controls = append(h.output.Controls, Control{From: from, Data: control})
	}
	return nil
}

func (h *Host) receiveHeader(p *peer, envelope *replicationpb.Envelope) {
	isRestart := envelope.Incarnation != p.incarnation
	if envelope.Sequence == 0 || (!isRestart && envelope.Sequence <= p.sequence) {
		return
	}
	if isRestart {
		h.setPeerLive(p, false)
		p.incarnation, p.holdTime = envelope.Incarnation, 0
	}
	if (isRestart || !p.isReceiving) && (envelope.IsWatching || h.isWatching(p)) {
		// The peer counts this node as live only once it knows that it is heard.
		h.reserveOutbox(p, 0)
	}
	p.sequence, p.isReceiving, p.receiveTime = envelope.Sequence, true, h.now
	h.receiveOrigin(p, envelope)
	p.silentNodes = envelope.SilentNodes
	p.avoidsLeadership = envelope.AvoidsLeadership
	if envelope.IsWatching {
		p.watchedTime = h.now + 2*h.tuning.PeerTimeout
	}
	h.setPeerLive(p, envelope.IsReceiving && h.now >= p.holdTime)
}

// SendControl sends data to another node, where it appears in Output.Controls. It may be lost.
func (h *Host) SendControl(to uint64, data []byte) {
	if to == h.nodeID {
		h.output.Controls = append(h.output.Controls, Control{From: to, Data: data})
	} else {
		outbox := h.reserveOutbox(h.getPeer(to), len(data))
		outbox.Controls = append(outbox.Controls, data)
	}
}

// reserveOutbox returns the envelope to which a message with dataSize bytes of data may be added.
func (h *Host) reserveOutbox(p *peer, dataSize int) *replicationpb.Envelope {
	if p.outbox != nil && p.outboxSize+dataSize > maxEnvelopeSize {
		h.sealEnvelope(p)
	}
	if p.outbox == nil {
		p.outbox, h.hasOutbox = &replicationpb.Envelope{Version: formatVersion}, true
	}
	p.outboxSize += dataSize + messageOverhead
	return p.outbox
}

func (h *Host) sealEnvelopes() {
	if !h.hasOutbox {
		return
	}
	h.hasOutbox = false
	for _, p := range h.peers.values {
		if p.outbox != nil {
			h.sealEnvelope(p)
		}
	}
}

func (h *Host) sealEnvelope(p *peer) {
	p.sendSequence++
	envelope := p.outbox
	envelope.Incarnation = h.incarnation
	envelope.Sequence = p.sendSequence
	h.origin.fillHeader(p.nodeID, envelope)
	envelope.SilentNodes = h.silentNodes
	envelope.IsReceiving = p.isReceiving
	envelope.IsWatching = h.isWatching(p)
	envelope.AvoidsLeadership = h.avoidsLeadership
	// Only nodes of the first release read it, to choose whom to hand over to.
	envelope.DiskDelayMs = uint32(h.measureDiskDelay().Milliseconds())
	h.output.Envelopes = append(h.output.Envelopes, Envelope{To: p.nodeID, Data: encodeEnvelope(envelope)})
	p.outbox, p.outboxSize, p.sendTime = nil, 0, h.now
}

func encodeEnvelope(envelope *replicationpb.Envelope) []byte {
	data, _ := envelope.MarshalVT() // The generated encoder has no failure.
	return data
}
