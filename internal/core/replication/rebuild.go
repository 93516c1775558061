package replication

import (
	"math"
	"sort"
)

// maxBacklogGrowth is the number of retention marks by which the backlog of a rebuild may exceed its minimum.
const maxBacklogGrowth = 4 * retentionMarkCount

// rebuild is a leader's record of a follower from its first snapshot until it has caught up.
//
// Meanwhile the leader retains the log after the snapshot, whatever its size, so a rebuild converges if it has more
// bandwidth than the writes. One that loses ground gives up the log, and gets another snapshot with the blocks that it lacks.
type rebuild struct {
	// The log after retainedIndex stays. It is 0 once the leader has given that up.
	retainedIndex uint64
	// minBacklog is the least size of the retained log since the snapshot ended, in retention marks.
	minBacklog int
	isSending  bool
	status     RebuildStatus
}

// RebuildStatus describes the rebuild of a follower in the leader's term.
type RebuildStatus struct {
	NodeID uint64 `json:"node_id"`
	// SnapshotCount counts the transfers that have started. Above 1, the rebuild has been repeated.
	SnapshotCount int `json:"snapshot_count"`
	// SentBytes of the TotalBytes of events in the latest snapshot have been sent, both before compression.
	SentBytes  uint64 `json:"sent_bytes"`
	TotalBytes uint64 `json:"total_bytes"`
	// MissingEntryCount is the log that the follower needs after that snapshot.
	MissingEntryCount uint64 `json:"missing_entry_count"`
}

// beginSnapshot records a transfer that reads the state at appliedIndex or later.
func (f *follower) beginSnapshot(appliedIndex uint64) {
	f.rebuild = rebuild{
		retainedIndex: appliedIndex, minBacklog: math.MaxInt, isSending: true,
		status: RebuildStatus{NodeID: f.peer.nodeID, SnapshotCount: f.rebuild.status.SnapshotCount + 1},
	}
}

// advanceRebuild releases the log that f has, or can no longer use.
func (r *replica) advanceRebuild(f *follower) {
	b := &f.rebuild
	switch {
	case b.status.SnapshotCount == 0:
	case !b.isSending && f.matchIndex >= b.retainedIndex && r.isCloseToLeader(f):
		*b = rebuild{}
	case b.retainedIndex == 0:
	case r.host.diskSpace != DiskSpaceAvailable || f.peer.diskSpace == DiskSpaceExhausted || r.host.peers.isLongSilent(f.peer):
		b.retainedIndex = 0
	case !b.isSending:
		b.retainedIndex = max(b.retainedIndex, f.matchIndex)
		marks := r.log.retentionMarks
		backlog := len(marks) - sort.Search(len(marks), func(index int) bool { return marks[index] > b.retainedIndex })
		if b.minBacklog = min(b.minBacklog, backlog); backlog > b.minBacklog+maxBacklogGrowth {
			b.retainedIndex = 0
		}
	}
}

// findTruncationLimit returns the last entry that the log may lose.
func (r *replica) findTruncationLimit() uint64 {
	limit := r.applied.Index
	if r.leader != nil {
		for _, f := range r.leader.followers {
			if r.advanceRebuild(f); f.rebuild.retainedIndex != 0 {
				limit = min(limit, f.rebuild.retainedIndex)
			}
		}
	}
	return limit
}

// TruncateLog deletes the entries of group up to index, unless a rebuild needs them. A lagging replica then needs a snapshot.
func (h *Host) TruncateLog(group, index uint64) {
	if r := h.replicas.get(group); r != nil && r.log.truncated.Index < index && index <= r.findTruncationLimit() {
		r.truncateEntries(index)
	}
}

func (l *leaderState) describeRebuilds() (rebuilds []RebuildStatus) {
	for _, f := range l.followers {
		if status := f.rebuild.status; status.SnapshotCount > 0 && f.peer.isLive {
			log := l.replica.log
			status.MissingEntryCount = log.last.Index - max(f.matchIndex, f.rebuild.retainedIndex, log.truncated.Index)
			rebuilds = append(rebuilds, status)
		}
	}
	return rebuilds
}

// isFarBehind reports whether a follower has lacked entries for longer than Tuning.PeerTimeout after its leader reported their commit.
func (r *replica) isFarBehind() bool {
	return r.leader == nil && r.leaderID != 0 && r.lag.getLag(r.host.now) > r.host.tuning.PeerTimeout+r.host.TimeoutExtension
}
