package node_test

import (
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

func TestRepairOnANearlyFullVolumeDeletesTheDatabaseOnlyBesideTwoIntactReplicas(t *testing.T) {
	t.Parallel()
	c, freeSizes := startMeasuredCluster(t, func(config *node.Config) { config.RebuildTimeout = 3 * time.Second })
	appendToReplicas(t, c, "store", "first", 0, 1, 2)
	c.Stop(0)
	c.Stop(2)
	freeSizes[2].Store(1 << 30)
	labelPath := filepath.Join(c.DataDirectory(2), "db", "label")
	require.NoError(t, os.WriteFile(labelPath, []byte("the damaged database"), 0o600))
	writeMarker := func() {
		require.NoError(t, os.WriteFile(filepath.Join(c.DataDirectory(2), "DAMAGED"), []byte("the repair keeps the intact replicas"), 0o600))
	}
	writeMarker()
	require.ErrorContains(t, c.TryRestart(2), "it is left unchanged")
	require.FileExists(t, filepath.Join(c.DataDirectory(2), "db", "label"))

	c.Restart(0)
	c.Restart(2)
	c.WaitUntilReady()
	c.Stop(2)
	writeMarker()
	c.Restart(2)
	c.WaitUntilReady()
	require.Equal(t, []string{"first"}, readAgreedLog(t, c, "store", 0, 1, 2))
	for _, name := range []string{"db/label", "db.damaged", "db.salvage", "DAMAGED"} {
		_, err := os.Stat(filepath.Join(c.DataDirectory(2), name))
		require.ErrorIs(t, err, os.ErrNotExist)
	}
}

// salvageFS has room for a second database only without the partial copy of an interrupted repair.
type salvageFS struct{ vfs.FS }

func (f salvageFS) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	if _, err := f.Stat(filepath.Join(directory, "db.salvage", "partial")); err == nil {
		return vfs.DiskUsage{AvailBytes: lowFreeSize, TotalBytes: 10 << 30}, nil
	}
	return vfs.DiskUsage{AvailBytes: ampleFreeSize, TotalBytes: 10 << 30}, nil
}

func TestInterruptedRepairDoesNotDeleteTheDatabase(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: func(config *node.Config) { config.FileSystem = salvageFS{vfs.Default} }})
	appendToReplicas(t, c, "store", "first", 0, 1, 2)
	c.Stop(2)
	require.NoError(t, os.MkdirAll(filepath.Join(c.DataDirectory(2), "db.salvage", "partial"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(c.DataDirectory(2), "DAMAGED"), []byte("the repair keeps the intact replicas"), 0o600))
	c.Restart(2)
	require.DirExists(t, filepath.Join(c.DataDirectory(2), "db.damaged"))
}

// The damaged database has the only copy of the old cluster's events, and nothing else names that cluster.
func TestNewClusterCannotApproveTheDeletionOfADamagedDatabase(t *testing.T) {
	t.Parallel()
	var isIdentityOmitted atomic.Bool
	c, freeSizes := startMeasuredCluster(t, func(config *node.Config) {
		if config.RebuildTimeout = time.Second; isIdentityOmitted.Load() {
			config.ClusterID = ""
		}
	})
	appendToReplicas(t, c, "store", "first", 0, 1, 2)
	directory, keptDirectory := c.DataDirectory(2), filepath.Join(t.TempDir(), "kept")
	c.Stop(2)
	require.NoError(t, os.Rename(directory, keptDirectory))
	for index := range 3 {
		c.Stop(index)
		paths, _ := filepath.Glob(c.DataDirectory(index) + "*")
		for _, path := range paths {
			require.NoError(t, os.RemoveAll(path))
		}
	}
	c.Initialize()
	c.WaitUntilReady()
	c.Stop(2)
	require.NoError(t, errors.Join(os.RemoveAll(directory), os.RemoveAll(directory+".peers"), os.Rename(keptDirectory, directory)))
	isIdentityOmitted.Store(true)
	freeSizes[2].Store(1 << 30)
	for marker, expected := range map[string]string{"the repair keeps the intact replicas": "no running node of its cluster", "the database does not open": "set --cluster-id"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "DAMAGED"), []byte(marker), 0o600))
		require.ErrorContains(t, c.TryRestart(2), expected)
		require.DirExists(t, filepath.Join(directory, "db"))
	}
}

func requireStoppedPartition(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	require.Never(t, func() bool {
		return len(c.Node(0).Cluster.DescribeCluster(t.Context()).UnavailablePartitions) == 0
	}, 5*time.Second, 100*time.Millisecond)
	waitForProblem(c, 0, "accept-data-loss")
}

func TestNodeInRepairResumesNoPartitionWithWipedPeers(t *testing.T) {
	t.Parallel()
	for name, resume := range map[string]func(*testing.T, *testcluster.Cluster) []string{
		"the disks return": func(t *testing.T, c *testcluster.Cluster) []string {
			mountDisk(t, c, 0)
			mountDisk(t, c, 1)
			return []string{"first", "second"}
		},
		"the loss is accepted": func(_ *testing.T, c *testcluster.Cluster) []string {
			acceptDataLoss(c, 0)
			return []string{"second"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{PartitionCount: 1})
			appendToReplicas(t, c, "store", "first", 0, 1, 2)
			unmountDisks(t, c, 0, 1)
			c.Stop(2)
			// This is the state just after the peers have approved a repair.
			require.NoError(t, os.Rename(filepath.Join(c.DataDirectory(2), "db"), filepath.Join(c.DataDirectory(2), "db.damaged")))
			c.Restart(2)
			requireStoppedPartition(t, c)
			c.Stop(2)
			require.NoError(t, os.RemoveAll(filepath.Join(c.DataDirectory(2), "db.damaged")))
			c.Restart(2)
			requireStoppedPartition(t, c)
			expected := resume(t, c)
			appendToReplicas(t, c, "store", "second", 0, 1, 2)
			require.Equal(t, expected, readAgreedLog(t, c, "store", 0, 1, 2))
		})
	}
}

func TestRepairKeepsTheDamagedCopiesOfEarlierRepairs(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1})
	expectedNames := []string{"db.damaged.1", "db.damaged.2", "db.damaged"}
	for _, name := range expectedNames {
		c.Stop(2)
		require.NoError(t, os.WriteFile(filepath.Join(c.DataDirectory(2), "db", "label-"+name), nil, 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(c.DataDirectory(2), "DAMAGED"), nil, 0o600))
		c.Restart(2)
		c.WaitUntilReady()
	}
	for _, name := range expectedNames {
		require.FileExists(t, filepath.Join(c.DataDirectory(2), name, "label-"+name))
	}
}
