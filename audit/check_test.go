package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestEachRuleCanFail has a minimal history for each report of the checker.
func TestEachRuleCanFail(t *testing.T) {
	buildEvent := func(seq uint64, id, eventType string) eventSummary {
		return eventSummary{Seq: seq, ClientID: "device", ID: id, Type: eventType, Scope: wholeStore, DataDigest: id}
	}
	first, second, third := buildEvent(1, "a", typePlain), buildEvent(2, "b", typePlain), buildEvent(3, "c", typePlain)
	absent, conditional := buildEvent(0, "x", typePlain), buildEvent(0, "y", typeConditional)
	changed, renamed := first, first.withSeq(2)
	changed.DataDigest, renamed.ID = "changed", "renamed"
	start := time.Now()
	later, emptyLogStamp := start.Add(time.Minute), scopeDigests{}.computeStamp(wholeStore)
	buildPush := func(result string, events ...eventSummary) record {
		return record{Kind: kindPush, Result: result, Events: events}
	}
	buildCommit := func(event eventSummary) record { return record{Kind: kindCommit, Event: event.withSeq(0)} }
	buildOutcome := func(result string, event eventSummary) record {
		return record{Kind: kindOutcome, Result: result, Event: event}
	}
	buildMessage := func(result string, event eventSummary) record {
		return record{Kind: kindMessage, Result: result, Event: event, EventIDs: []string{event.ID}}
	}
	drop := record{Kind: kindDrop, Event: conditional, Text: emptyLogStamp}
	atomicCommit := record{Kind: kindAtomic, Events: []eventSummary{first, second}}

	for _, test := range []struct {
		expected string // the promise, and a part of the description
		log      []eventSummary
		records  []record
	}{
		{"P1: but the log ends at 3", nil, []record{{Kind: kindRead, Seq: 4}}},
		{"P1: acknowledged", nil, []record{buildPush(resultAccepted, changed)}},
		{"P1: confirmed", nil, []record{buildOutcome("confirmed", changed)}},
		{"P2: differs from the log's", nil, []record{{Kind: kindView, Text: "wrong"}}},
		{"P2: OnConfirmed had reached only 0", nil, []record{{Kind: kindView, Seq: 2}}},
		{"P2: expected", nil, []record{{Kind: kindDelivery, Event: second}}},
		{"P3: is also at seq=1", []eventSummary{first, changed.withSeq(2)}, nil},
		{"P3: the payload of", []eventSummary{first, renamed}, nil},
		{"P3: accepted as new twice", nil, []record{buildPush(resultAccepted, first), buildPush(resultAccepted, first)}},
		{"P3: event_id_conflict of", nil, []record{{Kind: kindPush, Result: "event_id_conflict", Seq: 1, Events: []eventSummary{first}}}},
		{"P4: ended at seq=1 of 3", nil, []record{{Kind: kindDelivery, Event: first}}},
		{"P4: the stream ended at seq=0", nil, nil},
		{"P4: without an end of [x]", []eventSummary{}, []record{buildMessage("pending", absent), buildMessage("rollback", absent)}},
		{"P4: expected", nil, []record{buildMessage("confirmed", second)}},
		{"P4: without a rollback", nil, []record{buildMessage("pending", absent), buildMessage("confirmed", first)}},
		{"P4: is already shown", nil, []record{buildMessage("pending", absent), buildMessage("pending", absent)}},
		{"P4: but the consumer holds", nil, []record{buildMessage("rollback", absent)}},
		{"P4: dropped x is still shown", nil, []record{buildMessage("pending", absent), buildMessage("dropped", absent)}},
		{"P4: unknown x is still shown", nil, []record{buildMessage("pending", absent), buildMessage("unknown", absent)}},
		{"P4: dropped a is at seq=1", nil, []record{buildMessage("dropped", first)}},
		{"P4: the storage has committed it", nil, []record{buildCommit(absent), buildMessage("unknown", absent)}},
		{"P4: but was dropped before", nil, []record{{Time: later}, buildOutcome("dropped", absent), buildMessage("unknown", absent)}},
		{"P5: was confirmed before it began", nil, []record{{Kind: kindDelivery, Event: first}, {Kind: kindRead, Start: later}}},
		{"P5: isolated node was live", nil, []record{{Kind: kindStale, Start: start, Time: later}}},
		{"P6: a replay withdraws it", []eventSummary{buildEvent(1, "a", typeFailing)}, nil},
		{"P6: was not replayed", []eventSummary{buildEvent(1, "a", typeStamped)}, nil},
		{"P6: only in refused pushes", nil, []record{buildPush(resultServerAhead, first)}},
		{"P6: committed", nil, []record{buildCommit(changed)}},
		{"P6: no replay on a prefix", nil, []record{buildOutcome("dropped", conditional)}},
		{"P6: no replay on seq=1 or later", nil, []record{
			buildCommit(first), buildCommit(conditional), drop, buildOutcome("confirmed", first),
			{Kind: kindOutcome, Result: "dropped", Event: conditional, Text: generalDropReason},
		}},
		{"P7: its batch starts at 1", nil, []record{buildPush(resultUnknown, first, third)}},
		{"P7: two outcomes", nil, []record{buildOutcome("confirmed", first), buildOutcome("confirmed", first)}},
		{"P7: is in the log", nil, []record{buildOutcome("dropped", first)}},
		{"P7: which no replay withdraws", nil, []record{buildOutcome("refused", absent)}},
		{"P7: which no replay of it gave", nil, []record{drop, buildOutcome("dropped", conditional)}},
		{"P7: has no outcome", nil, []record{buildCommit(first)}},
		{"P7: precedes an earlier commit", nil, []record{buildCommit(second), buildCommit(first), buildOutcome("confirmed", second), buildOutcome("confirmed", first)}},
		{"atomicity: its commit starts at seq=1", []eventSummary{first}, []record{atomicCommit}},
		{"atomicity: has a part of an atomic commit", nil, []record{atomicCommit, {Kind: kindView, Seq: 1}}},
		{"atomicity: of its commit is confirmed", nil, []record{atomicCommit, buildOutcome("confirmed", first), buildOutcome("dropped", second)}},
		{"authorship: was not committed by its client", nil, nil},
		{"rights: no token permits its type", []eventSummary{buildEvent(1, "a", typeForbidden)}, nil},
		{"commit time: another reader got", nil, []record{{Kind: kindDelivery, Event: first, Text: "2027-01-02T00:00:00Z"}, {Kind: kindDelivery, Event: first}}},
		{"commit time: before 2027", nil, []record{{Kind: kindDelivery, Event: first, Text: "2027-01-02T00:00:00Z"}, {Kind: kindDelivery, Event: second, Text: "2027-01-01T00:00:00Z"}}},
		{"commit time: starts after seq=1", nil, []record{{Kind: kindDelivery, Event: first, Text: "2027-01-02T00:00:00Z"}, {Kind: kindSince, Seq: 1, Result: "0", Text: "2027-01-02T00:00:00Z"}}},
		{"commit time: starts after seq=0", nil, []record{{Kind: kindDelivery, Event: first, Text: "2027-01-02T00:00:00Z"}, {Kind: kindSince, Result: "1", Text: "2027-01-03T00:00:00Z"}}},
		{"feed: head_seq=1 follows 2", nil, []record{{Kind: kindFeed, Seq: 2}, {Kind: kindFeed, Seq: 1}}},
		{"feed: ended at head_seq=2 of 3", nil, []record{{Kind: kindFeed, Seq: 2}}},
		{"list: 2 times", nil, []record{{Kind: kindList, Result: "2"}}},
		{"list: 0 times", nil, []record{{Kind: kindDelivery, Event: first}, {Kind: kindList, Start: later, Result: "0"}}},
		{"availability: had no outcome", nil, []record{{Kind: kindProbe, Result: resultUnknown}}},
		{"interface: status=500", nil, []record{{Kind: kindFailure, Text: "status=500"}}},
	} {
		t.Run(test.expected, func(t *testing.T) {
			h := &history{Log: test.log}
			if test.log == nil {
				h.Log = []eventSummary{first, second, third}
			}
			h.addObserver(&observer{Name: "device", ClientID: "device", IsDevice: true, IsComplete: true, IsFeed: true, ReadsJSON: true, Records: test.records})
			promise, description, _ := strings.Cut(test.expected, ": ")
			var descriptions []string
			for _, violation := range checkHistories([]*history{h}) {
				if violation.promise == promise {
					descriptions = append(descriptions, violation.description)
				}
			}
			require.Contains(t, fmt.Sprint(descriptions), description)
		})
	}
}

func TestStreamMayEndAnEventThatARestoreHasRemoved(t *testing.T) {
	event := eventSummary{ClientID: "device", ID: "a", Type: typePlain}
	h := &history{}
	overwritten := h.addObserver(&observer{IsDevice: true, Records: []record{{Kind: kindCommit, Event: event}, {Kind: kindMessage, Result: "pending", Event: event}}})
	h.addObserver(&observer{IsDevice: true, IsComplete: true, StreamParent: overwritten, Records: []record{
		{Kind: kindMessage, Result: "rollback", EventIDs: []string{"a"}}, {Kind: kindMessage, Result: "unknown", EventIDs: []string{"a"}},
	}})
	require.Empty(t, checkHistories([]*history{h}))
}
