package replication

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
)

// A comparison (recovery.go) covers what the node's other processes have done before it. One that was paused
// or cut off may continue afterwards, as an old copy that has not compared. So each process has a
// generation, and only the highest one of a node counts. spec/generation.pml models the rules.
//
//  1. A node ignores the replicas of a process if it knows a higher generation of that node.
//  2. A process that learns of a higher generation of its own node exceeds it, and all its replicas compare again.
//  3. Envelopes carry the generations that their receiver may lack, unless they are idle. So a node
//     that has lost its disk, or has never heard a process, knows of it before anything that depends on it.
//  4. A node stores the generations before its next vote or entry. A comparison discards the answer of a process that has a successor.
//  5. An answer counts once its sender has stored the generation. One from a stalled disk counts earlier, but only for
//     as long as that process runs: if it gets a successor first, all replicas compare again.
//
// The clock only makes it likely that a new process has the highest generation without rule 2.

// generationTable holds the highest known generation of each node. This node's is that of this process.
type generationTable struct {
	host     *Host
	byNodeID map[uint64]uint64
	hash     uint64
	// stored is byNodeID as of the last write of the node record.
	stored map[uint64]uint64
	// isChanged: no write of the node record has been requested since byNodeID changed.
	isChanged bool
	// Rule 2 does not apply before takeoverTime, which limits the rate at which two processes alternate.
	takeoverTime time.Duration
	// warningTime is the earliest time of the next log entry.
	warningTime time.Duration
}

const generationWarningInterval = time.Minute

func (h *Host) restoreGenerations(now time.Time) {
	t := &h.generations
	t.host, t.byNodeID, t.stored = h, map[uint64]uint64{}, h.record.Generations
	for nodeID, generation := range h.record.Generations {
		t.setGeneration(nodeID, generation)
	}
	t.exceedGeneration(max(t.getOwnGeneration(), uint64(max(now.UnixNano(), 0))))
}

func (t *generationTable) getOwnGeneration() uint64 { return t.byNodeID[t.host.nodeID] }

// exceedGeneration adds 30 random bits, so that two processes that exceed the same generation get different ones.
func (t *generationTable) exceedGeneration(generation uint64) {
	t.setGeneration(t.host.nodeID, generation+1+t.host.incarnation>>34)
}

func (t *generationTable) setGeneration(nodeID, generation uint64) {
	if previous, isKnown := t.byNodeID[nodeID]; isKnown {
		t.hash ^= hashPair(nodeID, previous)
	}
	t.hash ^= hashPair(nodeID, generation)
	t.byNodeID[nodeID], t.isChanged = generation, true
}

// isIdleEnvelope reports whether no election, commit, read or comparison can depend on envelope.
func isIdleEnvelope(envelope *replicationpb.Envelope) bool {
	return len(envelope.Probes)+len(envelope.ProbeReplies)+len(envelope.CopyRequests)+len(envelope.CopyReplies) == 0 && !slices.ContainsFunc(envelope.RaftMessages, func(m *replicationpb.RaftMessage) bool {
		messageType := raftpb.MessageType(m.Type)
		return (messageType != raftpb.MsgHeartbeat && messageType != raftpb.MsgHeartbeatResp) || len(m.Context) > 0
	})
}

// fillHeader applies rule 3.
func (t *generationTable) fillHeader(p *peer, envelope *replicationpb.Envelope) {
	if envelope.Incarnation = t.getOwnGeneration(); isIdleEnvelope(envelope) {
		return
	}
	envelope.ReceiverGeneration, envelope.GenerationHash = t.byNodeID[p.nodeID], t.hash
	envelope.IsGenerationUnstored = t.stored[p.nodeID] < envelope.ReceiverGeneration
	if p.generationHash != t.hash {
		for _, nodeID := range slices.Sorted(maps.Keys(t.byNodeID)) {
			envelope.Generations = append(envelope.Generations, &replicationpb.NodeGeneration{NodeId: nodeID, Generation: t.byNodeID[nodeID]})
		}
	}
}

// receiveHeader reports whether envelope may be handled. If not, it is meant for another process of this node.
func (t *generationTable) receiveHeader(p *peer, envelope *replicationpb.Envelope) bool {
	if envelope.ReceiverGeneration > t.getOwnGeneration() {
		if t.host.now < t.takeoverTime {
			return false
		}
		t.takeOverFrom(envelope.ReceiverGeneration, p)
	}
	for _, known := range envelope.Generations {
		t.raiseGeneration(known.NodeId, known.Generation)
	}
	if !t.isSuperseded(p, envelope) {
		t.raiseGeneration(p.nodeID, envelope.Incarnation)
		p.generationHash = cmp.Or(envelope.GenerationHash, p.generationHash)
		if !envelope.IsGenerationUnstored {
			p.storedGeneration = max(p.storedGeneration, envelope.ReceiverGeneration)
		}
	}
	return true
}

func (t *generationTable) raiseGeneration(nodeID, generation uint64) {
	if generation <= t.byNodeID[nodeID] || nodeID == t.host.nodeID {
		return
	}
	t.setGeneration(nodeID, generation)
	if p := t.host.peers.get(nodeID); p != nil {
		isForgotten := p.storedGeneration < p.countedGeneration && p.countedGeneration == t.getOwnGeneration()
		if p.storedGeneration, p.countedGeneration = 0, 0; isForgotten {
			t.repeatComparisons()
		}
	}
	for _, r := range t.host.replicas.values {
		if c := &r.recovery; c.isComparing && c.answers[nodeID] != nil {
			delete(c.answers, nodeID)
			c.probeTime, c.probeCount = t.host.scheduleScan(t.host.now), 0
		}
	}
}

// isSuperseded reports whether rule 1 applies to the sender of envelope.
func (t *generationTable) isSuperseded(p *peer, envelope *replicationpb.Envelope) bool {
	return envelope.Incarnation < t.byNodeID[p.nodeID]
}

// fillRejection makes envelope tell a superseded process of p which generation to exceed.
func (t *generationTable) fillRejection(p *peer, envelope *replicationpb.Envelope) {
	envelope.ReceiverGeneration = t.byNodeID[p.nodeID]
}

// takeOverFrom applies rule 2 to a generation of this node that p has named.
func (t *generationTable) takeOverFrom(generation uint64, p *peer) {
	h := t.host
	if h.now >= t.warningTime && slices.ContainsFunc(h.replicas.values, func(r *replica) bool { return !r.recovery.isComparing }) {
		t.warningTime = h.now + generationWarningInterval
		h.logger.Warn("a peer knows a later process with this node ID, so the replicas compare their state again; if both processes run, stop one", "peer", p.nodeID)
	}
	t.repeatComparisons()
	t.exceedGeneration(generation)
	t.takeoverTime = h.now + h.tuning.PingInterval
}

func (t *generationTable) repeatComparisons() {
	for _, r := range slices.Clone(t.host.replicas.values) {
		r.returnToStartState()
	}
}

// returnToStartState abandons everything that a restart would, and begins a comparison.
func (r *replica) returnToStartState() {
	r.host.snapshotReceiver.cancel(r)
	r.election.isPreVoteCanceled, r.election.hasFreshTerm = true, false
	// The other process may have asked for votes in the same term, under the same replica ID.
	if status := r.raft.BasicStatus(); status.RaftState == raft.StateCandidate {
		r.raft.adoptTerm(status.GetTerm() + 1)
	}
	r.recovery.repeatComparison()
}

// requestWrite applies rule 4: a task writes the node record before its votes and entries.
func (t *generationTable) requestWrite() {
	if t.isChanged {
		t.isChanged, t.host.isRecordChanged = false, true
	}
}

// countAnswer reports whether rule 5 lets an answer from p count.
func (t *generationTable) countAnswer(p *peer) bool {
	if p.storedGeneration < t.getOwnGeneration() && p.diskDelay < t.host.tuning.PeerTimeout/2 {
		return false
	}
	p.countedGeneration = t.getOwnGeneration()
	return true
}
