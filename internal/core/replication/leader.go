package replication

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

// leaderState is the state of a replica for one term in which it leads.
type leaderState struct {
	replica   *replica
	term      uint64
	startTime time.Duration
	followers []*follower
	isReady   bool
	// contactTime is the last time at which a majority was in contact.
	contactTime time.Duration
	// progressTime is the last time at which commitIndex advanced or was the end of the log.
	progressTime time.Duration
	commitIndex  uint64

	// At heartbeatTime, a group with unacknowledged work sends heartbeats. At idleHeartbeatTime, any group does.
	heartbeatTime     time.Duration
	idleHeartbeatTime time.Duration
	// retryCount counts the heartbeats since a follower last made progress.
	retryCount int
	// expectedIndex was the last index at the previous heartbeatTime.
	expectedIndex uint64

	reads          []pendingRead
	readBatchCount uint64

	// transferee, if not 0, is the replica that is to lead by transferDeadline.
	transferee       replicaID
	transferDeadline time.Duration
	pendingHandover  *pendingHandover // may be nil
	// changeIndex is the index of the last proposed membership change.
	changeIndex    uint64
	checkpointTime time.Duration
	load           Load
}

// follower is a leader's view of another replica.
type follower struct {
	id      replicaID
	peer    *peer
	isVoter bool
	// isResponsive: the replica has answered in this term since its node was last cut off.
	isResponsive bool
	// isLost is RaftMessage.IsLost of the last response.
	isLost      bool
	matchIndex  uint64
	commitIndex uint64
	// matchTime is the last time at which matchIndex advanced.
	matchTime time.Duration
	// needsAppend: Raft's next append probes the follower's log, so it is sent even if empty.
	needsAppend bool
	lag         lagMeter
	rebuild     rebuild
	// The follower has queuedAppendCount appends in its peer's appendQueue. The last ends at queuedIndex, and has finishTag.
	queuedAppendCount      int
	queuedIndex, finishTag uint64
	// No snapshot starts before snapshotRetryTime, which is snapshotRetryDelay after the follower failed to store one.
	snapshotRetryTime, snapshotRetryDelay time.Duration
}

func (l *leaderState) findFollower(nodeID uint64) *follower {
	for _, f := range l.followers {
		if f.peer.nodeID == nodeID {
			return f
		}
	}
	return nil
}

func (r *replica) beginLeadership() {
	r.host.counters.ElectionCount++
	r.leader = &leaderState{
		replica:           r,
		term:              r.hardState.GetTerm(),
		startTime:         r.host.now,
		contactTime:       r.host.now,
		progressTime:      r.host.now,
		idleHeartbeatTime: r.host.peers.alignWithPings(r.host.now + r.host.drawJitter(r.host.tuning.IdleHeartbeatInterval)),
		checkpointTime:    r.host.now + r.host.tuning.CheckpointInterval/10 + r.host.drawJitter(r.host.tuning.CheckpointInterval),
	}
	r.leader.startHeartbeatTimer(r.host.tuning.HeartbeatInterval)
	r.leader.updateFollowers()
}

func (r *replica) endLeadership() {
	r.leader.failReads()
	r.host.snapshotSender.cancel(r)
	r.leader = nil
}

// updateFollowers makes the leader's followers match its membership.
func (l *leaderState) updateFollowers() {
	r := l.replica
	var followers []*follower
	for _, member := range r.members.listReplicas() {
		id := replicaID(member)
		if id == r.id {
			continue
		}
		f := l.findFollower(id.nodeID())
		if f == nil || f.id != id {
			f = &follower{id: id, peer: r.host.peers.getPeer(id.nodeID()), lag: newLagMeter()}
		}
		f.isVoter = r.members.hasVoter(id)
		followers = append(followers, f)
	}
	for _, f := range l.followers {
		if !slices.Contains(followers, f) {
			// Raft sends nothing more to a removed replica.
			r.host.peers.sendProbeReply(f.peer, r.host.describeGroup(r.group))
		}
	}
	l.followers = followers
}

func (h *Host) findReadyLeader(operation string, group uint64) (*replica, error) {
	r := h.replicas.get(group)
	if r == nil || r.leader == nil || !r.leader.isReady {
		return nil, fmt.Errorf("%s in group %d on node %d: %w", operation, group, h.nodeID, ErrNotLeader)
	}
	return r, nil
}

// Propose appends a command from storage.EncodeCommand to the log of a partition.
// If it fails, the next Flush reports that the leadership is not ready.
func (h *Host) Propose(group uint64, command []byte) error {
	r, err := h.findReadyLeader("propose", group)
	if err != nil {
		return err
	}
	r.markDirty()
	// Raft may have changed its term since the last Flush.
	if status := r.raft.BasicStatus(); status.GetTerm() != r.leader.term || r.raft.Propose(command) != nil {
		return fmt.Errorf("propose in group %d on node %d: term %d has ended: %w", group, h.nodeID, r.leader.term, ErrNotLeader)
	}
	r.leader.load.EntryCount++
	r.leader.load.ByteCount += uint64(len(command))
	return nil
}

// ProposeValues appends an atomic change of values to the log of the metadata group.
func (h *Host) ProposeValues(values []storage.Value) error {
	batch := &replicationpb.ValueBatch{Version: formatVersion}
	for _, value := range values {
		batch.Values = append(batch.Values, &replicationpb.Value{Key: value.Key, Data: value.Data})
	}
	return h.Propose(MetadataGroup, mustMarshal(batch))
}

// IsCongested reports whether so many entries wait to be applied that the caller
// should refuse new work for group. That refusal is what bounds a leader's memory.
func (h *Host) IsCongested(group uint64) bool {
	r := h.replicas.get(group)
	return r != nil && (r.log.cacheSize > congestedGroupSize || h.cacheSize > h.tuning.MaxBacklogSize/4*3)
}

// HasMajorityContact reports whether this node leads group and has been in contact
// with a majority within Tuning.PeerTimeout. It bounds staleness in time only;
// ReadIndex gives a guarantee.
func (h *Host) HasMajorityContact(group uint64) bool {
	r := h.replicas.get(group)
	return r != nil && r.leader != nil && r.hasMajorityContact()
}

func (r *replica) hasMajorityContact() bool {
	return r.hasContactWithMajorityOf(r.log.confState.GetVoters()) && r.hasContactWithMajorityOf(r.log.confState.GetVotersOutgoing())
}

// hasContactWithMajorityOf is true for no voters, as the outgoing ones are outside a joint configuration.
func (r *replica) hasContactWithMajorityOf(voters []uint64) bool {
	// A live follower may not have answered yet when the previous leader stops after its handover.
	isNewTerm := r.host.now-r.leader.startTime < r.host.tuning.PeerTimeout/2
	contactCount := 0
	for _, id := range voters {
		if f := r.leader.findFollower(replicaID(id).nodeID()); replicaID(id) == r.id || (f != nil && (f.isResponsive || isNewTerm && f.peer.isLive)) {
			contactCount++
		}
	}
	return len(voters) == 0 || contactCount > len(voters)/2
}

// checkFollowerResponse records a response and reports whether r may step it.
func (r *replica) checkFollowerResponse(m *replicationpb.RaftMessage) bool {
	if r.leader == nil || m.Term != r.leader.term {
		return true
	}
	f := r.leader.findFollower(replicaID(m.From).nodeID())
	if f == nil || f.id != replicaID(m.From) {
		return false
	}
	f.isResponsive, f.isLost, f.commitIndex = f.peer.isLive, m.IsLost, m.Commit
	isAppendResponse := raftpb.MessageType(m.Type) == raftpb.MsgAppResp
	f.needsAppend = f.needsAppend || !isAppendResponse || m.Reject
	switch {
	case !isAppendResponse:
	case m.Reject && m.Index <= f.matchIndex && f.matchIndex > 0:
		// Raft never lowers a follower's match index within a term.
		if r.reconfiguration.shouldSkipRefill(f) {
			return false
		}
		r.host.logger.Debug("follower lost acknowledged entries", "group", r.group, "peer", f.peer.nodeID, "match_index", f.matchIndex)
		r.host.counters.RollbackCount++
		r.reconfiguration.recordRollback(f.id)
		r.election.restartTerm()
		return false
	case !m.Reject && m.Index > f.matchIndex:
		f.matchIndex, f.matchTime, r.leader.retryCount = m.Index, r.host.now, 0
	}
	return true
}

// advance acts on the progress of a leader's followers and of its own disk.
func (l *leaderState) advance() {
	r := l.replica
	l.isReady = r.applied.Term == l.term && l.transferee == 0
	if commitIndex := r.hardState.GetCommit(); commitIndex > l.commitIndex {
		l.commitIndex, l.progressTime = commitIndex, r.host.now
		if r.group == MetadataGroup {
			// A removed node exits once it has the map, so this disk must not be the only one that knows the commit.
			r.raft.sendHeartbeats()
		}
	}
	r.replicatedIndex = r.applied.Index
	for _, f := range l.followers {
		r.replicatedIndex = min(r.replicatedIndex, f.matchIndex)
		f.lag.update(r.host.now, f.matchIndex, r.hardState.GetCommit())
		r.advanceRebuild(f)
	}
	r.evictEntries(0)
	l.finishReads()
	r.reconfiguration.reconcileMembers()
}

// resetFollower handles a change in the liveness of a node, which may have lost messages.
func (l *leaderState) resetFollower(nodeID uint64) {
	r := l.replica
	f := l.findFollower(nodeID)
	if f == nil {
		if slices.Contains(r.reconfiguration.target, nodeID) {
			// The node becomes a learner once it is live.
			r.markDirty()
		}
		return
	}
	f.isResponsive = false
	if f.peer.isLive {
		l.wakeGroup()
	} else {
		r.raft.ReportUnreachable(uint64(f.id))
	}
}

func (l *leaderState) runTimers(shouldHandOver bool) {
	r := l.replica
	if l.commitIndex == r.log.last.Index {
		l.progressTime = r.host.now
	}
	if r.hasMajorityContact() {
		l.contactTime = r.host.now
	} else if r.host.now-l.contactTime > r.host.tuning.PeerTimeout+r.host.TimeoutExtension {
		r.election.stepDown()
		return
	}
	if l.transferee != 0 && r.host.isDue(l.transferDeadline) {
		// A transferee without contact is not chosen again, so it need not delay the next handover.
		if r.host.peers.getPeer(l.transferee.nodeID()).isLive {
			r.transferTime = r.host.now + transferBackoffFactor*r.host.tuning.PeerTimeout
		}
		// The caller has dropped its proposals' state, so the term cannot resume.
		r.election.restartTerm()
		return
	}
	if shouldHandOver && l.transferee == 0 {
		l.startTransfer(0)
	}
	if l.pendingHandover != nil {
		l.retryHandover()
	}
	if r.reconfiguration.findFollowerToExclude() != nil || r.reconfiguration.hasSurplusVoter() {
		r.markDirty()
	}
	if r.host.now >= l.checkpointTime {
		r.checkpoint.propose()
	}
	// The timer of a quiescent group has no slot, because it ends with the pings.
	if l.heartbeatTime <= r.host.now {
		l.runHeartbeatTimer()
	}
}
