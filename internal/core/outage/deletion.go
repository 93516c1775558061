package outage

import (
	"fmt"
	"slices"
)

// minOtherCopyCount leaves a copy of every event if one of the others turns out to be damaged too.
const minOtherCopyCount = 2

// checkDeletion returns nil if every group of damagedID has enough intact voters on other nodes.
func (s *Survey) checkDeletion(damagedID uint64) error {
	for _, groupID := range s.Map.ListGroupIDs() {
		g := s.describeGroup(groupID)
		intact := filterIDs(g.voters, func(nodeID uint64) bool {
			replica, isReported := g.replicas[nodeID]
			return nodeID != damagedID && s.hasAnswered(nodeID) && (!isReported || isIntact(replica))
		})
		if slices.Contains(g.members, damagedID) && len(intact) < minOtherCopyCount {
			return fmt.Errorf("node %d lacks the disk space for a second database, and may not delete the damaged one while group %d has intact replicas only on the nodes %v; "+
				"start the others, or enlarge its volume", damagedID, groupID, intact)
		}
	}
	return nil
}
