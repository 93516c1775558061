package syncstate

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// checkDecision repeats the decision on an own event with keys, just before the confirmed view applies
// logged. The server has checked only the event's keys, so a different result means that they miss a read.
// If only the topics that it has assumed differ, it instead reports that the device must ask for them.
func (m *Machine) checkDecision(logged *eventlog.Record) (needsTopics bool) {
	if m.config.Rebase == nil || len(m.pending.events) == 0 || logged.ClientID != m.config.ClientID {
		return false
	}
	own := m.findPending(logged.ClientID, logged.ID)
	// An earlier process may have decided with another version of the app.
	if own == nil || !own.wasSent || own.original.ConflictKeys.IsWholeStore() {
		return false
	}
	// After a revocation, the view lacks the events that the decision has read.
	if m.checkScope(own.original.ConflictKeys) != nil || m.checkScope(logged.ConflictKeys) != nil {
		return false
	}
	expected := &own.original.Event
	decision, err := m.callRebase(m.confirmed, *expected)
	if decision.Replacement != nil {
		expected = new(completeReplacement(*decision.Replacement, expected))
	}
	isKept, actual := err == nil && !decision.IsDropped, m.restoreTopics(logged).Event
	if isKept && hasSameContent(expected, &actual) {
		return false
	}
	// A copy of the storage may have pushed the same record with other topics.
	if actual.Topics = expected.Topics; isKept && hasSameContent(expected, &actual) && !own.hasOtherTopics && m.GetSubscription() == nil {
		own.hasOtherTopics = true
		return true
	}
	own.staleReason = fmt.Sprintf("stale decision: rebase decides otherwise on event %q of type %q at seq %d, "+
		"so its conflict keys miss a read, or rebase is not deterministic", logged.ID, own.original.Type, logged.Seq)
	return false
}

// hasSameContent compares all that a replacement can change.
func hasSameContent(a, b *eventlog.Event) bool {
	return a.Type == b.Type && bytes.Equal(a.Data, b.Data) && a.ConflictKeys.Equal(b.ConflictKeys) && slices.Equal(a.Topics, b.Topics)
}
