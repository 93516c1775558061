package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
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
		for idPrefix, expected := range map[string][]string{"p": {"a", "b"}, "q": {"b"}, "r": nil} {
			clientIDs, err := db.ListAuthors(testGroup, "crew", idPrefix)
			require.NoError(t, err)
			require.Equal(t, expected, clientIDs)
		}
		releaseStores(t, db)
	}
	require.NotEmpty(t, listKeys(t, db.engine, db.getSpace(testGroup).buildKey(tableWatermark, "crew")))
}
