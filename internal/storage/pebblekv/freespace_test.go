package pebblekv

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/storage/kv"
)

// testVolume fails writes once the files of directory have reached size.
type testVolume struct {
	vfs.FS
	directory string
	size      atomic.Uint64
	// foreignSize is the total size of the files outside directory.
	foreignSize atomic.Uint64
}

func (v *testVolume) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: v.size.Load(), UsedBytes: v.foreignSize.Load()}
	names, err := vfs.Default.List(v.directory)
	for _, name := range names {
		if info, err := vfs.Default.Stat(v.PathJoin(v.directory, name)); err == nil {
			usage.UsedBytes += uint64(info.Size())
		}
	}
	usage.AvailBytes = usage.TotalBytes - min(usage.UsedBytes, usage.TotalBytes)
	return usage, err
}

func openOnVolume(t *testing.T, size uint64) (*Pebble, *testVolume) {
	volume := &testVolume{directory: t.TempDir()}
	volume.size.Store(size)
	volume.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileWrite && operation.Kind != errorfs.OpFileWriteAt {
			return nil
		}
		usage, err := volume.GetDiskUsage("")
		if usage.AvailBytes == 0 {
			return syscall.ENOSPC
		}
		return err
	}))
	engine, err := Open(volume.directory, Options{FS: volume, MemTableSize: 16 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	return engine, volume
}

// writeChunks interleaves 12 key ranges, as concurrent snapshots do. A chunk has 1 MiB.
func writeChunks(engine *Pebble, chunkCount int) error {
	value := make([]byte, 256<<10)
	for chunkIndex := range chunkCount {
		var batch kv.Batch
		for index := range 4 {
			rand.Read(value)
			batch.Set(fmt.Appendf(nil, "s%02d-%04d-%d", chunkIndex%12, chunkIndex, index), value)
		}
		if err := kv.PrepareBulkWrite(engine); err != nil {
			return err
		}
		if err := engine.Write(&batch, false); err != nil {
			return err
		}
	}
	return nil
}

// tryCompactAll has a timeout, because automatic compactions go first, also while they are refused.
func tryCompactAll(engine *Pebble) bool {
	ctx, cancel := context.WithTimeout(context.Background(), compactionWaitTimeout)
	defer cancel()
	return engine.runUntilFailure(func() error { return engine.compactor.compactRange(ctx, progressKey, []byte{0xff}) }) == nil
}

func TestDeletionFreesSpaceOnANearlyFullVolume(t *testing.T) {
	t.Parallel()
	engine, volume := openOnVolume(t, 1<<30)
	require.NoError(t, writeChunks(engine, 12))
	require.NoError(t, engine.db.Flush())
	volume.foreignSize.Store(1<<30 - 100<<20)
	engine.space.bulkWriteTime.Store(nil) // The copy has ended.
	var deletion kv.Batch
	deletion.DeleteRange([]byte("s01"), []byte("s11"))
	require.NoError(t, engine.Write(&deletion, true))
	require.Eventually(t, func() bool { return tryCompactAll(engine) }, time.Minute, 10*time.Millisecond)
	require.Less(t, engine.db.Metrics().Total().TablesSize, int64(3<<20))
}

func TestCompactionEndsInsideATableThatWouldFillTheVolume(t *testing.T) {
	t.Parallel()
	engine, volume := openOnVolume(t, 1<<30)
	volume.foreignSize.Store(1<<30 - 50<<20)
	table, err := guardedFS{volume, engine}.Create(volume.PathJoin(volume.directory, "table"), compactionCategory)
	require.NoError(t, err)
	for block := make([]byte, 64<<10); err == nil; {
		_, err = table.Write(block)
	}
	require.ErrorIs(t, err, errLowSpace)
	require.NoError(t, table.Close())
	require.NoError(t, writeKey(engine, 0, true))
}

func TestBulkWriteCanFillTwoThirdsOfAVolume(t *testing.T) {
	t.Parallel()
	engine, volume := openOnVolume(t, 150<<20)
	require.NoError(t, writeChunks(engine, 100))
	compactAll := func() bool { return tryCompactAll(engine) }
	require.Eventually(t, func() bool { return engine.space.isCompactionRefused.Load() || compactAll() || engine.Err() != nil }, time.Minute, time.Millisecond)
	require.NoError(t, writeKey(engine, 0, true))
	volume.size.Store(1 << 30)
	require.Eventually(t, compactAll, 2*maxCompactionRetryDelay, time.Millisecond)
}

func TestBulkWriteIsRefusedBeforeTheVolumeIsFull(t *testing.T) {
	t.Parallel()
	engine, _ := openOnVolume(t, 135<<20)
	require.ErrorIs(t, writeChunks(engine, 135), errLowSpace)
	require.NoError(t, engine.releaseLog(time.Now().Add(time.Hour)))
	require.NoError(t, writeKey(engine, 0, true))
}

func TestCompactionsResumeAfterAManualOneHasTimedOut(t *testing.T) {
	t.Parallel()
	engine, _ := openOnVolume(t, 1<<30)
	require.NoError(t, writeChunks(engine, 1))
	require.NoError(t, engine.db.Flush())
	engine.space.isCompactionRefused.Store(true)
	require.Eventually(t, func() bool { return tryCompactAll(engine) }, time.Minute, 10*time.Millisecond)
}

func TestBulkWriteTakesTheSpaceOfRecycledLogFiles(t *testing.T) {
	t.Parallel()
	engine, volume := openOnVolume(t, 1<<30)
	require.NoError(t, writeChunks(engine, 40))
	require.NoError(t, engine.releaseLog(time.Now().Add(time.Hour)))
	require.Eventually(t, func() bool { return tryCompactAll(engine) }, time.Minute, time.Millisecond)
	engine.db.TestOnlyWaitForCleaning()
	usage, err := volume.GetDiskUsage("")
	require.NoError(t, err)
	volume.foreignSize.Store(usage.AvailBytes - ComputeReserve(usage.TotalBytes)/bulkReserveDivisor + 1<<20)
	engine.space.bulkWriteTime.Store(new(time.Now().Add(time.Second)))
	require.NoError(t, engine.PrepareBulkWrite())
}

func TestScatteredDeletionsFreeSpaceWithoutRoomForACopyOfTheDatabase(t *testing.T) {
	t.Parallel()
	engine, volume := openOnVolume(t, 1<<30)
	require.NoError(t, writeChunks(engine, 96))
	require.NoError(t, engine.releaseLog(time.Now().Add(time.Hour)))
	require.Eventually(t, func() bool { return tryCompactAll(engine) }, time.Minute, time.Millisecond)
	engine.db.TestOnlyWaitForCleaning()
	require.NoError(t, engine.log.DeleteRecycledFiles())
	usage, err := volume.GetDiskUsage("")
	require.NoError(t, err)
	volume.foreignSize.Store(usage.AvailBytes - 40<<20)
	engine.space.bulkWriteTime.Store(nil) // The copy has ended.
	require.Eventually(t, func() bool {
		keys := engine.splitKeys.Load()
		return keys != nil && len(*keys) > 0
	}, time.Minute, 10*time.Millisecond, "the engine must be idle")

	var deletion kv.Batch
	for index := range 12 {
		deletion.DeleteRange(fmt.Appendf(nil, "s%02d-", index), fmt.Appendf(nil, "s%02d-0024", index))
	}
	require.NoError(t, engine.Write(&deletion, true))
	require.NoError(t, engine.db.Flush())
	require.Eventually(t, func() bool {
		freeSize, _ := engine.space.measureSpace()
		return freeSize > 58<<20
	}, time.Minute, 10*time.Millisecond)
}

func TestFreedSpaceEndsTheBackoffOfCompactions(t *testing.T) {
	t.Parallel()
	engine, volume := openOnVolume(t, 1<<30)
	var hasReturned atomic.Bool
	go func() { hasReturned.Store(engine.waitForRetry(t.Context(), time.Hour)) }()
	require.Never(t, hasReturned.Load, minCompactionRetryDelay+time.Second, 10*time.Millisecond)
	require.Eventually(t, func() bool {
		volume.size.Add(minRetrySpaceGain)
		return hasReturned.Load()
	}, time.Minute, 100*time.Millisecond)
}

func TestCompactionsFitIntoTheRequiredSpaceOfASmallVolume(t *testing.T) {
	t.Parallel()
	engine, volume := openOnVolume(t, 1<<30)
	engine.space.isCompactionRefused.Store(true) // That keeps the tables in level 0 for minCompactionRetryDelay.
	require.NoError(t, writeChunks(engine, 12))
	require.NoError(t, engine.db.Flush())
	require.Equal(t, ComputeReserve(1<<30), engine.MeasureSpace().RequiredSize)
	volume.size.Store(80 << 20)
	requiredSize, levelZeroSize := engine.MeasureSpace().RequiredSize, engine.db.Metrics().Levels[0].TablesSize
	require.Greater(t, requiredSize, uint64(levelZeroSize))

	levels, err := engine.db.SSTables()
	require.NoError(t, err)
	for _, table := range slices.Concat(levels...) {
		require.Less(t, table.Size, uint64(4<<20))
	}
}
