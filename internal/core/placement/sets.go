package placement

import (
"os"
	"cmp"
	"slices"
)

// replicaSet is a few nodes that hold the same groups. A node batches its messages by peer, so
// its cost grows with its peers: journal/replica-sets.md. A set spans at least Map.ReplicaCount
// failure domains, and has that many nodes unless some are left over.
type replicaSet struct {
	// ID is not 0.
	ID uint64 `json:"id"`
	// NodeIDs is sorted.
	NodeIDs []uint64 `json:"nodes"`
}

// replicaSets is immutable. It is nil until the cluster has had enough failure domains, and in a map of release 0.3.0.
type replicaSets struct {
	// Version is the version of the Map that last changed the sets.
	Version uint64       `json:"version"`
	List    []replicaSet `json:"list"`
}

func (s *replicaSets) getVersion() uint64 {
	if s == nil {
		return 0
	}
	return s.Version
}

func (s *replicaSets) getList() []replicaSet {
	if s == nil {
		return nil
	}
	return s.List
}

// indexNodes returns the index in List by node ID.
func (s *replicaSets) indexNodes() map[uint64]int {
	setIndexes := map[uint64]int{}
	for index, set := range s.getList() {
		for _, nodeID := range set.NodeIDs {
			setIndexes[nodeID] = index
		}
	}
	return setIndexes
}

// CountSets returns the number of replica sets.
func (m *Map) CountSets() int { return len(m.sets.getList()) }

// FindSetID returns the replica set of a node, or 0 if it is in none.
func (m *Map) FindSetID(nodeID uint64) uint64 {
	for _, set := range m.sets.getList() {
		if slices.Contains(set.NodeIDs, nodeID) {
			return set.ID
		}
	}
	return 0
}

// ListNeighborhood returns the nodes with which a node compares its health, itself included: those of its set, which alone can take
// over its work. A node in no set counts for the one with which it shares the most groups, so the relation is symmetric.
func (m *Map) ListNeighborhood(nodeID uint64) []Node {
	sets, nodes := m.sets.getList(), m.Nodes()
	if len(sets) < 2 || m.ReplicaCount == 1 {
		return nodes
	}
	setIndexes := m.sets.indexNodes()
	findSetIndex := func(nodeID uint64) int {
		if index, isFound := setIndexes[nodeID]; isFound {
			return index
		}
		best, sharedCounts := int(nodeID%uint64(len(sets))), make([]int, len(sets))
		for _, group := range m.ListGroups(nodeID) {
			for _, otherID := range group.Nodes {
				if index, isFound := setIndexes[otherID]; isFound {
					if sharedCounts[index]++; sharedCounts[index] > sharedCounts[best] {
						best = index
					}
				}
			}
		}
		return best
	}
	ownIndex := findSetIndex(nodeID)
	return slices.DeleteFunc(nodes, func(node Node) bool { return findSetIndex(node.ID) != ownIndex })
}

// computeWeight returns how many groups nodes can hold for each replica on the fullest of them.
// A group has at most one replica in a domain, which limits what a large domain adds.
func computeWeight(nodes []Node, replicaCount int) float64 {
	var domainSizes []int
	for index, node := range nodes {
		if !slices.ContainsFunc(nodes[:index], node.SharesDomain) {
			domainSizes = append(domainSizes, countSharingNodes(nodes, node))
		}
	}
	slices.Sort(domainSizes)
	nodeCount := len(nodes)
	for _, size := range slices.Backward(domainSizes) {
		if size*replicaCount <= nodeCount {
			break
		}
		nodeCount, replicaCount = nodeCount-size, replicaCount-1
	}
	return float64(nodeCount) / float64(replicaCount)
}

func countSharingNodes(nodes []Node, node Node) (count int) {
	for _, other := range nodes {
		if other.SharesDomain(node) {
			count++
		}
	}
	return count
}

// draftSet is a replicaSet that is being formed.
type draftSet struct {
	id    uint64
	nodes []Node
}

// setBuilder holds the state of one call of formSets.
type setBuilder struct {
	replicaCount int
	sets         []draftSet
	unassigned   []Node
	// sharedCounts holds the number of groups on both of two nodes, by their IDs.
	sharedCounts map[[2]uint64]int
}

// formSets divides nodes into as many sets as their failure domains allow, and changes as few of the existing
// ones as it can. It returns nil, and changes nothing, if nodes has fewer domains than a group has replicas.
func (m *Map) formSets(nodes []Node, silentIDs []uint64) []draftSet {
	if os.Getenv("EXP_RANDOM") != "" || countDomains(nodes) < m.ReplicaCount {
		return nil
	}
	b, lastID := m.newSetBuilder(nodes)
	for index := 0; index < len(b.sets); index++ {
		if !b.completeSet(index) {
			b.unassigned = append(b.unassigned, b.sets[index].nodes...)
			b.sets, index = slices.Delete(b.sets, index, index+1), index-1
		}
	}
	for isComplete := true; isComplete; {
		lastID++
		b.sets = append(b.sets, draftSet{id: lastID})
		isComplete = b.completeSet(len(b.sets) - 1)
	}
	b.sets = b.sets[:len(b.sets)-1]
	for _, node := range b.unassigned {
		b.addLeftoverNode(node, silentIDs)
	}
	list := make([]replicaSet, len(b.sets))
	for index, set := range b.sets {
		slices.SortFunc(set.nodes, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
		list[index].ID = set.id
		for _, node := range set.nodes {
			list[index].NodeIDs = append(list[index].NodeIDs, node.ID)
		}
	}
	if !slices.EqualFunc(list, m.sets.getList(), func(a, b replicaSet) bool { return a.ID == b.ID && slices.Equal(a.NodeIDs, b.NodeIDs) }) {
		m.sets = &replicaSets{m.Version, list}
	}
	return b.sets
}

func (m *Map) newSetBuilder(nodes []Node) (b *setBuilder, lastID uint64) {
	b = &setBuilder{replicaCount: m.ReplicaCount, sharedCounts: map[[2]uint64]int{}}
	for _, set := range m.sets.getList() {
		b.sets, lastID = append(b.sets, draftSet{id: set.ID}), max(lastID, set.ID)
	}
	setIndexes := m.sets.indexNodes()
	for _, node := range nodes {
		if index, isFound := setIndexes[node.ID]; isFound {
			b.sets[index].nodes = append(b.sets[index].nodes, node)
		} else {
			b.unassigned = append(b.unassigned, node)
		}
	}
	for _, group := range m.groups {
		for _, firstID := range group.getDestination() {
			for _, secondID := range group.getDestination() {
				b.sharedCounts[[2]uint64{firstID, secondID}]++
			}
		}
	}
	return b, lastID
}

// countSharedGroups returns the replicas that the other nodes have of the groups of node. They stay where they are if all are in one set.
func (b *setBuilder) countSharedGroups(node Node, nodes []Node) (count int) {
	for _, other := range nodes {
		if other.ID != node.ID {
			count += b.sharedCounts[[2]uint64{node.ID, other.ID}]
		}
	}
	return count
}

func removeNode(nodes []Node, nodeID uint64) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return node.ID == nodeID })
}

// completeSet adds nodes to a set until it has enough domains. If that is impossible, it changes nothing.
func (b *setBuilder) completeSet(setIndex int) (isComplete bool) {
	if countDomains(b.sets[setIndex].nodes) >= b.replicaCount {
		return true
	}
	sets, unassigned := slices.Clone(b.sets), b.unassigned
	for countDomains(b.sets[setIndex].nodes) < b.replicaCount {
		added, donorIndex, isFound := b.findNextMember(setIndex)
		if !isFound {
			b.sets, b.unassigned = sets, unassigned
			return false
		}
		if b.unassigned = removeNode(b.unassigned, added.ID); donorIndex >= 0 {
			b.sets[donorIndex].nodes = removeNode(b.sets[donorIndex].nodes, added.ID)
		}
		b.sets[setIndex].nodes = append(slices.Clip(b.sets[setIndex].nodes), added)
	}
	return true
}

// findNextMember returns a node from a domain that a set lacks, and the index of the set that can spare it, or -1. Taking
// from the domain with the most unassigned nodes leaves the most further sets. Among those, it moves the least data.
func (b *setBuilder) findNextMember(setIndex int) (best Node, donorIndex int, isFound bool) {
	members, bestRank := b.sets[setIndex].nodes, [2]int{}
	consider := func(node Node, ownIndex int, rank [2]int) {
		if rank[1] += b.countSharedGroups(node, members); !slices.ContainsFunc(members, node.SharesDomain) && (!isFound || slices.Compare(rank[:], bestRank[:]) > 0) {
			best, donorIndex, isFound, bestRank = node, ownIndex, true, rank
		}
	}
	unassignedCounts := map[string]int{}
	for _, node := range b.unassigned {
		if node.FailureDomain != "" {
			unassignedCounts[node.FailureDomain]++
		}
	}
	for _, node := range b.unassigned {
		consider(node, -1, [2]int{max(unassignedCounts[node.FailureDomain], 1), 0})
	}
	for index, donor := range b.sets {
		for _, node := range donor.nodes {
			if len(donor.nodes) > b.replicaCount && countDomains(removeNode(donor.nodes, node.ID)) >= b.replicaCount {
				consider(node, index, [2]int{0, -b.countSharedGroups(node, donor.nodes)})
			}
		}
	}
	return best, donorIndex, isFound
}

// addLeftoverNode chooses a set in which node can replace a silent one, then that in which
// it takes the most load, then the one that moves the least data, then the smallest.
func (b *setBuilder) addLeftoverNode(node Node, silentIDs []uint64) {
	bestIndex, bestRank := 0, []int(nil)
	for index, set := range b.sets {
		gain := computeWeight(append(slices.Clip(set.nodes), node), b.replicaCount) - computeWeight(set.nodes, b.replicaCount)
		liveNodes := slices.DeleteFunc(slices.Clone(set.nodes), func(member Node) bool { return slices.Contains(silentIDs, member.ID) })
		replacedCount := min(countDomains(append(liveNodes, node)), b.replicaCount) - min(countDomains(liveNodes), b.replicaCount)
		// Rounding makes equal fractions compare as equal.
		rank := []int{replacedCount, int(gain*1000 + 0.5), b.countSharedGroups(node, set.nodes), -len(set.nodes)}
		if slices.Compare(rank, bestRank) > 0 {
			bestIndex, bestRank = index, rank
		}
	}
	b.sets[bestIndex].nodes = append(slices.Clip(b.sets[bestIndex].nodes), node)
}
