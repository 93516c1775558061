package replication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// commitDelayFactor times Tuning.HeartbeatInterval is how long a leader waits for
// another append to carry its commit index, before it sends a heartbeat for it.
const commitDelayFactor = 3

// heartbeatTimers holds the leaders with unacknowledged work, by ascending deadline.
// A leader stays in a slot when its timer moves or its term ends.
type heartbeatTimers struct{ slots []heartbeatSlot }

type heartbeatSlot struct {
	deadline time.Duration
	leaders  []*leaderState
}

func (t *heartbeatTimers) addLeader(l *leaderState, deadline time.Duration) {
	index, isFound := slices.BinarySearchFunc(t.slots, deadline, func(slot heartbeatSlot, deadline time.Duration) int {
		return cmp.Compare(slot.deadline, deadline)
	})
	if !isFound {
		t.slots = slices.Insert(t.slots, index, heartbeatSlot{deadline: deadline})
	}
	t.slots[index].leaders = append(t.slots[index].leaders, l)
}

func (t *heartbeatTimers) getDeadline() time.Duration {
	if len(t.slots) == 0 {
		return math.MaxInt64
	}
	return t.slots[0].deadline
}

func (t *heartbeatTimers) runDueTimers(now time.Duration) {
	for t.getDeadline() <= now {
		leaders := t.slots[0].leaders
		t.slots = slices.Delete(t.slots, 0, 1)
		for _, l := range leaders {
			if l.heartbeatTime <= now && l.replica.leader == l && !l.replica.isClosed {
				l.runHeartbeatTimer()
			}
		}
	}
}

func (l *leaderState) startHeartbeatTimer(delay time.Duration) {
	h := l.replica.host
	l.heartbeatTime = h.now + delay
	h.heartbeats.addLeader(l, roundUpDeadline(l.heartbeatTime))
}

// wakeGroup sends heartbeats now and until every live follower is up to date.
func (l *leaderState) wakeGroup() {
	r := l.replica
	l.heartbeatTime, l.retryCount = r.host.scheduleScan(r.host.now), 0
}

// expectResponses starts the retransmission timer.
func (l *leaderState) expectResponses() {
	if h := l.replica.host; l.heartbeatTime > h.now+h.tuning.HeartbeatInterval {
		l.startHeartbeatTimer(h.tuning.HeartbeatInterval)
	}
}

// needsHeartbeat reports whether a read, a handover or a live follower that is lost or lacks the entry at index waits for a heartbeat.
func (l *leaderState) needsHeartbeat(index uint64) bool {
	return len(l.reads) > 0 || l.transferee != 0 || slices.ContainsFunc(l.followers, func(f *follower) bool {
		return f.peer.isLive && (!f.isResponsive || f.isLost || f.matchIndex < index)
	})
}

// isQuiescent reports whether every live follower knows that the whole log is committed.
func (r *replica) isQuiescent() bool {
	return !r.leader.needsHeartbeat(r.log.last.Index) && !slices.ContainsFunc(r.leader.followers, func(f *follower) bool {
		return f.peer.isLive && f.commitIndex < r.log.last.Index
	})
}

// runHeartbeatTimer sends no heartbeat in a group that is quiescent, or whose appends are being acknowledged.
func (l *leaderState) runHeartbeatTimer() {
	r := l.replica
	interval := r.host.tuning.HeartbeatInterval
	isQuiescent := r.isQuiescent()
	// Quiet groups share these times, and so their envelopes.
	commitTime := (r.appendTime + commitDelayFactor*interval).Round(interval)
	isFlowing := r.host.now < commitTime && !l.needsHeartbeat(l.expectedIndex)
	l.expectedIndex = r.log.last.Index
	isIdleHeartbeatDue := r.host.now >= l.idleHeartbeatTime
	if isIdleHeartbeatDue {
		l.idleHeartbeatTime = r.host.peers.alignWithPings(r.host.now + r.host.tuning.IdleHeartbeatInterval)
		r.truncateIdleLog()
	}
	if isIdleHeartbeatDue || (!isQuiescent && !isFlowing) {
		r.raft.sendHeartbeats()
		l.repeatTransfer()
		l.retryCount++
	}
	switch {
	case isQuiescent:
		l.heartbeatTime, l.retryCount = l.idleHeartbeatTime, 0
	case isFlowing && !l.needsHeartbeat(r.log.last.Index):
		l.startHeartbeatTimer(commitTime - r.host.now)
	default:
		l.startHeartbeatTimer(interval << min(l.retryCount/4, 3))
	}
}

// isRedundantAppend reports whether message would only pass on the commit index. Raft
// sends one to each follower after every commit, which with their responses doubles
// the messages per entry. The next append or a heartbeat carries the index instead.
func (l *leaderState) isRedundantAppend(message *raftpb.Message) bool {
	f := l.findFollower(replicaID(message.GetTo()).nodeID())
	if f == nil {
		return false
	}
	isRedundant := len(message.Entries) == 0 && !f.needsAppend
	f.needsAppend = false
	return isRedundant
}
