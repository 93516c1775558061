package replication

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
)

// A restarted voter skips a silent learner (exclusion.go), but one of two voters may have promoted that learner alone (promotion.go).
// If its disk then returns to an earlier copy, no running node knows of the promotion. So it skips the learner only if its
// disk ends where the other voter last heard from it:
//
//  1. While it is one of two voters beside a learner, a node stores a higher tick in every Tuning.PingInterval.
//     Envelopes carry the stored tick, and their receiver stores the highest one with its own.
//     The ticks never wait for the other disk: all copies from its stall would have the same one.
//  2. An answer to a probe has that tick. If the disk's is lower, the disk is an old copy. If it is higher
//     by more than maxUnheardTickCount, the node has run without the other voter, and may have done so for longer.
//  3. A node sends no tick to a voter with which it is comparing, so the evidence outlasts further restarts.
//
// A copy from the moment at which the other voter failed equals the disk after a power loss of both, and passes.

const (
	// maxUnheardTickCount covers the time that a tick needs to reach the other voter's disk.
	maxUnheardTickCount = 5
	// maxUnstoredTickCount is how far a peer's tick may be ahead of the stored one before it causes a write of its own.
	maxUnstoredTickCount = 3
)

type diskTicks struct {
	host *Host
	// started is the tick on the disk at this start, and stored is the last that was synced.
	started, stored uint64
	// storedByNodeID is nodeRecord.PeerDiskTicks as last synced.
	storedByNodeID map[uint64]uint64
	// isTicking: rule 1 applies.
	isTicking bool
	tickTime  time.Duration
}

func (h *Host) restoreDiskTicks() {
	h.diskTicks = diskTicks{host: h, started: h.record.DiskTick, stored: h.record.DiskTick}
	if h.record.PeerDiskTicks == nil {
		h.record.PeerDiskTicks = map[uint64]uint64{}
	}
}

// mayPromoteAlone reports whether r and a learner could take an operator's Promotion without any other voter.
func (r *replica) mayPromoteAlone() bool {
	members := r.getNewestMembership()
	return len(members.voters) == 2 && len(members.learners) > 0 && members.hasVoter(r.id)
}

// runTimers applies rules 1 and 3.
func (t *diskTicks) runTimers() {
	h := t.host
	t.isTicking = false
	isCompared := map[uint64]bool{}
	for _, r := range h.replicas.values {
		if !r.recovery.isComparing {
			t.isTicking = t.isTicking || r.mayPromoteAlone()
		} else if members := r.getNewestMembership(); members.hasVoter(r.id) {
			for _, id := range members.voters {
				isCompared[replicaID(id).nodeID()] = true
			}
		}
	}
	for _, p := range h.peers.values {
		if p.receivesDiskTicks = !isCompared[p.nodeID]; p.receivesDiskTicks {
			p.sentDiskTick = t.stored
		}
	}
	if t.isTicking && h.isDue(t.tickTime) {
		h.record.DiskTick, h.isRecordChanged, t.tickTime = h.record.DiskTick+1, true, h.peers.alignWithPings(h.now)
	}
}

// fillHeader also serves a peer that has lost or never heard the tick, before an exclusion makes it the other voter.
func (t *diskTicks) fillHeader(p *peer, envelope *replicationpb.Envelope) {
	if p.receivesDiskTicks && (t.isTicking || len(envelope.RaftMessages) > 0) {
		envelope.DiskTick = p.sentDiskTick
	}
}

func (t *diskTicks) receiveHeader(p *peer, envelope *replicationpb.Envelope) {
	if heard := t.host.record.PeerDiskTicks; envelope.DiskTick > heard[p.nodeID] {
		heard[p.nodeID] = envelope.DiskTick
		t.host.isRecordChanged = t.host.isRecordChanged || envelope.DiskTick > t.storedByNodeID[p.nodeID]+maxUnstoredTickCount
	}
}

// receiveAnswer moves the tick of an old disk beyond those that pass rule 2.
func (t *diskTicks) receiveAnswer(p *peer, answer *replicationpb.ProbeReply) {
	if tick := answer.HeardDiskTick + maxUnheardTickCount + 1; answer.HeardDiskTick > p.sentDiskTick && tick > t.host.record.DiskTick {
		t.host.record.DiskTick, t.host.isRecordChanged = tick, true
	}
}

// mayHaveForgottenPromotion applies rule 2.
func (c *recovery) mayHaveForgottenPromotion() bool {
	r := c.replica
	return r.mayPromoteAlone() && slices.ContainsFunc(listNodes(r.getNewestMembership().voters), func(nodeID uint64) bool {
		answer := c.answers[nodeID]
		if answer == nil {
			return false
		}
		sentTick := r.host.peers.getPeer(nodeID).sentDiskTick
		return sentTick < answer.HeardDiskTick || sentTick > answer.HeardDiskTick+maxUnheardTickCount
	})
}
