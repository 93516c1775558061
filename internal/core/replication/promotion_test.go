package replication_test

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
	"github.com/wistera/lineal/internal/storage/kv"
)

// surveyNodes reports the running nodes, which all hold group 0 in the map.
func surveyNodes(t *testing.T, c *replicationtest.Cluster) *outage.Survey {
	var nodes []placement.Node
	for _, n := range c.Nodes {
		nodes = append(nodes, placement.Node{ID: n.ID})
	}
	initial, err := placement.NewInitialMap(nodes, 1, len(nodes))
	require.NoError(t, err)
	survey := outage.NewSurvey(initial)
	for _, n := range c.Nodes {
		if n.Host != nil {
			groups := n.Host.Status().Groups
			if len(groups) == 0 {
				// As engine.Engine.DescribeReplicas does.
				groups = []replication.GroupStatus{{State: replication.StateMissing, HasLostData: true}}
			}
			survey.AddReport(n.ID, groups)
		}
	}
	return survey
}

// assertDisks executes one step of lineal admin assert-disk-current.
func assertDisks(t *testing.T, c *replicationtest.Cluster) {
	plan := surveyNodes(t, c).PlanResumption()
	for _, n := range c.Nodes {
		if n.Host != nil {
			n.Host.PreparePromotions(plan.Promotions[n.ID]...)
			n.Host.AssertDiskIsCurrent(true)
			outage.StartPromotions(n.Host, plan.Promotions[n.ID])
			n.Wake()
		}
	}
}

// assertDisksWithout is assertDisks while the operator cannot reach a node.
func assertDisksWithout(t *testing.T, c *replicationtest.Cluster, unreachable *replicationtest.Node) {
	host := unreachable.Host
	unreachable.Host = nil
	assertDisks(t, c)
	unreachable.Host = host
}

func assertUntilResumed(t *testing.T, c *replicationtest.Cluster) {
	for range 3 {
		c.Run(2 * time.Second)
		assertDisks(t, c)
	}
	waitForConvergence(t, c, 0)
	commitEvents(t, c)
}

// excludeThirdNode leaves the voters 1 and 2, with events that node 3 lacks.
func excludeThirdNode(t *testing.T, seed uint64) *replicationtest.Cluster {
	c, _ := startIdleCluster(t, seed, 1)
	commitEvents(t, c)
	c.GetNode(3).Crash(true)
	c.Run(exclusionTime)
	commitEvents(t, c)
	return c
}

// failVoterBeforeReadmission kills node 2 amid writes, and starts the excluded node 3.
func failVoterBeforeReadmission(t *testing.T, seed uint64) *replicationtest.Cluster {
	c := excludeThirdNode(t, seed)
	stopWrites := c.StartWrites(time.Millisecond, 0)
	c.Run(20 * time.Millisecond)
	c.GetNode(2).Crash(true)
	c.Run(5 * time.Millisecond)
	stopWrites()
	c.GetNode(3).Start()
	c.Run(5 * time.Second)
	require.Nil(t, c.FindLeader(0))
	return c
}

// failVoterDuringExclusion kills node 2 in the joint configuration that excludes node 3, and starts that.
func failVoterDuringExclusion(t *testing.T, seed uint64) *replicationtest.Cluster {
	c, _ := startIdleCluster(t, seed, 1)
	commitEvents(t, c)
	c.GetNode(3).Crash(true)
	c.Run(2900 * time.Millisecond)
	stepUntil(t, c, func() bool { return getGroupStatus(c.GetNode(1), 0).JointVoters != nil })
	c.GetNode(2).Crash(true)
	c.GetNode(3).Start()
	c.Run(5 * time.Second)
	return c
}

// interruptAssertion calls interrupt at every stage of a promotion.
func interruptAssertion(t *testing.T, interrupt func(t *testing.T, c *replicationtest.Cluster)) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			failVoter := []func(*testing.T, uint64) *replicationtest.Cluster{failVoterBeforeReadmission, failVoterDuringExclusion}[seed%2]
			c := failVoter(t, seed)
			term := getGroupStatus(c.GetNode(1), 0).Term
			assertDisks(t, c)
			stepUntil(t, c, func() bool { return getGroupStatus(c.GetNode(1), 0).Term > term })
			c.Run(time.Duration(seed) * time.Millisecond / 2)
			interrupt(t, c)
		})
	}
}

func TestDiskLossDuringAnAssertionLosesNothing(t *testing.T) {
	for _, lostID := range []uint64{1, 3} {
		interruptAssertion(t, func(t *testing.T, c *replicationtest.Cluster) {
			restartWithDisk(c.GetNode(lostID), kv.NewMemory())
			c.GetNode(2).Start()
			waitForConvergence(t, c, 0)
			commitEvents(t, c)
		})
	}
}

func TestLearnerThatLosesPowerKeepsItsPromotionWithTheEndOfItsExclusion(t *testing.T) {
	for seed := range uint64(100) {
		c := failVoterDuringExclusion(t, seed)
		learner := c.GetNode(3)
		assertDisks(t, c)
		stepUntil(t, c, func() bool { return getGroupStatus(learner, 0).Promotion != nil })
		c.Run(time.Duration(seed) * 200 * time.Microsecond)
		restartNode(learner)
		restartWithDisk(c.GetNode(1), kv.NewMemory())
		c.GetNode(2).Start()
		waitForConvergence(t, c, 0)
	}
}

func TestAssertionCanBeRepeatedAfterARestart(t *testing.T) {
	for _, restartedID := range []uint64{1, 3} {
		interruptAssertion(t, func(t *testing.T, c *replicationtest.Cluster) {
			restartNode(c.GetNode(restartedID))
			assertUntilResumed(t, c)
			require.Zero(t, c.GetNode(3).Host.Counters().SnapshotCount)
		})
	}
}

func TestAbandonedAssertionYieldsToALaterOne(t *testing.T) {
	interruptAssertion(t, func(t *testing.T, c *replicationtest.Cluster) {
		c.GetNode(1).Crash(true)
		c.GetNode(2).Start()
		assertUntilResumed(t, c)
		c.GetNode(1).Start()
		waitForConvergence(t, c, 0)
		commitEvents(t, c)
	})
}

func TestBypassedVoterDoesNotReviveItsHistory(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("paused=", isPaused), func(t *testing.T) {
			c := excludeThirdNode(t, 1)
			bypassed, learner := c.GetNode(2), c.GetNode(3)
			if isPaused {
				bypassed.Pause(time.Minute)
			} else {
				bypassed.Crash(true)
			}
			learner.Start()
			for range 3 {
				c.Run(2 * time.Second)
				assertDisksWithout(t, c, bypassed)
			}
			c.Run(exclusionTime)
			c.Isolate(bypassed.ID, true, true)
			commitEvents(t, c)
			restartWithDisk(c.GetNode(1), kv.NewMemory())
			c.HealLinks()
			if c.Isolate(learner.ID, true, true); !isPaused {
				bypassed.Start()
			}
			c.Run(2 * time.Minute)
			require.Nil(t, c.FindLeader(0))
			require.Zero(t, bypassed.Host.AssertDiskIsCurrent(true))
			c.HealLinks()
			waitForConvergence(t, c, 0)
		})
	}
}

func TestBypassedVoterAsksALearnerThatRuns(t *testing.T) {
	c := failVoterBeforeReadmission(t, 1)
	backup := c.GetNode(1).Engine.Clone()
	assertUntilResumed(t, c)
	c.GetNode(3).SendDelay = 300 * time.Millisecond
	restartWithDisk(c.GetNode(1), backup)
	c.GetNode(2).Start()
	stopWrites := c.StartWrites(time.Millisecond, 0)
	c.Run(2 * time.Second)
	stopWrites()
	c.GetNode(3).SendDelay = 0
	waitForConvergence(t, c, 0)
}

func TestBypassedVoterStopsIfBothOtherDisksAreLost(t *testing.T) {
	c := failVoterBeforeReadmission(t, 1)
	assertUntilResumed(t, c)
	unmountDisks(c.GetNode(1), c.GetNode(3))
	c.GetNode(2).Start()
	c.Run(time.Minute)
	require.Nil(t, c.FindLeader(0))
	require.Equal(t, []uint64{1, 3}, getGroupStatus(c.GetNode(2), 0).LostNodes)
}

func TestLearnerIsPromotedAmongFiveReplicas(t *testing.T) {
	c := startCluster(t, 5, 5, 1, replicationtest.Options{})
	waitForConvergence(t, c, 0)
	c.GetNode(5).Crash(true)
	c.Run(exclusionTime)
	commitEvents(t, c)
	c.GetNode(1).Crash(true)
	c.GetNode(2).Crash(true)
	c.GetNode(5).Start()
	assertUntilResumed(t, c)
	require.True(t, slices.Contains(getGroupStatus(c.FindLeader(0), 0).Voters, 5))
}

// requireNoRevival requires that nodes 1 and 2 wait for node 3, also after another assertion.
func requireNoRevival(t *testing.T, c *replicationtest.Cluster) {
	c.Run(10 * time.Second)
	require.True(t, c.FindLeader(0) == nil, "the earlier history has a leader")
	require.Equal(t, []uint64{3}, getGroupStatus(c.GetNode(1), 0).AwaitedNodes)
	c.GetNode(3).Start()
	waitForConvergence(t, c, 0)
	commitEvents(t, c)
}

func TestVoterThatWasOnlyCutOffRevivesNothingBesideAnEmptyDisk(t *testing.T) {
	c := excludeThirdNode(t, 1)
	cutOff := c.GetNode(2)
	c.Isolate(cutOff.ID, true, true)
	c.GetNode(3).Start()
	c.Run(5 * time.Second)
	assertDisksWithout(t, c, cutOff)
	c.Run(exclusionTime)
	commitEvents(t, c)
	c.GetNode(3).Crash(true)
	restartWithDisk(c.GetNode(1), kv.NewMemory())
	c.HealLinks()
	c.Run(5 * time.Second)
	require.NotNil(t, surveyNodes(t, c).PlanResumption().Refusal)
	assertDisks(t, c)
	requireNoRevival(t, c)
}

// The watermarks are stored once, before the promotion starts.
func TestBypassedVoterRevivesNothingBesideACopyFromBeforeTheAssertion(t *testing.T) {
	c := failVoterBeforeReadmission(t, 1)
	backup := c.GetNode(1).Engine.Clone()
	assertDisks(t, c)
	c.StoreWatermarks()
	assertUntilResumed(t, c)
	c.GetNode(3).Crash(true)
	restartWithDisk(c.GetNode(1), backup)
	c.GetNode(2).Start()
	requireNoRevival(t, c)
}

// Node 3 is reachable from the two voters in turn, and the operator asserts on each side.
func TestAssertionsOnBothSidesOfANetworkPartitionKeepOneHistory(t *testing.T) {
	for seed := range uint64(60) {
		c := excludeThirdNode(t, seed)
		stopWrites := c.StartWrites(5*time.Millisecond, 0)
		c.Isolate(2, true, true)
		c.GetNode(3).Start()
		c.Run(3 * time.Second)
		for _, cutOffID := range []uint64{2, 1, 2, 1} {
			c.HealLinks()
			c.Isolate(cutOffID, true, true)
			c.Run(2 * time.Second)
			assertDisksWithout(t, c, c.GetNode(cutOffID))
			c.Run(c.DrawDuration([]time.Duration{10 * time.Millisecond, 200 * time.Millisecond, 5 * time.Second}[seed%3]))
		}
		c.HealLinks()
		stopWrites()
		waitForConvergence(t, c, 0)
		commitEvents(t, c)
	}
}
