package client_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

func overwriteLogEvent(event *client.LogEvent) {
	overwriteEvent(new(client.ToEvent(*event)))
	*event = client.LogEvent{}
}

func overwriteEvent(event *client.Event) {
	clear(event.Data)
	clear(event.ConflictKeys)
	*event = client.Event{}
}

func overwriteValues(view client.View) {
	for key, scanned := range view.Scan("") {
		value, _ := view.Get(key)
		clear(value)
		clear(scanned)
	}
}

// overwriteResults overwrites everything that the methods of store return.
func overwriteResults(t *testing.T, store *client.Store) {
	store.Query(overwriteValues)
	store.QueryConfirmed(func(view client.View, _ client.Cursor) { overwriteValues(view) })
	for _, record := range store.RetainedEvents() {
		clear(record.Bytes)
	}
	for message, err := range store.Stream(newContext(t), client.StreamOptions{IncludePending: true}) {
		require.NoError(t, err)
		overwriteLogEvent(&message.Event)
	}
	for _, options := range []client.PageOptions{{IncludePending: true}, {Before: client.Head}} {
		page, err := store.ReadPage(newContext(t), options)
		require.NoError(t, err)
		for _, message := range page.Messages {
			overwriteLogEvent(&message.Event)
		}
	}
}

func TestInPlaceChangesHaveNoEffect(t *testing.T) {
	urls := startCluster(t).URLs()
	options := client.Options{
		Storage: client.SQLite(newPath(t)), StartOffline: true,
		Start: &client.Snapshot{View: map[string][]byte{"start": []byte("0")}},
		Reduce: func(transaction client.Transaction, event *client.Event) error {
			defer overwriteEvent(event)
			transaction.Set(event.ConflictKeys[0], event.Data)
			overwriteValues(transaction)
			if event.Type == "skipped" {
				return errors.New("unknown event type")
			}
			return nil
		},
		Rebase: func(view client.View, event *client.Event) client.Decision {
			if transaction, isWritable := view.(client.Transaction); isWritable {
				transaction.Delete("start")
			}
			overwriteValues(view)
			overwriteEvent(event)
			return client.Keep()
		},
		SkipEvent: func(event *client.Event, _ error) bool {
			overwriteEvent(event)
			return true
		},
		OnConfirmed: func(records []client.Record) {
			for index := range records {
				clear(records[index].Bytes)
				overwriteLogEvent(&records[index].Event)
			}
		},
		OnOutcome: func(outcome client.Outcome) { overwriteLogEvent(&outcome.Event) },
	}
	newKeyedEvent := func(eventType, key string) client.Event {
		return client.Event{Type: eventType, Data: []byte(key), ConflictKeys: []string{key}}
	}
	expected := map[string][]byte{"start": []byte("0"), "2": []byte("2"), "3": []byte("3")}
	confirm(t, openStore(t, urls, client.Options{}), newKeyedEvent("skipped", "1"))
	store := openStore(t, urls, options)
	clear(options.Start.View["start"])
	receipt := commit(t, store, newKeyedEvent("note", "2"), newKeyedEvent("note", "3"))
	overwriteResults(t, store)
	require.Equal(t, expected, readView(store))

	store.GoOnline()
	overwriteLogEvent(new(waitForOutcome(t, receipt).Event))
	log := readLog(t, client.Server{URLs: urls})
	require.Len(t, log, 3)
	require.Equal(t, log[2], waitForOutcome(t, receipt).Event)
	for range 2 {
		overwriteResults(t, store)
		require.Equal(t, expected, readView(store))
		for index, event := range log {
			require.Equal(t, event, store.RetainedEvents()[index].Event)
		}
		require.NoError(t, store.Close())
		store = openStore(t, nil, options)
	}
}

func TestScanIsInByteOrderAndIgnoresWritesOfItsLoop(t *testing.T) {
	keys := []string{"", "\x00", "a", "a\x00", "\xed\xa0\xbd", "\uff21", "\U0001f600", "\xff"}
	var scannedKeys []string
	var expired client.Transaction
	options := client.Options{Storage: client.SQLite(newPath(t)), Start: &client.Snapshot{View: map[string][]byte{}}}
	for _, key := range slices.Backward(keys) {
		options.Start.View[key] = nil
	}
	options.Reduce = func(transaction client.Transaction, _ *client.Event) error {
		scannedKeys, expired = nil, transaction
		for key := range transaction.Scan("") {
			scannedKeys = append(scannedKeys, key)
			transaction.Delete("a")
			transaction.Set("b", nil)
		}
		return nil
	}
	require.NoError(t, openStore(t, nil, options).Close())
	store := openStore(t, nil, options)
	commit(t, store, newEvent("note", 0))
	require.NotContains(t, readView(store), "a")
	require.Equal(t, keys, scannedKeys)
	require.Panics(t, func() { expired.Set("c", nil) })
}
