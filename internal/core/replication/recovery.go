package replication

import (
	"maps"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

// recovery protects a group from a replica that may have forgotten votes and acknowledgements.
// Any disk may be an old copy, so the rules apply at every start. spec/recovery.pml models them.
//
//  1. The replica ignores Raft until every other replica of the newest known membership has answered a probe
//     of this start. Whoever received a forgotten vote or acknowledgement is among them. comparison.go has the exceptions.
//  2. It adopts the highest term in the answers and votes only in later terms.
//  3. It neither votes nor campaigns until its log is as complete as the most complete one in the answers.
//     It gets that log from a leader, or else copies it (copy.go).
//  4. A replica that is empty, damaged or known to be old is lost until then, and its answer is no evidence.
//     Beside a lost voter, a majority of all replicas, learners included, must answer intact.
//
// A node that an operator has removed counts as one that answered with an empty disk.
// No commit relies on a learner, so the answer of a confirmed leader is enough for it. That lets it replace a dead voter.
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
	// isLearnerConfirmed: no commit relies on what the replica has lost, so a snapshot is a complete refill.
	isLearnerConfirmed bool
}

func (c *recovery) finish() { c.answers, c.hints, c.logFloor = nil, nil, storage.EntryID{} }

func (r *replica) isCaughtUp() bool {
	return !r.recovery.isComparing && !isBehind(r.log.last, r.recovery.logFloor)
}

func (r *replica) getNewestMembership() membership {
	return selectNewerMembership(r.members, r.recovery.newest)
}

func (r *replica) canVote() bool { return r.isCaughtUp() && r.dataState == dataComplete }

func (c *recovery) describeComparison() *comparison {
	r, h := c.replica, c.replica.host
	state := &comparison{members: r.getNewestMembership(), listHolders: c.listPossibleHolders}
	addAnswer := func(nodeID uint64, dataState replicationpb.DataState) {
		// The source of a reset is the whole history, so the other voters have lost nothing.
		if dataState == dataComplete || r.isAwaitingFirstCommit() {
			state.intactNodes = append(state.intactNodes, nodeID)
		} else {
			state.lostNodes = append(state.lostNodes, nodeID)
		}
	}
	addAnswer(h.nodeID, r.dataState)
	for _, id := range state.members.learners {
		if nodeID := replicaID(id).nodeID(); c.answers[nodeID].GetIsUnfilled() || (replicaID(id) == r.id && h.isUnfilled(r.group, r.id)) {
			state.unfilledLearners = append(state.unfilledLearners, nodeID)
		}
	}
	// A change takes effect on each replica at a different time.
	var pendingMembers []uint64
	if r.log.last.Index > state.members.entry.Index {
		pendingMembers = r.listPendingMembers()
	}
	for nodeID, answer := range c.answers {
		if addAnswer(nodeID, answer.DataState); answer.LastIndex > state.members.entry.Index {
			pendingMembers = append(pendingMembers, answer.PendingMembers...)
		}
	}
	state.pendingNodes = listNodes(pendingMembers)
	for _, nodeID := range listNodes(slices.Concat(state.members.listReplicas(), pendingMembers)) {
		if c.answers[nodeID] == nil && (h.peers.isRemovedAndSilent(nodeID) || (planted.IsActive(planted.SkipVoterBeforeExclusion) && slices.Contains(h.peers.silentNodes, nodeID))) {
			addAnswer(nodeID, dataLost)
		}
	}
	if (h.watermarks.Groups[r.group].PromotionTerm <= state.members.entry.Term && !c.mayHaveForgottenPromotion()) || planted.IsActive(planted.ForgetPromotion) {
		state.silentLearners = slices.DeleteFunc(listNodes(state.members.learners), func(nodeID uint64) bool { return !c.isSilent(nodeID) })
	}
	return state
}

// isSilent reports whether nodeID is out of contact, and has had the time to make it or is out of contact with an answering node too.
func (c *recovery) isSilent(nodeID uint64) bool {
	h := c.replica.host
	isReported := false
	for answeringID := range c.answers {
		isReported = isReported || slices.Contains(h.peers.getPeer(answeringID).silentNodes, nodeID)
	}
	return nodeID != h.nodeID && !h.peers.getPeer(nodeID).isLive && (isReported || h.now >= c.startTime+h.tuning.PeerTimeout)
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
	state := c.describeComparison()
	// A learner gets no pre-vote, so only a probe tells it that its leader has stepped down.
	members := slices.Concat(state.members.listReplicas(), r.members.learners)
	nodeIDs := slices.Concat(listNodes(members), state.pendingNodes, c.hints, r.reconfiguration.target)
	if c.isComparing && state.needsHolders() {
		nodeIDs = append(nodeIDs, c.listPossibleHolders()...)
	}
	slices.Sort(nodeIDs)
	for _, nodeID := range slices.Compact(nodeIDs) {
		if nodeID == r.host.nodeID || !r.host.peers.watchPeer(nodeID).isLive {
			continue
		}
		outbox := r.host.peers.reserveOutbox(r.host.peers.getPeer(nodeID), 0)
		outbox.Probes = append(outbox.Probes, &replicationpb.Probe{
			Group: r.group, ReplicaId: uint64(r.id), ReceiverId: uint64(state.members.findReplica(nodeID)), Nonce: c.nonce, IsComparing: c.isComparing,
		})
	}
	r.logCopy.isRequestDue = true
	r.markDirty()
	c.probeTime = r.host.scheduleScan(r.host.now + 2*r.host.tuning.HeartbeatInterval<<min(c.probeCount, 3))
	if silenceTime := c.startTime + r.host.tuning.PeerTimeout; c.isComparing && r.host.now < silenceTime {
		c.probeTime = min(c.probeTime, r.host.scheduleScan(silenceTime))
	}
	c.probeCount++
	c.evaluateAnswers()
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
		reply.HasFreshTerm = r.election.hasFreshTerm
		reply.IsReset = r.isAwaitingFirstCommit() && r.isCaughtUp()
		// A learner cannot lead, so nobody must wait for the uncommitted end of its log.
		if last = r.members.entry; r.mayBeVoter() {
			last = r.log.last
		}
	}
	reply.Term, reply.Membership = known.term, known.members.encode()
	reply.LastIndex, reply.LastTerm = last.Index, last.Term
	return reply
}

// mayBeVoter is false for a learner, unless it lags in applying or has its own promotion in its log.
func (r *replica) mayBeVoter() bool {
	return r.members.hasVoter(r.id) || r.members.entry.Index < r.hardState.GetCommit() || slices.Contains(r.listPendingMembers(), uint64(r.id))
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
	mark := h.watermarks.Groups[probe.Group]
	reply.Nonce, reply.WatermarkIndex, reply.WatermarkTerm = probe.Nonce, mark.Index, mark.Term
	reply.IsUnfilled = h.isUnfilled(probe.Group, replicaID(probe.ReceiverId))
	reply.HeardDiskTick = h.record.PeerDiskTicks[replicaID(probe.ReplicaId).nodeID()]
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
	if r == nil && h.mayCreateReplica(probe.Group, replicaID(probe.ReceiverId)) {
		// This node has lost its disk, and the election may need its vote.
		h.createEmptyReplica(probe.Group, replicaID(probe.ReceiverId))
		h.replicas.get(probe.Group).recovery.addProbeHint(p.nodeID)
	}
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
	if r.stopIfContradicted(members.entry) {
		return
	}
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
	r.recovery.learnCommitsFromWatermarks(reply)
	if reply.Nonce != r.recovery.nonce || r.isClosed || r.isCaughtUp() {
		return
	}
	if c := &r.recovery; c.isComparing && !h.generations.countAnswer(p) {
		c.probeTime = min(c.probeTime, h.scheduleScan(h.now+timerResolution<<min(c.probeCount, 4)/2))
		return
	}
	if r.recovery.answers == nil {
		r.recovery.answers = map[uint64]*replicationpb.ProbeReply{}
	}
	r.recovery.answers[p.nodeID] = reply
	h.diskTicks.receiveAnswer(p, reply)
	if r.recovery.isComparing && (reply.IsLearnerConfirmed || (reply.IsReset && members.hasVoter(r.id))) {
		r.recovery.isLearnerConfirmed = reply.IsLearnerConfirmed
		r.recovery.endComparison()
	}
	r.recovery.evaluateAnswers()
}

// learnCommit advances the commit index of a replica without a leader. Otherwise
// it could wait for the vote of a replica whose removal is already committed.
func (c *recovery) learnCommit(committed storage.EntryID) {
	r := c.replica
	r.process()
	// A watermark of release 0.3.0 has the term 0, which findTerm also returns for a missing entry.
	if r.isClosed || r.leaderID != 0 || committed.Index <= r.hardState.GetCommit() || committed.Term == 0 || r.log.findTerm(committed.Index) != committed.Term {
		return
	}
	r.raft.advanceCommit(committed.Index)
}

func (c *recovery) evaluateAnswers() {
	r := c.replica
	if r.isCaughtUp() || r.reset != nil {
		return
	}
	// Without evidence the answers give no floor, so the replica neither ends its comparison nor lowers the floor that it has.
	state := c.describeComparison()
	if !state.hasEvidence() || !c.reachesWatermarks() {
		return
	}
	c.updateLogFloor()
	if c.isComparing && state.members.entry.Index >= r.id.creationIndex() && len(state.listAwaitedNodes()) == 0 &&
		!c.hasUnknownHolders(state) && (!state.needsHolders() || !r.host.isListeningForHolders()) && !r.host.holdsComparisons {
		c.endComparison()
	}
	r.markDirty()
}

// updateLogFloor follows the latest answers, downwards too: the most complete log
// may have ended in entries that were never committed and no longer exist.
func (c *recovery) updateLogFloor() { c.logFloor = c.findMostCompleteAnswer() }

func (c *recovery) findMostCompleteAnswer() storage.EntryID {
	last := c.newest.entry
	members := listNodes(c.replica.getNewestMembership().listReplicas())
	for nodeID, answer := range c.answers {
		// A replica whose addition is pending has nothing that the members lack, and a removed one may never answer again.
		if slices.Contains(members, nodeID) {
			last = selectMoreComplete(last, getLastEntry(answer))
		}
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
		r.election.hasFreshTerm = r.election.hasFreshTerm || answer.HasFreshTerm
	}
	c.isComparing, r.logCopy.isRequestDue = false, true
	r.raft.adoptTerm(c.termFloor)
	r.election.schedule()
	if !r.canCampaign() {
		// No pre-vote will tell the leader that this replica now listens.
		c.probeTime = r.host.scheduleScan(r.host.now)
	}
}

func (c *recovery) repeatComparison() {
	r := c.replica
	c.isComparing, c.answers, c.nonce, c.startTime, r.promotion = true, nil, r.host.DrawNonce(), r.host.now, nil
	if c.isLearnerConfirmed = false; r.raft.isLeader() {
		r.raft.adoptTerm(r.raft.BasicStatus().GetTerm() + 1)
	}
	r.election.forgetLeader()
	c.probeTime, c.probeCount = r.host.scheduleScan(r.host.now), 0
}

// AssertDiskIsCurrent records the operator's assertion that this node's disk is not a restored copy and, if coversPeers,
// that no other running node's is, unless it counts as lost. Replicas stop waiting for a silent peer's answer or
// log; it returns their number. A false assertion can lose acknowledged events.
func (h *Host) AssertDiskIsCurrent(coversPeers bool) int {
	releasedCount := 0
	for _, r := range h.replicas.values {
		if !r.recovery.canAssert() || (r.dataState != dataComplete && !coversPeers) {
			continue
		}
		if r.dataState == dataComplete {
			maps.DeleteFunc(r.recovery.answers, func(nodeID uint64, _ *replicationpb.ProbeReply) bool { return !h.peers.getPeer(nodeID).isLive })
		}
		r.recovery.endComparison()
		releasedCount++
	}
	return releasedCount
}

func (c *recovery) canAssert() bool {
	r := c.replica
	if r.isCaughtUp() || r.leaderID != 0 || r.reset != nil || r.getNewestMembership().entry.Index < r.id.creationIndex() || !c.reachesWatermarks() {
		return false
	}
	if !c.isComparing {
		return r.dataState == dataComplete && r.logCopy.findSource() == nil
	}
	return c.describeComparison().allowsAssertion(r.host.nodeID)
}
