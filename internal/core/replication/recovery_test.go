package replication_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

// commitEvents writes to group 0 for half a second and requires that something commits.
func commitEvents(t *testing.T, c *replicationtest.Cluster) {
	t.Helper()
	commitCount := c.CountCommits(0)
	stopWrites := c.StartWrites(10*time.Millisecond, 0)
	c.Run(500 * time.Millisecond)
	stopWrites()
	c.Run(100 * time.Millisecond)
	require.Greater(t, c.CountCommits(0), commitCount)
}

func restartWithDisk(n *replicationtest.Node, engine *kv.Memory) {
	n.Crash(true)
	n.Engine = engine
	n.Start()
}

func TestReplicaThatLostEventsDoesNotElectOneWithoutThem(t *testing.T) {
	for name, copyDisk := range map[string]func(*kv.Memory) *kv.Memory{
		"empty disk": func(*kv.Memory) *kv.Memory { return kv.NewMemory() },
		"old disk":   (*kv.Memory).Clone,
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startIdleCluster(t, 1, 1)
			leader := c.FindLeader(0)
			rolledBack, isolated := findFollowers(c, leader)
			backup := copyDisk(rolledBack.Engine)
			c.Isolate(isolated.ID, true, true)
			commitEvents(t, c)
			leader.Crash(true)
			restartWithDisk(rolledBack, backup)
			c.HealLinks()
			c.Run(time.Minute)
			require.Nil(t, c.FindLeader(0))
			status := getGroupStatus(rolledBack, 0)
			require.Equal(t, replication.StateComparing, status.State)
			require.Equal(t, []uint64{leader.ID}, status.AwaitedNodes)
			leader.Start()
			require.Less(t, waitForConvergence(t, c, 0), time.Second)
			commitEvents(t, c)
		})
	}
}

func TestRolledBackFollowerCatchesUpUnderTheSameLeader(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	leader := c.FindLeader(0)
	follower, _ := findFollowers(c, leader)
	backup := follower.Engine.Clone()
	commitEvents(t, c)
	restartWithDisk(follower, backup)
	require.Less(t, waitForConvergence(t, c, 0), time.Second)
	require.EqualValues(t, 1, leader.Host.Counters().RollbackCount)
}

func TestWipedNodeRefillsAllGroups(t *testing.T) {
	c, groups := startIdleCluster(t, 1, 256)
	stopWrites := c.StartWrites(time.Millisecond, groups...)
	c.Run(time.Second)
	stopWrites()
	c.Run(45 * time.Second)
	restartWithDisk(c.GetNode(1), kv.NewMemory())
	duration := waitForConvergence(t, c, groups...)
	t.Logf("refilled after %v", duration)
	require.Less(t, duration, 3*time.Second)
}

func TestAssertionEndsWaitForLostNode(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	commitEvents(t, c)
	c.GetNode(3).Crash(true)
	restarted := c.GetNode(1)
	restarted.Crash(true)
	restarted.Start()
	c.Run(time.Minute)
	require.Nil(t, c.FindLeader(0))
	require.True(t, getGroupStatus(restarted, 0).CanAssert)
	require.Equal(t, 1, restarted.Host.AssertDiskIsCurrent(false))
	waitForConvergence(t, c, 0)
	commitEvents(t, c)
}

func TestOldDisksDoNotReviveMovedGroup(t *testing.T) {
	targets := [][]uint64{{1, 2, 3}}
	c := startCluster(t, 6, 3, 1, replicationtest.Options{CreateExtension: createTargetSetter(targets)})
	waitForConvergence(t, c, 0)
	backup := c.GetNode(1).Engine.Clone()
	targets[0] = []uint64{4, 5, 6}
	commitEvents(t, c)
	waitForTargets(t, c, targets)
	for _, nodeID := range targets[0] {
		c.Isolate(nodeID, true, true)
	}
	restartWithDisk(c.GetNode(1), backup)
	restartWithDisk(c.GetNode(2), kv.NewMemory())
	restartWithDisk(c.GetNode(3), c.GetNode(3).Engine.Crash(0))
	c.Run(5 * time.Second)
	for _, n := range c.Nodes[:3] {
		require.Empty(t, n.Host.ListGroups(), "node %d", n.ID)
	}
}

func TestDamagedTombstoneDoesNotReviveGroup(t *testing.T) {
	targets := [][]uint64{{2, 3, 4}}
	c := startCluster(t, 4, 3, 1, replicationtest.Options{CreateExtension: createTargetSetter(targets)})
	waitForTargets(t, c, targets)
	c.Run(time.Second)
	n := c.GetNode(1)
	n.Crash(true)
	// The first keys hold the marker of the erasure, the format version and the node record.
	key, keyCount := damageValue(t, n.Engine, 3)
	require.Equal(t, 4, keyCount, "key %q is not the only one of the group", key)
	n.Start()
	c.Run(time.Second)
	require.Empty(t, n.Host.Status().Groups)
	require.NoError(t, n.DB.Verify(t.Context(), 0))
	targets[0] = []uint64{1, 2, 3}
	waitForTargets(t, c, targets)
}

func TestUnreadableReplicaIDIsReportedOnlyWhileTheNodeHoldsTheGroup(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	n := c.GetNode(1)
	c.Isolate(n.ID, true, true)
	require.NoError(t, n.DB.WriteRaft([]storage.RaftUpdate{{Group: 0, Metadata: []byte("not a replica record")}}, true))
	restartNode(n)
	require.Equal(t, replication.StateDamaged, getGroupStatus(n, 0).State)
	n.Host.SetSuccessorLookup(func(uint64) []uint64 { return []uint64{2, 3, 4} })
	require.Empty(t, n.Host.Status().Groups)
}

// damageValue flips a bit in the value at keyIndex, and returns its key and the number of keys.
func damageValue(t *testing.T, engine *kv.Memory, keyIndex int) (damagedKey []byte, keyCount int) {
	var batch kv.Batch
	require.NoError(t, engine.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) (bool, error) {
		if keyCount == keyIndex {
			damagedKey, value = bytes.Clone(key), bytes.Clone(value)
			value[0] ^= 1
			batch.Set(key, value)
		}
		keyCount++
		return true, nil
	}))
	require.NoError(t, engine.Write(&batch, true))
	return damagedKey, keyCount
}

func TestLearnerReplacesDeadVoter(t *testing.T) {
	targets := [][]uint64{{1, 2, 3}}
	c := startCluster(t, 4, 3, 1, replicationtest.Options{CreateExtension: createTargetSetter(targets)})
	waitForConvergence(t, c, 0)
	commitEvents(t, c)
	c.GetNode(3).Crash(true)
	targets[0] = []uint64{1, 2, 4}
	waitForTargets(t, c, targets)
	restartWithDisk(c.GetNode(1), kv.NewMemory())
	waitForTargets(t, c, targets)
	c.GetNode(3).Start()
	waitForTargets(t, c, targets)
}

func TestDivergedReplicaStopsUntilTheOperatorGivesItUp(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		c := startCluster(t, 3, 3, 1, replicationtest.Options{Tuning: smallTuning})
		waitForConvergence(t, c, 0)
		diverged := c.FindLeader(0)
		if !isLeader {
			diverged, _ = findFollowers(c, diverged)
		}
		_, err := diverged.DB.Apply([]storage.ApplyRequest{{Group: 0, Values: []storage.Value{{Key: "stray", Data: []byte("1")}}}})
		require.NoError(t, err)
		commitEvents(t, c)
		require.NoError(t, diverged.DB.Sync())
		for range 2 {
			c.Run(10 * time.Second)
			commitEvents(t, c)
			for _, n := range c.Nodes {
				require.Equal(t, n == diverged, n.Host.Counters().ConflictCount == 1, "node %d", n.ID)
				require.Equal(t, n == diverged, n.Host.IsDiverged(0), "node %d", n.ID)
				values, err := n.DB.ReadValues(0)
				require.NoError(t, err)
				require.Equal(t, n == diverged, len(values) == 1, "node %d", n.ID)
				restartNode(n)
				c.Run(2 * time.Second)
			}
		}
		losses, orders := surveyNodes(t, c).FindLosses(nil)
		require.Equal(t, []uint64{diverged.ID}, losses[0].LostNodes)
		require.Equal(t, []uint64{0}, orders[0].Conflicts)
		diverged.Host.DiscardConflict(0)
		waitForConvergence(t, c, 0)
		for _, n := range c.Nodes {
			values, err := n.DB.ReadValues(0)
			require.NoError(t, err)
			require.Empty(t, values)
			require.False(t, n.Host.IsDiverged(0), "node %d", n.ID)
		}
	}
}

func TestAnyDamagedValueIsRepaired(t *testing.T) {
	for keyIndex, isLastKey := 0, false; !isLastKey; keyIndex++ {
		c, _ := startIdleCluster(t, 1, 1)
		commitEvents(t, c)
		n := c.FindLeader(0)
		n.Crash(true)
		// The first key holds the format version of the whole database.
		damagedKey, keyCount := damageValue(t, n.Engine, keyIndex+1)
		isLastKey = keyCount == keyIndex+2
		if _, err := storage.Open(n.Engine, storage.Options{}); err != nil {
			// The node refuses to start, and the operator empties its disk.
			require.ErrorIs(t, err, eventlog.ErrCorrupt)
			n.Engine = kv.NewMemory()
		}
		n.Start()
		c.Run(time.Second)
		if err := n.DB.Verify(t.Context(), 0); errors.Is(err, eventlog.ErrCorrupt) {
			n.Host.ReportDamage(0, err)
		}
		c.Run(time.Second)
		commitEvents(t, c)
		waitForConvergence(t, c, 0)
		require.NoError(t, n.DB.Verify(t.Context(), 0), "key %q", damagedKey)
	}
}

func TestRepeatedDamageBacksOff(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	n := c.GetNode(1)
	for range 600 {
		n.Host.ReportDamage(0, eventlog.ErrCorrupt)
		c.Run(100 * time.Millisecond)
	}
	require.InDelta(t, 6, n.Host.Counters().SnapshotCount, 1)
	waitForConvergence(t, c, 0)
}

func TestDamagedTombstoneIsRepaired(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	commitEvents(t, c)
	n := c.FindLeader(0)
	require.NoError(t, n.DB.WriteRaft([]storage.RaftUpdate{{Group: 0, Tombstone: []byte("not a replica record")}}, true))
	for _, expectedCount := range []uint64{1, 0} {
		n.Crash(true)
		n.Start()
		commitEvents(t, c)
		waitForConvergence(t, c, 0)
		require.Equal(t, expectedCount, n.Host.Counters().DamageCount)
	}
}

func TestDamageOnEveryReplicaDeletesNothing(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	commitEvents(t, c)
	waitForConvergence(t, c, 0)
	c.GetNode(1).Host.ReportDamage(0, eventlog.ErrCorrupt)
	c.GetNode(2).Host.ReportDamage(0, eventlog.ErrCorrupt)
	restartWithDisk(c.GetNode(3), kv.NewMemory())
	c.Run(time.Minute)
	require.Nil(t, c.FindLeader(0))
	require.Equal(t, replication.StateDamaged, getGroupStatus(c.GetNode(1), 0).State)
	require.Equal(t, c.CountCommits(0), c.GetNode(1).ReadHead(0).Seq)
}

// With two voters, an election needs the vote of the wiped one.
func TestWipedVoterCopiesTheLogBeforeAnyElection(t *testing.T) {
	for seed := range uint64(20) {
		c := excludeThirdNode(t, seed)
		c.Run(time.Duration(seed%2) * time.Minute)
		wiped, intact := c.GetNode(1), c.GetNode(2)
		restartNode(intact)
		restartWithDisk(wiped, kv.NewMemory())
		c.GetNode(3).Start()
		stepUntil(t, c, func() bool { return getGroupStatus(intact, 0).Leader != 0 || getGroupStatus(wiped, 0).Leader != 0 })
		require.False(t, getGroupStatus(wiped, 0).HasLostData, "seed %d", seed)
		require.EqualValues(t, 1, wiped.Host.Counters().SnapshotCount)
		waitForConvergence(t, c, 0)
	}
}
