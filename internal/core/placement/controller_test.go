package placement

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const depotLoad = 700 << 10

// fleet drives a controller with modelled nodes, which is fast enough for a thousand
// of them. A move takes a random time, and fails while its group lacks a majority.
type fleet struct {
	t          *testing.T
	random     *rand.Rand
	now        time.Duration
	current    *Map
	controller *controller
	isDown     map[uint64]bool
	// leaders and loads have the indexes of Map.groups.
	leaders []uint64
	loads   []uint64
	// sizes holds the disk size by group index, and capacities that by node ID.
	sizes      map[int]uint64
	capacities map[uint64]uint64
	// changeCount counts the moves and transfers, and changeTime is the time of the last.
	changeCount, copyCount int
	changeTime             time.Duration
}

func newFleet(t *testing.T, seed uint64, initial *Map) *fleet {
	f := &fleet{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), current: initial, isDown: map[uint64]bool{},
		leaders: make([]uint64, len(initial.groups)), loads: make([]uint64, len(initial.groups)),
	}
	f.replaceController()
	return f
}

func (f *fleet) replaceController() {
	f.controller = newController(f.now, 1, f.current, Config{RebuildDelay: time.Minute, Logger: slog.New(slog.DiscardHandler)})
}

func (f *fleet) submit(action Action, node Node) {
	f.controller.receiveRequest(1, 0, Request{Action: action, Node: node, BaseVersion: f.current.Version})
}

func (f *fleet) sendReports() {
	reports := map[uint64][]groupReport{}
	for index, group := range f.current.groups {
		live := slices.DeleteFunc(slices.Clone(group.Replicas), func(nodeID uint64) bool { return f.isDown[nodeID] })
		if len(live) <= len(group.Replicas)/2 {
			continue
		}
		if !slices.Contains(live, f.leaders[index]) {
			f.leaders[index] = live[f.random.IntN(len(live))]
		}
		isBlocked := slices.ContainsFunc(group.Target, func(nodeID uint64) bool { return f.isDown[nodeID] && !slices.Contains(group.Replicas, nodeID) })
		reports[f.leaders[index]] = append(reports[f.leaders[index]], groupReport{
			Group: f.current.getGroupID(index), DiskSize: f.sizes[index], Load: uint64(float64(f.loads[index]) * (0.7 + 0.6*f.random.Float64())),
			HasArrived: group.Target != nil && !isBlocked && f.random.IntN(3) == 0, IsDegraded: len(live) < len(group.Replicas),
			Transferees: live,
		})
	}
	for _, node := range f.current.Nodes() {
		if !f.isDown[node.ID] && f.random.IntN(50) > 0 {
			f.controller.receiveReport(f.now, node.ID, &report{MapVersion: f.current.Version, IsAvailable: true, Capacity: f.capacities[node.ID], LedGroups: reports[node.ID]})
		}
	}
}

func (f *fleet) run(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += f.current.getReportInterval() {
		f.sendReports()
		proposal, messages := f.controller.flush(f.now, f.current)
		if proposal != nil {
			f.checkProposal(proposal)
			f.current = proposal
			_, published := f.controller.flush(f.now, proposal)
			messages = append(messages, published...)
		}
		for _, outgoing := range messages {
			if response := outgoing.message.Response; response != nil {
				require.Empty(f.t, response.Refusal)
			}
			for _, order := range outgoing.message.Instruction.Transfers {
				f.leaders[order.Group] = order.To
				f.changeCount, f.changeTime = f.changeCount+1, f.now
			}
		}
	}
}

// checkProposal checks the rules that hold for every version of the map.
func (f *fleet) checkProposal(next *Map) {
	incomingCounts := map[uint64]int{}
	for index, group := range next.groups {
		if group.Target == nil {
			continue
		}
		var nodes []Node
		var added []uint64
		for _, nodeID := range group.Target {
			node, _ := next.FindNode(nodeID)
			if nodes = append(nodes, node); !slices.Contains(group.Replicas, nodeID) {
				added = append(added, nodeID)
			}
		}
		require.Len(f.t, added, 1, "a move of group %d replaces one replica", index)
		require.Equal(f.t, DefaultReplicaCount, countDomains(nodes), "domains of group %d", index)
		incomingCounts[added[0]]++
		require.LessOrEqual(f.t, incomingCounts[added[0]], maxMovesPerNode)
		if !slices.Equal(group.Target, f.current.groups[index].Target) {
			f.changeCount, f.copyCount, f.changeTime = f.changeCount+1, f.copyCount+1, f.now
		}
	}
}

// countMaxPeers returns the highest number of nodes with which one node shares a group.
func (f *fleet) countMaxPeers() (maxCount int) {
	peerIDs := map[uint64][]uint64{}
	for _, group := range f.current.groups {
		for _, nodeID := range group.Replicas {
			peerIDs[nodeID] = append(peerIDs[nodeID], subtractNodes(group.Replicas, peerIDs[nodeID])...)
			maxCount = max(maxCount, len(peerIDs[nodeID])-1)
		}
	}
	return maxCount
}

// settle runs until nothing has moved for five minutes, and checks the result.
func (f *fleet) settle(step string) {
	start, startCount, startCopyCount := f.now, f.changeCount, f.copyCount
	for f.changeTime = f.now; f.now-f.changeTime < 5*time.Minute; f.run(10 * time.Second) {
		require.Less(f.t, f.now-start, time.Hour, "%s: placement does not settle", step)
	}
	status := f.controller.describeCluster(f.now, f.current)
	require.Zero(f.t, status.MovingGroupCount+status.MisplacedGroupCount+status.DegradedGroupCount, step)
	var replicaCounts []int
	for _, node := range status.Nodes {
		if node.State == NodeActive && !f.isDown[node.ID] {
			replicaCounts = append(replicaCounts, node.ReplicaCount)
		} else {
			require.Zero(f.t, node.ReplicaCount, "%s: node %d", step, node.ID)
		}
	}
	low, high := slices.Min(replicaCounts), slices.Max(replicaCounts)
	require.LessOrEqual(f.t, high, low+2+low/8, step)

	ledDepots, heldDepots, depotCount := make([]int, len(f.current.nodes)+1), make([]int, len(f.current.nodes)+1), 0
	for index, group := range f.current.groups {
		if f.loads[index] == depotLoad {
			depotCount++
			ledDepots[f.leaders[index]]++
			for _, nodeID := range group.Replicas {
				heldDepots[nodeID]++
			}
		}
	}
	f.t.Logf("%s: %d copies; at most %d peers", step, f.copyCount-startCopyCount, f.countMaxPeers())
	f.t.Logf("%s: %d changes in %v; %d to %d replicas a node; at most %d depots held and %d led", step,
		f.changeCount-startCount, (f.changeTime - start).Round(time.Second), low, high, slices.Max(heldDepots), slices.Max(ledDepots))
	mean := float64(depotCount) / float64(len(replicaCounts))
	require.LessOrEqual(f.t, slices.Max(ledDepots), int(1.25*mean)+2, step)
	require.LessOrEqual(f.t, slices.Max(heldDepots), int(1.5*DefaultReplicaCount*mean)+2, step)
}

func TestFleetPlacement(t *testing.T) {
	const domainCount = 4
	for _, nodeCount := range []int{32, 300, 1000} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, uint64(nodeCount), buildMap(t, nodeCount/4, domainCount, 0))
			for index := range f.loads {
				f.loads[index] = uint64(f.random.ExpFloat64() * 4000)
			}
			for _, index := range f.random.Perm(MaxDefaultPartitionCount)[:40] {
				f.loads[index] = depotLoad
			}
			f.settle("start")
			for nodeID := nodeCount/4 + 1; nodeID <= nodeCount; nodeID++ {
				f.submit(ActionJoin, buildNode(uint64(nodeID), domainCount))
			}
			f.run(10 * time.Second)
			// In the middle of the moves the controller fails, and so do some destinations.
			f.replaceController()
			for index := range nodeCount / 16 {
				f.isDown[uint64(nodeCount-domainCount*index)] = true
			}
			f.settle("grow and lose")
			for nodeID := 1; nodeID <= nodeCount/2; nodeID++ {
				f.submit(ActionDrain, Node{ID: uint64(nodeID)})
			}
			f.settle("drain half")
		})
	}
}

func TestRestartMovesNoReplica(t *testing.T) {
	f := newFleet(t, 1, buildMap(t, 8, 8, 0))
	for nodeID := uint64(1); nodeID <= 8; nodeID++ {
		f.run(30 * time.Second)
		f.isDown[nodeID] = true
		f.run(30 * time.Second)
		f.isDown[nodeID] = false
	}
	f.settle("rolling restart")
	require.EqualValues(t, 1, f.current.Version)
}

func TestOnlyLastingLoadMovesReplicas(t *testing.T) {
	f := newFleet(t, 1, buildMap(t, 12, 12, 0))
	f.sizes = map[int]uint64{}
	f.run(10 * time.Minute)
	hotCount := 0
	for index := 0; hotCount < 6; index++ {
		if slices.Contains(f.current.groups[index].Replicas, 1) {
			f.loads[index], f.sizes[index] = depotLoad, 1<<30
			hotCount++
		}
	}
	f.run(lastingLoadDuration - 10*time.Second)
	require.EqualValues(t, 1, f.current.Version)
	f.run(time.Minute)
	require.Greater(t, f.current.Version, uint64(1))
}

func TestSingleDepotStaysWhereItIs(t *testing.T) {
	f := newFleet(t, 1, buildMap(t, 5, 5, 0))
	f.loads[7] = 10 * depotLoad
	f.run(time.Second)
	leader := f.leaders[7]
	f.settle("one depot")
	require.Equal(t, leader, f.leaders[7])
	require.EqualValues(t, 1, f.current.Version)
}

func TestLostDomainIsNotRebuiltInAnother(t *testing.T) {
	f := newFleet(t, 1, buildMap(t, 6, 3, 16))
	f.isDown[3], f.isDown[6] = true, true
	f.run(10 * time.Minute)
	require.EqualValues(t, 1, f.current.Version)
	require.Equal(t, 17, f.controller.describeCluster(f.now, f.current).MisplacedGroupCount)
}

func TestMoveThatKeepsALostNodeIsReplacedByItsRebuild(t *testing.T) {
	for _, state := range []NodeState{NodeRemoved, NodeActive} {
		next := buildMap(t, 5, 5, 1).clone(2)
		next.updateGroup(0, []uint64{1, 2, 3}, []uint64{1, 3, 4})
		lost, _ := next.FindNode(3)
		lost.State = state
		next.updateNode(lost)
		planWithLiveNodes(t, next, []uint64{1, 2, 4, 5})
		require.Subset(t, next.groups[0].Target, []uint64{1, 2}, state)
		require.NotContains(t, next.groups[0].Target, uint64(3), state)
	}
}

// Nodes 1 to 5 hold group 0, each in its own domain, and nodes 4 and 5 fail. Node 9 can replace only node 4, and node 10 only node 5.
func TestEachLostReplicaIsReplacedOnceItHasASuccessor(t *testing.T) {
	for name, test := range map[string]struct{ target, successorIDs, expected []uint64 }{
		"both have a successor":           {successorIDs: []uint64{9, 10}, expected: []uint64{1, 2, 3, 9, 10}},
		"only node 4 has a successor":     {successorIDs: []uint64{9}, expected: []uint64{1, 2, 3, 5, 9}},
		"only node 5 has a successor":     {successorIDs: []uint64{10}, expected: []uint64{1, 2, 3, 4, 10}},
		"successor joins during a move":   {target: []uint64{1, 2, 3, 5, 9}, successorIDs: []uint64{9, 10}, expected: []uint64{1, 2, 3, 9, 10}},
		"move without a second successor": {target: []uint64{1, 2, 3, 5, 9}, successorIDs: []uint64{9}, expected: []uint64{1, 2, 3, 5, 9}},
	} {
		t.Run(name, func(t *testing.T) {
			next := buildMap(t, 5, 5, 1).clone(2)
			next.ReplicaCount = 5
			next.updateGroup(0, []uint64{1, 2, 3, 4, 5}, test.target)
			for _, nodeID := range test.successorIDs {
				successor := buildNode(nodeID, 5)
				successor.State = NodeActive
				next.updateNode(successor)
			}
			planWithLiveNodes(t, next, append([]uint64{1, 2, 3}, test.successorIDs...))
			require.Equal(t, test.expected, next.groups[0].Target)
		})
	}
}

// Node 1 leads, so it has a second voter that the map does not assign. A target of one node would demote that voter.
func TestRemovedNodesWithoutSuccessorLeaveATargetOfTwoNodes(t *testing.T) {
	next := buildMap(t, 3, 3, 1).clone(2)
	for _, nodeID := range []uint64{2, 3} {
		removed, _ := next.FindNode(nodeID)
		removed.State = NodeRemoved
		next.updateNode(removed)
	}
	planWithLiveNodes(t, next, []uint64{1})
	require.Len(t, next.groups[0].Target, 2)
}

// The report was sent before the leader learned of the new target.
func TestArrivalAtAnEarlierTargetDoesNotEndAMove(t *testing.T) {
	earlier := buildMap(t, 6, 6, 1).clone(2)
	earlier.updateGroup(0, []uint64{1, 2, 3}, []uint64{1, 2, 4})
	current := earlier.clone(3)
	planWithLiveNodes(t, current, []uint64{1, 4, 5, 6})
	moving := current.groups[0]
	require.NotContains(t, moving.Target, uint64(2))

	for mapVersion, expected := range map[uint64][]uint64{earlier.Version: moving.Replicas, current.Version: moving.Target} {
		c, next := newFleet(t, 1, current).controller, current.clone(4)
		c.receiveReport(0, 1, &report{MapVersion: mapVersion, LedGroups: []groupReport{{Group: 0, HasArrived: true}}})
		c.settleMoves(0, next)
		require.Equal(t, expected, next.groups[0].Replicas, "report with map version %d", mapVersion)
	}
}

// planWithLiveNodes plans next once all nodes but liveIDs are lost. The first of liveIDs leads group 0.
func planWithLiveNodes(t *testing.T, next *Map, liveIDs []uint64) {
	c := newFleet(t, 1, next).controller
	for _, node := range next.nodes {
		c.getNodeHealth(0, node.ID)
	}
	now := c.config.RebuildDelay
	for _, nodeID := range liveIDs {
		c.receiveReport(now-3*time.Second, nodeID, &report{IsAvailable: true})
		c.receiveReport(now, nodeID, &report{IsAvailable: true})
	}
	c.receiveReport(now, liveIDs[0], &report{IsAvailable: true, LedGroups: []groupReport{{Group: 0, IsDegraded: true}}})
	c.planPlacement(now, next)
}

// The leaders still reach node 3, so they report no degraded group, and its domain has no successor.
func TestBalancerStartsNoMoveThatWouldBeCancelled(t *testing.T) {
	initial := buildMap(t, 3, 3, 64)
	f := newFleet(t, 1, initial)
	next := initial.clone(initial.Version + 1)
	added := buildNode(4, 3)
	added.State = NodeActive
	next.updateNode(added)
	f.controller.current = next
	f.controller.getNodeHealth(0, 3)
	var ledGroups []groupReport
	for index := range next.groups {
		ledGroups = append(ledGroups, groupReport{Group: next.getGroupID(index)})
	}
	now := f.controller.config.RebuildDelay
	for _, reportTime := range []time.Duration{now - 3*time.Second, now} {
		for _, nodeID := range []uint64{4, 2, 1} {
			f.controller.receiveReport(reportTime, nodeID, &report{IsAvailable: true, LedGroups: ledGroups})
		}
	}

	f.controller.planPlacement(now, next)
	for _, group := range next.groups {
		require.Nil(t, group.Target)
	}
}
