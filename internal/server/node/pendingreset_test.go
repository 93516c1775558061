package node_test

import (
	"context"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node"
)

func TestRepeatedLossRequestFailsUntilTheResetIsDurable(t *testing.T) {
	t.Parallel()
	var syncMutex sync.RWMutex
	isSync := selectKinds(errorfs.OpFileSync, errorfs.OpFileSyncData)
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: func(config *node.Config) {
		config.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isSync(operation) && config.NodeID == 3 {
				syncMutex.RLock()
				defer syncMutex.RUnlock()
			}
			return nil
		}))
	}})
	appendToReplicas(t, c, "store", "first", 0, 1, 2)
	for index := range 3 {
		c.Stop(index)
	}
	for index := range 2 {
		require.NoError(t, os.RemoveAll(c.DataDirectory(index)))
	}
	for _, index := range []int{2, 1, 0} {
		c.Restart(index)
	}
	waitForProblem(c, 2, "have lost their data")

	syncMutex.Lock()
	resumeSyncs := sync.OnceFunc(syncMutex.Unlock)
	defer resumeSyncs()
	for range 2 {
		c.WaitUntil(func(context.Context) error {
			err := confirmDataLoss(t.Context(), c.Node(2))
			if require.Error(t, err); strings.Contains(err.Error(), "node 3 has not stored its resets") {
				return nil
			}
			return err
		})
	}
	resumeSyncs()
	acceptDataLoss(c, 2)
	require.Equal(t, []string{"first"}, readAgreedLog(t, c, "store", 0, 1, 2))
}
