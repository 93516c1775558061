package pebblekv

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const storedKeyCount = 36

// buildDatabase returns files with keys in two tables and in the write-ahead log.
func buildDatabase(t *testing.T) *vfs.MemFS {
	files := vfs.NewCrashableMem()
	engine := mustOpenPebble(t, files)
	for index := range storedKeyCount {
		require.NoError(t, writeKey(engine, index, true))
		if index%15 == 14 {
			require.NoError(t, engine.db.Flush())
		}
	}
	require.NoError(t, engine.Close())
	return files
}

func checkStoredKeys(t *testing.T, files vfs.FS) error {
	engine, err := openTestPebble(files)
	if err != nil {
		return err
	}
	for index := 0; index < storedKeyCount && err == nil; index++ {
		var value []byte
		if value, _, err = engine.Get([]byte(buildKey(index))); err == nil {
			require.Equal(t, buildValue(index), value)
		}
	}
	return errors.Join(err, engine.Close())
}

func TestErrorOfAnySingleReadLosesNoKey(t *testing.T) {
	readKinds := []errorfs.OpKind{errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpList, errorfs.OpStat, errorfs.OpFileStat, errorfs.OpFileRead, errorfs.OpFileReadAt}
	original := buildDatabase(t)
	for failingNumber := int64(1); ; failingNumber++ {
		files := original.CrashClone(vfs.CrashCloneCfg{})
		var readCount atomic.Int64
		err := checkStoredKeys(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if slices.Contains(readKinds, operation.Kind) && readCount.Add(1) == failingNumber {
				return syscall.EIO
			}
			return nil
		})))
		if err != nil {
			require.ErrorIs(t, err, eventlog.ErrCorrupt, "read %d", failingNumber)
		}
		require.NoError(t, checkStoredKeys(t, files.CrashClone(vfs.CrashCloneCfg{})), "after read %d", failingNumber)
		if readCount.Load() < failingNumber {
			return
		}
	}
}

func TestOnlyMediaErrorsAreDamage(t *testing.T) {
	files := buildDatabase(t)
	for cause, isDamage := range map[error]bool{syscall.EIO: true, syscall.EBADMSG: true, syscall.EACCES: false, syscall.EMFILE: false, syscall.ENOMEM: false} {
		for _, extension := range []string{".wal", ".sst"} {
			_, err := openTestPebble(errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpOpen && filepath.Ext(operation.Path) == extension {
					return cause
				}
				return nil
			})))
			require.ErrorIs(t, err, cause, extension)
			require.Equal(t, isDamage, errors.Is(err, eventlog.ErrCorrupt), "%v", err)
		}
	}
}

func TestTableThatIsTruncatedWhileOpenIsDamage(t *testing.T) {
	directory := t.TempDir()
	engine, err := Open(directory, Options{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer engine.Close()
	const keyCount = 100
	for index := range keyCount {
		require.NoError(t, writeKey(engine, index, false))
	}
	require.NoError(t, engine.db.Flush())
	_, _, err = engine.Get([]byte(buildKey(0)))
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.NoError(t, os.Truncate(paths[0], 100))

	_, _, err = engine.Get([]byte(buildKey(keyCount / 2)))
	require.ErrorIs(t, err, eventlog.ErrCorrupt)
	require.NotErrorIs(t, err, io.EOF)
	require.ErrorContains(t, engine.Damage(), paths[0])
}

func TestDamagedTableStopsOnlyCompactions(t *testing.T) {
	files := vfs.NewMem()
	engine := mustOpenPebble(t, files)
	require.NoError(t, writeKey(engine, 0, true))
	require.NoError(t, engine.db.Flush())
	names, err := files.List(testDirectory)
	require.NoError(t, err)
	name := names[slices.IndexFunc(names, func(name string) bool { return filepath.Ext(name) == ".sst" })]
	flipBit(t, files, files.PathJoin(testDirectory, name), 8000)
	require.NoError(t, writeKey(engine, 0, true))
	require.NoError(t, engine.db.Flush())
	require.Error(t, engine.db.Compact(t.Context(), progressKey, []byte{0xff}, false))

	require.ErrorContains(t, engine.Damage(), name)
	listener := engine.newEventListener()
	listener.WriteStallBegin(pebble.WriteStallBeginInfo{Reason: "memtable count limit reached"})
	listener.WriteStallEnd()
	require.NoError(t, writeKey(engine, 1, true))
	value, _, err := engine.Get([]byte(buildKey(1)))
	require.NoError(t, err)
	require.Equal(t, buildValue(1), value)
}

// The end of the write-ahead log is exempt: its loss looks like an older copy of the disk.
func TestLossOfAnyFileIsHarmlessOrDamage(t *testing.T) {
	original := buildDatabase(t)
	names, err := original.List(testDirectory)
	require.NoError(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) == ".wal" }) {
		for _, isEmptied := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " emptied=", isEmptied), func(t *testing.T) {
				files := original.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
				path := files.PathJoin(testDirectory, name)
				require.NoError(t, files.Remove(path))
				if isEmptied {
					file, err := files.Create(path, vfs.WriteCategoryUnspecified)
					require.NoError(t, err)
					require.NoError(t, file.Close())
				}
				remaining, _ := files.List(testDirectory)
				if err := checkStoredKeys(t, files); err != nil {
					require.ErrorIs(t, err, eventlog.ErrCorrupt)
					actual, _ := files.List(testDirectory)
					require.Subset(t, actual, remaining, "a file was deleted")
				}
			})
		}
	}
}
