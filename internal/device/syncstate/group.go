package syncstate

import (
	"cmp"
	"slices"

	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// group is a run of pending events with one outcome: an atomic commit, or any other event alone.
type group []*pendingEvent

// readGroup returns the first of events and the rest of its group that has no outcome.
func readGroup(events []*pendingEvent) group {
	eventCount := 1
	for eventCount < len(events) && events[eventCount-1].hasSuccessor && events[eventCount].outcome == nil {
		eventCount++
	}
	return events[:eventCount]
}

// hasSuccessor reports whether event is a pending event of an atomic commit, other than its last.
func (m *Machine) hasSuccessor(event *eventlog.Event) bool {
	own := m.findPending(event.ClientID, event.ID)
	return own != nil && own.hasSuccessor
}

// replayGroup returns a version for each of members. If any is dropped or refused, all
// are, and target stays unchanged.
func (m *Machine) replayGroup(target *layer, members group) []version {
	return m.replayGroupAt(target, members, 0)
}

// replayGroupAt is replayGroup with a predicted Seq for the first of members, unless firstSeq is 0.
func (m *Machine) replayGroupAt(target *layer, members group, firstSeq uint64) []version {
	versions, startWrite, size := make([]version, len(members)), target.getNextWrite(), 0
	hasReadSeq := false
	dropGroup := func(kind OutcomeKind, reason string) []version {
		target.rollBack(startWrite)
		versions = m.dropGroup(target, members, kind, reason)
		for index := range versions {
			versions[index].hasReadSeq = hasReadSeq
		}
		return versions
	}
	for _, member := range members {
		// The rebase function must not decide on a view that lacks the event's keys.
		if err := m.checkScope(member.original.ConflictKeys); err != nil {
			for index := range dropGroup(Refused, err.Error()) {
				versions[index].isUnfollowed = true
			}
			return versions
		}
	}
	for index, member := range members {
		seq := firstSeq
		if seq != 0 {
			seq += uint64(index)
		}
		result := m.replayEvent(target, &member.original, seq)
		if member.isFromLostHistory {
			if reason := findObstacle(&member.original, &result); reason != "" {
				return dropGroup(Unresolved, reason)
			}
		}
		if hasReadSeq = hasReadSeq || result.hasReadSeq; result.dropKind != "" {
			return dropGroup(result.dropKind, result.dropReason)
		}
		result.endWrite = target.getNextWrite()
		versions[index] = result
		size += result.record.GetSize()
	}
	if err := eventlog.ValidateGroup(len(members), size); err != nil {
		return dropGroup(Refused, err.Error())
	}
	return versions
}

// dropGroup returns the tombstones of members. target must have none of their writes.
func (m *Machine) dropGroup(target *layer, members group, kind OutcomeKind, reason string) []version {
	if members[0].isFromLostHistory && m.GetSubscription() != nil {
		kind = Unresolved
	}
	versions := make([]version, len(members))
	for index, member := range members {
		versions[index] = m.newTombstone(&member.original, kind, reason)
		versions[index].endWrite = target.getNextWrite()
	}
	return versions
}

// appendVersions appends the sent versions of g to messages.
func (g group) appendVersions(messages []*wire.Version, config *Config) []*wire.Version {
	for index, member := range g {
		message := &wire.Version{Index: member.chainIndex, Record: member.sent.record.Bytes, Topics: member.sent.record.Topics, IsFailure: member.sent.dropKind == Refused}
		if member.isCopyable {
			message.RandomClientId = cmp.Or(config.FormerClientID, config.ClientID)
		}
		if index < len(g)-1 {
			message.Index |= wire.SuccessorFlag
		}
		original := member.original.ConflictKeys
		if member.sent.isWidened {
			original = nil
		}
		if !original.Equal(member.sent.record.ConflictKeys) && !member.sent.isUnfollowed {
			message.OriginalScope = wire.EncodeScope(original)
		}
		messages = append(messages, message)
	}
	return messages
}

// holdIncompleteGroup takes the records that lead from the cursor to end. If they may end inside an atomic commit,
// it keeps that part until the next message, and returns the others and their end. If isPartial, it keeps them all.
// The other blocks of a restored or imported log can end inside a commit too, which only the event IDs show.
func (m *Machine) holdIncompleteGroup(records []eventlog.Record, end eventlog.Cursor, isPartial bool) ([]eventlog.Record, eventlog.Cursor) {
	completeCount := len(records) - eventlog.CountOpenRun(records)
	if isPartial {
		completeCount = 0
	}
	for completeCount > 0 && m.hasSuccessor(&records[completeCount-1].Event) {
		completeCount--
	}
	if m.connection.incompleteGroup = nil; completeCount == len(records) {
		return records, end
	}
	complete := slices.Clip(records[:completeCount])
	m.connection.incompleteGroup, m.headSeq = slices.Clip(records[completeCount:]), max(m.headSeq, end.Seq)
	return complete, advanceOverRecords(m.cursor, complete)
}

// applyIncompleteGroup precedes a frame, which shows that the log ends with the held events.
func (m *Machine) applyIncompleteGroup() error {
	records := m.connection.incompleteGroup
	if len(records) == 0 {
		return nil
	}
	m.connection.incompleteGroup = nil
	return m.applyConfirmed(decoding.Concatenate(m.effects.Confirmed, records), advanceOverRecords(m.cursor, records))
}

func advanceOverRecords(cursor eventlog.Cursor, records []eventlog.Record) eventlog.Cursor {
	for index := range records {
		cursor = cursor.Advance(records[index].Bytes, 1)
	}
	return cursor
}
