package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node"
)

// smallVolumeFS has no room beside a damaged copy.
type smallVolumeFS struct {
	vfs.FS
	directory string
}

func hasDamagedCopy(directory string) bool {
	paths, _ := filepath.Glob(filepath.Join(directory, "db.damaged*"))
	return len(paths) > 0
}

func (f smallVolumeFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if hasDamagedCopy(f.directory) {
		return vfs.DiskUsage{AvailBytes: 10 << 20, TotalBytes: 10 << 30}, nil
	}
	return vfs.DiskUsage{AvailBytes: 9 << 30, TotalBytes: 10 << 30}, nil
}

// Only an operator can tell that the peers' history continues that of the copy.
func TestNodeWithoutRoomKeepsAndReportsItsDamagedCopy(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: func(config *node.Config) {
		config.FileSystem = smallVolumeFS{vfs.Default, config.DataDirectory}
	}})
	appendToReplicas(t, c, "store", "first", 0, 1, 2)
	directory := c.DataDirectory(2)
	c.Stop(2)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "DAMAGED"), nil, 0o600))
	c.Restart(2)
	require.Never(t, func() bool { return !hasDamagedCopy(directory) }, 5*time.Second, 100*time.Millisecond)
	waitForProblem(c, 0, filepath.Join(directory, "db.damaged"))
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "db.damaged")))
	require.Equal(t, []string{"first"}, readAgreedLog(t, c, "store", 0, 1, 2))
	c.WaitUntilReady()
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
