package client_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// readGroups returns the group of each event of writer, as a new storage of its client would recover them.
func readGroups(t *testing.T, urls []string, writer *client.Store) map[string][]client.LogEvent {
	require.NoError(t, writer.WaitUntilSynced(newContext(t)))
	reinstalled := openStore(t, urls, client.Options{ClientID: writer.ClientID()})
	waitForSeq(t, reinstalled, writer.Status().Cursor.Seq)
	require.NoError(t, reinstalled.Close())
	groups := map[string][]client.LogEvent{}
	for _, own := range reinstalled.ListOwnEvents() {
		record, err := eventlog.DecodeRecord(own.Record)
		require.NoError(t, err)
		groupID := cmp.Or(own.GroupID, record.ID)
		groups[groupID] = append(groups[groupID], record.Event)
	}
	return groups
}

func TestNewStorageRecoversTheCommitsOfItsClientSeparately(t *testing.T) {
	cluster := startCluster(t)
	writer := openStore(t, cluster.URLs(), client.Options{})
	expectedCounts := map[string]int{}
	for _, eventCount := range []int{1, 1, 2, 3, 1, 256, 1, 2} {
		receipts, err := writer.CommitAtomic(newNotes(eventCount))
		require.NoError(t, err)
		expectedCounts[receipts[0].ID] = eventCount
		require.NoError(t, writer.WaitUntilSynced(newContext(t)))
	}
	receipts, err := writer.CommitAll(newNotes(3))
	require.NoError(t, err)
	for _, receipt := range receipts {
		expectedCounts[receipt.ID] = 1
	}
	counts := map[string]int{}
	for groupID, events := range readGroups(t, cluster.URLs(), writer) {
		counts[groupID] = len(events)
	}
	require.Equal(t, expectedCounts, counts)
}

func TestNewStorageSplitsNoAtomicCommitOfABacklog(t *testing.T) {
	cluster := startCluster(t)
	writer := openStore(t, cluster.URLs(), client.Options{StartOffline: true})
	var commits [][]*client.Receipt
	for index := range 200 {
		events := newNotes(1 + index%7)
		if index%50 >= 45 {
			events[0] = newEvent("note", strings.Repeat("x", 300_000))
		}
		receipts, err := writer.CommitAtomic(events)
		require.NoError(t, err)
		commits = append(commits, receipts)
	}
	writer.GoOnline()
	groupIDs := map[string]string{}
	for groupID, events := range readGroups(t, cluster.URLs(), writer) {
		size := 0
		for _, event := range events {
			groupIDs[event.ID], size = groupID, size+len(eventlog.NewRecord(&event).Bytes)
		}
		require.NoError(t, eventlog.ValidateGroup(len(events), size))
	}
	for _, receipts := range commits {
		require.Equal(t, groupIDs[receipts[0].ID], groupIDs[receipts[len(receipts)-1].ID])
	}
}

func TestNewStorageKeepsARunOfUnmarkedEventsTogether(t *testing.T) {
	cluster := startCluster(t)
	// An SDK of 0.2.0 numbers the events of an atomic commit as any others.
	var events []client.LogEvent
	for index, event := range newNotes(2) {
		event.ClientID, event.ID = "tablet", fmt.Sprint("q3Zk_0aB9xYw.", index+1)
		events = append(events, event.ToLogEvent())
	}
	writer := openStore(t, cluster.URLs(), client.Options{ClientID: "tablet", Start: &client.Snapshot{Pending: events}})
	require.Len(t, readGroups(t, cluster.URLs(), writer), 1)
}
