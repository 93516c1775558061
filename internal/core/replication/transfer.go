package replication

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// ErrNoTransferee means that no suitable voter is live and close to the end of the log.
var ErrNoTransferee = errors.New("no replica can take over the leadership")

const (
	// maxCloseLag is the number of entries by which a replica that is promoted or made leader may lag.
	maxCloseLag = 64
	// A failed handover stops the group for Tuning.PeerTimeout. The next waits this many times as long.
	transferBackoffFactor = 10
	// A disk is slow after slowWriteLimit consecutive writes that each took a fifth of Tuning.DiskStallTimeout.
	slowWriteLimit = 8
	// A slow disk hands over only to one that is this many times faster.
	slowDiskFactor = 10
	anyDiskDelay   = time.Duration(math.MaxInt64)
	// diskSampleLifetime is how long the duration of a write says something about the disk.
	diskSampleLifetime = 10 * time.Second
)

// diskHealth holds the measured speed of synced writes.
type diskHealth struct {
	lastDuration   time.Duration
	lastTime       time.Duration
	slowWriteCount int
}

// peakDelay is the highest sample of the current and the previous period of half a diskSampleLifetime.
type peakDelay struct {
	period            int64
	current, previous time.Duration
}

func (p *peakDelay) addSample(now, delay time.Duration) {
	if period := int64(now / (diskSampleLifetime / 2)); period == p.period+1 {
		*p = peakDelay{period: period, previous: p.current}
	} else if period != p.period {
		*p = peakDelay{period: period}
	}
	p.current = max(p.current, delay)
}

func (p *peakDelay) getPeak(now time.Duration) time.Duration {
	p.addSample(now, 0)
	return max(p.current, p.previous)
}

func (h *Host) recordWriteDuration(duration time.Duration) {
	h.disk.lastDuration, h.disk.lastTime = duration, h.now
	if duration > h.tuning.DiskStallTimeout/5 {
		h.disk.slowWriteCount++
	} else {
		h.disk.slowWriteCount = 0
	}
}

// measureDiskDelay returns the duration of the last write, or of a longer one that is still running.
func (h *Host) measureDiskDelay() time.Duration {
	var delay time.Duration
	if h.now-h.disk.lastTime < diskSampleLifetime {
		delay = h.disk.lastDuration
	}
	for _, task := range []*Task{h.lanes.running[LogLane], h.lanes.running[ApplyLane]} {
		if task != nil {
			delay = max(delay, h.now-task.startTime)
		}
	}
	return delay
}

func (h *Host) isDiskSlow() bool {
	return h.measureDiskDelay() > h.tuning.DiskStallTimeout ||
		(h.disk.slowWriteCount >= slowWriteLimit && h.now-h.disk.lastTime < diskSampleLifetime)
}

func (h *Host) shouldAvoidLeadership() bool { return h.avoidsLeadership || h.isDiskSlow() }

// AvoidsLeadership reports whether this node hands over its groups, on request or because its disk is slow.
func (h *Host) AvoidsLeadership() bool { return h.shouldAvoidLeadership() }

// SetAvoidLeadership makes this node hand over the groups that it leads and campaign
// last. It keeps leading a group that no other replica can take.
func (h *Host) SetAvoidLeadership(shouldAvoid bool) {
	if h.avoidsLeadership != shouldAvoid {
		h.avoidsLeadership = shouldAvoid
		h.scheduleScan(h.now)
	}
}

// TransferLeadership hands group over to the replica on nodeID or, if that is 0, to the most complete one.
func (h *Host) TransferLeadership(group, nodeID uint64) error {
	r, err := h.findReadyLeader("transfer leadership", group)
	if err == nil && !h.startTransfer(r, nodeID, anyDiskDelay) {
		err = fmt.Errorf("transfer leadership of group %d to node %d: %w", group, nodeID, ErrNoTransferee)
	}
	return err
}

// isCloseToLeader reports whether f is in contact and can reach the end of the log in about a round trip.
func (r *replica) isCloseToLeader(f *follower) bool {
	return f.isResponsive && f.matchIndex >= r.log.truncated.Index && f.matchIndex+maxCloseLag >= r.hardState.GetCommit()
}

// handOver moves the leadership of r away from a node that avoids it.
func (h *Host) handOver(r *replica) {
	if h.avoidsLeadership {
		h.startTransfer(r, 0, anyDiskDelay)
	} else if r.applied != r.log.last {
		// A slow disk delays only the groups that write. If the other nodes have had delays
		// of the same order, the cause is load, and elections would add to it.
		h.startTransfer(r, 0, h.measureDiskDelay()/slowDiskFactor)
	}
}

// startTransfer hands r over to the replica on nodeID, or any if that is 0, whose disk has recently been within maxDiskDelay.
func (h *Host) startTransfer(r *replica, nodeID uint64, maxDiskDelay time.Duration) bool {
	var best *follower
	for _, f := range r.leader.followers {
		isHealthy := !f.peer.avoidsLeadership && f.peer.diskDelay.getPeak(h.now) <= maxDiskDelay
		if !f.isVoter || !isHealthy || !r.isCloseToLeader(f) || (nodeID != 0 && nodeID != f.peer.nodeID) {
			continue
		}
		if best == nil || f.matchIndex > best.matchIndex || (f.matchIndex == best.matchIndex &&
			HashGroupAndNode(r.group, f.peer.nodeID) > HashGroupAndNode(r.group, best.peer.nodeID)) {
			best = f
		}
	}
	if best == nil || h.now < r.transferTime {
		return false
	}
	h.counters.TransferCount++
	r.leader.isReady = false
	r.leader.transferee = best.id
	r.leader.transferDeadline = h.scheduleScan(h.now + h.tuning.PeerTimeout)
	h.repeatTransfer(r)
	h.expectResponses(r)
	h.scheduleScan(h.now)
	return true
}

// repeatTransfer makes Raft tell the transferee, if any, to campaign. Raft itself does so only once.
func (h *Host) repeatTransfer(r *replica) {
	if r.leader.transferee != 0 {
		r.raft.TransferLeader(uint64(r.id))
		r.raft.TransferLeader(uint64(r.leader.transferee))
		h.markDirty(r)
	}
}
