package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/replication"
)

// maxMovesPerNode bounds the moves in progress that copy a replica to a node, and
// those that copy from it. The Host further bounds the snapshots and their rate.
const maxMovesPerNode = 8

// role is one of the two things that are spread over the nodes.
type role int

const (
	replicaRole role = iota
	leaderRole
	roleCount
)

// planner is the working state of one plan. It counts a move as done when it starts.
type planner struct {
	now    time.Duration
	next   *Map
	nodes  []*plannedNode
	groups []*plannedGroup
	// sets is empty before updateSets.
	sets            []*plannedSet
	meanUtilization float64
}

type plannedNode struct {
	Node
	// isAvailable: it is active, and has been reporting that it can take work for a while.
	isAvailable   bool
	isOnProbation bool
	isLost        bool
	isLive        bool
	roles         [roleCount]share
	// set is nil for a node that is leaving or has yet to become available.
	set *plannedSet
	// weight is the share of a role that it should have. It is 1, except in a plannedSet.
	weight float64
	// capacity is in bytes, or 0 if it is unknown.
	capacity float64

	incomingCount, outgoingCount int
	transfers                    []transfer
}

// isLeaving reports whether n is draining, removed, or silent for longer than the rebuild delay.
func (n *plannedNode) isLeaving() bool { return n.State != NodeActive || n.isLost }

// getCount returns the number of groups of a role, for each unit of weight.
func (n *plannedNode) getCount(role role) float64 {
	return float64(len(n.roles[role].groups)) / n.weight
}

// share is a node's part of a role.
type share struct {
	groups     []*plannedGroup
	load, size float64
}

func (s *share) addGroup(group *plannedGroup) {
	s.groups, s.load, s.size = append(s.groups, group), s.load+group.health.load, s.size+group.health.size
}

func (s *share) removeGroup(group *plannedGroup) {
	s.groups = slices.DeleteFunc(s.groups, func(other *plannedGroup) bool { return other == group })
	s.load, s.size = s.load-group.health.load, s.size-group.health.size
}

type plannedGroup struct {
	index    int
	health   *groupHealth
	replicas []*plannedNode
	set      *plannedSet
	// leader is nil without a recent report.
	leader          *plannedNode
	isMoving, isHot bool
}

func (c *controller) newPlanner(now time.Duration, next *Map) *planner {
	p := &planner{now: now, next: next}
	for _, node := range next.nodes {
		health := c.getNodeHealth(now, node.ID)
		isLive, isLost := c.isLive(now, health), c.isLost(now, node)
		isUsable := isLive && !isLost && node.State == NodeActive
		p.nodes = append(p.nodes, &plannedNode{
			Node: node, weight: 1, capacity: float64(health.capacity), isLive: isLive, isLost: isLost, isOnProbation: isUsable && health.isOnProbation,
			isAvailable: isUsable && health.reportTime-health.availableTime >= 2*next.getReportInterval(),
		})
	}
	groups, loads := make([]plannedGroup, len(next.groups)), make([]float64, len(next.groups))
	for index := range loads {
		loads[index] = c.groups[index].load
	}
	slices.Sort(loads)
	hotLoad := max(hotGroupLoad, hotGroupFactor*loads[(len(loads)-1)/2])
	for index, assigned := range next.groups {
		group := &groups[index]
		*group = plannedGroup{index: index, health: &c.groups[index], isMoving: assigned.Target != nil, isHot: c.groups[index].load >= hotLoad}
		for _, nodeID := range assigned.getDestination() {
			node := p.getNode(nodeID)
			group.replicas = append(group.replicas, node)
			node.roles[replicaRole].addGroup(group)
			if !slices.Contains(assigned.Replicas, nodeID) {
				node.incomingCount++
			}
		}
		if group.health.leader != 0 && now-group.health.reportTime < c.getSilenceLimit() {
			group.leader = p.getNode(group.health.leader)
			group.leader.roles[leaderRole].addGroup(group)
			if group.isMoving {
				group.leader.outgoingCount++
			}
		}
		p.groups = append(p.groups, group)
	}
	p.meanUtilization = p.computeMeanUtilization()
	return p
}

func (p *planner) getNode(nodeID uint64) *plannedNode {
	index, _ := p.next.findNodeIndex(nodeID)
	return p.nodes[index]
}

// canStartMove reports whether group has a leader that can send one more snapshot.
func (g *plannedGroup) canStartMove() bool {
	return !g.isMoving && g.leader != nil && g.leader.outgoingCount < maxMovesPerNode
}

// isHealthy reports whether group may move for another reason than a repair. Its leader may
// still reach a lost node, but the rebuild of that would cancel the move.
func (g *plannedGroup) isHealthy() bool {
	return g.leader != nil && !g.health.isDegraded && !slices.ContainsFunc(g.replicas, func(replica *plannedNode) bool { return replica.isLost })
}

// canChangeTarget reports whether group can start a move, or has a leader that executes one.
func (g *plannedGroup) canChangeTarget() bool {
	return g.canStartMove() || (g.isMoving && g.leader != nil)
}

// sharesDomain reports whether node is in the domain of a replica other than ignored.
func (g *plannedGroup) sharesDomain(node, ignored *plannedNode) bool {
	for _, replica := range g.replicas {
		if replica != ignored && replica.SharesDomain(node.Node) {
			return true
		}
	}
	return false
}

// findMisplacedReplica reports whether group needs a repair, and returns the replica to replace, or nil to add one.
// It skips the leaving replicas for which canLeave is false.
func (p *planner) findMisplacedReplica(group *plannedGroup, canLeave func(*plannedGroup, *plannedNode) bool) (*plannedNode, bool) {
	var misplaced *plannedNode
	for _, replica := range group.replicas {
		if replica.isLeaving() && (misplaced == nil || replica.isLost || (!replica.isLive && !misplaced.isLost)) && canLeave(group, replica) {
			misplaced = replica
		}
	}
	if misplaced != nil || len(group.replicas) < p.next.ReplicaCount {
		return misplaced, true
	}
	for _, replica := range group.replicas {
		if group.sharesDomain(replica, replica) && (misplaced == nil || len(replica.roles[replicaRole].groups) > len(misplaced.roles[replicaRole].groups)) {
			misplaced = replica
		}
	}
	return misplaced, misplaced != nil
}

// repairGroups starts the moves that restore redundancy, then those that drain nodes or separate domains.
func (p *planner) repairGroups() {
	for _, isUrgent := range []bool{true, false} {
		// The metadata group is last in p.groups, and the first to repair.
		for _, group := range slices.Backward(p.groups) {
			if isUrgent {
				p.replaceLostReplicas(group)
			} else {
				p.replaceAwaitedReplica(group)
			}
			if !group.canStartMove() {
				continue
			}
			if source, isMisplaced := p.findMisplacedReplica(group, p.canLeave); isMisplaced && isUrgent == (source == nil || !source.isLive) {
				p.replaceReplica(group, source)
			}
		}
	}
}

// replaceLostReplicas takes every lost node out of the target of group, even during a move. After a
// cancelled move, a lost node may not be a voter, and then a move that keeps it cannot finish.
func (p *planner) replaceLostReplicas(group *plannedGroup) {
	if !group.canChangeTarget() {
		return
	}
	for _, replica := range slices.Clone(group.replicas) {
		if replica.isLost {
			p.replaceReplica(group, replica)
		}
	}
}

// replaceAwaitedReplica replaces the silent source of a cancelled move before the rebuild
// delay, if another move or a drain would otherwise wait for it to regain its vote.
func (p *planner) replaceAwaitedReplica(group *plannedGroup) {
	awaitedIDs := group.health.awaitedNodes
	if len(awaitedIDs) == 0 || !group.canChangeTarget() || slices.ContainsFunc(awaitedIDs, func(nodeID uint64) bool {
		return !slices.ContainsFunc(group.replicas, func(replica *plannedNode) bool { return replica.ID == nodeID && !replica.isLive })
	}) {
		return
	}
	hasLeavingMember := slices.ContainsFunc(p.nodes, func(node *plannedNode) bool {
		return node.isLeaving() && slices.Contains(group.health.incomingNodes, node.ID)
	})
	if group.isMoving || hasLeavingMember {
		p.replaceReplica(group, p.getNode(awaitedIDs[0]))
	}
}

// delaysRebuild reports whether the move of assigned replaces no lost replica, although another move could.
func (p *planner) delaysRebuild(assigned assignment) (canRebuild bool) {
	group := &plannedGroup{index: assigned.Index, health: p.groups[assigned.Index].health}
	for _, nodeID := range assigned.Replicas {
		group.replicas = append(group.replicas, p.getNode(nodeID))
	}
	for _, replica := range group.replicas {
		if replica.isLost && !slices.Contains(assigned.Target, replica.ID) {
			return false
		}
		canRebuild = canRebuild || (replica.isLost && p.canLeave(group, replica))
	}
	return canRebuild
}

// replaceReplica moves the replica on source, or adds one if source is nil, provided that a node can take it.
func (p *planner) replaceReplica(group *plannedGroup, source *plannedNode) {
	destination, isPossible := p.findSuccessor(group, source)
	// With a target of one node, the leader would demote a live voter that a cancelled move has left.
	canShrink := !group.isMoving || len(group.replicas) > 2
	if destination != nil {
		p.startMove(group, source, destination)
	} else if !isPossible && source != nil && source.State == NodeRemoved && canShrink {
		// A removed node never returns, so it leaves even without a successor.
		p.startMove(group, source, nil)
		p.dropSilentReplica(group)
	}
}

// dropSilentReplica follows a removal that has left four or six replicas. Those exclude nobody, so each restart
// would wait for one that is down. That node gets a new replica when it returns.
func (p *planner) dropSilentReplica(group *plannedGroup) {
	index := slices.IndexFunc(group.replicas, func(replica *plannedNode) bool { return !replica.isLive })
	if index >= 0 && len(group.replicas) > 2 && len(group.replicas)%2 == 0 {
		p.startMove(group, group.replicas[index], nil)
	}
}

// canLeave reports whether a move can take source out of group, now or once a busy node has a free slot.
func (p *planner) canLeave(group *plannedGroup, source *plannedNode) bool {
	_, isPossible := p.findSuccessor(group, source)
	return isPossible || source.State == NodeRemoved
}

// findSuccessor is findDestination for a replica that must move.
func (p *planner) findSuccessor(group *plannedGroup, source *plannedNode) (*plannedNode, bool) {
	if destination, isPossible := p.findDestination(group, source, func(node *plannedNode) bool { return p.isSuitable(node, group) }); isPossible {
		return destination, true
	}
	if destination, isPossible := p.findDestination(group, source, func(node *plannedNode) bool { return node.isAvailable }); isPossible {
		return destination, true
	}
	// A probation can last for minutes, which a rebuild or a drain should not wait for.
	return p.findDestination(group, source, func(node *plannedNode) bool { return node.isOnProbation })
}

// findDestination returns the emptiest candidate that may take over from source, which may be nil.
// If all such nodes are busy, it returns nil and true.
func (p *planner) findDestination(group *plannedGroup, source *plannedNode, isCandidate func(*plannedNode) bool) (best *plannedNode, isPossible bool) {
	// Where the replica already shares a domain and cannot stay, its successor may too.
	mayShare := source != nil && source.isLeaving() && group.sharesDomain(source, source)
	compareNodes := func(a, b *plannedNode) int {
		order := cmp.Compare(len(a.roles[replicaRole].groups), len(b.roles[replicaRole].groups))
		if group.isHot {
			order = cmp.Or(cmp.Compare(a.roles[replicaRole].load, b.roles[replicaRole].load), order)
		}
		order = cmp.Or(cmp.Compare(p.measureExcess(a, group), p.measureExcess(b, group)), order)
		return cmp.Or(order, cmp.Compare(replication.HashGroupAndNode(uint64(group.index), a.ID), replication.HashGroupAndNode(uint64(group.index), b.ID)))
	}
	for _, node := range p.nodes {
		if !isCandidate(node) || node.getUtilization(group.health.size) > 1 || slices.Contains(group.replicas, node) || (!mayShare && group.sharesDomain(node, source)) {
			continue
		}
		isPossible = true
		if node.incomingCount < maxMovesPerNode && (best == nil || compareNodes(node, best) < 0) {
			best = node
		}
	}
	return best, isPossible
}

// startMove replaces source by destination. Either may be nil. If group is moving, it changes the target of that move.
func (p *planner) startMove(group *plannedGroup, source, destination *plannedNode) {
	if source != nil {
		group.replicas = slices.DeleteFunc(group.replicas, func(node *plannedNode) bool { return node == source })
		source.roles[replicaRole].removeGroup(group)
	}
	if destination != nil {
		group.replicas = append(group.replicas, destination)
		destination.roles[replicaRole].addGroup(group)
		destination.incomingCount++
	}
	if !group.isMoving {
		group.isMoving = true
		group.leader.outgoingCount++
	}
	var target []uint64
	for _, node := range group.replicas {
		target = append(target, node.ID)
	}
	slices.Sort(target)
	p.next.updateGroup(group.index, p.next.groups[group.index].Replicas, target)
}

// recordUnassignedLeaders must follow the calls of updateGroup, which clear assignment.UnassignedLeader.
// The destination of a cancelled move keeps its vote, and can lead, until another node has caught up.
func (p *planner) recordUnassignedLeaders() {
	for _, group := range p.groups {
		assigned := &p.next.groups[group.index]
		var leaderID uint64
		if leader := group.leader; leader != nil && !slices.Contains(assigned.Replicas, leader.ID) && !slices.Contains(assigned.Target, leader.ID) {
			leaderID = leader.ID
		}
		if assigned.UnassignedLeader != leaderID {
			assigned.UnassignedLeader, assigned.Version = leaderID, p.next.Version
		}
	}
}
