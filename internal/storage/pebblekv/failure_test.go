//go:build unix

package pebblekv

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/storage/kv"
)

func openOnDisk(t *testing.T) (engine *Pebble, directory string) {
	directory = filepath.Join(t.TempDir(), "db")
	engine, err := Open(directory, Options{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = engine.Close() })
	require.NoError(t, writeKey(engine, 0, true))
	return engine, directory
}

func waitForFailure(t *testing.T, engine *Pebble) {
	require.Eventually(t, func() bool { return engine.Err() != nil }, 10*time.Second, time.Millisecond)
}

func TestSyncFailsIfARestartWouldNotFindTheLog(t *testing.T) {
	for name, changeDirectory := range map[string]func(directory string) error{
		"deleted directory": os.RemoveAll,
		"renamed directory": func(directory string) error { return os.Rename(directory, directory+".old") },
		"directory replaced by a copy": func(directory string) error {
			return errors.Join(os.Rename(directory, directory+".old"), os.CopyFS(directory, os.DirFS(directory+".old")))
		},
		"deleted segment": func(directory string) error {
			paths, err := filepath.Glob(filepath.Join(directory, "*.wal"))
			return errors.Join(err, os.Remove(paths[0]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			engine, directory := openOnDisk(t)
			require.NoError(t, changeDirectory(directory))
			err := writeKey(engine, 1, true)
			require.ErrorIs(t, err, kv.ErrFailed)
			require.ErrorContains(t, err, ".wal")
		})
	}
}

func TestIdleEngineFailsWithoutItsDirectory(t *testing.T) {
	engine, directory := openOnDisk(t)
	require.NoError(t, os.RemoveAll(directory))
	waitForFailure(t, engine)
}

func TestFlushIsRetriedOnlyAfterATransientError(t *testing.T) {
	for cause, isTransient := range map[syscall.Errno]bool{syscall.EACCES: false, syscall.ENOENT: false, syscall.EMFILE: true} {
		t.Run(cause.Error(), func(t *testing.T) {
			injectedErrors := make(chan error, 1)
			injectedErrors <- cause
			close(injectedErrors)
			engine := mustOpenPebble(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpCreate && isTableFile(operation.Path) {
					return <-injectedErrors
				}
				return nil
			})))
			defer engine.Close()
			require.NoError(t, writeKey(engine, 0, true))
			if err := engine.releaseLog(time.Now().Add(maxFlushDelay)); isTransient {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, cause)
			}
		})
	}
}
