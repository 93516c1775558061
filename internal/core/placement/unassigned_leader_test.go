package placement_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
)

// cancelMovesAfterPromotion crashes the cluster before the map records the end of a drain's moves.
// Their destinations restart after the cancellation. It returns the drained node, which stays down.
func (c *testCluster) cancelMovesAfterPromotion() (source *replicationtest.Node) {
	metadataNodeIDs := getManager(c.Nodes[0]).Map().Replicas(replication.MetadataGroup)
	otherNodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *replicationtest.Node) bool { return slices.Contains(metadataNodeIDs, n.ID) })
	source = otherNodes[0]
	replicaCount := len(source.Host.ListGroups())
	require.NoError(c.t, c.submit(placement.ActionDrain, source.ID).Err)
	for deadline := c.Elapsed() + time.Minute; len(source.Host.ListGroups()) > replicaCount/2; c.Run(time.Millisecond) {
		require.Less(c.t, c.Elapsed(), deadline)
	}
	for _, n := range c.Nodes {
		n.Crash(true)
	}
	for _, nodeID := range metadataNodeIDs {
		c.GetNode(nodeID).Start()
	}
	// A continued drain would start new moves, which may have the same destinations.
	require.NoError(c.t, c.submit(placement.ActionActivate, source.ID).Err)
	c.Run(15 * time.Second)
	require.Zero(c.t, c.submit(placement.ActionDescribe, 0).Status.MovingGroupCount)
	for _, n := range otherNodes[1:] {
		n.Start()
	}
	return source
}

// transferToUnassignedVoters hands each group that n leads to the destination of its cancelled move, if that votes.
func (c *testCluster) transferToUnassignedVoters(n *replicationtest.Node) {
	for _, leader := range n.Host.ListLeaderReports() {
		for _, nodeID := range leader.Voters {
			if nodeID != n.ID && !getManager(n).Map().IsSettledOn(leader.Group, nodeID) {
				require.NoError(c.t, n.Host.TransferLeadership(leader.Group, nodeID))
			}
		}
	}
	n.Wake()
}

func TestMapListsTheLeaderAfterACancelledMove(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, seed, clusterSize{nodeCount: 7, partitionCount: 64})
			c.waitUntilSettled()
			source := c.cancelMovesAfterPromotion()
			c.Run(5 * time.Second)
			runningNodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *replicationtest.Node) bool { return n == source })
			for _, n := range runningNodes {
				c.transferToUnassignedVoters(n)
			}
			c.Run(4 * time.Second)
			unassignedCount := 0
			for _, group := range c.groups {
				// A joint configuration may need source.
				if leader := c.FindLeader(group); leader != nil && !getManager(leader).Map().IsSettledOn(group, leader.ID) {
					unassignedCount++
					for _, n := range runningNodes {
						require.Contains(t, getManager(n).Map().Replicas(group), leader.ID, "group %d in the map of node %d", group, n.ID)
					}
				}
			}
			require.Positive(t, unassignedCount, "leaders on the destinations of cancelled moves")
			source.Start()
			c.waitUntilSettled()
			c.requirePlacementHolds()
		})
	}
}

func TestDrainFinishesBesideTheVoterOfACancelledMove(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, seed, clusterSize{nodeCount: 7, partitionCount: 64})
			c.waitUntilSettled()
			// It applies from the restart of all nodes, so that no rebuild replaces source.
			c.rebuildDelay = time.Hour
			source := c.cancelMovesAfterPromotion()
			stopWrites := c.StartWrites(200*time.Millisecond, c.groups...)
			c.assertDisks()
			c.requireLeaders()
			c.drainNode(c.listRunningNodes()[seed].ID)
			source.Start()
			stopWrites()
			c.waitUntilSettled()
			c.requirePlacementHolds()
		})
	}
}
