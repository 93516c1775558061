package placement_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage/kv"
)

// drainGroup drains nodeIDs, which may be unreachable, and waits until group has no replica on them.
func (c *testCluster) drainGroup(group uint64, nodeIDs []uint64) {
	for _, nodeID := range nodeIDs {
		c.RunUntil(5*time.Minute, func() error { return c.submit(placement.ActionDrain, nodeID).Err })
	}
	c.Run(rebuildDelay + time.Minute)
	for _, report := range c.FindLeader(group).Host.ListLeaderReports() {
		for _, nodeID := range nodeIDs {
			require.False(c.t, report.Group == group && slices.Contains(slices.Concat(report.Voters, report.Learners), nodeID), "node %d is a member", nodeID)
		}
	}
}

func TestOldDisksBesideWipedVotersAndVotersThatMissedTheirRemovalReviveNothing(t *testing.T) {
	for _, group := range []uint64{0, replication.MetadataGroup} {
		// Each letter is a voter: down, isolated, old disk or wiped.
		for _, roles := range []string{"dow", "iow", "ddoww", "iioww", "dioow"} {
			for _, hasWatermarks := range []bool{false, true} {
				t.Run(fmt.Sprintf("group=%d,roles=%s,watermarks=%t", group, roles, hasWatermarks), func(t *testing.T) {
					checkFormerVoters(t, group, roles, hasWatermarks)
				})
			}
		}
	}
}

func checkFormerVoters(t *testing.T, group uint64, roles string, hasWatermarks bool) {
	c := startClusterWithReplicaCount(t, 1, clusterSize{nodeCount: 2 * len(roles), partitionCount: 1}, len(roles))
	c.commitEvent()
	voters := slices.Clone(c.getControllerMap().Replicas(group))
	require.Len(t, voters, len(roles))
	disks := map[uint64]*kv.Memory{}
	for index, nodeID := range voters {
		switch n := c.GetNode(nodeID); roles[index] {
		case 'd':
			n.Crash(true)
			disks[nodeID] = n.Engine.Clone()
		case 'i':
			c.Isolate(nodeID, true, true)
		case 'o':
			disks[nodeID] = n.Engine.Clone()
		case 'w':
			disks[nodeID] = kv.NewMemory()
		}
	}
	c.drainGroup(group, voters)
	if hasWatermarks {
		c.StoreWatermarks()
	}
	for _, n := range c.Nodes {
		if n.Host != nil && (disks[n.ID] != nil || !slices.Contains(voters, n.ID)) {
			n.Crash(true)
		}
	}
	c.HealLinks()
	for _, nodeID := range voters {
		if n := c.GetNode(nodeID); n.Host == nil {
			n.Engine = disks[nodeID]
			n.Start()
		}
	}
	c.Run(20 * time.Second)
	require.True(t, c.FindLeader(group) == nil, "an outdated replica leads")
	for _, n := range c.Nodes {
		if n.Host == nil {
			n.Start()
		}
	}
	c.waitUntilSettled()
	c.commitEvent()
}

func TestThreeVotersAwaitOtherNodesOnlyBesideAWipedVoter(t *testing.T) {
	for _, loss := range []string{"none", "disk"} {
		t.Run(loss, func(t *testing.T) {
			c := startCluster(t, 1, clusterSize{nodeCount: 5, partitionCount: 1})
			c.commitEvent()
			c.StoreWatermarks()
			voters := slices.Clone(c.getControllerMap().Replicas(0))
			for _, n := range c.Nodes {
				n.Crash(true)
			}
			if loss != "none" {
				c.GetNode(voters[0]).Engine = kv.NewMemory()
			}
			for _, nodeID := range voters {
				c.GetNode(nodeID).Start()
			}
			c.Run(10 * time.Second)
			if loss == "disk" {
				for _, nodeID := range voters[1:] {
					n := c.GetNode(nodeID)
					status := n.Host.Status().Groups[0]
					require.Len(t, status.AwaitedNodes, 2)
					require.True(t, status.CanAssert)
					getManager(n).AssertDiskIsCurrent(true)
					n.Wake()
				}
				c.Run(10 * time.Second)
			}
			c.commitEvent()
		})
	}
}
