package outage

import (
	"cmp"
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
	// HasCopy is false if no answering replica has data, so that accepting the loss empties the partitions.
	HasCopy bool `json:"has_copy"`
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

// Order holds the resets for one node.
type Order struct {
	NodeID uint64              `json:"node_id"`
	Resets []replication.Reset `json:"resets"`
	Map    *placement.Map      `json:"map"`
}

// Execute starts the resets on their node, and returns the number of those whose replica has not changed meanwhile.
func (o Order) Execute(manager *placement.Manager) (startedCount int) {
	for _, reset := range o.Resets {
		if manager.ResetGroup(reset, o.Map) == nil {
			startedCount++
		}
	}
	return startedCount
}

// FindLosses returns the groups that cannot continue without losing acknowledged events, and the
// orders that accept those losses. Silent nodes count as lost if they are removed or in goneNodes.
func (s *Survey) FindLosses(goneNodes []uint64) (losses []Loss, orders []Order) {
	goneNodes = mergeIDs(goneNodes, s.Map.ListRemovedNodes())
	isGone := func(nodeID uint64) bool { return !s.hasAnswered(nodeID) && slices.Contains(goneNodes, nodeID) }
	for _, g := range s.listLeaderlessGroups() {
		lost := g.listLostNodes(isGone)
		if lost == nil {
			continue
		}
		remaining := filterIDs(g.members, func(nodeID uint64) bool { return !isGone(nodeID) })
		answering := filterIDs(remaining, s.hasAnswered)
		if len(remaining) == 0 {
			answering = s.nodeIDs[:min(len(s.nodeIDs), s.Map.ReplicaCount)]
		}
		loss := Loss{
			LostNodes:   lost,
			SilentNodes: filterIDs(remaining, func(nodeID uint64) bool { return !s.hasAnswered(nodeID) }),
			HasCopy:     slices.ContainsFunc(answering, func(nodeID uint64) bool { return g.replicas[nodeID].LastIndex > 1 }),
		}
		if losses = addLoss(losses, loss, g.id); len(loss.SilentNodes) == 0 && len(answering) > 0 {
			orders = s.addReset(orders, g, answering)
		}
	}
	return losses, orders
}

// listLostNodes returns the voters without data, or nil if the others can continue by themselves.
func (g group) listLostNodes(isGone func(uint64) bool) []uint64 {
	isLost := func(nodeID uint64) bool { return isGone(nodeID) || g.replicas[nodeID].HasLostData }
	lost := mergeIDs(filterIDs(g.voters, isLost))
	if replication.CanCommitAlone(len(lost), len(g.voters)) || 2*len(filterIDs(g.voters, isGone)) >= len(g.voters) {
		return lost
	}
	if len(g.voters) != 2 || len(lost) != 1 || len(g.learners) == 0 || len(filterIDs(g.learners, isLost)) < len(g.learners) {
		return nil
	}
	// The lost voter and the learners may have continued without the other voter, unless that has run throughout.
	if state := g.replicas[g.voters[1-slices.Index(g.voters, lost[0])]].State; state != replication.StateComparing && state != replication.StateStopped {
		return nil
	}
	return mergeIDs(lost, g.learners)
}

func addLoss(losses []Loss, added Loss, groupID uint64) []Loss {
	index := slices.IndexFunc(losses, func(loss Loss) bool {
		return slices.Equal(loss.LostNodes, added.LostNodes) && slices.Equal(loss.SilentNodes, added.SilentNodes) && loss.HasCopy == added.HasCopy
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

// addReset continues g from the most complete log on answeringNodes. Those become its voters, up to the replica count.
func (s *Survey) addReset(orders []Order, g group, answeringNodes []uint64) []Order {
	voters := g.sortByLog(answeringNodes)
	sourceID, source := voters[0], g.replicas[voters[0]]
	reset := replication.Reset{
		Group: g.id, Voters: mergeIDs(voters[:min(len(voters), s.Map.ReplicaCount)]),
		Last: storage.EntryID{Index: source.LastIndex, Term: source.LastTerm},
	}
	for _, replica := range g.replicas {
		reset.Highest = storage.EntryID{Index: max(reset.Highest.Index, replica.LastIndex, replica.MembershipIndex), Term: max(reset.Highest.Term, replica.Term)}
	}
	index := slices.IndexFunc(orders, func(order Order) bool { return order.NodeID == sourceID })
	if index < 0 {
		index, orders = len(orders), append(orders, Order{NodeID: sourceID, Map: s.Map})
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
