package client_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// commitAndCopy returns the options of a closed file with three pending events, and of its copy with the ID "tablet".
func commitAndCopy(t *testing.T, scope eventlog.Scope) (original, copied client.Options) {
	originalPath, copyPath := newPath(t), newPath(t)
	original = client.Options{Storage: client.SQLite(originalPath)}
	store, events := openStore(t, nil, original), newNotes(3)
	for index := range events {
		events[index].ConflictKeys = scope
	}
	commit(t, store, events...)
	require.NoError(t, store.Close())
	content, err := os.ReadFile(originalPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(copyPath, content, 0o600))
	return original, client.Options{Storage: client.SQLite(copyPath), ClientID: "tablet"}
}

// syncCopies opens both files, at once or one after the other, and expects each event once.
func syncCopies(t *testing.T, scope eventlog.Scope, isConcurrent bool) {
	t.Run(fmt.Sprintf("%#v", scope), func(t *testing.T) {
		server := client.Server{URLs: startCluster(t).URLs()}
		original, copied := commitAndCopy(t, scope)
		original.StartOffline, copied.StartOffline = true, true
		first, second := openStore(t, server.URLs, copied), openStore(t, server.URLs, original)
		if first.GoOnline(); !isConcurrent {
			checkConvergence(t, server, first)
		}
		second.GoOnline()
		require.Len(t, checkConvergence(t, server, first, second), 3)
	})
}

func TestCopyWithAnotherClientIDAppliesEventsOnce(t *testing.T) {
	for _, scope := range []eventlog.Scope{nil, {"job"}, {}} {
		syncCopies(t, scope, false)
	}
}

func TestConcurrentCopyWithAnotherClientIDAppliesConflictingEventsOnce(t *testing.T) {
	for _, scope := range []eventlog.Scope{nil, {"job"}} {
		syncCopies(t, scope, true)
	}
}

func TestConcurrentCopyAppliesEventsWithoutConflictsOnce(t *testing.T) {
	for range 10 {
		syncCopies(t, eventlog.Scope{}, true)
	}
}

func TestEventThatACopyHasDroppedStaysDropped(t *testing.T) {
	for _, clientIDs := range [][2]string{{"tablet", ""}, {"", "tablet"}, {"tablet", "phone"}} {
		t.Run(fmt.Sprint(clientIDs), func(t *testing.T) {
			server := client.Server{URLs: startCluster(t).URLs()}
			dropping, keeping := commitAndCopy(t, nil)
			dropping.ClientID, keeping.ClientID = clientIDs[0], clientIDs[1]
			dropping.Reduce, dropping.Rebase = reduce, func(client.View, *client.Event) client.Decision { return client.Drop("locked") }
			checkConvergence(t, server, openStore(t, server.URLs, dropping))
			require.Empty(t, checkConvergence(t, server, openStore(t, server.URLs, keeping)))
		})
	}
}

func TestSnapshotIncludesTheEventsOfACopy(t *testing.T) {
	f := newSnapshotFixture(t)
	original, copied := commitAndCopy(t, eventlog.Scope{})
	require.NoError(t, openStore(t, f.server.URLs, copied).WaitUntilSynced(newContext(t)))
	confirm(t, f.writer, newSlotEvents(600, slotCount)...)
	f.publishSnapshot(1)
	f.withholdsLog.Store(true)
	original.Reduce, original.MinSnapshotBacklog = reduceSlots, minTestBacklog
	require.NoError(t, openStore(t, f.proxyURLs, original).WaitUntilSynced(newContext(t)))
	require.NotEmpty(t, f.takeRequests("/snapshot-parts/"))
	require.Len(t, readLog(t, f.server), 603)
}

func TestReopenedDevicePushesEventsWithoutConflictsDuringCatchUp(t *testing.T) {
	for _, scope := range []eventlog.Scope{{}, {"job"}} {
		t.Run(fmt.Sprint(scope), func(t *testing.T) {
			f, backlog := newSnapshotFixture(t), newNotes(1)
			original, _ := commitAndCopy(t, scope)
			if len(scope) > 0 {
				backlog[0].ConflictKeys = eventlog.Scope{"other"}
			}
			confirm(t, f.writer, backlog...)
			f.withholdsLog.Store(true)
			openStore(t, f.proxyURLs, original)
			waitForSeq(t, f.writer, 4)
		})
	}
}

func TestRecoveryFindsTheEventsThatACopyHasPushed(t *testing.T) {
	for _, clientID := range []string{"", "phone"} {
		t.Run(clientID, func(t *testing.T) {
			server := client.Server{URLs: startCluster(t).URLs()}
			original, copied := commitAndCopy(t, nil)
			checkConvergence(t, server, openStore(t, server.URLs, copied))
			original.ClientID = clientID
			old := openStore(t, server.URLs, original)
			checkConvergence(t, server, old)
			for _, storage := range []client.Storage{client.SQLite(newPath(t)), client.InMemory()} {
				recovered := openStore(t, server.URLs, client.Options{ClientID: old.ClientID(), Storage: storage, Start: old.RecoverySnapshot()})
				require.Len(t, checkConvergence(t, server, recovered), 3)
			}
		})
	}
}
