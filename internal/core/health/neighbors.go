package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/placement"
)

const (
	// neighborhoodSize counts a node and its neighbors.
	neighborhoodSize = 9
	// returnPeriod is how long after a peer's recovery devices are asked to move for balance.
	// It ends the attempts if they cannot reach that peer.
	returnPeriod = 5 * time.Minute
	// Device counts are balanced within a balanceToleranceDivisor-th of the mean, plus minDeviceDeficit.
	balanceToleranceDivisor = 5
	minDeviceDeficit        = 4
)

// SetMembers chooses the neighbors. They are evenly spaced on a ring that is sorted by
// failure domain, so that they sample all domains, and the relation is symmetric.
func (m *Monitor) SetMembers(members []placement.Node) {
	ring := slices.SortedFunc(slices.Values(members), func(a, b placement.Node) int {
		return cmp.Or(cmp.Compare(a.FailureDomain, b.FailureDomain), cmp.Compare(a.ID, b.ID))
	})
	previous := m.neighbors
	m.neighbors = nil
	ownIndex := slices.IndexFunc(ring, func(member placement.Node) bool { return member.ID == m.config.NodeID })
	for step := 1; step <= neighborhoodSize/2 && ownIndex >= 0; step++ {
		offset := max(step, step*len(ring)/neighborhoodSize) % len(ring)
		for _, index := range []int{ownIndex + offset, ownIndex + len(ring) - offset} {
			if nodeID := ring[index%len(ring)].ID; nodeID != m.config.NodeID && !slices.Contains(m.neighbors, m.getLink(nodeID)) {
				m.neighbors = append(m.neighbors, m.getLink(nodeID))
			}
		}
	}
	for _, neighbor := range m.neighbors {
		if !slices.Contains(previous, neighbor) {
			// Its silence until now means nothing.
			neighbor.report = nil
		}
	}
}

// listReachableNeighbors returns the neighbors whose reports are current.
func (m *Monitor) listReachableNeighbors() []*link {
	return slices.DeleteFunc(slices.Clone(m.neighbors), func(neighbor *link) bool { return neighbor.report == nil || m.isSilent(neighbor) })
}

// countNeighborhood returns the number of nodes that take part, this one included, and how many of them are silent.
func (m *Monitor) countNeighborhood() (nodeCount, silentCount int) {
	for _, neighbor := range m.neighbors {
		if m.isSilent(neighbor) {
			silentCount++
		}
	}
	return len(m.neighbors) + 1, silentCount
}

func (m *Monitor) isCutOff() bool {
	nodeCount, silentCount := m.countNeighborhood()
	return 2*silentCount > nodeCount && (silentCount == len(m.neighbors) || !m.reachesMostReplicas())
}

// SetReplicaCounts sets the number of replicas of each node ID.
func (m *Monitor) SetReplicaCounts(replicaCounts map[uint64]int) { m.replicaCounts = replicaCounts }

// reachesMostReplicas reports whether the silent nodes hold less than half of the neighborhood's replicas.
func (m *Monitor) reachesMostReplicas() bool {
	reachableCount, silentCount := m.replicaCounts[m.config.NodeID], 0
	for _, neighbor := range m.neighbors {
		if m.isSilent(neighbor) {
			silentCount += m.replicaCounts[neighbor.nodeID]
		} else {
			reachableCount += m.replicaCounts[neighbor.nodeID]
		}
	}
	return reachableCount > silentCount
}

// hasEvictionBudget reports whether at most about a third of the neighborhood is out of service
// if this node has state. A node that is slow precedes one on probation, and then the lower ID does.
func (m *Monitor) hasEvictionBudget(state State) bool {
	nodeCount, precedingCount := m.countNeighborhood()
	for _, neighbor := range m.listReachableNeighbors() {
		other := neighbor.getState()
		// A node does not displace one that is already evicted.
		hasPriority := neighbor.nodeID < m.config.NodeID || m.judgment.State != state
		if other == CutOff || (other == state && hasPriority) || (state == Probation && (other == Evicted || other == Slow)) {
			precedingCount++
		}
	}
	return precedingCount < (nodeCount+1)/3
}

// hasRoomOnNeighbors reports whether most of the neighbors can accept more.
func (m *Monitor) hasRoomOnNeighbors() bool {
	neighborCount, fullCount := 0, 0
	for _, neighbor := range m.listReachableNeighbors() {
		if neighborCount++; neighbor.report.GetIsFull() {
			fullCount++
		}
	}
	return 2*fullCount < neighborCount
}

// countSurplusDevices returns this node's devices above the mean, while a neighbor that was out of service has too few.
func (m *Monitor) countSurplusDevices() int {
	serving := slices.DeleteFunc(m.listReachableNeighbors(), func(neighbor *link) bool { return neighbor.getState() != Healthy })
	total := m.deviceCount
	for _, neighbor := range serving {
		total += int(neighbor.report.GetDeviceCount())
	}
	mean := total / (len(serving) + 1)
	if !slices.ContainsFunc(serving, func(neighbor *link) bool {
		return m.now < neighbor.returnEndTime && int(neighbor.report.GetDeviceCount()) < mean-mean/balanceToleranceDivisor-minDeviceDeficit
	}) {
		return 0
	}
	return max(m.deviceCount-mean, 0)
}
