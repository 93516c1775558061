package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node"
)

// smallVolumeFS has no room beside a damaged copy, while isSmall is set.
type smallVolumeFS struct {
	vfs.FS
	directory string
	isSmall   *atomic.Bool
}

func hasDamagedCopy(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, "db.damaged"))
	return err == nil
}

func (f smallVolumeFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.isSmall.Load() && hasDamagedCopy(f.directory) {
		return vfs.DiskUsage{AvailBytes: 10 << 20, TotalBytes: 10 << 30}, nil
	}
	return vfs.DiskUsage{AvailBytes: 9 << 30, TotalBytes: 10 << 30}, nil
}

func startOnSmallVolumes(t *testing.T, isSmall *atomic.Bool) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: func(config *node.Config) {
		config.FileSystem = smallVolumeFS{vfs.Default, config.DataDirectory, isSmall}
	}})
	appendToReplicas(t, c, "store", "first", 0, 1, 2)
	return c
}

func restartForRepair(t *testing.T, c *testcluster.Cluster, index int) {
	c.Stop(index)
	require.NoError(t, os.WriteFile(filepath.Join(c.DataDirectory(index), "DAMAGED"), nil, 0o600))
	c.Restart(index)
	require.Equal(t, []string{"first"}, readAgreedLog(t, c, "store", 0, 1, 2))
	c.WaitUntilReady()
}

func TestRepairDeletesTheDamagedCopyIfTheDiskLacksRoom(t *testing.T) {
	t.Parallel()
	var isSmall atomic.Bool
	isSmall.Store(true)
	c := startOnSmallVolumes(t, &isSmall)
	restartForRepair(t, c, 2)
	// A short log refills the node without a snapshot, and so possibly before the deletion.
	require.Eventually(t, func() bool { return !hasDamagedCopy(c.DataDirectory(2)) }, time.Minute, 10*time.Millisecond)
}

func TestDamagedCopyStaysIfAnotherReplicaHasUnreadDamage(t *testing.T) {
	t.Parallel()
	var isSmall atomic.Bool
	c := startOnSmallVolumes(t, &isSmall)
	// No maintenance reads the head of a deleted store.
	c.WaitUntil(func(ctx context.Context) error { return c.Node(0).Backend.DeleteStore(ctx, "unread") })
	appendToReplicas(t, c, "other", "first", 0, 1, 2)
	restartForRepair(t, c, 2)
	for index := range 3 {
		c.Stop(index)
	}
	for index := range 3 {
		damageHead(t, c.DataDirectory(index), "unread")
		c.Restart(index)
	}
	c.WaitUntilReady()
	require.True(t, hasDamagedCopy(c.DataDirectory(2)))
	isSmall.Store(true)
	c.WaitUntil(func(ctx context.Context) error {
		require.True(t, hasDamagedCopy(c.DataDirectory(2)))
		if len(c.Node(2).Cluster.DescribeCluster(ctx).Losses) == 0 {
			return errors.New("the verification has not found the damage")
		}
		return nil
	})
	require.Never(t, func() bool { return !hasDamagedCopy(c.DataDirectory(2)) }, 2*time.Second, 100*time.Millisecond)
}
