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
	nodeID       uint64
	incarnations incarnationList
	// generationHash is the peer's last generationTable.hash.
	generationHash uint64
	// Generations of this node: the highest that the peer's process has stored, and the last for which an answer of that process has counted.
	storedGeneration, countedGeneration uint64
	// isReceiving: envelopes from the peer arrive. isLive: the peer also receives ours.
	isReceiving bool
	isLive      bool
	receiveTime time.Duration
	holdTime    time.Duration
	// contactTime is the last time at which the peer was live or not watched. silentNodes is its own peerTable.silentNodes.
	contactTime time.Duration
	silentNodes []uint64

	avoidsLeadership bool
	diskDelay        time.Duration
	diskSpace        DiskSpace
	// sentDiskTick is the last tick that envelopes to the peer may carry.
	sentDiskTick      uint64
	receivesDiskTicks bool

	// sharedGroupCount counts the local replicas whose membership includes the peer.
	sharedGroupCount int
	// Pings go on until watchTime for this node's sake, and until watchedTime for the peer's.
	watchTime   time.Duration
	watchedTime time.Duration

	outbox      *replicationpb.Envelope
	outboxSize  int
	sendTime    time.Duration
	link        link
	appendQueue appendQueue
}

// peerTable holds the other nodes, and sends them envelopes and pings.
type peerTable struct {
	host *Host
	orderedMap[*peer]
	hasOutbox bool
	pingTime  time.Duration
	// silentNodes lists the peers that have been out of contact for Tuning.ExclusionDelay.
	silentNodes []uint64
	// removedNodes lists the nodes that an operator has removed from the cluster.
	removedNodes []uint64
}

func (t *peerTable) getPeer(nodeID uint64) *peer {
	p := t.get(nodeID)
	if p == nil {
		p = &peer{nodeID: nodeID, contactTime: t.host.now, sentDiskTick: t.host.diskTicks.started}
		t.insert(nodeID, p)
	}
	return p
}

func (t *peerTable) isWatching(p *peer) bool {
	return p.sharedGroupCount > 0 || t.host.now < p.watchTime
}

// watchPeer starts or prolongs the pings to a node.
func (t *peerTable) watchPeer(nodeID uint64) *peer {
	p := t.getPeer(nodeID)
	if !t.isWatching(p) {
		t.reserveOutbox(p, 0)
		t.host.scheduleScan(t.host.now)
	}
	p.watchTime = t.host.now + watchDuration
	return p
}

// ReportPeerClosed tells the Host that a connection with nodeID was closed or
// refused. Groups that the node leads start an election without waiting for the
// timeout; if the node is alive, its other followers refuse that election.
func (h *Host) ReportPeerClosed(now time.Time, nodeID uint64) {
	h.advanceClock(now)
	if p := h.peers.get(nodeID); p != nil && p.isLive {
		p.holdTime = h.now + closeHoldTime
		h.setPeerLive(p, false)
	}
}

// ConfirmSilence tells the Host that third nodes cannot reach nodeID either. That rules
// out a fault of one link, so half of Tuning.PeerTimeout suffices.
func (h *Host) ConfirmSilence(now time.Time, nodeID uint64) {
	h.advanceClock(now)
	if p := h.peers.get(nodeID); p != nil && h.now-p.receiveTime >= h.tuning.PeerTimeout/2 {
		h.setPeerLive(p, false)
	}
}

// ReportPartialEnvelope tells the Host that more bytes of a large envelope have arrived from nodeID, whose pings wait behind it.
func (h *Host) ReportPartialEnvelope(now time.Time, nodeID uint64) {
	h.advanceClock(now)
	if p := h.peers.get(nodeID); p != nil && p.isReceiving {
		p.receiveTime = h.now
	}
}

func (h *Host) setPeerLive(p *peer, isLive bool) {
	if p.isLive == isLive {
		return
	}
	p.isLive = isLive
	h.logger.Debug("peer liveness changed", "peer", p.nodeID, "is_live", isLive)
	h.handlePeerChange(p)
}

// handlePeerChange updates the replicas after p has restarted or its liveness has changed.
func (h *Host) handlePeerChange(p *peer) {
	p.appendQueue.discardAppends(func(queuedAppend) bool { return true })
	for _, r := range h.replicas.values {
		if r.leader != nil {
			r.leader.resetFollower(p.nodeID)
		} else if r.leaderID.nodeID() == p.nodeID && !p.isLive {
			r.election.forgetLeader()
		} else if r.leaderID == 0 && p.isLive {
			r.recovery.probeTime = h.scheduleScan(h.now)
			r.recovery.probeCount = 0
		}
	}
}

// alignWithPings returns the time of the first pings after deadline. Work that is due then shares their envelopes.
func (t *peerTable) alignWithPings(deadline time.Duration) time.Duration {
	return deadline.Truncate(t.host.tuning.PingInterval) + t.host.tuning.PingInterval
}

func (t *peerTable) runTimers() {
	isPingDue := t.host.isDue(t.pingTime)
	if isPingDue {
		t.pingTime = t.host.scheduleScan(t.alignWithPings(t.host.now))
	}
	// The status must name a stopped node, and its groups must have leaders, well before its exclusion is due.
	timeout := t.host.tuning.PeerTimeout + min(t.host.TimeoutExtension, t.host.tuning.ExclusionDelay/4)
	for _, p := range t.values {
		if p.isReceiving && t.host.isDue(p.receiveTime+timeout) {
			p.isReceiving = false
			t.host.setPeerLive(p, false)
		}
		isSilent := p.link.live.sequence == 0 || t.host.now-p.sendTime >= t.host.tuning.PingInterval/4
		if isPingDue && isSilent && (t.isWatching(p) || t.host.now < p.watchedTime) {
			t.reserveOutbox(p, 0)
		}
	}
}

// decodeEnvelope returns a nil envelope for one that must be ignored.
func (h *Host) decodeEnvelope(from uint64, data []byte) (*replicationpb.Envelope, error) {
	envelope := &replicationpb.Envelope{}
	if err := envelope.UnmarshalVTUnsafe(data); err != nil {
		return nil, fmt.Errorf("decode envelope from node %d: %w", from, err)
	}
	if envelope.Version != formatVersion {
		return nil, fmt.Errorf("decode envelope from node %d: version is %d, expected %d", from, envelope.Version, formatVersion)
	}
	if from == 0 || from > MaxNodeID || from == h.nodeID {
		return nil, fmt.Errorf("receive envelope on node %d: invalid sender %d", h.nodeID, from)
	}
	p := h.peers.getPeer(from)
	if p.incarnations.isObsolete(envelope) || !h.generations.receiveHeader(p, envelope) {
		return nil, nil
	}
	return envelope, nil
}

// Receive handles an envelope from another node, and may retain data. An error means that data is malformed.
func (h *Host) Receive(now time.Time, from uint64, data []byte) error {
	h.advanceClock(now)
	envelope, err := h.decodeEnvelope(from, data)
	if envelope == nil {
		return err
	}
	p := h.peers.getPeer(from)
	h.generations.requestWrite()
	// A superseded process may have to report a new address before any envelope can reach it.
	for _, control := range envelope.Controls {
		h.output.Controls = append(h.output.Controls, Control{From: from, Data: control})
	}
	if h.generations.isSuperseded(p, envelope) {
		h.generations.fillRejection(p, h.peers.reserveOutbox(p, 0))
		return nil
	}
	h.peers.receiveHeader(p, envelope)
	h.diskTicks.receiveHeader(p, envelope)
	h.peers.sendQueuedAppends(p)
	for _, probe := range envelope.Probes {
		h.receiveProbe(p, probe)
	}
	for _, reply := range envelope.ProbeReplies {
		if !h.isFromConflictingStart(reply) {
			h.receiveProbeReply(p, reply)
		}
	}
	for _, message := range envelope.RaftMessages {
		h.receiveRaftMessage(p, message)
	}
	for _, request := range envelope.CopyRequests {
		h.receiveCopyRequest(p, request)
	}
	for _, reply := range envelope.CopyReplies {
		h.receiveCopyReply(reply)
	}
	for _, digest := range envelope.Digests {
		h.receiveDigest(p, digest)
	}
	for _, chunk := range envelope.SnapshotChunks {
		h.snapshotReceiver.receiveChunk(p, chunk)
	}
	for _, ack := range envelope.SnapshotAcks {
		h.snapshotSender.receiveAck(ack)
	}
	return nil
}

func (t *peerTable) receiveHeader(p *peer, envelope *replicationpb.Envelope) {
	if envelope.BulkSequence > p.link.receivedBulkSequence && p.incarnations.findSender(envelope) == 0 {
		p.link.receivedBulkSequence = envelope.BulkSequence
	}
	isNew, isRestart := p.incarnations.recordHeader(envelope)
	if !isNew {
		return
	}
	p.link.receiveHeader(t.host.now, envelope, isRestart)
	if isRestart {
		// Even a peer that is not live may be a replica's leader, after a late message.
		p.isLive, p.holdTime = false, 0
		t.host.handlePeerChange(p)
	}
	if (isRestart || !p.isReceiving) && (envelope.IsWatching || t.isWatching(p)) {
		// The peer counts this node as live only once it knows that it is heard.
		t.reserveOutbox(p, 0)
	}
	p.isReceiving, p.receiveTime = true, t.host.now
	p.silentNodes = envelope.SilentNodes
	p.avoidsLeadership, p.diskDelay = envelope.AvoidsLeadership, time.Duration(envelope.DiskDelayMs)*time.Millisecond
	p.diskSpace = DiskSpace(envelope.DiskSpace)
	if envelope.IsWatching {
		p.watchedTime = t.host.now + 2*t.host.tuning.PeerTimeout
	}
	t.host.setPeerLive(p, envelope.IsReceiving && t.host.now >= p.holdTime)
}

// SendControl sends data to another node, where it appears in Output.Controls. It may be lost.
func (h *Host) SendControl(to uint64, data []byte) {
	if to == h.nodeID {
		h.output.Controls = append(h.output.Controls, Control{From: to, Data: data})
	} else {
		outbox := h.peers.reserveOutbox(h.peers.getPeer(to), len(data))
		outbox.Controls = append(outbox.Controls, data)
	}
}

// reserveOutbox returns the envelope to which a message with dataSize bytes of data may be added.
func (t *peerTable) reserveOutbox(p *peer, dataSize int) *replicationpb.Envelope {
	if p.outbox != nil && p.outboxSize+dataSize > maxEnvelopeSize {
		t.sealEnvelope(p)
	}
	if p.outbox == nil {
		p.outbox, t.hasOutbox = &replicationpb.Envelope{Version: formatVersion}, true
	}
	p.outboxSize += dataSize + messageOverhead
	return p.outbox
}

func (t *peerTable) sealEnvelopes() {
	if !t.hasOutbox {
		return
	}
	t.hasOutbox = false
	for _, p := range t.values {
		if p.outbox != nil {
			t.sealEnvelope(p)
		}
	}
}

func (t *peerTable) sealEnvelope(p *peer) {
	p.outbox.IsReceiving, p.outbox.IsWatching = p.isReceiving, t.isWatching(p)
	t.host.output.Envelopes = append(t.host.output.Envelopes, Envelope{To: p.nodeID, Data: t.encodeWithHeader(p, p.outbox)})
	p.outbox, p.outboxSize, p.sendTime = nil, 0, t.host.now
}

func (t *peerTable) encodeWithHeader(p *peer, envelope *replicationpb.Envelope) []byte {
	p.link.fillHeader(t.host.now, envelope)
	t.host.generations.fillHeader(p, envelope)
	t.host.diskTicks.fillHeader(p, envelope)
	envelope.SilentNodes = t.silentNodes
	envelope.AvoidsLeadership = t.host.avoidsLeadership
	envelope.DiskDelayMs = uint32(t.host.measureDiskDelay().Milliseconds())
	envelope.DiskSpace = uint32(t.host.diskSpace)
	data := encodeEnvelope(envelope)
	p.link.live.recordSend(t.host.now, len(data))
	return data
}

func encodeEnvelope(envelope *replicationpb.Envelope) []byte {
	data, _ := envelope.MarshalVT() // The generated encoder has no failure.
	return data
}
