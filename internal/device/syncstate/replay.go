package syncstate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// errQueuedByCopy makes an event wait for its queued version with another client ID, of which only one may commit.
var errQueuedByCopy = errors.New("it is a pending event of this device")

// errReadsSeq refuses a version that would be widened; see prediction.go.
var errReadsSeq = fmt.Errorf("%w: the reducer has read the seq of an unconfirmed event, which makes the whole store the conflict scope", ErrNotSubscribed)

// version is the result of replaying a pending event: itself, a replacement or a tombstone.
type version struct {
	record     eventlog.Record
	dropKind   OutcomeKind
	dropReason string
	endWrite   int // the next write of the view that it was applied to
	// isIgnored reports that the reducer read the view and then changed nothing.
	isIgnored bool
	// hasReadSeq reports that the reducer called GetSeq.
	hasReadSeq bool
	// isWidened gives the version the whole store as its scope; see prediction.go.
	isWidened bool
	// isUnfollowed marks a tombstone for an event, or its atomic commit, whose own keys the device no longer follows.
	isUnfollowed bool
}

func (v *version) hasSameContent(other *eventlog.Record) bool {
	return bytes.Equal(v.record.Bytes, other.Bytes) && slices.Equal(v.record.Topics, other.Topics)
}

func (m *Machine) newTombstone(original *eventlog.Record, kind OutcomeKind, reason string) version {
	tombstone := eventlog.Event{ClientID: original.ClientID, ID: original.ID, ConflictKeys: original.ConflictKeys}
	if m.checkScope(original.ConflictKeys) != nil {
		tombstone.ConflictKeys = eventlog.Scope{} // The device could answer no offer for those keys.
	}
	return version{record: eventlog.NewRecord(&tombstone), dropKind: kind, dropReason: reason}
}

// replayEvent rebases original on target and applies the result to it. A drop has no record yet.
// seq is the predicted Seq, or 0.
func (m *Machine) replayEvent(target *layer, original *eventlog.Record, seq uint64) version {
	target.seq = seq
	decision, err := m.callRebase(target, original.Event)
	if decision.IsDropped {
		return version{dropKind: Dropped, dropReason: decision.Reason}
	}
	result := version{record: *original}
	if replacement := decision.Replacement; replacement != nil {
		replaced := completeReplacement(*replacement, &original.Event)
		result.record = eventlog.NewRecord(&replaced)
		if err = result.record.Validate(); err == nil {
			err = m.checkScope(replaced.ConflictKeys)
		}
	}
	if err == nil {
		startWrite := target.getNextWrite()
		// An event that its author cannot reduce would stop every device.
		err = target.reduce(m.config.Reduce, &result.record.Event, seq)
		result.hasReadSeq = target.hasReadSeq
		result.isIgnored = target.hasRead && target.getNextWrite() == startWrite
		if result.hasReadSeq && m.GetSubscription() != nil {
			err, result.hasReadSeq = errReadsSeq, false
		}
	}
	if err != nil {
		return version{dropKind: Refused, dropReason: err.Error(), hasReadSeq: result.hasReadSeq}
	}
	return result
}

// completeReplacement adds what replacement inherits. A whole-store event has no topics, even if it has copied them.
func completeReplacement(replacement eventlog.Event, original *eventlog.Event) eventlog.Event {
	replacement.ClientID, replacement.ID, replacement.Seq = original.ClientID, original.ID, 0
	if replacement.Topics == nil || slices.Equal(replacement.Topics, original.Topics) {
		if replacement.Topics = original.Topics; replacement.ConflictKeys.IsWholeStore() {
			replacement.Topics = nil
		}
	}
	return replacement
}

// callRebase takes event by value, so that the app may edit and return its copy.
func (m *Machine) callRebase(view View, event eventlog.Event) (decision Decision, err error) {
	if m.config.Rebase == nil {
		return Decision{}, nil
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("rebase function panicked: %v", cause)
		}
	}()
	return m.config.Rebase(view, &event), nil
}

// chainReplay walks the queue and the chain together, on m.scratch.
type chainReplay struct {
	machine *Machine
	// remaining are the pending events that have not been applied.
	remaining []*pendingEvent
	// The sent events from firstIndex on are replayed; earlier ones keep their version.
	firstIndex uint64
	// changes lists the groups with a new version.
	changes []groupChange
	// failures lists the queued events and sent versions so far that the reducer failed on.
	failures []queueFailure
	// blocked is nil unless an event was replayed without a queued event that it depends on.
	blocked *blockedReplay
}

// blockedReplay names the first such event.
type blockedReplay struct {
	chainIndex uint64
	err        error
}

type groupChange struct {
	members  group
	previous []*version
}

type queueFailure struct {
	event *eventlog.Event
	err   error
}

// replayChain applies the sent events, each at its position in queue or else at
// the end, and returns the groups that changed. If isComplete, m.scratch ends up
// with all of queue, as new events need it.
//
// A queued event that the reducer fails on is passed over: usually it is a version
// that its author has yet to replay. If a replayed event in queue depends on it, that
// event's group and the later ones keep their versions, and blocked is not nil. The server
// accepts no replay as proof for an event that the device did not see in the queue.
func (m *Machine) replayChain(queue []tentative.Entry, firstIndex uint64, isComplete bool) (changed []*wire.Version, blocked *blockedReplay) {
	m.scratch.rewind()
	r := chainReplay{machine: m, remaining: m.pending.events[:m.findUnsentIndex()], firstIndex: firstIndex}
	for _, entry := range queue {
		// After a failure, the later entries of the last group still need their check.
		if len(r.remaining) == 0 && len(r.failures) == 0 && !isComplete {
			break
		}
		if m.scratch.skipStep(entry.Record, false) {
			continue
		}
		if own := m.findPending(entry.ClientID, entry.ID); own != nil && entry.ClientID != m.config.ClientID {
			if !entry.IsTombstone() {
				r.failures = append(r.failures, queueFailure{&entry.Event, errQueuedByCopy})
			}
			continue
		} else if own != nil {
			// An attempt from another chain is superseded or makes this chain restart.
			if own.sent != nil {
				r.applyThrough(own.position)
				r.checkDependencies(own)
			}
			continue
		}
		seq := m.scratch.predictSeq(m.cursor)
		if err := m.reduceForeign(m.scratch.beginStep(), &entry.Event, seq); err != nil {
			r.failures = append(r.failures, queueFailure{&entry.Event, err})
			continue
		}
		m.scratch.endStep(entry.Record, seq)
	}
	r.applyThrough(m.pending.nextPosition)
	m.scratch.hasFailure = len(r.failures) > 0
	for _, change := range r.changes {
		if last := change.members[len(change.members)-1]; r.blocked == nil || last.chainIndex < r.blocked.chainIndex {
			changed = change.members.appendVersions(changed, &m.config)
			continue
		}
		for index, member := range change.members {
			m.setSentVersion(member, change.previous[index])
		}
	}
	return changed, r.blocked
}

func (r *chainReplay) checkDependencies(own *pendingEvent) {
	if own.chainIndex < r.firstIndex || (r.blocked != nil && r.blocked.chainIndex < own.chainIndex) {
		return
	}
	for _, failure := range r.failures {
		if failed := failure.event; own.getSentScope().DependsOn(failed.ConflictKeys) {
			r.blocked = &blockedReplay{own.chainIndex, fmt.Errorf("reduce queued event %q of client %q: %w", failed.ID, failed.ClientID, failure.err)}
			return
		}
	}
}

func (m *Machine) setSentVersion(pending *pendingEvent, sent *version) {
	m.connection.chain.size += sent.record.GetSize() - pending.sent.record.GetSize()
	pending.setSent(sent)
}

// applyThrough applies the sent events up to position, and the rest of the last one's group if it is replayed.
func (r *chainReplay) applyThrough(position int) {
	for len(r.remaining) > 0 && r.remaining[0].position <= position {
		pending, appliedCount := r.remaining[0], 1
		switch {
		case pending.outcome != nil:
		case pending.chainIndex < r.firstIndex:
			r.applyKeptVersion(&pending.sent.record)
		default:
			members := readGroup(r.remaining)
			r.replaySentGroup(members)
			appliedCount = len(members)
		}
		r.remaining = r.remaining[appliedCount:]
	}
}

func (r *chainReplay) applyKeptVersion(record *eventlog.Record) {
	m := r.machine
	if m.scratch.skipStep(record, false) {
		return
	}
	m.scratch.repeatCount++
	seq := m.scratch.predictSeq(m.cursor)
	if err := m.scratch.beginStep().reduce(m.config.Reduce, &record.Event, seq); err != nil {
		// The version is outdated, or was replayed on queued events that this view lacks.
		r.failures = append(r.failures, queueFailure{&record.Event, err})
		return
	}
	m.scratch.endStep(record, seq)
}

func (r *chainReplay) replaySentGroup(members group) {
	m := r.machine
	if m.scratch.skipGroup(members) {
		return
	}
	m.scratch.repeatCount += len(members)
	results := m.replaySteps(members)
	hasChanged := !slices.EqualFunc(members, results, func(member *pendingEvent, result version) bool {
		return member.sent.hasSameContent(&result.record) && member.sent.isWidened == result.isWidened && member.sent.dropKind == result.dropKind
	})
	if hasChanged {
		change := groupChange{members: members}
		for _, member := range members {
			change.previous = append(change.previous, member.sent)
		}
		r.changes = append(r.changes, change)
	}
	for index, member := range members {
		m.setSentVersion(member, &results[index])
	}
}

// replaySteps replays members as the next steps of m.scratch.
func (m *Machine) replaySteps(members group) []version {
	results := m.replayGroupAt(m.scratch.beginStep(), members, m.scratch.predictSeq(m.cursor))
	if m.widenVersions(members, results); results[0].isWidened && m.GetSubscription() != nil {
		results = m.dropGroup(m.scratch.beginStep(), members, Refused, errReadsSeq.Error())
	}
	for index := range results {
		result := &results[index]
		m.scratch.addStep(step{&result.record, true, result.endWrite, m.scratch.predictSeq(m.cursor), result.hasReadSeq && result.dropKind == ""})
	}
	return results
}

// dependsOnQueue reports whether scope depends on a queued event of another author.
func (m *Machine) dependsOnQueue(scope eventlog.Scope) bool {
	if scope.IsEmpty() {
		return false
	}
	for _, entry := range m.connection.queue.Entries {
		if !entry.IsTombstone() && scope.DependsOn(entry.ConflictKeys) && (entry.ClientID != m.config.ClientID || m.findPending(entry.ClientID, entry.ID) == nil) {
			return true
		}
	}
	return false
}
