package syncstate

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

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

func TestReducerFailureOnQueuedEventGivesAPartialAnswer(t *testing.T) {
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
	partial := m.Flush(now).Messages[0].GetReplay()
	require.NotNil(t, partial.GetPartial())
	require.Zero(t, partial.GetPartial().GetEndIndex())
	require.Zero(t, partial.GetRevision(), "a node that ignores the field must refuse the answer")
	require.Empty(t, partial.GetVersions())
	require.ErrorContains(t, m.Status().PushError, `queued event "conflicting"`)

	changes.AddReplace(2, 5, encode("conflicting", "valid", "job"))
	changes.publish(t, m)
	offer = &wire.Offer{Chain: push.GetChain(), Term: 1, Number: 2, MinRevision: changes.revision}
	require.NoError(t, m.Receive(now, &wire.ServerMessage{Body: &wire.ServerMessage_Offer{Offer: offer}}))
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

func TestReducerRunsOnceForEachReplayAndGetSeqWidens(t *testing.T) {
	var seqs []uint64
	m := New(Config{StoreID: "store", ClientID: "device", Reduce: func(transaction Transaction, event *eventlog.Event) error {
		if event.Type == "sample" {
			// No finite set of trial values shows that this condition depends on the sequence number.
			if seqs = append(seqs, transaction.GetSeq()); transaction.GetSeq()%10 == 7 {
				transaction.Set("job", []byte("sampled"))
			}
		}
		return nil
	}}, State{})
	var changes testQueue
	changes.AddEnqueue(1, encode("earlier", "sample", "job"))
	changes.publish(t, m)
	m.Commit(eventlog.Event{ID: "unrelated", Type: "note", Data: []byte("1"), ConflictKeys: eventlog.Scope{"another job"}})
	m.Commit(eventlog.Event{ID: "dependent", Type: "note", Data: []byte("1"), ConflictKeys: eventlog.Scope{"job"}})
	m.Commit(eventlog.Event{ID: "own", Type: "sample", Data: []byte("1"), ConflictKeys: eventlog.Scope{}})
	versions := m.Flush(now).Messages[0].GetPush().GetVersions()
	require.Equal(t, []uint64{1, 4}, seqs)
	require.Nil(t, versions[0].GetOriginalScope())
	for _, version := range versions[1:] {
		require.NotNil(t, version.GetOriginalScope())
		require.False(t, version.GetOriginalScope().GetIsKeyed())
	}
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
		currentTime = currentTime.Add(50 * time.Millisecond) // for the events of its envelope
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
		CanPush: func(event *eventlog.Event) bool { return isPermitted || event.Type == "note" },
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
