package client

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openTestDatabase(t *testing.T) (*sqliteDatabase, string) {
	path := filepath.Join(t.TempDir(), "store.db")
	store, err := Open(Options{StoreID: "crew", Storage: SQLite(path)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() }) // It reports an overwrite again.
	return store.database, path
}

func TestOverwriteDuringTransactionFailsIt(t *testing.T) {
	database, path := openTestDatabase(t)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	err = database.runTransaction(func(transaction *sqliteTransaction) {
		transaction.saveProperty(deletedProperty, true)
		// The clock of a file system may be too coarse to tell this write from the last one.
		require.NoError(t, errors.Join(os.WriteFile(path, content, 0o600), os.Chtimes(path, time.Time{}, time.Unix(1, 0))))
	})
	require.ErrorContains(t, err, "modified by another writer")
}

func TestOverwriteAtEndOfCheckpointFailsIt(t *testing.T) {
	database, path := openTestDatabase(t)
	runCheckpoint := func() {
		_, err := database.connection.ExecContext(t.Context(), `PRAGMA wal_checkpoint(PASSIVE)`)
		require.NoError(t, err)
	}
	require.NoError(t, database.guardCheckpoint(runCheckpoint))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, database.runTransaction(func(transaction *sqliteTransaction) {
		transaction.execute(`INSERT INTO pending (event_id, record, metadata) VALUES ('1', x'00', '{}')`)
	}))
	err = database.guardCheckpoint(func() {
		runCheckpoint()
		require.NoError(t, os.WriteFile(path, content, 0o600))
	})
	require.ErrorContains(t, err, "modified by another writer")
}

func TestOverwriteAtStartOfCheckpointFailsIt(t *testing.T) {
	database, path := openTestDatabase(t)
	saveAndCheckpoint := func(overwritingContent []byte) error {
		require.NoError(t, database.save(&storageChange{isStoreDeleted: new(true)}))
		return database.guardCheckpoint(func() {
			if overwritingContent != nil {
				require.NoError(t, os.WriteFile(path, overwritingContent, 0o600))
			}
			_, err := database.connection.ExecContext(t.Context(), `PRAGMA wal_checkpoint(PASSIVE)`)
			require.NoError(t, err)
		})
	}
	require.NoError(t, saveAndCheckpoint(nil))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, saveAndCheckpoint(nil))
	require.ErrorContains(t, saveAndCheckpoint(content), "modified by another writer")
}

func TestWALIsReused(t *testing.T) {
	database, path := openTestDatabase(t)
	for index := range 300 {
		require.NoError(t, database.runTransaction(func(transaction *sqliteTransaction) { transaction.saveProperty("count", index) }))
	}
	info, err := os.Stat(path + "-wal")
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(2<<20))
}
