package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage/kv"
)

// exclusionTime is the default of Tuning.ExclusionDelay, and the time for the change.
const exclusionTime = 3500 * time.Millisecond

func TestReplicasRestartWhileOneIsDown(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint("replicas=", replicaCount), func(t *testing.T) {
			c := startCluster(t, replicaCount, replicaCount, 1, replicationtest.Options{})
			waitForConvergence(t, c, 0)
			var backups []*kv.Memory
			for _, n := range c.Nodes[1:] {
				backups = append(backups, n.Engine.Clone())
			}
			c.GetNode(1).Crash(false)
			c.Run(exclusionTime)
			for index, n := range c.Nodes[1:] {
				disks := []*kv.Memory{n.Engine.Crash(0)}
				if replicaCount == 5 {
					// The other three are a majority. TestLostVoterOfTwoWaitsForTheExcludedNode has three replicas.
					disks = append(disks, backups[index], kv.NewMemory())
				}
				for _, disk := range disks {
					restartWithDisk(n, disk)
					require.Less(t, waitForConvergence(t, c, 0), 2*time.Second)
					commitEvents(t, c)
				}
			}
			c.GetNode(1).Start()
			require.Less(t, waitForConvergence(t, c, 0), time.Second)
			require.Len(t, getGroupStatus(c.FindLeader(0), 0).Voters, replicaCount)
		})
	}
}

func TestExclusionOfIdleGroupsIsCheapAndSurvivesAPowerLoss(t *testing.T) {
	c, groups := startIdleCluster(t, 1, 1024)
	c.GetNode(3).Crash(true)
	c.Run(2 * time.Second)
	byteCount := c.ByteCount
	c.Run(exclusionTime - 2*time.Second)
	t.Logf("the exclusion took %d bytes", c.ByteCount-byteCount)
	require.Less(t, c.ByteCount-byteCount, uint64(1<<20))
	for _, n := range c.Nodes[:2] {
		n.Engine = n.Engine.Crash(0)
		n.Crash(false)
	}
	for _, n := range c.Nodes[:2] {
		n.Start()
	}
	waitForConvergence(t, c, groups...)
	c.Run(time.Second)
	byteCount = c.ByteCount
	c.Run(100 * time.Second)
	require.Less(t, (c.ByteCount-byteCount)/200, uint64(4000), "bytes per node and second")
}

func TestFiveReplicasNeverCommitOnTwoDisks(t *testing.T) {
	c := startCluster(t, 5, 5, 1, replicationtest.Options{})
	waitForConvergence(t, c, 0)
	for _, n := range c.Nodes[:2] {
		n.Crash(true)
		c.Run(time.Minute)
		commitEvents(t, c)
	}
	c.GetNode(3).Crash(true)
	c.Run(time.Minute)
	require.Nil(t, c.FindLeader(0))
}

func TestVoterThatOnlyTheLeaderCannotReachIsNotExcluded(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	leader := c.FindLeader(0)
	unreachable, _ := findFollowers(c, leader)
	c.CutLink(leader.ID, unreachable.ID)
	c.Run(time.Minute)
	leader.Crash(true)
	waitForConvergence(t, c, 0)
}

// unconfirmedTarget stands in for the placement layer while the metadata group is down.
type unconfirmedTarget struct{ host *replication.Host }

func (u unconfirmedTarget) HandleOutput(time.Time, *replication.Output) {
	u.host.SetTarget(0, []uint64{1, 2, 3}, false)
}

func TestReturningReplicaIsReadyOnlyOnceItCanReplaceAnotherVoter(t *testing.T) {
	c := startCluster(t, 3, 3, 1, replicationtest.Options{CreateExtension: func(n *replicationtest.Node) replicationtest.Extension { return unconfirmedTarget{n.Host} }})
	waitForConvergence(t, c, 0)
	returning := c.GetNode(3)
	returning.Crash(true)
	c.Run(exclusionTime)
	commitEvents(t, c)
	require.Equal(t, []uint64{3}, getGroupStatus(c.FindLeader(0), 0).Learners)
	for returning.Start(); returning.Host.CountUnreadyReplicas() > 0; c.Run(100 * time.Microsecond) {
		require.Less(t, c.Elapsed(), time.Minute)
	}
	c.FindLeader(0).Crash(true)
	waitForConvergence(t, c, 0)
	require.Zero(t, returning.Host.Counters().SnapshotCount)
}

// Of two dead nodes among five, only one can be excluded.
func TestRestartedReplicaDoesNotWaitForARemovedVoter(t *testing.T) {
	c := startCluster(t, 5, 5, 1, replicationtest.Options{})
	waitForConvergence(t, c, 0)
	for _, n := range c.Nodes[:2] {
		n.Crash(true)
		c.Run(exclusionTime)
	}
	restarted := c.GetNode(3)
	restartNode(restarted)
	c.Run(time.Minute)
	require.Equal(t, []uint64{2}, getGroupStatus(restarted, 0).AwaitedNodes)
	restarted.Host.SetRemovedNodes([]uint64{1, 2})
	waitForConvergence(t, c, 0)
}

func TestFollowerForgetsRestartedLeaderDespiteLateMessages(t *testing.T) {
	for seed := range uint64(40) {
		groups := []replication.Group{{Nodes: []uint64{1, 2, 3}}}
		c := replicationtest.NewCluster(t, 3, replicationtest.Options{
			Seed: seed, CreateExtension: createTargetSetter([][]uint64{{1, 2, 3}}),
			ListInitialGroups: func(uint64) []replication.Group { return groups },
		})
		waitForConvergence(t, c, 0)
		groups = nil // As after a move, an empty disk does not know that it had the group.
		c.GetNode(3).Crash(true)
		c.Run(exclusionTime)
		leader := c.FindLeader(0)
		follower := c.GetNode(3 - leader.ID)
		stopWrites := c.StartWrites(time.Millisecond, 0)
		c.Run(50*time.Millisecond + c.DrawDuration(100*time.Millisecond))
		// The follower sees one connection close before the last messages on another.
		follower.Host.ReportPeerClosed(follower.Now(), leader.ID)
		c.Run(10 * time.Millisecond)
		leader.Crash(false)
		stopWrites()
		c.Run(30 * time.Millisecond)
		leader.Engine = kv.NewMemory()
		leader.Start()
		leader.Host.SendControl(follower.ID, []byte("first envelope"))
		leader.Wake()
		c.Run(20 * time.Millisecond)
		require.NotEqual(t, leader.ID, getGroupStatus(follower, 0).Leader, "seed %d", seed)
	}
}

func TestDelayedEnvelopeOfAnEarlierProcessDoesNotReviveAStoppedNode(t *testing.T) {
	c := startCluster(t, 3, 3, 1, replicationtest.Options{})
	waitForConvergence(t, c, 0)
	leader := c.FindLeader(0)
	stopped := c.GetNode(leader.ID%3 + 1)
	stopped.Host.SendControl(leader.ID, []byte("delayed"))
	envelopes := stopped.Host.Flush(stopped.Now()).Envelopes
	delayed := envelopes[slices.IndexFunc(envelopes, func(sent replication.Envelope) bool { return sent.To == leader.ID })]
	c.Run(500 * time.Millisecond)
	restartWithDisk(stopped, stopped.Engine.Crash(0))
	waitForConvergence(t, c, 0)
	stopped.Crash(true)
	c.Run(100 * time.Millisecond)
	require.NoError(t, leader.Host.Receive(leader.Now(), stopped.ID, delayed.Data))
	require.Equal(t, []uint64{stopped.ID}, getGroupStatus(leader, 0).BlockingNodes)
}

func TestPromotionOfASuccessorDoesNotMakeAnExcludedNodeBlockRestarts(t *testing.T) {
	c := startCluster(t, 4, 3, 1, replicationtest.Options{})
	waitForConvergence(t, c, 0)
	c.GetNode(1).Crash(true)
	c.Run(2 * time.Second)
	// The successor becomes a learner before the exclusion, and catches up after it.
	leader, target := c.FindLeader(0), []uint64{2, 3, 4}
	leader.Extension = nil // It would confirm the target, which removes the excluded node at once.
	leader.Host.SetTarget(0, target, true)
	leader.Wake()
	stepUntil(t, c, func() bool { return len(getGroupStatus(leader, 0).Learners) > 0 })
	leader.Host.SetTarget(0, target, false)
	c.GetNode(4).Pause(2 * time.Second)
	stepUntil(t, c, func() bool { return len(getGroupStatus(leader, 0).Voters) == 2 })
	stepUntil(t, c, func() bool {
		status := getGroupStatus(leader, 0)
		require.Empty(t, status.BlockingNodes)
		return slices.Equal(status.Voters, target)
	})
}

func TestVoterIsNotExcludedBesideAStalledDisk(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	paused, stalled := findFollowers(c, c.FindLeader(0))
	stalled.SyncDelay = time.Hour
	commitEvents(t, c)
	paused.Pause(5 * time.Second)
	c.Run(7 * time.Second)
	commitEvents(t, c)
}

func TestLeaderReportsThatItCommitsNothing(t *testing.T) {
	c := excludeThirdNode(t, 1)
	leader := c.FindLeader(0)
	stalled := c.GetNode(3 - leader.ID)
	c.Run(time.Minute)
	stalled.SyncDelay = time.Hour
	c.Write(0)
	c.Run(time.Second)
	require.False(t, getGroupStatus(leader, 0).IsStalled)
	c.Run(5 * time.Second)
	require.True(t, getGroupStatus(leader, 0).IsStalled)
	require.Contains(t, getGroupStatus(leader, 0).LaggingNodes, stalled.ID)
}

func TestEmptyReplicaDoesNotPreventAnExclusion(t *testing.T) {
	c := startCluster(t, 5, 5, 1, replicationtest.Options{})
	waitForConvergence(t, c, 0)
	commitEvents(t, c)
	c.GetNode(5).Crash(true)
	restartWithDisk(c.GetNode(4), kv.NewMemory())
	c.Run(2 * exclusionTime)
	require.Equal(t, []uint64{1, 2, 3, 4}, getGroupStatus(c.FindLeader(0), 0).Voters)
	waitForConvergence(t, c, 0)
}
