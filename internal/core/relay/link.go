package relay

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/ordered"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
)

const (
	linkCheckInterval = 100 * time.Millisecond
	// keepAliveInterval is the longest time between two batches to a leader.
	keepAliveInterval = time.Second

	// These count from the first batch after which nothing was received.
	pingDelay    = 150 * time.Millisecond
	suspectDelay = 400 * time.Millisecond // the link's routes look for new leaders
	abandonDelay = 800 * time.Millisecond // they leave for one without waiting for their answers
	linkTimeout  = 2 * time.Second

	// reportedEpochCount counts the epochs whose ends a leader learns after an input, since it expects more.
	reportedEpochCount = 3

	// unusedLinkTimeout closes a link without subscriptions and requests.
	unusedLinkTimeout = 30 * time.Second
)

// link is the ordered, gapless channel to one node.
type link struct {
	nodeID, id uint64
	// sessionID is 0 until the leader has opened the link.
	sessionID                  uint64
	sentNumber, receivedNumber uint64
	outbox                     []*peerwire.RelayMessage
	isDirty, needsPing         bool
	// activeEpochCount is the number of epochs whose ends the link still reports. endedEpochLength is for the next flush.
	activeEpochCount int
	endedEpochLength time.Duration

	routes        map[uint64]*route        // by attachment ID
	subscriptions map[uint64]*subscription // by subscription ID
	receipts      map[uint64]pendingReceipt

	sendTime, receiveTime, useTime time.Time
	// waitStartTime is the time of the first batch sent since receiveTime, or zero.
	waitStartTime time.Time
}

func (l *link) getWaitDuration(now time.Time) time.Duration {
	if l.waitStartTime.IsZero() {
		return 0
	}
	return now.Sub(l.waitStartTime)
}

func (r *Relay) isResponsive(now time.Time, l *link) bool {
	return l.getWaitDuration(now) < suspectDelay+r.TimeoutExtension/2
}

func (r *Relay) getLink(now time.Time, nodeID uint64) *link {
	if r.links[nodeID] == nil {
		r.links[nodeID] = &link{
			nodeID: nodeID, id: r.newID(), needsPing: true, receiveTime: now, useTime: now,
			routes: map[uint64]*route{}, subscriptions: map[uint64]*subscription{}, receipts: map[uint64]pendingReceipt{},
		}
		if r.linkCheckTime.IsZero() {
			r.linkCheckTime = now.Add(linkCheckInterval)
		}
	}
	return r.links[nodeID]
}

func (r *Relay) send(target *link, message *peerwire.RelayMessage) {
	target.outbox = append(target.outbox, message)
	r.markDirty(target)
}

func (r *Relay) markDirty(target *link) {
	if !target.isDirty {
		target.isDirty = true
		r.dirtyLinks = append(r.dirtyLinks, target)
	}
}

// EndEpoch tells the leaders that have recently had input from this node's devices that an epoch of length has no more.
func (r *Relay) EndEpoch(length time.Duration) {
	r.activeLinks = slices.DeleteFunc(r.activeLinks, func(active *link) bool {
		active.activeEpochCount, active.endedEpochLength = active.activeEpochCount-1, length
		r.markDirty(active)
		return active.activeEpochCount == 0
	})
}

// recordEpochInput follows a message that has waited for the end of an epoch.
func (r *Relay) recordEpochInput(target *link) {
	if target.activeEpochCount == 0 {
		r.activeLinks = append(r.activeLinks, target)
	}
	target.activeEpochCount = reportedEpochCount
}

func (r *Relay) flushLink(now time.Time, target *link) {
	if r.links[target.nodeID] != target {
		return
	}
	for target.sessionID != 0 && len(target.outbox) > 0 {
		var messages []*peerwire.RelayMessage
		messages, target.outbox = peerwire.SplitBatch(target.outbox)
		r.sendBatch(now, target, messages)
	}
	if target.needsPing || target.endedEpochLength != 0 {
		target.needsPing = false
		r.sendBatch(now, target, nil)
	}
}

func (r *Relay) sendBatch(now time.Time, target *link, messages []*peerwire.RelayMessage) {
	if target.sessionID != 0 {
		target.sentNumber++
	}
	if target.sendTime = now; target.waitStartTime.IsZero() {
		target.waitStartTime = now
	}
	batch := &peerwire.RelayBatch{LinkId: target.id, SessionId: target.sessionID, Number: target.sentNumber, Messages: messages}
	if len(target.outbox) == 0 || target.sessionID == 0 {
		batch.EndedEpochLengthNs, target.endedEpochLength = int64(target.endedEpochLength), 0
	}
	r.cluster.SendToLeader(target.nodeID, batch)
}

// Receive handles a batch from the leader on another node, or on this one.
func (r *Relay) Receive(now time.Time, from uint64, batch *peerwire.LeaderBatch) {
	now = r.clock.AdvanceTime(now)
	source := r.links[from]
	if source == nil || source.id != batch.GetLinkId() {
		return
	}
	if source.sessionID == 0 && batch.GetNumber() == 1 {
		source.sessionID = batch.GetSessionId()
		r.markDirty(source)
	}
	isSameSession := batch.GetSessionId() == source.sessionID && source.sessionID != 0
	if isSameSession && batch.GetNumber() <= source.receivedNumber {
		return
	}
	if !isSameSession || batch.GetNumber() != source.receivedNumber+1 {
		r.failLink(now, source)
		return
	}
	source.receivedNumber, source.receiveTime, source.waitStartTime = batch.GetNumber(), now, time.Time{}
	source.receiveReceipts(batch.GetReceiptIds(), sequencer.ReceiptSequenced)
	source.receiveReceipts(batch.GetCommittedReceiptIds(), sequencer.ReceiptCommitted)
	for _, message := range batch.GetMessages() {
		r.receiveMessage(now, source, message)
	}
}

// ReportUnreachable ends the link to a node whose connection has failed.
func (r *Relay) ReportUnreachable(now time.Time, nodeID uint64) {
	now = r.clock.AdvanceTime(now)
	if failed := r.links[nodeID]; failed != nil {
		r.failLink(now, failed)
	}
}

// ReportPartialMessage restarts the timeouts of the link to a node, whose batches wait behind a large message.
func (r *Relay) ReportPartialMessage(now time.Time, nodeID uint64) {
	now = r.clock.AdvanceTime(now)
	if delayed := r.links[nodeID]; delayed != nil && !delayed.waitStartTime.IsZero() {
		delayed.waitStartTime = now
	}
}

func (r *Relay) failLink(now time.Time, failed *link) {
	r.linkFailureCount++
	r.closeLink(now, failed)
}

// closeLink sends nothing: the leader's side ends with the next link or by its timeout.
func (r *Relay) closeLink(now time.Time, closed *link) {
	delete(r.links, closed.nodeID)
	for _, affected := range ordered.ListValues(closed.routes) {
		r.endAttachment(now, closed.receiveTime, affected, allRequests)
	}
}

func (r *Relay) checkLinks(now time.Time) {
	for _, checked := range ordered.ListValues(r.links) {
		switch waitDuration := checked.getWaitDuration(now); {
		case waitDuration >= linkTimeout+r.TimeoutExtension:
			r.failLink(now, checked)
		case checked.isUnused(now):
			r.closeLink(now, checked)
		case waitDuration >= pingDelay+r.TimeoutExtension/4 || now.Sub(checked.sendTime) >= keepAliveInterval:
			checked.needsPing = true
			r.markDirty(checked)
			if !r.isResponsive(now, checked) {
				for _, suspect := range ordered.ListValues(checked.routes) {
					r.startSearch(now, suspect)
				}
			}
		}
	}
	if r.linkCheckTime = (time.Time{}); len(r.links) > 0 {
		r.linkCheckTime = now.Add(linkCheckInterval)
	}
}

func (l *link) isUnused(now time.Time) bool {
	if now.Sub(l.useTime) < unusedLinkTimeout {
		return false
	}
	for _, attached := range l.routes {
		if attached.isUsed() {
			l.useTime = now
			return false
		}
	}
	return true
}
