package placement_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage/kv"
)

// requireSeparateDomains fails if a set of voters of a group that n leads has two nodes of one failure domain.
func (c *testCluster) requireSeparateDomains(n *replicationtest.Node) {
	for _, group := range n.Host.Status().Groups {
		if group.Leader != n.ID {
			continue
		}
		voterSets := group.JointVoters
		if voterSets == nil {
			voterSets = [][]uint64{group.Voters}
		}
		for _, voters := range voterSets {
			domains := map[string]bool{}
			for _, nodeID := range voters {
				domains[c.describeNode(nodeID).FailureDomain] = true
			}
			require.Len(c.t, domains, len(voters), "domains of group %d with voters %v", group.Group, voterSets)
		}
	}
}

func (c *testCluster) requireLeaders() {
	c.t.Helper()
	require.Empty(c.t, slices.DeleteFunc(c.listAllGroups(), func(group uint64) bool { return c.FindLeader(group) != nil }), "groups without a leader")
}

// startDrain returns once nodeID, as a leader, has applied the first membership change of its drain, or is empty.
func (c *testCluster) startDrain(nodeID uint64) {
	c.t.Helper()
	host := c.GetNode(nodeID).Host
	changeCount := host.Counters().MembershipChangeCount
	require.NoError(c.t, c.submit(placement.ActionDrain, nodeID).Err)
	for deadline := c.Elapsed() + time.Minute; host.Counters().MembershipChangeCount == changeCount && len(host.ListGroups()) > 0; c.Run(time.Millisecond) {
		require.Less(c.t, c.Elapsed(), deadline)
	}
}

// drainNode returns once neither the map nor the node's Host has a replica on nodeID.
func (c *testCluster) drainNode(nodeID uint64) {
	c.t.Helper()
	require.NoError(c.t, c.submit(placement.ActionDrain, nodeID).Err)
	c.RunUntil(rebuildDelay/2, func() error {
		result := c.submit(placement.ActionDescribe, 0)
		if result.Err != nil {
			return result.Err
		}
		if status, groups := result.Status.Nodes[nodeID-1], c.GetNode(nodeID).Host.ListGroups(); status.ReplicaCount+len(groups) > 0 || status.MayBeMember {
			return fmt.Errorf("node %d has the groups %v and status %+v", nodeID, groups, status)
		}
		return nil
	})
}

// Nodes 1 and 4 share a domain, and node 2 has no successor.
func TestDrainFinishesDuringAnOutage(t *testing.T) {
	for _, outageDuration := range []time.Duration{5 * time.Second, rebuildDelay - time.Second, 2 * rebuildDelay} {
		t.Run(outageDuration.String(), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 48, domainCount: 3})
			stopWrites := c.StartWrites(50*time.Millisecond, c.groups...)
			c.GetNode(2).Crash(true)
			c.Run(outageDuration)
			c.drainNode(1)
			for _, n := range c.Nodes[2:] {
				n.Crash(true)
				n.Start()
				c.RunUntil(10*time.Second, func() error {
					if unreadyCount := n.Host.CountUnreadyReplicas(); unreadyCount > 0 {
						return fmt.Errorf("node %d has %d unready replicas", n.ID, unreadyCount)
					}
					return nil
				})
			}
			c.GetNode(2).Start()
			c.waitUntilSettled()
			stopWrites()
			c.requirePlacementHolds()
		})
	}
}

func TestExcludedReplicaReturnsAfterBothVotersWereReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 5, partitionCount: 16, domainCount: 3})
	stopWrites := c.StartWrites(50*time.Millisecond, c.groups...)
	c.GetNode(3).Crash(true)
	c.Run(5 * time.Second)
	c.drainNode(1)
	c.drainNode(2)
	for _, n := range c.Nodes[:2] {
		require.NoError(t, c.submit(placement.ActionRemove, n.ID).Err)
		n.Crash(true)
	}
	c.GetNode(3).Start()
	c.waitUntilSettled()
	stopWrites()
	c.requirePlacementHolds()
}

func TestDomainFailureDuringADrainStopsNoGroup(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, seed, clusterSize{nodeCount: 4, partitionCount: 48, domainCount: 3})
			c.waitUntilSettled()
			stopWrites := c.StartWrites(20*time.Millisecond, c.groups...)
			c.startDrain(1)
			c.Run(time.Duration(seed*seed) * time.Millisecond)
			c.GetNode(1).Crash(true)
			c.GetNode(4).Crash(true)
			stopWrites()
			c.Run(5 * time.Second)
			c.requireLeaders()
		})
	}
}

// Nodes with nearly full disks avoid leadership, and a move is their remedy.
func TestLeaderIsDrainedWhileTheOtherVotersAvoidLeadership(t *testing.T) {
	for _, avoidingCount := range []int{3, 4} {
		t.Run(fmt.Sprint("avoiding=", avoidingCount), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 16, domainCount: 3})
			c.waitUntilSettled()
			stopWrites := c.StartWrites(20*time.Millisecond, c.groups...)
			for _, n := range c.Nodes[1:avoidingCount] {
				n.Host.SetAvoidLeadership(true)
				getManager(n).SetProbation(true)
			}
			c.Run(3 * time.Second)
			c.drainNode(1)
			stopWrites()
			c.RunUntil(3*time.Second, func() error { return c.CheckConvergence(c.listAllGroups()...) })
		})
	}
}

func TestLostReplicaWithoutASuccessorDelaysNoOtherRebuild(t *testing.T) {
	t.Parallel()
	c := startClusterWithReplicaCount(t, 1, clusterSize{nodeCount: 6, partitionCount: 128}, 5)
	for _, n := range c.Nodes[4:] {
		n.Crash(true)
	}
	c.Run(2 * rebuildDelay)
	for _, group := range c.listAllGroups() {
		for _, n := range c.Nodes[:4] {
			require.True(t, n.Host.HasReplica(group), "group %d on node %d", group, n.ID)
		}
	}
	require.Zero(t, c.submit(placement.ActionDescribe, 0).Status.MovingGroupCount)
}

func TestNodeRestartsDuringADrainInAnOutage(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, seed, clusterSize{nodeCount: 4, partitionCount: 16, domainCount: 3})
			c.GetNode(2).Crash(true)
			c.Run(10 * time.Second)
			c.startDrain(1)
			c.Run(time.Duration(2*seed) * time.Millisecond)
			restarted := c.GetNode([]uint64{1, 3, 4}[seed%3])
			restarted.Crash(true)
			restarted.Start()
			c.Run(15 * time.Second)
			c.requireLeaders()
			require.Empty(t, c.GetNode(1).Host.ListGroups())
		})
	}
}

// Each seed cuts links during the swaps of a drain, and then rolls back one disk.
func TestSwapOfAnEvenNumberOfVotersSurvivesALostDisk(t *testing.T) {
	for seed := range 8 * *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			replicaCount := 3 + 2*int(seed%2)
			c := startClusterWithReplicaCount(t, seed, clusterSize{nodeCount: replicaCount + 1, partitionCount: 8, domainCount: replicaCount}, replicaCount)
			c.GetNode(2).Crash(true)
			c.Run(10 * time.Second)
			lost := c.drawRunningNode()
			disk := []*kv.Memory{kv.NewMemory(), lost.Engine.Clone()}[c.Random.IntN(2)]
			c.drawRunningNode().SyncDelay += c.DrawDuration(20 * time.Millisecond)
			c.startDrain(1)
			stopWrites := c.StartWrites(5*time.Millisecond, c.groups...)
			for range 3 {
				c.Run(c.DrawDuration(60 * time.Millisecond))
				c.CutLink(c.drawRunningNode().ID, c.drawRunningNode().ID)
			}
			stopWrites()
			stopWrites = c.StartWrites(100*time.Millisecond, c.groups...)
			lost.Crash(true)
			lost.Engine = disk
			lost.Start()
			c.Run(c.DrawDuration(6 * time.Second))
			c.HealLinks()
			c.Run(c.DrawDuration(3 * time.Second))
			c.GetNode(2).Start()
			c.Run(3 * time.Second)
			stopWrites()
			c.waitUntilSettled()
			c.requirePlacementHolds()
		})
	}
}

func TestDrainIsRefusedIfOnlyALostNodeCouldTakeAReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 8})
	c.GetNode(4).Crash(true)
	c.Run(2 * rebuildDelay)
	require.ErrorContains(t, c.submit(placement.ActionDrain, 1).Err, "add a node first")
	c.GetNode(4).Start()
	c.waitUntilSettled()
	c.drainNode(1)
}

// The delay makes leaders report during the joint configuration of a swap.
func TestDrainKeepsTheReplicasOfAnExcludedNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 5, partitionCount: 64})
	c.waitUntilSettled()
	expectedGroups := getManager(c.GetNode(3)).Map().ListGroups(2)
	for _, n := range c.Nodes {
		n.SendDelay = 30 * time.Millisecond
	}
	c.GetNode(2).Crash(true)
	c.Run(5 * time.Second)
	c.drainNode(1)
	require.Equal(t, len(expectedGroups), len(getManager(c.GetNode(3)).Map().ListGroups(2)))
}

func TestBusyPartitionIsCopiedSlowlyUnlessItsNodeMustBeEmptied(t *testing.T) {
	t.Parallel()
	const eventSize, eventCount = 256 << 10, 96
	for _, shouldDrain := range []bool{false, true} {
		c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 2})
		c.PayloadSize = eventSize
		for range eventCount {
			c.Write(0)
			c.Write(1)
			c.Run(10 * time.Millisecond)
		}
		c.PayloadSize = 0
		stopWrites := c.StartWrites(2*time.Millisecond, c.groups...)
		if c.joinNodes(1); shouldDrain {
			require.NoError(t, c.submit(placement.ActionDrain, 1).Err)
		}
		waitForCopiedSize := func(size uint64) time.Duration {
			return c.RunUntil(time.Minute, func() error {
				var copiedSize uint64
				for _, n := range c.Nodes {
					copiedSize += n.Host.Counters().SnapshotByteCount
				}
				if copiedSize < size {
					return fmt.Errorf("copied %d of %d bytes", copiedSize, size)
				}
				return nil
			})
		}
		waitForCopiedSize(eventSize)
		duration := waitForCopiedSize(eventSize * eventCount)
		require.Equal(t, shouldDrain, duration < time.Second, "the copy took %v in simulated time", duration)
		stopWrites()
		c.waitUntilSettled()
		c.requirePlacementHolds()
	}
}
