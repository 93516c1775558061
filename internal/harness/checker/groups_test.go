package checker_test

import (
	"time"

	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// commitGroup commits a note and a claim of device "a" atomically.
func (s *scenario) commitGroup(keys eventlog.Scope) (note, claim *eventlog.Event) {
	note, claim = newEvent("a", "1", keys), newClaim("a", "2", "", keys)
	s.devices["a"].RecordGroupCommit(time.Second, note, "", note.ID)
	s.devices["a"].RecordGroupCommit(time.Second, claim, history.OnConflictDrop, note.ID)
	return note, claim
}

// dropGroup keeps the note and drops the claim on top of the events seen.
func (s *scenario) dropGroup(keys eventlog.Scope, noteKind string, seen ...*eventlog.Event) {
	note, claim := s.commitGroup(keys)
	s.replay(note, note, seen...)
	s.replay(claim, nil, append(seen, note)...)
	s.devices["a"].RecordOutcome(2*time.Second, noteKind, note)
	s.devices["a"].RecordOutcome(2*time.Second, history.Dropped, claim)
}

func (s *scenario) refuseGroup() {
	note, claim := s.commitGroup(noKeys)
	s.devices["a"].RecordOutcome(2*time.Second, history.Forbidden, note)
	s.devices["a"].RecordOutcome(2*time.Second, history.Forbidden, claim)
}

var groupCases = []testCase{
	{name: "group refused for its last event", build: func(s *scenario) {
		s.refuseGroup()
		s.devices["a"].RecordForbidden("2")
	}},
	{name: "permitted group refused", rule: checker.Rights, message: "although its token", build: (*scenario).refuseGroup},
	{name: "group confirmed", build: func(s *scenario) {
		note, claim := s.commitGroup(noKeys)
		s.acknowledge(s.append(note))
		s.acknowledge(s.append(claim))
	}},
	{name: "group with keys dropped by its last event", build: func(s *scenario) {
		s.dropGroup(jobKey, history.Dropped, s.write(newClaim("b", "0", "", jobKey)))
	}},
	{name: "whole-store group dropped by its last event", build: func(s *scenario) {
		s.dropGroup(wholeStore, history.Dropped, s.write(newClaim("b", "0", "", jobKey)))
	}},
	{name: "group dropped without conflict", rule: checker.ConflictRule, message: "dropped although", build: func(s *scenario) {
		s.dropGroup(jobKey, history.Dropped)
	}},
	{name: "group dropped on an unconfirmed event", rule: checker.P6, message: "drop was not decided", build: func(s *scenario) {
		s.dropGroup(jobKey, history.Dropped, newClaim("b", "0", "", jobKey))
	}},
	{name: "half of a group in the log", rule: checker.Atomicity, message: "only one", build: func(s *scenario) {
		_, claim := s.commitGroup(noKeys)
		s.append(claim)
	}},
	{name: "event inside a group", rule: checker.Atomicity, message: "from seq 1 is at seq 3", build: func(s *scenario) {
		note, claim := s.commitGroup(noKeys)
		s.append(note)
		s.write(newEvent("b", "0", noKeys))
		s.append(claim)
	}},
	{name: "group with two kinds of outcome", rule: checker.Atomicity, message: `has "refused"`, build: func(s *scenario) {
		s.dropGroup(jobKey, history.Refused, s.write(newClaim("b", "0", "", jobKey)))
	}},
}
