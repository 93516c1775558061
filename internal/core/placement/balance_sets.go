package placement

import (
	"cmp"
	"math"
	"slices"
)

// maxArrivingGroupCount bounds the groups that the balancer has assigned to a set and that have not arrived.
// Their sizes count for its nodes only once they move.
const maxArrivingGroupCount = 2 * maxMovesPerNode

// plannedSet is a replicaSet in one plan. To a balancer, it is a node that holds the groups that are assigned to it.
type plannedSet struct {
	plannedNode
	members []*plannedNode
	// arrivingCount counts its groups with a replica in another set.
	arrivingCount int
}

func newPlannedSet(id uint64, weight float64) *plannedSet {
	set := &plannedSet{plannedNode: plannedNode{Node: Node{ID: id}, weight: weight}}
	set.set = set
	return set
}

// updateSets forms the sets again after nodes have come or gone, and assigns every group to one.
// With too few failure domains, the plan treats the cluster as one set and leaves the map's sets alone.
func (p *planner) updateSets() {
	previousSetIDs := map[uint64]uint64{}
	for nodeID, index := range p.next.sets.indexNodes() {
		previousSetIDs[nodeID] = p.next.sets.List[index].ID
	}
	var members []Node
	var silentIDs []uint64
	for _, node := range p.nodes {
		if !node.isLeaving() && (previousSetIDs[node.ID] != 0 || node.isAvailable || len(node.roles[replicaRole].groups) > 0) {
			if members = append(members, node.Node); !node.isLive {
				silentIDs = append(silentIDs, node.ID)
			}
		}
	}
	drafts := p.next.formSets(members, silentIDs)
	if drafts == nil {
		whole := p.addSet(0, 1, members)
		for _, group := range p.groups {
			group.set = whole
		}
		return
	}
	setsByID := map[uint64]*plannedSet{}
	for _, draft := range drafts {
		setsByID[draft.id] = p.addSet(draft.id, computeWeight(draft.nodes, p.next.ReplicaCount), draft.nodes)
	}
	var unassigned []*plannedGroup
	for _, group := range p.groups {
		hasChangedSet := func(node *plannedNode) bool { return node.set != nil && node.set.ID != previousSetIDs[node.ID] }
		if set := setsByID[p.next.groups[group.index].SetID]; set != nil && !slices.ContainsFunc(group.replicas, hasChangedSet) {
			p.assignGroup(group, set)
		} else {
			unassigned = append(unassigned, group)
		}
	}
	for _, group := range unassigned {
		p.assignGroup(group, slices.MaxFunc(p.sets, func(a, b *plannedSet) int {
			return cmp.Or(cmp.Compare(group.countReplicasIn(a), group.countReplicasIn(b)), cmp.Compare(b.getCount(replicaRole), a.getCount(replicaRole)))
		}))
	}
}

func (p *planner) addSet(id uint64, weight float64, nodes []Node) *plannedSet {
	set := newPlannedSet(id, weight)
	var availableNodes []Node
	for _, node := range nodes {
		member := p.getNode(node.ID)
		if member.set, set.members = set, append(set.members, member); member.isAvailable {
			availableNodes = append(availableNodes, node)
		}
	}
	set.isAvailable = countDomains(availableNodes) >= p.next.ReplicaCount
	p.sets = append(p.sets, set)
	return set
}

func (g *plannedGroup) countReplicasIn(set *plannedSet) (count int) {
	for _, replica := range g.replicas {
		if replica.set == set {
			count++
		}
	}
	return count
}

// assignGroup makes set the one in which group belongs. gatherGroups then moves its replicas.
func (p *planner) assignGroup(group *plannedGroup, set *plannedSet) {
	if group.set == set {
		return
	}
	if group.set != nil {
		group.set.roles[replicaRole].removeGroup(group)
	}
	group.set = set
	set.roles[replicaRole].addGroup(group)
	if group.countReplicasIn(set) < len(group.replicas) {
		set.arrivingCount++
	}
	if assigned := &p.next.groups[group.index]; assigned.SetID != set.ID {
		assigned.SetID, assigned.Version = set.ID, p.next.Version
	}
}

// balanceSets assigns groups to other sets, for their load and for their count.
func (p *planner) balanceSets() {
	var sets []*plannedNode
	totalWeight := 0.0
	for _, set := range p.sets {
		sets, totalWeight = append(sets, &set.plannedNode), totalWeight+set.weight
	}
	meanCount := float64(len(p.groups)) / totalWeight
	b := balancer{
		role: replicaRole, loadTolerance: 1.25, minLoadGap: 8 * hotGroupLoad, copiesData: true, countTolerance: 0.02,
		canMove: func(group *plannedGroup, _ *plannedNode) bool {
			return group.index != p.next.PartitionCount() && !group.isMoving && group.isHealthy()
		},
		canAccept: func(group *plannedGroup, _, destination *plannedNode) bool {
			return destination.isAvailable && destination.set.arrivingCount < maxArrivingGroupCount &&
				!slices.ContainsFunc(destination.set.members, func(member *plannedNode) bool { return p.measureExcess(member, group) > 0 })
		},
		getCost: func(group *plannedGroup, destination *plannedNode) int {
			return len(group.replicas) - group.countReplicasIn(destination.set)
		},
		move: func(group *plannedGroup, _, destination *plannedNode) { p.assignGroup(group, destination.set) },
	}
	// Devices follow the groups. While imports make all of those hot, none could return to even out their counts.
	forLoad := b
	forLoad.canAccept = func(group *plannedGroup, source, destination *plannedNode) bool {
		lowLimit, _ := b.getCountLimits(source, meanCount)
		_, highLimit := b.getCountLimits(destination, meanCount)
		return len(source.roles[replicaRole].groups) >= lowLimit && len(destination.roles[replicaRole].groups) <= highLimit && b.canAccept(group, source, destination)
	}
	forLoad.balanceLoad(p.now, sets)
	b.balanceCount(sets, meanCount)
}

// gatherGroups moves one replica of each group into the group's set.
func (p *planner) gatherGroups() {
	for _, group := range p.groups {
		if !group.canStartMove() || !group.isHealthy() {
			continue
		}
		// The leader moves last, so that it changes only once.
		sources := slices.DeleteFunc(slices.Clone(group.replicas), func(replica *plannedNode) bool { return replica.set == group.set || replica == group.leader })
		if group.leader.set != group.set && slices.Contains(group.replicas, group.leader) {
			sources = append(sources, group.leader)
		}
		for _, source := range sources {
			destination, _ := p.findDestination(group, source, func(node *plannedNode) bool {
				return p.isSuitable(node, group) && node.incomingCount < getGatherLimit(group, source, node)
			})
			if destination != nil {
				p.startMove(group, source, destination)
				break
			}
		}
	}
}

// isSuitable reports whether node is an available member of the set of group, with room for it.
func (p *planner) isSuitable(node *plannedNode, group *plannedGroup) bool {
	return node.set == group.set && node.isAvailable && p.measureExcess(node, group) == 0
}

// getGatherLimit returns the number of incoming moves up to which destination takes a replica of group. A move
// that only saves peers, as after an upgrade, runs alone. Half of the slots always stay free for repairs.
func getGatherLimit(group *plannedGroup, source, destination *plannedNode) int {
	if !group.isHot && math.Ceil(1.05*destination.getCount(replicaRole)) >= source.getCount(replicaRole) {
		return 1
	}
	return maxMovesPerNode / 2
}
