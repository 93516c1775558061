package placement

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// hotGroupLoad is the load, in bytes per second, from which a group is placed by load and not by count.
	hotGroupLoad = 64 << 10
	// loadCooldown is the least time between two moves of a group for its load.
	loadCooldown = time.Minute
	// lastingLoadDuration outlasts most imports, which would leave nodes with very different numbers of replicas.
	lastingLoadDuration = 5 * time.Minute
	// maxTransfersPerNode bounds the leaderships that a node hands over in one plan.
	maxTransfersPerNode = 64
)

// balancer spreads one role over the available nodes, by load and by count. The two
// are separate goals: hot groups move only for load, and cold ones only for count. A
// combined weight would move hundreds of idle groups, which cost nothing, for one hot one.
type balancer struct {
	role role
	// A node sheds load above the mean times loadTolerance, and only to a node that has minLoadGap less.
	loadTolerance, minLoadGap float64
	// A group moves for its load only after it has had load for minLoadDuration.
	minLoadDuration time.Duration
	// Counts within this fraction of the mean are balanced.
	countTolerance float64
	// canMove reports whether group may move now, and canAccept whether it may move to destination.
	canMove   func(group *plannedGroup, source *plannedNode) bool
	canAccept func(group *plannedGroup, source, destination *plannedNode) bool
	move      func(group *plannedGroup, source, destination *plannedNode)
}

func (p *planner) balanceReplicas() {
	// Moving a replica copies its data, so it needs a larger gain than moving a leader.
	b := balancer{
		role: replicaRole, loadTolerance: 1.5, minLoadGap: 8 * hotGroupLoad, minLoadDuration: lastingLoadDuration, countTolerance: 0.05,
		canMove: func(group *plannedGroup, _ *plannedNode) bool {
			// The leader may still reach a lost node, but its rebuild would cancel the move.
			return group.canStartMove() && !group.health.isDegraded &&
				!slices.ContainsFunc(group.replicas, func(replica *plannedNode) bool { return replica.isLost })
		},
		canAccept: func(group *plannedGroup, source, destination *plannedNode) bool {
			// Half of the slots stay free for repairs.
			return destination.incomingCount < maxMovesPerNode/2 && !group.sharesDomain(destination, source)
		},
		move: p.startMove,
	}
	p.balanceSize(b)
	canAccept := b.canAccept
	b.canAccept = func(group *plannedGroup, source, destination *plannedNode) bool {
		return p.measureExcess(destination, group) == 0 && canAccept(group, source, destination)
	}
	p.balance(b)
}

// balanceLeaders returns the nodes that have transfers to make.
func (p *planner) balanceLeaders() []*plannedNode {
	p.balance(balancer{
		role: leaderRole, loadTolerance: 1.25, minLoadGap: 4 * hotGroupLoad, countTolerance: 0.1,
		canMove: func(group *plannedGroup, source *plannedNode) bool {
			return !group.isMoving && !group.health.isDegraded && len(source.transfers) < maxTransfersPerNode
		},
		canAccept: func(group *plannedGroup, _, destination *plannedNode) bool {
			return slices.Contains(group.replicas, destination)
		},
		move: func(group *plannedGroup, source, destination *plannedNode) {
			source.roles[leaderRole].removeGroup(group)
			destination.roles[leaderRole].addGroup(group)
			group.isMoving = true
			source.transfers = append(source.transfers, transfer{Group: p.next.getGroupID(group.index), To: destination.ID})
		},
	})
	return slices.DeleteFunc(slices.Clone(p.nodes), func(node *plannedNode) bool { return len(node.transfers) == 0 })
}

func (p *planner) balance(b balancer) {
	nodes := slices.DeleteFunc(slices.Clone(p.nodes), func(node *plannedNode) bool { return !node.isAvailable })
	if len(nodes) == 0 {
		return
	}
	canMove := b.canMove
	b.canMove = func(group *plannedGroup, source *plannedNode) bool {
		// Moving the metadata group for balance would restart the controller and gain nothing.
		return group.index != p.next.PartitionCount() && canMove(group, source)
	}
	b.balanceLoad(p.now, nodes)
	totalCount, nodeCount := 0, 0
	for _, node := range p.nodes {
		// A node that is briefly down keeps its replicas, so its absence must not shift their mean.
		if node.isAvailable || (b.role == replicaRole && !node.isLeaving()) {
			totalCount, nodeCount = totalCount+len(node.roles[b.role].groups), nodeCount+1
		}
		// A node that can take no work, such as one with a nearly full disk, still gives up its surplus replicas.
		if b.role == replicaRole && !node.isAvailable && node.isLive && !node.isLeaving() {
			nodes = append(nodes, node)
		}
	}
	b.balanceCount(nodes, float64(totalCount)/float64(nodeCount))
}

// balanceLoad moves at most one hot group from each overloaded node.
func (b balancer) balanceLoad(now time.Duration, nodes []*plannedNode) {
	getLoad := func(node *plannedNode) float64 { return node.roles[b.role].load }
	totalLoad := 0.0
	for _, node := range nodes {
		totalLoad += getLoad(node)
	}
	slices.SortStableFunc(nodes, func(a, b *plannedNode) int { return cmp.Compare(getLoad(b), getLoad(a)) })
	for _, source := range nodes {
		if getLoad(source) < max(b.minLoadGap, b.loadTolerance*totalLoad/float64(len(nodes))) {
			continue
		}
		var bestGroup *plannedGroup
		var bestDestination *plannedNode
		bestGain := 0.0
		for _, group := range source.roles[b.role].groups {
			load := group.health.load
			if load < hotGroupLoad || now < max(group.health.cooldownTime, group.health.quietTime+b.minLoadDuration) || !b.canMove(group, source) {
				continue
			}
			for _, destination := range nodes {
				// The gain is how much the higher of the two loads falls. Requiring a
				// margin keeps a group from alternating between two nodes.
				gap := getLoad(source) - getLoad(destination)
				gain := min(load, gap-load)
				if gap >= b.minLoadGap && gain >= load/3 && gain > bestGain && b.canAccept(group, source, destination) {
					bestGroup, bestDestination, bestGain = group, destination, gain
				}
			}
		}
		if bestGroup != nil {
			bestGroup.health.cooldownTime = now + loadCooldown
			b.move(bestGroup, source, bestDestination)
		}
	}
}

// balanceCount moves cold groups from the fullest nodes to the emptiest available ones. Every move
// lowers the sum of the squared counts, so balancing ends.
func (b balancer) balanceCount(nodes []*plannedNode, mean float64) {
	getCount := func(node *plannedNode) int { return len(node.roles[b.role].groups) }
	lowLimit, highLimit := int(mean*(1-b.countTolerance)), int(math.Ceil(mean*(1+b.countTolerance)))
	isWorthwhile := func(source, destination *plannedNode) bool {
		return getCount(source) > getCount(destination)+1 && (getCount(source) > highLimit || getCount(destination) < lowLimit)
	}
	// One move per source and pass keeps the order of the nodes close to the truth.
	for hasMoved := true; hasMoved; {
		hasMoved = false
		slices.SortStableFunc(nodes, func(a, b *plannedNode) int { return cmp.Compare(getCount(a), getCount(b)) })
		for _, source := range slices.Backward(nodes) {
			for _, destination := range nodes {
				if getCount(destination) >= getCount(source) {
					break
				}
				if destination.isAvailable && isWorthwhile(source, destination) && b.moveColdestGroup(source, destination) {
					hasMoved = true
					break
				}
			}
		}
	}
}

func (b balancer) moveColdestGroup(source, destination *plannedNode) bool {
	var coldest *plannedGroup
	for _, group := range source.roles[b.role].groups {
		if group.health.load < hotGroupLoad && (coldest == nil || group.health.load < coldest.health.load) &&
			b.canAccept(group, source, destination) && b.canMove(group, source) {
			coldest = group
		}
	}
	if coldest != nil {
		b.move(coldest, source, destination)
	}
	return coldest != nil
}
