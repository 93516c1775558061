package outage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage"
)

// Loss describes the groups that have stopped because the same nodes have lost their data.
type Loss struct {
	Partitions       []uint64 `json:"partitions"`
	HasMetadataGroup bool     `json:"has_metadata_group"`
	LostNodes        []uint64 `json:"lost_nodes"`
	// SilentNodes lists the other replicas that have not answered. The loss cannot be accepted without them.
	SilentNodes []uint64 `json:"silent_nodes,omitempty"`
	// HasCopy: an answering replica has intact data, or several damaged ones can be merged. Otherwise accepting the loss keeps
	// the readable stores of a damaged one if HasDamagedCopy, or else empties the partitions.
	HasCopy        bool `json:"has_copy"`
	HasDamagedCopy bool `json:"has_damaged_copy,omitempty"`
	// IsConflict: the groups have not stopped, but LostNodes have another history than their other replicas.
	IsConflict bool `json:"is_conflict,omitempty"`
	// PositionSum adds up the groups' terms and log indexes. It tells this loss from a later one of the same groups and nodes.
	PositionSum uint64 `json:"position_sum"`
}

// String describes the loss in one sentence.
func (l Loss) String() string {
	var groups []string
	if len(l.Partitions) > 0 {
		groups = append(groups, fmt.Sprintf("%d partitions", len(l.Partitions)))
	}
	if l.HasMetadataGroup {
		groups = append(groups, "the metadata group")
	}
	if l.IsConflict {
		return fmt.Sprintf("The nodes %v have a conflicting history, with events that the other replicas lack, so they have stopped their replicas of %s", l.LostNodes, strings.Join(groups, " and "))
	}
	return fmt.Sprintf("The nodes %v have lost their data, which has stopped %s", l.LostNodes, strings.Join(groups, " and "))
}

// Order holds the resets for one node.
type Order struct {
	NodeID uint64              `json:"node_id"`
	Resets []replication.Reset `json:"resets"`
	Map    *placement.Map      `json:"map"`
	// Conflicts lists the groups in which the node gives up its own history.
	Conflicts []uint64 `json:"conflicts,omitempty"`
	// GoneNodes lists the nodes that will never run again.
	GoneNodes []uint64 `json:"gone_nodes,omitempty"`
}

// Execute starts the resets on their node, and returns those whose replica has not changed meanwhile.
func (o Order) Execute(host *replication.Host, manager *placement.Manager) (started []replication.Reset, err error) {
	host.MarkNodesGone(o.GoneNodes)
	for _, groupID := range o.Conflicts {
		host.DiscardConflict(groupID)
	}
	for _, reset := range o.Resets {
		if resetErr := manager.ResetGroup(reset, o.Map); resetErr == nil {
			started = append(started, reset)
		} else if !errors.Is(resetErr, replication.ErrStaleOrder) {
			err = resetErr
		}
	}
	return started, err
}

// FindLosses returns the groups that cannot continue without losing acknowledged events, and the
// orders that accept those losses. Silent nodes count as lost if they are removed or in goneNodes.
func (s *Survey) FindLosses(goneNodes []uint64) (losses []Loss, orders []Order) {
	lostNodes := mergeIDs(goneNodes, s.Map.ListRemovedNodes())
	isGone := func(nodeID uint64) bool { return !s.hasAnswered(nodeID) && slices.Contains(lostNodes, nodeID) }
	addOrder := func(nodeID uint64) *Order {
		index := slices.IndexFunc(orders, func(order Order) bool { return order.NodeID == nodeID })
		if index < 0 {
			index, orders = len(orders), append(orders, Order{NodeID: nodeID, Map: s.Map, GoneNodes: goneNodes})
		}
		return &orders[index]
	}
	for _, groupID := range s.Map.ListGroupIDs() {
		g := s.describeGroup(groupID)
		lost := s.listLostNodes(g, isGone)
		if lost == nil {
			for _, nodeID := range filterIDs(s.nodeIDs, g.hasConflict) {
				losses = addLoss(losses, Loss{LostNodes: []uint64{nodeID}, HasCopy: true, IsConflict: true, PositionSum: g.replicas[nodeID].DamagedIndex}, g.id)
				order := addOrder(nodeID)
				order.Conflicts = append(order.Conflicts, g.id)
			}
			continue
		}
		candidates := g.sortByLog(filterIDs(s.nodeIDs, func(nodeID uint64) bool {
			return slices.Contains(g.members, nodeID) || g.replicas[nodeID].LastIndex > 1
		}))
		loss := Loss{
			LostNodes:   lost,
			SilentNodes: filterIDs(g.members, func(nodeID uint64) bool { return !s.hasAnswered(nodeID) && !isGone(nodeID) }),
			HasCopy:     len(candidates) > 0 && g.replicas[candidates[0]].LastIndex > 1,
		}
		for _, replica := range g.replicas {
			loss.PositionSum = max(loss.PositionSum, replica.Term+replica.LastIndex, replica.DamagedTerm+replica.DamagedIndex)
		}
		voters := s.selectVoters(g, candidates)
		intactIndex := slices.IndexFunc(voters, func(nodeID uint64) bool { return g.replicas[nodeID].Damage == "" })
		if !loss.HasCopy && intactIndex >= 0 && len(g.listDonors(s.nodeIDs, g.replicas[voters[intactIndex]])) > 0 {
			voters[0], voters[intactIndex], loss.HasCopy = voters[intactIndex], voters[0], true
		} else if damaged := g.listDamagedNodes(candidates); len(damaged) > 0 && (!loss.HasCopy || damaged[0] == voters[0]) {
			// It cannot send a snapshot until its damaged stores are deleted, so it must be able to commit alone.
			voters, loss.HasCopy, loss.HasDamagedCopy = damaged[:1], false, true
		}
		if losses = addLoss(losses, loss, g.id); len(loss.SilentNodes) == 0 && len(voters) > 0 {
			order := addOrder(voters[0])
			order.Resets = append(order.Resets, s.planReset(g, voters))
		}
	}
	return losses, orders
}

// FindPendingReset returns a node with a reset that is not durable yet. FindLosses omits the group of such a reset.
func (s *Survey) FindPendingReset() (nodeID uint64, isFound bool) {
	for _, nodeID := range s.nodeIDs {
		for _, replica := range s.replicas[nodeID] {
			if replica.IsResetPending {
				return nodeID, true
			}
		}
	}
	return 0, false
}

// HasEarlierReset reports whether any group was ever reset.
func (s *Survey) HasEarlierReset() bool { return replication.GetEpochStart(s.highestTerm) > 0 }

// selectVoters returns candidates up to the replica count. If they are too few, it adds active nodes from other failure domains.
func (s *Survey) selectVoters(g group, candidates []uint64) []uint64 {
	voters := slices.Clone(candidates)
	for _, nodeID := range slices.SortedFunc(slices.Values(s.nodeIDs), func(a, b uint64) int {
		return cmp.Compare(replication.HashGroupAndNode(g.id, a), replication.HashGroupAndNode(g.id, b))
	}) {
		node, _ := s.Map.FindNode(nodeID)
		if len(voters) == 0 || (node.State == placement.NodeActive && !slices.ContainsFunc(voters, func(voterID uint64) bool {
			voter, _ := s.Map.FindNode(voterID)
			return node.SharesDomain(voter)
		})) {
			voters = append(voters, nodeID)
		}
	}
	return voters[:min(len(voters), s.Map.ReplicaCount)]
}

// listDamagedNodes returns those of nodeIDs that hold the stores of a damaged replica, the most recent first.
func (g group) listDamagedNodes(nodeIDs []uint64) []uint64 {
	damaged := filterIDs(nodeIDs, func(nodeID uint64) bool { return g.id != replication.MetadataGroup && g.replicas[nodeID].Damage != "" })
	getIndex := func(nodeID uint64) uint64 { return max(g.replicas[nodeID].DamagedIndex, g.replicas[nodeID].LastIndex) }
	getTerm := func(nodeID uint64) uint64 { return max(g.replicas[nodeID].DamagedTerm, g.replicas[nodeID].LastTerm) }
	slices.SortStableFunc(damaged, func(a, b uint64) int {
		return cmp.Or(cmp.Compare(getTerm(b), getTerm(a)), cmp.Compare(getIndex(b), getIndex(a)))
	})
	return damaged
}

// listDonors returns the damaged replicas among nodeIDs that have an entry that the log of source lacks.
func (g group) listDonors(nodeIDs []uint64, source replication.GroupStatus) (donors []replication.Donor) {
	if source.Damage != "" {
		return nil
	}
	for _, nodeID := range g.listDamagedNodes(nodeIDs) {
		if replica := g.replicas[nodeID]; !replica.IsDiverged && (replica.DamagedIndex > source.LastIndex || replica.DamagedTerm > source.LastTerm) {
			donors = append(donors, replication.Donor{NodeID: nodeID, Last: storage.EntryID{Index: replica.DamagedIndex, Term: replica.DamagedTerm}})
		}
	}
	if source.LastIndex <= 1 && len(donors) == 1 {
		return nil // The only copy stays where it is, with the events that follow its damage.
	}
	return donors
}

// hasConflict reports whether the replica on nodeID has stopped beside replicas that continue.
func (g group) hasConflict(nodeID uint64) bool {
	replica := g.replicas[nodeID]
	return replica.IsDiverged || (g.hasLeader && replica.State == replication.StateStopped && replica.UnreachedWatermark.Index > 0)
}

// listLostNodes returns the replicas without data, or nil if the others can continue by themselves.
func (s *Survey) listLostNodes(g group, isGone func(uint64) bool) []uint64 {
	replicas, goneVoters := mergeIDs(g.voters, g.learners), filterIDs(g.voters, isGone)
	isResetting := slices.ContainsFunc(g.members, func(nodeID uint64) bool { return g.replicas[nodeID].IsReset })
	if (g.hasLeader && 2*len(goneVoters) < len(g.voters)) || (isResetting && len(goneVoters) == 0) {
		return nil
	}
	lost := filterIDs(replicas, func(nodeID uint64) bool {
		return isGone(nodeID) || (s.hasAnswered(nodeID) && !isIntact(g.replicas[nodeID]))
	})
	hasLostVoter := slices.ContainsFunc(g.voters, func(nodeID uint64) bool { return slices.Contains(lost, nodeID) })
	// Only the answer of a gone learner could make up for the missing majority.
	awaitsGoneNode := hasLostVoter && 2*len(lost) >= len(replicas) && g.awaitsAnyOf(filterIDs(replicas, isGone))
	switch {
	case replication.IsLossBeyondRepair(g.voters, g.learners, lost) || 2*len(goneVoters) >= len(g.voters) || awaitsGoneNode:
		return lost
	case len(filterIDs(g.members, s.hasAnswered))+len(filterIDs(g.members, isGone)) == len(g.members) && g.hasUnreachedWatermark():
		return g.voters
	}
	return nil
}

// hasUnreachedWatermark reports whether a node has applied an entry that no reported log holds.
func (g group) hasUnreachedWatermark() bool {
	best := g.replicas[g.sortByLog(g.members)[0]]
	return slices.ContainsFunc(g.members, func(nodeID uint64) bool {
		return !g.replicas[nodeID].UnreachedWatermark.IsReachedBy(storage.EntryID{Index: best.LastIndex, Term: best.LastTerm})
	})
}

func addLoss(losses []Loss, added Loss, groupID uint64) []Loss {
	index := slices.IndexFunc(losses, func(loss Loss) bool {
		return slices.Equal(loss.LostNodes, added.LostNodes) && slices.Equal(loss.SilentNodes, added.SilentNodes) &&
			loss.IsConflict == added.IsConflict && loss.HasCopy == added.HasCopy && loss.HasDamagedCopy == added.HasDamagedCopy
	})
	if index < 0 {
		index, losses = len(losses), append(losses, added)
	} else {
		losses[index].PositionSum += added.PositionSum
	}
	if groupID == replication.MetadataGroup {
		losses[index].HasMetadataGroup = true
	} else {
		losses[index].Partitions = append(losses[index].Partitions, groupID)
	}
	return losses
}

// planReset continues g from the first of voters. All resets of a command start the same epoch, later than any that a node knows.
func (s *Survey) planReset(g group, voters []uint64) replication.Reset {
	source := g.replicas[voters[0]]
	epochStart := replication.GetEpochStart(s.highestTerm)
	reset := replication.Reset{
		Group: g.id, Voters: mergeIDs(voters), Donors: g.listDonors(s.nodeIDs, source),
		Last: storage.EntryID{Index: source.LastIndex, Term: source.LastTerm}, Highest: storage.EntryID{Index: epochStart, Term: epochStart},
	}
	for _, replica := range g.replicas {
		reset.Highest.Index = max(reset.Highest.Index, replica.LastIndex, replica.MembershipIndex, replica.CreationIndex)
		reset.HasConflict = reset.HasConflict || replica.IsDiverged
	}
	return reset
}

// sortByLog returns nodeIDs with the most complete log first.
func (g group) sortByLog(nodeIDs []uint64) []uint64 {
	return slices.SortedStableFunc(slices.Values(nodeIDs), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(g.replicas[b].LastTerm, g.replicas[a].LastTerm), cmp.Compare(g.replicas[b].LastIndex, g.replicas[a].LastIndex))
	})
}
