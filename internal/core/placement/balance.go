package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/replication"
)

const (
	// A group is placed by load and not by count from hotGroupLoad bytes per second, and hotGroupFactor times the median.
	hotGroupLoad, hotGroupFactor = 64 << 10, 2
	// loadCooldown is the least time between two moves of a group for its load.
	loadCooldown = time.Minute
	// A replica moves for its load after minLoadDuration, plus a second for each loadCopyRate bytes of it, up
	// to lastingLoadDuration. That outlasts most imports, which are not worth a large copy.
	minLoadDuration, lastingLoadDuration = time.Minute, 5 * time.Minute
	loadCopyRate                         = 4 << 20
	// An optional move of a hot group copies at loadCopyRate plus copyLoadFactor times its load. At full speed, it
	// takes most of a core at each end, one of which is overloaded already: journal/lost-node.md.
	copyLoadFactor = 3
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
	// copiesData makes a group move only for a load that has lasted.
	copiesData bool
	// Counts within this fraction of the mean are balanced.
	countTolerance float64
	// canMove reports whether group may move now, and canAccept whether it may move to destination.
	canMove   func(group *plannedGroup, source *plannedNode) bool
	canAccept func(group *plannedGroup, source, destination *plannedNode) bool
	move      func(group *plannedGroup, source, destination *plannedNode)
	// getCost, if not nil, ranks the moves for count.
	getCost func(group *plannedGroup, destination *plannedNode) int
}

func (p *planner) balanceReplicas() {
	// Moving a replica copies its data, so it needs a larger gain than moving a leader.
	b := balancer{
		role: replicaRole, loadTolerance: 1.5, minLoadGap: 8 * hotGroupLoad, copiesData: true, countTolerance: 0.04,
		canMove: func(group *plannedGroup, _ *plannedNode) bool { return group.canStartMove() && group.isHealthy() },
		canAccept: func(group *plannedGroup, source, destination *plannedNode) bool {
			// Half of the slots stay free for repairs.
			return destination.incomingCount < maxMovesPerNode/2 && !group.sharesDomain(destination, source)
		},
		move: func(group *plannedGroup, source, destination *plannedNode) {
			// A move for size may leave the set. The other replicas follow if they have room.
			p.startMove(group, source, destination)
			p.assignGroup(group, destination.set)
		},
	}
	p.balanceSize(b)
	p.balanceSets()
	p.gatherGroups()
	canAccept := b.canAccept
	b.canAccept = func(group *plannedGroup, source, destination *plannedNode) bool {
		return p.isSuitable(destination, group) && canAccept(group, source, destination)
	}
	for _, set := range p.sets {
		p.balance(b, set.members)
	}
}

// balanceLeaders returns the nodes that have transfers to make.
func (p *planner) balanceLeaders() []*plannedNode {
	b := balancer{
		role: leaderRole, loadTolerance: 1.25, minLoadGap: 4 * hotGroupLoad,
		canMove: func(group *plannedGroup, source *plannedNode) bool {
			return !group.isMoving && len(source.transfers) < maxTransfersPerNode
		},
		canAccept: func(group *plannedGroup, source, destination *plannedNode) bool {
			// While a replica is down, only a large gap is worth a handover that its return will reverse.
			hasLargeGap := source.getCount(leaderRole) > 1.5*destination.getCount(leaderRole)+2
			return slices.Contains(group.replicas, destination) &&
				(!group.health.isDegraded || (hasLargeGap && slices.Contains(group.health.transferees, destination.ID)))
		},
		move: func(group *plannedGroup, source, destination *plannedNode) {
			source.roles[leaderRole].removeGroup(group)
			destination.roles[leaderRole].addGroup(group)
			group.isMoving = true
			if !slices.ContainsFunc(group.replicas, func(replica *plannedNode) bool { return !replica.isAvailable }) {
				group.health.homeLeader = destination.ID
			}
			source.transfers = append(source.transfers, transfer{Group: p.next.getGroupID(group.index), To: destination.ID})
		},
		getCost: func(group *plannedGroup, destination *plannedNode) int {
			switch group.health.homeLeader {
			case destination.ID:
				return 0
			case group.health.leader:
				return 2
			}
			return 1
		},
	}
	p.returnLeaders(b)
	// Devices follow their leader, so the counts in a set differ by at most one.
	for _, set := range p.sets {
		p.balance(b, set.members)
	}
	// This pass covers the groups that are not within one set.
	b.countTolerance = 0.1
	p.balance(b, p.nodes)
	return slices.DeleteFunc(slices.Clone(p.nodes), func(node *plannedNode) bool { return len(node.transfers) == 0 })
}

// returnLeaders moves cold groups to their home leader, wherever that also improves the counts.
func (p *planner) returnLeaders(b balancer) {
	for _, group := range p.groups[:p.next.PartitionCount()] {
		source := group.leader
		if source == nil || !source.isAvailable || group.isHot || !b.canMove(group, source) {
			continue
		}
		for _, home := range group.replicas {
			isEmptier := len(home.roles[leaderRole].groups)+1 < len(source.roles[leaderRole].groups)
			if home.ID == group.health.homeLeader && home.isAvailable && isEmptier && b.canAccept(group, source, home) {
				b.move(group, source, home)
			}
		}
	}
}

func (p *planner) balance(b balancer, members []*plannedNode) {
	nodes := slices.DeleteFunc(slices.Clone(members), func(node *plannedNode) bool { return !node.isAvailable })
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
	for _, node := range members {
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
	getLoad := func(node *plannedNode) float64 { return node.roles[b.role].load / node.weight }
	totalLoad, totalWeight := 0.0, 0.0
	for _, node := range nodes {
		totalLoad, totalWeight = totalLoad+node.roles[b.role].load, totalWeight+node.weight
	}
	slices.SortStableFunc(nodes, func(a, b *plannedNode) int { return cmp.Compare(getLoad(b), getLoad(a)) })
	for _, source := range nodes {
		if getLoad(source) < max(b.minLoadGap, b.loadTolerance*totalLoad/totalWeight) {
			continue
		}
		var bestGroup *plannedGroup
		var bestDestination *plannedNode
		bestGain := 0.0
		for _, group := range source.roles[b.role].groups {
			load := group.health.load
			if !group.isHot || now < max(group.health.cooldownTime, group.health.quietTime+b.getMinLoadDuration(group)) || !b.canMove(group, source) {
				continue
			}
			for _, destination := range nodes {
				// The gain is how much the higher of the two loads falls. Requiring a
				// margin keeps a group from alternating between two nodes.
				gap := getLoad(source) - getLoad(destination)
				gain := min(load/source.weight, gap-load/destination.weight)
				if gap >= b.minLoadGap && gain >= load/source.weight/3 && gain > bestGain && b.canAccept(group, source, destination) {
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

func (b balancer) getMinLoadDuration(group *plannedGroup) time.Duration {
	if !b.copiesData {
		return 0
	}
	return min(minLoadDuration+time.Duration(group.health.size/loadCopyRate)*time.Second, lastingLoadDuration)
}

// getCountLimits returns the range of balanced counts for node. mean is for each unit of weight.
func (b balancer) getCountLimits(node *plannedNode, mean float64) (lowLimit, highLimit int) {
	return int(mean * node.weight * (1 - b.countTolerance)), int(math.Ceil(mean * node.weight * (1 + b.countTolerance)))
}

// balanceCount moves cold groups from the fullest nodes to the emptiest available ones. Every move
// lowers the sum of the squared counts, each divided by its weight, so balancing ends.
func (b balancer) balanceCount(nodes []*plannedNode, mean float64) {
	isWorthwhile := func(source, destination *plannedNode) bool {
		sourceCount, destinationCount := len(source.roles[b.role].groups), len(destination.roles[b.role].groups)
		_, highLimit := b.getCountLimits(source, mean)
		lowLimit, _ := b.getCountLimits(destination, mean)
		return float64(2*sourceCount-1)*destination.weight > float64(2*destinationCount+1)*source.weight && (sourceCount > highLimit || destinationCount < lowLimit)
	}
	// One move per source and pass keeps the order of the nodes close to the truth.
	for hasMoved := true; hasMoved; {
		hasMoved = false
		slices.SortStableFunc(nodes, func(first, second *plannedNode) int {
			return cmp.Compare(first.getCount(b.role), second.getCount(b.role))
		})
		for _, source := range slices.Backward(nodes) {
			for _, destination := range nodes {
				if destination.getCount(b.role) >= source.getCount(b.role) {
					break
				}
				if destination.isAvailable && isWorthwhile(source, destination) && b.moveCheapestGroup(source, destination) {
					hasMoved = true
					break
				}
			}
		}
	}
}

// moveCheapestGroup moves one of the cold groups with the lowest cost. A hash chooses
// among them, so that destination gets its share of the stores and their devices.
func (b balancer) moveCheapestGroup(source, destination *plannedNode) bool {
	var best *plannedGroup
	bestCost := 0
	hashGroup := func(group *plannedGroup) uint64 {
		return replication.HashGroupAndNode(uint64(group.index), destination.ID)
	}
	for _, group := range source.roles[b.role].groups {
		cost := 0
		if b.getCost != nil {
			cost = b.getCost(group, destination)
		}
		isCheaper := best == nil || cmp.Or(cmp.Compare(cost, bestCost), cmp.Compare(hashGroup(group), hashGroup(best))) < 0
		if !group.isHot && isCheaper && b.canAccept(group, source, destination) && b.canMove(group, source) {
			best, bestCost = group, cost
		}
	}
	if best != nil {
		b.move(best, source, destination)
	}
	return best != nil
}
