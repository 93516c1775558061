package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage/kv"
)

// In the third case, only the tick that the other voter has stored shows that the disk is old.
func TestLostVoterOfTwoWaitsForTheExcludedNode(t *testing.T) {
	for _, name := range []string{"empty disk", "old disk", "old disk without watermarks"} {
		t.Run(name, func(t *testing.T) {
			c := excludeThirdNode(t, 1)
			disk := c.GetNode(1).Engine.Clone()
			commitEvents(t, c)
			c.Run(time.Second)
			switch name {
			case "empty disk":
				disk = kv.NewMemory()
			case "old disk":
				c.StoreWatermarks()
			}
			restartNode(c.GetNode(2))
			restartWithDisk(c.GetNode(1), disk)
			requireNoRevival(t, c)
			waitForConvergence(t, c, 0)
		})
	}
}

// Release 0.3.0 stored the watermarks of two voters without a term.
func TestWatermarkWithoutATermProvesNoCommit(t *testing.T) {
	c := excludeThirdNode(t, 1)
	commitEvents(t, c)
	c.StoreWatermarks()
	for _, n := range c.Nodes[:2] {
		n.Crash(true)
		n.Watermarks.Groups[0] = replication.Watermark{Index: n.Watermarks.Groups[0].Index}
	}
	for _, n := range c.Nodes {
		n.Start()
	}
	waitForConvergence(t, c, 0)
}

func TestOneWatermarkStopsAGroupWhoseDisksAreAllOld(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	var disks []*kv.Memory
	for _, n := range c.Nodes {
		disks = append(disks, n.Engine.Clone())
	}
	commitEvents(t, c)
	c.StoreWatermarks()
	c.GetNode(2).Watermarks, c.GetNode(3).Watermarks = replication.Watermarks{}, replication.Watermarks{}
	for index, n := range c.Nodes {
		n.Crash(true)
		n.Engine, disks[index] = disks[index], n.Engine
	}
	for _, n := range c.Nodes {
		n.Start()
	}
	requireStopped(t, c, 1, 2, 3)
	losses, _ := surveyNodes(t, c).FindLosses(nil)
	require.Len(t, losses, 1)
	restartWithDisk(c.GetNode(2), disks[1])
	waitForConvergence(t, c, 0)
}

func TestOldDisksOfBothVotersStopTheGroup(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	commitEvents(t, c)
	backups := []*kv.Memory{c.GetNode(1).Engine.Clone(), c.GetNode(2).Engine.Clone()}
	c.GetNode(3).Crash(true)
	c.Run(exclusionTime)
	commitEvents(t, c)
	c.StoreWatermarks()
	c.GetNode(1).Crash(true)
	c.GetNode(2).Crash(true)
	disks := []*kv.Memory{c.GetNode(1).Engine, c.GetNode(2).Engine}
	c.GetNode(1).Engine, c.GetNode(2).Engine = backups[0], backups[1]
	for _, n := range c.Nodes {
		n.Start()
	}
	for range 2 {
		c.Run(30 * time.Second)
		require.True(t, c.FindLeader(0) == nil, "a replica without the acknowledged events leads")
		require.Equal(t, []uint64{1, 2}, getGroupStatus(c.GetNode(3), 0).LostNodes)
		c.StoreWatermarks()
		restartNode(c.GetNode(1))
	}
	restartWithDisk(c.GetNode(1), disks[0])
	restartWithDisk(c.GetNode(2), disks[1])
	waitForConvergence(t, c, 0)
}

func TestPowerLossLeavesNoDiskBehindItsWatermarks(t *testing.T) {
	for seed := range uint64(40) {
		replicaCount := []int{1, 3}[seed%2]
		c := startCluster(t, replicaCount, replicaCount, 1, replicationtest.Options{Seed: seed})
		waitForConvergence(t, c, 0)
		c.GetNode(1).SyncDelay = 20 * time.Millisecond
		stopWrites := c.StartWrites(time.Millisecond, 0)
		c.Run(c.DrawDuration(100 * time.Millisecond))
		stopWrites()
		c.StoreWatermarks()
		for _, n := range c.Nodes {
			n.Crash(false)
			n.Start()
			require.False(t, getGroupStatus(n, 0).HasLostData, "seed %d, node %d", seed, n.ID)
		}
	}
}

// The bypassed leader's uncommitted entries reach beyond the index of the newest membership.
func TestRecreatedWatermarksDoNotConfirmABypassedVoter(t *testing.T) {
	c := excludeThirdNode(t, 1)
	failed := c.FindLeader(0)
	remaining := c.GetNode(3 - failed.ID)
	c.Isolate(failed.ID, true, true)
	for range 100 {
		c.Write(0)
		c.Run(time.Millisecond)
	}
	c.Run(time.Second)
	failed.Crash(true)
	c.HealLinks()
	c.GetNode(3).Start()
	assertUntilResumed(t, c)
	remaining.Watermarks = replication.Watermarks{}
	restartNode(remaining)
	waitForConvergence(t, c, 0)
	c.StoreWatermarks()

	c.GetNode(3).Crash(true)
	restartWithDisk(remaining, kv.NewMemory())
	failed.Start()
	c.Run(10 * time.Second)
	require.True(t, c.FindLeader(0) == nil, "a replica without the acknowledged events leads")
	c.GetNode(3).Start()
	waitForConvergence(t, c, 0)
}

// promoteWithNewWatermarks promotes node 3 without node 2, recreates the watermarks of node 1,
// and stops all nodes. It returns a copy of node 1's disk from before the promotion.
func promoteWithNewWatermarks(t *testing.T) (*replicationtest.Cluster, *kv.Memory) {
	c := failVoterBeforeReadmission(t, 1)
	remaining := c.GetNode(1)
	backup := remaining.Engine.Clone()
	assertUntilResumed(t, c)
	remaining.Watermarks = replication.Watermarks{}
	restartNode(remaining)
	waitForConvergence(t, c, 0)
	commitEvents(t, c)
	c.StoreWatermarks()
	require.Zero(t, remaining.Watermarks.Groups[0].PromotionTerm)
	remaining.Crash(true)
	c.GetNode(3).Crash(true)
	return c, backup
}

func TestVoterBehindItsWatermarksAwaitsTheLearner(t *testing.T) {
	for _, name := range []string{"old disk", "empty disk"} {
		t.Run(name, func(t *testing.T) {
			c, disk := promoteWithNewWatermarks(t)
			if name == "empty disk" {
				disk = kv.NewMemory()
			}
			c.GetNode(1).Engine = disk
			c.GetNode(1).Start()
			c.GetNode(2).Start()
			for range 2 {
				c.Run(10 * time.Second)
				require.True(t, c.FindLeader(0) == nil, "a replica without the acknowledged events leads")
				status := getGroupStatus(c.GetNode(1), 0)
				require.Equal(t, []uint64{3}, status.AwaitedNodes)
				require.Empty(t, status.LostNodes)
				c.StoreWatermarks()
				restartNode(c.GetNode(1))
			}
			c.GetNode(3).Start()
			waitForConvergence(t, c, 0)
		})
	}
}

func TestGroupStopsIfNoLogReachesTheWatermarks(t *testing.T) {
	requireStop := func(t *testing.T, c *replicationtest.Cluster, disks map[uint64]*kv.Memory) {
		swapDisks := func() {
			for _, n := range c.Nodes {
				if disk := disks[n.ID]; disk != nil {
					n.Engine, disks[n.ID] = disk, n.Engine
				}
				n.Start()
			}
		}
		swapDisks()
		c.Run(30 * time.Second)
		require.True(t, c.FindLeader(0) == nil, "a replica without the acknowledged events leads")
		status := getGroupStatus(c.GetNode(1), 0)
		require.True(t, status.HasLostData)
		require.Len(t, status.LostNodes, len(disks))
		for _, nodeID := range status.LostNodes {
			require.Contains(t, disks, nodeID)
		}
		for _, n := range c.Nodes {
			n.Crash(true)
		}
		swapDisks()
		waitForConvergence(t, c, 0)
	}
	t.Run("the promoted node has an empty disk", func(t *testing.T) {
		c, backup := promoteWithNewWatermarks(t)
		requireStop(t, c, map[uint64]*kv.Memory{1: backup, 3: kv.NewMemory()})
	})
	t.Run("the other voter has an old disk and no watermarks", func(t *testing.T) {
		c := excludeThirdNode(t, 1)
		backups := map[uint64]*kv.Memory{1: c.GetNode(1).Engine.Clone(), 2: c.GetNode(2).Engine.Clone()}
		commitEvents(t, c)
		c.StoreWatermarks()
		c.GetNode(1).Crash(true)
		c.GetNode(2).Crash(true)
		c.GetNode(2).Watermarks = replication.Watermarks{}
		requireStop(t, c, backups)
	})
}
