package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage/kv"
)

// In these tests, the leader of the metadata group loses its disk just after it has committed a change of nodes.

// commitChange returns once leader has applied request. If isCommitHidden, no other node can learn of that until HealLinks.
func (c *testCluster) commitChange(leader *replicationtest.Node, request placement.Request, isCommitHidden bool) {
	manager := getManager(leader)
	version, lastIndex := manager.Map().Version, getMetadataStatus(leader).LastIndex
	manager.Submit(c.requestID, request)
	leader.Wake()
	c.requestID++
	for deadline := c.Elapsed() + time.Second; manager.Map().Version == version; c.Run(50 * time.Microsecond) {
		require.Less(c.t, c.Elapsed(), deadline)
		if isCommitHidden && slices.ContainsFunc(c.listRunningNodes(), func(n *replicationtest.Node) bool {
			return n != leader && getMetadataStatus(n).LastIndex > lastIndex
		}) {
			c.Isolate(leader.ID, true, false)
		}
	}
}

// getMetadataStatus returns a zero status if n has no replica of the metadata group.
func getMetadataStatus(n *replicationtest.Node) replication.GroupStatus {
	for _, status := range n.Host.Status().Groups {
		if status.Group == replication.MetadataGroup {
			return status
		}
	}
	return replication.GroupStatus{}
}

func TestOldDiskGetsTheMapThatOnlyItKnewToBeCommitted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 1})
	c.GetNode(3).Crash(true)
	c.Run(10 * time.Second)
	leader := c.FindLeader(replication.MetadataGroup)
	oldDisk := leader.Engine.Clone()
	c.commitChange(leader, placement.Request{Action: placement.ActionJoin, Node: c.describeNode(c.AddNode().ID)}, true)
	c.StoreWatermarks()
	c.minMapVersion = getManager(leader).Map().Version
	leader.Crash(true)
	leader.Engine = oldDisk
	leader.Start()
	c.minMapVersion = 0
	c.GetNode(3).Start()
	c.HealLinks()
	c.Run(10 * time.Second)
	require.False(t, getManager(leader).HasOutdatedMap())
	// The node that has joined may hold any group until it answers.
	c.startMaps[4] = getManager(leader).Map()
	c.GetNode(4).Start()
	c.waitUntilSettled()
	c.commitEvent()
}

// loseDiskAfterRemoval stops the removed node, wipes the leader and restarts another voter. It returns that voter.
func loseDiskAfterRemoval(t *testing.T, isCommitHidden, hasWatermarks bool) (*testCluster, *replicationtest.Node) {
	c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 1})
	c.drainNodes(4)
	leader := c.FindLeader(replication.MetadataGroup)
	c.commitChange(leader, placement.Request{Action: placement.ActionRemove, Node: placement.Node{ID: 4}}, isCommitHidden)
	if hasWatermarks {
		c.StoreWatermarks()
	}
	c.GetNode(4).Crash(true)
	leader.Crash(true)
	leader.Engine = kv.NewMemory()
	restarted := c.GetNode(leader.ID%3 + 1)
	restarted.Crash(true)
	restarted.Start()
	leader.Start()
	c.HealLinks()
	c.Run(10 * time.Second)
	return c, restarted
}

func TestWatermarkOfAWipedLeaderShowsARemovalToBeCommitted(t *testing.T) {
	t.Parallel()
	c, _ := loseDiskAfterRemoval(t, true, true)
	c.requireLeaders()
}

func TestFollowersLearnOfARemovalNoLaterThanTheRemovedNode(t *testing.T) {
	t.Parallel()
	c, _ := loseDiskAfterRemoval(t, false, false)
	c.requireLeaders()
}

// The running nodes cannot tell this from a node that is down, to which the group has moved.
func TestAssertionEndsTheWaitForANodeWhoseRemovalNoDiskShowsToBeCommitted(t *testing.T) {
	t.Parallel()
	c, restarted := loseDiskAfterRemoval(t, true, false)
	require.Equal(t, []uint64{4}, getMetadataStatus(restarted).AwaitedNodes)
	require.Nil(t, c.assertDisks().Refusal)
	c.requireLeaders()
	require.Equal(t, []uint64{4}, c.getControllerMap().ListRemovedNodes())
}
