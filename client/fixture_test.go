package client_test

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/examples/jobs"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

const (
	storeID     = "depot"
	testTimeout = 90 * time.Second
)

// reduce extends the jobs app with a digest that depends on every event and on their order.
func reduce(transaction client.Transaction, event *client.Event) error {
	previous, _ := transaction.Get("digest")
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %s %s %s", previous, event.ID, event.Type, event.Data))
	transaction.Set("digest", digest[:])
	return jobs.Reduce(transaction, event)
}

// rebase replaces a "stamp" whenever an earlier event changes, and gets a
// "blocked" event refused once job 0 has an owner.
func rebase(view client.View, event *client.Event) client.Decision {
	switch event.Type {
	case "stamp":
		digest, _ := view.Get("digest")
		return client.Replace(client.Event{Type: "stamp", Data: fmt.Appendf(nil, `"%x"`, digest)})
	case "blocked":
		if jobs.GetOwner(view, 0) != "" {
			return client.Replace(client.Event{Type: "blocked", Data: []byte("{")})
		}
	case jobs.Claimed, jobs.Released:
		return jobs.Rebase(view, event)
	}
	return client.Keep()
}

func newEvent(eventType string, value any) client.Event {
	return client.Event{Type: eventType, Data: fmt.Appendf(nil, `"%v"`, value)}
}

func newClaim(job int, technician string) client.Event {
	return jobs.NewEvent(jobs.Claimed, jobs.Payload{Job: job, Technician: technician})
}

func newNotes(eventCount int) []client.Event {
	events := make([]client.Event, eventCount)
	for index := range events {
		events[index] = newEvent("note", index)
	}
	return events
}

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func startCluster(t *testing.T) *testcluster.Cluster {
	t.Parallel()
	return testcluster.Start(t, testcluster.Options{NodeCount: 3})
}

func newPath(t testing.TB) string { return filepath.Join(t.TempDir(), "device.db") }

// openStore fills in the test app and, by default, in-memory storage.
func openStore(t testing.TB, urls []string, options client.Options) *client.Store {
	options.StoreID, options.Server.URLs = cmp.Or(options.StoreID, storeID), urls
	if options.Reduce == nil {
		options.Reduce, options.Rebase = reduce, rebase
	}
	if options.Storage == (client.Storage{}) {
		options.Storage = client.InMemory()
	}
	store, err := client.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func commit(t testing.TB, store *client.Store, events ...client.Event) (last *client.Receipt) {
	receipts, err := store.CommitAll(events)
	require.NoError(t, err)
	return receipts[len(receipts)-1]
}

func waitForOutcome(t testing.TB, receipt *client.Receipt) client.Outcome {
	outcome, err := receipt.Wait(newContext(t))
	require.NoError(t, err)
	return outcome
}

// confirm commits events and returns the last as it is in the log.
func confirm(t testing.TB, store *client.Store, events ...client.Event) client.LogEvent {
	outcome := waitForOutcome(t, commit(t, store, events...))
	require.Equal(t, client.Confirmed, outcome.Kind, outcome.Reason)
	return outcome.Event
}

func waitForStatus(t testing.TB, store *client.Store, isExpected func(status client.Status) bool) (status client.Status) {
	t.Helper()
	for status = range store.Changes(newContext(t)) {
		if isExpected(status) {
			return status
		}
	}
	require.Failf(t, "timeout", "last status: %+v", status)
	return status
}

func waitForState(t testing.TB, store *client.Store, state client.ConnectionState) client.Status {
	t.Helper()
	return waitForStatus(t, store, func(status client.Status) bool { return status.State == state })
}

func waitForSeq(t testing.TB, store *client.Store, seq uint64) {
	t.Helper()
	waitForStatus(t, store, func(status client.Status) bool { return status.Cursor.Seq >= seq })
}

func newReader(t testing.TB, server client.Server) *client.Reader {
	reader, err := client.NewReader(storeID, server)
	require.NoError(t, err)
	t.Cleanup(reader.Close)
	return reader
}

func readLog(t testing.TB, server client.Server) []client.LogEvent {
	var log timeline
	for message, err := range newReader(t, server).Stream(newContext(t), client.StreamOptions{}) {
		require.NoError(t, err)
		require.NoError(t, log.apply(message))
	}
	return log.confirmed
}

func readView(store *client.Store) (values map[string][]byte) {
	store.Query(func(view client.View) { values = maps.Collect(view.Scan("")) })
	return values
}

// checkConvergence waits for stores to drain, and compares their views with a replay of the log.
func checkConvergence(t testing.TB, server client.Server, stores ...*client.Store) []client.LogEvent {
	t.Helper()
	for _, store := range stores {
		require.NoError(t, store.WaitUntilSynced(newContext(t)))
	}
	log, isSeen := readLog(t, server), map[string]bool{}
	for index, event := range log {
		require.EqualValues(t, index+1, event.Seq)
		require.False(t, isSeen[event.ID], "event %s is in the log twice", event.ID)
		isSeen[event.ID] = true
	}
	for _, store := range stores {
		waitForSeq(t, store, uint64(len(log)))
		require.Equal(t, replayEvents(t, log), readView(store))
	}
	return log
}

type mapTransaction struct {
	client.Transaction
	values map[string][]byte
}

func (m mapTransaction) Get(key string) ([]byte, bool) { return m.values[key], m.values[key] != nil }
func (m mapTransaction) Set(key string, value []byte)  { m.values[key] = value }
func (m mapTransaction) Delete(key string)             { delete(m.values, key) }

func replayEvents(t testing.TB, events []client.LogEvent) map[string][]byte {
	transaction := mapTransaction{values: map[string][]byte{}}
	for _, event := range events {
		require.NoError(t, reduce(transaction, new(client.ToEvent(event))))
	}
	return transaction.values
}

// timeline is a consumer that refuses any message that breaks the stream's rules.
type timeline struct {
	confirmed, pending []client.LogEvent
	cursor             string
	kinds              []client.MessageKind
}

func (l *timeline) apply(message client.Message) error {
	l.cursor, l.kinds = message.Cursor, append(l.kinds, message.Kind)
	switch event := message.Event; message.Kind {
	case client.MessagePending:
		l.pending = append(l.pending, event)
	case client.MessageConfirmed:
		if len(l.confirmed) > 0 && event.Seq != l.confirmed[len(l.confirmed)-1].Seq+1 {
			return fmt.Errorf("event %d follows event %d", event.Seq, l.confirmed[len(l.confirmed)-1].Seq)
		}
		if len(l.pending) > 0 && (l.pending[0].ID != event.ID || string(l.pending[0].Data) != string(event.Data)) {
			return fmt.Errorf("event %d is confirmed without a rollback of %s", event.Seq, l.pending[0].ID)
		}
		l.confirmed, l.pending = append(l.confirmed, event), l.pending[min(1, len(l.pending)):]
	case client.MessageRollback:
		keptCount := len(l.pending) - len(message.EventIDs)
		for index, id := range message.EventIDs {
			if keptCount < 0 || l.pending[keptCount+index].ID != id {
				return errors.New("rollback does not name the last pending events")
			}
		}
		l.pending = l.pending[:keptCount]
	}
	return nil
}
