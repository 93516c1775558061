package placement_test

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage/kv"
)

var seedCount = flag.Uint64("seeds", 6, "scales the number of seeds of the tests with random faults")

func (c *testCluster) requireBalance(status *placement.ClusterStatus) {
	c.t.Helper()
	low, high := findRange(status, getReplicaCount)
	require.LessOrEqual(c.t, high, low+2+low/8, "replica counts")
	low, high = findRange(status, getLeaderCount)
	require.LessOrEqual(c.t, high, low+3+low/4, "leader counts")
}

func TestGrowLoseAndShrinkUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 64, domainCount: 4})
	c.StartWrites(50*time.Millisecond, 0)
	c.TakeLongestGap(0)
	c.joinNodes(8)
	status, _ := c.waitUntilSettled()
	c.requireBalance(status)
	require.Less(t, c.TakeLongestGap(0), 200*time.Millisecond)

	lost := c.FindLeader(replication.MetadataGroup)
	lost.Crash(false)
	c.Run(rebuildDelay - time.Second)
	require.Equal(t, status.MapVersion, c.submit(placement.ActionDescribe, 0).Status.MapVersion, "nothing moves before the delay")
	status, _ = c.waitUntilSettled()
	require.Zero(t, status.Nodes[lost.ID-1].ReplicaCount)
	require.NoError(t, c.submit(placement.ActionRemove, lost.ID).Err)

	c.TakeLongestGap(0)
	for _, n := range c.Nodes[:8] {
		if n != lost {
			require.NoError(t, c.submit(placement.ActionDrain, n.ID).Err)
		}
	}
	c.waitUntilSettled()
	for _, n := range c.Nodes[:8] {
		if n != lost {
			require.Empty(t, n.Host.ListGroups())
			require.NoError(t, c.submit(placement.ActionRemove, n.ID).Err)
			n.Crash(true)
		}
	}
	status, _ = c.waitUntilSettled()
	c.requireBalance(status)
	require.Less(t, c.TakeLongestGap(0), 200*time.Millisecond)
}

func TestSingleNodeGrowsToFullReplication(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 1, partitionCount: 32, domainCount: 3})
	stopWrites := c.StartWrites(50*time.Millisecond, c.groups...)
	c.joinNodes(2)
	status, _ := c.waitUntilSettled()
	stopWrites()
	c.requireBalance(status)
	c.requirePlacementHolds()
}

func TestDomainsThatNodesReportLaterAreSeparated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 6, partitionCount: 32})
	c.domainCount = 3
	for _, n := range c.Nodes {
		n.Crash(true)
		n.Start()
	}
	status, _ := c.waitUntilSettled()
	c.requireBalance(status)
	c.requirePlacementHolds()
}

func TestStoresWorkWhileMetadataGroupIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 9, partitionCount: 16})
	m := getManager(c.Nodes[0]).Map()
	for _, nodeID := range m.Replicas(replication.MetadataGroup)[:2] {
		c.GetNode(nodeID).Crash(true)
	}
	require.ErrorIs(t, c.submit(placement.ActionDescribe, 0).Err, placement.ErrUnavailable)
	c.StartWrites(10*time.Millisecond, c.groups...)
	c.Run(3 * time.Second)
	for _, group := range c.groups {
		runningCount := 0
		for _, nodeID := range m.Replicas(group) {
			if c.GetNode(nodeID).Host != nil {
				runningCount++
			}
		}
		require.Equal(t, runningCount >= 2, c.CountCommits(group) > 0, "group %d", group)
	}
}

func TestLeadersReturnAfterRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 128})
	c.Nodes[0].Crash(true)
	c.Run(5 * time.Second)
	c.Nodes[0].Start()
	status, _ := c.waitUntilSettled()
	c.requireBalance(status)
	require.EqualValues(t, 1, status.MapVersion)
}

func TestRemovedNodeLeavesGroupsWithoutSuccessor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 8})
	c.Nodes[2].Crash(false)
	c.Run(10 * time.Second)
	require.NoError(t, c.submit(placement.ActionRemove, 3).Err)
	c.Run(10 * time.Second)
	c.Nodes[0].Crash(true)
	c.Nodes[0].Start()
	c.Run(10 * time.Second)
	c.requirePlacementHolds()
	c.joinNodes(1)
	c.waitUntilSettled()
	c.requirePlacementHolds()
}

// For a moment after two failures, the last report of a group on both nodes still shows a leader.
func TestNodeThatAMajorityNeedsIsNeverRemoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 5, partitionCount: 1})
	c.waitUntilSettled()
	current := getManager(c.Nodes[0]).Map()
	failedIDs := slices.DeleteFunc(slices.Clone(current.Replicas(0)), func(id uint64) bool {
		return slices.Contains(current.Replicas(replication.MetadataGroup), id)
	})
	require.Len(t, failedIDs, 2)
	for _, id := range failedIDs {
		c.GetNode(id).Crash(false)
		c.Run(1500 * time.Millisecond)
	}
	for range 80 {
		require.ErrorIs(t, c.submit(placement.ActionRemove, failedIDs[0]).Err, placement.ErrInvalid)
		c.Run(100 * time.Millisecond)
	}
}

func TestRefusedRequests(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 4})
	join := func(nodeID uint64, address string) placement.Result {
		return c.submitAll(placement.Request{Action: placement.ActionJoin, Node: placement.Node{ID: nodeID, PeerAddress: address}})[0]
	}
	requireRefusal := func(result placement.Result, expected string) {
		require.ErrorIs(t, result.Err, placement.ErrInvalid)
		require.ErrorContains(t, result.Err, expected)
	}
	requireRefusal(c.submit(placement.ActionDrain, 1), "2 active nodes in 2 failure domains would remain for 3 replicas")
	requireRefusal(c.submit(placement.ActionRemove, 1), "drain it first")
	requireRefusal(c.submit(placement.ActionDrain, 9), "no such node")
	requireRefusal(c.submit("restart", 1), "unknown action")
	requireRefusal(join(0, ""), "peer address is empty")
	requireRefusal(join(2, "other.test:7001"), "node 2 is registered at node2.test:7001")
	requireRefusal(join(replication.MaxNodeID+1, "other.test:7001"), "above the maximum")
	require.EqualValues(t, 2, join(0, "node2.test:7001").NodeID)
	c.AddNode()
	require.EqualValues(t, 4, join(0, "other.test:7001").NodeID)
	require.NoError(t, c.submit(placement.ActionRemove, 4).Err)
	requireRefusal(join(4, "other.test:7001"), "never used again")
}

func TestMembershipChangesUnderFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, seed, clusterSize{nodeCount: 3 + int(seed%3), partitionCount: 8, domainCount: 3 * int(seed%2)})
			backups := map[uint64][]*kv.Memory{}
			for round := range 3 {
				stopWrites := c.StartWrites(50*time.Millisecond, c.groups...)
				c.joinNodes(1)
				if result := c.submit(placement.ActionDrain, uint64(round+1)); result.Err != nil {
					require.ErrorContains(t, result.Err, "add a node first")
				}
				c.Run(c.DrawDuration(3 * time.Second))
				c.InjectFaults(20*time.Second, backups)
				stopWrites()
				c.waitUntilSettled()
				c.requirePlacementHolds()
			}
		})
	}
}

func TestWipedNodeThatKnowsOnlyRemovedNodesIsFound(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 2})
	c.joinNodes(3)
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		require.NoError(t, c.submit(placement.ActionDrain, nodeID).Err)
	}
	c.waitUntilSettled()
	for nodeID := uint64(2); nodeID <= 3; nodeID++ {
		require.NoError(t, c.submit(placement.ActionRemove, nodeID).Err)
		c.GetNode(nodeID).Crash(true)
	}
	wiped := c.GetNode(1)
	wiped.Crash(true)
	c.Run(30 * time.Second)
	wiped.Engine = kv.NewMemory()
	wiped.Start()
	c.Run(20 * time.Second)
	require.Equal(t, getManager(c.GetNode(4)).Map().Version, getManager(wiped).Map().Version)
}

// After an exclusion, one other node is all that an old disk asks. That node's tombstone may be gone.
func TestOldDiskDoesNotReviveAGroupBesideAWipedFormerVoter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 1})
	c.joinNodes(4)
	c.StartWrites(100*time.Millisecond, 0)
	drainNodes := func(nodeIDs ...uint64) []uint64 {
		for _, nodeID := range nodeIDs {
			require.NoError(t, c.submit(placement.ActionDrain, nodeID).Err)
		}
		c.waitUntilSettled()
		return getManager(c.FindLeader(0)).Map().Replicas(0)
	}
	voters := drainNodes(1, 2, 3)
	rolledBack, wiped, excluded := c.GetNode(voters[0]), c.GetNode(voters[1]), c.GetNode(voters[2])
	excluded.Crash(true)
	c.Run(5 * time.Second)
	backup := rolledBack.Engine.Clone()
	for nodeID := range uint64(3) {
		require.NoError(t, c.submit(placement.ActionActivate, nodeID+1).Err)
	}
	drainNodes(voters...)
	wiped.Crash(true)
	wiped.Engine = kv.NewMemory()
	wiped.Start()
	c.Run(time.Minute)
	rolledBack.Crash(true)
	rolledBack.Engine = backup
	rolledBack.Start()
	c.Run(10 * time.Second)
	require.NotContains(t, rolledBack.Host.ListGroups(), uint64(0))
	require.Zero(t, rolledBack.Host.Counters().ElectionCount)
}

func TestOneOfTwoVotersIsNotRemovedWhileOnlyTheControllerMissesIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 6, partitionCount: 1})
	voters := getManager(c.GetNode(1)).Map().Replicas(0)
	followers := slices.DeleteFunc(slices.Clone(voters), func(nodeID uint64) bool { return nodeID == c.FindLeader(0).ID })
	c.GetNode(followers[0]).Crash(true)
	c.CutLink(followers[1], c.FindLeader(replication.MetadataGroup).ID)
	c.Run(10 * time.Second)
	getManager(c.FindLeader(0)).Submit(0, placement.Request{Action: placement.ActionRemove, Node: placement.Node{ID: followers[1]}})
	c.Run(2 * time.Second)
	require.ErrorContains(t, c.results[0].Err, "still counts on it")
}

func TestCancelledRequestIsNotRepeated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 1})
	c.Run(3 * time.Second)
	sender := c.GetNode(c.FindLeader(replication.MetadataGroup).ID%4 + 1)
	c.Isolate(sender.ID, true, true)
	getManager(sender).Submit(0, placement.Request{Action: placement.ActionDrain, Node: placement.Node{ID: 4}})
	c.Run(time.Second)
	getManager(sender).Cancel(0)
	c.HealLinks()
	c.Run(15 * time.Second)
	target, _ := getManager(sender).Map().FindNode(4)
	require.Equal(t, placement.NodeActive, target.State)
	require.ErrorIs(t, c.results[0].Err, placement.ErrUnavailable)
}

func TestRequestWithoutABaseVersionPassesAnOutdatedMap(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 8, partitionCount: 1})
	for range 10 {
		require.NoError(t, c.submit(placement.ActionDrain, 4).Err)
		require.NoError(t, c.submit(placement.ActionActivate, 4).Err)
	}
	result := c.submitAll(placement.Request{Action: placement.ActionDrain, Node: placement.Node{ID: 4}, BaseVersion: 1})[0]
	require.ErrorIs(t, result.Err, placement.ErrStateChanged)
}

func TestLateCopyOfARequestReversesNoLaterOne(t *testing.T) {
	t.Parallel()
	for _, laterActions := range [][]placement.Action{{placement.ActionDrain, placement.ActionActivate}, {placement.ActionActivate}} {
		c := startCluster(t, 1, clusterSize{nodeCount: 5, partitionCount: 1})
		c.Run(3 * time.Second)
		controller := c.FindLeader(replication.MetadataGroup)
		sender := c.GetNode(controller.ID%5 + 1)
		var delayed []replication.Control
		c.editOutput = func(_ uint64, output *replication.Output) {
			output.Controls = slices.DeleteFunc(output.Controls, func(control replication.Control) bool {
				isDrain := bytes.Contains(control.Data, []byte(`"action":"drain"`))
				if isDrain {
					delayed = append(delayed, control)
				}
				return isDrain
			})
		}
		const requestID = 1000
		getManager(sender).Submit(requestID, placement.Request{Action: placement.ActionDrain, Node: placement.Node{ID: sender.ID}})
		c.Run(time.Second)
		getManager(sender).Cancel(requestID)
		c.Run(time.Second)
		require.NotEmpty(t, delayed)
		c.editOutput = nil
		for _, action := range laterActions {
			require.NoError(t, c.submit(action, sender.ID).Err)
		}
		c.editOutput = func(nodeID uint64, output *replication.Output) {
			if c.GetNode(nodeID).Host.Leadership(replication.MetadataGroup).IsReady {
				output.Controls, delayed = append(output.Controls, delayed...), nil
			}
		}
		c.Run(5 * time.Second)
		require.Empty(t, delayed)
		target, _ := getManager(controller).Map().FindNode(sender.ID)
		require.Equal(t, placement.NodeActive, target.State, laterActions)
	}
}

func (c *testCluster) buildConditionalRequest(action placement.Action, nodeID uint64) placement.Request {
	return placement.Request{Action: action, Node: placement.Node{ID: nodeID}, BaseVersion: c.submit(placement.ActionDescribe, 0).Status.MapVersion}
}

func TestLateCopyOfARefusedRequestIsRefused(t *testing.T) {
	t.Parallel()
	for _, action := range []placement.Action{placement.ActionDrain, placement.ActionRemove} {
		c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 1})
		c.waitUntilSettled()
		request := c.buildConditionalRequest(action, 3)
		require.ErrorIs(t, c.submitAll(request)[0].Err, placement.ErrInvalid, action)
		c.joinNodes(1)
		c.waitUntilSettled()
		c.GetNode(3).Crash(true)
		c.Run(30 * time.Second)
		require.ErrorIs(t, c.submitAll(request)[0].Err, placement.ErrStateChanged, action)
		require.NoError(t, c.submit(action, 3).Err, action)
	}
}

func TestRepeatedJoinRefusesALateRemoval(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 1})
	join := placement.Request{Action: placement.ActionJoin, Node: c.describeNode(4)}
	require.NoError(t, c.submitAll(join)[0].Err)
	removal := c.buildConditionalRequest(placement.ActionRemove, 4)
	require.NoError(t, c.submitAll(join)[0].Err)
	require.ErrorIs(t, c.submitAll(removal)[0].Err, placement.ErrStateChanged)
}

func TestRepeatedDrainKeepsANodeDrained(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 8})
	require.NoError(t, c.submit(placement.ActionDrain, 4).Err)
	c.waitUntilSettled()
	drainNode := func() placement.NodeStatus {
		require.NoError(t, c.submit(placement.ActionDrain, 4).Err)
		return c.submit(placement.ActionDescribe, 0).Status.Nodes[3]
	}
	for range 10 {
		require.False(t, drainNode().MayBeMember)
	}
	require.NoError(t, c.submit(placement.ActionActivate, 4).Err)
	require.True(t, drainNode().MayBeMember, "a new drain waits for new reports")
}
