package checker_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

type view map[string][]byte

func (v view) Get(key string) ([]byte, bool) { value, isFound := v[key]; return value, isFound }
func (v view) Set(key string, value []byte)  { v[key] = value }

var (
	wholeStore eventlog.Scope
	noKeys     = eventlog.Scope{}
	jobKey     = eventlog.Scope{"job"}
	otherKey   = eventlog.Scope{"other"}
)

// scenario builds the history of one store with the devices "a" and "b".
type scenario struct {
	recorder history.Recorder
	store    *history.StoreRecorder
	devices  map[string]*history.ActorRecorder
	log      []*eventlog.Event
	// replicas replaces the three copies of log.
	replicas     [][]*eventlog.Event
	preloadCount int
}

func newScenario(preloadCount int) *scenario {
	s := &scenario{devices: map[string]*history.ActorRecorder{}, preloadCount: preloadCount}
	preload := history.Preload{EventCount: uint64(preloadCount)}
	for index := range preloadCount {
		event := s.append(newEvent("import", fmt.Sprint(index), wholeStore))
		preload.Digest += history.DigestEvent(event.Seq, event)
		preload.Revisions = map[string]string{"job": "preloaded"}
	}
	s.store = s.recorder.OpenStore("store", preload)
	for _, name := range []string{"a", "b"} {
		s.devices[name] = s.store.AddDevice(name, name, preload.EventCount)
	}
	return s
}

func newEvent(clientID, id string, keys eventlog.Scope) *eventlog.Event {
	return &eventlog.Event{ClientID: clientID, ID: id, Type: "noted", Data: []byte(`{}`), ConflictKeys: keys}
}

func newClaim(clientID, id, expectedRevision string, keys eventlog.Scope) *eventlog.Event {
	event := newEvent(clientID, id, keys)
	event.Data = fmt.Appendf(nil, `{"expected_revision":%q,"id":%q,"job_id":"job"}`, expectedRevision, id)
	return event
}

func (s *scenario) commit(event *eventlog.Event, onConflict string) *eventlog.Event {
	s.devices[event.ClientID].RecordCommit(time.Second, event, onConflict)
	return event
}

// replay records a result on top of the preload and the events seen.
func (s *scenario) replay(original, result *eventlog.Event, seen ...*eventlog.Event) {
	state := view{}
	for _, event := range seen {
		s.store.Witness().Reduce(state, event)
	}
	s.devices[original.ClientID].RecordReplay(state, original, result)
}

func (s *scenario) append(event *eventlog.Event) *eventlog.Event {
	confirmed := *event
	confirmed.Seq = uint64(len(s.log) + 1)
	s.log = append(s.log, &confirmed)
	return &confirmed
}

func (s *scenario) acknowledge(event *eventlog.Event) *eventlog.Event {
	s.devices[event.ClientID].RecordOutcome(2*time.Second, history.Confirmed, event)
	return event
}

// replace commits original, replays it on the head, and confirms result.
func (s *scenario) replace(original, result *eventlog.Event, onConflict string) *eventlog.Event {
	s.replay(s.commit(original, onConflict), result, s.log[s.preloadCount:]...)
	return s.acknowledge(s.append(result))
}

func (s *scenario) write(event *eventlog.Event) *eventlog.Event { return s.replace(event, event, "") }

func (s *scenario) drop(event *eventlog.Event, seen ...*eventlog.Event) {
	s.replay(s.commit(event, history.OnConflictDrop), nil, seen...)
	s.devices[event.ClientID].RecordOutcome(2*time.Second, history.Dropped, event)
}

// writeAfter confirms event although its author replayed only the events seen.
func (s *scenario) writeAfter(event *eventlog.Event, seen ...*eventlog.Event) {
	s.replay(s.commit(event, ""), event, seen...)
	s.acknowledge(s.append(event))
}

func deliver(actor *history.ActorRecorder, events ...*eventlog.Event) {
	for _, event := range events {
		actor.RecordDelivery(3*time.Second, event)
	}
}

func (s *scenario) recordLogs() {
	if s.replicas == nil {
		s.replicas = [][]*eventlog.Event{s.log, s.log, s.log}
	}
	for index, events := range s.replicas {
		log := s.store.BeginLog(fmt.Sprint(index), false)
		for _, event := range events {
			log.Add(event)
		}
		log.Finish()
	}
}

func withSeq(event *eventlog.Event, seq uint64) *eventlog.Event {
	result := *event
	result.Seq = seq
	return &result
}

type testCase struct {
	name string
	// rule is empty if the history is correct.
	rule, message string
	preloadCount  int
	build         func(s *scenario)
}

var logCases = []testCase{
	{name: "one replica lags", build: func(s *scenario) {
		s.write(newEvent("a", "1", wholeStore))
		s.replicas = [][]*eventlog.Event{nil, s.log, s.log}
	}},
	{name: "acknowledged on a minority", rule: checker.P1, message: "majority", build: func(s *scenario) {
		s.write(newEvent("a", "1", wholeStore))
		s.replicas = [][]*eventlog.Event{nil, s.log, nil}
	}},
	{name: "sequence number changed", rule: checker.P1, message: "acknowledged at seq 2 but is at seq 1", build: func(s *scenario) {
		s.acknowledge(withSeq(s.append(s.commit(newEvent("a", "1", noKeys), "")), 2))
	}},
	{name: "other version acknowledged", rule: checker.P1, message: "another version", build: func(s *scenario) {
		s.append(s.commit(newEvent("a", "1", noKeys), ""))
		s.acknowledge(withSeq(newEvent("a", "1", jobKey), 1))
	}},
	{name: "preload damaged", rule: checker.P1, message: "preloaded", preloadCount: 3, build: func(s *scenario) {
		s.replicas = [][]*eventlog.Event{s.log, s.log, {s.log[0], withSeq(s.log[0], 2), s.log[2]}}
	}},
	{name: "replicas diverge", rule: checker.P2, message: "not a prefix", build: func(s *scenario) {
		s.write(newEvent("a", "1", wholeStore))
		s.replicas = [][]*eventlog.Event{s.log, s.log, {withSeq(newEvent("b", "1", noKeys), 1)}}
	}},
	{name: "applied twice", rule: checker.P3, message: "twice", build: func(s *scenario) {
		s.append(s.write(newEvent("a", "1", noKeys)))
	}},
	{name: "acknowledged event lost", rule: checker.P5, message: "in no replica", build: func(s *scenario) {
		s.write(newEvent("a", "1", wholeStore))
		s.log = nil
	}},
	{name: "no log", rule: checker.Completeness, message: "no replica's log", build: func(s *scenario) {
		s.replicas = [][]*eventlog.Event{}
	}},
}

var replayCases = []testCase{
	{name: "independent scopes need no replay", build: func(s *scenario) {
		s.write(newEvent("a", "1", otherKey))
		s.write(newEvent("a", "2", noKeys))
		s.writeAfter(newEvent("b", "1", jobKey))
		s.write(newEvent("a", "3", wholeStore))
		s.writeAfter(newEvent("b", "2", noKeys))
	}},
	{name: "whole store after empty list", rule: checker.P6, build: func(s *scenario) {
		s.write(newEvent("a", "1", noKeys))
		s.writeAfter(newEvent("b", "1", wholeStore))
	}},
	{name: "keys after whole store", rule: checker.P6, build: func(s *scenario) {
		s.write(newEvent("a", "1", wholeStore))
		s.writeAfter(newEvent("b", "1", jobKey))
	}},
	{name: "shared key", rule: checker.P6, build: func(s *scenario) {
		s.write(newEvent("a", "1", jobKey))
		s.writeAfter(newEvent("b", "1", eventlog.Scope{"other", "job"}))
	}},
	{name: "replayed in another order", rule: checker.P6, build: func(s *scenario) {
		first, second := s.write(newEvent("a", "1", jobKey)), s.write(newEvent("a", "2", jobKey))
		s.writeAfter(newEvent("b", "1", jobKey), second, first)
	}},
	{name: "replayed on an evicted event", rule: checker.P6, build: func(s *scenario) {
		s.writeAfter(newEvent("b", "1", jobKey), newEvent("a", "1", jobKey))
	}},
	{name: "replayed behind the preloaded head", rule: checker.P6, preloadCount: 2, build: func(s *scenario) {
		state, event := view{}, s.commit(newEvent("a", "1", wholeStore), "")
		s.store.Witness().InitializeView(state, 1)
		s.devices["a"].RecordReplay(state, event, event)
		s.append(event)
	}},
	{name: "replayed after catching up with the preload", preloadCount: 2, build: func(s *scenario) {
		state, event := view{}, s.commit(newEvent("a", "1", wholeStore), "")
		s.store.Witness().InitializeView(state, 1)
		s.store.Witness().Reduce(state, s.log[1])
		s.devices["a"].RecordReplay(state, event, event)
		s.acknowledge(s.append(event))
	}},
	{name: "invented event", rule: checker.P6, message: "no device committed", build: func(s *scenario) {
		s.append(newEvent("a", "1", noKeys))
	}},
	{name: "edited event", rule: checker.P6, message: "did not produce", build: func(s *scenario) {
		s.write(newClaim("b", "0", "", noKeys))
		s.commit(newClaim("a", "1", "", noKeys), history.OnConflictRewrite)
		s.append(newEvent("a", "1", noKeys))
	}},
	{name: "drop on an unconfirmed event", rule: checker.P6, message: "drop was not decided", build: func(s *scenario) {
		s.drop(newClaim("b", "1", "", jobKey), newClaim("a", "0", "", jobKey))
	}},
	{name: "every resolution of a conflict", preloadCount: 2, build: func(s *scenario) {
		first := s.write(newClaim("a", "0", "preloaded", jobKey))
		s.drop(newClaim("b", "1", "preloaded", jobKey), first)
		s.drop(newClaim("b", "2", "preloaded", wholeStore), first)
		s.replace(newClaim("b", "3", "preloaded", jobKey), newEvent("b", "3", noKeys), history.OnConflictRewrite)
		s.replace(newClaim("b", "4", "preloaded", jobKey), newClaim("b", "4", "0", jobKey), history.OnConflictRetry)
	}},
	{name: "stale revision", rule: checker.ConflictRule, message: `has revision "preloaded"`, preloadCount: 1, build: func(s *scenario) {
		s.write(newClaim("a", "1", "", jobKey))
	}},
	{name: "drop without conflict", rule: checker.ConflictRule, message: "dropped although", build: func(s *scenario) {
		s.drop(newClaim("a", "1", "", jobKey))
	}},
	{name: "drop of an unconditional event", rule: checker.ConflictRule, message: "does not allow", build: func(s *scenario) {
		s.drop(newEvent("a", "1", wholeStore))
	}},
	{name: "rewrite without conflict", rule: checker.ConflictRule, message: "replaced although", build: func(s *scenario) {
		s.replace(newClaim("a", "1", "", wholeStore), newEvent("a", "1", wholeStore), history.OnConflictRewrite)
	}},
}

var outcomeCases = []testCase{
	{name: "no outcome", rule: checker.P7, message: "no outcome", build: func(s *scenario) {
		s.commit(newEvent("a", "1", noKeys), "")
		s.devices["a"].RecordEnd(time.Minute)
	}},
	{name: "two outcomes", rule: checker.P7, message: "same event", build: func(s *scenario) {
		s.acknowledge(s.write(newEvent("a", "1", noKeys)))
	}},
	{name: "outcomes out of order", rule: checker.P7, message: "later commit", build: func(s *scenario) {
		first, second := s.append(s.commit(newEvent("a", "1", noKeys), "")), s.append(s.commit(newEvent("a", "2", noKeys), ""))
		s.acknowledge(second)
		s.acknowledge(first)
	}},
	{name: "log out of commit order", rule: checker.P7, message: "precedes", build: func(s *scenario) {
		first, second := s.commit(newEvent("a", "1", noKeys), ""), s.commit(newEvent("a", "2", noKeys), "")
		s.append(second)
		s.append(first)
	}},
	{name: "dropped event in the log", rule: checker.P7, message: "reported as dropped", build: func(s *scenario) {
		s.drop(newEvent("a", "1", noKeys))
		s.append(newEvent("a", "1", noKeys))
	}},
}

// newStepCase gives build an actor at seq 0 and a log of two preloaded events,
// one event of "a" and one of "b".
func newStepCase(name, rule, message string, isReader bool, build func(actor *history.ActorRecorder, log []*eventlog.Event)) testCase {
	return testCase{name, rule, message, 2, func(s *scenario) {
		s.write(newEvent("a", "1", wholeStore))
		s.write(newEvent("b", "1", wholeStore))
		add := map[bool]func(string, string, uint64) *history.ActorRecorder{false: s.store.AddDevice, true: s.store.AddReader}[isReader]
		build(add("actor", "b", 0), s.log)
	}}
}

type (
	actor  = *history.ActorRecorder
	events = []*eventlog.Event
)

var stepCases = []testCase{
	newStepCase("restart from an older cursor", "", "", false, func(a actor, log events) {
		deliver(a, log[:3]...)
		a.RecordRestart(0, 1)
		deliver(a, log[1:]...)
		a.RecordEnd(0)
	}),
	newStepCase("device skips", checker.P2, "skipped", false, func(a actor, log events) { deliver(a, log[0], log[2]) }),
	newStepCase("device repeats", checker.P2, "repeated", false, func(a actor, log events) { deliver(a, log[0], log[0]) }),
	newStepCase("device reorders", checker.P2, "differ", false, func(a actor, log events) {
		deliver(a, log[0], log[1], withSeq(log[3], 3), withSeq(log[2], 4))
	}),
	newStepCase("wrong preloaded event", checker.P2, "differ", false, func(a actor, log events) { deliver(a, withSeq(log[1], 1)) }),
	newStepCase("delivery beyond the head", checker.P2, "ends at seq 4", false, func(a actor, log events) {
		deliver(a, append(slices.Clone(log), withSeq(log[0], 5))...)
	}),
	newStepCase("device ends behind", checker.Completeness, "before the head", false, func(a actor, _ events) { a.RecordEnd(0) }),
	newStepCase("rollback and confirmation", "", "", true, func(a actor, log events) {
		deliver(a, log[:2]...)
		a.RecordPending(0, log[3])
		a.RecordRollback(0, []string{"1"})
		deliver(a, log[2])
		a.RecordPending(0, log[3])
		deliver(a, log[3])
		a.RecordEnd(0)
	}),
	newStepCase("stream skips", checker.P4, "skipped", true, func(a actor, log events) { deliver(a, log[1]) }),
	newStepCase("rollback omitted", checker.P4, "without a rollback", true, func(a actor, log events) {
		deliver(a, log[:2]...)
		a.RecordPending(0, log[3])
		deliver(a, log[2:]...)
	}),
	newStepCase("replacement without rollback", checker.P4, "shown again", true, func(a actor, log events) {
		a.RecordPending(0, log[3])
		a.RecordPending(0, log[3])
	}),
	newStepCase("rollback of another event", checker.P4, "rollback names", true, func(a actor, log events) {
		a.RecordPending(0, log[3])
		a.RecordRollback(0, []string{"2"})
	}),
	newStepCase("pending after confirmation", checker.P4, "after its confirmation", true, func(a actor, log events) {
		deliver(a, log...)
		a.RecordPending(0, log[3])
	}),
}

// Each history passes through a file, so that the format is tested with every record.
func TestRules(t *testing.T) {
	for _, test := range slices.Concat(logCases, replayCases, outcomeCases, groupCases, stepCases, topicCases) {
		t.Run(test.name, func(t *testing.T) {
			s, path := newScenario(test.preloadCount), filepath.Join(t.TempDir(), "history")
			test.build(s)
			s.recordLogs()
			require.NoError(t, s.recorder.WriteFile(path))
			result, err := checker.Check(history.ReadFiles(path))
			require.NoError(t, err)
			if test.rule == "" {
				require.Empty(t, result.Violations)
				return
			}
			require.Len(t, result.Violations, 1)
			require.Equal(t, test.rule, result.Violations[0].Rule, result.Violations[0])
			require.Contains(t, result.Violations[0].Message, test.message)
		})
	}
}

func TestViolationNamesStoreEventsAndTime(t *testing.T) {
	s := newScenario(0)
	s.write(newEvent("a", "1", jobKey))
	s.writeAfter(newEvent("b", "7", jobKey))
	s.recordLogs()
	violation := checker.CheckStore(s.store.Snapshot()).Violations[0]
	require.Equal(t, "store", violation.StoreID)
	require.Equal(t, []string{"b/7"}, violation.Events)
	require.Equal(t, 1.0, violation.TimeS)
	require.Equal(t, "a/1", violation.Context[0].Event)
}

func TestFilesOfSeveralMachinesAreMerged(t *testing.T) {
	writer, observer := newScenario(2), newScenario(2)
	writer.write(newEvent("a", "1", wholeStore))
	deliver(observer.devices["b"], writer.log[2])
	observer.log = writer.log
	observer.recordLogs()
	observer.recorder.OpenStore("another", history.Preload{}).BeginLog("0", true).Finish()
	paths := []string{filepath.Join(t.TempDir(), "writer"), filepath.Join(t.TempDir(), "observer")}
	require.NoError(t, writer.recorder.WriteFile(paths[0]))
	require.NoError(t, observer.recorder.WriteFile(paths[1]))

	result, err := checker.Check(history.ReadFiles(paths...))
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	require.EqualValues(t, 2, result.Verdicts[checker.Completeness].CheckCount)
	for _, path := range paths {
		result, err = checker.Check(history.ReadFiles(path))
		require.NoError(t, err)
		require.False(t, result.IsOK(), "%s alone is incomplete", path)
	}
}

func TestEmptyHistoryFails(t *testing.T) {
	result, err := checker.Check(history.ReadFiles())
	require.NoError(t, err)
	require.Equal(t, []string{checker.Completeness}, slices.Collect(maps.Keys(result.Verdicts)))
	require.False(t, result.IsOK())
}

// BenchmarkDepot records and checks 120,000 events with 36 million deliveries.
func BenchmarkDepot(b *testing.B) {
	s, state := newScenario(0), view{}
	for index := range 120_000 {
		event := newEvent("a", fmt.Sprint(index), wholeStore)
		event.Data = make([]byte, 309)
		s.devices["a"].RecordReplay(state, s.commit(event, ""), event)
		s.store.Witness().Reduce(state, s.acknowledge(s.append(event)))
	}
	start := time.Now()
	for index := range 300 {
		deliver(s.store.AddDevice(fmt.Sprint(index), "", 0), s.log...)
	}
	recordTime := time.Since(start)
	s.recordLogs()
	for b.Loop() {
		require.Empty(b, checker.CheckStore(s.store.Snapshot()).Violations)
	}
	b.ReportMetric(float64(recordTime.Nanoseconds())/36e6, "record-ns/delivery")
}
