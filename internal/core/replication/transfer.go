package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrNoTransferee means that no suitable voter is live and close to the end of the log.
var ErrNoTransferee = errors.New("no replica can take over the leadership")

const (
	// A failed handover stops the group for Tuning.PeerTimeout. The next waits this many times as long.
	transferBackoffFactor = 10
	// A handover waits for its HandoverPreparer for up to maxHandoverDelay, which exceeds the longest turn.
	maxHandoverDelay, handoverRetryInterval = 10 * time.Second, 10 * time.Millisecond
	// diskSampleLifetime is how long the duration of a write says something about the disk.
	diskSampleLifetime = 10 * time.Second
)

// diskHealth holds the measured speed of synced writes.
type diskHealth struct {
	lastDuration time.Duration
	lastTime     time.Duration
	// isNew means that TakeDiskDelay has not returned lastDuration.
	isNew bool
}

func (h *Host) recordWriteDuration(duration time.Duration) {
	h.disk = diskHealth{lastDuration: duration, lastTime: h.now, isNew: true}
}

func (h *Host) measureRunningTask(worker Worker) time.Duration {
	if task := h.taskQueues.running[worker]; task != nil {
		return h.now - task.startTime
	}
	return 0
}

// measureDiskDelay returns the duration of the last write, or of a longer one that is still running.
func (h *Host) measureDiskDelay() time.Duration {
	delay := max(h.measureRunningTask(LogWorker), h.measureRunningTask(ApplyWorker))
	if h.now-h.disk.lastTime < diskSampleLifetime {
		delay = max(delay, h.disk.lastDuration)
	}
	return delay
}

// TakeDiskDelay returns the duration of the last write since the previous call, or of a longer one that is still running.
func (h *Host) TakeDiskDelay() (delay time.Duration, isKnown bool) {
	delay, isKnown = h.measureRunningTask(LogWorker), h.disk.isNew
	if h.disk.isNew {
		delay, h.disk.isNew = max(delay, h.disk.lastDuration), false
	}
	// Short of a stall, the duration of applying follows the amount of work and not the disk.
	if applyDuration := h.measureRunningTask(ApplyWorker); applyDuration >= h.tuning.PeerTimeout/2 {
		delay = max(delay, applyDuration)
	}
	return delay, isKnown || delay > 0
}

// MeasureRunningWrite returns the duration of the log write in progress, or 0.
func (h *Host) MeasureRunningWrite() time.Duration { return h.measureRunningTask(LogWorker) }

// AvoidsLeadership returns the argument of SetAvoidLeadership.
func (h *Host) AvoidsLeadership() bool { return h.avoidsLeadership }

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
	if err == nil && !r.leader.startTransfer(nodeID) {
		err = fmt.Errorf("transfer leadership of group %d to node %d: %w", group, nodeID, ErrNoTransferee)
	}
	return err
}

// HandoverPreparer learns whether a handover of group is pending, and reports whether that can start. It must not call the Host.
type HandoverPreparer func(group uint64, isPending bool) (isReady bool)

// SetHandoverPreparer lets the caller finish the work that a handover would cancel.
func (h *Host) SetHandoverPreparer(prepare HandoverPreparer) { h.prepareHandover = prepare }

// HasPendingHandover reports whether a handover waits for the HandoverPreparer.
func (h *Host) HasPendingHandover() bool {
	return slices.ContainsFunc(h.replicas.values, func(r *replica) bool { return r.leader != nil && r.leader.pendingHandover != nil })
}

// pendingHandover is a call of startTransfer that the timers repeat.
type pendingHandover struct {
	nodeID   uint64
	deadline time.Duration
}

// delayHandover reports whether the handover to nodeID must wait.
func (l *leaderState) delayHandover(nodeID uint64) bool {
	h := l.replica.host
	if h.prepareHandover == nil || h.prepareHandover(l.replica.group, true) || (l.pendingHandover != nil && h.now >= l.pendingHandover.deadline) {
		l.pendingHandover = nil
		return false
	}
	if l.pendingHandover == nil {
		l.pendingHandover = &pendingHandover{deadline: h.now + maxHandoverDelay}
	}
	l.pendingHandover.nodeID = nodeID
	h.scheduleScan(h.now + handoverRetryInterval)
	return true
}

// retryHandover abandons the pending handover if it has lost its transferee.
func (l *leaderState) retryHandover() {
	if !l.startTransfer(l.pendingHandover.nodeID) {
		l.pendingHandover = nil
		l.replica.host.prepareHandover(l.replica.group, false)
		l.replica.markDirty()
	}
}

// startTransfer hands the replica over to the replica on nodeID, or any if that is 0. It reports whether that has started or is pending.
func (l *leaderState) startTransfer(nodeID uint64) bool {
	r := l.replica
	var best *follower
	for _, f := range l.followers {
		if !f.isVoter || f.peer.avoidsLeadership || !r.isCloseToLeader(f) || (nodeID != 0 && nodeID != f.peer.nodeID) {
			continue
		}
		// Behind a long queue the handover would time out, which is worth a try only if this node must not lead.
		if !r.host.avoidsLeadership && f.peer.link.getQueueDelay(r.host.now) > r.host.tuning.PeerTimeout/2 {
			continue
		}
		if best == nil || f.matchIndex > best.matchIndex || (f.matchIndex == best.matchIndex &&
			HashGroupAndNode(r.group, f.peer.nodeID) > HashGroupAndNode(r.group, best.peer.nodeID)) {
			best = f
		}
	}
	if best == nil || r.host.now < r.transferTime {
		return false
	}
	if l.delayHandover(nodeID) {
		return true
	}
	r.host.counters.TransferCount++
	l.isReady = false
	l.transferee = best.id
	l.transferDeadline = r.host.scheduleScan(r.host.now + r.host.tuning.PeerTimeout + r.host.TimeoutExtension)
	r.raft.startTransfer(l.transferee)
	// The timer calls repeatTransfer, which must follow the appends that Raft has yet to emit.
	if r.host.avoidsLeadership {
		l.startHeartbeatTimer(timerResolution)
	} else {
		l.startHeartbeatTimer(r.host.tuning.HeartbeatInterval)
	}
	r.host.scheduleScan(r.host.now)
	return true
}

// repeatTransfer tells the transferee, if any, to campaign. Raft first waits for the acknowledgement
// of the last entry, so that a handover would cross the queue of a full link twice.
func (l *leaderState) repeatTransfer() {
	r, f := l.replica, l.findFollower(l.transferee.nodeID())
	if f != nil && f.queuedAppendCount == 0 && r.raft.hasSentEntry(l.transferee, r.log.last.Index) {
		r.sendRaftMessage(buildCampaignRequest(l.transferee, l.term))
	}
}
