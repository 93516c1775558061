package replication

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// busyDuration is how long a group counts as busy after a new entry.
const busyDuration = 250 * time.Millisecond

// updateRole follows a change of Raft's term, state or leader.
func (h *Host) updateRole(r *replica) {
	status := r.raft.BasicStatus()
	if r.leader != nil && (status.RaftState != raft.StateLeader || status.GetTerm() != r.leader.term) {
		h.endLeadership(r)
	}
	hadLeader := r.leaderID != 0
	r.leaderID, r.leaderPeer = replicaID(status.Lead), nil
	switch {
	case status.RaftState == raft.StateLeader:
		if r.leader == nil {
			h.beginLeadership(r)
		}
	case r.leaderID != 0:
		r.leaderPeer, r.leaderTime = h.getPeer(r.leaderID.nodeID()), h.now
	case hadLeader:
		h.scheduleElection(r)
	}
}

// scheduleElection sets the timers of a replica that has just found itself without a leader.
func (h *Host) scheduleElection(r *replica) {
	stagger := h.tuning.ElectionStagger
	delay := time.Duration(h.computeElectionRank(r)) * stagger
	if h.now-r.appendTime >= busyDuration {
		// Quiescent groups leave the first round to those that devices are waiting for.
		delay = 2*delay + stagger/2 + h.drawJitter(stagger)
	}
	if h.avoidsLeadership {
		delay += h.tuning.PeerTimeout
	}
	r.electionTime, r.electionCount = h.scheduleScan(h.now+delay), 0
	r.probeTime, r.probeCount = h.scheduleScan(h.now+6*stagger), 0
}

// computeElectionRank returns the number of live voters that should campaign before r.
// All replicas compute the same order, which differs by group and so spreads the leaders.
func (h *Host) computeElectionRank(r *replica) int {
	rank, ownPriority := 0, HashGroupAndNode(r.group, h.nodeID)
	for _, id := range r.members.voters {
		p := h.peers.get(replicaID(id).nodeID())
		if p != nil && p.isLive && !p.avoidsLeadership && HashGroupAndNode(r.group, p.nodeID) > ownPriority {
			rank++
		}
	}
	return rank
}

// HashGroupAndNode orders the nodes of a group pseudo-randomly, and alike on every node.
func HashGroupAndNode(group, nodeID uint64) uint64 {
	var key [16]byte
	binary.LittleEndian.PutUint64(key[:], group)
	binary.LittleEndian.PutUint64(key[8:], nodeID)
	return xxh3.Hash(key[:])
}

// postponeElection leaves time for one election, and more after each failed one.
func (h *Host) postponeElection(r *replica) {
	timeout := 2*h.tuning.ElectionStagger<<min(max(r.electionCount-1, 0), 4) + 3*h.measureDiskDelay()
	r.electionTime = h.scheduleScan(max(r.electionTime, h.now+timeout+h.drawJitter(timeout/2)))
}

// postponeElectionAfterVote keeps r from disrupting an election in which it takes part.
func (h *Host) postponeElectionAfterVote(r *replica, responses []*raftpb.Message) {
	if slices.ContainsFunc(responses, func(m *raftpb.Message) bool {
		return (m.GetType() == raftpb.MsgVoteResp || m.GetType() == raftpb.MsgPreVoteResp) && !m.GetReject()
	}) {
		h.postponeElection(r)
	}
}

func (h *Host) forgetLeader(r *replica) {
	h.stepLocal(r, raftpb.MsgForgetLeader)
	h.processReplica(r)
}

func (h *Host) runFollowerTimers(r *replica) {
	if r.leaderID != 0 {
		// A follower trusts a silent leader while its node is live. The second
		// condition covers a leader whose every notice of resignation was lost.
		if !r.leaderPeer.isLive || h.now-r.leaderTime > 2*h.tuning.IdleHeartbeatInterval+h.tuning.PeerTimeout {
			h.forgetLeader(r)
		}
		return
	}
	if h.isDue(r.probeTime) {
		h.sendProbes(r)
	}
	// While its vote is being synced, another campaign would only queue behind it.
	if !r.recovery.isComparing && h.isDue(r.electionTime) {
		r.electionCount++
		h.postponeElection(r)
		if r.pendingWriteCount == 0 && r.canCampaign() {
			h.stepLocal(r, raftpb.MsgHup)
		}
	}
}

func (r *replica) canCampaign() bool {
	return r.members.hasVoter(r.id) && r.isCaughtUp()
}

// checkPreVote reports whether r may answer a pre-vote from p. A replica that
// has a leader does not, so one replica with a bad link cannot depose it.
func (h *Host) checkPreVote(r *replica, p *peer) bool {
	h.handleLeaderlessPeer(r, p)
	return r.leaderID == 0 && !r.isClosed
}

// handleLeaderlessPeer reacts to a message which shows that the replica on p has no leader.
func (h *Host) handleLeaderlessPeer(r *replica, p *peer) {
	if r.leader != nil {
		if f := r.leader.findFollower(p.nodeID); f != nil {
			f.commitIndex = 0
			h.wakeGroup(r)
		}
	} else if r.leaderPeer == p {
		h.forgetLeader(r)
	}
}

// stepDown makes a leader a follower of the same term.
func (h *Host) stepDown(r *replica) {
	// The first check marks all followers as inactive, so the second one fails.
	h.stepLocal(r, raftpb.MsgCheckQuorum)
	h.stepLocal(r, raftpb.MsgCheckQuorum)
	h.processReplica(r)
}

// restartTerm makes a leader campaign again, which discards what it believed about its followers.
func (h *Host) restartTerm(r *replica) {
	h.adoptTerm(r, r.leader.term+1)
	h.processReplica(r)
	if !r.isClosed && r.canCampaign() {
		h.stepLocal(r, raftpb.MsgTimeoutNow)
	}
}

// adoptTerm makes r a follower without a leader if term is higher than its own.
func (h *Host) adoptTerm(r *replica, term uint64) {
	h.stepRaft(r, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
}
