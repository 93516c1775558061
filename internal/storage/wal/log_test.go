package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const testSegmentSize = 32 << 10

func readLog(files vfs.FS, start uint64) (Recovered, []byte, error) {
	recovered, err := Read(files, "/", start, start)
	var data []byte
	for _, record := range recovered.Records {
		data = append(data, record.Payload...)
	}
	return recovered, data, err
}

func openLog(t *testing.T, files vfs.FS, start uint64) (*Log, []byte) {
	recovered, data, err := readLog(files, start)
	require.NoError(t, err)
	log, err := Open("/", recovered, Options{FS: files, SegmentSize: testSegmentSize, ReportError: func(err error) { t.Log(err) }})
	require.NoError(t, err)
	return log, data
}

func drawData(random *rand.Rand, maxSize int) []byte {
	data := make([]byte, 1+random.IntN(maxSize))
	for index := range data {
		data[index] = byte(random.Uint32() * uint32(index/64%2))
	}
	return data
}

// syncWithSpare makes the rotations independent of the scheduler.
func syncWithSpare(t *testing.T, log *Log) {
	require.NoError(t, log.Sync())
	for log.active.getFill() >= log.active.capacity/2 && len(log.spare) == 0 {
		time.Sleep(10 * time.Microsecond)
	}
}

// The power fails between a write and its sync, and keeps a random subset of the written blocks.
func TestPowerLossKeepsPrefixWithEverySyncedAppend(t *testing.T) {
	random, memory := rand.New(rand.NewPCG(1, 0)), vfs.NewCrashableMem()
	var expected []byte
	var released uint64
	syncedSize, tornCount := 0, 0
	for range 150 {
		var isArmed atomic.Bool
		crashed, current, crashRandom := make(chan *vfs.MemFS, 1), memory, rand.New(rand.NewPCG(random.Uint64(), 0))
		log, data := openLog(t, errorfs.Wrap(current, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && isArmed.Swap(false) {
				crashed <- current.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 + crashRandom.IntN(51), RNG: crashRandom})
			}
			return nil
		})), released)
		recoveredSize := int(released) + len(data)
		require.GreaterOrEqual(t, recoveredSize, syncedSize)
		require.True(t, bytes.Equal(expected[released:recoveredSize], data))
		if recoveredSize < len(expected) {
			tornCount++
		}
		expected = expected[:recoveredSize]
		for remaining := random.IntN(30); remaining >= 0; remaining-- {
			if boundaries := log.ListBoundaries(); len(boundaries) > 0 && random.IntN(6) == 0 {
				released = boundaries[random.IntN(len(boundaries))].End
				require.NoError(t, log.Release(released))
			}
			syncedSize = len(expected)
			expected = append(expected, drawData(random, 2<<10<<random.IntN(6))...)
			log.Append(expected[syncedSize:])
			isArmed.Store(remaining == 0)
			syncWithSpare(t, log)
		}
		memory = <-crashed
		require.NoError(t, log.Close())
	}
	require.Greater(t, tornCount, 20)
}

func TestOpenMakesRecoveredRecordsDurable(t *testing.T) {
	memory := vfs.NewCrashableMem()
	var isFailing atomic.Bool
	log, _ := openLog(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// The preparation of the next segment syncs too, and must not use up the fault.
		if operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, "000000000001-") && isFailing.Swap(false) {
			return syscall.EIO
		}
		return nil
	})), 0)
	log.Append([]byte("written, not synced"))
	isFailing.Store(true)
	require.ErrorIs(t, log.Sync(), syscall.EIO)
	require.ErrorIs(t, log.Close(), syscall.EIO, "a later sync must not succeed")

	log, beforePowerLoss := openLog(t, memory, 0)
	defer log.Close()
	_, afterPowerLoss, err := readLog(memory.CrashClone(vfs.CrashCloneCfg{}), 0)
	require.NoError(t, err)
	require.Equal(t, "written, not synced", string(afterPowerLoss))
	require.Equal(t, beforePowerLoss, afterPowerLoss)
}

// After a failed sync, Linux keeps the pages in its cache but never writes them.
func TestRecordOfAFailedSyncLeavesNoGap(t *testing.T) {
	files := vfs.NewMem()
	var isFailing atomic.Bool
	log, _ := openLog(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && isFailing.Load() {
			return syscall.EIO
		}
		return nil
	})), 0)
	log.Append([]byte("synced,"))
	require.NoError(t, log.Sync())
	isFailing.Store(true)
	name := log.active.getName()
	durableContent, err := readFile(files, name)
	require.NoError(t, err)
	log.Append([]byte("failed,"))
	require.ErrorIs(t, log.Close(), syscall.EIO)

	for _, text := range []string{"", "", "later"} {
		log, _ = openLog(t, files, 0)
		log.Append([]byte(text))
		require.NoError(t, log.Close())
	}
	_, cachedData, err := readLog(files, 0)
	require.NoError(t, err)
	writeFile(t, files, name, durableContent)
	_, durableData, err := readLog(files, 0)
	require.NoError(t, err)
	require.Equal(t, []string{"synced,failed,later", "synced,failed,later"}, []string{string(cachedData), string(durableData)})
}

// The power fails during an append, and destroys any of the sectors that this changes.
func TestTornSectorsLoseNoEarlierRecord(t *testing.T) {
	random, files := rand.New(rand.NewPCG(3, 0)), vfs.NewMem()
	log, err := Open("/", Recovered{}, Options{FS: files, SegmentSize: 64 << 20, ReportError: func(err error) { t.Log(err) }})
	require.NoError(t, err)
	defer log.Close()
	name := log.active.getName()
	var synced, previous []byte
	for range 200 {
		data := drawData(random, 64<<random.IntN(8))
		log.Append(data)
		require.NoError(t, log.Sync())
		content, err := readFile(files, name)
		require.NoError(t, err)
		previous = append(previous, make([]byte, len(content)-len(previous))...)
		torn := bytes.Clone(content)
		for start := 0; start < len(content); start += 4096 {
			if end := min(start+4096, len(content)); !bytes.Equal(previous[start:end], content[start:end]) && random.IntN(3) > 0 {
				copy(torn[start:end], bytes.Repeat([]byte{0xA5}, 4096))
			}
		}
		crashed := vfs.NewMem()
		writeFile(t, crashed, name, torn)
		_, recovered, err := readLog(crashed, 0)
		require.NoError(t, err)
		require.True(t, bytes.Equal(synced, recovered) || bytes.Equal(slices.Concat(synced, data), recovered), "recovered %d of %d bytes", len(recovered), len(synced))
		synced, previous = append(synced, data...), content
	}
}

func TestDamageBeforeLastRecordIsReported(t *testing.T) {
	random, original := rand.New(rand.NewPCG(2, 0)), vfs.NewCrashableMem()
	log, _ := openLog(t, original, 0)
	var expected []byte
	lastStart := 0
	for range 200 {
		lastStart = len(expected)
		expected = append(expected, drawData(random, 1000)...)
		log.Append(expected[lastStart:])
		syncWithSpare(t, log)
	}
	require.NoError(t, log.Close())
	names, err := original.List("/")
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return name == syncedEndName })
	slices.Sort(names)
	require.Greater(t, len(names), 3)
	for range 2000 {
		files, name := original.CrashClone(vfs.CrashCloneCfg{}), names[random.IntN(len(names))]
		content, err := readFile(files, name)
		require.NoError(t, err)
		content[random.IntN(len(content))] ^= 1 << random.IntN(8)
		file, err := files.Create(name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, err)
		if _, data, err := readLog(files, 0); err != nil {
			require.ErrorIs(t, err, eventlog.ErrCorrupt)
			require.ErrorContains(t, err, name)
		} else {
			require.True(t, bytes.Equal(expected, data) || bytes.Equal(expected[:lastStart], data))
		}
	}
	for _, name := range names {
		files := original.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, files.Remove(name))
		_, err := Read(files, "/", 0, uint64(len(expected)))
		require.ErrorIs(t, err, eventlog.ErrCorrupt)
	}
}

func writeFile(t *testing.T, files vfs.FS, name string, content []byte) {
	file, err := files.Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(content)) // A vfs.File may modify its argument.
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestLostEndOfSyncedRecordsIsReported(t *testing.T) {
	files := vfs.NewMem()
	log, _ := openLog(t, files, 0)
	defer log.Close()
	for _, text := range []string{"first", "second"} {
		log.Append([]byte(text))
		require.NoError(t, log.Sync())
	}
	name := log.active.getName()
	content, err := readFile(files, name)
	require.NoError(t, err)
	for size := range len(content) {
		writeFile(t, files, name, content[:size])
		_, _, err := readLog(files, 0)
		require.ErrorIs(t, err, eventlog.ErrCorrupt, "size %d", size)
		require.ErrorContains(t, err, name)
	}

	writeFile(t, files, syncedEndName, bytes.Repeat([]byte{1}, syncedEndSize))
	_, data, err := readLog(files, 0)
	require.NoError(t, err, "an invalid file must have no effect")
	require.Equal(t, "first", string(data))
}

func TestConcurrentSyncsAreDurable(t *testing.T) {
	files := vfs.NewCrashableMem()
	log, _ := openLog(t, files, 0)
	var writers sync.WaitGroup
	for writer := range 4 {
		writers.Go(func() {
			for index := range 100 {
				text := fmt.Sprintf("<%d %d %s>", writer, index, strings.Repeat("x", 300))
				log.Append([]byte(text))
				syncErr := log.Sync()
				_, data, err := readLog(files.CrashClone(vfs.CrashCloneCfg{}), 0)
				if syncErr != nil || err != nil || !bytes.Contains(data, []byte(text)) {
					t.Errorf("append %d of writer %d is not durable: %v, %v", index, writer, syncErr, err)
				}
			}
		})
	}
	writers.Wait()
	require.NoError(t, log.Close())
}

func TestCompressibleAppendsFillSegments(t *testing.T) {
	log, _ := openLog(t, vfs.NewMem(), 0)
	defer log.Close()
	for range 100 {
		log.Append(make([]byte, minCompressedSize))
		syncWithSpare(t, log)
	}
	boundaries := log.ListBoundaries()
	require.NotEmpty(t, boundaries)
	require.LessOrEqual(t, log.End()-boundaries[len(boundaries)-1].End, uint64(maxCompressionRatio*testSegmentSize+minCompressedSize))
}

func TestUnusedRecycledFilesAreDeleted(t *testing.T) {
	log, _ := openLog(t, vfs.NewMem(), 0)
	defer log.Close()
	for range 100 {
		log.Append(make([]byte, 4000))
		syncWithSpare(t, log)
	}
	require.NoError(t, log.Release(log.End()))
	require.NoError(t, log.deleteRecycled(time.Now()))
	size, err := log.DiskUsage()
	require.NoError(t, err)
	require.LessOrEqual(t, size, uint64(2*testSegmentSize))
}

func TestVerifyFindsAMissingSegmentUnlessItIsReleased(t *testing.T) {
	memory := vfs.NewMem()
	var log *Log
	var shouldRelease atomic.Bool
	log, _ = openLog(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && shouldRelease.Swap(false) {
			return errors.Join(log.Release(log.ListBoundaries()[1].End), log.DeleteRecycledFiles())
		}
		return nil
	})), 0)
	for len(log.ListBoundaries()) < 3 {
		log.Append(make([]byte, 1<<10))
		syncWithSpare(t, log)
	}
	start := log.ListBoundaries()[1].End
	log.Append([]byte("unsynced"))
	shouldRelease.Store(true)
	require.NoError(t, log.Verify())
	require.NoError(t, log.Close())

	log, _ = openLog(t, memory, start)
	require.NoError(t, log.Verify())
	require.NoError(t, memory.Remove(log.getPath(log.sealed[0].getName())))
	require.Error(t, log.Verify())
	require.NoError(t, log.Close())
}
