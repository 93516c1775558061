package client_test

import (
	"database/sql"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/protocol/apiclient"
)

func TestReleasedStorageOpensAndSyncs(t *testing.T) {
	for _, release := range []string{"4a471a4", "0ceb210", "02d9d12f", "2bc2600b"} {
		t.Run(release, func(t *testing.T) { checkUpgrade(t, release) })
	}
}

func checkUpgrade(t *testing.T, release string) {
	urls, directory := startCluster(t).URLs(), t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("testdata", release))))
	expectedJSON, err := os.ReadFile(filepath.Join(directory, "state.json"))
	require.NoError(t, err)
	var expected observedState
	require.NoError(t, json.Unmarshal(expectedJSON, &expected))
	options := client.Options{Storage: client.SQLite(filepath.Join(directory, "device.db"))}
	// The second Open reads what the migration of the first has written.
	for range 2 {
		store := openStore(t, nil, options)
		require.JSONEq(t, string(expectedJSON), string(observeState(t, store, slices.Collect(maps.Keys(expected.MessagesByToken)))))
		require.NoError(t, store.Close())
	}

	api, err := apiclient.New(apiclient.Config{URLs: urls})
	require.NoError(t, err)
	importer, err := api.NewImporter(newContext(t), storeID, 0)
	require.NoError(t, err)
	for _, event := range expected.Retained {
		require.NoError(t, importer.Add(&event))
	}
	_, err = importer.Close()
	require.NoError(t, err)
	store := openStore(t, urls, options)
	commit(t, store, newEvent("note", "after the upgrade"))
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	require.NoError(t, store.Close())

	const storedPendingCount = 3
	log := readLog(t, client.Server{URLs: urls})
	require.Len(t, log, len(expected.Retained)+storedPendingCount+1)
	require.Equal(t, expected.View[`"digest"`], replayEvents(t, log[:len(log)-1])["digest"])
	maps.Copy(expected.View, quoteKeys(replayEvents(t, log)))
	store = openStore(t, nil, options)
	require.Equal(t, expected.View, quoteKeys(readView(store)))
	require.NoError(t, store.Close())

	// The migrated file can hold topics.
	options.Topics = &client.Topics{}
	store = openStore(t, urls, options)
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	require.NoError(t, store.Close())
	store = openStore(t, nil, options)
	require.Equal(t, replayEvents(t, selectEvents(log, store.ClientID(), options.Topics))["digest"], readView(store)["digest"])
}

func TestReleasedStorageWithoutEvidenceOfACompleteSyncHasNotSynced(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/4a471a4")))
	path := filepath.Join(directory, "device.db")
	database, err := sql.Open("sqlite", path)
	require.NoError(t, err)
	_, err = database.Exec(`DELETE FROM drops`)
	require.NoError(t, errors.Join(err, database.Close()))
	status := openStore(t, nil, client.Options{Storage: client.SQLite(path)}).Status()
	require.NotZero(t, status.Cursor.Seq)
	require.False(t, status.HasSynced)
}
