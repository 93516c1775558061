package storage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
	"github.com/wistera/lineal/internal/storage/lookup"
)

func TestListAuthorsReadsMemoryAndDisk(t *testing.T) {
	db := openDB(t, kv.NewMemory(), smallOptions)
	for storeID, keys := range map[string][]eventlog.EventKey{
		"crew":   {{ClientID: "a", ID: "o.1"}, {ClientID: "a", ID: "p.1"}, {ClientID: "ab", ID: "pp.1"}, {ClientID: "b", ID: "p.2"}, {ClientID: "b", ID: "q.1"}},
		"crew-2": {{ClientID: "c", ID: "p.1"}},
	} {
		applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{storeID, eventlog.Commit{Block: buildBlock(eventlog.StartCursor(storeID), keys...)}}}})
	}
	for range 2 {
		for idPrefix, expected := range map[string][]string{"p": {"a", "b"}, "q": {"b"}, "r": nil, "r,q,pp,n": {"ab", "b"}, "oo,o,po": {"a"}} {
			clientIDs, err := db.ListAuthors(testGroup, "crew", strings.Split(idPrefix, ",")...)
			require.NoError(t, err)
			require.Equal(t, expected, clientIDs)
		}
		releaseStores(t, db)
	}
	require.NotEmpty(t, listKeys(t, db.engine, db.getSpace(testGroup).buildKey(tableWatermark, "crew")))
}

func TestCountClientEventsReadsMemoryDiskAndEvictedRuns(t *testing.T) {
	db, head := openDB(t, kv.NewMemory(), smallOptions), eventlog.StartCursor("store")
	for counter := range 300 {
		id := fmt.Sprint("p.", counter)
		block := buildBlock(head, eventlog.EventKey{ClientID: "ab", ID: id}, eventlog.EventKey{ClientID: "a", ID: id})
		tombstones := []eventlog.EventKey{{ClientID: "a", ID: fmt.Sprint("q.", counter)}}
		applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{"store", eventlog.Commit{Block: block, Tombstones: tombstones}}}})
		head = block.End
	}
	requireRange := func(clientID string, maxSeq uint64, expected eventlog.EventRange) {
		events, err := db.CountClientEvents(testGroup, "store", clientID, maxSeq)
		require.NoError(t, err)
		require.Equal(t, expected, events)
	}
	for range 2 {
		requireRange("a", 201, eventlog.EventRange{FirstSeq: 2, LastSeq: 200, EventCount: 100})
		requireRange("b", 600, eventlog.EventRange{})
		releaseStores(t, db)
	}
	blockArchive{}.evictAll(t, db)
	requireRange("a", 600, eventlog.EventRange{FirstSeq: 2, LastSeq: 600, EventCount: 300})
}

func TestAliasHasTheOutcomeUnderTheOtherClientID(t *testing.T) {
	db := openDB(t, kv.NewMemory(), smallOptions)
	newAlias := func(id string) eventlog.EventKey {
		return eventlog.NewAliasKey(eventlog.EventKey{ClientID: "random", ID: id})
	}
	failed := eventlog.EventKey{ClientID: "phone", ID: "p.2"}
	applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{"crew", eventlog.Commit{
		Block:      buildBlock(eventlog.StartCursor("crew"), eventlog.EventKey{ClientID: "tablet", ID: "p.1"}, eventlog.EventKey{ClientID: "tablet", ID: "p.4"}),
		Tombstones: []eventlog.EventKey{newAlias("p.1"), failed, eventlog.NewFailureKey(failed), newAlias("p.2"), newAlias("p.3")},
	}}}})
	for range 2 {
		batch := lookup.Batch{Events: []lookup.EventQuery{{Key: newAlias("p.1")}, {Key: newAlias("p.2")}, {Key: newAlias("p.3")}, {Key: newAlias("p.4")}}}
		require.NoError(t, db.RunLookup(testGroup, "crew", &batch))
		for index, expected := range []eventlog.Outcome{{Seq: 1}, {IsFailure: true}} {
			require.True(t, batch.Events[index].IsFound)
			require.Equal(t, expected, batch.Events[index].Outcome)
		}
		require.False(t, batch.Events[2].IsFound, "an alias without an outcome")
		require.False(t, batch.Events[3].IsFound, "an outcome without an alias")
		clientIDs, err := db.ListAuthors(testGroup, "crew", "p")
		require.NoError(t, err)
		require.Equal(t, []string{"phone", "tablet"}, clientIDs)
		releaseStores(t, db)
	}
	require.NoError(t, db.Verify(t.Context(), testGroup))
}

func TestListAuthorsTakesLinearWorkForManyPrefixes(t *testing.T) {
	const prefixCount = 1000
	db := openDB(t, kv.NewMemory(), smallOptions)
	var keys []eventlog.EventKey
	var unusedPrefixes []string
	for index := range prefixCount {
		keys = append(keys, eventlog.EventKey{ClientID: fmt.Sprint("client-", index%3), ID: fmt.Sprintf("%d-used.1", index)})
		unusedPrefixes = append(unusedPrefixes, fmt.Sprintf("%d-unused", index))
	}
	applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{"crew", eventlog.Commit{Block: buildBlock(eventlog.StartCursor("crew"), keys...)}}}})
	releaseStores(t, db)
	listAuthors := func(idPrefixes ...string) []string {
		clientIDs, err := db.ListAuthors(testGroup, "crew", idPrefixes...)
		require.NoError(t, err)
		return clientIDs
	}
	for index, key := range keys {
		require.Equal(t, []string{key.ClientID}, listAuthors(append([]string{strings.TrimSuffix(key.ID, ".1")}, unusedPrefixes[:index%50]...)...))
	}
	require.Less(t, testing.AllocsPerRun(1, func() { require.Empty(t, listAuthors(unusedPrefixes...)) }), 20.0*prefixCount)
}
