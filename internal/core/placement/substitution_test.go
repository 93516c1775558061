package placement_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage/kv"
)

func (c *testCluster) listRunningNodes() []*replicationtest.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *replicationtest.Node) bool { return n.Host == nil })
}

// assertDisks executes lineal admin assert-disk-current, and returns its last plan.
func (c *testCluster) assertDisks() (plan outage.Resumption) {
	nodes := c.listRunningNodes()
	for range 3 {
		c.Run(2 * time.Second)
		survey := outage.NewSurvey(getManager(nodes[0]).Map())
		for _, n := range nodes {
			if survey.AddReport(n.ID, n.Host.Status().Groups); getManager(n).Map().Version > survey.Map.Version {
				survey.Map = getManager(n).Map()
			}
		}
		plan = survey.PlanResumption()
		for _, n := range nodes {
			getManager(n).AssertDiskIsCurrent()
			outage.StartSubstitutions(n.Host, plan.Substitutions[n.ID])
			n.Wake()
		}
	}
	c.Run(2 * time.Second)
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

func TestExcludedReplicaSubstitutesAfterAMove(t *testing.T) {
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
// node, which has substituted for it, is silent, and while another node has an empty or old disk.
func TestSubstitutionDuringASwapSurvivesALostDisk(t *testing.T) {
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
