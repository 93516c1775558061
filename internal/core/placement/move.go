package placement

import (
	"maps"
	"slices"

	"github.com/wistera/lineal/internal/core/replication"
)

// findPredecessor implements replication.PredecessorLookup.
func (m *Map) findPredecessor(group, nodeID uint64, voters []uint64) uint64 {
	groupIndex := m.findGroupIndex(group)
	if groupIndex < 0 {
		return 0
	}
	assigned := m.groups[groupIndex]
	promoted, _ := m.FindNode(nodeID)
	surplus := subtractNodes(voters, assigned.getDestination())
	for _, voterID := range surplus {
		// A node that an old map lacks may be in any domain.
		if voter, isFound := m.FindNode(voterID); !isFound || voter.SharesDomain(promoted) {
			return voterID
		}
	}
	// A destination replaces its source and not an excluded replica, or the move could not finish before that returns.
	// If a source has no vote anymore, the first destination to catch up restores that vote.
	pending := assigned.listPendingDestinations(voters)
	sources := slices.DeleteFunc(surplus, func(voterID uint64) bool { return !slices.Contains(assigned.Replicas, voterID) })
	if slices.Contains(pending, nodeID) && len(sources) >= len(pending) {
		return sources[0]
	}
	return 0
}

// hasPendingSuccessor implements replication.PendingSuccessorLookup.
func (m *Map) hasPendingSuccessor(group, nodeID uint64, voters []uint64) bool {
	groupIndex := m.findGroupIndex(group)
	return groupIndex >= 0 && slices.Contains(m.groups[groupIndex].Replicas, nodeID) && len(m.groups[groupIndex].listPendingDestinations(voters)) > 0
}

// addDestinationEpochs returns a copy of epochs that has nodeIDs. An earlier entry stays, because a cancelled move may have left a member.
func (m *Map) addDestinationEpochs(epochs map[uint64]uint64, nodeIDs []uint64) map[uint64]uint64 {
	if len(nodeIDs) == 0 {
		return epochs
	}
	added := map[uint64]uint64{}
	for _, nodeID := range nodeIDs {
		node, _ := m.FindNode(nodeID)
		added[nodeID] = node.DiskEpoch
	}
	maps.Copy(added, epochs)
	return added
}

// isOriginalDestination reports whether a move that has not finished chose this node for group while it had its present data directory.
func (m *Manager) isOriginalDestination(group uint64) bool {
	groupIndex := m.current.findGroupIndex(group)
	if groupIndex < 0 {
		return false
	}
	diskEpoch, isChosen := m.current.groups[groupIndex].DestinationEpochs[m.host.NodeID()]
	return isChosen && diskEpoch == m.config.Self.DiskEpoch && !m.HasOutdatedMap()
}

// listPendingDestinations returns the nodes that the move adds and that are not in voters.
func (a assignment) listPendingDestinations(voters []uint64) []uint64 {
	return subtractNodes(a.Target, slices.Concat(a.Replicas, voters))
}

// listAwaitedNodes returns groupReport.AwaitedNodes. A cancelled move can leave a voter that no destination replaces.
func (a assignment) listAwaitedNodes(leader replication.GroupStatus) []uint64 {
	pending := a.listPendingDestinations(leader.Voters)
	// The voters of a joint configuration include one that is already being demoted.
	if leader.JointVoters != nil || len(subtractNodes(leader.Voters, a.getDestination())) <= len(pending) {
		return nil
	}
	return subtractNodes(a.getDestination(), slices.Concat(leader.Voters, pending))
}

// isMoveFinished reports whether the destinations of the move vote and all members are in its target.
// A replica that the move keeps may be excluded, as it may without a move.
func (a assignment) isMoveFinished(leader replication.GroupStatus) bool {
	return a.Target != nil && len(a.listPendingDestinations(leader.Voters)) == 0 &&
		len(subtractNodes(slices.Concat(leader.Voters, leader.Learners), a.Target)) == 0
}

// subtractNodes returns the elements of nodeIDs that are not in excludedIDs, in their order.
func subtractNodes(nodeIDs, excludedIDs []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID uint64) bool { return slices.Contains(excludedIDs, nodeID) })
}
