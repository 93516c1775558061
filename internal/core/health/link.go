package health

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
)

const (
	// minSilenceTimeout is shorter than the election timeout, so that devices have left a
	// node that is cut off, or a detour is in use, before the others elect new leaders.
	minSilenceTimeout = 600 * time.Millisecond
	maxSilenceTimeout = 2 * time.Second
	// suspicionDelay is how long requests go without an answer before a detour is searched.
	suspicionDelay = 300 * time.Millisecond
	// detourHoldTime keeps an intermittent link out of use. Each change of route reorders messages.
	detourHoldTime = 3 * time.Second
	// A single cut shorter than minCutDuration ends without that hold, during which the link would depend on a third node.
	minCutDuration = time.Second
	// reconnectTime is what a direct link gets after its node was unreachable by any route. A
	// detour would send that node's catch-up over the links on which all commits depend.
	reconnectTime = time.Second
	// A silent node is unreachable once minUnansweredCount probes through third nodes have had no answer.
	minUnansweredCount = 3
	// bulkHandshakeTimeout is that of the transport. The detour after it outlasts the next attempt.
	bulkHandshakeTimeout = 3 * time.Second
	bulkHoldTime         = 5 * time.Second
	// unusedTimeout ends the probes of a link to a node that is no neighbor, unless it has a detour.
	unusedTimeout = 5 * time.Second
)

// link is what a node knows about the connection with one other.
type link struct {
	nodeID uint64
	// report is the latest probe by any route, or nil.
	report *peerwire.Probe
	// receiveTime is the arrival of the last direct message, and contactTime the last proof of contact in both directions.
	receiveTime, contactTime time.Duration
	hasReceived              bool
	// receiveStartTime is the first direct message after the last silence.
	receiveStartTime time.Duration

	// While isWaiting, no direct message has arrived since the request at waitStartTime.
	isWaiting     bool
	waitStartTime time.Duration
	requestTime   time.Duration
	// hasUnansweredCall makes probes repeat the request, until a direct message arrives.
	hasUnansweredCall bool
	// useTime is the last time that this node sent anything but a probe, or the peer searched for a detour.
	useTime   time.Duration
	transfers linkTransfers

	// clockOffset is a direct probe's send time minus the time of its arrival. Of the probes
	// since the last echo it keeps the slowest, because those behind a lost packet arrive together.
	clockOffset time.Duration
	isEchoDue   bool
	roundTrips  roundTripMeter
	losses      lossMeter
	gauge       gauge

	// Until cutEndTime, the direct link counts as cut, because the peer has said so.
	cutEndTime time.Duration
	// Until slowEndTime, a detour replaces the direct link because of slowPeriod.
	slowEndTime time.Duration
	slowPeriod  slowPeriod
	// Until bulkEndTime, it does so because only the bulk connection cannot be opened.
	bulkEndTime time.Duration
	// A complaint before holdEndTime continues the cut from cutStartTime, even if that has ended early.
	cutStartTime, holdEndTime time.Duration
	// While hasComplaint, every answer since complaintTime has said so.
	hasComplaint  bool
	complaintTime time.Duration
	// No cut begins before reconnectEndTime.
	reconnectEndTime time.Duration
	// confirmationTime is the peer's clock in its latest probe that said that the direct link works.
	// It is 0 until the link has worked between the current incarnations of both nodes.
	confirmationTime time.Duration
	// via is the last node through which a probe was answered, at viaTime.
	via     uint64
	viaTime time.Duration
	// unansweredCount counts the requests through third nodes since the last message by any route.
	unansweredCount int
	// returnEndTime is returnPeriod after the peer was last out of service.
	returnEndTime time.Duration
}

func (l *link) getState() State { return State(l.report.GetState()) }

// getSilenceTimeout grows with the round trip, so that an overloaded cluster does not fall apart.
func (m *Monitor) getSilenceTimeout(l *link) time.Duration {
	return min(minSilenceTimeout+2*l.roundTrips.recent.getPeak(), maxSilenceTimeout) + m.timeoutExtension
}

func (m *Monitor) getLink(nodeID uint64) *link {
	found := m.links[nodeID]
	if found == nil {
		found = &link{nodeID: nodeID, roundTrips: roundTripMeter{baseline: maxBaseline}}
		m.links[nodeID], m.orderedLinks = found, append(m.orderedLinks, found)
	}
	return found
}

func (m *Monitor) isSilent(l *link) bool {
	return l.report != nil && m.now-l.contactTime >= m.getSilenceTimeout(l)
}

// isUnreachable reports whether third nodes confirm a silence. Unlike isSilent, it also applies to a node that is no neighbor.
func (m *Monitor) isUnreachable(l *link) bool {
	return l.unansweredCount >= minUnansweredCount && !m.isReceiving(l) && !m.hasWorkingDetour(l)
}

func (m *Monitor) isReceiving(l *link) bool {
	return l.hasReceived && m.now-l.receiveTime < m.getSilenceTimeout(l)
}

func (m *Monitor) needsDetour(l *link) bool {
	return m.now < max(l.cutEndTime, l.slowEndTime, l.bulkEndTime)
}

func (m *Monitor) hasWorkingDetour(l *link) bool {
	return l.via != 0 && m.now-l.viaTime < m.getSilenceTimeout(l)
}

// FindDetour returns the node that should forward the messages for nodeID, or 0 for the direct link.
func (m *Monitor) FindDetour(nodeID uint64) uint64 {
	if l := m.links[nodeID]; l != nil && m.needsDetour(l) && m.hasWorkingDetour(l) {
		return l.via
	}
	return 0
}

// RecordSend notes a message to another node. isRequest means that repeating it must cause an answer.
func (m *Monitor) RecordSend(to uint64, isRequest bool) {
	l := m.getLink(to)
	if l.useTime = m.now; !isRequest {
		return
	}
	if l.requestTime = m.now; !l.isWaiting {
		l.isWaiting, l.waitStartTime = true, m.now
	}
}

// RecordUnansweredCall starts a check of the link to a node. Unlike the requests of RecordSend, a call is not repeated.
func (m *Monitor) RecordUnansweredCall(now time.Time, to uint64) {
	m.now = m.clock.Advance(now)
	if l := m.getLink(to); !slices.Contains(m.neighbors, l) {
		m.RecordSend(to, true)
		l.hasUnansweredCall = true
		m.sendProbe(now, l, 0, true)
	}
}

// RecordBulkTimeout starts a detour if the live connections have worked during the whole handshake, and reports whether they have.
func (m *Monitor) RecordBulkTimeout(now time.Time, to uint64) (isBlocked bool) {
	m.now = m.clock.Advance(now)
	l := m.getLink(to)
	if isBlocked = m.isReceiving(l) && m.now-l.receiveStartTime >= bulkHandshakeTimeout; isBlocked {
		l.bulkEndTime = m.now + bulkHoldTime
	}
	return isBlocked
}

// RecordReceive notes any message that has arrived over the direct link.
func (m *Monitor) RecordReceive(now time.Time, from uint64) {
	m.now = m.clock.Advance(now)
	l := m.getLink(from)
	if !m.isReceiving(l) {
		l.receiveStartTime = m.now
	}
	l.receiveTime, l.hasReceived, l.isWaiting, l.unansweredCount = m.now, true, false, 0
	l.hasUnansweredCall = false
}

// ReceiveProbe handles a probe that has arrived directly or, if via is not 0, through that node. It retains probe.
func (m *Monitor) ReceiveProbe(now time.Time, from, via uint64, probe *peerwire.Probe) {
	m.now = m.clock.Advance(now)
	l := m.getLink(from)
	if l.report == nil || (via == 0 && probe.GetIsReceiving()) {
		l.contactTime = m.now
	}
	m.updateCut(l, via, probe)
	l.report, l.unansweredCount = probe, 0
	elapsed, echoTime := now.Sub(m.startTime), time.Duration(probe.GetEchoTimeNs())
	lateness := l.confirmationTime - time.Duration(probe.GetSendTimeNs())
	if via == 0 && echoTime != 0 {
		m.recordDirectRoundTrip(l, elapsed-echoTime)
	} else if via == 0 && lateness > maxSilenceTimeout {
		m.recordDirectRoundTrip(l, lateness)
	}
	switch {
	case via == 0 && lateness > maxSilenceTimeout && !l.slowPeriod.isSustained(m.now):
		// A connection that failed in a partition may deliver its rest long afterwards.
	case via == 0:
		l.transfers.blockages[inbound] = blockage{}
		if offset := time.Duration(probe.GetSendTimeNs()) - elapsed; !l.isEchoDue || offset < l.clockOffset {
			l.clockOffset, l.isEchoDue = offset, true
		}
		if echoTime != 0 {
			l.transfers.blockages[outbound] = blockage{}
			l.roundTrips.addSample(elapsed - echoTime)
		}
	case probe.GetIsRequest():
		// The replies to the peer's calls may need a detour too. If none is faster, the ends must not prolong each other's search.
		if !l.slowPeriod.isSustained(m.now) {
			l.useTime = m.now
		}
	default:
		if l.via, l.viaTime, l.contactTime = via, m.now, m.now; echoTime != 0 {
			m.recordDetourRoundTrip(l, elapsed-echoTime)
		}
	}
	if probe.GetIsRequest() {
		m.sendProbe(now, l, via, false)
	}
}

// updateCut applies what probe says about the direct link to its sender.
func (m *Monitor) updateCut(l *link, via uint64, probe *peerwire.Probe) {
	if probe.GetIncarnation() != l.report.GetIncarnation() {
		l.confirmationTime = 0
	}
	switch sendTime := time.Duration(probe.GetSendTimeNs()); {
	case sendTime <= l.confirmationTime:
		// A later probe has overtaken this one.
	case probe.GetIsReceiving():
		// A link that works for the first time was only connecting. Holding its detour
		// would make it depend on the next node of a rolling restart.
		if l.confirmationTime == 0 || m.now-l.cutStartTime < minCutDuration {
			l.cutEndTime = 0
		}
		l.confirmationTime, l.hasComplaint = sendTime, false
	case via != 0 && !probe.GetIsRequest() && (m.now < l.cutEndTime || m.now >= l.reconnectEndTime):
		// Only an answer counts, because a request may date from a pause of this node.
		if !l.hasComplaint {
			l.hasComplaint, l.complaintTime = true, m.now
		}
		// If the other links of this node are slow too, a detour is no better.
		if m.now < l.cutEndTime || m.now-l.complaintTime >= m.timeoutExtension {
			if m.now >= l.holdEndTime {
				l.cutStartTime = m.now
			}
			l.cutEndTime, l.holdEndTime = m.now+detourHoldTime, m.now+detourHoldTime
		}
	}
}

// probeLink probes a neighbor directly, and a link that is slow or may be cut also through a third
// node. The answer proves that the detour works, and says whether it is needed.
func (m *Monitor) probeLink(now time.Time, l *link) {
	isNeighbor := slices.Contains(m.neighbors, l)
	switch {
	case isNeighbor:
		m.RecordSend(l.nodeID, true)
	case m.now-l.useTime >= unusedTimeout && !m.needsDetour(l):
		l.isWaiting, l.hasUnansweredCall = false, false
		return
	case l.hasUnansweredCall:
		l.requestTime = m.now
	}
	if m.isUnreachable(l) || (isNeighbor && m.isSilent(l)) {
		l.reconnectEndTime = m.now + reconnectTime
	}
	delay := suspicionDelay + m.timeoutExtension/2
	isSuspect := (l.isWaiting && l.requestTime-l.waitStartTime >= delay) || m.needsDetour(l) ||
		l.slowPeriod.isSustained(m.now) || (l.report != nil && !l.report.GetIsReceiving() && m.now-l.contactTime >= delay)
	if isNeighbor || isSuspect || l.hasUnansweredCall || l.slowPeriod.roundTrip > 0 {
		m.sendProbe(now, l, 0, isSuspect || !isNeighbor)
	}
	if isSuspect {
		if via := m.chooseForwarder(l); via != 0 {
			l.unansweredCount++
			m.sendProbe(now, l, via, true)
		}
	}
}

// chooseForwarder returns the current forwarder while it works, then a random neighbor, or 0.
func (m *Monitor) chooseForwarder(target *link) uint64 {
	if m.hasWorkingDetour(target) {
		return target.via
	}
	candidates := slices.DeleteFunc(m.listReachableNeighbors(), func(neighbor *link) bool {
		return neighbor == target || !m.isReceiving(neighbor) || !neighbor.report.GetIsReceiving()
	})
	if len(candidates) == 0 {
		return 0
	}
	return candidates[m.config.Random.IntN(len(candidates))].nodeID
}

func (m *Monitor) sendProbe(now time.Time, l *link, via uint64, isRequest bool) {
	elapsed := now.Sub(m.startTime)
	probe := &peerwire.Probe{
		Incarnation: m.config.Incarnation, SendTimeNs: int64(elapsed), IsReceiving: m.isReceiving(l), IsRequest: isRequest,
		State: string(m.judgment.State), DelaysNs: make([]int64, resourceCount), DeviceCount: uint64(m.deviceCount), IsFull: m.isFull,
	}
	for resource := range resourceCount {
		probe.DelaysNs[resource] = int64(m.findLowestDelay(resource, (*gauge).getReportedDelay))
	}
	if via == 0 && l.isEchoDue && probe.IsReceiving {
		probe.EchoTimeNs, l.isEchoDue = int64(elapsed+l.clockOffset), false
	} else if via != 0 && !isRequest {
		probe.EchoTimeNs = l.report.GetSendTimeNs()
	}
	m.config.Node.SendProbe(l.nodeID, via, probe)
}
