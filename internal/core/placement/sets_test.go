package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireCompleteSets checks that there are setCount sets, and that each group is within one.
func (f *fleet) requireCompleteSets(setCount int) {
	f.t.Helper()
	require.Len(f.t, f.current.sets.List, setCount)
	for _, group := range f.current.groups {
		require.Nil(f.t, group.Target)
		for _, nodeID := range group.Replicas {
			require.Equal(f.t, group.SetID, f.current.FindSetID(nodeID), "node %d of group %d", nodeID, group.Index)
		}
	}
}

func TestWeight(t *testing.T) {
	for domains, expected := range map[string]float64{"abc": 1, "aabc": 1, "abcd": 4.0 / 3, "aabbc": 1, "aabcd": 1.5, "aaaabbcc": 2} {
		var nodes []Node
		for index, domain := range domains {
			nodes = append(nodes, Node{ID: uint64(index + 1), FailureDomain: string(domain)})
		}
		require.InDelta(t, expected, computeWeight(nodes, 3), 1e-9, domains)
	}
}

func TestNewClusterHasTheMostSetsAndMovesNothing(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 6, 7, 11, 12, 96} {
		for _, domainCount := range []int{3, 4, nodeCount} {
			f := newFleet(t, 1, buildMap(t, nodeCount, domainCount, GetDefaultPartitionCount(nodeCount)))
			f.run(time.Minute)
			require.EqualValues(t, 1, f.current.Version, "%d nodes in %d domains", nodeCount, domainCount)
			f.requireCompleteSets(nodeCount / 3)
			require.LessOrEqual(t, f.countMaxPeers(), 2+nodeCount%3)
			for _, node := range f.current.nodes {
				require.LessOrEqual(t, len(f.current.ListNeighborhood(node.ID)), 3+nodeCount%3)
			}
		}
	}
}

func TestSetsFormAgainAfterALoss(t *testing.T) {
	for _, domainCount := range []int{3, 12} {
		for _, isReplaced := range []bool{false, true} {
			t.Run(fmt.Sprintf("domains=%d,isReplaced=%v", domainCount, isReplaced), func(t *testing.T) {
				f := newFleet(t, 1, buildMap(t, 12, domainCount, 192))
				heldCount := len(f.current.ListGroups(5))
				f.isDown[5] = true
				f.run(10 * time.Minute)
				f.requireCompleteSets(3)
				require.Empty(t, f.current.ListGroups(5))
				t.Logf("%d copies for %d lost replicas", f.copyCount, heldCount)
				if f.isDown[5] = isReplaced; isReplaced {
					f.submit(ActionJoin, buildNode(17, domainCount))
				}
				f.settle("return")
				f.requireCompleteSets(4)
			})
		}
	}
}

func TestSpareNodeTakesOverWithOneCopyOfEachReplica(t *testing.T) {
	f := newFleet(t, 1, buildMap(t, 12, 3, 192))
	heldCount := len(f.current.ListGroups(5))
	f.isDown[5] = true
	f.run(30 * time.Second)
	f.submit(ActionJoin, buildNode(14, 3))
	f.settle("replace")
	f.requireCompleteSets(4)
	require.Equal(t, heldCount, f.copyCount)
}

func TestClusterWithoutSetsConvergesWithOneMoveToEachNode(t *testing.T) {
	for _, domainCount := range []int{3, 13} {
		old, replicaCounts := buildMap(t, 13, domainCount, 256), map[uint64]int{}
		old.sets = nil
		for index := range old.groups {
			old.groups[index].SetID, old.groups[index].Replicas = 0, old.chooseInitialReplicas(index, old.nodes, replicaCounts)
		}
		f := newFleet(t, 1, old)
		require.GreaterOrEqual(t, f.countMaxPeers(), 8)
		f.run(10 * time.Second)
		movingCount := len(slices.DeleteFunc(slices.Clone(f.current.groups), func(group assignment) bool { return group.Target == nil }))
		require.Positive(t, movingCount)
		require.LessOrEqual(t, movingCount, 2*len(old.nodes))
		f.run(10 * time.Minute)
		f.requireCompleteSets(4)
		t.Logf("%d domains: %d copies", domainCount, f.copyCount)
		require.Less(t, f.copyCount, 2*len(old.groups))
	}
}

func TestGrowthAndShrinkageByOneNodeKeepTheSets(t *testing.T) {
	f := newFleet(t, 1, buildMap(t, 3, 100, 256))
	for nodeID := uint64(4); nodeID <= 10; nodeID++ {
		f.submit(ActionJoin, buildNode(nodeID, 100))
		f.settle(fmt.Sprint("join ", nodeID))
		f.requireCompleteSets(int(nodeID) / 3)
	}
	for nodeID := uint64(1); nodeID <= 7; nodeID++ {
		f.submit(ActionDrain, Node{ID: nodeID})
		f.settle(fmt.Sprint("drain ", nodeID))
		f.requireCompleteSets(int(10-nodeID) / 3)
	}
}

func TestDepotsSpreadOverSetsAndLeaders(t *testing.T) {
	for seed := range uint64(5) {
		f := newFleet(t, seed, buildMap(t, 96, 96, 0))
		for index := range f.loads {
			f.loads[index] = 30 << 10
		}
		depots := f.random.Perm(f.current.PartitionCount())[:50]
		for _, index := range depots {
			f.loads[index] = depotLoad
		}
		f.run(3 * time.Minute)
		f.requireCompleteSets(32)
		setCounts, leaderCounts := map[uint64]int{}, map[uint64]int{}
		for _, index := range depots {
			setCounts[f.current.groups[index].SetID]++
			leaderCounts[f.leaders[index]]++
			require.LessOrEqual(t, setCounts[f.current.groups[index].SetID], 2)
			require.Equal(t, 1, leaderCounts[f.leaders[index]])
		}
	}
}

func TestNeighborhoodsAreSymmetricDuringADrain(t *testing.T) {
	f := newFleet(t, 1, buildMap(t, 10, 10, 0))
	f.run(10 * time.Second)
	f.submit(ActionDrain, Node{ID: 5})
	f.run(3 * time.Second)
	require.Zero(t, f.current.FindSetID(5))
	require.Contains(t, f.current.ListNeighborhood(5), f.current.nodes[3])
	for _, node := range f.current.nodes {
		for _, neighbor := range f.current.ListNeighborhood(node.ID) {
			require.Contains(t, f.current.ListNeighborhood(neighbor.ID), node)
		}
	}
}

func TestBusyClusterWithFewPartitionsUsesAnAddedNode(t *testing.T) {
	f := newFleet(t, 1, buildMap(t, 3, 4, GetDefaultPartitionCount(3)))
	for index := range f.loads {
		f.loads[index] = 4 * hotGroupLoad
	}
	f.run(2 * time.Minute)
	f.submit(ActionJoin, buildNode(4, 4))
	f.settle("join")
}

func TestReturningNodeLeadsItsShareOfTheBusyPartitions(t *testing.T) {
	f := newFleet(t, 1, buildMap(t, 3, 3, 300))
	for index := range 150 {
		f.loads[2*index] = hotGroupLoad / 10
	}
	f.run(time.Minute)
	f.isDown[1] = true
	f.run(30 * time.Second)
	f.isDown[1] = false
	f.run(time.Minute)
	busyCount := 0
	for index, leaderID := range f.leaders {
		if leaderID == 1 && f.loads[index] > 0 {
			busyCount++
		}
	}
	require.InDelta(t, 50, busyCount, 15)
}

func TestLeadershipsAreEvenAndReturnToTheirNode(t *testing.T) {
	f := newFleet(t, 1, buildMap(t, 12, 12, 120))
	f.run(time.Minute)
	status := f.controller.describeCluster(f.now, f.current)
	for _, node := range status.Nodes {
		require.InDelta(t, 10, node.LeaderCount, 1)
	}
	previous := slices.Clone(f.leaders)
	f.isDown[5] = true
	f.run(8 * time.Second)
	f.isDown[5] = false
	f.run(time.Minute)
	changedCount := 0
	for index, leaderID := range f.leaders {
		if leaderID != previous[index] {
			changedCount++
		}
	}
	require.LessOrEqual(t, changedCount, 3)
}

func TestLeadershipsReturnToTheirNodesAfterOverlappingFaults(t *testing.T) {
	f := newFleet(t, 1, buildMap(t, 3, 3, 60))
	f.run(3 * homeDuration)
	previous := slices.Clone(f.leaders[:60])
	for _, nodeID := range []uint64{1, 2, 3, 1} {
		f.isDown[nodeID] = true
		f.run(10 * time.Second)
		f.isDown[nodeID] = false
		f.run(time.Second)
	}
	f.run(30 * time.Second)
	changedCount := 0
	for index, leaderID := range previous {
		if leaderID != f.leaders[index] {
			changedCount++
		}
	}
	require.LessOrEqual(t, changedCount, 6)
}

func TestOneNodeDoesNotKeepAllLeadershipsWhileAnotherIsDown(t *testing.T) {
	f := newFleet(t, 1, buildMap(t, 3, 3, 30))
	f.run(time.Minute)
	f.isDown[3] = true
	for index := range f.leaders {
		f.leaders[index] = 1
	}
	f.run(15 * time.Second)
	require.InDelta(t, 15, f.controller.describeCluster(f.now, f.current).Nodes[1].LeaderCount, 4)
}
