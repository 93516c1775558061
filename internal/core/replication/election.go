package replication

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/storage"
)

const (
	// busyDuration is how long a group counts as busy after a new entry.
	busyDuration = 250 * time.Millisecond
	// Slow peers prolong an election by at most this many times Tuning.PeerTimeout.
	maxVoteDelayFactor = 4
)

// election decides when a replica campaigns, and follows the changes of its leader.
type election struct {
	replica *replica
	// Without a leader, the replica campaigns at campaignTime.
	campaignTime  time.Duration
	campaignCount int
	// isPreVoteCanceled makes the replica ignore the grants of its latest pre-vote.
	isPreVoteCanceled bool
	// hasFreshTerm: the replica, or one that answered its comparison, has had a leader or skipped terms since its start; see skipTerms.
	hasFreshTerm bool
}

// updateRole follows a change of Raft's term, state or leader.
func (e *election) updateRole() {
	r := e.replica
	status := r.raft.BasicStatus()
	if r.leader != nil && (status.RaftState != raft.StateLeader || status.GetTerm() != r.leader.term) {
		r.endLeadership()
	}
	hadLeader := r.leaderID != 0
	r.leaderID, r.leaderPeer = replicaID(status.Lead), nil
	if !hadLeader && r.leaderID != 0 {
		e.hasFreshTerm = true
		r.host.snapshotSender.cancel(r)
	}
	switch {
	case status.RaftState == raft.StateLeader:
		if r.leader == nil {
			r.beginLeadership()
		}
	case r.leaderID != 0:
		r.leaderPeer, r.leaderTime = r.host.peers.getPeer(r.leaderID.nodeID()), r.host.now
	case hadLeader:
		e.schedule()
	}
}

// schedule sets the timers of a replica that has just found itself without a leader.
func (e *election) schedule() {
	r := e.replica
	stagger := r.host.tuning.ElectionStagger
	delay := time.Duration(e.computeRank()) * stagger
	if r.host.now-r.appendTime >= busyDuration {
		// Quiescent groups leave the first round to those that devices are waiting for.
		delay = 2*delay + stagger/2 + r.host.drawJitter(stagger)
	}
	if r.host.avoidsLeadership {
		delay += r.host.tuning.PeerTimeout
	} else if r.group == MetadataGroup && r.host.now < r.host.tuning.PeerTimeout && len(r.members.voters) > 1 && r.log.last != initialEntry {
		// A node in a crash loop that became the controller would not count its own downtime.
		delay += 6 * stagger
	}
	e.campaignTime, e.campaignCount = r.host.scheduleScan(r.host.now+delay), 0
	r.recovery.probeTime, r.recovery.probeCount = r.host.scheduleScan(r.host.now+6*stagger), 0
}

// computeRank returns the number of live voters that should campaign before the replica.
// All replicas compute the same order, which differs by group and so spreads the leaders.
func (e *election) computeRank() int {
	r := e.replica
	rank := 0
	for _, id := range r.members.voters {
		if p := r.host.peers.get(replicaID(id).nodeID()); p != nil && e.hasPriority(p) {
			rank++
		}
	}
	return rank
}

// hasPriority reports whether the replica on p should campaign before this one.
func (e *election) hasPriority(p *peer) bool {
	r := e.replica
	return p.isLive && !p.avoidsLeadership && HashGroupAndNode(r.group, p.nodeID) > HashGroupAndNode(r.group, r.host.nodeID)
}

// resolveConcurrentPreVote cancels the replica's own pre-vote if p, which asks for term with a log that ends at last, is the
// better candidate. Over a link that is slower than the stagger, both would win their pre-votes and then split the vote.
func (e *election) resolveConcurrentPreVote(p *peer, term uint64, last storage.EntryID) {
	r := e.replica
	if term > r.hardState.GetTerm() && (isBehind(r.log.last, last) || (last == r.log.last && e.hasPriority(p))) {
		e.isPreVoteCanceled = true
	}
}

// HashGroupAndNode orders the nodes of a group pseudo-randomly, and alike on every node.
func HashGroupAndNode(group, nodeID uint64) uint64 { return hashPair(group, nodeID) }

func hashPair(first, second uint64) uint64 {
	var key [16]byte
	binary.LittleEndian.PutUint64(key[:], first)
	binary.LittleEndian.PutUint64(key[8:], second)
	return xxh3.Hash(key[:])
}

// postpone leaves time for one election, and more after each failed one.
func (e *election) postpone() {
	r := e.replica
	timeout := 2*r.host.tuning.ElectionStagger<<min(max(e.campaignCount-1, 0), 4) + 3*r.host.measureDiskDelay()
	// A joint configuration needs a majority of each set.
	voteDelay := max(e.estimateVoteDelay(r.log.confState.GetVoters()), e.estimateVoteDelay(r.log.confState.GetVotersOutgoing()))
	timeout += min(voteDelay, maxVoteDelayFactor*r.host.tuning.PeerTimeout)
	e.campaignTime = r.host.scheduleScan(max(e.campaignTime, r.host.now+timeout+r.host.drawJitter(timeout/2)))
}

// estimateVoteDelay returns what the other live voters add to an election. A candidate waits a round trip for votes,
// and a voter as long for the result. The candidate and a majority sync their votes, so faster disks hide a slow one.
func (e *election) estimateVoteDelay(voters []uint64) time.Duration {
	r := e.replica
	var roundTrip time.Duration
	diskDelays := []time.Duration{0}
	majorityIndex := len(voters) / 2
	if r.isJoint() && !slices.Contains(voters, uint64(r.id)) {
		majorityIndex++
	}
	for _, id := range voters {
		if p := r.host.peers.get(replicaID(id).nodeID()); p != nil && p.isLive {
			roundTrip, diskDelays = max(roundTrip, p.link.getRoundTrip()), append(diskDelays, p.diskDelay)
		}
	}
	slices.Sort(diskDelays)
	return roundTrip*3/2 + 3*diskDelays[min(majorityIndex, len(diskDelays)-1)]
}

// postponeAfterVote keeps the replica from disrupting an election in which it takes part.
func (e *election) postponeAfterVote(responses []*raftpb.Message) {
	if slices.ContainsFunc(responses, func(m *raftpb.Message) bool {
		return (m.GetType() == raftpb.MsgVoteResp || m.GetType() == raftpb.MsgPreVoteResp) && !m.GetReject()
	}) {
		e.postpone()
	}
}

func (e *election) forgetLeader() {
	r := e.replica
	r.raft.forgetLeader()
	r.process()
}

func (e *election) runTimers() {
	r := e.replica
	if r.leaderID != 0 {
		// A follower trusts a silent leader while its node is live. The second
		// condition covers a leader whose every notice of resignation was lost.
		if !r.leaderPeer.isLive || r.host.now-r.leaderTime > 2*r.host.tuning.IdleHeartbeatInterval+r.host.tuning.PeerTimeout {
			e.forgetLeader()
		}
		return
	}
	if r.host.isDue(r.recovery.probeTime) {
		r.recovery.sendProbes()
	}
	// While its vote is being synced, another campaign would only queue behind it.
	if !r.recovery.isComparing && r.host.isDue(e.campaignTime) {
		e.campaignCount++
		e.postpone()
		if r.pendingWriteCount == 0 && r.canCampaign() {
			e.isPreVoteCanceled = false
			r.raft.startPreVote()
		}
	}
}

func (r *replica) canCampaign() bool {
	return r.members.hasVoter(r.id) && r.canVote()
}

// checkPreVote reports whether the replica may answer a pre-vote from p. A replica that
// has a leader does not, so one replica with a bad link cannot depose it.
func (e *election) checkPreVote(p *peer) bool {
	r := e.replica
	e.handleLeaderlessPeer(p)
	return r.leaderID == 0 && !r.isClosed
}

// handleLeaderlessPeer reacts to a message which shows that the replica on p has no leader.
func (e *election) handleLeaderlessPeer(p *peer) {
	r := e.replica
	if r.leader != nil {
		if f := r.leader.findFollower(p.nodeID); f != nil {
			f.commitIndex = 0
			r.leader.wakeGroup()
		}
	} else if r.leaderPeer == p {
		e.forgetLeader()
	}
}

// stepDown makes a leader a follower of the same term.
func (e *election) stepDown() {
	r := e.replica
	r.raft.stepDown()
	r.process()
}

// Resign ends term, in which cause has occurred, if this node leads group in it. The replica keeps its data and campaigns again.
func (h *Host) Resign(group, term uint64, cause error) {
	if r := h.replicas.get(group); r != nil && r.leader != nil && r.leader.term == term {
		h.logger.Error("the leader of a group starts a new term after an error", "group", group, "error", cause)
		r.election.restartTerm()
		r.markDirty()
	}
}

// restartTerm makes a leader campaign again, which discards what it believed about its followers.
func (e *election) restartTerm() {
	r := e.replica
	r.raft.adoptTerm(r.raft.BasicStatus().GetTerm() + 1)
	r.process()
	// Behind a slow link, a handover may have succeeded unnoticed, and a vote would depose the new leader.
	if !r.isClosed && r.canCampaign() && !r.host.avoidsLeadership {
		r.raft.startVote()
	}
}
