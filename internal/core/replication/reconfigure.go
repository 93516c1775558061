package replication

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// reconfiguration moves the membership of a replica's group towards its target.
type reconfiguration struct {
	replica *replica
	// target lists the nodes that should hold the group, or is nil.
	target          []uint64
	shouldReconcile bool
	// rolledBackID is the last follower that has lost acknowledged entries since target was set, or 0.
	rolledBackID replicaID
	// isRollbackRepeated: that follower also had the previous loss.
	isRollbackRepeated bool
}

func (c *reconfiguration) recordRollback(id replicaID) {
	c.rolledBackID, c.isRollbackRepeated = id, id == c.rolledBackID
}

// SetTarget names the nodes that should hold group. A replica without a leader
// probes them. If shouldReconcile, a leader changes the membership, one replica at
// a time, until it matches.
func (h *Host) SetTarget(group uint64, nodeIDs []uint64, shouldReconcile bool) {
	if r := h.replicas.get(group); r != nil && (!slices.Equal(r.reconfiguration.target, nodeIDs) || r.reconfiguration.shouldReconcile != shouldReconcile) {
		r.reconfiguration = reconfiguration{replica: r, target: nodeIDs, shouldReconcile: shouldReconcile}
		r.markDirty()
	}
}

// PredecessorLookup returns the node among voters that must lose its vote in the change that
// promotes nodeID, or 0. Of several equally suitable nodes, it returns the first.
type PredecessorLookup func(group, nodeID uint64, voters []uint64) uint64

// SetPredecessorLookup lets the placement layer, which knows the failure domains, pair promotions with demotions.
func (h *Host) SetPredecessorLookup(lookup PredecessorLookup) { h.findPredecessor = lookup }

// PendingSuccessorLookup reports whether nodeID is the source of a move with a destination that is not in voters.
type PendingSuccessorLookup func(group, nodeID uint64, voters []uint64) bool

// SetPendingSuccessorLookup lets the placement layer tell an excluded source from the other learners outside a target.
func (h *Host) SetPendingSuccessorLookup(lookup PendingSuccessorLookup) {
	h.hasPendingSuccessor = lookup
}

// reconcileMembers proposes the next step from the membership towards the target.
// An intact voter leaves only once its replacement has caught up, and in the change that promotes
// that: they may share a failure domain, so no set of voters may contain both.
func (c *reconfiguration) reconcileMembers() {
	r := c.replica
	l := r.leader
	switch {
	case !l.isReady || r.applied.Index < l.changeIndex:
		return
	case r.isJoint():
		c.leaveJointConfiguration()
		return
	case c.excludeSilentFollower() || c.readmitLearner() || !c.shouldReconcile:
		return
	}
	var surplusVoter, readyLearner *follower
	isComplete := true
	for _, f := range l.followers {
		isTarget := slices.Contains(c.target, f.peer.nodeID)
		switch {
		case !isTarget && !f.isVoter && c.shouldKeepLearner(f):
		case !isTarget && !f.isVoter:
			c.proposeLearnerChange(raftpb.ConfChangeRemoveNode, f.id)
			return
		case !isTarget && c.shouldDemoteEarly(f):
			c.proposeVoterChange(0, f.id)
			return
		case !isTarget && (surplusVoter == nil || !f.isResponsive):
			surplusVoter = f
		case c.canPromote(f):
			readyLearner = f
		}
		isComplete = isComplete && f.isVoter
	}
	for _, nodeID := range c.target {
		if nodeID == r.host.nodeID || l.findFollower(nodeID) != nil {
			continue
		}
		if isComplete = false; r.host.peers.watchPeer(nodeID).isLive {
			c.proposeLearnerChange(raftpb.ConfChangeAddLearnerNode, makeReplicaID(r.log.last.Index+1, nodeID))
			return
		}
	}
	switch {
	case surplusVoter != nil && len(r.members.voters) > len(c.target) && r.canRemove(surplusVoter):
		c.proposeVoterChange(0, surplusVoter.id)
	case readyLearner != nil:
		c.promoteLearner(readyLearner.id, cmp.Or(c.findPredecessor(readyLearner.peer.nodeID), c.findSurplusVoter()))
	case isComplete && !slices.Contains(c.target, r.host.nodeID):
		// The group shrinks, and the next leader proposes the demotion.
		_ = slices.ContainsFunc(c.target, func(nodeID uint64) bool { return r.leader.startTransfer(nodeID) })
	}
}

// shouldDemoteEarly reports whether a voter outside the target is excluded like a silent one.
// Each of its rollbacks restarts the term, so its successor's snapshot may never finish.
func (c *reconfiguration) shouldDemoteEarly(f *follower) bool {
	return f.id == c.rolledBackID && c.isRollbackRepeated && c.replica.canExclude() && c.replica.canRemove(f)
}

// shouldSkipRefill is shouldDemoteEarly for an even number of voters, which cannot exclude one.
// The leader keeps its term, and so leaves f without its lost entries, while the other voters are a majority.
func (c *reconfiguration) shouldSkipRefill(f *follower) bool {
	r := c.replica
	return f.id == c.rolledBackID && c.isRollbackRepeated && c.shouldReconcile && !slices.Contains(c.target, f.peer.nodeID) &&
		!r.canExclude() && r.countCloseVoters(f) > len(r.members.voters)/2
}

// shouldKeepLearner reports whether a learner outside the target stays until its successor has a copy.
// A removed replica deletes its data when it returns, which may by then be the last copy.
func (c *reconfiguration) shouldKeepLearner(f *follower) bool {
	r := c.replica
	// Each further rollback would restart the term, and so cancel the successor's snapshot.
	if f.id == c.rolledBackID || slices.Contains(r.host.peers.removedNodes, f.peer.nodeID) {
		return false
	}
	return r.host.hasPendingSuccessor != nil && r.host.hasPendingSuccessor(r.group, f.peer.nodeID, listNodes(r.members.voters))
}

// leaveJointConfiguration proposes the empty change, which makes a demoted leader step down.
// Such a leader hands over instead if it can, and its successor proposes the change.
func (c *reconfiguration) leaveJointConfiguration() {
	r := c.replica
	if r.leader.pendingHandover != nil {
		return
	}
	if slices.Contains(r.log.confState.GetVoters(), uint64(r.id)) || !r.leader.startTransfer(0) {
		c.proposeChange(&raftpb.ConfChangeV2{})
		return
	}
	// A promoted transferee campaigns only once it knows that its promotion is committed.
	r.raft.sendHeartbeats()
}

// listVotersInDemotionOrder returns the unresponsive voters first, and the leader last.
func (l *leaderState) listVotersInDemotionOrder() (voters []replicaID) {
	for _, isResponsive := range []bool{false, true} {
		for _, f := range l.followers {
			if f.isVoter && f.isResponsive == isResponsive {
				voters = append(voters, f.id)
			}
		}
	}
	return append(voters, l.replica.id)
}

// findSurplusVoter returns the next voter to demote that is not in the target, or 0.
func (c *reconfiguration) findSurplusVoter() replicaID {
	for _, id := range c.replica.leader.listVotersInDemotionOrder() {
		if !slices.Contains(c.target, id.nodeID()) {
			return id
		}
	}
	return 0
}

// findPredecessor returns the voter that the promotion of nodeID must demote, or 0.
func (c *reconfiguration) findPredecessor(nodeID uint64) replicaID {
	r := c.replica
	if r.host.findPredecessor == nil {
		return 0
	}
	voters := r.leader.listVotersInDemotionOrder()
	nodeIDs := make([]uint64, len(voters))
	for index, id := range voters {
		nodeIDs[index] = id.nodeID()
	}
	if index := slices.Index(nodeIDs, r.host.findPredecessor(r.group, nodeID, nodeIDs)); index >= 0 {
		return voters[index]
	}
	return 0
}

// hasSurplusVoter reports whether a move awaits a handover or a demotion. A timer retries
// those, because an idle group receives no message when a handover becomes possible.
func (c *reconfiguration) hasSurplusVoter() bool {
	return c.shouldReconcile && len(c.replica.members.voters) > len(c.target)
}

// canRemove reports whether a majority of the voters other than removed is up to date.
func (r *replica) canRemove(removed *follower) bool {
	return r.countCloseVoters(removed) > (len(r.members.voters)-1)/2
}

// countCloseVoters counts the leader and the up-to-date voters other than omitted.
func (r *replica) countCloseVoters(omitted *follower) int {
	voterCount := 1
	for _, f := range r.leader.followers {
		if f != omitted && f.isVoter && r.isCloseToLeader(f) {
			voterCount++
		}
	}
	return voterCount
}

func buildChange(changeType raftpb.ConfChangeType, id replicaID) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: &changeType, NodeId: new(uint64(id))}
}

// proposeLearnerChange adds or removes a learner, which no majority depends on.
func (c *reconfiguration) proposeLearnerChange(changeType raftpb.ConfChangeType, id replicaID) {
	c.proposeChange(&raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{buildChange(changeType, id)}})
}

// proposeVoterChange enters a joint configuration, in which commits and elections need a
// majority of the old and of the new voters. One of promoted and demoted may be 0.
//
// Recovery needs a committed entry on a majority of replicas that know themselves to be
// voters. A change of one voter in one step, though safe in plain Raft, breaks that: the
// entry may be on a demoted replica, or on a promoted one that has not seen the commit.
func (c *reconfiguration) proposeVoterChange(promoted, demoted replicaID) {
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	if promoted != 0 {
		change.Changes = append(change.Changes, buildChange(raftpb.ConfChangeAddNode, promoted))
	}
	if demoted != 0 {
		// It becomes a learner first, which recovering replicas still ask: until one more
		// entry commits, it can be elected by voters that have not applied its demotion.
		change.Changes = append(change.Changes, buildChange(raftpb.ConfChangeAddLearnerNode, demoted))
	}
	c.proposeChange(change)
}

// proposeChange must directly follow the processing of Raft's output, so that r.log.last is exact.
func (c *reconfiguration) proposeChange(change *raftpb.ConfChangeV2) {
	r := c.replica
	if r.raft.ProposeConfChange(change) == nil {
		r.leader.changeIndex = r.log.last.Index + 1
		r.leader.expectResponses()
		r.markDirty()
	}
}

// applyChange applies a committed change and returns the new configuration.
func (c *reconfiguration) applyChange(entry *raftpb.Entry) *raftpb.ConfState {
	r := c.replica
	change := decodeMembershipChange(entry)
	if isPromotion(change) && r.isJoint() {
		r.raft.ApplyConfChange(&raftpb.ConfChangeV2{})
	}
	state := r.raft.ApplyConfChange(change)
	r.log.confState = state
	r.setMembers(makeMembership(getEntryID(entry), state))
	if r.leader != nil {
		r.host.counters.MembershipChangeCount++
		r.leader.updateFollowers()
		r.persistExclusion()
		r.raft.sendHeartbeats()
		r.leader.expectResponses()
	}
	return state
}
