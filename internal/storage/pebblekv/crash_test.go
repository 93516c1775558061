package pebblekv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/storage/kv"
)

// logWriter writes like a Raft group. Its keys are a function of its number of steps.
type logWriter int

// retainedEntryCount differs, so that some entries outlive their segment and others do not.
func (w logWriter) retainedEntryCount() int { return []int{2, 30, 400}[w] }

func (w logWriter) buildEntryKey(step int) []byte {
	return binary.BigEndian.AppendUint64(fmt.Appendf(nil, "\xf1bucket-%d", w), uint64(step))
}

func (w logWriter) buildStateKey() string { return fmt.Sprintf("\xf0bucket-%dh", w) }

// stepCache saves half of the test's time, because every image is compared with up to 1,500 steps.
var stepCache sync.Map

// buildStep returns the keys that step sets, which must not be modified. Some steps set only transient keys.
func (w logWriter) buildStep(step int) map[string]string {
	cacheKey := [2]int{int(w), step}
	if cached, isCached := stepCache.Load(cacheKey); isCached {
		return cached.(map[string]string)
	}
	values := map[string]string{w.buildStateKey(): fmt.Sprint(step), string(w.buildEntryKey(step)): string(buildValue(step)[:step*37%4000])}
	if step%5 == 0 {
		values[fmt.Sprintf("k%d-%d", w, step%70)] = strings.Repeat(fmt.Sprint(step), 500)
	}
	stepCache.Store(cacheKey, values)
	return values
}

func (w logWriter) writeStep(engine kv.Engine, step int, shouldSync bool) error {
	var batch kv.Batch
	for key, value := range w.buildStep(step) {
		batch.Set([]byte(key), []byte(value))
	}
	if step > w.retainedEntryCount() {
		batch.Delete(w.buildEntryKey(step - w.retainedEntryCount()))
	}
	return engine.Write(&batch, shouldSync)
}

// requireSteps returns each writer's number of steps, and requires exactly the keys that they leave.
func requireSteps(t *testing.T, engine kv.Engine, minStepCounts [3]int) (stepCounts [3]int) {
	actual, err := readRange(engine, "k", "\xff")
	require.NoError(t, err)
	expected := map[string]string{}
	for index := range stepCounts {
		writer := logWriter(index)
		_, _ = fmt.Sscan(actual[writer.buildStateKey()], &stepCounts[index])
		require.GreaterOrEqual(t, stepCounts[index], minStepCounts[index], "writer %d lost a synced step", index)
		for step := max(1, stepCounts[index]-500); step <= stepCounts[index]; step++ {
			maps.Copy(expected, writer.buildStep(step))
			delete(expected, string(writer.buildEntryKey(step-writer.retainedEntryCount())))
		}
	}
	require.True(t, maps.Equal(expected, actual), "keys differ from those after the steps %v", stepCounts)
	return stepCounts
}

// crashImage is a disk after a power loss, and the steps that were synced before it.
type crashImage struct {
	files         *vfs.MemFS
	minStepCounts [3]int
}

// The model test loses power only between calls. This one does so before any operation on a
// file: within a recovery, a flush, a release, a rotation, an erasure or a compaction. Each round starts from such a disk.
func TestPowerLossBeforeAnyFileOperation(t *testing.T) {
	random, start := rand.New(rand.NewPCG(4, 0)), crashImage{files: vfs.NewCrashableMem()}
	for range 4 {
		images := collectCrashImages(t, rand.New(rand.NewPCG(random.Uint64(), 0)), start)
		for _, image := range images {
			engine := mustOpenPebble(t, image.files.CrashClone(vfs.CrashCloneCfg{}))
			requireSteps(t, engine, image.minStepCounts)
			require.NoError(t, engine.Close())
		}
		start = images[random.IntN(len(images))]
	}
}

func collectCrashImages(t *testing.T, random *rand.Rand, start crashImage) (images []crashImage) {
	const roundStepCount = 600
	var mutex sync.Mutex
	var syncedSteps [3]atomic.Int64
	for index, stepCount := range start.minStepCounts {
		syncedSteps[index].Store(int64(stepCount))
	}
	// captureImage requires mutex.
	captureImage := func(unsyncedDataPercent int) {
		var image crashImage
		for index := range syncedSteps {
			image.minStepCounts[index] = int(syncedSteps[index].Load())
		}
		image.files = start.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedDataPercent, RNG: random})
		images = append(images, image)
	}
	engine := mustOpenPebble(t, errorfs.Wrap(start.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		interval := 10
		if strings.HasSuffix(operation.Path, ".wal") && (operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpFileSyncData) {
			interval = 100
		}
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(interval) == 0 {
			captureImage(random.IntN(3) * 50)
		}
		return nil
	})))
	var writers sync.WaitGroup
	stepCounts := requireSteps(t, engine, start.minStepCounts)
	for index, stepCount := range stepCounts {
		writers.Go(func() {
			for step := stepCount + 1; step <= stepCount+roundStepCount; step++ {
				shouldSync := step%(index*4+3) == 0
				err := logWriter(index).writeStep(engine, step, shouldSync)
				if shouldSync && err == nil {
					syncedSteps[index].Store(int64(step))
				}
				if step%150 == 0 && err == nil {
					err = engine.releaseLog(time.Now().Add(time.Hour))
				}
				// The second erasure of a pair may seal an empty segment.
				if index == 0 && step%250 < 2 && err == nil {
					err = engine.Erase(t.Context(), []kv.Range{{Start: []byte("k"), End: []byte("l")}})
				}
				if err != nil {
					t.Errorf("step %d of writer %d: %v", step, index, err)
					return
				}
			}
		})
	}
	writers.Wait()

	// Above, another writer's sync soon hides a table that is ahead of the log. Here nothing but
	// the flush can sync it. One of five steps sets a key that reaches the table.
	for offset := range 5 {
		require.NoError(t, logWriter(0).writeStep(engine, stepCounts[0]+roundStepCount+1+offset, false))
	}
	require.NoError(t, engine.db.Flush())
	mutex.Lock()
	captureImage(0)
	mutex.Unlock()

	_, err := (&reclaimer{Pebble: engine, samplePosition: engine.log.End()}).runPass(t.Context())
	require.NoError(t, err)
	require.NoError(t, engine.Close())
	return images
}

// The sync of a compaction's edit fails, so only the page cache shows that its input tables are obsolete.
// Pebble must write a new manifest before it deletes them.
func TestRestartAfterAFailedManifestSyncSurvivesAPowerLoss(t *testing.T) {
	files := vfs.NewCrashableMem()
	var isFailing atomic.Bool
	engine := mustOpenPebble(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileSync && strings.Contains(operation.Path, "MANIFEST") {
			return syscall.EIO
		}
		return nil
	})))
	const stepCount = 200
	for step := 1; step <= stepCount; step++ {
		require.NoError(t, logWriter(0).writeStep(engine, step, true))
		if step%100 == 0 {
			require.NoError(t, engine.db.Flush())
		}
	}
	isFailing.Store(true)
	require.ErrorIs(t, engine.runUntilFailure(func() error { return engine.db.Compact(t.Context(), []byte("k"), []byte("l"), false) }), syscall.EIO)
	require.Error(t, engine.Close())

	engine = mustOpenPebble(t, unlockedFS{files})
	engine.db.TestOnlyWaitForCleaning()
	directory, err := files.OpenDir(engine.space.directory)
	require.NoError(t, err)
	require.NoError(t, errors.Join(directory.Sync(), directory.Close()))
	crashed := files.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, engine.Close())
	engine = mustOpenPebble(t, crashed)
	requireSteps(t, engine, [3]int{stepCount})
	require.NoError(t, engine.Close())
}

// unlockedFS ignores the lock of a failed engine, which only the end of its process releases.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
