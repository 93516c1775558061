package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/backup"
	"github.com/wistera/lineal/internal/server/objectstore"
)

// The tests are sequential: with the race detector, their clusters would starve each other.

func TestRestoreIntoAnotherClusterShapeKeepsEventsTombstonesAndDeletions(t *testing.T) {
	source := startFixture(t, 5, 8)
	source.importLargeStore("large")
	var tombstones []eventlog.Event
	for counter := range 6000 {
		tombstones = append(tombstones, newTombstone(fmt.Sprintf("%0200d.%d", counter%3, counter)))
	}
	for chunk := range slices.Chunk(tombstones, 1000) {
		source.appendEvents("large", chunk...)
	}
	// One commit is one block, which here exceeds the limit for imports.
	source.appendEvents("wide", newEvent("a", 1_000_000), newEvent("b", 1_000_000), newEvent("c", 1_000_000))
	source.appendEvents("only tombstones", newTombstone("dropped"))
	storeIDs := []string{"large", "wide", "only tombstones"}
	for _, storeID := range []string{"/", "..", "crew/7", "ünï <b>"} {
		source.appendEvents(storeID, newEvent("first", 10), newTombstone("dropped"))
		storeIDs = append(storeIDs, storeID)
	}
	source.appendEvents("deleted", newEvent("first", 10))
	require.NoError(t, source.Node(0).Backend.DeleteStore(t.Context(), "deleted"))

	directory, manifest := source.createBackup()
	assert.Equal(t, archive.Totals{StoreCount: 7, DeletedStoreCount: 1, EventCount: 3007, TombstoneCount: 6005, SizeBytes: manifest.SizeBytes}, manifest.Totals)
	for _, target := range []*fixture{startFixture(t, 1, 1), startFixture(t, 3, 13)} {
		for range 2 {
			report := target.restoreBackup(directory, manifest)
			require.Zero(t, report.ConflictCount+report.SkippedStoreCount, "%+v", report)
		}
		for _, storeID := range storeIDs {
			assert.Equal(t, source.readHead(storeID), target.readHead(storeID), storeID)
		}
		retried := target.appendEvents("large", newEvent("imported.2999", 4000), newEvent(tombstones[5999].ID, 10))
		assert.Equal(t, []sequencer.Duplicate{{Index: 0, Outcome: eventlog.Outcome{Seq: 3000}}, {Index: 1}}, retried.Duplicates)
		assert.Equal(t, []sequencer.Duplicate{{}}, target.appendEvents("only tombstones", newEvent("dropped", 10)).Duplicates)
		_, err := target.tryAppend(t.Context(), "deleted", newEvent("second", 10))
		assert.ErrorIs(t, err, backend.ErrStoreDeleted)
		_, again := target.createBackup()
		again.SizeBytes = manifest.SizeBytes
		assert.Equal(t, manifest.Totals, again.Totals)
	}
}

func TestBackupUnderLoadAndNodeFailureHoldsEveryAcknowledgedEvent(t *testing.T) {
	source := startFixture(t, 4, 8)
	source.importLargeStore("store-0")
	var mutex sync.Mutex
	acknowledged := map[string]uint64{}
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for writerIndex := range 12 {
		writers.Go(func() {
			storeID := fmt.Sprintf("store-%d", writerIndex%7)
			for counter := 0; ctx.Err() == nil; counter++ {
				result, err := source.tryAppend(ctx, storeID, newEvent(fmt.Sprintf("w%d.%d", writerIndex, counter), 200))
				mutex.Lock()
				if err == nil && result.Status == sequencer.AppendCommitted {
					acknowledged[storeID] = max(acknowledged[storeID], result.FirstSeq)
				}
				mutex.Unlock()
				time.Sleep(time.Millisecond)
			}
		})
	}
	var expectedSeqs map[string]uint64
	source.connect(source.URL(3), source.URL(2))
	source.interceptRequest(5, func() { assert.NoError(t, source.Node(3).Close()) })
	source.WaitUntil(func(context.Context) error {
		mutex.Lock()
		defer mutex.Unlock()
		if expectedSeqs = maps.Clone(acknowledged); len(expectedSeqs) < 7 || expectedSeqs["store-6"] < 50 {
			return fmt.Errorf("acknowledged heads are %v", expectedSeqs)
		}
		return nil
	})
	directory, manifest := source.createBackup()
	cancel()

	target := startFixture(t, 3, 5)
	require.Zero(t, target.restoreBackup(directory, manifest).ConflictCount)
	for storeID, expectedSeq := range expectedSeqs {
		head := target.readHead(storeID)
		assert.GreaterOrEqual(t, head.Seq, expectedSeq, storeID)
		_, err := source.client.ReadPage(t.Context(), storeID, apiwire.Query{Cursor: &head, Limit: 1})
		assert.NoError(t, err, "the restored log of %s must be a prefix of the original", storeID)
	}
}

func TestLaggingReplicaDoesNotShortenABackup(t *testing.T) {
	source := startFixture(t, 3, 1)
	source.Stop(2)
	source.importLargeStore("large")
	source.appendEvents("new", newEvent("first", 10))
	source.connect(source.URL(2))
	source.Restart(2)
	_, manifest := source.createBackup()
	assert.EqualValues(t, 3001, manifest.EventCount)
}

func TestHighlyCompressibleEventsAreRestoredInBoundedRequests(t *testing.T) {
	source, target := startFixture(t, 1, 1), startFixture(t, 1, 1)
	importer, err := source.client.NewImporter(t.Context(), "padded", 0)
	require.NoError(t, err)
	for counter := range 40 {
		require.NoError(t, importer.Add(&eventlog.Event{ClientID: "device", ID: fmt.Sprint(counter), Type: "noted", Data: bytes.Repeat([]byte("1"), eventlog.MaxDataSize)}))
	}
	expectedHead, err := importer.Close()
	require.NoError(t, err)
	var previousSeq uint64
	target.beforeRequest = func(*http.Request) error {
		head, err := target.Node(0).Backend.ReadHead(t.Context(), "padded")
		if err == nil {
			assert.LessOrEqual(t, head.Seq-previousSeq, uint64(16), "events of 1 MiB in one request")
			previousSeq = head.Seq
		}
		return err
	}
	target.restoreBackup(source.createBackup())
	assert.Equal(t, expectedHead, target.readHead("padded"))
}

func TestStoreDeletedDuringABackupLeavesOnlyItsMarker(t *testing.T) {
	source := startFixture(t, 1, 1)
	source.importLargeStore("large")
	source.interceptRequest(4, func() { assert.NoError(t, source.Node(0).Backend.DeleteStore(t.Context(), "large")) })
	_, manifest := source.createBackup()
	assert.Equal(t, archive.Totals{DeletedStoreCount: 1, SizeBytes: manifest.SizeBytes}, manifest.Totals)
	assert.Less(t, manifest.SizeBytes, uint64(100))
}

func TestInterruptedBackupIsRefusedAndInterruptedRestoreResumes(t *testing.T) {
	source, target := startFixture(t, 1, 1), newFixture(t, testcluster.Options{PartitionCount: 2, IsInMemory: true})
	source.importLargeStore("large")
	ctx, cancel := context.WithCancel(t.Context())
	source.interceptRequest(4, cancel)
	directory := t.TempDir()
	_, err := backup.Create(ctx, source.client, directory, false, newOptions())
	require.ErrorIs(t, err, context.Canceled)
	_, err = backup.OpenSource(t.Context(), objectstore.OpenDirectory(directory))
	require.ErrorContains(t, err, "is not a complete backup")
	_, err = backup.Create(t.Context(), source.client, directory, false, newOptions())
	require.ErrorContains(t, err, "running or interrupted backup")

	directory, manifest := source.createBackup()
	ctx, cancel = context.WithCancel(t.Context())
	target.beforeRequest = func(request *http.Request) error {
		if head, _ := target.Node(0).Backend.ReadHead(t.Context(), "large"); head.Seq > 0 {
			cancel()
		}
		return request.Context().Err()
	}
	_, err = backup.Restore(ctx, target.client, manifest, false, newOptions())
	require.ErrorIs(t, err, context.Canceled)
	require.InDelta(t, 1500, target.readHead("large").Seq, 1499)
	target.CutPower(0, 1, 2)
	for index := range 3 {
		target.Restart(index)
	}
	require.Zero(t, target.restoreBackup(directory, manifest).ConflictCount)
	assert.Equal(t, source.readHead("large"), target.readHead("large"))
}

func TestRestoreNeverReplacesWhatTheClusterHas(t *testing.T) {
	source, target := startFixture(t, 1, 1), startFixture(t, 1, 1)
	source.importLargeStore("diverged large")
	for _, storeID := range []string{"ahead", "behind", "deleted here", "diverged", "new"} {
		source.appendEvents(storeID, newEvent("a", 10), newEvent("b", 10), newTombstone("dropped"))
	}
	source.appendEvents("undropped", newTombstone("dropped"))
	require.NoError(t, source.Node(0).Backend.DeleteStore(t.Context(), "deleted there"))
	directory, manifest := source.createBackup()

	target.appendEvents("ahead", newEvent("a", 10), newEvent("b", 10), newEvent("c", 10))
	target.appendEvents("behind", newEvent("a", 10))
	require.NoError(t, target.Node(0).Backend.DeleteStore(t.Context(), "deleted here"))
	conflicting := []string{"deleted there", "diverged", "diverged large", "undropped"}
	for _, storeID := range conflicting {
		target.appendEvents(storeID, newEvent("dropped", 10))
	}
	report := target.restoreBackup(directory, manifest)
	assert.Equal(t, []string{"deleted here"}, report.SkippedStoreIDs)
	var actual []string
	for _, conflict := range report.Conflicts {
		actual = append(actual, conflict.StoreID)
		assert.EqualValues(t, 1, target.readHead(conflict.StoreID).Seq)
	}
	assert.ElementsMatch(t, conflicting, actual)
	assert.EqualValues(t, 3, target.readHead("ahead").Seq)
	assert.Equal(t, source.readHead("behind"), target.readHead("behind"))
	assert.Equal(t, source.readHead("new"), target.readHead("new"))
}

func TestAnyDamageNamesItsFile(t *testing.T) {
	source := startFixture(t, 1, 1)
	source.appendEvents("crew", newEvent("a", 10), newTombstone("dropped"))
	directory, _ := source.createBackup()
	bucket := objectstore.OpenDirectory(directory)
	verifyBackup := func() error {
		_, err := verifySource(t.Context(), bucket)
		return err
	}
	var names []string
	for name, err := range bucket.List(t.Context(), "", "") {
		require.NoError(t, err)
		names = append(names, name)
	}
	require.Len(t, names, 3)
	for _, name := range names {
		path := filepath.Join(directory, name)
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		var variants [][]byte
		if !strings.Contains(name, "packs") { // Nothing reads beyond the index of a pack.
			variants = append(variants, append(slices.Clone(original), 'x'))
		}
		for offset := range len(original) - 1 {
			flipped := slices.Clone(original)
			flipped[offset] ^= 1
			variants = append(variants, flipped, original[:offset])
		}
		for _, damaged := range variants {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			require.ErrorContains(t, verifyBackup(), path, "%q", damaged)
		}
		require.NoError(t, os.Remove(path))
		require.ErrorContains(t, verifyBackup(), path)
		if name == archive.DescriptionKey {
			original = append([]byte("\uFEFF"), bytes.ReplaceAll(original, []byte("\n"), []byte("\r\n"))...)
		}
		require.NoError(t, os.WriteFile(path, original, 0o600))
		require.NoError(t, verifyBackup())
	}
}
