package node_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/node/datadir"
)

// unreadableFiles fails the selected operations on some files with EIO, until their database is moved aside.
type unreadableFiles struct {
	paths      atomic.Pointer[[]string]
	isSelected func(errorfs.Op) bool
}

func selectKinds(kinds ...errorfs.OpKind) func(errorfs.Op) bool {
	return func(operation errorfs.Op) bool { return slices.Contains(kinds, operation.Kind) }
}

var isFileRead = selectKinds(errorfs.OpFileRead, errorfs.OpFileReadAt)

func (u *unreadableFiles) configureNode(config *node.Config) {
	config.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// The test cluster appends a plus sign to the directory of a node that asks for a restart.
		isSamePath := func(path string) bool {
			return strings.ReplaceAll(path, "+", "") == strings.ReplaceAll(operation.Path, "+", "")
		}
		if paths := u.paths.Load(); paths == nil || !slices.ContainsFunc(*paths, isSamePath) || !u.isSelected(operation) {
			return nil
		}
		if _, err := os.Stat(filepath.Join(config.DataDirectory, "db.damaged")); err == nil {
			return nil
		}
		return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
	}))
}

// selectFiles stops the given nodes and makes their files that match pattern unreadable.
func (u *unreadableFiles) selectFiles(t *testing.T, c *testcluster.Cluster, pattern string, indexes ...int) (paths []string) {
	for _, index := range indexes {
		c.Stop(index)
		matches, err := filepath.Glob(filepath.Join(c.DataDirectory(index), "db", pattern))
		require.NoError(t, err)
		require.NotEmpty(t, matches)
		paths = append(paths, matches...)
	}
	u.paths.Store(&paths)
	return paths
}

// restartLikeServe starts a node a second time if it asks for that.
func restartLikeServe(c *testcluster.Cluster, index int) error {
	if err := c.TryRestart(index); !errors.Is(err, datadir.ErrRestartNeeded) {
		return err
	}
	return c.TryRestart(index)
}

func TestUnreadableFileIsRepairedFromPeers(t *testing.T) {
	t.Parallel()
	isOpen, isStat := selectKinds(errorfs.OpOpen), selectKinds(errorfs.OpStat, errorfs.OpFileStat)
	for name, fault := range map[string]struct {
		pattern    string
		isSelected func(errorfs.Op) bool
	}{
		"read log": {"*.wal", isFileRead}, "open log": {"*.wal", isOpen}, "stat log": {"*.wal", isStat},
		"read table": {"*.sst", isFileRead}, "open table": {"*.sst", isOpen}, "stat table": {"*.sst", isStat},
		"read first block": {"*.sst", func(operation errorfs.Op) bool { return isFileRead(operation) && operation.Offset == 0 }},
		"read manifest":    {"MANIFEST-*", isFileRead}, "read options": {"OPTIONS-*", isFileRead},
		"lock": {"LOCK", selectKinds(errorfs.OpLock)}, "list directory": {".", selectKinds(errorfs.OpList)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			files := &unreadableFiles{isSelected: fault.isSelected}
			c, writes := startWrittenCluster(t, testcluster.Options{Configure: files.configureNode})
			files.selectFiles(t, c, fault.pattern, 1)
			require.NoError(t, restartLikeServe(c, 1))
			require.DirExists(t, filepath.Join(c.DataDirectory(1), "db.damaged"))
			c.WaitUntilReady()
			writes.verify(t, c, 1, 0, 2)
		})
	}
}

func TestReadErrorOfARunningNodeIsRepairedFromPeers(t *testing.T) {
	t.Parallel()
	files := &unreadableFiles{isSelected: isFileRead}
	c := testcluster.Start(t, testcluster.Options{Configure: files.configureNode})
	// The table needs blocks that a start does not read into the cache.
	writes := newLoad()
	writes.start(t, c.Node(0))
	for range 25 {
		writes.waitForProgress(c)
	}
	writes.stop()
	for range 2 {
		c.Restart(1)
		c.WaitUntilReady()
	}
	paths, err := filepath.Glob(filepath.Join(c.DataDirectory(1), "db", "*.sst"))
	require.NoError(t, err)
	files.paths.Store(&paths)
	waitUntilStopped(c, 1)
	require.ErrorIs(t, c.TryStop(1), datadir.ErrRestartNeeded)
	c.Restart(1)
	c.WaitUntilReady()
	writes.verify(t, c, 1, 0, 2)
}

// A read error may pass, as when a network volume returns.
func TestUnreadableLastCopiesAreKeptAndServedAgain(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		nodeCount int
		indexes   []int
	}{"only node": {1, []int{0}}, "two of three": {3, []int{0, 1}}, "all three": {3, []int{0, 1, 2}}} {
		for _, pattern := range []string{"*.wal", "*.sst"} {
			t.Run(name+" "+pattern, func(t *testing.T) {
				t.Parallel()
				files := &unreadableFiles{isSelected: isFileRead}
				c, writes := startWrittenCluster(t, testcluster.Options{NodeCount: fault.nodeCount, Configure: func(config *node.Config) {
					files.configureNode(config)
					config.RebuildTimeout = time.Second
				}})
				paths := files.selectFiles(t, c, pattern, fault.indexes...)
				// Node 1 met the error in a compaction, while it ran.
				require.NoError(t, os.WriteFile(filepath.Join(c.DataDirectory(0), "DAMAGED"), []byte(syscall.EIO.Error()), 0o600))
				for _, index := range append([]int{0}, fault.indexes...) {
					err := restartLikeServe(c, index)
					require.ErrorIs(t, err, eventlog.ErrCorrupt)
					require.ErrorContains(t, err, syscall.EIO.Error())
				}
				for _, path := range paths {
					require.FileExists(t, path)
				}
				files.paths.Store(nil)
				for _, index := range fault.indexes {
					c.Restart(index)
				}
				writes.verify(t, c, fault.indexes...)
			})
		}
	}
}
