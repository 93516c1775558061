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
	// SuspendedNodes lists the nodes that must resume replication before the loss can be accepted.
	SuspendedNodes []uint64 `json:"suspended_nodes,omitempty"`
	// HasCopy: an answering replica has intact data, or several damaged ones can be merged. Otherwise accepting the loss keeps
	// the readable stores of a damaged one if HasDamagedCopy, or else empties the partitions.
	HasCopy        bool `json:"has_copy"`
	HasDamagedCopy bool `json:"has_damaged_copy,omitempty"`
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
	return fmt.Sprintf("The nodes %v have lost their data, which has stopped %s", l.LostNodes, strings.Join(groups, " and "))
}

// CheckSuspendedNodes returns an error that wraps placement.ErrInvalid if l has SuspendedNodes.
func (l Loss) CheckSuspendedNodes() error {
	if len(l.SuspendedNodes) == 0 {
		return nil
	}
	return fmt.Errorf("%v. That loss is not accepted, because they cannot continue while the nodes %v have suspended replication; "+
		"free disk space on those, and repeat the command: %w", l, l.SuspendedNodes, placement.ErrInvalid)
}

// Order holds the resets for one node.
type Order struct {
	NodeID uint64              `json:"node_id"`
	Resets []replication.Reset `json:"resets"`
	Map    *placement.Map      `json:"map"`
	// GoneNodes lists the nodes that will never run again.
	GoneNodes []uint64 `json:"gone_nodes,omitempty"`
}

// Execute starts the resets on their node, and returns those whose replica has not changed meanwhile.
func (o Order) Execute(manager *placement.Manager) (started []replication.Reset, err error) {
	manager.MarkNodesGone(o.GoneNodes)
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
	for _, g := range s.listLeaderlessGroups(goneNodes) {
		lost := g.listLostNodes(isGone)
		if lost == nil {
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
		voters := s.selectVoters(g, candidates)
		intactIndex := slices.IndexFunc(voters, func(nodeID uint64) bool { return g.replicas[nodeID].Damage == "" })
		if !loss.HasCopy && intactIndex >= 0 && len(g.listDonors(s.nodeIDs, g.replicas[voters[intactIndex]])) > 0 {
			voters[0], voters[intactIndex], loss.HasCopy = voters[intactIndex], voters[0], true
		} else if damaged := g.listDamagedNodes(candidates); len(damaged) > 0 && (!loss.HasCopy || damaged[0] == voters[0]) {
			// It cannot send a snapshot until its damaged stores are deleted, so it must be able to commit alone.
			voters, loss.HasCopy, loss.HasDamagedCopy = damaged[:1], false, true
		}
		// A reset cannot be undone, and commits nothing without its source and a majority of its voters.
		if suspended := s.filterSuspended(voters); len(suspended) > 0 && (s.IsSuspended[voters[0]] || 2*len(suspended) >= len(voters)) {
			loss.SuspendedNodes = suspended
		}
		if losses = addLoss(losses, loss, g.id); len(loss.SilentNodes)+len(loss.SuspendedNodes) == 0 && len(voters) > 0 {
			orders = s.addReset(orders, g, voters, goneNodes)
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

// listLostNodes returns the voters without data, or nil if the others can continue by themselves.
func (g group) listLostNodes(isGone func(uint64) bool) []uint64 {
	if slices.ContainsFunc(g.members, func(nodeID uint64) bool { return g.replicas[nodeID].IsReset }) && !slices.ContainsFunc(g.voters, isGone) {
		return nil
	}
	// A node that has just started on an empty disk does not know yet that the cluster is not new.
	hasExisted := slices.ContainsFunc(g.members, func(nodeID uint64) bool {
		return g.replicas[nodeID].MembershipIndex > 1 || g.replicas[nodeID].HasLostData
	})
	isLost := func(nodeID uint64) bool {
		return isGone(nodeID) || g.replicas[nodeID].HasLostData || (hasExisted && isEmpty(g.replicas[nodeID]))
	}
	lost := mergeIDs(filterIDs(g.voters, isLost))
	if replication.CanCommitAlone(len(lost), len(g.voters)) || 2*len(filterIDs(g.voters, isGone)) >= len(g.voters) {
		return lost
	}
	if len(lost) > 0 && g.isCompleteOnlyOnALearner() {
		return lost
	}
	if nodeIDs := g.listNodesBehindWatermarks(); nodeIDs != nil {
		return nodeIDs
	}
	if len(g.voters) != 2 || len(lost) != 1 || len(g.learners) == 0 || len(filterIDs(g.learners, isLost)) < len(g.learners) {
		return nil
	}
	// The lost voter and the learners may have continued without the other voter, unless that has run throughout.
	// The lost voter's watermarks may show that they have even so.
	state := g.replicas[g.voters[1-slices.Index(g.voters, lost[0])]].State
	if state != replication.StateComparing && state != replication.StateStopped && (g.replicas[lost[0]].MembershipIndex <= 1 || !g.awaitsAnyOf(g.learners)) {
		return nil
	}
	return mergeIDs(lost, g.learners)
}

// listNodesBehindWatermarks returns the LostNodes of a voter whose UnreachedWatermark is still beyond every voter's log, or nil.
func (g group) listNodesBehindWatermarks() []uint64 {
	for _, nodeID := range g.voters {
		stopped := g.replicas[nodeID]
		if !slices.ContainsFunc(g.voters, func(voterID uint64) bool {
			voter, isReported := g.replicas[voterID]
			return !isReported || stopped.UnreachedWatermark.IsReachedBy(voter.LastIndex, voter.LastTerm)
		}) {
			return stopped.LostNodes
		}
	}
	return nil
}

// isCompleteOnlyOnALearner reports whether every voter has answered and lacks an entry that a learner has applied, so that none can be elected.
func (g group) isCompleteOnlyOnALearner() bool {
	return slices.ContainsFunc(g.learners, func(learnerID uint64) bool {
		return !slices.ContainsFunc(g.voters, func(voterID uint64) bool {
			voter, isReported := g.replicas[voterID]
			return !isReported || voter.LastIndex >= g.replicas[learnerID].AppliedIndex
		})
	})
}

func addLoss(losses []Loss, added Loss, groupID uint64) []Loss {
	index := slices.IndexFunc(losses, func(loss Loss) bool {
		return slices.Equal(loss.LostNodes, added.LostNodes) && slices.Equal(loss.SilentNodes, added.SilentNodes) &&
			slices.Equal(loss.SuspendedNodes, added.SuspendedNodes) && loss.HasCopy == added.HasCopy && loss.HasDamagedCopy == added.HasDamagedCopy
	})
	if index < 0 {
		index, losses = len(losses), append(losses, added)
	}
	if groupID == replication.MetadataGroup {
		losses[index].HasMetadataGroup = true
	} else {
		losses[index].Partitions = append(losses[index].Partitions, groupID)
	}
	return losses
}

// addReset continues g from the first of voters. All resets of a command start the same epoch, later than any that a node knows.
func (s *Survey) addReset(orders []Order, g group, voters, goneNodes []uint64) []Order {
	sourceID, source := voters[0], g.replicas[voters[0]]
	epochStart := replication.GetEpochStart(s.highestTerm)
	reset := replication.Reset{
		Group: g.id, Voters: mergeIDs(voters), Donors: g.listDonors(s.nodeIDs, source),
		Last: storage.EntryID{Index: source.LastIndex, Term: source.LastTerm}, Highest: storage.EntryID{Index: epochStart, Term: epochStart},
	}
	for _, replica := range g.replicas {
		reset.Highest.Index = max(reset.Highest.Index, replica.LastIndex, replica.MembershipIndex, replica.CreationIndex)
	}
	index := slices.IndexFunc(orders, func(order Order) bool { return order.NodeID == sourceID })
	if index < 0 {
		index, orders = len(orders), append(orders, Order{NodeID: sourceID, Map: s.Map, GoneNodes: goneNodes})
	}
	orders[index].Resets = append(orders[index].Resets, reset)
	return orders
}

// sortByLog returns nodeIDs with the most complete log first.
func (g group) sortByLog(nodeIDs []uint64) []uint64 {
	return slices.SortedStableFunc(slices.Values(nodeIDs), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(g.replicas[b].LastTerm, g.replicas[a].LastTerm), cmp.Compare(g.replicas[b].LastIndex, g.replicas[a].LastIndex))
	})
}
