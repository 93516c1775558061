package node

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/server/peer"
)

const (
	repairSpaceInterval = 250 * time.Millisecond
	// Replication is suspended below minRepairHeadroom bytes, until there are resumeRepairHeadroom.
	minRepairHeadroom    = 16 << 20
	resumeRepairHeadroom = 32 << 20
	// reclaimTimeout bounds how long compactions delay the resumption.
	reclaimTimeout = 10 * time.Second
	// The quota of an interval is a share of the headroom. A received entry is stored up to four
	// times: in the Raft log and as events, each in the write-ahead log and in a table.
	receiveQuotaDivisor = 16
	// Envelopes up to maxExemptEnvelopeSize bytes pass beyond the quota, so that pings arrive.
	maxExemptEnvelopeSize = 1 << 10
	// suspensionReason continues a sentence that begins with the node.
	suspensionReason = "has suspended replication for lack of disk space, so it sees the other nodes as down"
)

// replicationGate discards the engine's messages as a lossy network would. Calls, such as those
// of the status, bypass it. The zero value passes everything.
type replicationGate struct {
	// isSuspended discards all messages in both directions, so that the groups exclude this node.
	// They would keep counting on a voter that answers but stores no entries. The exception is answerComparisons.
	isSuspended atomic.Bool
	hasQuota    atomic.Bool
	// remainingQuota is in bytes.
	remainingQuota atomic.Int64
}

// admitEnvelope exempts the bulk class from the quota, because snapshots have their own space check.
func (g *replicationGate) admitEnvelope(class peer.TrafficClass, size int) bool {
	switch {
	case g.isSuspended.Load():
		return false
	case !g.hasQuota.Load() || class == peer.ClassBulk:
		return true
	case g.remainingQuota.Load() <= 0 && size > maxExemptEnvelopeSize:
		return false
	}
	g.remainingQuota.Add(-int64(size))
	return true
}

// answerComparisons lets restarted peers continue without this node while it is suspended. It must run on the loop.
func (l *loop) answerComparisons(now time.Time, from uint64, envelope *peerwire.Envelope) {
	if answer, err := l.engine.AnswerComparisons(now, from, envelope); err != nil {
		l.logger.Error("ignored a malformed message", "peer", from, "error", err)
	} else if answer != nil {
		l.transport.Send(from, peer.ClassLive, answer)
	}
}

// monitorRepairSpace keeps replication from filling a disk that holds a damaged copy. The node
// cannot delete that, and must keep running to ask for it. Only a start creates such a copy.
func (m *Maintenance) monitorRepairSpace() {
	for gate := &m.loop.gate; (gate.hasQuota.Load() || gate.isSuspended.Load()) && m.sleep(repairSpaceInterval); {
		m.updateReplicationGate()
	}
}

func (m *Maintenance) updateReplicationGate() {
	gate, damagedCopy, headroom := &m.loop.gate, m.disk.directory.findDamagedCopy(), uint64(math.MaxUint64)
	if damagedCopy != "" {
		headroom = m.disk.pebble.MeasureHeadroom()
	}
	gate.remainingQuota.Store(int64(headroom / receiveQuotaDivisor))
	gate.hasQuota.Store(damagedCopy != "")
	if headroom < resumeRepairHeadroom {
		m.lowHeadroomTime = time.Now()
	}
	// The refill could take the space that is needed to compact the remains of its interrupted snapshots.
	awaitsReclaim := m.disk.pebble.IsReclaiming() && time.Since(m.lowHeadroomTime) < reclaimTimeout
	switch {
	case headroom < minRepairHeadroom && !gate.isSuspended.Swap(true):
		m.logger.Warn("replication is suspended for lack of disk space; enlarge the volume, or delete the damaged copy if lineal status shows no unavailable partition",
			"damaged_copy", damagedCopy, "headroom_bytes", headroom)
	case headroom >= resumeRepairHeadroom && !awaitsReclaim && gate.isSuspended.Swap(false):
		m.logger.Info("replication resumes, because disk space was freed")
	}
}
