package outage

import "slices"

// PlanResumption counts the groups that wait for silent nodes and need not, if no answering node's
// disk is an old copy. Host.AssertDiskIsCurrent releases those that have a majority of their voters.
// The orders reset the others: half of their voters answer, and so hold every committed entry, and
// the rest of a majority has returned from an exclusion that it cannot end without a leader.
func (s *Survey) PlanResumption() (groupCount int, orders []Order) {
	removedNodes := s.Map.ListRemovedNodes()
	for _, g := range s.listLeaderlessGroups() {
		answering := filterIDs(g.members, s.hasAnswered)
		silent := filterIDs(g.members, func(nodeID uint64) bool { return !s.hasAnswered(nodeID) && !slices.Contains(removedNodes, nodeID) })
		if len(answering) == len(g.members) || 2*len(answering) <= min(len(g.members), s.Map.ReplicaCount) {
			continue
		}
		voterSets := g.replicas[g.sortByLog(answering)[0]].JointVoters
		hasMajority, hasEveryCommit := true, true
		for _, voters := range append(slices.Clip(voterSets), g.voters) {
			intactCount := len(filterIDs(voters, func(nodeID uint64) bool { return g.replicas[nodeID].LastIndex > 0 && isIntact(g.replicas[nodeID]) }))
			hasMajority, hasEveryCommit = hasMajority && 2*intactCount > len(voters), hasEveryCommit && 2*intactCount >= len(voters)
		}
		switch {
		case !hasMajority && hasEveryCommit && len(filterIDs(g.voters, s.hasAnswered)) < len(g.voters):
			groupCount, orders = groupCount+1, s.addReset(orders, g, answering, silent)
		case hasMajority && slices.ContainsFunc(answering, func(nodeID uint64) bool { return g.replicas[nodeID].CanAssert }):
			groupCount++
		}
	}
	return groupCount, orders
}
