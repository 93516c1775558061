package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// SetTarget names the nodes that should hold group. A replica without a leader
// probes them. If shouldReconcile, a leader changes the membership, one replica at
// a time, until it matches.
func (h *Host) SetTarget(group uint64, nodeIDs []uint64, shouldReconcile bool) {
	if r := h.replicas.get(group); r != nil && (!slices.Equal(r.target, nodeIDs) || r.shouldReconcile != shouldReconcile) {
		r.target, r.shouldReconcile = nodeIDs, shouldReconcile
		h.markDirty(r)
	}
}

// reconcileMembers proposes the next step from the membership towards the target.
// A voter leaves only once its replacement has caught up.
func (h *Host) reconcileMembers(r *replica) {
	l := r.leader
	switch {
	case !l.isReady || r.applied.Index < l.changeIndex:
		return
	case r.isJoint():
		// The empty change ends the joint configuration.
		h.proposeChange(r, &raftpb.ConfChangeV2{})
		return
	case h.excludeSilentFollower(r) || h.readmitLearner(r) || !r.shouldReconcile:
		return
	}
	var surplusVoter, readyLearner *follower
	isComplete := true
	for _, f := range l.followers {
		isTarget := slices.Contains(r.target, f.peer.nodeID)
		switch {
		case !isTarget && !f.isVoter:
			h.proposeLearnerChange(r, raftpb.ConfChangeRemoveNode, f.id)
			return
		case !isTarget && (surplusVoter == nil || !f.isResponsive):
			surplusVoter = f
		case h.canPromote(r, f):
			readyLearner = f
		}
		isComplete = isComplete && f.isVoter
	}
	for _, nodeID := range r.target {
		if nodeID == h.nodeID || l.findFollower(nodeID) != nil {
			continue
		}
		if isComplete = false; h.watchPeer(nodeID).isLive {
			h.proposeLearnerChange(r, raftpb.ConfChangeAddLearnerNode, makeReplicaID(r.log.last.Index+1, nodeID))
			return
		}
	}
	switch {
	case surplusVoter != nil && len(r.members.voters) > len(r.target) && r.canRemove(surplusVoter):
		h.proposeVoterChange(r, nil, surplusVoter)
	case readyLearner != nil:
		h.proposeVoterChange(r, readyLearner, surplusVoter)
	case isComplete && !slices.Contains(r.target, h.nodeID):
		// A leader never proposes its own demotion; its successor does.
		_ = slices.ContainsFunc(r.target, func(nodeID uint64) bool { return h.startTransfer(r, nodeID) })
	}
}

// canRemove reports whether a majority of the voters other than removed is up to date.
func (r *replica) canRemove(removed *follower) bool {
	healthyCount := 1
	for _, f := range r.leader.followers {
		if f != removed && f.isVoter && r.isCloseToLeader(f) {
			healthyCount++
		}
	}
	return healthyCount > (len(r.members.voters)-1)/2
}

func buildChange(changeType raftpb.ConfChangeType, id replicaID) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: &changeType, NodeId: new(uint64(id))}
}

// proposeLearnerChange adds or removes a learner, which no majority depends on.
func (h *Host) proposeLearnerChange(r *replica, changeType raftpb.ConfChangeType, id replicaID) {
	h.proposeChange(r, &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{buildChange(changeType, id)}})
}

// proposeVoterChange enters a joint configuration, in which commits and elections need a
// majority of the old and of the new voters. One of promoted and demoted may be nil.
//
// Recovery needs a committed entry on a majority of replicas that know themselves to be
// voters. A change of one voter in one step, though safe in plain Raft, breaks that: the
// entry may be on a demoted replica, or on a promoted one that has not seen the commit.
func (h *Host) proposeVoterChange(r *replica, promoted, demoted *follower) {
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	if promoted != nil {
		change.Changes = append(change.Changes, buildChange(raftpb.ConfChangeAddNode, promoted.id))
	}
	if demoted != nil {
		// It becomes a learner first, which recovering replicas still ask: until one more
		// entry commits, it can be elected by voters that have not applied its demotion.
		change.Changes = append(change.Changes, buildChange(raftpb.ConfChangeAddLearnerNode, demoted.id))
	}
	h.proposeChange(r, change)
}

// proposeChange must directly follow the processing of Raft's output, so that r.log.last is exact.
func (h *Host) proposeChange(r *replica, change *raftpb.ConfChangeV2) {
	if r.raft.ProposeConfChange(change) == nil {
		r.leader.changeIndex = r.log.last.Index + 1
		h.expectResponses(r)
		h.markDirty(r)
	}
}

// applyMembershipChange applies a committed change and returns the new configuration.
func (h *Host) applyMembershipChange(r *replica, entry *raftpb.Entry) *raftpb.ConfState {
	state := r.raft.ApplyConfChange(decodeMembershipChange(entry))
	r.log.confState = state
	h.setMembers(r, makeMembership(getEntryID(entry), state))
	if r.leader != nil {
		h.counters.MembershipChangeCount++
		h.updateFollowers(r)
		r.persistExclusion()
		h.stepLocal(r, raftpb.MsgBeat)
		h.expectResponses(r)
	}
	return state
}
