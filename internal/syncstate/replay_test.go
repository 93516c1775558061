package syncstate

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/eventlog"
	"github.com/wistera/lineal/internal/tentative"
	"github.com/wistera/lineal/internal/wire"
)

func TestReducerFailureOnQueuedEventOnlyDelaysTheAnswer(t *testing.T) {
	now, head, revision := time.Unix(1000, 0), eventlog.StartCursor("store"), uint64(0)
	encode := func(id, eventType string, keys ...string) []byte {
		return eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "other", ID: id, Type: eventType, Data: []byte("1"), ConflictKeys: keys})
	}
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
	var changes tentative.ChangeList
	publish := func(resetTerm uint64) {
		revision++
		data, err := proto.Marshal(&wire.Update{ResetTerm: resetTerm, Changes: changes.Take(), HeadHash: head.Hash, Revision: revision})
		require.NoError(t, err)
		require.NoError(t, m.Receive(now, &wire.ServerMessage{Body: &wire.ServerMessage_Frame{Frame: &wire.Frame{Data: data}}}))
	}
	require.NoError(t, m.Receive(now, &wire.ServerMessage{Body: &wire.ServerMessage_Welcome{Welcome: &wire.Welcome{}}}))
	changes.AddEnqueue(1, encode("unrelated", "outdated", "another job"))
	changes.AddEnqueue(2, encode("conflicting", "outdated", "job"))
	publish(1)

	m.Commit(eventlog.Event{ID: "own", Type: "valid", Data: []byte("1"), ConflictKeys: eventlog.Scope{"job"}})
	messages := m.Flush(now).Messages
	require.Len(t, messages, 1)
	push := messages[0].GetPush()
	require.True(t, push.GetIsSpeculative())

	changes.AddEnqueue(3, encode("applied", "valid", "job"))
	changes.AddEnqueue(4, push.GetVersions()[0].GetRecord())
	publish(0)
	offer := &wire.Offer{Chain: push.GetChain(), Term: 1, Number: 1, MinRevision: revision}
	require.NoError(t, m.Receive(now, &wire.ServerMessage{Body: &wire.ServerMessage_Offer{Offer: offer}}))
	require.Empty(t, m.Flush(now).Messages)
	require.ErrorContains(t, m.Status().PushError, `queued event "conflicting"`)

	changes.AddReplace(2, 5, encode("conflicting", "valid", "job"))
	publish(0)
	messages = m.Flush(now).Messages
	require.Len(t, messages, 1)
	replay := messages[0].GetReplay()
	require.Equal(t, push.GetChain(), replay.GetChain())
	require.Len(t, replay.GetVersions(), 1, "the change from the failed attempt must be reported")
	require.Contains(t, string(replay.GetVersions()[0].GetRecord()), `"applied"`)
}
