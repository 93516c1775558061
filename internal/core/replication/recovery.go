package replication

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

// recovery protects a group from a replica that may have forgotten votes and
// acknowledgements. An empty disk is the oldest possible copy, so the same rules
// create a cluster, restart a node and refill a wiped one. spec/recovery.pml models them.
//
//  1. The replica ignores Raft until every other replica of the newest known
//     membership has answered a probe of this start. Whoever received a forgotten
//     vote or acknowledgement is among them. exclusion.go exempts some learners.
//  2. It adopts the highest term in the answers and votes only in later terms.
//  3. Until its log is as complete as the most complete one in the answers, it does
//     not campaign, and votes only for candidates whose log is that complete.
//
// A node that an operator has removed counts as one that answered with an empty disk.
// The rules hold while a minority has lost data; beyond that, loss.go stops the group.
//
// A replica that has never been a voter has nothing to forget, so the word of a
// confirmed leader is enough for it. That lets a learner replace a dead voter.
type recovery struct {
	isComparing bool
	nonce       uint64
	startTime   time.Duration
	// answers holds the latest reply of each node until the replica has caught up.
	answers map[uint64]*replicationpb.ProbeReply
	// newest is the newest membership in any reply.
	newest membership
	// hints lists nodes that have addressed the replica.
	hints     []uint64
	termFloor uint64
	logFloor  storage.EntryID
	// resetIndex is the index at which Host.ResetGroup created the replica in this start, or 0.
	resetIndex uint64
}

func (c *recovery) allowsCandidate(last storage.EntryID) bool { return !isBehind(last, c.logFloor) }

func (c *recovery) finish() { c.answers, c.hints, c.logFloor = nil, nil, storage.EntryID{} }

func (r *replica) isCaughtUp() bool {
	return !r.recovery.isComparing && r.recovery.allowsCandidate(r.log.last)
}

func (r *replica) getNewestMembership() membership {
	return selectNewerMembership(r.members, r.recovery.newest)
}

// listRequiredNodes returns the nodes whose answers rule 1 needs, including this one.
func (r *replica) listRequiredNodes() []uint64 {
	newest := r.getNewestMembership()
	members := newest.listRequiredReplicas()
	for _, answer := range r.recovery.answers {
		// A change takes effect on each replica at a different time.
		if answer.LastIndex > newest.entry.Index {
			members = append(members, answer.PendingMembers...)
		}
	}
	return listNodes(members)
}

// listAwaitedNodes returns the nodes whose answers r still needs.
func (h *Host) listAwaitedNodes(r *replica) []uint64 {
	nodeIDs := r.listRequiredNodes()
	if slices.ContainsFunc(nodeIDs, h.isRemovedAndSilent) {
		// The removed node may have been the last one to know that the group has moved.
		nodeIDs = slices.Compact(slices.Sorted(slices.Values(append(nodeIDs, r.target...))))
	}
	return slices.DeleteFunc(nodeIDs, func(nodeID uint64) bool {
		return nodeID == h.nodeID || r.recovery.answers[nodeID] != nil || h.isRemovedAndSilent(nodeID) ||
			(planted.IsActive(planted.SkipVoterBeforeExclusion) && slices.Contains(h.silentNodes, nodeID))
	})
}

// SetRemovedNodes names the nodes that have left the cluster for good. The targets of the same map must be set with it.
func (h *Host) SetRemovedNodes(nodeIDs []uint64) { h.removedNodes = nodeIDs }

// isRemovedAndSilent leaves a removed node that still runs the time to answer.
func (h *Host) isRemovedAndSilent(nodeID uint64) bool {
	if nodeID == h.nodeID || h.now < h.tuning.PeerTimeout || !slices.Contains(h.removedNodes, nodeID) {
		return false
	}
	p := h.peers.get(nodeID)
	return p == nil || !p.isLive
}

func (h *Host) addProbeHint(r *replica, nodeID uint64) {
	if !slices.Contains(r.recovery.hints, nodeID) {
		r.recovery.hints = append(r.recovery.hints, nodeID)
		r.probeTime = h.scheduleScan(h.now)
	}
}

// sendProbes asks every node that may know the group. Besides recovery, this is
// how a replica without a leader finds one, or learns that it was removed.
func (h *Host) sendProbes(r *replica) {
	nodeIDs := slices.Concat(r.listRequiredNodes(), r.recovery.hints, r.target)
	slices.Sort(nodeIDs)
	probe := &replicationpb.Probe{Group: r.group, ReplicaId: uint64(r.id), Nonce: r.recovery.nonce, IsComparing: r.recovery.isComparing}
	for _, nodeID := range slices.Compact(nodeIDs) {
		if nodeID != h.nodeID && h.watchPeer(nodeID).isLive {
			outbox := h.reserveOutbox(h.getPeer(nodeID), 0)
			outbox.Probes = append(outbox.Probes, probe)
		}
	}
	r.probeTime = h.scheduleScan(h.now + 2*h.tuning.HeartbeatInterval<<min(r.probeCount, 3))
	r.probeCount++
	h.evaluateAnswers(r)
}

// describeGroup returns what this node knows of group, with or without a replica.
func (h *Host) describeGroup(group uint64) *replicationpb.ProbeReply {
	var known remnant
	if stored := h.remnants[group]; stored != nil {
		known = *stored
	}
	reply := &replicationpb.ProbeReply{Group: group, DataState: dataLost}
	var last storage.EntryID
	if r := h.replicas.get(group); r != nil {
		known.term = max(known.term, r.hardState.GetTerm())
		known.members = selectNewerMembership(known.members, r.getNewestMembership())
		reply.PendingMembers, reply.DataState = r.listPendingMembers(), r.dataState
		reply.IsReset = r.hasData && r.recovery.resetIndex == r.hardState.GetCommit()
		// A learner cannot lead, so nobody must wait for the uncommitted end of its log.
		// While it lags in applying, it cannot be sure that it still is one.
		if r.members.hasVoter(r.id) || r.members.entry.Index < r.hardState.GetCommit() {
			last = r.log.last
		}
	}
	reply.Term, reply.Membership = known.term, known.members.encode()
	last = selectMoreComplete(last, known.members.entry)
	reply.LastIndex, reply.LastTerm = last.Index, last.Term
	return reply
}

func (h *Host) sendProbeReply(p *peer, reply *replicationpb.ProbeReply) {
	outbox := h.reserveOutbox(p, messageOverhead)
	outbox.ProbeReplies = append(outbox.ProbeReplies, reply)
}

func (h *Host) receiveProbe(p *peer, probe *replicationpb.Probe) {
	id := replicaID(probe.ReplicaId)
	if id.nodeID() != p.nodeID {
		return
	}
	r := h.replicas.get(probe.Group)
	if r != nil {
		h.processReplica(r)
	}
	reply := h.describeGroup(probe.Group)
	reply.Nonce = probe.Nonce
	h.sendProbeReply(p, reply)
	if r == nil || r.isClosed {
		return
	}
	h.handleLeaderlessPeer(r, p)
	if r.leader == nil || !probe.IsComparing {
		return
	}
	if f := r.leader.findFollower(p.nodeID); f != nil {
		f.isResponsive = false
	}
	if r.leader.isReady && r.members.hasLearner(id) {
		h.queueRead(r, pendingRead{probe: probe})
	}
}

// confirmLearner answers a probe after a majority has confirmed r's leadership.
func (h *Host) confirmLearner(r *replica, probe *replicationpb.Probe) {
	id := replicaID(probe.ReplicaId)
	reply := h.describeGroup(r.group)
	reply.Nonce = probe.Nonce
	reply.IsLearnerConfirmed = r.members.hasLearner(id) && slices.Contains(r.target, id.nodeID()) &&
		!slices.Contains(reply.PendingMembers, probe.ReplicaId)
	h.sendProbeReply(h.getPeer(id.nodeID()), reply)
}

func (h *Host) receiveProbeReply(p *peer, reply *replicationpb.ProbeReply) {
	r := h.replicas.get(reply.Group)
	if r == nil || r.reset != nil {
		return
	}
	// A membership is committed, so it is true however old the reply is.
	members := decodeMembership(reply.Membership)
	previous := r.getNewestMembership()
	r.recovery.newest = selectNewerMembership(previous, members)
	if members.hasRemoved(r.id) {
		h.removeReplica(r)
		return
	}
	if !slices.Equal(previous.listReplicas(), r.recovery.newest.listReplicas()) {
		r.probeTime = h.scheduleScan(h.now)
	}
	h.learnCommit(r, members.entry)
	if reply.Nonce != r.recovery.nonce || r.isClosed || r.isCaughtUp() {
		return
	}
	if r.recovery.answers == nil {
		r.recovery.answers = map[uint64]*replicationpb.ProbeReply{}
	}
	r.recovery.answers[p.nodeID] = reply
	if (reply.IsLearnerConfirmed || reply.IsReset) && r.recovery.isComparing {
		h.markComplete(r)
		h.endComparison(r)
	}
	h.evaluateAnswers(r)
}

// learnCommit advances the commit index of a replica without a leader. Otherwise
// it could wait for the vote of a replica whose removal is already committed.
func (h *Host) learnCommit(r *replica, committed storage.EntryID) {
	h.processReplica(r)
	if r.isClosed || r.leaderID != 0 || committed.Index <= r.hardState.GetCommit() || r.log.findTerm(committed.Index) != committed.Term {
		return
	}
	// Raft has no other way to accept a commit index than a heartbeat.
	h.stepRaft(r, &raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(raft.LocalAppendThread), Term: new(r.hardState.GetTerm()), Commit: &committed.Index,
	})
	h.stepLocal(r, raftpb.MsgForgetLeader)
}

func (h *Host) evaluateAnswers(r *replica) {
	if r.isCaughtUp() || r.reset != nil || h.mayLackCommittedEntries(r) {
		return
	}
	h.updateLogFloor(r)
	if r.recovery.isComparing && r.getNewestMembership().entry.Index >= r.id.creationIndex() && len(h.listAwaitedNodes(r)) == 0 {
		if !r.mayBeVoter() {
			h.markComplete(r)
		}
		h.endComparison(r)
	}
	h.markDirty(r)
}

// updateLogFloor follows the latest answers, downwards too: the most complete log
// may have ended in entries that were never committed and no longer exist.
func (h *Host) updateLogFloor(r *replica) {
	c := &r.recovery
	c.logFloor = c.newest.entry
	for _, nodeID := range r.listRequiredNodes() {
		c.logFloor = selectMoreComplete(c.logFloor, storage.EntryID{Index: c.answers[nodeID].GetLastIndex(), Term: c.answers[nodeID].GetLastTerm()})
	}
}

// endComparison lets r take part in Raft, under rules 2 and 3.
func (h *Host) endComparison(r *replica) {
	h.updateLogFloor(r)
	c := &r.recovery
	c.termFloor = h.describeGroup(r.group).Term
	for _, answer := range c.answers {
		c.termFloor = max(c.termFloor, answer.Term)
	}
	c.isComparing = false
	h.adoptTerm(r, c.termFloor)
	h.scheduleElection(r)
	if !r.canCampaign() {
		// No pre-vote will tell the leader that this replica now listens.
		r.probeTime = h.scheduleScan(h.now)
	}
}

// AssertDiskIsCurrent records the operator's assertion that this node's disk is not
// a restored copy. Replicas stop waiting for a silent peer's answer or log; it returns
// their number. A false assertion can lose acknowledged events. Replicas that have
// lost data keep waiting, because for them the assertion cannot be true.
func (h *Host) AssertDiskIsCurrent() int {
	releasedCount := 0
	for _, r := range h.replicas.values {
		if h.canAssert(r) {
			maps.DeleteFunc(r.recovery.answers, func(nodeID uint64, _ *replicationpb.ProbeReply) bool { return !h.getPeer(nodeID).isLive })
			h.endComparison(r)
			releasedCount++
		}
	}
	h.logger.Warn("operator asserted that the disk is current", "released_replica_count", releasedCount)
	return releasedCount
}

func (h *Host) canAssert(r *replica) bool {
	return !r.isCaughtUp() && r.leaderID == 0 && r.dataState == dataComplete && r.reset == nil && !h.mayLackCommittedEntries(r)
}
