// Package sequencer decides the order of the events of one store, on its leader.
//
// An event is proposed only when its author has replayed it on top of every
// earlier event in its scope, and at most once for each EventKey. A push that the
// server is ahead of joins the rebase queue, which is published to all devices.
// Its author answers offers by replaying on the log plus the queue, and each
// event is proposed once the events that it depends on were proposed as replayed.
//
// Every change to the queue increments its revision. A queued event records the
// revision of the last change that affects it, and a replay validates the event
// only if it saw that revision. All state here is soft.
//
// The package does no I/O and reads no clock: input that depends on the stored log
// waits for Effects.Lookup. A Sequencer is not safe for concurrent use.
package sequencer

import (
	"maps"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// idleTimeout is how long the state of a silent device is kept, at least.
const idleTimeout = 30 * time.Second

// Sequencer orders one store during one Raft term.
type Sequencer struct {
	config Config
	term   uint64

	head         eventlog.Cursor // confirmed
	proposedHead eventlog.Cursor
	// reorderedSeq is the last proposed event whose position the published queue
	// does not show, so that a replay must see it confirmed.
	reorderedSeq uint64
	history      writeHistory
	batches      []*batch // proposed, oldest first
	proposed     map[eventlog.EventKey]eventlog.Outcome
	proposedSize int

	chains         map[Origin]*chain
	lastChainID    uint64
	unproposed     map[eventlog.EventKey]*item
	unproposedSize int
	unacknowledged []*chain
	links          linkTable

	queue        []*item // in published order, until confirmed
	revision     uint64
	entryCount   int // of the unproposed items in queue
	queuedSize   int
	window       window
	staged       stagingArea
	released     []*item  // see releaseItems
	isQueueDirty bool     // an item may have become ready
	waiting      []*chain // chains with items beyond the window, oldest first
	active       []*chain // chains that need or await a replay
	turns        turnTable
	deferred     []*pendingAppend // they wait for the confirmation of earlier proposals

	lookups  lookupState
	heldSize int

	thresholds          thresholds
	sweepTime, deadline time.Time

	hasInvalidatedItem bool // see item.wasInvalidated
	// needsSearch reports a change to the queue since the last search for blocking chains.
	needsSearch bool
	searchTime  time.Time

	changes    tentative.ChangeList
	needsReset bool
	effects    Effects
}

// New returns the Sequencer of a store whose applied log ends at head.
func New(config Config, term uint64, head eventlog.Cursor) *Sequencer {
	return &Sequencer{
		config: config, term: term, head: head, proposedHead: head,
		window:     window{entryLimit: config.WindowEntryCount},
		history:    newWriteHistory(head.Seq),
		proposed:   map[eventlog.EventKey]eventlog.Outcome{},
		chains:     map[Origin]*chain{},
		unproposed: map[eventlog.EventKey]*item{},
		links:      linkTable{},
	}
}

// Receive handles a Push or Replay that passed wire.ValidateMessage. roundTrip is
// the connection's latest measurement, or 0.
func (s *Sequencer) Receive(now time.Time, from Origin, clientID string, roundTrip time.Duration, message *wire.ClientMessage) {
	if !s.holdMessage(from, clientID, roundTrip, message) {
		s.executeMessage(now, from, clientID, roundTrip, message)
	}
}

func (s *Sequencer) executeMessage(now time.Time, from Origin, clientID string, roundTrip time.Duration, message *wire.ClientMessage) {
	link := s.links.getLink(now, clientID)
	link.setInitialRoundTrip(roundTrip)
	if push := message.GetPush(); push != nil {
		s.receivePush(now, from, link, push)
	} else if replay := message.GetReplay(); replay != nil {
		s.receiveReplay(now, from, replay)
	}
}

// Disconnect releases the state of a closed connection or a withdrawn append.
func (s *Sequencer) Disconnect(from Origin) {
	if c := s.chains[from]; c != nil {
		s.endChain(c)
		delete(s.chains, from)
	}
	s.withdrawAppends(func(origin Origin) bool { return origin == from })
}

// DisconnectNode releases the state of every connection and append of a node.
func (s *Sequencer) DisconnectNode(nodeID uint64) {
	s.removeChains(func(c *chain) bool { return c.origin.NodeID == nodeID })
	s.withdrawAppends(func(origin Origin) bool { return origin.NodeID == nodeID })
}

func (s *Sequencer) removeChains(isMatch func(*chain) bool) {
	matches := slices.DeleteFunc(slices.Collect(maps.Values(s.chains)), func(c *chain) bool { return !isMatch(c) })
	slices.SortFunc(matches, func(a, b *chain) int { return int(a.id) - int(b.id) })
	for _, c := range matches {
		s.endChain(c)
		delete(s.chains, c.origin)
	}
}

// Flush advances the queue and returns everything that resulted since the last call.
func (s *Sequencer) Flush(now time.Time) Effects {
	s.deadline = time.Time{}
	s.sweepIdleState(now)
	s.retryDeferredAppends(now)
	s.runHeldInputs(now)
	s.expireTurns(now)
	s.evictOverdueChains(now)
	s.demoteSlowChains(now)
	s.shrinkWindow()
	s.proposeReadyItems()
	s.admitWaitingChains(now)
	s.advanceTurns(now)
	s.sendOffers(now)
	s.scheduleEvictions(now)
	s.sendAcknowledgements()
	s.closeBatch()
	s.startLookup()

	effects := s.effects
	s.effects = Effects{}
	if changes := s.changes.Take(); s.needsReset {
		effects.Update, s.needsReset = s.Snapshot(), false
	} else if len(changes) > 0 {
		effects.Update = &wire.Update{Changes: changes, HeadSeq: s.head.Seq, HeadHash: s.head.Hash, Revision: s.revision}
	}
	return effects
}

// Deadline returns when Flush must be called without further input, or the zero time.
func (s *Sequencer) Deadline() time.Time { return s.deadline }

func (s *Sequencer) setDeadline(at time.Time) { s.deadline = deadline.Earliest(s.deadline, at) }

// Snapshot returns the reset for a new subscriber. No input may come between the
// last Flush and this call.
func (s *Sequencer) Snapshot() *wire.Update {
	var changes tentative.ChangeList
	for _, queued := range s.queue {
		if queued.turn == nil {
			changes.AddEnqueue(queued.ref, queued.record.Bytes)
		}
	}
	s.staged.addSnapshot(&changes)
	return &wire.Update{ResetTerm: s.term, Changes: changes.Take(), HeadSeq: s.head.Seq, HeadHash: s.head.Hash, Revision: s.revision}
}

// IsIdle reports whether, after a Flush, the Sequencer can be discarded.
func (s *Sequencer) IsIdle() bool {
	return len(s.links) == 0 && len(s.chains) == 0 && len(s.batches) == 0 && s.turns.countTurns() == 0 && len(s.deferred) == 0 && s.lookups.batch == nil
}

// Close returns the Sequencer's share of the node's memory. No call may follow it.
func (s *Sequencer) Close() { s.config.Counters.keys.shrinkIndex(&s.history.keyIndex, 0) }

func (s *Sequencer) sweepIdleState(now time.Time) {
	if !now.Before(s.sweepTime) {
		s.sweepTime = now.Add(idleTimeout)
		cutoff := now.Add(-idleTimeout)
		s.removeChains(func(c *chain) bool { return c.isIdle(now) })
		for _, c := range s.chains {
			c.link.activeTime = now
		}
		for _, waiting := range slices.Concat(s.turns.waiting, s.turns.queued) {
			waiting.link.activeTime = now
		}
		s.links.removeIdleLinks(cutoff)
	}
	if len(s.links) > 0 {
		s.setDeadline(s.sweepTime)
	}
}

func (s *Sequencer) incrementRevision() uint64 {
	counters := s.config.Counters
	if s.revision == 0 {
		s.revision = counters.highestRevision
	}
	s.revision++
	s.needsSearch = true
	counters.highestRevision = max(counters.highestRevision, s.revision)
	return s.revision
}

// QueuedEvent describes one event in the window of the rebase queue.
type QueuedEvent struct {
	ClientID string `json:"client_id"`
	ID       string `json:"id"`
	Type     string `json:"type"`
	// State is "replaying", "ready", "proposed" or "turn".
	State string `json:"state"`
}

// Stats describes a Sequencer for operators.
type Stats struct {
	HeadSeq uint64 `json:"head_seq"`
	// QueuedEventCount counts the events in the window, WaitingEventCount those beyond it.
	QueuedEventCount  int `json:"queued_event_count"`
	WaitingEventCount int `json:"waiting_event_count"`
	// Events lists the front of the queue.
	Events []QueuedEvent `json:"events"`
}

const maxListedEventCount = 100

// QueueDepth returns the number of events that are pushed but not proposed.
func (s *Sequencer) QueueDepth() int { return len(s.unproposed) }

// UnconfirmedSize returns the size of the held, queued and proposed events, in bytes.
func (s *Sequencer) UnconfirmedSize() int { return s.heldSize + s.unproposedSize + s.proposedSize }

// Stats returns the current state of the queue.
func (s *Sequencer) Stats() Stats {
	stats := Stats{HeadSeq: s.head.Seq, QueuedEventCount: len(s.queue)}
	for _, c := range s.waiting {
		stats.WaitingEventCount += len(c.items) - c.queuedCount
	}
	for _, queued := range s.queue[:min(len(s.queue), maxListedEventCount)] {
		event := QueuedEvent{queued.record.ClientID, queued.record.ID, queued.record.Type, "replaying"}
		switch {
		case queued.turn != nil:
			event.ClientID, event.State = queued.turn.link.clientID, "turn"
		case queued.isProposed:
			event.State = "proposed"
		case queued.isValid:
			event.State = "ready"
		}
		stats.Events = append(stats.Events, event)
	}
	return stats
}
