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
	"github.com/wistera/lineal/internal/storage/kv"
)

func (c *testCluster) listRunningNodes() []*replicationtest.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *replicationtest.Node) bool { return n.Host == nil })
}

// assertDisks executes lineal admin assert-disk-current, and returns its last plan.
func (c *testCluster) assertDisks() (plan outage.Resumption) {
	for range 3 {
		c.Run(2 * time.Second)
		plan = c.runAssertionStep()
	}
	c.Run(2 * time.Second)
	return plan
}

func (c *testCluster) runAssertionStep() outage.Resumption {
	nodes := c.listRunningNodes()
	survey := outage.NewSurvey(getManager(nodes[0]).Map())
	for _, n := range nodes {
		if survey.AddReport(n.ID, n.Host.Status().Groups); getManager(n).Map().Version > survey.Map.Version {
			survey.Map = getManager(n).Map()
		}
	}
	plan := survey.PlanResumption()
	for _, n := range nodes {
		n.Host.PreparePromotions(plan.Promotions[n.ID]...)
		getManager(n).AssertDiskIsCurrent(true)
		outage.StartPromotions(n.Host, plan.Promotions[n.ID])
		n.Wake()
	}
	return plan
}

// failVoterDuringADrain drains node 1 while node 2 is excluded. After delay, it kills failedID and starts node 2.
func (c *testCluster) failVoterDuringADrain(failedID uint64, delay time.Duration) {
	c.GetNode(2).Crash(true)
	c.Run(10 * time.Second)
	c.startDrain(1)
	stopWrites := c.StartWrites(20*time.Millisecond, c.groups...)
	c.Run(delay)
	c.GetNode(failedID).Crash(true)
	stopWrites()
	c.GetNode(2).Start()
}

func TestExcludedReplicaIsPromotedAfterAMove(t *testing.T) {
	for _, failedID := range []uint64{3, 4} {
		t.Run(fmt.Sprint("failed=", failedID), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 16, domainCount: 3})
			c.failVoterDuringADrain(failedID, 8*time.Second)
			require.Empty(t, c.GetNode(1).Host.ListGroups())
			require.Nil(t, c.assertDisks().Refusal)
			c.requireLeaders()
			c.GetNode(failedID).Start()
			c.waitUntilSettled()
			c.requirePlacementHolds()
		})
	}
}

// Each seed kills a voter at another stage of the swaps. That voter returns while the excluded
// node, which was promoted without it, is silent, and while another node has an empty or old disk.
func TestPromotionDuringASwapSurvivesALostDisk(t *testing.T) {
	for seed := range 8 * *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, seed, clusterSize{nodeCount: 4, partitionCount: 8, domainCount: 3})
			voters := []*replicationtest.Node{c.GetNode(1), c.GetNode(3), c.GetNode(4)}
			c.Random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
			failed, lost := voters[0], voters[1]
			c.drawRunningNode().SyncDelay += c.DrawDuration(10 * time.Millisecond)
			disks := []*kv.Memory{kv.NewMemory(), lost.Engine.Clone()}
			c.failVoterDuringADrain(failed.ID, c.DrawDuration(150*time.Millisecond))
			disks = append(disks, lost.Engine.Clone())
			c.assertDisks()
			stopWrites := c.StartWrites(100*time.Millisecond, c.groups...)
			c.Run(time.Second)
			diskIndex := c.Random.IntN(len(disks))
			if diskIndex > 0 {
				// The failed voter's disk is an old copy too, which only watermarks expose.
				c.StoreWatermarks()
			}
			c.Isolate(2, true, true)
			lost.Crash(true)
			lost.Engine = disks[diskIndex]
			lost.Start()
			failed.Start()
			c.Run(8 * time.Second)
			c.HealLinks()
			c.Run(3 * time.Second)
			stopWrites()
			c.waitUntilSettled()
			c.requirePlacementHolds()
		})
	}
}

// Nodes 1 and 3 share a domain. As the source and the destination of a move, they are two of three members.
func TestAssertionResumesNoGroupInOneDomain(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := startClusterWithReplicaCount(t, seed, clusterSize{nodeCount: 3, partitionCount: 16, domainCount: 2}, 2)
			c.waitUntilSettled()
			c.startDrain(3)
			c.Run(time.Duration(8*seed) * time.Millisecond)
			c.GetNode(2).Crash(true)
			require.NotNil(t, c.assertDisks().Refusal)
			for _, group := range c.listAllGroups() {
				require.True(t, c.FindLeader(group) == nil, "group %d has a leader", group)
			}
		})
	}
}

// runUntilLeaderMatches returns the status of the first leader for which isMatch holds.
func (c *testCluster) runUntilLeaderMatches(isMatch func(replication.GroupStatus) bool) replication.GroupStatus {
	for deadline := c.Elapsed() + time.Minute; ; c.Run(time.Millisecond) {
		require.Less(c.t, c.Elapsed(), deadline)
		for _, n := range c.listRunningNodes() {
			for _, leader := range n.Host.ListLeaderReports() {
				if isMatch(leader.GroupStatus) {
					return leader.GroupStatus
				}
			}
		}
	}
}

// Each seed kills a voter while node 4 receives its snapshots. After the assertion, that voter returns beside an empty disk.
func TestPromotionBeforeTheFirstSnapshotOfADestination(t *testing.T) {
	for seed := range 2 * *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, seed, clusterSize{nodeCount: 4, partitionCount: 8, domainCount: 3})
			c.waitUntilSettled()
			c.PayloadSize = 256 << 10
			for _, group := range c.groups {
				c.Write(group)
			}
			c.Run(time.Second)
			c.PayloadSize, c.GetNode(4).ReceiveRate = 0, 512<<10
			failed := c.GetNode(1 + 2*(seed%2))
			c.failVoterDuringADrain(failed.ID, 400*time.Millisecond)
			require.True(t, slices.ContainsFunc(c.GetNode(4).Host.Status().Groups, func(replica replication.GroupStatus) bool { return replica.LastIndex == 0 }))
			require.Nil(t, c.assertDisks().Refusal)
			c.requireLeaders()
			stopWrites := c.StartWrites(100*time.Millisecond, c.groups...)
			c.Run(time.Second)
			lost := c.drawRunningNode()
			lost.Crash(true)
			lost.Engine = kv.NewMemory()
			lost.Start()
			failed.Start()
			c.Run(8 * time.Second)
			stopWrites()
			c.waitUntilSettled()
			c.requirePlacementHolds()
		})
	}
}

// The leader steps down without a new term, and the demoted source is neither a voter nor in the target.
func TestDemotedSourceIsPromotedAfterItsLeaderStepsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 8, domainCount: 3})
	c.GetNode(2).Crash(true)
	c.Run(10 * time.Second)
	c.startDrain(1)
	leader := c.runUntilLeaderMatches(func(leader replication.GroupStatus) bool { return slices.Equal(leader.Learners, []uint64{1, 2}) })
	c.GetNode(leader.Voters[1-slices.Index(leader.Voters, leader.Leader)]).Crash(true)
	c.GetNode(2).Start()
	c.assertDisks()
	c.requireLeaders()
}

// startDrainWithTwoDomains starts moves from node 1 to node 5, which share a domain with the excluded node 3.
func startDrainWithTwoDomains(t *testing.T, seed uint64) *testCluster {
	c := startCluster(t, seed, clusterSize{nodeCount: 5, partitionCount: 1})
	c.drainNode(4)
	// NewInitialMap refuses too few domains, so the nodes name theirs at a restart.
	c.domainCount = 2
	for _, n := range c.Nodes {
		n.Crash(false)
		n.Start()
	}
	c.Run(10 * time.Second)
	c.drainNode(5)
	c.GetNode(3).Crash(true)
	c.Run(5 * time.Second)
	require.NoError(t, c.submit(placement.ActionActivate, 5).Err)
	c.GetNode(5).SyncDelay = 200 * time.Millisecond
	require.NoError(t, c.submit(placement.ActionDrain, 1).Err)
	return c
}

// The elections of the joint configuration need the vote of the slow disk.
func TestDrainAndAssertionWithFewerDomainsThanReplicas(t *testing.T) {
	for seed := range 3 * *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := startDrainWithTwoDomains(t, seed)
			c.runUntilLeaderMatches(func(leader replication.GroupStatus) bool { return slices.Contains(leader.Learners, 5) })
			c.Run(100 * time.Millisecond)
			c.GetNode(2).Crash(true)
			c.GetNode(3).Start()
			require.Nil(t, c.assertDisks().Refusal)
			c.requireLeaders()
		})
	}
}

// Only node 3 knows that the swap has ended, so it later asks the destination, although the source has led the promotion.
func TestWipedDestinationRevivesNothingAfterAPromotion(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 16, domainCount: 3})
	// The group returns to node 4. Otherwise that node's initial map would name other holders after the loss of its disk.
	initial := getManager(c.GetNode(4)).Map()
	c.StoreWatermarks()
	c.drainNode(4)
	c.GetNode(2).Crash(true)
	c.Run(10 * time.Second)
	require.NoError(t, c.submit(placement.ActionActivate, 4).Err)
	c.startDrain(1)
	leader := c.runUntilLeaderMatches(func(leader replication.GroupStatus) bool {
		return initial.IsSettledOn(leader.Group, 4) && leader.Leader == 3 && leader.JointVoters != nil && leader.LastIndex > leader.MembershipIndex
	})
	lacksLastEntry := func(nodeID uint64) bool {
		return !slices.ContainsFunc(c.GetNode(nodeID).Host.Status().Groups, func(replica replication.GroupStatus) bool {
			return replica.Group == leader.Group && replica.LastIndex >= leader.LastIndex
		})
	}
	for deadline := c.Elapsed() + time.Second; lacksLastEntry(1) || lacksLastEntry(4); c.Run(50 * time.Microsecond) {
		require.Less(t, c.Elapsed(), deadline)
	}
	c.Isolate(3, true, false)
	c.Run(100 * time.Millisecond)
	c.GetNode(3).Crash(true)
	c.HealLinks()
	c.GetNode(2).Start()
	c.Run(3 * time.Second)
	// The destination loses its disk before it updates its watermarks again.
	c.runAssertionStep()
	c.StoreWatermarks()
	c.assertDisks()
	require.True(t, c.FindLeader(leader.Group) != nil)
	c.Write(leader.Group)
	c.Run(100 * time.Millisecond)

	c.GetNode(2).Crash(true)
	c.GetNode(4).Crash(true)
	c.GetNode(4).Engine = kv.NewMemory()
	c.GetNode(4).Start()
	c.Run(3 * time.Second)
	c.GetNode(1).Crash(true)
	c.GetNode(3).Start()
	c.Run(10 * time.Second)
	require.True(t, c.FindLeader(leader.Group) == nil, "a replica without the acknowledged events leads")
}

// The voter fails after the source's removal, and before the map records the end of the move.
func TestAssertionWithFewerDomainsThanReplicasAfterTheSourceIsRemoved(t *testing.T) {
	t.Parallel()
	c := startDrainWithTwoDomains(t, 1)
	c.runUntilLeaderMatches(func(leader replication.GroupStatus) bool {
		return slices.Equal(leader.Voters, []uint64{2, 5}) && slices.Equal(leader.Learners, []uint64{3})
	})
	c.GetNode(2).Crash(true)
	c.GetNode(3).Start()
	require.Nil(t, c.assertDisks().Refusal)
	c.requireLeaders()
}

// Each seed kills a voter at another stage of a rebuild, and restarts the destination. After the assertion,
// that voter returns while a participant is silent, another node has an empty disk, and the operator asserts again.
func TestPromotionOmitsARestartedDestinationWithoutACopy(t *testing.T) {
	for seed := range 2 * *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := startSlowRebuild(t, seed)
			c.Run(c.DrawDuration(20 * time.Millisecond << (6 * (seed / 2 % 2))))
			failed, destination := c.GetNode(1+2*(seed%2)), c.GetNode(4)
			failed.Crash(true)
			destination.Crash(true)
			destination.Start()
			c.GetNode(2).Start()
			require.Nil(t, c.assertDisks().Refusal)
			c.requireLeaders()
			stopWrites := c.StartWrites(100*time.Millisecond, c.groups...)
			c.Run(time.Second)

			nodes := c.listRunningNodes()
			c.Random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			silent, lost := nodes[0], nodes[1]
			silent.Crash(true)
			lost.Crash(true)
			lost.Engine = kv.NewMemory()
			lost.Start()
			failed.Start()
			c.assertDisks()
			silent.Start()
			c.Run(3 * time.Second)
			stopWrites()
			c.waitUntilSettled()
			c.requirePlacementHolds()
		})
	}
}

func TestPromotionNeverOmitsTheOlderLearner(t *testing.T) {
	t.Parallel()
	c := startSlowRebuild(t, 1)
	c.Run(400 * time.Millisecond)
	c.GetNode(3).Crash(true)
	c.GetNode(2).Engine = kv.NewMemory()
	c.GetNode(2).Start()
	require.NotNil(t, c.assertDisks().Refusal)
	require.True(t, c.FindLeader(0) == nil)
}

func TestPromotionOmitsARestartedDestinationAmongFiveReplicas(t *testing.T) {
	c := startClusterWithReplicaCount(t, 1, clusterSize{nodeCount: 5, partitionCount: 1}, 5)
	c.GetNode(2).Crash(true)
	c.Run(rebuildDelay)
	c.joinNodes(1)
	c.runUntilLeaderMatches(func(leader replication.GroupStatus) bool { return slices.Contains(leader.Learners, 6) })
	c.GetNode(6).Crash(true)
	c.Run(time.Second)
	c.GetNode(3).Crash(true)
	c.GetNode(4).Crash(true)
	c.GetNode(2).Start()
	c.GetNode(6).Start()
	require.Nil(t, c.assertDisks().Refusal)
	c.requireLeaders()
}
