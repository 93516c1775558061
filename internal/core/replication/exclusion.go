package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A restarted replica waits for every voter, so a group excludes a silent one by making it a
// learner, and readmits it when it has caught up. spec/recovery.pml models the rules.
//
//  1. Only an odd number of voters shrinks. That leaves the size of a majority as it is, so
//     an entry still commits on as many disks: both of two, or three of four.
//  2. With an even number of voters, a restarted replica does not wait for learners. Any two
//     majorities then share two voters, of which one remembers its vote. That also holds while
//     a move swaps one of those voters, because a quorum then includes a majority of each set.
//  3. It does wait for a learner whose promotion is in any answering replica's log.

// requiresLearners applies rule 2.
func (m membership) requiresLearners() bool { return len(m.voters)%2 == 1 && !m.isEvenSwap }

// listRequiredReplicas returns the replicas that a restarted one waits for.
func (m membership) listRequiredReplicas() []uint64 {
	if !m.requiresLearners() {
		return slices.Clone(m.voters)
	}
	return m.listReplicas()
}

func (t *peerTable) findSilentNodes() {
	t.silentNodes = t.silentNodes[:0]
	for _, p := range t.values {
		switch {
		case p.isLive:
			p.contactTime = p.receiveTime
		case !t.isWatching(p):
			// An empty replica has no members, but watches those that it awaits.
			p.contactTime = t.host.now
		case t.host.isDue(p.contactTime + t.host.tuning.ExclusionDelay):
			t.silentNodes = append(t.silentNodes, p.nodeID)
		}
	}
}

// isLongSilent reports whether p has been out of contact for Tuning.ExclusionDelay.
func (t *peerTable) isLongSilent(p *peer) bool {
	return !p.isLive && t.host.now-p.receiveTime >= t.host.tuning.ExclusionDelay || slices.Contains(t.silentNodes, p.nodeID)
}

// findFollowerToExclude returns a follower that no live voter has heard from, and prefers a voter.
// One that only the leader cannot reach stays, because the others need it if the leader fails.
func (c *reconfiguration) findFollowerToExclude() (excluded *follower) {
	r := c.replica
	if len(r.host.peers.silentNodes) == 0 || !r.members.requiresLearners() {
		return nil
	}
	for _, f := range r.leader.followers {
		isHeard := !slices.Contains(r.host.peers.silentNodes, f.peer.nodeID) || f.peer.isLive || slices.ContainsFunc(r.leader.followers, func(other *follower) bool {
			return other.isVoter && other.peer.isLive && !slices.Contains(other.peer.silentNodes, f.peer.nodeID)
		})
		switch {
		case isHeard:
		case !f.isVoter:
			excluded = f
		case r.canRemove(f):
			return f
		}
	}
	return excluded
}

// excludeSilentFollower reports whether it has proposed a change.
func (c *reconfiguration) excludeSilentFollower() bool {
	switch f := c.findFollowerToExclude(); {
	case f == nil:
		return false
	case f.isVoter && !c.replica.haveOtherVotersSynced(f):
		// Heartbeats need no disk, so only an entry shows whether one is stalled.
		if r := c.replica; r.hardState.GetCommit() == r.log.last.Index && r.raft.Propose(nil) == nil {
			r.leader.changeIndex = r.log.last.Index + 1
			r.markDirty()
			return true
		}
		return false
	case f.isVoter:
		c.replica.host.counters.ExclusionCount++
		c.proposeVoterChange(0, f.id)
	default:
		c.proposeLearnerChange(raftpb.ConfChangeRemoveNode, f.id)
	}
	return true
}

// haveOtherVotersSynced reports whether a majority of the voters other than excluded has just stored an entry, and this node's
// disk works too. If the exclusion committed beside a stalled disk, the group could not even readmit that voter.
func (r *replica) haveOtherVotersSynced(excluded *follower) bool {
	h := r.host
	syncedCount := 0
	if h.MeasureRunningWrite() < h.tuning.PeerTimeout {
		syncedCount++
	}
	for _, f := range r.leader.followers {
		if f != excluded && f.isVoter && f.matchTime > excluded.peer.contactTime && h.now-f.matchTime < h.tuning.PeerTimeout {
			syncedCount++
		}
	}
	return syncedCount > (len(r.members.voters)-1)/2
}

// readmitLearner reports whether it has proposed a change. It needs no confirmed target, and so no
// metadata group: until the change, the group cannot survive the failure of another voter.
// A learner that replaces a voter is left to reconcileMembers.
func (c *reconfiguration) readmitLearner() bool {
	r := c.replica
	if len(r.members.voters) >= len(c.target) {
		return false
	}
	index := slices.IndexFunc(r.leader.followers, func(f *follower) bool { return c.canPromote(f) && c.canAddVoter(f.peer.nodeID) })
	if index < 0 {
		return false
	}
	c.promoteLearner(r.leader.followers[index].id, 0)
	return true
}

// canAddVoter reports whether the target lets nodeID vote beside all current voters.
func (c *reconfiguration) canAddVoter(nodeID uint64) bool {
	return slices.Contains(c.target, nodeID) && c.findPredecessor(nodeID) == 0
}

// promoteLearner proposes the next step towards making promoted a voter instead of demoted, which may be 0.
func (c *reconfiguration) promoteLearner(promoted, demoted replicaID) {
	r := c.replica
	// With an odd number of voters, a restarted replica would wait for an abandoned learner again.
	if abandonedIndex := slices.IndexFunc(r.leader.followers, c.isAbandonedLearner); abandonedIndex >= 0 && demoted == 0 && len(r.members.voters)%2 == 0 {
		c.proposeLearnerChange(raftpb.ConfChangeRemoveNode, r.leader.followers[abandonedIndex].id)
	} else {
		c.proposeVoterChange(promoted, demoted)
	}
}

// isAbandonedLearner reports whether f is a learner without contact that the group is going to remove.
func (c *reconfiguration) isAbandonedLearner(f *follower) bool {
	return !f.isVoter && !f.peer.isLive && (!slices.Contains(c.target, f.peer.nodeID) || slices.Contains(c.replica.host.peers.silentNodes, f.peer.nodeID))
}

func (c *reconfiguration) canPromote(f *follower) bool {
	r := c.replica
	return !f.isVoter && r.isCloseToLeader(f) && slices.Contains(c.target, f.peer.nodeID) && !slices.Contains(r.host.peers.removedNodes, f.peer.nodeID)
}

// persistExclusion appends an empty entry after a leader has applied an exclusion. The commit index
// is synced only with an entry, and without it a power loss of all voters would undo the exclusion.
func (r *replica) persistExclusion() {
	if !r.isJoint() && len(r.members.voters)%2 == 0 && len(r.members.learners) > 0 {
		_ = r.raft.Propose(nil) // It fails only during a handover, and the next leader appends one.
	}
}

func (r *replica) isJoint() bool { return len(r.log.confState.GetVotersOutgoing()) > 0 }

// awaitsPromotion reports whether r should be a voter, but could not yet take the place of a failed one.
func (r *replica) awaitsPromotion() bool {
	// A replica that has just returned has not applied its own exclusion yet.
	isVoter := r.members.hasVoter(r.id) && r.getNewestMembership().hasVoter(r.id) && !slices.Contains(r.listPendingMembers(), uint64(r.id)) &&
		(!r.isJoint() || slices.Contains(r.log.confState.GetVotersOutgoing(), uint64(r.id)))
	return !isVoter && r.leader == nil && slices.Contains(r.reconfiguration.target, r.id.nodeID())
}

// listBlockingNodes returns the followers without contact that a restarted replica would wait for.
func (r *replica) listBlockingNodes() (nodeIDs []uint64) {
	for _, f := range r.leader.followers {
		if !f.peer.isLive && (f.isVoter || r.members.requiresLearners()) {
			nodeIDs = append(nodeIDs, f.peer.nodeID)
		}
	}
	return nodeIDs
}

func (r *replica) canExclude() bool {
	return r.isJoint() || len(r.members.voters)%2 == 1
}
