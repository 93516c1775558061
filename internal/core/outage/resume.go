package outage

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage"
)

// Resumption is the effect of the assertion that no answering node's disk is an old copy. The silent nodes may be running.
type Resumption struct {
	// GroupCount counts the groups that wait and need not. Host.AssertDiskIsCurrent releases those
	// that have a majority of their voters. The others also need their Promotions, which are by node.
	GroupCount int
	Promotions map[uint64][]replication.Promotion
	// Refusal is nil unless other groups wait for silent nodes as well.
	Refusal *Refusal
}

// Refusal describes the groups that an assertion cannot resume without the risk of a loss.
type Refusal struct {
	GroupCount  int      `json:"group_count"`
	SilentNodes []uint64 `json:"silent_nodes"`
}

// String gives the reason and the ways out.
func (r Refusal) String() string {
	return fmt.Sprintf("%d groups cannot resume without the nodes %v, because too few of their running replicas are certain to hold every acknowledged event. "+
		"Start those nodes. Only if they are gone for good, name them in: lineal admin accept-data-loss --gone", r.GroupCount, r.SilentNodes)
}

// PlanResumption returns what an assertion would do.
func (s *Survey) PlanResumption() Resumption {
	plan := Resumption{Promotions: map[uint64][]replication.Promotion{}}
	removedNodes := s.Map.ListRemovedNodes()
	for _, g := range s.listLeaderlessGroups(nil) {
		intact := g.filterIntact(mergeIDs(g.voters, g.learners))
		silent := filterIDs(g.members, func(nodeID uint64) bool { return !s.hasAnswered(nodeID) && !slices.Contains(removedNodes, nodeID) })
		hasSilentVoter := len(filterIDs(g.voters, s.hasAnswered)) < len(g.voters)
		hasMajority := !slices.ContainsFunc(g.listVoterSets(), func(voters []uint64) bool { return 2*len(g.filterIntact(voters)) <= len(voters) })
		isBlocked := hasSilentVoter && !hasMajority
		order, canPromote := s.planPromotion(g, intact)
		switch {
		case isBlocked && canPromote:
			plan.addPromotion(g, order)
		case !isBlocked && slices.ContainsFunc(g.members, func(nodeID uint64) bool { return s.needsAssertion(g, nodeID) }):
			plan.GroupCount++
		case len(silent) > 0 && (isBlocked || g.awaitsAnyOf(silent)):
			previous := cmp.Or(plan.Refusal, &Refusal{})
			plan.Refusal = &Refusal{previous.GroupCount + 1, mergeIDs(previous.SilentNodes, silent)}
		}
	}
	return plan
}

// needsAssertion reports whether an assertion would end a wait of the replica on nodeID that the answering nodes do not end.
func (s *Survey) needsAssertion(g group, nodeID uint64) bool {
	replica := g.replicas[nodeID]
	awaitedNodes := mergeIDs(replica.AwaitedNodes, g.voters)
	isLastOfTwo := len(g.voters) == 2 && len(g.learners) == 0 && len(g.filterIntact(g.voters)) == 1
	return replica.CanAssert && (replica.AwaitsMap || isLastOfTwo || len(filterIDs(awaitedNodes, s.hasAnswered)) < len(awaitedNodes))
}

// listVoterSets returns the sets of which an election needs a majority each.
func (g group) listVoterSets() [][]uint64 {
	if joint := g.replicas[g.sortByLog(g.members)[0]].JointVoters; joint != nil {
		return joint
	}
	return [][]uint64{g.voters}
}

func (g group) filterIntact(nodeIDs []uint64) []uint64 {
	return filterIDs(nodeIDs, func(nodeID uint64) bool { return isIntact(g.replicas[nodeID]) })
}

// planPromotion checks the conditions of replication.Promotion for the participants nodeIDs.
func (s *Survey) planPromotion(g group, nodeIDs []uint64) (order replication.Promotion, isSafe bool) {
	if len(nodeIDs) == 0 {
		return order, false
	}
	order = replication.Promotion{Group: g.id, Nodes: nodeIDs, Source: g.sortByLog(nodeIDs)[0]}
	source := g.replicas[order.Source]
	order.Last = storage.EntryID{Index: source.LastIndex, Term: source.LastTerm}
	for _, nodeID := range nodeIDs {
		order.Term = max(order.Term, g.replicas[nodeID].Term+1)
	}
	voterSets, counted, members := slices.Clone(source.JointVoters), nodeIDs, mergeIDs(g.voters, g.learners)
	if voterSets == nil {
		voterSets = [][]uint64{g.voters}
	}
	// The destination of a move may have no copy yet. A majority of the other members meets every majority of all.
	if len(source.PendingChanges) == 0 && !slices.Contains(nodeIDs, source.NewestLearner) {
		members = omitID(members, source.NewestLearner)
	}
	hasMajority := 2*len(counted) > len(members)
	// A silent voter may have committed a change that is pending here.
	for _, change := range source.PendingChanges {
		voterSets, counted, members = append(voterSets, change.Voters), omitID(counted, change.RemovedNode), omitID(members, change.RemovedNode)
		hasMajority = hasMajority && 2*len(counted) > len(members)
	}
	// The source and the destination of a move count as one if they share a failure domain.
	hasMajority = hasMajority && 2*s.Map.CountPlaceableNodes(g.id, counted) > s.Map.CountPlaceableNodes(g.id, members)
	order.Promoted = s.selectPromotedNode(g.id, voterSets[len(voterSets)-1], counted)
	return order, hasMajority && order.Promoted != 0 && slices.Equal(source.Voters, g.voters) &&
		!slices.ContainsFunc(voterSets, func(voters []uint64) bool { return 2*len(g.filterIntact(voters)) < len(voters) }) &&
		!slices.ContainsFunc(nodeIDs, func(nodeID uint64) bool {
			return g.replicas[nodeID].State == replication.StateComparing && !g.replicas[nodeID].CanAssert
		})
}

// selectPromotedNode returns the one of nodeIDs whose vote makes them a majority of voters, or 0. It prefers another failure domain.
func (s *Survey) selectPromotedNode(groupID uint64, voters, nodeIDs []uint64) (promotedID uint64) {
	running := filterIDs(voters, func(nodeID uint64) bool { return slices.Contains(nodeIDs, nodeID) })
	if 2*len(running) > len(voters) {
		return running[0]
	}
	bestCount := 0
	for _, nodeID := range nodeIDs {
		if count := s.Map.CountPlaceableNodes(groupID, mergeIDs(voters, []uint64{nodeID})); !slices.Contains(voters, nodeID) && count > bestCount {
			promotedID, bestCount = nodeID, count
		}
	}
	return promotedID
}

// addPromotion leaves an order in progress alone, because its copy may take longer than the time between two plans.
func (r *Resumption) addPromotion(g group, order replication.Promotion) {
	r.GroupCount++
	if slices.ContainsFunc(order.Nodes, func(nodeID uint64) bool {
		running := g.replicas[nodeID].Promotion
		return running == nil || running.Term != order.Term-1 || !slices.Equal(running.Nodes, order.Nodes)
	}) {
		for _, nodeID := range order.Nodes {
			r.Promotions[nodeID] = append(r.Promotions[nodeID], order)
		}
	}
}

func (g group) awaitsAnyOf(nodeIDs []uint64) bool {
	return slices.ContainsFunc(g.members, func(memberID uint64) bool {
		return slices.ContainsFunc(g.replicas[memberID].AwaitedNodes, func(awaitedID uint64) bool { return slices.Contains(nodeIDs, awaitedID) })
	})
}

// StartPromotions executes a part of a Resumption on its node. A group that has changed meanwhile is left to the next plan.
func StartPromotions(host *replication.Host, orders []replication.Promotion) (startedCount int) {
	for _, order := range orders {
		if host.StartPromotion(order) == nil {
			startedCount++
		}
	}
	return startedCount
}
