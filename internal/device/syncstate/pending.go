package syncstate

import (
	"math"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// pendingEvent is an event from its commit until its outcome is reported.
type pendingEvent struct {
	original eventlog.Record
	metadata Metadata
	// position grows along the list. It has gaps after insertRecovered.
	position int
	// isCopyable is the result of Config.IsCopyable.
	isCopyable bool
	// isFromLostHistory makes a replay keep the event as it is, or leave it unresolved.
	isFromLostHistory bool
	// isRecovered marks an entry of State.Recovered, whose outcome is not reported.
	isRecovered bool
	// hasSuccessor reports that the next pending event belongs to the same atomic commit.
	hasSuccessor bool
	// sent is the version that the open chain has at chainIndex, or nil.
	sent       *version
	chainIndex uint64
	// wasSent stays set after the chain has ended. staleReason is the result of checkDecision.
	wasSent     bool
	staleReason string
	// lastSent is the latest sent version that is no tombstone, or nil. hasOtherTopics
	// reports that an earlier push, perhaps of an earlier process, may have had other topics.
	lastSent       *eventlog.Record
	hasOtherTopics bool
	// tombstones holds the latest sent tombstone of each kind, the last one last. The
	// server may have committed any of them, whatever a later replay has decided.
	tombstones []*version
	// outcome is reported once the cursor has reached outcomeSeq, so that the view
	// shows the events that caused a drop.
	outcome    *Outcome
	outcomeSeq uint64
	// localRecord is the version that the app sees, from localStep, or nil after the outcome.
	localStep   *localStep
	localRecord *eventlog.Record
}

func (p *pendingEvent) setSent(sent *version) {
	if p.sent, p.wasSent = sent, true; sent.dropKind == "" {
		p.hasOtherTopics = p.hasOtherTopics || (p.lastSent != nil && !slices.Equal(p.lastSent.Topics, sent.record.Topics))
		p.lastSent = &sent.record
	} else if sent.dropKind != Unresolved {
		p.tombstones = append(slices.DeleteFunc(p.tombstones, func(other *version) bool { return other.dropKind == sent.dropKind }), sent)
	}
}

// getSentScope returns the scope that the server checks for the sent version.
func (p *pendingEvent) getSentScope() eventlog.Scope {
	if p.sent.isWidened {
		return nil
	}
	return p.original.ConflictKeys.Union(p.sent.record.ConflictKeys)
}

// pendingList holds the pending events in commit order.
type pendingList struct {
	// hasHadGroup is false until an event gets a successor, which saves a lookup for each confirmed event.
	hasHadGroup bool
	// copyableCount is the number of events in byID with isCopyable. At 0, another client's event needs no lookup.
	copyableCount int

	events []*pendingEvent
	// byID holds the events without an outcome.
	byID          map[string]*pendingEvent
	nextPosition  int
	newlyResolved []*pendingEvent
}

// addPending returns nil if the event is pending already.
func (m *Machine) addPending(pending Pending) *pendingEvent {
	list := &m.pending
	if list.byID[pending.Event.ID] != nil && pending.Outcome == nil {
		return nil
	}
	if list.byID == nil {
		list.byID = map[string]*pendingEvent{}
	}
	pending.Event.ClientID, pending.Event.Seq = m.config.ClientID, 0
	added := &pendingEvent{
		original: eventlog.NewRecord(&pending.Event), metadata: pending.Metadata, position: list.nextPosition, outcome: pending.Outcome,
		isCopyable: m.isCopyable(pending.Event.ID), isFromLostHistory: m.recovery.isFromLostHistory(pending.Metadata),
	}
	list.nextPosition++
	if count := len(list.events); count > 0 && pending.GroupID != "" && pending.Outcome == nil {
		list.events[count-1].hasSuccessor = list.events[count-1].metadata.GroupID == pending.GroupID
		list.hasHadGroup = list.hasHadGroup || list.events[count-1].hasSuccessor
	}
	if list.events = append(list.events, added); added.outcome == nil {
		if list.byID[added.original.ID] = added; added.isCopyable {
			list.copyableCount++
		}
		m.topics.invalidateTarget(added)
	}
	return added
}

func (m *Machine) isCopyable(id string) bool {
	return m.config.IsCopyable != nil && m.config.IsCopyable(id)
}

// findPending returns the pending event with this identity, unless it has an outcome.
func (m *Machine) findPending(clientID, id string) *pendingEvent {
	isOwn := m.IsOwnClient(clientID)
	if !isOwn && m.pending.copyableCount == 0 {
		return nil
	}
	if found := m.pending.byID[id]; found != nil && (isOwn || found.isCopyable) {
		return found
	}
	return nil
}

// resolveConfirmed accepts any version in the log as the event's outcome. logged must have its topics.
func (m *Machine) resolveConfirmed(resolved *pendingEvent, logged *eventlog.Event) {
	if logged.ClientID != m.config.ClientID && resolved.sent != nil {
		// The server sees no duplicate, so the next replay of this chain would commit the event again.
		m.endChain()
	}
	record := eventlog.NewRecord(logged)
	m.ownEvents = append(m.ownEvents, OwnEvent{Seq: record.Seq, Record: record.EncodeWithTopics(), GroupID: resolved.metadata.GroupID})
	if resolved.staleReason != "" {
		m.staleDecisionCount, m.lastStaleReason = m.staleDecisionCount+1, resolved.staleReason
	}
	isReplaced := !hasSameContent(&record.Event, &resolved.original.Event)
	m.resolve(resolved, Outcome{Kind: Confirmed, Event: record.Event, IsReplaced: isReplaced, Reason: resolved.staleReason}, record.Seq)
}

// resolveDropped takes the kind from the server, and the reason from the device's replays.
func (m *Machine) resolveDropped(resolved *pendingEvent, dropped *wire.Dropped) {
	outcome := Outcome{Kind: Dropped, Event: resolved.original.Event, Reason: "an earlier replay dropped the event"}
	if dropped.GetIsFailure() {
		outcome.Kind, outcome.Reason = Refused, "an earlier replay failed on the event"
	}
	// A tombstone of an earlier process may be due to a revocation, which the server does not record.
	isKept := outcome.Kind == Refused && m.topics != nil
	for _, sent := range resolved.tombstones {
		if sent.dropKind == outcome.Kind {
			outcome.Reason, isKept = sent.dropReason, sent.isUnfollowed
		}
	}
	if refusal := dropped.GetRefusal(); refusal != "" {
		outcome.Kind, outcome.Reason, isKept = Refused, refusal, m.GetSubscription() != nil
	}
	if isKept && !resolved.isRecovered {
		m.keepRefused(resolved, outcome.Reason)
	}
	m.resolve(resolved, outcome, dropped.GetSeq())
}

func (m *Machine) resolve(resolved *pendingEvent, outcome Outcome, seq uint64) {
	resolved.outcome, resolved.outcomeSeq = &outcome, seq
	if delete(m.pending.byID, resolved.original.ID); resolved.isCopyable {
		m.pending.copyableCount--
	}
	if !resolved.isRecovered {
		m.pending.newlyResolved = append(m.pending.newlyResolved, resolved)
	}
	if m.recovery != nil {
		m.recovery.recordResolution(resolved)
	}
	m.connection.chain.recordResolution(resolved)
	m.local.invalidateEvent(resolved)
	m.topics.invalidateTarget(resolved)
	m.pushError = nil
}

// takeOutcomes removes the events whose outcomes can be reported in commit order,
// and lists the new outcomes that must wait.
func (l *pendingList) takeOutcomes(cursorSeq uint64) (outcomes, deferred []Outcome) {
	for len(l.events) > 0 && l.events[0].outcome != nil && l.events[0].outcomeSeq <= cursorSeq {
		if !l.events[0].isRecovered {
			outcomes = append(outcomes, *l.events[0].outcome)
		}
		l.events[0] = nil
		l.events = l.events[1:]
	}
	for _, resolved := range l.newlyResolved {
		if len(l.events) > 0 && resolved.position >= l.events[0].position {
			deferred = append(deferred, *resolved.outcome)
		}
	}
	l.newlyResolved = nil
	return outcomes, deferred
}

// getReportableSeq returns the highest outcomeSeq whose outcome can be reported. At the head
// that is any: a restore may have removed the events that preceded an earlier connection's drop.
func (m *Machine) getReportableSeq() uint64 {
	if m.connection.isLive() && m.headSeq <= m.cursor.Seq {
		return math.MaxUint64
	}
	return m.cursor.Seq
}
