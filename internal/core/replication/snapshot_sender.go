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

// snapshotOperation is work for the snapshot worker. Only run, on that worker, touches the snapshot's storage handle.
type snapshotOperation interface {
	run(d *Disk)
	complete(h *Host)
}

// snapshotSender holds the snapshots that a node sends.
type snapshotSender struct {
	host     *Host
	waiting  []*outgoingSnapshot
	outgoing []*outgoingSnapshot
	// readTime is the time before which reading more would exceed Tuning.SnapshotRate.
	readTime time.Duration
}

func (s *snapshotSender) isSending(r *replica) bool {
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

// queue handles Raft's request to send a snapshot to a follower.
func (s *snapshotSender) queue(r *replica, to replicaID) {
	if r.leader == nil {
		return
	}
	f := r.leader.findFollower(to.nodeID())
	if f != nil && !slices.ContainsFunc(slices.Concat(s.waiting, s.outgoing), func(t *outgoingSnapshot) bool { return t.to == f }) {
		s.waiting = append(s.waiting, &outgoingSnapshot{id: s.host.DrawNonce(), replica: r, to: f, term: r.leader.term})
	}
}

func (s *snapshotSender) cancel(r *replica) {
	s.waiting = slices.DeleteFunc(s.waiting, func(t *outgoingSnapshot) bool { return t.replica == r })
	for _, t := range slices.Clone(s.outgoing) {
		if t.replica == r {
			s.end(t, raft.SnapshotFailure)
		}
	}
}

func (s *snapshotSender) end(t *outgoingSnapshot, status raft.SnapshotStatus) {
	t.isEnded, t.unacknowledged = true, nil
	s.outgoing = slices.DeleteFunc(s.outgoing, func(other *outgoingSnapshot) bool { return other == t })
	s.host.taskQueues.snapshots = append(s.host.taskQueues.snapshots, closeSourceOperation{t})
	t.replica.raft.ReportSnapshot(uint64(t.to.id), status)
	t.replica.leader.expectResponses()
}

// queueOperations fills the idle snapshot worker.
func (s *snapshotSender) queueOperations() {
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
		t.retryTime = s.host.now + s.host.tuning.PeerTimeout
		s.outgoing = append(s.outgoing, t)
	}
	for _, t := range s.outgoing {
		if count := snapshotWindow - len(t.unacknowledged); count > 0 && !t.isRead && s.host.isDue(s.readTime) {
			s.host.taskQueues.snapshots = append(s.host.taskQueues.snapshots, &readChunksOperation{transfer: t, group: t.replica.group, maxCount: count})
		}
	}
}

func (s *snapshotSender) sendChunks(t *outgoingSnapshot, firstOffset int) {
	for offset := firstOffset; offset < len(t.unacknowledged); offset++ {
		chunk := &replicationpb.SnapshotChunk{
			Group: t.replica.group, TransferId: t.id, From: uint64(t.replica.id), To: uint64(t.to.id), Term: t.term,
			ChunkIndex: t.acknowledgedCount + uint64(offset), Data: t.unacknowledged[offset],
		}
		data := encodeEnvelope(&replicationpb.Envelope{Version: formatVersion, SnapshotChunks: []*replicationpb.SnapshotChunk{chunk}})
		s.host.output.Envelopes = append(s.host.output.Envelopes, Envelope{To: t.to.peer.nodeID, Data: data, IsBulk: true})
		s.host.counters.SnapshotByteCount += uint64(len(data))
		// The credit of one timer step keeps the rounding of deadlines from lowering the rate.
		s.readTime = max(s.readTime, s.host.now-timerResolution) + time.Duration(len(data))*time.Second/time.Duration(s.host.tuning.SnapshotRate)
	}
}

func (s *snapshotSender) receiveAck(ack *replicationpb.SnapshotAck) {
	index := slices.IndexFunc(s.outgoing, func(t *outgoingSnapshot) bool { return t.id == ack.TransferId })
	if index < 0 {
		return
	}
	switch t := s.outgoing[index]; {
	case ack.IsRefused:
		s.end(t, raft.SnapshotFailure)
	case ack.IsComplete:
		s.end(t, raft.SnapshotFinish)
	case ack.ChunkCount > t.acknowledgedCount && ack.ChunkCount-t.acknowledgedCount <= uint64(len(t.unacknowledged)):
		t.unacknowledged = slices.Delete(t.unacknowledged, 0, int(ack.ChunkCount-t.acknowledgedCount))
		t.acknowledgedCount = ack.ChunkCount
		t.retryTime, t.retryCount = s.host.now+s.host.tuning.PeerTimeout, 0
	}
}

func (s *snapshotSender) runTimers() {
	for _, t := range slices.Clone(s.outgoing) {
		if !t.to.peer.isLive || t.retryCount >= snapshotTimeoutCount {
			s.end(t, raft.SnapshotFailure)
		} else if s.host.now >= t.retryTime && (len(t.unacknowledged) > 0 || t.isRead) {
			t.retryTime = s.host.now + s.host.tuning.PeerTimeout
			t.retryCount++
			s.sendChunks(t, 0)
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
		h.snapshotSender.end(t, raft.SnapshotFailure)
		h.reportReadError(o.group, o.err)
		return
	}
	sentCount := len(t.unacknowledged)
	if sentCount == 0 {
		t.retryTime = h.now + h.tuning.PeerTimeout
	}
	t.unacknowledged, t.isRead = append(t.unacknowledged, o.chunks...), o.isRead
	h.snapshotSender.sendChunks(t, sentCount)
}

type closeSourceOperation struct{ transfer *outgoingSnapshot }

func (closeSourceOperation) complete(*Host) {}
