package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication"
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

func waitUntilThirdNodeIsExcluded(c *testcluster.Cluster) {
	c.WaitUntil(func(ctx context.Context) error {
		status := c.Node(0).Cluster.DescribeCluster(ctx)
		for _, member := range status.Nodes[:2] {
			if member.Status != nil && slices.ContainsFunc(member.TroubledReplicas, func(replica replication.GroupStatus) bool {
				return replica.Group == 0 && slices.Equal(replica.Voters, []uint64{1, 2})
			}) {
				return nil
			}
		}
		return fmt.Errorf("node 3 is not excluded: %v", status.Problems)
	})
}

func TestNodeWithoutRoomBesideADamagedCopyStoresNoEntriesAndIsExcluded(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: func(config *node.Config) {
		config.FileSystem = smallVolumeFS{vfs.Default, config.DataDirectory}
	}})
	appendToReplicas(t, c, "store", "first", 0, 1, 2)
	damagedCopy := suspendNode(t, c)
	appendToReplicas(t, c, "store", "second", 0, 1)
	waitForProblem(c, 0, damagedCopy)
	waitUntilThirdNodeIsExcluded(c)
	waitForProblem(c, 0, "Node 3 has suspended replication")
	replica, err := c.Node(2).Status.DescribeReplica(t.Context(), "store")
	require.NoError(t, err)
	require.EqualValues(t, 1, replica.HeadSeq)

	require.NoError(t, os.Remove(damagedCopy))
	c.WaitUntilReady()
	require.Equal(t, []string{"first", "second"}, readAgreedLog(t, c, "store", 0, 1, 2))
}

// suspendNode suspends node 3, which requires a smallVolumeFS, and returns the path whose removal ends the suspension.
func suspendNode(t *testing.T, c *testcluster.Cluster) string {
	c.Stop(2)
	damagedCopy := filepath.Join(c.DataDirectory(2), "db.damaged.1")
	require.NoError(t, os.Mkdir(damagedCopy, 0o700))
	c.Restart(2)
	return damagedCopy
}

func TestRestartedNodesResumeAndExcludeASuspendedNode(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: func(config *node.Config) {
		config.FileSystem = smallVolumeFS{vfs.Default, config.DataDirectory}
	}})
	appendToReplicas(t, c, "store", "first", 0, 1, 2)
	c.Stop(2)
	c.Stop(1)
	c.Stop(0)
	damagedCopy := suspendNode(t, c)
	c.Restart(0)
	c.Restart(1)
	waitUntilThirdNodeIsExcluded(c)
	appendToReplicas(t, c, "store", "second", 0, 1)
	replica, err := c.Node(2).Status.DescribeReplica(t.Context(), "store")
	require.NoError(t, err)
	require.EqualValues(t, 1, replica.HeadSeq)

	require.NoError(t, os.Remove(damagedCopy))
	c.WaitUntilReady()
	require.Equal(t, []string{"first", "second"}, readAgreedLog(t, c, "store", 0, 1, 2))
}

func TestAssertionIsRefusedWhileItNeedsASuspendedNode(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: func(config *node.Config) {
		config.FileSystem = smallVolumeFS{vfs.Default, config.DataDirectory}
	}})
	appendToReplicas(t, c, "store", "first", 0, 1, 2)
	damagedCopy := suspendNode(t, c)
	require.ErrorContains(t, c.Node(2).Status.CheckReadiness(t.Context()), "has suspended replication")
	waitUntilThirdNodeIsExcluded(c)
	c.Stop(1)
	waitForProblem(c, 0, "2 groups cannot resume without the nodes [2] while the nodes [3] have suspended replication")
	require.Zero(t, c.Node(0).Cluster.DescribeCluster(t.Context()).ResumableGroupCount)

	require.NoError(t, os.Remove(damagedCopy))
	waitForProblem(c, 0, "2 groups can resume")
}

func TestRebuiltReplicasOfASuspendedNodeAreNotAtRisk(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 4, PartitionCount: 4, Configure: func(config *node.Config) {
		config.FileSystem, config.RebuildDelay = smallVolumeFS{vfs.Default, config.DataDirectory}, time.Second
	}})
	suspendNode(t, c)
	c.WaitUntil(func(ctx context.Context) error {
		status := c.Node(0).Cluster.DescribeCluster(ctx)
		if suspended := status.Nodes[2]; suspended.Status == nil || suspended.AssignedReplicaCount > 0 || len(status.PartitionsAtRisk)+len(status.UnavailablePartitions) > 0 {
			return fmt.Errorf("node 3 has %d assigned replicas, and the partitions %v are at risk: %v", suspended.AssignedReplicaCount, status.PartitionsAtRisk, status.Problems)
		}
		require.NotContains(t, fmt.Sprint(status.Problems), "Node 3 has restarted")
		return nil
	})
}

func requireStoppedPartition(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	require.Never(t, func() bool {
		return len(c.Node(0).Cluster.DescribeCluster(t.Context()).UnavailablePartitions) == 0
	}, 5*time.Second, 100*time.Millisecond)
	waitForProblem(c, 0, "accept-data-loss")
}

func TestNodeInRepairCreatesNoClusterWithWipedPeers(t *testing.T) {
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
			c.Stop(2)
			unmountDisks(t, c, 0, 1)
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
