package placement_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestGoneReplicasThatReturnTogetherDoNotResumeTheirHistory(t *testing.T) {
	c := startCluster(t, 1, clusterSize{nodeCount: 7, partitionCount: 1})
	stopWrites := c.StartWrites(10*time.Millisecond, 0)
	c.Run(time.Second)
	stopWrites()
	c.Run(time.Second)
	initial := c.getControllerMap()
	goneNodes, survey := initial.Replicas(0), outage.NewSurvey(initial)
	for _, nodeID := range goneNodes {
		// Otherwise it applies the lost events again when it returns, which the checks would report.
		require.NoError(t, c.GetNode(nodeID).DB.Sync())
		c.GetNode(nodeID).Crash(true)
	}
	c.Run(5 * time.Second)
	for _, n := range c.Nodes {
		if n.Host != nil {
			survey.AddReport(n.ID, n.Host.Status().Groups)
			// Without a wait for their maps, the gone nodes would elect a leader first.
			n.SendDelay = 300 * time.Millisecond
		}
	}
	c.ResetHistory(0, 0)
	_, orders := survey.FindLosses(goneNodes)
	for _, order := range orders {
		_, err := order.Execute(c.GetNode(order.NodeID).Host, getManager(c.GetNode(order.NodeID)))
		require.NoError(t, err)
		c.GetNode(order.NodeID).Wake()
	}
	c.Run(20 * time.Second)
	require.EqualValues(t, replication.ResetGap, c.getControllerMap().GetEpochStart(0))
	require.False(t, slices.ContainsFunc(c.getControllerMap().Replicas(0), func(nodeID uint64) bool { return slices.Contains(goneNodes, nodeID) }))

	for _, nodeID := range goneNodes {
		c.GetNode(nodeID).Start()
	}
	for range 500 {
		c.Run(10 * time.Millisecond)
		for _, nodeID := range goneNodes {
			require.False(t, c.GetNode(nodeID).Host.Leadership(0).IsReady, "node %d", nodeID)
		}
	}
	c.RunUntil(time.Minute, func() error { return c.CheckConvergence(c.listAllGroups()...) })
}

// acceptLoss stops goneNodes for good, and executes lineal admin accept-data-loss.
func (c *testCluster) acceptLoss(goneNodes ...uint64) {
	for _, nodeID := range goneNodes {
		c.GetNode(nodeID).Crash(true)
	}
	c.Run(5 * time.Second)
	survey := outage.NewSurvey(getManager(c.drawRunningNode()).Map())
	for _, n := range c.Nodes {
		if n.Host != nil {
			survey.AddReport(n.ID, n.Host.Status().Groups)
		}
	}
	_, orders := survey.FindLosses(goneNodes)
	require.NotEmpty(c.t, orders)
	for _, order := range orders {
		_, err := order.Execute(c.GetNode(order.NodeID).Host, getManager(c.GetNode(order.NodeID)))
		require.NoError(c.t, err)
		c.GetNode(order.NodeID).Wake()
	}
}

func TestOldDiskOfAResetSoleVoterRevivesNothing(t *testing.T) {
	c := startClusterWithReplicaCount(t, 1, clusterSize{nodeCount: 4, partitionCount: 1}, 1)
	goneID := c.FindLeader(0).ID
	c.acceptLoss(goneID)
	c.Run(20 * time.Second)
	require.NoError(t, c.submit(placement.ActionRemove, goneID).Err)
	c.commitEvent()
	drained := c.FindLeader(0)
	oldDisk := drained.Engine.Clone()
	require.NoError(t, c.submit(placement.ActionDrain, drained.ID).Err)
	c.Run(20 * time.Second)
	require.NotEqual(t, drained.ID, c.FindLeader(0).ID)
	c.Isolate(drained.ID, true, true)
	drained.Crash(true)
	drained.Engine = oldDisk
	drained.Start()
	c.Run(time.Minute)
	require.Zero(t, drained.Host.Counters().ElectionCount)
}

func TestSoleSurvivorRestartsWithoutTheGoneNodes(t *testing.T) {
	c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 1})
	c.acceptLoss(2, 3)
	c.Run(5 * time.Second)
	c.GetNode(1).Crash(true)
	c.GetNode(1).Start()
	c.Run(5 * time.Second)
	c.commitEvent()
}

// restoreSoleSurvivor gives up nodes 2 and 3, adds nodes 4 and 5, and restarts node 1 on a copy from in between.
func restoreSoleSurvivor(t *testing.T, hasWatermarks bool) (c *testCluster, survivor *replicationtest.Node) {
	c = startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 1})
	survivor = c.GetNode(1)
	c.acceptLoss(2, 3)
	c.Run(20 * time.Second)
	oldDisk := survivor.Engine.Clone()
	c.joinNodes(2)
	c.Run(time.Minute)
	c.commitEvent()
	if hasWatermarks {
		c.StoreWatermarks()
	}
	survivor.Crash(true)
	survivor.Engine = oldDisk
	survivor.Start()
	return c, survivor
}

func TestWatermarksExposeTheOldDiskOfASoleSurvivor(t *testing.T) {
	c, survivor := restoreSoleSurvivor(t, true)
	c.Isolate(survivor.ID, true, true)
	c.Run(10 * time.Second)
	require.Zero(t, survivor.Host.Counters().ElectionCount)
	c.HealLinks()
	c.RunUntil(time.Minute, func() error { return c.CheckConvergence(0) })
}

// Nothing tells the survivor from one that is still alone, so it starts a second history, of any length and term.
func TestSecondHistoryOfASoleSurvivorReplacesNoCommittedEvent(t *testing.T) {
	for variant := range 12 {
		t.Run(fmt.Sprint("variant=", variant), func(t *testing.T) {
			t.Parallel()
			c, survivor := restoreSoleSurvivor(t, false)
			c.Isolate(survivor.ID, true, true)
			c.IgnoresHistory = true
			c.Run(10 * time.Second)
			for range variant % 4 {
				survivor.Crash(true)
				survivor.Start()
				c.Run(5 * time.Second)
			}
			for range []int{1, 8, 200}[variant/4] {
				survivor.Write(0)
				c.Run(10 * time.Millisecond)
			}
			c.Run(time.Minute)
			nodes, heads := []*replicationtest.Node{survivor, c.GetNode(4), c.GetNode(5)}, map[uint64]eventlog.Cursor{}
			for _, n := range nodes {
				heads[n.ID] = n.ReadHead(0)
			}
			c.HealLinks()
			c.Run(10 * time.Minute)
			var conflictCount uint64
			for _, n := range nodes {
				require.Equal(t, heads[n.ID], n.ReadHead(0), "node %d", n.ID)
				conflictCount += n.Host.Counters().ConflictCount
			}
			require.NotZero(t, conflictCount)
		})
	}
}

func TestOldDiskOfASoleSurvivorListensForNodesThatJoinedLater(t *testing.T) {
	c, survivor := restoreSoleSurvivor(t, false)
	c.GetNode(4).SendDelay, c.GetNode(5).SendDelay = 200*time.Millisecond, 200*time.Millisecond
	for range 50 {
		c.Run(10 * time.Millisecond)
		require.Zero(t, survivor.Host.Counters().ElectionCount)
	}
	c.Run(10 * time.Second)
	c.commitEvent()
}

func TestResetContinuesAfterARestartAlthoughTheMapListsGoneNodes(t *testing.T) {
	c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 1})
	replicas := c.getControllerMap().Replicas(0)
	source := c.GetNode(replicas[0])
	c.acceptLoss(replicas[1:]...)
	c.Isolate(source.ID, true, true)
	c.Run(time.Second)
	source.Crash(true)
	source.Start()
	c.HealLinks()
	c.Run(10 * time.Second)
	c.commitEvent()
}
