package client_test

import (
	"database/sql"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

func openFile(t *testing.T, path string) *client.Store {
	store, err := client.Open(client.Options{StoreID: storeID, Storage: client.SQLite(path)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() }) // The tests check this error themselves.
	return store
}

func TestChangedFilesAreAStorageError(t *testing.T) {
	// The open file has 1 pending event, and the closed one at path+".backup" has 2.
	for name, test := range map[string]struct {
		changeFiles           func(path string) error
		expectedCountBySuffix map[string]int
	}{
		"directory deleted": {func(path string) error { return os.RemoveAll(filepath.Dir(path)) }, map[string]int{"": 0}},
		"directory renamed": {func(path string) error { return os.Rename(filepath.Dir(path), filepath.Dir(path)+".old") }, nil},
		"database deleted":  {os.Remove, map[string]int{"": 0}},
		"database renamed":  {func(path string) error { return os.Rename(path, path+".old") }, map[string]int{"": 0, ".old": 1}},
		"database replaced": {func(path string) error { return os.Rename(path+".backup", path) }, map[string]int{"": 2}},
		"database overwritten": {func(path string) error {
			data, err := os.ReadFile(path + ".backup")
			return errors.Join(err, os.WriteFile(path, data, 0o600))
		}, nil},
		"WAL deleted":       {func(path string) error { return os.Remove(path + "-wal") }, map[string]int{"": 1}},
		"WAL truncated":     {func(path string) error { return os.Truncate(path+"-wal", 0) }, nil},
		"lock file deleted": {func(path string) error { return os.Remove(path + "-lock") }, map[string]int{"": 1}},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "app", "store.db")
			backup, store := openFile(t, path+".backup"), openFile(t, path)
			commit(t, backup, newNotes(2)...)
			require.NoError(t, backup.Close())
			commit(t, store, newNotes(1)...)

			require.NoError(t, test.changeFiles(path))
			_, err := store.Commit(newEvent("note", 1))
			require.ErrorIs(t, err, client.ErrStorage)
			require.ErrorContains(t, err, "while the store was open")
			require.Equal(t, client.StateStopped, store.Status().State)
			require.ErrorIs(t, store.Close(), client.ErrStorage)
			for suffix, expected := range test.expectedCountBySuffix {
				require.Equal(t, expected, openFile(t, path+suffix).Status().PendingCount, "suffix %q", suffix)
			}
		})
	}
}

func TestCloseReportsDeletedFile(t *testing.T) {
	path := newPath(t)
	store := openFile(t, path)
	commit(t, store, newNotes(1)...)
	require.NoError(t, os.Remove(path))
	require.ErrorIs(t, store.Close(), client.ErrStorage)
}

func TestLockSurvivesCopyOfDirectory(t *testing.T) {
	path, linkPath := newPath(t), newPath(t)
	store := openFile(t, path)
	require.NoError(t, os.Symlink(path, linkPath))
	require.NoError(t, os.CopyFS(t.TempDir(), os.DirFS(filepath.Dir(path))))
	for _, path := range []string{path, linkPath} {
		require.Contains(t, runChildProcess(t, "small disk", 0, path)[0], client.ErrLocked.Error())
	}
	commit(t, store, newNotes(1)...)
	require.NoError(t, store.Close())
	require.Equal(t, 1, openFile(t, path).Status().PendingCount)
}

// runSQLChild is a SQLite program that knows nothing of the lock file.
func runSQLChild(path, query string) error {
	database, err := sql.Open("sqlite", path)
	if err != nil {
		return err
	}
	_, err = database.Exec(query)
	return errors.Join(err, database.Close())
}

func TestSQLiteProgramsAreExcludedAfterCopyOfDirectory(t *testing.T) {
	const query = "SELECT count(*) FROM pending"
	path := newPath(t)
	for index, origin := range []string{"new file", "existing file"} {
		store := openFile(t, path)
		require.Equal(t, 40*index, store.Status().PendingCount)
		require.NoError(t, os.CopyFS(t.TempDir(), os.DirFS(filepath.Dir(path))))
		for _, mode := range []string{"NORMAL", "EXCLUSIVE"} {
			for range 20 {
				commit(t, store, newNotes(1)...)
			}
			lines := runChildProcess(t, "sql", 0, path, "PRAGMA locking_mode = "+mode+"; "+query)
			require.Contains(t, lines[0], "database is locked", "%s, locking mode %s", origin, mode)
		}
		require.NoError(t, store.Close())
		require.Equal(t, []string{"error <nil>"}, runChildProcess(t, "sql", 0, path, query))
	}
}

func TestOneOfSimultaneousOpensSucceeds(t *testing.T) {
	var path string
	for round := range 40 {
		if round%2 == 0 {
			path = newPath(t)
		}
		var (
			group  sync.WaitGroup
			stores [2]*client.Store
			errs   [2]error
		)
		for index := range stores {
			group.Go(func() {
				stores[index], errs[index] = client.Open(client.Options{StoreID: storeID, Storage: client.SQLite(path)})
			})
		}
		group.Wait()
		require.NotEqual(t, errs[0] == nil, errs[1] == nil, "errors: %v", errs)
		for index, err := range errs {
			if err == nil {
				require.NoError(t, stores[index].Close())
			} else {
				require.ErrorIs(t, err, client.ErrLocked)
			}
		}
	}
}

func TestFilesAreNotWorldReadable(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "existing.db"), nil, 0o644))
	require.NoError(t, os.Symlink("target.db", filepath.Join(directory, "link.db")))
	for _, name := range []string{"new.db", "existing.db", "link.db"} {
		commit(t, openFile(t, filepath.Join(directory, name)), newNotes(1)...)
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 10)
	for _, entry := range entries {
		info, err := os.Stat(filepath.Join(directory, entry.Name()))
		require.NoError(t, err)
		require.Zero(t, info.Mode()&0o007, entry.Name())
	}
}

func TestAnyPathNamesAFile(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, path := range []string{":memory:", "file:a.db?mode=memory", "C:/a b/c.db", `d\e.db`, " f.db ", "é😀.db", "g\n&'\".db"} {
		store := openFile(t, path)
		commit(t, store, newNotes(1)...)
		require.NoError(t, store.Close())
		require.NoError(t, os.Rename(path, "renamed.db"))
		reopened := openFile(t, "renamed.db")
		require.Equal(t, 1, reopened.Status().PendingCount, path)
		require.NoError(t, reopened.Close())
	}
}
