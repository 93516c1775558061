package client_test

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

func readKinds(t *testing.T, store *client.Store, after string) (kinds []client.MessageKind, cursor string) {
	for message, err := range store.Stream(newContext(t), client.StreamOptions{After: after}) {
		require.NoError(t, err)
		kinds, cursor = append(kinds, message.Kind), message.Cursor
	}
	return kinds, cursor
}

func TestTopicStreamWaitsForADeviceThatIsBehindItsCursor(t *testing.T) {
	t.Parallel()
	urls, path := startNode(t), newPath(t)
	options := client.Options{Storage: client.SQLite(path), Topics: newTopics("j")}
	writer, store := openCounterStore(t, urls, client.Options{}), openCounterStore(t, urls, options)
	waitForSeq(t, store, confirm(t, writer, newKeyedEvent("note", "j")).Seq)
	require.NoError(t, store.Close())
	earlier, err := os.ReadFile(path)
	require.NoError(t, err)
	store = openCounterStore(t, urls, options)
	waitForSeq(t, store, confirm(t, writer, newKeyedEvent("note", "j")).Seq)
	_, cursor := readKinds(t, store, "")

	path, options.StartOffline = newPath(t), true
	require.NoError(t, os.WriteFile(path, earlier, 0o600))
	options.Storage = client.SQLite(path)
	store = openCounterStore(t, urls, options)
	kinds, cursor := readKinds(t, store, cursor)
	require.Equal(t, []client.MessageKind{client.MessageStale}, kinds)
	store.GoOnline()
	waitForSeq(t, store, confirm(t, writer, newKeyedEvent("note", "j")).Seq)
	kinds, _ = readKinds(t, store, cursor)
	require.Equal(t, []client.MessageKind{client.MessageConfirmed}, kinds[:len(kinds)-1])
}

func TestStorageWithoutTopicsResetsATopicCursor(t *testing.T) {
	t.Parallel()
	urls := startNode(t)
	filtered, store := openCounterStore(t, urls, client.Options{Topics: newTopics("j")}), openCounterStore(t, urls, client.Options{})
	waitForSeq(t, store, confirm(t, filtered, newKeyedEvent("note", "j")).Seq)
	_, cursor := readKinds(t, filtered, "")
	for _, cursor := range []string{cursor, filtered.Status().Cursor.String()} {
		kinds, _ := readKinds(t, store, cursor)
		require.Equal(t, []client.MessageKind{client.MessageReset, client.MessageConfirmed}, kinds[:len(kinds)-1])
	}
}

func TestConfirmationWithUnchangedTopicsCausesNoRollback(t *testing.T) {
	t.Parallel()
	isReleased := make(chan struct{})
	store := openCounterStore(t, startNode(t), client.Options{StartOffline: true, OnConfirmed: func([]client.Record) { <-isReleased }})
	defer close(isReleased)
	commit(t, store, newKeyedEvent("note", "j", "inbox"))
	var kinds []client.MessageKind
	for message, err := range store.Stream(newContext(t), client.StreamOptions{IsLive: true, IncludePending: true}) {
		require.NoError(t, err)
		if kinds = append(kinds, message.Kind); message.Kind == client.MessageConfirmed {
			break
		}
		store.GoOnline()
	}
	require.NotContains(t, kinds, client.MessageRollback)
}

func TestSwitchKeepsTheKeyOfAnUnsavedCommit(t *testing.T) {
	t.Parallel()
	urls, topics := startNode(t), newTopics("inbox", "j")
	store := openCounterStore(t, urls, client.Options{Storage: client.SQLite(newPath(t)), Topics: topics})
	confirm(t, store, newKeyedEvent("count", "j"))
	store.GoOffline()
	require.Eventually(t, store.PauseSaver, testTimeout, time.Millisecond)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, store.SetTopics(ended, topics), context.Canceled)
	results := make(chan error)
	go func() {
		_, err := store.Commit(newKeyedEvent("count", "j"))
		results <- err
	}()
	require.Eventually(t, func() bool { return store.CountUnsavedCommits() == 1 }, testTimeout, time.Millisecond)
	store.SwitchBeforeSaving(newTopics("inbox"))
	require.NoError(t, <-results)
	require.Equal(t, "2", string(readView(store)["j"]))
	require.True(t, slices.Contains(store.Status().Topics.Names, "j"))
}
