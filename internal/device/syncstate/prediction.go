package syncstate

import (
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// A replay for the server numbers the unconfirmed events from the cursor on, in the order in which
// it applies them. For an event with the whole store as its scope, that prediction is exact: the
// server accepts only a replay on all earlier events in their final order. For an event with keys,
// the log may put other events in between. So a version is widened if the reducer has called GetSeq
// for it, or for an unconfirmed event that it depends on: it is pushed with the whole store as its
// scope, and keeps its keys in the log.

// dependsOnPrediction reports whether scope depends on a step of the current replay that has called GetSeq.
func (s *scratchView) dependsOnPrediction(scope eventlog.Scope) bool {
	return slices.ContainsFunc(s.steps.items[:s.nextIndex], func(applied step) bool {
		return applied.hasReadSeq && scope.DependsOn(applied.record.ConflictKeys)
	})
}

// widenVersions completes the results of replaying members after the current steps. A group
// stays widened in its chain, because the server never narrows a scope.
func (m *Machine) widenVersions(members group, results []version) {
	isWidened := members[0].sent != nil && members[0].sent.isWidened
	for index, member := range members {
		if member.original.ConflictKeys.IsWholeStore() {
			return
		}
		scope := member.original.ConflictKeys.Union(results[index].record.ConflictKeys)
		isWidened = isWidened || results[index].hasReadSeq || (len(scope) > 0 && m.scratch.dependsOnPrediction(scope))
	}
	for index := range results {
		results[index].isWidened = isWidened
	}
}
