package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/server/backup"
	"github.com/wistera/lineal/internal/server/objectstore"
)

func listTopicsByID(log []client.LogEvent) map[string][]string {
	topicsByID := map[string][]string{}
	for _, event := range log {
		topicsByID[event.ID] = event.Topics
	}
	return topicsByID
}

func TestRecoveryAfterAReinstallationKeepsTopics(t *testing.T) {
	t.Parallel()
	oldURLs, urls := startNode(t), startNode(t)
	first, events := openCounterStore(t, oldURLs, client.Options{ClientID: "dispatcher"}), make([]client.Event, 1500)
	for index := range events {
		// Their topics exceed one answer.
		events[index] = newKeyedEvent("note", "job", fmt.Sprintf("%0250d", index))
	}
	confirm(t, first, events...)
	options := client.Options{ClientID: "dispatcher", Storage: client.SQLite(newPath(t))}
	second := openCounterStore(t, oldURLs, options)
	require.NoError(t, second.WaitUntilSynced(newContext(t)))
	for _, topics := range [][]string{{"requested"}, {"announced", "too"}, nil} {
		waitForSeq(t, second, confirm(t, first, newKeyedEvent("note", "job", topics...)).Seq)
	}
	require.NoError(t, second.Close())

	options.Reduce, options.Rebase = reduceCounter, rebaseCounter
	require.NoError(t, recoverStore(t, urls, options).WaitUntilSynced(newContext(t)))
	require.Equal(t, listTopicsByID(readLogWithTopics(t, client.Server{URLs: oldURLs})), listTopicsByID(readLogWithTopics(t, client.Server{URLs: urls})))
}

func TestRecoveryPushesTheEventsOfMoreRemovedKeysThanASubscriptionHolds(t *testing.T) {
	t.Parallel()
	const eventCount, keysPerEvent = 20, 64
	options := client.Options{Storage: client.SQLite(newPath(t)), Topics: &client.Topics{Prefixes: []string{"j"}}, Reduce: reduceCounter}
	store, events := openStore(t, startNode(t), options), make([]client.Event, eventCount)
	for index := range eventCount * keysPerEvent {
		event := &events[index/keysPerEvent]
		event.Type, event.Data, event.ConflictKeys = "note", []byte("0"), append(event.ConflictKeys, fmt.Sprint("j", index))
	}
	confirm(t, store, events...)
	options.Topics = newTopics("inbox")
	require.NoError(t, errors.Join(store.SetTopics(t.Context(), options.Topics), store.WaitForTopics(newContext(t)), store.Close()))

	urls := startNode(t)
	waitForStatus(t, recoverStore(t, urls, options), func(status client.Status) bool {
		return status.Cursor.Seq == eventCount && status.UnresolvedCount == 0 && !status.IsChangingTopics
	})
	require.Len(t, readLog(t, client.Server{URLs: urls}), eventCount)
}

func TestDeviceNoticesAnImportWithOtherTopics(t *testing.T) {
	t.Parallel()
	checkImportWithOtherTopics(t, func(_ *testing.T, urls []string) []string { return urls })
}

func TestDeviceNoticesAnImportWithOtherTopicsAfterARestore(t *testing.T) {
	t.Parallel()
	checkImportWithOtherTopics(t, restoreIntoNewNode)
}

// restoreIntoNewNode returns the URLs of a node that has restored a backup of the one at urls.
func restoreIntoNewNode(t *testing.T, urls []string) []string {
	directory, restoredURLs := t.TempDir(), startNode(t)
	options := backup.Options{Parallelism: 1, EventCounter: new(atomic.Uint64)}
	api, err := apiclient.New(apiclient.Config{URLs: urls})
	require.NoError(t, err)
	_, err = backup.Create(newContext(t), api, directory, false, options)
	require.NoError(t, err)
	source, err := backup.OpenSource(newContext(t), objectstore.OpenDirectory(directory))
	require.NoError(t, err)
	api, err = apiclient.New(apiclient.Config{URLs: restoredURLs})
	require.NoError(t, err)
	_, err = backup.Restore(newContext(t), api, source, false, options)
	require.NoError(t, err)
	return restoredURLs
}

// checkImportWithOtherTopics connects its device to the URLs that moveStore returns after each import.
func checkImportWithOtherTopics(t *testing.T, moveStore func(t *testing.T, urls []string) []string) {
	startWithImport := func(secondTopic string) []string {
		urls := startNode(t)
		api, err := apiclient.New(apiclient.Config{URLs: urls})
		require.NoError(t, err)
		importer, err := api.NewImporter(newContext(t), storeID, 0)
		require.NoError(t, err)
		for index, topic := range []string{"ann", secondTopic, "ann", "bob"} {
			event := newKeyedEvent("note", "j", topic)
			event.ClientID, event.ID = "dispatcher", fmt.Sprint(index)
			require.NoError(t, importer.Add(new(event.ToLogEvent())))
		}
		_, err = importer.Close()
		require.NoError(t, err)
		return moveStore(t, urls)
	}
	options := client.Options{Storage: client.SQLite(newPath(t)), Topics: newTopics("ann")}
	var receipt []byte
	for range 2 {
		store := openCounterStore(t, startWithImport("bob"), options)
		require.NoError(t, store.WaitUntilSynced(newContext(t)))
		require.Eventually(t, func() bool { return !bytes.Equal(receipt, store.GetSignedHead()) }, testTimeout, time.Millisecond)
		receipt = store.GetSignedHead()
		require.NoError(t, store.Close())
	}

	urls := startWithImport("ann")
	store := openCounterStore(t, urls, options)
	require.ErrorIs(t, waitForState(t, store, client.StateStopped).LastError, client.ErrHistoryMismatch)
	require.NoError(t, store.Recover(newContext(t)))
	checkFilteredView(t, readLogWithTopics(t, client.Server{URLs: urls}), store, options.Topics)
}
