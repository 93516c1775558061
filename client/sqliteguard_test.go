package client

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openTestDatabase(t *testing.T) (*sqliteDatabase, string) {
	path := filepath.Join(t.TempDir(), "store.db")
	return openTestDatabaseAt(t, path), path
}

func openTestDatabaseAt(t *testing.T, path string) *sqliteDatabase {
	store, err := Open(Options{StoreID: "crew", Storage: SQLite(path)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() }) // It reports an overwrite again.
	return store.database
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

func TestOverwriteAtStartOfFirstCheckpointFailsIt(t *testing.T) {
	for _, origin := range []string{"creation", "crash", "upgrade"} {
		t.Run(origin, func(t *testing.T) {
			source, sourcePath := openTestDatabase(t)
			executeOnSource := func(query string) {
				_, err := source.connection.ExecContext(t.Context(), query)
				require.NoError(t, err)
			}
			readSource := func(suffix string) []byte {
				content, err := os.ReadFile(sourcePath + suffix)
				require.NoError(t, err)
				return content
			}
			var copies [2][]byte
			for index := range copies {
				require.NoError(t, source.guardCheckpoint(func() { executeOnSource(`PRAGMA wal_checkpoint(PASSIVE)`) }))
				copies[index] = readSource("")
				require.NoError(t, source.save(&storageChange{isStoreDeleted: new(false)}))
			}
			if origin == "upgrade" {
				executeOnSource(`DROP TABLE checkpoint_marker_0; DROP TABLE checkpoint_marker_1; PRAGMA wal_checkpoint(TRUNCATE)`)
			}
			path := filepath.Join(t.TempDir(), "store.db")
			if origin != "creation" {
				require.NoError(t, errors.Join(os.WriteFile(path, readSource(""), 0o600), os.WriteFile(path+"-wal", readSource("-wal"), 0o600)))
			}
			database := openTestDatabaseAt(t, path)
			require.NoError(t, database.save(&storageChange{isStoreDeleted: new(true)}))
			err := database.guardCheckpoint(func() {
				require.NoError(t, os.WriteFile(path, copies[0], 0o600))
				_, err := database.connection.ExecContext(t.Context(), `PRAGMA wal_checkpoint(PASSIVE)`)
				require.NoError(t, err)
			})
			require.ErrorContains(t, err, "modified by another writer")
		})
	}
}

func TestDatabaseIsReadOnlyAfterFailedFirstCheckpoint(t *testing.T) {
	database, _ := openTestDatabase(t)
	require.NoError(t, database.save(&storageChange{isStoreDeleted: new(false)}))
	_, err := database.connection.ExecContext(t.Context(), `DROP TABLE checkpoint_marker_0; DROP TABLE checkpoint_marker_1`)
	require.NoError(t, err)
	require.NoError(t, database.files[1].recordState())

	// This is an open after an upgrade. The active statement makes its checkpoint fail, as a full disk does.
	database.markerNonce, database.unchangedMarkerTable = nil, ""
	func() {
		rows, err := database.connection.QueryContext(t.Context(), `SELECT name FROM sqlite_schema`)
		require.NoError(t, err)
		defer func() { require.NoError(t, errors.Join(rows.Err(), rows.Close())) }()
		require.True(t, rows.Next())
		require.NoError(t, database.checkpointFirstMarker())
	}()

	require.ErrorContains(t, database.save(&storageChange{isStoreDeleted: new(true)}), "read-only")
	require.NoError(t, database.runTransaction(func(transaction *sqliteTransaction) {
		require.False(t, transaction.loadState("crew").isStoreDeleted)
	}))
}

func TestOverwriteOfWALFailsTransaction(t *testing.T) {
	for name, selectContent := range map[string]func(current, earlier, foreign []byte) []byte{
		"truncated":    func(_, _, _ []byte) []byte { return nil },
		"earlier copy": func(_, earlier, _ []byte) []byte { return earlier },
		"foreign WAL":  func(_, _, foreign []byte) []byte { return foreign },
		"changed byte": func(current, _, _ []byte) []byte { current[1000] ^= 1; return current },
	} {
		for _, isAfterCommit := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isAfterCommit=%t", name, isAfterCommit), func(t *testing.T) {
				saveAndReadWAL := func(database *sqliteDatabase, transactionCount int) []byte {
					for index := range transactionCount {
						require.NoError(t, database.save(&storageChange{isStoreDeleted: new(index%2 == 0)}))
					}
					content, err := os.ReadFile(database.path + "-wal")
					require.NoError(t, err)
					return content
				}
				database, path := openTestDatabase(t)
				otherDatabase, _ := openTestDatabase(t)
				earlier, foreign := saveAndReadWAL(database, 0), saveAndReadWAL(otherDatabase, 10)
				saveAndReadWAL(database, 1)
				overwriteWAL := func() error {
					return os.WriteFile(path+"-wal", selectContent(saveAndReadWAL(database, 0), earlier, foreign), 0o600)
				}
				err := database.guardWrite(func() error {
					_, err := database.connection.ExecContext(t.Context(), `BEGIN; UPDATE device SET client_id = 'other'`)
					require.NoError(t, err)
					if !isAfterCommit {
						require.NoError(t, overwriteWAL())
					}
					_, err = database.connection.ExecContext(t.Context(), `COMMIT`)
					if isAfterCommit {
						require.NoError(t, overwriteWAL())
					}
					return err
				})
				require.ErrorContains(t, err, `-wal" was modified by another writer`)
			})
		}
	}
}

func TestSaveSucceedsAfterRollbackOfMarker(t *testing.T) {
	database, _ := openTestDatabase(t)
	require.NoError(t, database.guardCheckpoint(func() {}))
	require.Error(t, database.runTransaction(func(transaction *sqliteTransaction) {
		database.writeMarkerIfDue(transaction)
		transaction.execute(`DELETE FROM missing_table`)
	}))
	require.NoError(t, database.save(&storageChange{isStoreDeleted: new(true)}))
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

// A failed sync leaves frames that only a new write brings from the page cache to the disk.
func TestRecoveredWALIsWrittenAgain(t *testing.T) {
	database, path := openTestDatabase(t)
	require.NoError(t, database.save(&storageChange{isStoreDeleted: new(false)}))
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(path))))
	walPath := filepath.Join(directory, "store.db-wal")
	expected, err := os.ReadFile(walPath)
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(walPath, time.Time{}, time.Unix(1, 0)))

	recovered := openTestDatabaseAt(t, filepath.Join(directory, "store.db"))
	require.NoError(t, recovered.readOnlyErr)
	content, err := os.ReadFile(walPath)
	require.NoError(t, err)
	require.Equal(t, expected, content)
	info, err := os.Stat(walPath)
	require.NoError(t, err)
	require.Greater(t, info.ModTime().Unix(), int64(1))
}
