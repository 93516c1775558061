package pebblekv

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/storage/kv"
)

func TestDeletedTransientKeysNeverReachPebble(t *testing.T) {
	engine := mustOpenPebble(t, vfs.NewMem())
	defer engine.Close()
	for index := 1; index < 4000; index += 2 {
		require.NoError(t, writeKey(engine, index, true))
		var batch kv.Batch
		batch.DeleteRange([]byte(buildKey(1)), []byte(buildKey(index)))
		require.NoError(t, engine.Write(&batch, false))
	}
	require.NoError(t, engine.releaseLog(time.Now().Add(time.Hour)))
	require.NotZero(t, engine.db.Metrics().Flush.Count)
	require.Less(t, engine.db.Metrics().Levels[0].TableBytesFlushed, uint64(100<<10))
}

func TestLogIsBounded(t *testing.T) {
	engine := mustOpenPebble(t, vfs.NewMem())
	defer engine.Close()
	for index := range 4000 {
		require.NoError(t, writeKey(engine, index, index%4 == 0))
		engine.writeMutex.Lock()
		size := engine.log.End() - engine.releasedPosition
		engine.writeMutex.Unlock()
		require.LessOrEqual(t, size, 2*engine.maxLogSize)
	}
}

func TestIdleEngineReclaimsDeadKeys(t *testing.T) {
	const keyCount, liveSize = 2000, 1000 * 4000
	engine, err := Open(testDirectory, Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer engine.Close()
	// Three versions of each key are too few for Pebble to compact them.
	for range 3 {
		for index := 0; index < keyCount; index += 2 {
			require.NoError(t, writeKey(engine, index, false))
		}
		require.NoError(t, engine.db.Flush())
	}
	require.Eventually(t, func() bool { return engine.db.Metrics().DiskSpaceUsage() < liveSize*21/20 }, 30*time.Second, 50*time.Millisecond)
}

func TestCompactionsArePacedOnlyWhileEngineIsBusy(t *testing.T) {
	engine, err := Open(testDirectory, Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer engine.Close()
	require.Eventually(t, func() bool { return writeKey(engine, 0, false) == nil && engine.isPacing.Load() }, 30*time.Second, time.Millisecond)
	require.Eventually(t, func() bool { return !engine.isPacing.Load() }, 30*time.Second, time.Millisecond)
}

func TestOpenDoesNotWaitForPendingCompaction(t *testing.T) {
	memory := vfs.NewMem()
	options := buildTestOptions(memory)
	options.DisableAutomaticCompactions = true
	db, err := pebble.Open(testDirectory, options)
	require.NoError(t, err)
	flushOverlappingTables(t, db, 4*options.L0CompactionThreshold)
	require.NoError(t, db.Close())

	// A compaction cannot create its table before the test has seen the open engine.
	opened := make(chan struct{})
	engine := mustOpenPebble(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			select {
			case <-opened:
			case <-time.After(10 * time.Second):
				t.Error("Open waits for a compaction")
			}
		}
		return nil
	})))
	defer engine.Close()
	close(opened)
	require.Eventually(t, func() bool { return engine.db.Metrics().Levels[0].TablesCount == 0 }, 30*time.Second, 10*time.Millisecond)
}
