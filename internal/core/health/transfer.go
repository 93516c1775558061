package health

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
)

// A large message blocks the probes of a link, and its duration alone cannot tell a slow node from a cluster
// whose links are all slow. So each end tests the bandwidth of its other links, and reports an outlier to the other end.
const (
	// A blockage is an outlier once it has lasted minOutlierDuration and blockageOutlierFactor times the duration of a
	// test, beyond the round trips of TCP's slow start. At the tested bandwidth, that suffices for four copies of the largest push.
	minOutlierDuration     = time.Second
	blockageOutlierFactor  = 64
	blockageRoundTripCount = 16
	// noticeLifetime is how long a report of progress or a TransferProbe applies.
	noticeLifetime = time.Second
)

type direction int

const (
	inbound direction = iota
	outbound
	directionCount
)

// blockage is a period in which one large message blocks one direction of a link. A probe that passes ends it.
type blockage struct{ startTime, endTime time.Duration }

func (b blockage) getDuration(now time.Duration) time.Duration {
	if now >= b.endTime {
		return 0
	}
	return now - b.startTime
}

// linkTransfers is what a node knows about the large messages on one link.
type linkTransfers struct {
	blockages [directionCount]blockage
	tests     [directionCount]bandwidthTest
	// Until blockedEndTime, the last round trip says nothing new.
	blockedEndTime time.Duration
	// Until these times, the peer's TransferProbe.IsOutlier and IsEvicted apply.
	outlierEndTime, evictionEndTime time.Duration
	// forwardTimes holds, by the ID of a third node, when this node last forwarded between that and the peer.
	forwardTimes map[uint64]time.Duration
}

func (t *linkTransfers) getBlockedDuration(now time.Duration) time.Duration {
	return max(t.blockages[inbound].getDuration(now), t.blockages[outbound].getDuration(now))
}

// RecordPartialMessage notes that more bytes of a large message have arrived from a node or, if not isInbound,
// at that node. It reports whether the caller's timeouts should wait for that message.
func (m *Monitor) RecordPartialMessage(now time.Time, nodeID uint64, isInbound bool) bool {
	m.now = m.clock.Advance(now)
	l := m.getLink(nodeID)
	// A large message delays the probes behind it, and would do the same on a detour.
	l.slowPeriod = slowPeriod{}
	current := &l.transfers.blockages[outbound]
	if isInbound {
		current = &l.transfers.blockages[inbound]
		// The peer's probes wait behind the message, so its last report still applies.
		if m.RecordReceive(now, nodeID); l.report.GetIsReceiving() {
			l.contactTime = m.now
		}
	}
	if m.now >= current.endTime {
		current.startTime = m.now
	}
	current.endTime, l.transfers.blockedEndTime = m.now+noticeLifetime, m.now+suspicionDelay
	return m.now >= l.transfers.evictionEndTime
}

// RecordForward notes that this node has forwarded a message between two others.
func (m *Monitor) RecordForward(from, to uint64) {
	for _, ends := range [][2]uint64{{from, to}, {to, from}} {
		transfers := &m.getLink(ends[0]).transfers
		if transfers.forwardTimes == nil {
			transfers.forwardTimes = map[uint64]time.Duration{}
		}
		transfers.forwardTimes[ends[1]] = m.now
	}
}

// ReceiveTransferProbe reports whether the caller's timeouts for probe.DelayedNodeId should restart.
func (m *Monitor) ReceiveTransferProbe(now time.Time, from uint64, probe *peerwire.TransferProbe) bool {
	m.now = m.clock.Advance(now)
	l := m.getLink(from)
	if probe.GetRequestTimeNs() != 0 {
		m.answerBandwidthTest(from, probe)
	}
	if probe.GetEchoTimeNs() != 0 {
		m.finishBandwidthTest(l, probe)
	}
	if probe.GetIsOutlier() {
		l.transfers.outlierEndTime = m.now + noticeLifetime
	}
	if probe.GetIsEvicted() {
		l.transfers.evictionEndTime = m.now + noticeLifetime
	}
	delayed := m.links[probe.GetDelayedNodeId()]
	if delayed == nil || delayed.via != from {
		return false
	}
	// This replaces the answers to the probes that wait on the detour.
	delayed.viaTime, delayed.contactTime, delayed.unansweredCount = m.now, m.now, 0
	if delayed.hasComplaint && m.now < delayed.cutEndTime {
		delayed.cutEndTime, delayed.holdEndTime = m.now+detourHoldTime, m.now+detourHoldTime
	}
	return true
}

// getTransferDelay returns the delay of l that large messages reveal, or 0. That is the duration of a blockage which the peer
// reports as an outlier. Beside two such links, a free one has the delay of its test, because probes overtake in a fair queue.
func (m *Monitor) getTransferDelay(l *link) (delay time.Duration) {
	if m.now < l.transfers.outlierEndTime {
		return l.transfers.getBlockedDuration(m.now)
	}
	for blocked := range directionCount {
		outlierCount := 0
		for _, other := range m.orderedLinks {
			if m.now < other.transfers.outlierEndTime && other.transfers.blockages[blocked].getDuration(m.now) > 0 {
				outlierCount++
			}
		}
		if outlierCount >= 2 {
			delay = max(delay, m.getTestDelay(l, blocked))
		}
	}
	return delay
}

// isOutlier reports whether a test of another link shows that this node is not the cause of a long blockage of l.
func (m *Monitor) isOutlier(l *link, blocked direction) bool {
	duration := l.transfers.blockages[blocked].getDuration(m.now) - blockageRoundTripCount*l.roundTrips.baseline
	return duration >= minOutlierDuration && slices.ContainsFunc(m.neighbors, func(other *link) bool {
		test := &other.transfers.tests[blocked]
		return other != l && m.now < test.expiryTime && duration >= blockageOutlierFactor*(test.duration-other.roundTrips.baseline)
	})
}

// probeTransfers acts once a tick on the messages that block l.
func (m *Monitor) probeTransfers(l *link) {
	transfers := &l.transfers
	duration := transfers.getBlockedDuration(m.now)
	if duration == 0 {
		return
	}
	isOutlier := m.isOutlier(l, inbound) || m.isOutlier(l, outbound)
	isEvicted := m.judgment.State == Evicted && transfers.blockages[outbound].getDuration(m.now) >= minOutlierDuration
	if isOutlier || isEvicted {
		m.config.Node.SendTransferProbe(l.nodeID, &peerwire.TransferProbe{IsOutlier: isOutlier, IsEvicted: isEvicted})
	}
	for blocked := range directionCount {
		if transfers.blockages[blocked].getDuration(m.now) >= minOutlierDuration/2 {
			m.startBandwidthTests(blocked)
		}
	}
	// Each end of a detour sees only one of its two links.
	for _, other := range m.orderedLinks {
		forwardTime, hasForwarded := transfers.forwardTimes[other.nodeID]
		if hasForwarded && forwardTime+detourHoldTime >= m.now-duration && m.isUsable(l) && m.isUsable(other) {
			m.config.Node.SendTransferProbe(l.nodeID, &peerwire.TransferProbe{DelayedNodeId: other.nodeID})
			m.config.Node.SendTransferProbe(other.nodeID, &peerwire.TransferProbe{DelayedNodeId: l.nodeID})
		}
	}
}

// isUsable reports whether the direct link l works, as far as this node knows, and its peer is not about to discard its backlog.
func (m *Monitor) isUsable(l *link) bool {
	return m.isReceiving(l) && (l.report == nil || l.report.GetIsReceiving()) && m.now >= l.transfers.evictionEndTime
}
