package replication_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

func TestDiskOfAClusterWithTheSameSettingsIsRefused(t *testing.T) {
	for name, isRefilled := range map[string]bool{"original disks": false, "refilled disks": true} {
		t.Run(name, func(t *testing.T) {
			c, _ := startIdleCluster(t, 1, 1)
			refillDisks := func() {
				for _, n := range c.Nodes {
					if waitForConvergence(t, c, 0); isRefilled {
						restartWithDisk(n, kv.NewMemory())
						c.Run(5 * time.Second)
					}
				}
				waitForConvergence(t, c, 0)
			}
			refillDisks()
			predecessorDisks := createSuccessorCluster(c)
			refillDisks()
			requireDiskRefused(t, c, 3, predecessorDisks[2])
		})
	}
}

func createSuccessorCluster(c *replicationtest.Cluster) (predecessorDisks []*kv.Memory) {
	// No envelope of the predecessor may reach the new cluster.
	discardEnvelopes(c)
	predecessorDisks = unmountDisks(c.Nodes...)
	c.ResetHistory(0, 0)
	return predecessorDisks
}

func discardEnvelopes(c *replicationtest.Cluster) {
	for _, n := range c.Nodes {
		c.Isolate(n.ID, true, true)
	}
	c.Run(time.Second)
	c.HealLinks()
}

// requireDiskRefused starts nodeID on disk, and then refills it on an empty one.
func requireDiskRefused(t *testing.T, c *replicationtest.Cluster, nodeID uint64, disk *kv.Memory) {
	waitForConvergence(t, c, 0)
	commitEvents(t, c)
	foreign, other := c.GetNode(nodeID), c.GetNode(nodeID%3+1)
	restartWithDisk(foreign, disk)
	c.Run(30 * time.Second)
	require.Zero(t, getGroupStatus(foreign, 0).Leader)
	require.True(t, foreign.Host.IsForeign(other.ID) && other.Host.IsForeign(foreign.ID))
	commitEvents(t, c)

	restartWithDisk(foreign, kv.NewMemory())
	waitForConvergence(t, c, 0)
}

// deleteNodeRecord gives disk the format of version 0.1.0.
func deleteNodeRecord(t *testing.T, disk *kv.Memory) {
	var batch kv.Batch
	batch.Delete([]byte("Ndisks"))
	require.NoError(t, disk.Write(&batch, true))
	db, err := storage.Open(disk, storage.Options{ChunkSize: 1 << 10})
	require.NoError(t, err)
	state, err := db.LoadGroup(0)
	require.NoError(t, err)
	record := &replicationpb.ReplicaRecord{}
	require.NoError(t, proto.Unmarshal(state.Metadata, record))
	record.IsInitial = false
	metadata, err := proto.Marshal(record)
	require.NoError(t, err)
	require.NoError(t, db.WriteRaft([]storage.RaftUpdate{{Group: 0, Metadata: metadata}}, true))
}

// deleteFounder gives disk the format of version 0.2.0.
func deleteFounder(t *testing.T, disk *kv.Memory) {
	db, err := storage.Open(disk, storage.Options{ChunkSize: 1 << 10})
	require.NoError(t, err)
	data, err := db.ReadNodeValue("disks")
	require.NoError(t, err)
	var record map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(data, &record))
	delete(record, "founder")
	data, err = json.Marshal(record)
	require.NoError(t, err)
	require.NoError(t, db.WriteNodeValue("disks", data))
}

// releasedCluster is a cluster of an earlier version, whose lowest wipedNodeCount nodes lost their disks in turn.
type releasedCluster struct {
	convertDisk    func(*testing.T, *kv.Memory)
	wipedNodeCount int
}

var releasedClusters = map[string]releasedCluster{
	"0.1.0":                   {deleteNodeRecord, 0},
	"0.2.0":                   {deleteFounder, 0},
	"0.2.0 with 1 lost disk":  {deleteFounder, 1},
	"0.2.0 with 2 lost disks": {deleteFounder, 2},
}

// startUpgradedCluster also returns copies of the disks from before the upgrade.
func startUpgradedCluster(t *testing.T, released releasedCluster) (c *replicationtest.Cluster, diskCopies []*kv.Memory) {
	c, _ = startIdleCluster(t, 1, 1)
	for _, n := range c.Nodes[:released.wipedNodeCount] {
		restartWithDisk(n, kv.NewMemory())
		c.Run(5 * time.Second)
		waitForConvergence(t, c, 0)
	}
	discardEnvelopes(c)
	for _, n := range c.Nodes {
		n.Crash(true)
		released.convertDisk(t, n.Engine)
		diskCopies = append(diskCopies, n.Engine.Clone())
	}
	for _, n := range c.Nodes {
		n.Start()
	}
	c.Run(5 * time.Second)
	return c, diskCopies
}

func TestDiskOfAnUpgradedPredecessorIsRefused(t *testing.T) {
	for name, released := range releasedClusters {
		t.Run(name, func(t *testing.T) {
			c, _ := startUpgradedCluster(t, released)
			for index, disk := range createSuccessorCluster(c) {
				requireDiskRefused(t, c, c.Nodes[index].ID, disk)
			}
		})
	}
}

func TestPredecessorDiskWithoutNodeRecordIsRefused(t *testing.T) {
	c, diskCopies := startUpgradedCluster(t, releasedClusters["0.1.0"])
	createSuccessorCluster(c)
	requireDiskRefused(t, c, 1, diskCopies[0])
}

func TestRefilledDiskOfAnUpgradedPredecessorIsRefused(t *testing.T) {
	c, _ := startUpgradedCluster(t, releasedClusters["0.1.0"])
	restartWithDisk(c.GetNode(1), kv.NewMemory())
	c.Run(5 * time.Second)
	requireDiskRefused(t, c, 1, createSuccessorCluster(c)[0])
}

func TestDiskCopyFromBeforeTheUpgradeIsAccepted(t *testing.T) {
	for name, released := range releasedClusters {
		t.Run(name, func(t *testing.T) {
			c, diskCopies := startUpgradedCluster(t, released)
			for index, n := range c.Nodes {
				commitEvents(t, c)
				restartWithDisk(n, diskCopies[index])
				c.Run(5 * time.Second)
				waitForConvergence(t, c, 0)
			}
		})
	}
}

func TestKnownBugDiskOfAPredecessorWithoutOriginalDisksIsRefused(t *testing.T) {
	knownbug.ExpectFailure(t, "K373")
	c, _ := startUpgradedCluster(t, releasedCluster{deleteFounder, 3})
	requireDiskRefused(t, c, 1, createSuccessorCluster(c)[0])
}

func TestInitialNodesCreateNoClusterBesideAJoinedNodeThatKnowsOnlyTheFounder(t *testing.T) {
	c := startCluster(t, 4, 3, 1, replicationtest.Options{})
	waitForConvergence(t, c, 0)
	joined := c.GetNode(4)
	c.GetNode(2).Host.SendControl(joined.ID, []byte("request"))
	c.GetNode(2).Wake()
	c.Run(time.Second)
	for _, n := range c.Nodes[:3] {
		n.Crash(true)
	}
	c.Run(time.Second)
	c.UseDefaultCreationDelay()
	founder := c.GetNode(1)
	restartWithDisk(founder, kv.NewMemory())
	c.Run(100 * time.Millisecond)
	joined.Host.SendControl(founder.ID, []byte("request"))
	joined.Wake()
	c.Run(100 * time.Millisecond)
	unmountDisks(c.Nodes[1:3]...)
	c.Run(30 * time.Second)
	require.True(t, c.FindLeader(0) == nil, "a second cluster has a leader")
}

func TestKnownBugOldDisksOnAMajorityStopTheGroup(t *testing.T) {
	knownbug.ExpectFailure(t, "K11")
	c, _ := startIdleCluster(t, 1, 1)
	leader := c.FindLeader(0)
	follower, lagging := findFollowers(c, leader)
	leaderDisk, followerDisk := leader.Engine.Clone(), follower.Engine.Clone()
	c.Isolate(lagging.ID, true, true)
	commitEvents(t, c)
	follower.Crash(true)
	restartWithDisk(leader, leaderDisk)
	follower.Engine = followerDisk
	follower.Start()
	c.HealLinks()
	c.Run(30 * time.Second)
	require.True(t, c.FindLeader(0) == nil, "a replica without the acknowledged events leads")
}
