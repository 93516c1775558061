package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage/kv"
)

func (c *testCluster) commitEvent() {
	c.t.Helper()
	commitCount := c.CountCommits(0)
	c.Write(0)
	c.Run(time.Second)
	require.Equal(c.t, commitCount+1, c.CountCommits(0))
}

func (c *testCluster) drainNodes(nodeIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		require.NoError(c.t, c.submit(placement.ActionDrain, nodeID).Err)
	}
	c.waitUntilSettled()
}

// requireNoRevival starts only the nodes of disks, on those disks, and then the others.
func (c *testCluster) requireNoRevival(disks map[uint64]*kv.Memory) {
	c.t.Helper()
	c.commitEvent()
	var stopped []*replicationtest.Node
	for _, n := range c.Nodes {
		if n.Crash(true); disks[n.ID] == nil {
			stopped = append(stopped, n)
		} else {
			n.Engine = disks[n.ID]
			n.Start()
		}
	}
	c.Run(time.Minute)
	require.True(c.t, c.FindLeader(0) == nil, "an outdated replica leads")
	for _, n := range stopped {
		n.Start()
	}
	c.waitUntilSettled()
	c.commitEvent()
}

func TestOldDiskOfASoleVoterWaitsForTheNodesInItsMap(t *testing.T) {
	c := startCluster(t, 1, clusterSize{nodeCount: 1, partitionCount: 1})
	// A node that does not run gets no replica.
	joined := c.AddNode()
	result := c.submitAll(placement.Request{Action: placement.ActionJoin, Node: c.describeNode(joined.ID)})[0]
	require.NoError(t, result.Err)
	c.Run(time.Second)
	oldDisk := c.GetNode(1).Engine.Clone()
	c.startMaps[joined.ID] = result.Map
	joined.Start()
	c.joinNodes(1)
	c.waitUntilSettled()
	c.requireNoRevival(map[uint64]*kv.Memory{1: oldDisk})
}

func TestOldDiskOfADrainedSoleVoterRevivesNothing(t *testing.T) {
	c := startClusterWithReplicaCount(t, 1, clusterSize{nodeCount: 3, partitionCount: 1}, 1)
	c.commitEvent()
	drained := c.FindLeader(0)
	oldDisk := drained.Engine.Clone()
	c.drainNodes(drained.ID)
	c.requireNoRevival(map[uint64]*kv.Memory{drained.ID: oldDisk})
}

// moveAwayFromTwoVoters drains the voters of partition 0 after addNodes. It returns an earlier
// copy of the first voter's disk, and an empty disk for the second.
func (c *testCluster) moveAwayFromTwoVoters(addNodes func()) map[uint64]*kv.Memory {
	c.commitEvent()
	voters := slices.Clone(getManager(c.GetNode(1)).Map().Replicas(0))
	disks := map[uint64]*kv.Memory{voters[0]: c.GetNode(voters[0]).Engine.Clone(), voters[1]: kv.NewMemory()}
	addNodes()
	c.drainNodes(voters...)
	return disks
}

func TestOldDiskBesideAWipedFormerVoterRevivesNothing(t *testing.T) {
	c := startClusterWithReplicaCount(t, 1, clusterSize{nodeCount: 4, partitionCount: 1}, 2)
	c.requireNoRevival(c.moveAwayFromTwoVoters(func() {}))
}

func TestWatermarksOfAWipedFormerVoterConfirmNoOldDisk(t *testing.T) {
	c := startClusterWithReplicaCount(t, 1, clusterSize{nodeCount: 4, partitionCount: 1}, 2)
	disks := c.moveAwayFromTwoVoters(c.StoreWatermarks)
	c.StoreWatermarks()
	c.requireNoRevival(disks)
}

func TestLastOfTwoReplicasRefillsTheOtherOnlyAfterAnAssertion(t *testing.T) {
	c := startClusterWithReplicaCount(t, 1, clusterSize{nodeCount: 5, partitionCount: 1}, 2)
	c.commitEvent()
	c.StoreWatermarks()
	voters := slices.Clone(c.getControllerMap().Replicas(0))
	for _, n := range c.Nodes {
		n.Crash(true)
	}
	c.GetNode(voters[0]).Engine = kv.NewMemory()
	for _, nodeID := range voters {
		c.GetNode(nodeID).Start()
	}
	c.Run(10 * time.Second)
	require.True(t, c.FindLeader(0) == nil, "one of two disks is no majority")
	c.assertDisks()
	c.commitEvent()
}

func TestOldDiskThatIsKnownToLackNodesRevivesNothing(t *testing.T) {
	c := startClusterWithReplicaCount(t, 1, clusterSize{nodeCount: 2, partitionCount: 1}, 2)
	disks := c.moveAwayFromTwoVoters(func() { c.joinNodes(2) })
	c.minMapVersion = getManager(c.GetNode(1)).Map().Version
	c.requireNoRevival(disks)
}

func TestOldDisksOfAllVotersThatAreKnownToLackNodesReviveNothing(t *testing.T) {
	c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 1})
	c.commitEvent()
	disks := map[uint64]*kv.Memory{}
	for _, n := range c.Nodes {
		disks[n.ID] = n.Engine.Clone()
	}
	c.joinNodes(3)
	c.minMapVersion = getManager(c.GetNode(6)).Map().Version
	c.drainNodes(1, 2, 3)
	c.requireNoRevival(disks)
}

func TestOldDiskWithoutAPeerFileBesideAWipedFormerVoterRevivesNothing(t *testing.T) {
	c := startClusterWithReplicaCount(t, 1, clusterSize{nodeCount: 2, partitionCount: 1}, 2)
	c.requireNoRevival(c.moveAwayFromTwoVoters(func() { c.joinNodes(2) }))
}

func TestRemovedInitialNodesOnEmptyDisksLearnOfTheirRemoval(t *testing.T) {
	c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 1})
	c.commitEvent()
	c.joinNodes(3)
	c.drainNodes(1, 2, 3)
	for _, n := range c.Nodes[:3] {
		require.NoError(t, c.submit(placement.ActionRemove, n.ID).Err)
		n.Crash(true)
	}
	c.Run(time.Minute)
	for _, n := range c.Nodes[:3] {
		n.Engine = kv.NewMemory()
		n.Start()
	}
	c.Run(10 * time.Second)
	for _, n := range c.Nodes[:3] {
		require.Zero(t, n.Host.Counters().ElectionCount, "node %d", n.ID)
		require.Contains(t, getManager(n).Map().ListRemovedNodes(), n.ID)
	}
}

func TestNodeThatCountsAsDrainedCanBeRemoved(t *testing.T) {
	for seed := range uint64(40) {
		c := startCluster(t, seed, clusterSize{nodeCount: 3, partitionCount: 16})
		c.joinNodes(1)
		describeJoinedNode := func() placement.NodeStatus { return c.submit(placement.ActionDescribe, 0).Status.Nodes[3] }
		for describeJoinedNode().ReplicaCount == 0 {
			c.Run(20 * time.Millisecond)
		}
		// The drain cancels the moves at a different stage in each seed.
		c.Run(time.Duration(seed) * 40 * time.Millisecond)
		require.NoError(t, c.submit(placement.ActionDrain, 4).Err)
		for status := describeJoinedNode(); status.ReplicaCount > 0 || status.MayBeMember; status = describeJoinedNode() {
			require.Less(t, c.Elapsed(), 5*time.Minute, "seed %d", seed)
			c.Run(20 * time.Millisecond)
		}
		require.NoError(t, c.submit(placement.ActionRemove, 4).Err, "seed %d", seed)
	}
}

// The target of the first move may fail, and then cannot tell a copy from that time that the groups have spread to later nodes.
func TestSingleNodeAwaitsItsSeedsUntilAnotherHoldsAGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 1, partitionCount: 2})
	first := c.GetNode(1)
	c.hasSeeds = true
	restartAndAwaitSeeds := func() bool {
		first.Crash(false)
		first.Start()
		c.Run(time.Minute)
		return getManager(first).AwaitsSeeds()
	}
	require.True(t, restartAndAwaitSeeds())
	require.Positive(t, getManager(first).AssertDiskIsCurrent(true))
	require.False(t, getManager(first).AwaitsSeeds())

	c.joinNodes(2)
	for !slices.ContainsFunc(c.listAllGroups(), func(group uint64) bool { return getManager(first).Map().IsMovingTo(group, 2) }) {
		require.Less(t, c.Elapsed(), time.Hour)
		c.Run(100 * time.Microsecond)
	}
	c.GetNode(2).Crash(true)
	c.GetNode(3).Crash(true)
	c.Run(time.Second)
	require.True(t, restartAndAwaitSeeds())
	c.GetNode(2).Start()
	c.GetNode(3).Start()
	c.Run(time.Minute)
	require.Positive(t, getManager(first).AssertDiskIsCurrent(true))
	c.waitUntilSettled()
	require.Equal(t, []uint64{1, 2, 3}, getManager(first).Map().Replicas(0))
	require.False(t, restartAndAwaitSeeds())
}
