package syncstate

import (
	"errors"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

var now = time.Unix(1000, 0)

func encode(id, eventType string, keys ...string) []byte {
	return eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "other", ID: id, Type: eventType, Data: []byte("1"), ConflictKeys: keys})
}

// testQueue publishes changes of the rebase queue to a Machine.
type testQueue struct {
	tentative.ChangeList
	revision uint64
}

func (q *testQueue) publish(t *testing.T, m *Machine) {
	update := &wire.Update{Changes: q.Take(), HeadHash: eventlog.StartCursor("store").Hash, Revision: q.revision + 1}
	if q.revision++; q.revision == 1 {
		update.ResetTerm = 1
		require.NoError(t, m.Receive(now, &wire.ServerMessage{Body: &wire.ServerMessage_Welcome{Welcome: &wire.Welcome{}}}))
	}
	data, err := proto.Marshal(update)
	require.NoError(t, err)
	require.NoError(t, m.Receive(now, &wire.ServerMessage{Body: &wire.ServerMessage_Frame{Frame: &wire.Frame{Data: data}}}))
}

func TestReducerFailureOnQueuedEventOnlyDelaysTheAnswer(t *testing.T) {
	m := New(Config{
		StoreID: "store", ClientID: "device",
		Reduce: func(transaction Transaction, event *eventlog.Event) error {
			if event.Type == "outdated" {
				return errors.New("constraint failed")
			}
			transaction.Set("last", []byte(`"`+event.ID+`"`))
			return nil
		},
		Rebase: func(view View, event *eventlog.Event) Decision {
			if last, isFound := view.Get("last"); isFound {
				event.Data = last
			}
			return Decision{Replacement: event}
		},
	}, State{})
	var changes testQueue
	changes.AddEnqueue(1, encode("unrelated", "outdated", "another job"))
	changes.AddEnqueue(2, encode("conflicting", "outdated", "job"))
	changes.publish(t, m)

	m.Commit(eventlog.Event{ID: "own", Type: "valid", Data: []byte("1"), ConflictKeys: eventlog.Scope{"job"}})
	messages := m.Flush(now).Messages
	require.Len(t, messages, 1)
	push := messages[0].GetPush()
	require.True(t, push.GetIsSpeculative())

	changes.AddEnqueue(3, encode("applied", "valid", "job"))
	changes.AddEnqueue(4, push.GetVersions()[0].GetRecord())
	changes.publish(t, m)
	offer := &wire.Offer{Chain: push.GetChain(), Term: 1, Number: 1, MinRevision: changes.revision}
	require.NoError(t, m.Receive(now, &wire.ServerMessage{Body: &wire.ServerMessage_Offer{Offer: offer}}))
	require.Empty(t, m.Flush(now).Messages)
	require.ErrorContains(t, m.Status().PushError, `queued event "conflicting"`)

	changes.AddReplace(2, 5, encode("conflicting", "valid", "job"))
	changes.publish(t, m)
	messages = m.Flush(now).Messages
	require.Len(t, messages, 1)
	replay := messages[0].GetReplay()
	require.Equal(t, push.GetChain(), replay.GetChain())
	require.Len(t, replay.GetVersions(), 1, "the change from the failed attempt must be reported")
	require.Contains(t, string(replay.GetVersions()[0].GetRecord()), `"applied"`)
}

func TestPushIsSpeculativeIfAnEarlierVersionDoesNotApply(t *testing.T) {
	m := New(Config{StoreID: "store", ClientID: "device", Reduce: func(transaction Transaction, event *eventlog.Event) error {
		if _, isCreated := transaction.Get("created"); event.Type == "linked" && !isCreated {
			return errors.New("no such job")
		}
		transaction.Set(event.Type, event.Data)
		return nil
	}}, State{})
	var changes testQueue
	changes.AddEnqueue(1, encode("first", "created", "first job"))
	changes.publish(t, m)
	m.Commit(eventlog.Event{ID: "link", Type: "linked", Data: []byte("1"), ConflictKeys: eventlog.Scope{"first job", "second job"}})
	require.True(t, m.Flush(now).Messages[0].GetPush().GetIsSpeculative())

	// This event depends on no queued one, but on the link, which needs one.
	m.Commit(eventlog.Event{ID: "note", Type: "noted", Data: []byte("1"), ConflictKeys: eventlog.Scope{"second job"}})
	require.True(t, m.Flush(now).Messages[0].GetPush().GetIsSpeculative())
}

func TestKnownBugReducerThatReactsToParticularSeqs(t *testing.T) {
	knownbug.ExpectFailure(t, "K78")
	m := New(Config{StoreID: "store", ClientID: "device", Reduce: func(transaction Transaction, event *eventlog.Event) error {
		if event.Seq%10 == 3 {
			transaction.Set("job", []byte("sampled"))
		}
		return nil
	}}, State{})
	var changes testQueue
	changes.AddEnqueue(1, encode("earlier", "note", "job"))
	changes.publish(t, m)
	m.Commit(eventlog.Event{ID: "own", Type: "note", Data: []byte("1"), ConflictKeys: eventlog.Scope{"job"}})
	version := m.Flush(now).Messages[0].GetPush().GetVersions()[0]
	require.NotNil(t, version.GetOriginalScope(), "two events with other keys can give the earlier event seq 3")
}

func TestReducerMayLoopUpToSeq(t *testing.T) {
	for name, accessView := range map[string]func(Transaction){
		"get":    func(transaction Transaction) { transaction.Get("entry") },
		"delete": func(transaction Transaction) { transaction.Delete("entry") },
	} {
		var accessCount int
		m := New(Config{StoreID: "store", ClientID: "device", Reduce: func(transaction Transaction, event *eventlog.Event) error {
			for range min(event.Seq, 100_000) {
				accessView(transaction)
				accessCount++
			}
			return nil
		}}, State{})
		new(testQueue).publish(t, m)
		m.Commit(eventlog.Event{ID: "own", Type: "note", Data: []byte("1"), ConflictKeys: eventlog.Scope{"job"}})
		version := m.Flush(now).Messages[0].GetPush().GetVersions()[0]
		require.Less(t, accessCount, 10_000, name)
		require.False(t, version.GetIsFailure(), name)
		require.NotNil(t, version.GetOriginalScope(), "%s: the result for a later seq is unknown", name)
	}
}

// newTimedMachine returns a function that pushes an event with keys. getDuration gives the time of each run of the reducer.
func newTimedMachine(t *testing.T, getDuration func(seq uint64) time.Duration) (pushEvent func() *wire.Version, elapsed *time.Duration) {
	elapsed = new(time.Duration)
	m := New(Config{StoreID: "store", ClientID: "device", GetTime: func() time.Time { return now.Add(*elapsed) }, Reduce: func(_ Transaction, event *eventlog.Event) error {
		*elapsed += getDuration(event.Seq)
		return nil
	}}, State{})
	new(testQueue).publish(t, m)
	eventCount := 0
	return func() *wire.Version {
		eventCount++
		id := strconv.Itoa(eventCount)
		m.Commit(eventlog.Event{ID: id, Type: "note", Data: []byte("1"), ConflictKeys: eventlog.Scope{id}})
		return m.Flush(now.Add(time.Duration(eventCount) * maxPushInterval / 10)).Messages[0].GetPush().GetVersions()[0]
	}, elapsed
}

func TestReducerMayLoopUpToSeqWithoutTheView(t *testing.T) {
	for _, seqsPerMicrosecond := range []uint64{1, 30, 3000, 1_000_000, 1_000_000_000} {
		pushEvent, elapsed := newTimedMachine(t, func(seq uint64) time.Duration { return time.Duration(seq/seqsPerMicrosecond) * time.Microsecond })
		for range 100 {
			version := pushEvent()
			require.False(t, version.GetIsFailure())
			require.NotNil(t, version.GetOriginalScope(), "the result for a later seq is unknown")
		}
		require.Less(t, *elapsed, 4*time.Second, "%d seqs per microsecond", seqsPerMicrosecond)
	}
}

func TestLoopUpToSeqIsDetectedWithinSecondsInALongLog(t *testing.T) {
	for _, seq := range []uint64{1000, 100_000, 1_000_000, 5_000_000} {
		for _, baseDuration := range []time.Duration{0, 20 * time.Millisecond} {
			var elapsed time.Duration
			isLoop := new(loopGuard).detectLoop(func() time.Time { return now.Add(elapsed) }, seq, func(seq uint64) {
				elapsed += baseDuration + time.Duration(seq)*10*time.Nanosecond
			})
			require.True(t, isLoop)
			require.Less(t, elapsed, 4*time.Second, "seq %d, base duration %v", seq, baseDuration)
		}
	}
}

func TestSuperlinearDurationIsDetectedWithinSeconds(t *testing.T) {
	// The part of the duration that grows like getCost is loopDuration at seq.
	checkDetection := func(name string, seq uint64, getCost func(seq float64) float64) {
		for _, baseDuration := range []time.Duration{time.Microsecond, 20 * time.Millisecond} {
			for loopDuration := time.Nanosecond; loopDuration < 20*time.Millisecond; loopDuration *= 3 {
				var elapsed time.Duration
				isLoop := new(loopGuard).detectLoop(func() time.Time { return now.Add(elapsed) }, seq, func(probedSeq uint64) {
					growth := getCost(float64(probedSeq)) / getCost(float64(seq))
					elapsed += baseDuration + time.Duration(min(float64(loopDuration)*growth, float64(time.Hour)))
				})
				require.True(t, isLoop)
				require.Less(t, elapsed, 4*time.Second, "%s, seq %d, duration %v + %v", name, seq, baseDuration, loopDuration)
			}
		}
	}
	for _, seq := range []uint64{10, 3000, 5_000_000} {
		checkDetection("quadratic", seq, func(seq float64) float64 { return seq * seq })
		checkDetection("cubic", seq, func(seq float64) float64 { return seq * seq * seq })
		checkDetection("quartic", seq, func(seq float64) float64 { return seq * seq * seq * seq })
	}
	checkDetection("exponential", 10, math.Exp2)
}

func TestSlowOrPreemptedReducerIsNoLoop(t *testing.T) {
	pushEvent, _ := newTimedMachine(t, func(uint64) time.Duration { return 20 * time.Millisecond })
	require.Nil(t, pushEvent().GetOriginalScope())

	runCount := 0
	pushEvent, _ = newTimedMachine(t, func(uint64) time.Duration {
		runCount++
		return time.Duration(min(runCount%3, 1)) * time.Second
	})
	require.Nil(t, pushEvent().GetOriginalScope())
}

func TestTimingSplitsThePushOfABacklog(t *testing.T) {
	pushBacklog := func(runDuration time.Duration) (versionCount int, elapsed time.Duration) {
		m := New(Config{StoreID: "store", ClientID: "device", GetTime: func() time.Time { return now.Add(elapsed) }, Reduce: func(Transaction, *eventlog.Event) error {
			elapsed += runDuration
			return nil
		}}, State{})
		new(testQueue).publish(t, m)
		for index := range 100 {
			id := strconv.Itoa(index)
			m.Commit(eventlog.Event{ID: id, Type: "note", Data: []byte("1"), ConflictKeys: eventlog.Scope{id}})
		}
		versions := m.Flush(now).Messages[0].GetPush().GetVersions()
		for _, version := range versions {
			require.Nil(t, version.GetOriginalScope())
		}
		return len(versions), elapsed
	}
	versionCount, _ := pushBacklog(5 * time.Microsecond)
	require.Equal(t, 100, versionCount)
	versionCount, elapsed := pushBacklog(5 * time.Millisecond)
	require.Positive(t, versionCount)
	require.Less(t, elapsed, 2*time.Second)
}

func TestTimingIsLimitedInTheAnswerToAnOffer(t *testing.T) {
	const eventCount = 100
	var elapsed time.Duration
	runDuration := time.Microsecond
	m := New(Config{StoreID: "store", ClientID: "device", GetTime: func() time.Time { return now.Add(elapsed) }, Reduce: func(Transaction, *eventlog.Event) error {
		elapsed += runDuration
		return nil
	}}, State{})
	commitNote := func(id string) {
		m.Commit(eventlog.Event{ID: id, Type: "note", Data: []byte("1"), ConflictKeys: eventlog.Scope{id}})
	}
	var changes testQueue
	changes.publish(t, m)
	for index := range eventCount {
		commitNote(strconv.Itoa(index))
	}
	push := m.Flush(now).Messages[0].GetPush()
	require.Len(t, push.GetVersions(), eventCount)
	changes.AddEnqueue(1, encode("conflicting", "note", "0"))
	for index, version := range push.GetVersions() {
		changes.AddEnqueue(uint64(index+2), version.GetRecord())
	}
	changes.publish(t, m)
	offer := &wire.Offer{Chain: push.GetChain(), Term: 1, Number: 1, MinRevision: changes.revision}
	require.NoError(t, m.Receive(now, &wire.ServerMessage{Body: &wire.ServerMessage_Offer{Offer: offer}}))
	commitNote("later")

	elapsed, runDuration = 0, 5*time.Millisecond
	messages := m.Flush(now).Messages
	require.Less(t, elapsed, 3*time.Second)
	require.Len(t, messages, 2)
	widened := messages[0].GetReplay().GetVersions()
	require.Greater(t, len(widened), eventCount/2)
	for _, version := range append(widened, messages[1].GetPush().GetVersions()[0]) {
		require.NotNil(t, version.GetOriginalScope())
		require.False(t, version.GetOriginalScope().GetIsKeyed())
	}

	dropped := &wire.Dropped{}
	for _, pending := range m.pending.events {
		dropped.EventIds = append(dropped.EventIds, pending.original.ID)
	}
	require.NoError(t, m.Receive(now, &wire.ServerMessage{Body: &wire.ServerMessage_Dropped{Dropped: dropped}}))
	commitNote("after the backlog")
	require.Nil(t, m.Flush(now.Add(elapsed + replayPause)).Messages[0].GetPush().GetVersions()[0].GetOriginalScope())
}

func TestTimingStopsAfterALatePush(t *testing.T) {
	var elapsed time.Duration
	m := New(Config{StoreID: "store", ClientID: "device", GetTime: func() time.Time { return now.Add(elapsed) }, Reduce: func(Transaction, *eventlog.Event) error {
		elapsed += 50 * time.Millisecond
		return nil
	}}, State{})
	var changes testQueue
	changes.publish(t, m)
	m.Commit(eventlog.Event{ID: "slow", Type: "note", Data: []byte("1"), ConflictKeys: eventlog.Scope{"job"}})
	push := m.Flush(now).Messages[0].GetPush()
	require.Greater(t, elapsed, maxTimingDuration)
	changes.AddEnqueue(1, encode("conflicting", "note", "0"))
	changes.AddEnqueue(2, push.GetVersions()[0].GetRecord())
	changes.publish(t, m)
	offer := &wire.Offer{Chain: push.GetChain(), Term: 1, Number: 1, MinRevision: changes.revision}
	require.NoError(t, m.Receive(now, &wire.ServerMessage{Body: &wire.ServerMessage_Offer{Offer: offer}}))

	answerTime := now.Add(elapsed + replayPause)
	elapsed = 0
	require.NotNil(t, m.Flush(answerTime).Messages[0].GetReplay())
	require.Less(t, elapsed, maxPushTimingDuration)
}

func TestOffersThatArriveDuringASlowReplayShareOneAnswer(t *testing.T) {
	currentTime := now
	m := New(Config{StoreID: "store", ClientID: "device", GetTime: func() time.Time { return currentTime }, Reduce: func(Transaction, *eventlog.Event) error {
		currentTime = currentTime.Add(time.Second)
		return nil
	}}, State{})
	var changes testQueue
	changes.publish(t, m)
	m.Commit(eventlog.Event{ID: "slow", Type: "note", Data: []byte("1")})
	push := m.Flush(currentTime).Messages[0].GetPush()
	changes.AddEnqueue(1, encode("conflicting", "note", "0"))
	changes.AddEnqueue(2, push.GetVersions()[0].GetRecord())
	changes.publish(t, m)
	for index := range uint64(10) {
		offer := &wire.Offer{Chain: push.GetChain(), Term: 1, Number: index + 1, MinRevision: changes.revision}
		require.NoError(t, m.Receive(currentTime, &wire.ServerMessage{Body: &wire.ServerMessage_Offer{Offer: offer}}))
		require.Empty(t, m.Flush(currentTime).Messages)
	}
	currentTime = m.Deadline()
	require.EqualValues(t, 10, m.Flush(currentTime).Messages[0].GetReplay().GetOfferNumber())
}

func TestReplayWithADelayedReplacementBecomesANewChain(t *testing.T) {
	isPermitted, replacementType := false, "note"
	m := New(Config{
		StoreID: "store", ClientID: "device",
		Reduce: func(transaction Transaction, event *eventlog.Event) error {
			transaction.Set("job", event.Data)
			return nil
		},
		Rebase: func(view View, event *eventlog.Event) Decision {
			view.Get("job")
			return Decision{Replacement: &eventlog.Event{Type: replacementType, Data: event.Data}}
		},
		CanPush: func(_, eventType string) bool { return isPermitted || eventType == "note" },
	}, State{})
	var changes testQueue
	changes.publish(t, m)
	m.Commit(eventlog.Event{ID: "replaced", Type: "note", Data: []byte("1")})
	push := m.Flush(now).Messages[0].GetPush()
	changes.AddEnqueue(1, encode("conflicting", "note", "0"))
	changes.AddEnqueue(2, push.GetVersions()[0].GetRecord())
	changes.publish(t, m)
	offer := &wire.Offer{Chain: push.GetChain(), Term: 1, Number: 1, MinRevision: changes.revision}
	require.NoError(t, m.Receive(now, &wire.ServerMessage{Body: &wire.ServerMessage_Offer{Offer: offer}}))
	replacementType = "conflict"
	require.Empty(t, m.Flush(now).Messages)

	isPermitted = true
	require.Equal(t, push.GetChain()+1, m.Flush(now).Messages[0].GetPush().GetChain())
}
