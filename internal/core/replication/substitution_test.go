package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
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
			n.Host.PrepareSubstitutions(plan.Preparations[n.ID]...)
			n.Host.AssertDiskIsCurrent()
			outage.StartSubstitutions(n.Host, plan.Substitutions[n.ID])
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

// interruptAssertion calls interrupt at every stage of a substitution.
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
		stepUntil(t, c, func() bool { return getGroupStatus(learner, 0).JointVoters != nil })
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

func TestSubstitutedVoterDoesNotReviveItsHistory(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("paused=", isPaused), func(t *testing.T) {
			c := excludeThirdNode(t, 1)
			substituted, learner := c.GetNode(2), c.GetNode(3)
			if isPaused {
				substituted.Pause(time.Minute)
			} else {
				substituted.Crash(true)
			}
			learner.Start()
			for range 3 {
				c.Run(2 * time.Second)
				assertDisksWithout(t, c, substituted)
			}
			c.Run(exclusionTime)
			c.Isolate(substituted.ID, true, true)
			commitEvents(t, c)
			restartWithDisk(c.GetNode(1), kv.NewMemory())
			c.HealLinks()
			if c.Isolate(learner.ID, true, true); !isPaused {
				substituted.Start()
			}
			c.Run(2 * time.Minute)
			require.Nil(t, c.FindLeader(0))
			require.Zero(t, substituted.Host.AssertDiskIsCurrent())
			c.HealLinks()
			waitForConvergence(t, c, 0)
		})
	}
}

func TestSubstitutedVoterAsksALearnerThatRuns(t *testing.T) {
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

func TestSubstitutedVoterStopsIfBothOtherDisksAreLost(t *testing.T) {
	c := failVoterBeforeReadmission(t, 1)
	assertUntilResumed(t, c)
	unmountDisks(c.GetNode(1), c.GetNode(3))
	c.GetNode(2).Start()
	c.Run(time.Minute)
	require.Nil(t, c.FindLeader(0))
	require.Equal(t, []uint64{1, 3}, getGroupStatus(c.GetNode(2), 0).LostNodes)
}

func TestLearnerSubstitutesAmongFiveReplicas(t *testing.T) {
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

// Without watermarks, nodes 1 and 2 are in a state that they also reach without an assertion, and in which they must continue.
func TestKnownBugSubstitutedVoterRevivesItsHistoryWhileTheLearnerIsSilent(t *testing.T) {
	knownbug.ExpectFailure(t, "K45")
	requireNoRevivalWithoutTheLearner(t, func(*replicationtest.Cluster) {})
}

func TestWatermarksKeepASubstitutedVoterFromRevivingItsHistory(t *testing.T) {
	requireNoRevivalWithoutTheLearner(t, (*replicationtest.Cluster).StoreWatermarks)
}

// requireNoRevivalWithoutTheLearner calls afterAssertion before node 1 forgets the assertion.
func requireNoRevivalWithoutTheLearner(t *testing.T, afterAssertion func(*replicationtest.Cluster)) {
	requireNoRevival := func(t *testing.T, c *replicationtest.Cluster) {
		c.Run(time.Minute)
		require.True(t, c.FindLeader(0) == nil, "the earlier history has a leader")
		c.GetNode(3).Start()
		waitForConvergence(t, c, 0)
	}
	t.Run("beside a copy from before the assertion", func(t *testing.T) {
		c := failVoterBeforeReadmission(t, 1)
		backup := c.GetNode(1).Engine.Clone()
		assertUntilResumed(t, c)
		afterAssertion(c)
		c.GetNode(3).Crash(true)
		restartWithDisk(c.GetNode(1), backup)
		c.GetNode(2).Start()
		requireNoRevival(t, c)
	})
	t.Run("after it was only cut off", func(t *testing.T) {
		c := excludeThirdNode(t, 1)
		cutOff := c.GetNode(2)
		c.Isolate(cutOff.ID, true, true)
		c.GetNode(3).Start()
		c.Run(5 * time.Second)
		assertDisksWithout(t, c, cutOff)
		afterAssertion(c)
		c.Run(exclusionTime)
		commitEvents(t, c)
		c.GetNode(3).Crash(true)
		restartWithDisk(c.GetNode(1), kv.NewMemory())
		c.HealLinks()
		requireNoRevival(t, c)
	})
}
