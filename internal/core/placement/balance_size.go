package placement

import (
	"cmp"
	"slices"
)

// A node's utilization is the share of its capacity that its replicas take.
const (
	// A node sheds replicas for their size above the mean utilization plus sizeTolerance. No move for count
	// or load takes a node beyond half of that, so it cannot undo such a move.
	sizeTolerance = 0.1
	// Above evacuationUtilization it also sheds the small replicas. Their stores would be refused with the one that fills it.
	evacuationUtilization = 0.75
	// A replica is small below the mean size on its node divided by smallReplicaDivisor.
	smallReplicaDivisor = 4
)

// getUtilization returns that of n with addedSize more bytes, or 0 if its capacity is unknown.
func (n *plannedNode) getUtilization(addedSize float64) float64 {
	if n.capacity == 0 {
		return 0
	}
	// An empty node has room for nothing if another program has filled its disk.
	return (n.roles[replicaRole].size + addedSize + 1) / n.capacity
}

func (p *planner) computeMeanUtilization() float64 {
	size, capacity := 0.0, 1.0
	for _, node := range p.nodes {
		if node.capacity > 0 && !node.isLeaving() {
			size, capacity = size+node.roles[replicaRole].size, capacity+node.capacity
		}
	}
	return size / capacity
}

// measureExcess returns by how much group would take node beyond its share of the stored bytes, or 0.
func (p *planner) measureExcess(node *plannedNode, group *plannedGroup) float64 {
	return max(0, node.getUtilization(group.health.size)-min(p.meanUtilization+sizeTolerance/2, 1))
}

// balanceSize moves replicas, the largest first, from the fullest nodes to the emptiest. Each move narrows the gap between its two nodes.
func (p *planner) balanceSize(b balancer) {
	nodes := slices.DeleteFunc(slices.Clone(p.nodes), func(node *plannedNode) bool { return node.capacity == 0 || !node.isLive || node.isLeaving() })
	compareUtilization := func(a, b *plannedNode) int { return cmp.Compare(a.getUtilization(0), b.getUtilization(0)) }
	slices.SortStableFunc(nodes, compareUtilization)
	for _, source := range slices.Backward(slices.Clone(nodes)) {
		if source.getUtilization(0) <= p.meanUtilization+sizeTolerance {
			return
		}
		held := &source.roles[replicaRole]
		groups := slices.SortedStableFunc(slices.Values(held.groups), func(a, b *plannedGroup) int { return cmp.Compare(b.health.size, a.health.size) })
		for _, group := range groups {
			size, utilization := group.health.size, source.getUtilization(0)
			isSmall := size < held.size/float64(smallReplicaDivisor*len(held.groups))
			if utilization <= p.meanUtilization+sizeTolerance/2 || isSmall && utilization < evacuationUtilization {
				break
			}
			if group.index == p.next.PartitionCount() || !b.canMove(group, source) {
				continue
			}
			index := slices.IndexFunc(nodes, func(destination *plannedNode) bool {
				// The margin keeps a large replica from alternating between two nodes.
				maxUtilization := min(utilization-max(size/source.capacity/3, sizeTolerance/2), 1)
				return destination.isAvailable && destination.getUtilization(size) <= maxUtilization && b.canAccept(group, source, destination)
			})
			if index >= 0 {
				b.move(group, source, nodes[index])
				slices.SortStableFunc(nodes, compareUtilization)
			}
		}
	}
}
