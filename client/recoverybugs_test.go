package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/base/knownbug"
)

func TestKnownBugUnresolvedEventDoesNotFollowALaterOne(t *testing.T) {
	knownbug.ExpectFailure(t, "K607", "the ID of the last event")
	urls, options := startNode(t), client.Options{Storage: client.SQLite(newPath(t))}
	confirm(t, openStore(t, urls, client.Options{}), newClaim(1, "Alice"))
	store := openStore(t, urls, options)
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	later := confirm(t, store, newRelease(1), newEvent("note", "later"))
	require.NoError(t, store.Close())

	urls = startNode(t)
	store = recoverStore(t, urls, options)
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	confirm(t, openStore(t, urls, client.Options{}), newClaim(1, "Alice"))
	waitForSeq(t, store, 3)
	require.Equal(t, later.ID, readLog(t, client.Server{URLs: urls})[2].ID, "the ID of the last event")
}

func TestKnownBugCloneDoesNotCommitADroppedEventAfterARestore(t *testing.T) {
	knownbug.ExpectFailure(t, "K608", "the clone has committed the dropped event")
	urls, path := startNode(t), newPath(t)
	store := openStore(t, nil, client.Options{Storage: client.SQLite(path)})
	commit(t, store, newClaim(1, "Alice"))
	require.NoError(t, store.Close())
	clonePath := copyDatabase(t, path)
	confirm(t, openStore(t, urls, client.Options{}), newClaim(1, "Bob"))
	require.NoError(t, openStore(t, urls, client.Options{Storage: client.SQLite(path)}).WaitUntilSynced(newContext(t)))
	require.Len(t, readLog(t, client.Server{URLs: urls}), 1)

	urls = startNode(t)
	require.NoError(t, openStore(t, urls, client.Options{Storage: client.SQLite(clonePath)}).WaitUntilSynced(newContext(t)))
	require.Empty(t, readLog(t, client.Server{URLs: urls}), "the clone has committed the dropped event")
}

func TestKnownBugCloneDoesNotCommitADiscardedEvent(t *testing.T) {
	knownbug.ExpectFailure(t, "K608", "the clone has committed the discarded event")
	urls, path := startNode(t), newPath(t)
	confirm(t, openStore(t, urls, client.Options{}), newClaim(1, "Alice"))
	store := openStore(t, urls, client.Options{Storage: client.SQLite(path)})
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	release := confirm(t, store, newRelease(1))
	require.NoError(t, store.Close())
	clonePath := copyDatabase(t, path)

	urls = startNode(t)
	store = recoverStore(t, urls, client.Options{Storage: client.SQLite(path)})
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	store.GoOffline()
	require.NoError(t, store.DiscardUnresolved(release.ID))
	confirm(t, openStore(t, urls, client.Options{}), newClaim(1, "Alice"))
	require.NoError(t, recoverStore(t, urls, client.Options{Storage: client.SQLite(clonePath)}).WaitUntilSynced(newContext(t)))
	require.Len(t, readLog(t, client.Server{URLs: urls}), 1, "the clone has committed the discarded event")
}

// copyDatabase returns the path of a copy of a closed storage.
func copyDatabase(t *testing.T, path string) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(path))))
	return filepath.Join(directory, filepath.Base(path))
}
