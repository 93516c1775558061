package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// snapshotWindow is the number of chunks that a transfer may have unacknowledged.
	snapshotWindow = 4
	// A node sends and receives at most this many snapshots at a time.
	maxOutgoingSnapshotCount = 4
	maxIncomingSnapshotCount = 12
	// A transfer without progress repeats its chunks after Tuning.PeerTimeout, and ends after this many timeouts.
	snapshotTimeoutCount = 10
)

// snapshotOperation is work for the snapshot lane. Only run, on that lane, touches the snapshot's storage handle.
type snapshotOperation interface {
	run(d *Disk)
	complete(h *Host)
}

// snapshotTransfers holds the snapshots that a node sends and receives.
type snapshotTransfers struct {
	waiting  []*outgoingSnapshot
	outgoing []*outgoingSnapshot
	incoming []*incomingSnapshot
	// readTime is the time before which reading more would exceed Tuning.SnapshotRate.
	readTime time.Duration
}

func (s *snapshotTransfers) isSending(r *replica) bool {
	return slices.ContainsFunc(s.outgoing, func(t *outgoingSnapshot) bool { return t.replica == r })
}

type outgoingSnapshot struct {
	id      uint64
	replica *replica
	to      *follower
	term    uint64
	// unacknowledged holds the chunks from index acknowledgedCount on.
	unacknowledged    [][]byte
	acknowledgedCount uint64
	isRead            bool
	isEnded           bool
	retryTime         time.Duration
	retryCount        int

	source *storage.Snapshot
}

// queueSnapshot handles Raft's request to send a snapshot to a follower.
func (h *Host) queueSnapshot(r *replica, to replicaID) {
	if r.leader == nil {
		return
	}
	f := r.leader.findFollower(to.nodeID())
	if f != nil && !slices.ContainsFunc(slices.Concat(h.snapshots.waiting, h.snapshots.outgoing), func(t *outgoingSnapshot) bool { return t.to == f }) {
		h.snapshots.waiting = append(h.snapshots.waiting, &outgoingSnapshot{id: h.DrawNonce(), replica: r, to: f, term: r.leader.term})
	}
}

func (h *Host) cancelOutgoingSnapshots(r *replica) {
	h.snapshots.waiting = slices.DeleteFunc(h.snapshots.waiting, func(t *outgoingSnapshot) bool { return t.replica == r })
	for _, t := range slices.Clone(h.snapshots.outgoing) {
		if t.replica == r {
			h.endOutgoingSnapshot(t, raft.SnapshotFailure)
		}
	}
}

func (h *Host) endOutgoingSnapshot(t *outgoingSnapshot, status raft.SnapshotStatus) {
	t.isEnded, t.unacknowledged = true, nil
	h.snapshots.outgoing = slices.DeleteFunc(h.snapshots.outgoing, func(other *outgoingSnapshot) bool { return other == t })
	h.lanes.snapshots = append(h.lanes.snapshots, closeSourceOperation{t})
	t.replica.raft.ReportSnapshot(uint64(t.to.id), status)
	h.expectResponses(t.replica)
}

// queueSnapshotOperations fills the idle snapshot lane.
func (h *Host) queueSnapshotOperations() {
	s := &h.snapshots
	for _, t := range s.incoming {
		h.queueChunkWrites(t)
	}
	for len(s.outgoing) < maxOutgoingSnapshotCount && len(s.waiting) > 0 {
		// The busiest group is the most exposed. Raft accepts only a snapshot whose membership names the receiver.
		bestIndex := -1
		for index, t := range s.waiting {
			if t.replica.applied.Index >= t.to.id.creationIndex() && (bestIndex < 0 || t.replica.appendTime > s.waiting[bestIndex].replica.appendTime) {
				bestIndex = index
			}
		}
		if bestIndex < 0 {
			break
		}
		t := s.waiting[bestIndex]
		s.waiting = slices.Delete(s.waiting, bestIndex, bestIndex+1)
		t.retryTime = h.now + h.tuning.PeerTimeout
		s.outgoing = append(s.outgoing, t)
	}
	for _, t := range s.outgoing {
		if count := snapshotWindow - len(t.unacknowledged); count > 0 && !t.isRead && h.isDue(s.readTime) {
			h.lanes.snapshots = append(h.lanes.snapshots, &readChunksOperation{transfer: t, group: t.replica.group, maxCount: count})
		}
	}
}

func (h *Host) sendSnapshotChunks(t *outgoingSnapshot, firstOffset int) {
	for offset := firstOffset; offset < len(t.unacknowledged); offset++ {
		chunk := &replicationpb.SnapshotChunk{
			Group: t.replica.group, TransferId: t.id, From: uint64(t.replica.id), To: uint64(t.to.id), Term: t.term,
			ChunkIndex: t.acknowledgedCount + uint64(offset), Data: t.unacknowledged[offset],
		}
		data := encodeEnvelope(&replicationpb.Envelope{Version: formatVersion, SnapshotChunks: []*replicationpb.SnapshotChunk{chunk}})
		h.output.Envelopes = append(h.output.Envelopes, Envelope{To: t.to.peer.nodeID, Data: data, IsBulk: true})
		h.counters.SnapshotByteCount += uint64(len(data))
		// The credit of one timer step keeps the rounding of deadlines from lowering the rate.
		h.snapshots.readTime = max(h.snapshots.readTime, h.now-timerResolution) + time.Duration(len(data))*time.Second/time.Duration(h.tuning.SnapshotRate)
	}
}

func (h *Host) receiveSnapshotAck(ack *replicationpb.SnapshotAck) {
	index := slices.IndexFunc(h.snapshots.outgoing, func(t *outgoingSnapshot) bool { return t.id == ack.TransferId })
	if index < 0 {
		return
	}
	switch t := h.snapshots.outgoing[index]; {
	case ack.IsRefused:
		h.endOutgoingSnapshot(t, raft.SnapshotFailure)
	case ack.IsComplete:
		h.endOutgoingSnapshot(t, raft.SnapshotFinish)
	case ack.ChunkCount > t.acknowledgedCount && ack.ChunkCount-t.acknowledgedCount <= uint64(len(t.unacknowledged)):
		t.unacknowledged = slices.Delete(t.unacknowledged, 0, int(ack.ChunkCount-t.acknowledgedCount))
		t.acknowledgedCount = ack.ChunkCount
		t.retryTime, t.retryCount = h.now+h.tuning.PeerTimeout, 0
	}
}

func (h *Host) runSnapshotTimers() {
	for _, t := range slices.Clone(h.snapshots.outgoing) {
		if !t.to.peer.isLive || t.retryCount >= snapshotTimeoutCount {
			h.endOutgoingSnapshot(t, raft.SnapshotFailure)
		} else if h.now >= t.retryTime && (len(t.unacknowledged) > 0 || t.isRead) {
			t.retryTime = h.now + h.tuning.PeerTimeout
			t.retryCount++
			h.sendSnapshotChunks(t, 0)
		}
	}
	for _, t := range slices.Clone(h.snapshots.incoming) {
		if !t.peer.isLive || h.now-t.receiveTime > snapshotTimeoutCount*h.tuning.PeerTimeout {
			h.cancelIncomingSnapshot(t.replica)
		}
	}
}

type readChunksOperation struct {
	transfer *outgoingSnapshot
	group    uint64
	maxCount int

	chunks [][]byte
	isRead bool
	err    error
}

func (o *readChunksOperation) complete(h *Host) {
	t := o.transfer
	if t.isEnded {
		return
	}
	if o.err != nil {
		h.endOutgoingSnapshot(t, raft.SnapshotFailure)
		h.ReportDamage(o.group, o.err)
		return
	}
	sentCount := len(t.unacknowledged)
	if sentCount == 0 {
		t.retryTime = h.now + h.tuning.PeerTimeout
	}
	t.unacknowledged, t.isRead = append(t.unacknowledged, o.chunks...), o.isRead
	h.sendSnapshotChunks(t, sentCount)
}

type closeSourceOperation struct{ transfer *outgoingSnapshot }

func (closeSourceOperation) complete(*Host) {}
