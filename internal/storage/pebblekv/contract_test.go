package pebblekv

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// These tests state what this package assumes of Pebble beyond its documentation.
// checksum_fs_test.go covers the block format, and kv_test.go the size of the cache.

// compactionQueue is a pebble.DBForCompaction that runs one compaction at a time.
type compactionQueue struct {
	waitingCount atomic.Int64
	grants       chan pebble.CompactionGrantHandle
}

func (*compactionQueue) GetAllowedWithoutPermission() int { return 1 }

func (q *compactionQueue) GetWaitingCompaction() (bool, pebble.WaitingCompaction) {
	return q.waitingCount.Load() > 0, pebble.WaitingCompaction{}
}

func (q *compactionQueue) Schedule(grant pebble.CompactionGrantHandle) bool {
	q.waitingCount.Add(-1)
	q.grants <- grant
	return true
}

func TestPebbleSchedulerHasNoTimerAndPassesOnEachGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const compactionCount = 3
		queue, scheduler := &compactionQueue{grants: make(chan pebble.CompactionGrantHandle, compactionCount)}, newGatedScheduler()
		queue.waitingCount.Store(compactionCount)
		scheduler.Register(1, queue)
		defer scheduler.Unregister()
		isGranted, _ := scheduler.TrySchedule()
		require.False(t, isGranted)
		scheduler.UpdateGetAllowedWithoutPermission()
		time.Sleep(time.Minute)
		require.Empty(t, queue.grants, "a compaction began before start")

		scheduler.start()
		for range compactionCount {
			require.Len(t, queue.grants, 1)
			(<-queue.grants).Done()
		}
		isGranted, _ = scheduler.TrySchedule()
		require.True(t, isGranted, "a grant has leaked")
	})
}

func TestPebbleSchedulesCompactionAfterFlushWithoutTimer(t *testing.T) {
	options, scheduler := buildTestOptions(vfs.NewMem()), newGatedScheduler()
	options.Experimental.CompactionScheduler = scheduler
	db, err := pebble.Open(testDirectory, options)
	require.NoError(t, err)
	defer db.Close()
	scheduler.start()
	flushOverlappingTables(t, db, 2*options.L0CompactionThreshold)
	require.Eventually(t, func() bool { return db.Metrics().Compact.Count > 0 }, 30*time.Second, 10*time.Millisecond)
}

func TestPebbleErrorsForMissingOrTruncatedTableAreRecognized(t *testing.T) {
	for name, damageTable := range map[string]func(path string) error{
		"missing":   os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, 100) },
	} {
		t.Run(name, func(t *testing.T) {
			directory, options := t.TempDir(), Options{Logger: slog.New(slog.DiscardHandler)}
			engine, err := Open(directory, options)
			require.NoError(t, err)
			require.NoError(t, writeKey(engine, 0, true))
			require.NoError(t, engine.db.Flush())
			require.NoError(t, engine.Close())
			tables, err := filepath.Glob(filepath.Join(directory, "*.sst"))
			require.NoError(t, err)
			require.NotEmpty(t, tables)
			require.NoError(t, damageTable(tables[0]))

			_, err = Open(directory, options)
			require.ErrorIs(t, err, eventlog.ErrCorrupt)
			require.ErrorContains(t, err, "a file is missing or truncated")
		})
	}
}

// categoryFS records the extension of the last file of each write category.
type categoryFS struct {
	vfs.FS
	extensions *sync.Map
}

func (fs categoryFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.extensions.Store(category, filepath.Ext(name))
	return fs.FS.Create(name, category)
}

func TestPebbleWriteCategoriesIdentifyLogAndCompaction(t *testing.T) {
	files := categoryFS{vfs.NewMem(), new(sync.Map)}
	options := buildTestOptions(files)
	options.DisableAutomaticCompactions = true
	db, err := pebble.Open(testDirectory, options)
	require.NoError(t, err)
	defer db.Close()
	extension, _ := files.extensions.Load(logCategory)
	require.Equal(t, ".log", extension)

	flushOverlappingTables(t, db, 2)
	_, isFound := files.extensions.Load(compactionCategory)
	require.False(t, isFound, "pacedFS would pace flushes as compactions")
	extension, _ = files.extensions.Load(flushCategory)
	require.Equal(t, ".sst", extension)
	require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	extension, _ = files.extensions.Load(compactionCategory)
	require.Equal(t, ".sst", extension)
}

func buildTestOptions(files vfs.FS) *pebble.Options {
	return buildPebbleOptions(Options{FS: files, MemTableSize: 256 << 10}, newFailureMonitor(slog.New(slog.DiscardHandler)), func() error { return nil })
}

func flushOverlappingTables(t *testing.T, db *pebble.DB, tableCount int) {
	for range tableCount {
		require.NoError(t, db.Set([]byte(buildKey(0)), buildValue(0), pebble.NoSync))
		require.NoError(t, db.Flush())
	}
}
