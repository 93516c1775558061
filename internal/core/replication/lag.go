package replication

import (
	"math"
	"time"
)

// A replica that is promoted or made leader may lack this many entries and bytes, however old they are.
const (
	maxCloseLag     = 64
	maxCloseLagSize = maxMessageSize
)

// lagMeter measures in rounds how long a follower takes to reach the leader's commit index.
// A count of entries cannot tell a distant follower of a busy group from one that is far behind.
type lagMeter struct {
	// A round runs from startTime until the follower has targetIndex. Without a round, targetIndex is 0.
	targetIndex uint64
	startTime   time.Duration
	// lastDuration is that of the previous round.
	lastDuration time.Duration
}

func newLagMeter() lagMeter { return lagMeter{lastDuration: math.MaxInt64} }

func (m *lagMeter) update(now time.Duration, matchIndex, commitIndex uint64) {
	switch {
	case matchIndex >= commitIndex:
		*m = lagMeter{}
	case m.targetIndex == 0:
		m.targetIndex, m.startTime = commitIndex, now
	case matchIndex >= m.targetIndex:
		*m = lagMeter{targetIndex: commitIndex, startTime: now, lastDuration: now - m.startTime}
	}
}

func (m *lagMeter) getLag(now time.Duration) time.Duration {
	if m.targetIndex == 0 {
		return m.lastDuration
	}
	return max(m.lastDuration, now-m.startTime)
}

// isCloseToLeader reports whether f is intact, is in contact and can reach the end of the log in about a round trip.
// A lost replica that replaced a voter would leave the group one lost disk from a stop.
func (r *replica) isCloseToLeader(f *follower) bool {
	if !f.isResponsive || f.isLost || f.matchIndex < r.log.truncated.Index {
		return false
	}
	h, commitIndex := r.host, r.hardState.GetCommit()
	return f.matchIndex >= commitIndex || f.lag.getLag(h.now) <= f.peer.link.getRoundTrip()+h.tuning.PeerTimeout/2 ||
		r.log.isSmallRange(f.matchIndex, commitIndex)
}

// isSmallRange reports whether the entries after afterIndex up to lastIndex are in memory, and within maxCloseLag and maxCloseLagSize.
func (l *raftLog) isSmallRange(afterIndex, lastIndex uint64) bool {
	if lastIndex-afterIndex > maxCloseLag || afterIndex+1 < l.getFirstCachedIndex() {
		return false
	}
	size := 0
	for _, entry := range l.listEntriesAfter(afterIndex)[:lastIndex-afterIndex] {
		size += getEntrySize(entry)
	}
	return size <= maxCloseLagSize
}
