// Package outage explains why groups have no leader, and plans the operator's commands that end it.
//
// It works on what the nodes of a cluster have reported at about the same time. The
// package does no I/O and reads no clock.
package outage

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
)

// Survey holds the reports of the nodes that have answered.
type Survey struct {
	// Map is the newest map that is known.
	Map *placement.Map
	// nodeIDs lists the nodes that have answered, in ascending order.
	nodeIDs []uint64
	// replicas holds the reported replicas by node and by group.
	replicas map[uint64]map[uint64]replication.GroupStatus
	// highestTerm is the highest term of any group that any node has seen.
	highestTerm uint64
}

// NewSurvey returns a Survey without reports.
func NewSurvey(current *placement.Map) *Survey {
	return &Survey{Map: current, replicas: map[uint64]map[uint64]replication.GroupStatus{}}
}

// AddReport adds the result of Engine.DescribeReplicas on a node. Healthy replicas that have a leader may be left out.
func (s *Survey) AddReport(nodeID uint64, replicas []replication.GroupStatus) {
	s.nodeIDs = mergeIDs(s.nodeIDs, []uint64{nodeID})
	s.replicas[nodeID] = make(map[uint64]replication.GroupStatus, len(replicas))
	for _, replica := range replicas {
		s.replicas[nodeID][replica.Group] = replica
		s.AddTerm(replica.Term)
	}
}

// AddTerm adds the result of Engine.FindHighestTerm on a node. The replicas that knew the last reset may all be lost.
func (s *Survey) AddTerm(term uint64) { s.highestTerm = max(s.highestTerm, term) }

// group combines the reports about one group.
type group struct {
	id uint64
	// replicas holds the reports by node.
	replicas map[uint64]replication.GroupStatus
	// voters and learners are the newest reported membership. members adds the nodes in the map.
	voters, learners, members []uint64
	hasLeader                 bool
}

func (s *Survey) describeGroup(groupID uint64) group {
	assigned := s.Map.Replicas(groupID)
	g := group{id: groupID, replicas: map[uint64]replication.GroupStatus{}}
	// Empty disks report the initial membership, which says less than the map.
	newest := replication.GroupStatus{MembershipIndex: 1, Voters: assigned}
	for _, nodeID := range s.nodeIDs {
		replica, isReported := s.replicas[nodeID][groupID]
		if !isReported {
			g.hasLeader = g.hasLeader || s.Map.IsSettledOn(groupID, nodeID)
			continue
		}
		g.replicas[nodeID], g.hasLeader = replica, g.hasLeader || replica.Leader != 0
		if replica.MembershipIndex > newest.MembershipIndex {
			newest = replica
		}
	}
	g.voters, g.learners, g.members = newest.Voters, newest.Learners, mergeIDs(newest.Voters, newest.Learners, assigned)
	for _, replica := range g.replicas {
		if replica.MembershipIndex == newest.MembershipIndex {
			// They have lost nothing, and cannot have stood in for a voter.
			g.learners = filterIDs(g.learners, func(nodeID uint64) bool {
				return !slices.Contains(replica.UnfilledLearners, nodeID) || isIntact(g.replicas[nodeID])
			})
		}
	}
	// A leader takes a moment to notice that a majority has stopped following it.
	stopped := filterIDs(g.voters, func(nodeID uint64) bool {
		return g.replicas[nodeID].Leader == 0 && g.replicas[nodeID].HasLostData
	})
	g.hasLeader = g.hasLeader && 2*len(stopped) <= len(g.voters)
	return g
}

// listLeaderlessGroups includes the groups whose leader cannot last without goneNodes.
func (s *Survey) listLeaderlessGroups(goneNodes []uint64) (groups []group) {
	for _, groupID := range s.Map.ListGroupIDs() {
		g := s.describeGroup(groupID)
		if gone := filterIDs(g.voters, func(nodeID uint64) bool { return slices.Contains(goneNodes, nodeID) }); !g.hasLeader || 2*len(gone) >= len(g.voters) {
			groups = append(groups, g)
		}
	}
	return groups
}

func (s *Survey) hasAnswered(nodeID uint64) bool { return s.replicas[nodeID] != nil }

// Salvage describes a rebuild that keeps every replica of the node except those of LostGroups.
type Salvage struct {
	LostGroups []uint64 `json:"lost_groups"`
	// DeletesDatabase: the node lacks the space for that. It keeps no replica, and not the damaged database either.
	DeletesDatabase bool `json:"deletes_database,omitempty"`
}

// CheckRebuild returns nil if damagedID may replace its database. Without salvage, it gives up all its replicas.
//
// A group that loses its replica needs all other voters intact, or a leader and an intact majority.
// Otherwise the rebuild would stop it, or turn damage that may be repairable into a loss. For a partition that
// keeps its replica, those voters need only answer, since the replica compares its state with theirs after the restart.
// A kept replica of the metadata group needs nothing, because stores work while that group waits.
func (s *Survey) CheckRebuild(damagedID uint64, salvage *Salvage, leaderlessPartitions []uint64) error {
	if salvage != nil && salvage.DeletesDatabase {
		return cmp.Or(s.CheckRebuild(damagedID, nil, leaderlessPartitions), s.checkDeletion(damagedID))
	}
	for _, groupID := range s.Map.ListGroupIDs() {
		g := s.describeGroup(groupID)
		isKept := salvage != nil && !slices.Contains(salvage.LostGroups, groupID)
		if !slices.Contains(g.members, damagedID) || (isKept && groupID == replication.MetadataGroup) {
			continue
		}
		groupName, isLeaderless := fmt.Sprintf("partition %d", groupID), slices.Contains(leaderlessPartitions, groupID)
		if groupID == replication.MetadataGroup {
			groupName, isLeaderless = "the metadata group", !g.hasLeader
		}
		if slices.Equal(g.voters, []uint64{damagedID}) {
			return fmt.Errorf("%s has no other replica", groupName)
		}
		otherVoters := omitID(g.voters, damagedID)
		unfitVoters := filterIDs(otherVoters, func(nodeID uint64) bool {
			replica, isReported := g.replicas[nodeID]
			return !s.hasAnswered(nodeID) || (!isKept && isReported && !isIntact(replica))
		})
		switch {
		case !isKept && slices.Contains(g.voters, damagedID) && len(g.voters) == 2 && len(g.learners) > 0 && !slices.ContainsFunc(g.learners, s.hasAnswered):
			return fmt.Errorf("%s could not refill the replica without node %d, which is unreachable", groupName, g.learners[0])
		case len(unfitVoters) == 0:
		case isLeaderless:
			return fmt.Errorf("%s has no leader, and its replica on node %d is unreachable or incomplete", groupName, unfitVoters[0])
		case 2*(len(otherVoters)-len(unfitVoters)) <= len(g.voters):
			return fmt.Errorf("%s would have no majority, because its replica on node %d is unreachable or incomplete", groupName, unfitVoters[0])
		}
	}
	return nil
}

// isIntact is false for a replica that was not reported.
func isIntact(replica replication.GroupStatus) bool {
	return replica.LastIndex > 0 && !replica.HasLostData && replica.Damage == ""
}

// mergeIDs returns the sorted union of lists.
func mergeIDs(lists ...[]uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func filterIDs(ids []uint64, isIncluded func(uint64) bool) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return !isIncluded(id) })
}

func omitID(ids []uint64, omittedID uint64) []uint64 {
	return filterIDs(ids, func(id uint64) bool { return id != omittedID })
}
