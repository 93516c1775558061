package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync/atomic"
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

func TestNodeWithADeletedOpenFileRunsUntilItsPeersHoldItsData(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"table": "*.sst", "manifest": "MANIFEST-*"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{PartitionCount: 1})
			appendToReplicas(t, c, "store", "first", 0, 1, 2)
			// A restart writes the event to a table.
			for range 2 {
				c.Restart(2)
				c.WaitUntilReady()
			}
			unmountDisks(t, c, 0, 1)
			waitForProblem(c, 0, "accept-data-loss")
			require.NoError(t, c.Node(2).Maintenance.VerifyReplicas(t.Context()))
			removeDatabaseFiles(t, c, pattern)
			require.ErrorIs(t, c.Node(2).Maintenance.VerifyReplicas(t.Context()), eventlog.ErrCorrupt)
			requireRepairAfterAcceptedLoss(t, c)
		})
	}
}

func TestRepairNoticesAFileThatIsDeletedWhileItWaits(t *testing.T) {
	t.Parallel()
	var shouldFailOpen atomic.Bool
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: func(config *node.Config) {
		config.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isTableOpen := operation.Kind == errorfs.OpOpen && filepath.Ext(operation.Path) == ".sst"
			// The latency probe opens tables too, and would use up the one failure.
			if isTableOpen && !bytes.Contains(debug.Stack(), []byte("ReadProbe")) && shouldFailOpen.Swap(false) {
				return os.ErrNotExist
			}
			return nil
		}))
	}})
	appendToReplicas(t, c, "store", "first", 0, 1, 2)
	for range 2 {
		c.Restart(2)
		c.WaitUntilReady()
	}
	c.Stop(0)
	c.Stop(1)
	require.NoError(t, c.Node(2).Maintenance.VerifyReplicas(t.Context()))
	// The first damage is temporary, so the planned repair keeps every replica.
	shouldFailOpen.Store(true)
	require.ErrorIs(t, c.Node(2).Maintenance.VerifyReplicas(t.Context()), eventlog.ErrCorrupt)
	requireThirdNodeKeepsRunning(t, c)
	removeDatabaseFiles(t, c, "*.sst")
	unmountDisks(t, c, 0, 1)
	waitForProblem(c, 0, "accept-data-loss")
	requireRepairAfterAcceptedLoss(t, c)
}

func removeDatabaseFiles(t *testing.T, c *testcluster.Cluster, pattern string) {
	paths, err := filepath.Glob(filepath.Join(c.DataDirectory(2), "db", pattern))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
}

func requireThirdNodeKeepsRunning(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	select {
	case <-c.Node(2).Done():
		t.Fatal("node 3 has closed the last copy")
	case <-time.After(5 * time.Second):
	}
}

func requireRepairAfterAcceptedLoss(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	requireThirdNodeKeepsRunning(t, c)
	acceptDataLoss(c, 0)
	waitUntilStopped(c, 2)
	require.ErrorIs(t, c.TryStop(2), datadir.ErrRestartNeeded)
	require.NoError(t, restartLikeServe(c, 2))
	c.WaitUntilReady()
	require.Equal(t, []string{"first"}, readAgreedLog(t, c, "store", 0, 1, 2))
}
