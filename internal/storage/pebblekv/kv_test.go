package pebblekv

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

const testDirectory = "data"

func openTestPebble(fs vfs.FS) (*Pebble, error) {
	return Open(testDirectory, Options{FS: fs, MemTableSize: 256 << 10, CacheSize: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
}

func mustOpenPebble(t *testing.T, fs vfs.FS) *Pebble {
	engine, err := openTestPebble(fs)
	require.NoError(t, err)
	return engine
}

func readRange(reader kv.Reader, start, end string) (map[string]string, error) {
	content, previousKey := map[string]string{}, ""
	err := reader.Scan([]byte(start), []byte(end), func(key, value []byte) (bool, error) {
		if string(key) <= previousKey {
			return false, fmt.Errorf("key %q follows %q", key, previousKey)
		}
		content[string(key)], previousKey = string(value), string(key)
		return true, nil
	})
	return content, err
}

func requireContent(t *testing.T, reader kv.Reader, expected map[string]string, start, end string) {
	value, isFound, err := reader.Get([]byte(start))
	require.NoError(t, err)
	expectedValue, isExpected := expected[start]
	require.Equal(t, isExpected, isFound)
	require.Equal(t, expectedValue, string(value))

	expected = maps.Clone(expected)
	maps.DeleteFunc(expected, func(key, _ string) bool { return key < start || key >= end })
	actual, err := readRange(reader, start, end)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	lastKey, lastValue, err := reader.GetLast([]byte(start), []byte(end))
	require.NoError(t, err)
	require.Equal(t, slices.Max(append(slices.Collect(maps.Keys(expected)), "")), string(lastKey))
	require.Equal(t, expected[string(lastKey)], string(lastValue))
}

// runModel compares engine with a map. crash returns the engine after a power loss.
func runModel(t *testing.T, random *rand.Rand, engine kv.Engine, crash func() kv.Engine) {
	prefixes := []string{"k", "\xf0", "\xf1bucket-1", "\xf1bucket-2"}
	drawKey := func() string { return fmt.Sprintf("%s%02d", prefixes[random.IntN(len(prefixes))], random.IntN(20)) }
	// states holds the content after the last sync and after each later batch.
	states := []map[string]string{{}}
	for step := range 2000 {
		previous := states[len(states)-1]
		view, err := engine.NewView()
		require.NoError(t, err)
		current, batch := maps.Clone(previous), &kv.Batch{}
		for range random.IntN(6) {
			switch key, end := drawKey(), drawKey(); {
			case key < end && (random.IntN(40) == 0 || key[:len(key)-2] == end[:len(end)-2] && random.IntN(2) == 0):
				batch.DeleteRange([]byte(key), []byte(end))
				maps.DeleteFunc(current, func(other, _ string) bool { return key <= other && other < end })
			case random.IntN(4) == 0:
				batch.Delete([]byte(key))
				delete(current, key)
			default:
				current[key] = strings.Repeat(fmt.Sprint(step), random.IntN(2000))
				batch.Set([]byte(key), []byte(current[key]))
			}
		}
		shouldSync := random.IntN(12) == 0
		require.NoError(t, engine.Write(batch, shouldSync))
		if shouldSync {
			states = nil
		}
		states = append(states, current)
		// A read moves transient keys to Pebble, so most steps make none.
		if random.IntN(20) == 0 {
			requireContent(t, engine, current, drawKey(), drawKey())
		}
		requireContent(t, engine, current, fmt.Sprintf("k%02d", random.IntN(20)), fmt.Sprintf("k%02d", random.IntN(20)))
		requireContent(t, view, previous, fmt.Sprintf("k%02d", random.IntN(20)), fmt.Sprintf("k%02d", random.IntN(20)))
		if onDisk, isOnDisk := engine.(*Pebble); isOnDisk && random.IntN(30) == 0 {
			require.NoError(t, onDisk.releaseLog(time.Now().Add(time.Duration(random.IntN(2))*time.Hour)))
		}
		require.NoError(t, view.Close())
		if random.IntN(40) == 0 {
			crashed := crash()
			require.NoError(t, engine.Close())
			engine = crashed
			recovered, err := readRange(engine, "k", "\xff")
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(states, func(state map[string]string) bool { return maps.Equal(state, recovered) }),
				"state after the crash at step %d is no prefix that includes the last sync", step)
			states = []map[string]string{recovered}
		}
	}
	require.NoError(t, engine.Close())
}

func TestMemoryMatchesModel(t *testing.T) {
	random, engine := rand.New(rand.NewPCG(1, 0)), kv.NewMemory()
	runModel(t, random, engine, func() kv.Engine {
		engine = engine.Crash(random.IntN(engine.UnsyncedWriteCount() + 1))
		return engine
	})
}

func TestPebbleMatchesModel(t *testing.T) {
	random, fs := rand.New(rand.NewPCG(2, 0)), vfs.NewCrashableMem()
	runModel(t, random, mustOpenPebble(t, fs), func() kv.Engine {
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: rand.New(rand.NewPCG(random.Uint64(), 0))})
		return mustOpenPebble(t, fs)
	})
}

// buildKey alternates between ordinary and transient keys.
func buildKey(index int) string {
	return fmt.Sprintf("%s%06d", []string{"k", "\xf0bucket-1"}[index%2], index)
}

func writeKey(engine kv.Engine, index int, shouldSync bool) error {
	var batch kv.Batch
	batch.Set([]byte(buildKey(index)), buildValue(index))
	return engine.Write(&batch, shouldSync)
}

func buildValue(index int) []byte {
	value := make([]byte, 4000)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(value)
	return value
}

func TestMemoryCrashDropsUnsyncedWrites(t *testing.T) {
	engine := kv.NewMemory()
	for index := range 4 {
		require.NoError(t, writeKey(engine, index, index == 1))
	}
	for expectedCount, copied := range map[int]*kv.Memory{2: engine.Crash(0), 3: engine.Crash(1), 4: engine.Clone().Crash(0)} {
		content, err := readRange(copied, "k", "\xff")
		require.NoError(t, err)
		require.Len(t, content, expectedCount)
	}
}

func TestPebbleFailsOnDiskErrorAndKeepsSyncedWrites(t *testing.T) {
	syncKinds := []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData}
	writeKinds := []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileWriteAt}
	createKinds := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpReuseForWrite}
	for _, file := range []string{".wal", ".sst", "MANIFEST"} {
		for name, kinds := range map[string][]errorfs.OpKind{"sync": syncKinds, "write": writeKinds, "create": createKinds} {
			if file == "MANIFEST" && name == "create" {
				continue // This test does not fill a manifest.
			}
			for _, syncInterval := range []int{1, 200} {
				t.Run(fmt.Sprintf("%s/%s/%d", file, name, syncInterval), func(t *testing.T) {
					runDiskError(t, syncInterval, func(operation errorfs.Op) bool {
						return strings.Contains(operation.Path, file) && slices.Contains(kinds, operation.Kind)
					})
				})
			}
		}
	}
}

func runDiskError(t *testing.T, syncInterval int, shouldFail func(errorfs.Op) bool) {
	var isFaulty atomic.Bool
	var syncedCount atomic.Int64
	fs := vfs.NewCrashableMem()
	engine := mustOpenPebble(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFaulty.Load() && shouldFail(operation) {
			return syscall.ENOSPC
		}
		return nil
	})))
	writeErr := make(chan error, 1)
	go func() {
		defer close(writeErr)
		for index := range 20_000 {
			isFaulty.Store(index > 20)
			shouldSync := index%syncInterval == 0
			if err := writeKey(engine, index, shouldSync); err != nil {
				writeErr <- err
				return
			}
			if shouldSync {
				syncedCount.Store(int64(index + 1))
			}
		}
	}()
	select {
	case err := <-writeErr:
		require.ErrorIs(t, err, syscall.ENOSPC)
		<-engine.Failed()
	case <-time.After(time.Minute):
		t.Fatal("engine did not report its failure")
	}
	require.ErrorIs(t, engine.Err(), kv.ErrFailed)
	require.ErrorIs(t, writeKey(engine, 0, false), kv.ErrFailed)
	require.ErrorIs(t, engine.Close(), kv.ErrFailed)

	expectedCount := int(syncedCount.Load())
	recovered := mustOpenPebble(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	defer recovered.Close()
	content, err := readRange(recovered, "k", "\xff")
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(content), expectedCount)
	for index := range len(content) {
		require.True(t, content[buildKey(index)] == string(buildValue(index)), "key %d", index)
	}
}

func flipBit(t *testing.T, fs vfs.FS, path string, bitIndex int) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	var data [1]byte
	_, err = file.ReadAt(data[:], int64(bitIndex/8))
	require.NoError(t, err)
	data[0] ^= 1 << (bitIndex % 8)
	_, err = file.WriteAt(data[:], int64(bitIndex/8))
	require.NoError(t, err)
}

// Damage to the end of the write-ahead log or of the manifest looks like a crash. It
// may lose a suffix of the writes, which replication treats as a rollback of the disk.
func TestPebbleBitFlipsNeverGiveWrongData(t *testing.T) {
	const keyCount = 150
	original := vfs.NewCrashableMem()
	engine := mustOpenPebble(t, original)
	for index := range keyCount {
		require.NoError(t, writeKey(engine, index, true))
		if index%40 == 39 {
			require.NoError(t, engine.releaseLog(time.Now().Add(time.Duration(index)*time.Hour)))
		}
	}
	require.NoError(t, engine.Close())
	names, err := original.List(testDirectory)
	require.NoError(t, err)
	slices.Sort(names)
	random, reportCount := rand.New(rand.NewPCG(3, 0)), 0
	for _, name := range names {
		path := original.PathJoin(testDirectory, name)
		info, err := original.Stat(path)
		require.NoError(t, err)
		for range min(info.Size(), 25) {
			fs := original.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
			bitIndex := random.IntN(int(info.Size()) * 8)
			flipBit(t, fs, path, bitIndex)
			var content map[string]string
			damaged, err := openTestPebble(fs)
			if err == nil {
				content, err = readRange(damaged, "k", "\xff")
				err = errors.Join(err, damaged.Close())
			}
			for index := range keyCount {
				// A failed scan ends early in the order of the keys, which is not that of the writes.
				if value, isFound := content[buildKey(index)]; isFound || err == nil && index < len(content) {
					require.True(t, value == string(buildValue(index)), "key %d after flipping bit %d of %s", index, bitIndex, name)
				}
			}
			if strings.HasSuffix(name, ".sst") && len(content) < keyCount {
				require.ErrorIs(t, err, eventlog.ErrCorrupt)
				require.ErrorContains(t, err, name)
			}
			if errors.Is(err, eventlog.ErrCorrupt) {
				reportCount++
			}
		}
	}
	require.Greater(t, reportCount, 25)
}

func TestCompactionOfDamagedTableFailsEngine(t *testing.T) {
	fs := vfs.NewMem()
	engine := mustOpenPebble(t, fs)
	require.NoError(t, writeKey(engine, 0, true))
	require.NoError(t, engine.db.Flush())
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
	flipBit(t, fs, fs.PathJoin(testDirectory, name), 8000)
	for index := 0; err == nil; index++ {
		require.Less(t, index, 100_000, "engine did not report its failure")
		err = writeKey(engine, index%10, true)
	}
	require.ErrorIs(t, err, kv.ErrFailed)
	require.ErrorIs(t, err, eventlog.ErrCorrupt)
	require.ErrorContains(t, err, name)
}

func TestClosedPebbleReturnsErrors(t *testing.T) {
	engine := mustOpenPebble(t, vfs.NewMem())
	view, err := engine.NewView()
	require.NoError(t, err)
	require.NoError(t, view.Close())
	_, _, err = view.Get([]byte("k"))
	require.ErrorIs(t, err, kv.ErrClosed)
	require.NoError(t, engine.Close())
	require.NoError(t, engine.Close())
	require.ErrorIs(t, writeKey(engine, 0, true), kv.ErrClosed)
	_, err = readRange(engine, "k", "z")
	require.ErrorIs(t, err, kv.ErrClosed)
}

func TestPebbleLocksDirectory(t *testing.T) {
	directory := t.TempDir()
	engine, err := Open(directory, Options{})
	require.NoError(t, err)
	defer engine.Close()
	_, err = Open(directory, Options{})
	require.ErrorContains(t, err, directory)
}

func TestMemTablesLeaveRoomInTheBlockCache(t *testing.T) {
	const memTableSize = 4 << 20
	engine, err := Open("db", Options{FS: vfs.NewMem(), CacheSize: 2 * memTableSize, MemTableSize: memTableSize})
	require.NoError(t, err)
	defer engine.Close()
	for index := range 4 * memTableSize >> 10 {
		var batch kv.Batch
		batch.Set(fmt.Appendf(nil, "%08d", index), make([]byte, 1<<10))
		require.NoError(t, engine.Write(&batch, false))
	}
	require.NoError(t, engine.db.Flush())
	const readCount = 1000
	hitCount := engine.db.Metrics().BlockCache.Hits
	for range readCount {
		_, closer, err := engine.db.Get([]byte("00000000"))
		require.NoError(t, err)
		require.NoError(t, closer.Close())
	}
	require.Greater(t, engine.db.Metrics().BlockCache.Hits-hitCount, int64(readCount))
}
