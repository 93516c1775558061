package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node"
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
			paths, err := filepath.Glob(filepath.Join(c.DataDirectory(2), "db", pattern))
			require.NoError(t, err)
			for _, path := range paths {
				require.NoError(t, os.Remove(path))
			}
			require.ErrorIs(t, c.Node(2).Maintenance.VerifyReplicas(t.Context()), eventlog.ErrCorrupt)
			select {
			case <-c.Node(2).Done():
				t.Fatal("node 3 has closed the last copy")
			case <-time.After(5 * time.Second):
			}

			acceptDataLoss(c, 0)
			waitUntilStopped(c, 2)
			require.ErrorIs(t, c.TryStop(2), node.ErrRestartNeeded)
			require.NoError(t, restartLikeServe(c, 2))
			c.WaitUntilReady()
			require.Equal(t, []string{"first"}, readAgreedLog(t, c, "store", 0, 1, 2))
		})
	}
}
