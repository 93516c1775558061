package replication

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// snapshotWindow is the number of chunks that a transfer may have unacknowledged.
	snapshotWindow = 4
	// nominalChunkSize is the default of storage.Options.ChunkSize.
	nominalChunkSize = 1 << 20
	// A node sends and receives at most this many snapshots at a time.
	maxOutgoingSnapshotCount = 4
	maxIncomingSnapshotCount = 12
	// A transfer repeats chunks that have left the link and got no acknowledgement for Tuning.PeerTimeout.
	// It ends after this many repetitions.
	snapshotTimeoutCount = 10
	// A transfer also ends if its bulk connection delivers nothing for this many timeouts.
	bulkTimeoutCount = 120
	// maxSnapshotRetryDelay bounds the backoff after snapshots that the receiver could not store.
	maxSnapshotRetryDelay = 30 * time.Second
	// keepAliveChunkIndex marks a chunk that only prolongs the receiver's timeout.
	keepAliveChunkIndex = math.MaxUint64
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
	// copyRates is the argument of Host.LimitCopyRates.
	copyRates map[uint64]int
}

// LimitCopyRates bounds the bytes per second of the snapshots for learners, by group. It replaces the previous limits.
func (h *Host) LimitCopyRates(rates map[uint64]int) { h.snapshotSender.copyRates = rates }

// getCopyRate returns 0 if only Tuning.SnapshotRate limits t.
func (s *snapshotSender) getCopyRate(t *outgoingSnapshot) int {
	if t.to.isVoter {
		return 0
	}
	return s.copyRates[t.replica.group]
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
	startTime         time.Duration
	retryTime         time.Duration
	retryCount        int
	// readTime is the time before which reading more would exceed the group's limit from Host.LimitCopyRates.
	readTime time.Duration
	// bulkSequence is that of the last chunk that was sent. wasInflight: the previous timer found it unacknowledged.
	bulkSequence uint64
	wasInflight  bool

	// inventory is the receiver's, until the next read.
	inventory []byte

	source *storage.Snapshot
}

// isObsolete reports whether the follower has answered that it has an earlier snapshot, from which the log continues.
func (t *outgoingSnapshot) isObsolete() bool {
	return t.to.matchIndex > 0 && t.to.matchIndex >= t.replica.log.truncated.Index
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
	t.isEnded, t.unacknowledged, t.to.rebuild.isSending = true, nil, false
	if status == raft.SnapshotFailure && !t.isObsolete() {
		t.to.rebuild.retainedIndex = 0
	}
	s.outgoing = slices.DeleteFunc(s.outgoing, func(other *outgoingSnapshot) bool { return other == t })
	s.host.taskQueues.snapshots = append(s.host.taskQueues.snapshots, closeSourceOperation{t})
	if t.replica.leader != nil {
		t.replica.raft.ReportSnapshot(uint64(t.to.id), status)
		t.replica.leader.expectResponses()
	}
}

// queueOperations fills the idle snapshot worker.
func (s *snapshotSender) queueOperations() {
	for len(s.outgoing) < maxOutgoingSnapshotCount && len(s.waiting) > 0 {
		// The busiest group is the most exposed. Raft accepts only a snapshot whose membership names the receiver.
		bestIndex := -1
		for index, t := range s.waiting {
			canStart := t.replica.applied.Index >= t.to.id.creationIndex() && s.host.isDue(t.to.snapshotRetryTime)
			if canStart && (bestIndex < 0 || t.replica.appendTime > s.waiting[bestIndex].replica.appendTime) {
				bestIndex = index
			}
		}
		if bestIndex < 0 {
			break
		}
		t := s.waiting[bestIndex]
		s.waiting = slices.Delete(s.waiting, bestIndex, bestIndex+1)
		if t.isObsolete() {
			t.replica.raft.ReportSnapshot(uint64(t.to.id), raft.SnapshotFailure)
			continue
		}
		t.to.beginSnapshot(t.replica.applied.Index)
		t.startTime, t.retryTime = s.host.now, s.host.now+s.host.tuning.PeerTimeout
		s.outgoing = append(s.outgoing, t)
	}
	var reservedSizes [maxOutgoingSnapshotCount]int
	for _, t := range s.outgoing {
		count := snapshotWindow - len(t.unacknowledged)
		if t.acknowledgedCount == 0 {
			count = 1 - len(t.unacknowledged) // The later chunks depend on the inventory.
		}
		// The transfers to one peer share the element of the first.
		reservedSize := &reservedSizes[slices.IndexFunc(s.outgoing, func(other *outgoingSnapshot) bool { return other.to.peer == t.to.peer })]
		count = min(count, (t.to.peer.link.bulk.getFreeSize()-*reservedSize+nominalChunkSize-1)/nominalChunkSize)
		isLimited := s.getCopyRate(t) > 0
		if isLimited {
			count = min(count, 1)
		}
		if count > 0 && !t.isRead && s.host.isDue(s.readTime) && (!isLimited || s.host.isDue(t.readTime)) {
			*reservedSize += count * nominalChunkSize
			s.host.taskQueues.snapshots = append(s.host.taskQueues.snapshots, &readChunksOperation{transfer: t, group: t.replica.group, maxCount: count, inventory: t.inventory})
			t.inventory = nil
		}
	}
}

func (t *outgoingSnapshot) buildChunk(index uint64, data []byte) *replicationpb.SnapshotChunk {
	return &replicationpb.SnapshotChunk{
		Group: t.replica.group, TransferId: t.id, From: uint64(t.replica.id), To: uint64(t.to.id), Term: t.term, ChunkIndex: index, Data: data,
		IsCopy: t.replica.leader == nil,
	}
}

func (s *snapshotSender) sendChunks(t *outgoingSnapshot, firstOffset int) {
	for offset := firstOffset; offset < len(t.unacknowledged); offset++ {
		size := s.host.peers.sendBulkEnvelope(t.to.peer, t.buildChunk(t.acknowledgedCount+uint64(offset), t.unacknowledged[offset]))
		t.bulkSequence = t.to.peer.link.bulk.sequence
		s.host.counters.SnapshotByteCount += uint64(size)
		// The credit of one timer step keeps the rounding of deadlines from lowering the rate.
		s.readTime = max(s.readTime, s.host.now-timerResolution) + time.Duration(size)*time.Second/time.Duration(s.host.tuning.SnapshotRate)
		if rate := s.getCopyRate(t); rate > 0 {
			t.readTime = max(t.readTime, s.host.now-timerResolution) + time.Duration(size)*time.Second/time.Duration(rate)
		}
	}
}

func (s *snapshotSender) receiveAck(ack *replicationpb.SnapshotAck) {
	index := slices.IndexFunc(s.outgoing, func(t *outgoingSnapshot) bool { return t.id == ack.TransferId })
	if index < 0 {
		return
	}
	switch t := s.outgoing[index]; {
	case ack.IsRefused:
		// Only the refusal after a failed write, as on a full disk, counts chunks.
		if ack.ChunkCount > 0 {
			t.to.snapshotRetryDelay = min(max(2*t.to.snapshotRetryDelay, s.host.tuning.PeerTimeout), maxSnapshotRetryDelay)
			t.to.snapshotRetryTime = s.host.now + t.to.snapshotRetryDelay
		} else if t.acknowledgedCount == 0 {
			t.to.rebuild.status.SnapshotCount-- // A busy receiver has not let it start.
		}
		s.end(t, raft.SnapshotFailure)
	case ack.IsComplete:
		// Raft asks for another snapshot if a heartbeat is answered before this one is installed.
		t.to.snapshotRetryTime = s.host.now + s.host.tuning.PeerTimeout
		s.end(t, raft.SnapshotFinish)
	case ack.ChunkCount > t.acknowledgedCount && ack.ChunkCount-t.acknowledgedCount <= uint64(len(t.unacknowledged)):
		t.unacknowledged = slices.Delete(t.unacknowledged, 0, int(ack.ChunkCount-t.acknowledgedCount))
		if t.acknowledgedCount = ack.ChunkCount; ack.ChunkCount == 1 {
			t.inventory = ack.Inventory
		}
		t.retryTime, t.retryCount, t.wasInflight = s.host.now+s.host.tuning.PeerTimeout, 0, false
	}
}

func (s *snapshotSender) runTimers() {
	for _, t := range slices.Clone(s.outgoing) {
		h, link := s.host, &t.to.peer.link
		isBulkStalled := min(link.bulk.getOldestAge(h.now), h.now-t.startTime) > bulkTimeoutCount*h.tuning.PeerTimeout
		if h.peers.isLongSilent(t.to.peer) || t.retryCount >= snapshotTimeoutCount || isBulkStalled || t.isObsolete() {
			s.end(t, raft.SnapshotFailure)
		} else if h.now >= t.retryTime && t.to.peer.isLive {
			t.retryTime = h.now + h.tuning.PeerTimeout
			s.retryTransfer(t)
		}
	}
}

// retryTransfer follows a timeout without progress. A copy of a chunk that is still crossing a slow link would only delay it.
func (s *snapshotSender) retryTransfer(t *outgoingSnapshot) {
	p := t.to.peer
	isInflight := p.link.bulk.acknowledgedSequence < t.bulkSequence
	if isInflight || p.link.bulk.getFreeSize() <= 0 {
		// The acknowledgement of this envelope shows that the earlier ones have arrived or are lost.
		s.host.peers.sendBulkEnvelope(p)
	}
	if !isInflight && !t.wasInflight && (len(t.unacknowledged) > 0 || t.isRead) {
		t.retryCount++
		s.sendChunks(t, 0)
	} else if t.acknowledgedCount > 0 {
		outbox := s.host.peers.reserveOutbox(p, 0)
		outbox.SnapshotChunks = append(outbox.SnapshotChunks, t.buildChunk(keepAliveChunkIndex, nil))
	}
	t.wasInflight = isInflight
}

type readChunksOperation struct {
	transfer  *outgoingSnapshot
	group     uint64
	maxCount  int
	inventory []byte

	chunks              [][]byte
	isRead              bool
	readSize, totalSize uint64
	err                 error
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
	t.to.rebuild.status.SentBytes, t.to.rebuild.status.TotalBytes = o.readSize, o.totalSize
	sentCount := len(t.unacknowledged)
	if sentCount == 0 {
		t.retryTime = h.now + h.tuning.PeerTimeout
	}
	t.unacknowledged, t.isRead = append(t.unacknowledged, o.chunks...), o.isRead
	h.snapshotSender.sendChunks(t, sentCount)
}

type closeSourceOperation struct{ transfer *outgoingSnapshot }

func (closeSourceOperation) complete(*Host) {}
