package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// idleTimeout is how long the state of a silent device is kept, at least.
	idleTimeout = 30 * time.Second
	// Another connection with slowerNetworkFactor times a client's average round trip is on another
	// network, or belongs to a clone. The average would take over ten round trips to follow.
	slowerNetworkFactor = 8
)

// Sequencer orders one store during one Raft term.
type Sequencer struct {
	config Config

	// Each component uses only those above it.
	output    flushOutput
	log       proposalLog
	index     logIndex
	queue     rebaseQueue
	links     linkMonitor
	chains    chainTable
	scheduler scheduler
	turns     turnTable
	appends   appender

	sweepTime  time.Time
	needsReset bool
	// peakEventCount is the highest result of countEvents since the maps were allocated.
	peakEventCount int
	// keepsLaggingChain reports that ReleaseIdleState has left a chain since the last sweep.
	keepsLaggingChain bool
	// wasUncontended means that the last Flush left no unproposed event.
	wasUncontended bool
}

// New returns the Sequencer of a store whose applied log ends at head.
func New(config Config, term uint64, head eventlog.Cursor) *Sequencer {
	s := &Sequencer{config: config}
	s.log = proposalLog{
		config: &s.config, output: &s.output,
		term: term, head: head, proposedHead: head, proposed: map[eventlog.EventKey]eventlog.Outcome{},
	}
	s.index = logIndex{config: &s.config, output: &s.output, log: &s.log, history: newWriteHistory(head.Seq)}
	s.queue = rebaseQueue{config: &s.config, log: &s.log, index: &s.index, congestion: congestionControl{share: 1}}
	s.links = linkMonitor{config: &s.config, queue: &s.queue, byClient: linkTable{}}
	s.chains = chainTable{
		config: &s.config, output: &s.output, log: &s.log, index: &s.index, queue: &s.queue, links: &s.links,
		byOrigin: map[Origin]*chain{}, unproposed: map[eventlog.EventKey]*item{},
	}
	s.scheduler = scheduler{config: &s.config, output: &s.output, log: &s.log, index: &s.index, queue: &s.queue, links: &s.links, chains: &s.chains}
	s.turns = turnTable{config: &s.config, output: &s.output, log: &s.log, queue: &s.queue, links: &s.links}
	s.appends = appender{config: &s.config, output: &s.output, log: &s.log, index: &s.index, queue: &s.queue, links: &s.links, chains: &s.chains, turns: &s.turns}
	return s
}

// Receive handles a Push or Replay that passed wire.ValidateMessage. roundTrip is
// the connection's latest measurement, or 0.
func (s *Sequencer) Receive(now time.Time, from Origin, clientID string, roundTrip time.Duration, message *wire.ClientMessage) {
	if !s.holdMessage(from, clientID, roundTrip, message) {
		s.executeMessage(now, from, clientID, roundTrip, message)
	}
}

func (s *Sequencer) executeMessage(now time.Time, from Origin, clientID string, roundTrip time.Duration, message *wire.ClientMessage) {
	link := s.links.byClient.getLink(now, clientID)
	if push, c := message.GetPush(), s.chains.byOrigin[from]; push != nil && (c == nil || c.number != push.GetChain()) {
		isOnSlowerNetwork := link.origin != from && roundTrip > slowerNetworkFactor*link.roundTrip
		s.chains.transferLink(link, from)
		link.isMeasured = link.isMeasured && !isOnSlowerNetwork
	}
	// A late message of an earlier connection must not move the link back.
	if message.GetPush() != nil && s.chains.byOrigin[from] == nil {
		link.setNode(from.NodeID)
	}
	link.setInitialRoundTrip(roundTrip)
	if push := message.GetPush(); push != nil {
		s.chains.receivePush(now, from, link, push)
		s.scheduler.throttleChain(now, s.chains.byOrigin[from])
	} else if replay := message.GetReplay(); replay != nil {
		s.chains.receiveReplay(now, from, replay)
	}
}

// Disconnect releases the state of a closed connection or a withdrawn append.
func (s *Sequencer) Disconnect(from Origin) {
	if c := s.chains.byOrigin[from]; c != nil {
		s.chains.closeChain(c)
	}
	s.appends.withdrawAppends(func(origin Origin) bool { return origin == from })
}

// DisconnectNode releases the state of every connection and append of a node.
func (s *Sequencer) DisconnectNode(nodeID uint64) {
	s.chains.removeChains(func(c *chain) bool { return c.origin.NodeID == nodeID })
	s.appends.withdrawAppends(func(origin Origin) bool { return origin.NodeID == nodeID })
}

// Flush advances the queue and returns everything that resulted since the last call.
func (s *Sequencer) Flush(now time.Time) Effects {
	s.output.deadline = time.Time{}
	s.queue.extension.decayRate(now)
	s.sweepIdleState(now)
	s.appends.retryDeferredAppends(now)
	s.runHeldInputs(now)
	s.turns.expireTurns(now)
	s.chains.expireClosedChains(now)
	s.queue.controlCongestion(now)
	s.scheduler.evictOverdueChains(now)
	s.queue.shrinkWindow()
	s.chains.proposeReadyItems()
	s.scheduler.admitWaitingChains(now)
	s.turns.advanceTurns(now)
	s.scheduler.sendOffers(now)
	s.scheduler.sendKeepAlives(now)
	s.scheduler.scheduleEvictions(now)
	s.chains.sendAcknowledgements()
	s.log.closeBatch()
	s.log.setProposalTimes(now)
	s.index.startLookup()
	s.peakEventCount = max(s.peakEventCount, s.countEvents())
	s.wasUncontended = len(s.queue.items) == 0 && len(s.chains.unproposed) == 0

	effects := s.output.effects
	s.output.effects = Effects{}
	if changes := s.queue.changes.Take(); s.needsReset {
		effects.Update, s.needsReset = s.Snapshot(), false
	} else if len(changes) > 0 {
		effects.Update = &wire.Update{Changes: changes, HeadSeq: s.log.head.Seq, HeadHash: s.log.head.Hash, Revision: s.queue.revision}
	}
	return effects
}

// CanDeferFlush reports that the store has no contention, lookup or answer that waits for the next Flush.
func (s *Sequencer) CanDeferFlush() bool {
	return s.wasUncontended && len(s.index.lookups.held) == 0 && len(s.output.effects.Messages) == 0
}

// Deadline returns when Flush must be called without further input, or the zero time.
func (s *Sequencer) Deadline() time.Time { return s.output.deadline }

// Snapshot returns the reset for a new subscriber. No input may come between the
// last Flush and this call.
func (s *Sequencer) Snapshot() *wire.Update {
	var changes tentative.ChangeList
	published := slices.DeleteFunc(slices.Clone(s.queue.items), func(queued *item) bool { return queued.ref == 0 })
	slices.SortFunc(published, func(a, b *item) int { return cmp.Compare(a.firstRef, b.firstRef) })
	for _, queued := range published {
		changes.AddEnqueue(queued.ref, queued.record.Bytes)
	}
	s.queue.staged.addSnapshot(&changes)
	return &wire.Update{ResetTerm: s.log.term, Changes: changes.Take(), HeadSeq: s.log.head.Seq, HeadHash: s.log.head.Hash, Revision: s.queue.revision}
}

// IsIdle reports whether, after a Flush, the Sequencer can be discarded.
func (s *Sequencer) IsIdle() bool {
	return len(s.links.byClient) == 0 && len(s.chains.byOrigin)+len(s.chains.closed) == 0 && len(s.log.batches) == 0 && s.turns.countTurns() == 0 && len(s.appends.deferred) == 0 && s.index.lookups.batch == nil
}

// Close returns the Sequencer's share of the node's memory. No call may follow it.
func (s *Sequencer) Close() {
	s.config.Counters.keys.shrinkIndex(&s.index.history.keyIndex, 0)
	s.config.Counters.missedTurnCount -= len(s.turns.missed)
}

// CompleteLookup reports that the latest Effects.Lookup has its results, or has failed with err.
func (s *Sequencer) CompleteLookup(err error) { s.index.completeLookup(err) }

// Append handles an atomic push or one block of an import.
func (s *Sequencer) Append(now time.Time, from Origin, request AppendRequest) {
	records, err := decodeRequest(request)
	if err != nil {
		s.log.reply(from, AppendResult{Status: AppendInvalid, Message: err.Error()})
		return
	}
	pending := &pendingAppend{from: from, request: request, records: records, scope: eventlog.Scope{}}
	if request.Import == nil {
		pending.scope = uniteScopes(records)
	}
	if !s.index.holdAppend(pending) {
		s.appends.executeAppend(now, pending)
	}
}

// Confirm reports that the oldest outstanding commit was applied, and returns its Commit.TopicLists.
func (s *Sequencer) Confirm() (topicLists []byte) {
	confirmed := s.log.batches[0]
	s.log.batches[0] = nil
	s.log.batches = s.log.batches[1:]
	s.log.head = confirmed.commit.Block.End
	if c := &s.queue.congestion; c.confirmedTime.IsZero() {
		c.confirmedTime = confirmed.proposalTime
	}
	s.config.Counters.ConfirmedEventCount += uint64(confirmed.commit.Block.EventCount())
	s.config.Counters.DroppedEventCount += uint64(max(len(confirmed.items)-confirmed.commit.Block.EventCount(), 0))

	wasQueued := slices.ContainsFunc(confirmed.items, (*item).isQueued)
	for _, done := range confirmed.items {
		s.index.confirmOutcome(done.record.Key(), done.record.Bytes)
		if formerKey, hasFormerKey := done.getFormerKey(); hasFormerKey {
			s.index.confirmOutcome(eventlog.NewAliasKey(formerKey), nil)
		}
		s.log.proposedSize -= done.record.GetSize()
		if done.isRemoved = done.isQueued(); done.ref != 0 {
			s.queue.changes.AddConfirmQueued(done.ref)
		} else if wasQueued && !done.record.IsTombstone() {
			s.queue.changes.AddConfirmRecords(done.record.Bytes)
		}
	}
	if wasQueued {
		s.queue.compactQueue()
	} else if records := confirmed.commit.Block.Data; len(confirmed.items) > 0 && len(records) > 0 {
		s.queue.changes.AddConfirmRecords(records)
	}
	if len(confirmed.imported) > 0 {
		for _, key := range confirmed.imported {
			s.index.confirmOutcome(key, nil)
		}
		s.log.proposedSize -= confirmed.commit.Block.GetSize()
		s.needsReset = true
	}
	s.output.effects.Messages = append(s.output.effects.Messages, confirmed.messages...)
	s.output.effects.Replies = append(s.output.effects.Replies, confirmed.replies...)
	return confirmed.commit.TopicLists
}

// holdMessage reports whether message must wait, or was refused because it cannot.
func (s *Sequencer) holdMessage(from Origin, clientID string, roundTrip time.Duration, message *wire.ClientMessage) bool {
	versions := message.GetPush().GetVersions()
	needsLookup := func(version *wire.Version) bool {
		var buffer [3]eventlog.EventKey
		return slices.ContainsFunc(appendOutcomeKeys(buffer[:0], version), s.index.needsLookup)
	}
	if s.index.lookups.heldCounts[from] == 0 && !slices.ContainsFunc(versions, needsLookup) {
		return false
	}
	input := &heldInput{from: from, size: message.SizeVT(), clientID: clientID, roundTrip: roundTrip, message: message}
	for _, version := range versions {
		input.keys = appendOutcomeKeys(input.keys, version)
	}
	if !s.index.holdInput(input) {
		s.Disconnect(from)
		s.log.sendAfterConfirmation(from, &wire.ServerMessage{Body: &wire.ServerMessage_Restart{Restart: &wire.Restart{
			Chain: max(message.GetPush().GetChain(), message.GetReplay().GetChain()), Code: wire.CodeOverloaded, Message: overloadMessage, RetryAfterMs: 1000,
		}}})
	}
	return true
}

// runHeldInputs runs the inputs whose lookup is complete, as far as the store can propose.
func (s *Sequencer) runHeldInputs(now time.Time) {
	l := &s.index.lookups
	for l.isComplete && l.coveredCount > 0 && s.log.canPropose() {
		input := l.held[0]
		l.held[0], l.held, l.coveredCount = nil, l.held[1:], l.coveredCount-1
		s.index.releaseInput(input)
		switch pending := input.append; {
		case pending == nil:
			s.executeMessage(now, input.from, input.clientID, input.roundTrip, input.message)
		case l.err != nil || s.index.isAppendChecked(pending):
			s.appends.executeAppend(now, pending)
		default:
			s.index.holdAppend(pending)
		}
	}
	if l.isComplete && l.coveredCount == 0 {
		*l = lookupState{held: l.held, heldCounts: l.heldCounts}
	}
}
