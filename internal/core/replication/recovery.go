package replication

import (
	"maps"
	"slices"
	"time"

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
//     vote or acknowledgement is among them. exclusion.go exempts some learners,
//     and holders.go adds nodes for a replica that no other voter can vouch for.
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
	replica *replica
	// Without a leader, the replica probes at probeTime.
	probeTime  time.Duration
	probeCount int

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

// listAwaitedNodes returns the nodes whose answers the replica still needs.
func (c *recovery) listAwaitedNodes() []uint64 {
	r := c.replica
	nodeIDs := r.listRequiredNodes()
	if slices.ContainsFunc(nodeIDs, r.host.peers.isRemovedAndSilent) {
		// The removed node may have been the last one to know that the group has moved.
		nodeIDs = append(nodeIDs, r.reconfiguration.target...)
	}
	nodeIDs = slices.Concat(nodeIDs, c.listSuccessors(), c.listAwaitedSubstitutes(), c.listSubstitutedLearners(), c.listPossibleHolders())
	slices.Sort(nodeIDs)
	return slices.DeleteFunc(slices.Compact(nodeIDs), func(nodeID uint64) bool {
		return nodeID == r.host.nodeID || c.answers[nodeID] != nil || r.host.peers.isRemovedAndSilent(nodeID) ||
			(planted.IsActive(planted.SkipVoterBeforeExclusion) && slices.Contains(r.host.peers.silentNodes, nodeID))
	})
}

// listSuccessors returns the nodes that answer for a voter that has no data and whose map says
// that the group has left it. It may have lost the only tombstone that would name the newer members.
func (c *recovery) listSuccessors() (nodeIDs []uint64) {
	voters := c.replica.getNewestMembership().voters
	if len(voters) < 2 || c.replica.isAwaitingFirstCommit() {
		return nil
	}
	for _, nodeID := range listNodes(voters) {
		nodeIDs = append(nodeIDs, c.answers[nodeID].GetSuccessorNodes()...)
	}
	return slices.DeleteFunc(nodeIDs, c.replica.host.isGone)
}

// SetSuccessorLookup sets the function that returns the nodes that hold a group, or nil if this node is among them.
func (h *Host) SetSuccessorLookup(findSuccessors func(group uint64) []uint64) {
	h.findSuccessors = findSuccessors
}

// SetRemovedNodes names the nodes that have left the cluster for good. The targets of the same map must be set with it.
func (h *Host) SetRemovedNodes(nodeIDs []uint64) { h.peers.removedNodes = nodeIDs }

// isRemovedAndSilent leaves a removed node that still runs the time to answer.
func (t *peerTable) isRemovedAndSilent(nodeID uint64) bool {
	if nodeID == t.host.nodeID || t.host.now < t.host.tuning.PeerTimeout || !slices.Contains(t.removedNodes, nodeID) {
		return false
	}
	p := t.get(nodeID)
	return p == nil || !p.isLive
}

func (c *recovery) addProbeHint(nodeID uint64) {
	r := c.replica
	if !slices.Contains(c.hints, nodeID) {
		c.hints = append(c.hints, nodeID)
		c.probeTime = r.host.scheduleScan(r.host.now)
	}
}

// sendProbes asks every node that may know the group. Besides recovery, this is
// how a replica without a leader finds one, or learns that it was removed.
func (c *recovery) sendProbes() {
	r := c.replica
	nodeIDs := slices.Concat(r.listRequiredNodes(), c.listSuccessors(), c.listAwaitedSubstitutes(), c.listSubstitutedLearners(), c.listPossibleHolders(), c.hints, r.reconfiguration.target)
	// A learner gets no pre-vote, so only a probe tells it that its leader has stepped down.
	nodeIDs = append(nodeIDs, listNodes(r.members.learners)...)
	slices.Sort(nodeIDs)
	probe := &replicationpb.Probe{Group: r.group, ReplicaId: uint64(r.id), Nonce: c.nonce, IsComparing: c.isComparing}
	for _, nodeID := range slices.Compact(nodeIDs) {
		if nodeID != r.host.nodeID && c.shouldProbe(r.host.peers.watchPeer(nodeID)) {
			outbox := r.host.peers.reserveOutbox(r.host.peers.getPeer(nodeID), 0)
			outbox.Probes = append(outbox.Probes, probe)
		}
	}
	c.probeTime = r.host.scheduleScan(r.host.now + 2*r.host.tuning.HeartbeatInterval<<min(c.probeCount, 3))
	c.probeCount++
	c.evaluateAnswers()
}

// shouldProbe includes a silent peer that the comparison awaits, because it may use Host.AnswerComparisons.
func (c *recovery) shouldProbe(p *peer) bool {
	h := c.replica.host
	return p.isLive || (c.isComparing && h.now >= h.tuning.PeerTimeout && slices.Contains(c.listAwaitedNodes(), p.nodeID))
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
		reply.IsReset = r.isAwaitingFirstCommit() && r.isCaughtUp()
		// A learner cannot lead, so nobody must wait for the uncommitted end of its log.
		if r.isPossibleLeader() {
			last = r.log.last
		}
	}
	reply.Term, reply.Membership = known.term, known.members.encode()
	last = selectMoreComplete(last, known.members.entry)
	reply.LastIndex, reply.LastTerm = last.Index, last.Term
	return reply
}

// isPossibleLeader is false for a learner, unless it lags in applying and so cannot be sure that it still is one.
func (r *replica) isPossibleLeader() bool {
	return r.members.hasVoter(r.id) || r.members.entry.Index < r.hardState.GetCommit()
}

func (t *peerTable) sendProbeReply(p *peer, reply *replicationpb.ProbeReply) {
	outbox := t.reserveOutbox(p, messageOverhead)
	outbox.ProbeReplies = append(outbox.ProbeReplies, reply)
}

func (h *Host) buildProbeReply(probe *replicationpb.Probe) *replicationpb.ProbeReply {
	if r := h.replicas.get(probe.Group); r != nil {
		r.process()
	}
	reply := h.describeGroup(probe.Group)
	mark := h.getWatermark(probe.Group)
	reply.Nonce, reply.SubstitutionWatermark = probe.Nonce, mark.SubstitutionIndex
	reply.MembershipWatermark, reply.MembershipWatermarkTerm = mark.MembershipIndex, mark.MembershipTerm
	if reply.DataState != dataComplete && h.findSuccessors != nil {
		reply.SuccessorNodes = h.findSuccessors(probe.Group)
	}
	return reply
}

func (h *Host) receiveProbe(p *peer, probe *replicationpb.Probe) {
	id := replicaID(probe.ReplicaId)
	if id.nodeID() != p.nodeID {
		return
	}
	r := h.replicas.get(probe.Group)
	h.peers.sendProbeReply(p, h.buildProbeReply(probe))
	if r == nil || r.isClosed {
		return
	}
	r.election.handleLeaderlessPeer(p)
	if r.leader == nil || !probe.IsComparing {
		return
	}
	if f := r.leader.findFollower(p.nodeID); f != nil {
		f.isResponsive = false
	}
	if r.leader.isReady && r.members.hasLearner(id) {
		r.leader.queueRead(pendingRead{probe: probe})
	}
}

// confirmLearner answers a probe after a majority has confirmed the replica's leadership.
func (c *recovery) confirmLearner(probe *replicationpb.Probe) {
	r := c.replica
	id := replicaID(probe.ReplicaId)
	reply := r.host.describeGroup(r.group)
	reply.Nonce = probe.Nonce
	reply.IsLearnerConfirmed = r.members.hasLearner(id) && slices.Contains(r.reconfiguration.target, id.nodeID()) &&
		!slices.Contains(reply.PendingMembers, probe.ReplicaId)
	r.host.peers.sendProbeReply(r.host.peers.getPeer(id.nodeID()), reply)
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
	if r.recovery.newest.hasRemoved(r.id) {
		r.handleRemoval(r.recovery.newest)
		return
	}
	if !slices.Equal(previous.listReplicas(), r.recovery.newest.listReplicas()) {
		r.recovery.probeTime = h.scheduleScan(h.now)
	}
	r.recovery.learnCommit(members.entry)
	if reply.Nonce != r.recovery.nonce || r.isClosed || r.isCaughtUp() {
		return
	}
	if r.recovery.answers == nil {
		r.recovery.answers = map[uint64]*replicationpb.ProbeReply{}
	}
	r.recovery.answers[p.nodeID] = reply
	if r.recovery.isComparing && (reply.IsLearnerConfirmed || (reply.IsReset && members.hasVoter(r.id))) {
		if reply.IsLearnerConfirmed {
			r.recovery.markComplete()
		}
		r.recovery.endComparison()
	}
	r.recovery.evaluateAnswers()
}

// learnCommit advances the commit index of a replica without a leader. Otherwise
// it could wait for the vote of a replica whose removal is already committed.
func (c *recovery) learnCommit(committed storage.EntryID) {
	r := c.replica
	r.process()
	if r.isClosed || r.leaderID != 0 || committed.Index <= r.hardState.GetCommit() || r.log.findTerm(committed.Index) != committed.Term {
		return
	}
	r.raft.advanceCommit(committed.Index)
}

func (c *recovery) evaluateAnswers() {
	r := c.replica
	if r.isCaughtUp() || r.reset != nil || c.mayLackCommittedEntries() {
		return
	}
	c.updateLogFloor()
	if c.isComparing && r.getNewestMembership().entry.Index >= r.id.creationIndex() && len(c.listAwaitedNodes()) == 0 &&
		!c.hasUnknownHolders() && !c.isListeningForHolders() && !r.host.holdsComparisons {
		if !r.mayBeVoter() {
			c.markComplete()
		}
		c.endComparison()
	}
	r.markDirty()
}

// updateLogFloor follows the latest answers, downwards too: the most complete log
// may have ended in entries that were never committed and no longer exist.
func (c *recovery) updateLogFloor() { c.logFloor = c.findMostCompleteAnswer() }

func (c *recovery) findMostCompleteAnswer() storage.EntryID {
	last := c.newest.entry
	for _, nodeID := range c.replica.listRequiredNodes() {
		last = selectMoreComplete(last, storage.EntryID{Index: c.answers[nodeID].GetLastIndex(), Term: c.answers[nodeID].GetLastTerm()})
	}
	return last
}

// endComparison lets the replica take part in Raft, under rules 2 and 3.
func (c *recovery) endComparison() {
	r := c.replica
	c.updateLogFloor()
	c.termFloor = r.host.describeGroup(r.group).Term
	for _, answer := range c.answers {
		c.termFloor = max(c.termFloor, answer.Term)
	}
	c.isComparing = false
	r.raft.adoptTerm(c.termFloor)
	r.election.schedule()
	if !r.canCampaign() {
		// No pre-vote will tell the leader that this replica now listens.
		c.probeTime = r.host.scheduleScan(r.host.now)
	}
}

// AssertDiskIsCurrent records the operator's assertion that this node's disk is not
// a restored copy. Replicas stop waiting for a silent peer's answer or log; it returns
// their number. A false assertion can lose acknowledged events. Replicas that have
// lost data keep waiting, because for them the assertion cannot be true.
func (h *Host) AssertDiskIsCurrent() int {
	releasedCount := 0
	for _, r := range h.replicas.values {
		if r.recovery.canAssert() {
			maps.DeleteFunc(r.recovery.answers, func(nodeID uint64, _ *replicationpb.ProbeReply) bool { return !h.peers.getPeer(nodeID).isLive })
			r.recovery.endComparison()
			releasedCount++
		}
	}
	h.logger.Warn("operator asserted that the disk is current", "released_replica_count", releasedCount)
	return releasedCount
}

func (c *recovery) canAssert() bool {
	r := c.replica
	return !r.isCaughtUp() && r.leaderID == 0 && r.dataState == dataComplete && r.reset == nil && !c.mayLackCommittedEntries() &&
		len(c.listAwaitedSubstitutes()) == 0
}
