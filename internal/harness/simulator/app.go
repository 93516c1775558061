package simulator

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// The simulated app follows the workloads' conflict rule. The type of a
// conditional event is its on_conflict value, or typeRefuse.
const (
	typeNote = "note"
	// typeRefuse answers a conflict with an invalid replacement, which the client refuses.
	typeRefuse = "refuse"
)

// A conditional payload is `{"job_id":"…","id":"…","expected_revision":"…"}` with
// no escapes, so that splitting it at the quotes parses it.
func formatCondition(condition history.Condition) []byte {
	return fmt.Appendf(nil, `{"job_id":"%s","id":"%s","expected_revision":"%s"}`, condition.Job, condition.Revision, condition.ExpectedRevision)
}

func parseCondition(event *eventlog.Event) history.Condition {
	parts := bytes.Split(event.Data, []byte(`"`))
	return history.Condition{Job: string(parts[3]), Revision: string(parts[7]), ExpectedRevision: string(parts[11])}
}

func readRevision(view history.View, job string) string {
	revision, _ := view.Get(job)
	return string(revision)
}

func reduce(transaction history.Transaction, event *eventlog.Event) {
	history.Witness{}.Reduce(transaction, event)
	if event.Type != typeNote {
		condition := parseCondition(event)
		transaction.Set(condition.Job, []byte(condition.Revision))
	}
}

// chooseScope maps a random number to a scope from the scenario's mix. The scope
// of a conditional event covers its job; job is empty for other events.
func (s *scenario) chooseScope(number uint64, job string) eventlog.Scope {
	kind := s.scopeKinds[number%uint64(len(s.scopeKinds))]
	first, second := formatJob(int(number>>16&0xff)%s.jobCount), formatJob(int(number>>24&0xff)%s.jobCount)
	if job != "" {
		first = job
	}
	switch {
	case kind == scopeWholeStore:
		return nil
	case kind == scopeEmpty && job == "":
		return eventlog.Scope{}
	case kind == scopeTwoKeys && first != second:
		return eventlog.Scope{first, second}
	}
	return eventlog.Scope{first}
}

func formatJob(index int) string { return "job" + string(rune('a'+index)) }

// drawEvent returns a new event on top of view, and its on_conflict value.
func (w *world) drawEvent(view history.View, clientID, id string, conditionalTypes []string) (event eventlog.Event, onConflict string) {
	event = eventlog.Event{ClientID: clientID, ID: id, Type: typeNote}
	if !w.drawChance(w.scenario.conditionalShare) {
		event.Data = []byte(`"` + strings.Repeat("x", w.drawInt(0, w.scenario.maxPaddingSize)) + `"`)
		event.ConflictKeys = w.scenario.chooseScope(w.random.Uint64(), "")
		event.Topics = w.drawTopics(event.ConflictKeys)
		return event, ""
	}
	job := formatJob(w.random.IntN(w.scenario.jobCount))
	event.Type = drawItem(&w.scheduler, conditionalTypes...)
	event.Data = formatCondition(history.Condition{Job: job, Revision: id, ExpectedRevision: readRevision(view, job)})
	event.ConflictKeys = w.scenario.chooseScope(w.random.Uint64(), job)
	event.Topics = w.drawTopics(event.ConflictKeys)
	return event, getOnConflict(&event)
}

func getOnConflict(event *eventlog.Event) string {
	switch event.Type {
	case typeNote:
		return ""
	case typeRefuse:
		return history.OnConflictDrop
	}
	return event.Type
}

// rebase returns the version of event for view, or nil for a drop. The scope of a
// replacement depends on the revision that it saw, so replays change keys.
func (s *scenario) rebase(view history.View, event *eventlog.Event) *eventlog.Event {
	if event.Type == typeNote {
		return event
	}
	condition := parseCondition(event)
	revision := readRevision(view, condition.Job)
	if revision == condition.ExpectedRevision {
		return event
	}
	result, number := *event, xxhash.Sum64String(event.ID+revision)
	switch event.Type {
	case history.OnConflictRewrite:
		result.Type, result.Data, result.ConflictKeys = typeNote, fmt.Appendf(nil, "%q", revision), s.chooseScope(number, "")
	case history.OnConflictRetry:
		condition.ExpectedRevision = revision
		result.Data, result.ConflictKeys = formatCondition(condition), s.chooseScope(number, condition.Job)
	default:
		return nil
	}
	if result.ConflictKeys.IsWholeStore() {
		result.Topics = nil
	} else if s.hasTopics && number>>32&1 == 1 {
		result.Topics = []string{crewTopics[number>>33&1]}
	}
	return &result
}

func toDecision(original, result *eventlog.Event) syncstate.Decision {
	switch {
	case result == original:
		return syncstate.Decision{}
	case result != nil:
		return syncstate.Decision{Replacement: result}
	case original.Type == typeRefuse:
		return syncstate.Decision{Replacement: &eventlog.Event{Type: typeNote, Data: []byte("not JSON")}}
	}
	return syncstate.Decision{IsDropped: true, Reason: "conflict"}
}

// mapView is the view of a client that does not use the SDK.
type mapView map[string][]byte

func (v mapView) Get(key string) ([]byte, bool) {
	value, isFound := v[key]
	return value, isFound
}

func (v mapView) Set(key string, value []byte) { v[key] = value }
