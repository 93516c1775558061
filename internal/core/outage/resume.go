package outage

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/core/replication"
)

// Resumption is the effect of the assertion that no answering node's disk is an old copy, and that no silent node runs.
type Resumption struct {
	// GroupCount counts the groups that wait for silent nodes and need not. Host.AssertDiskIsCurrent releases
	// those that have a majority of their voters. The others also need one of Substitutions, by node.
	GroupCount    int
	Substitutions map[uint64][]replication.Substitution
	// Preparations holds, by node, the orders whose watermarks the other voters store before any of Substitutions starts.
	Preparations map[uint64][]replication.Substitution
	// SuspendedNodes lists the suspended nodes for whose logs some of those groups wait.
	SuspendedNodes []uint64
	// Refusal is nil unless other groups wait for silent or suspended nodes as well.
	Refusal *Refusal
}

// Refusal describes the groups that an assertion cannot resume without the risk of a loss.
type Refusal struct {
	GroupCount  int      `json:"group_count"`
	SilentNodes []uint64 `json:"silent_nodes"`
	// SuspendedNodes lists the nodes that must resume replication before an assertion can help.
	SuspendedNodes []uint64 `json:"suspended_nodes,omitempty"`
}

// String gives the reason and the ways out.
func (r Refusal) String() string {
	if len(r.SuspendedNodes) > 0 && len(r.SilentNodes) == 0 {
		return fmt.Sprintf("%d groups cannot resume while the nodes %v have suspended replication. Free disk space on them.", r.GroupCount, r.SuspendedNodes)
	}
	if len(r.SuspendedNodes) > 0 {
		return fmt.Sprintf("%d groups cannot resume without the nodes %v while the nodes %v have suspended replication. "+
			"Start the former, or free disk space on the latter.", r.GroupCount, r.SilentNodes, r.SuspendedNodes)
	}
	return fmt.Sprintf("%d groups cannot resume without the nodes %v, because too few of their running replicas are certain to hold every acknowledged event. "+
		"Start those nodes. Only if they are gone for good, name them in: lineal admin accept-data-loss --gone", r.GroupCount, r.SilentNodes)
}

// PlanResumption returns what an assertion would do.
func (s *Survey) PlanResumption() Resumption {
	plan := Resumption{Substitutions: map[uint64][]replication.Substitution{}, Preparations: map[uint64][]replication.Substitution{}}
	removedNodes := s.Map.ListRemovedNodes()
	for _, g := range s.listLeaderlessGroups(nil) {
		answering := filterIDs(g.members, s.hasAnswered)
		if (len(answering) == len(g.members) || len(g.voters) == 1) && s.awaitsSilentHolders(g) {
			plan.GroupCount++
			continue
		} else if len(answering) == len(g.members) {
			s.planWithoutSuspendedVoters(&plan, g)
			continue
		}
		voterSets := g.listVoterSets()
		hasMajority := 2*len(answering) > min(len(g.members), s.Map.ReplicaCount) && g.hasIntactMajority(voterSets, nil)
		g.learners = s.listSubstitutingLearners(g)
		substitutes := filterIDs(mergeIDs(g.voters, g.learners), s.hasAnswered)
		silent := filterIDs(g.members, func(nodeID uint64) bool { return !s.hasAnswered(nodeID) && !slices.Contains(removedNodes, nodeID) })
		canSubstitute := !hasMajority && g.canSubstitute(substitutes, voterSets) && s.hasDomainMajority(g, substitutes)
		suspended := filterIDs(substitutes, func(nodeID uint64) bool { return s.IsSuspended[nodeID] })
		switch {
		case (hasMajority && !g.hasIntactMajority(voterSets, suspended)) || (canSubstitute && len(suspended) > 0):
			plan.addRefusal(silent, suspended)
		case hasMajority:
			if slices.ContainsFunc(answering, func(nodeID uint64) bool { return g.replicas[nodeID].CanAssert }) {
				plan.GroupCount++
			}
		case canSubstitute:
			plan.addSubstitution(g, substitutes)
		case len(silent) > 0 && (len(filterIDs(g.voters, s.hasAnswered)) < len(g.voters) || g.awaitsAnyOf(silent)):
			plan.addRefusal(silent, nil)
		}
	}
	return plan
}

// planWithoutSuspendedVoters adds g, whose members all answer, if it waits for the vote or the log of a suspended one.
func (s *Survey) planWithoutSuspendedVoters(plan *Resumption, g group) {
	suspended := s.filterSuspended(g.voters)
	others := filterIDs(g.voters, func(nodeID uint64) bool { return !s.IsSuspended[nodeID] })
	switch {
	case len(suspended) == 0:
	case len(others) > len(suspended) && !s.IsSuspended[g.sortByLog(slices.Concat(others, suspended))[0]]:
	case !g.hasIntactMajority(g.listVoterSets(), suspended):
		plan.addRefusal(nil, suspended)
	case slices.ContainsFunc(others, func(nodeID uint64) bool { return g.replicas[nodeID].CanAssert }):
		plan.GroupCount++
		plan.SuspendedNodes = mergeIDs(plan.SuspendedNodes, suspended)
	}
}

func (r *Resumption) addRefusal(silentNodes, suspendedNodes []uint64) {
	previous := cmp.Or(r.Refusal, &Refusal{})
	r.Refusal = &Refusal{previous.GroupCount + 1, mergeIDs(previous.SilentNodes, silentNodes), mergeIDs(previous.SuspendedNodes, suspendedNodes)}
}

func (g group) hasIntactMajority(voterSets [][]uint64, omittedNodes []uint64) bool {
	return !slices.ContainsFunc(voterSets, func(voters []uint64) bool {
		return 2*len(filterIDs(g.filterIntact(voters), func(nodeID uint64) bool { return !slices.Contains(omittedNodes, nodeID) })) <= len(voters)
	})
}

// listSubstitutingLearners omits the destination of a move if it answers without data, and the remaining voter does not need it.
func (s *Survey) listSubstitutingLearners(g group) []uint64 {
	for _, voterID := range g.filterIntact(g.voters) {
		voter := g.replicas[voterID]
		optionalID := voter.OptionalLearner
		isLost := s.hasAnswered(optionalID) && g.replicas[optionalID].LastIndex == 0 && !g.awaitsFirstSnapshot(optionalID)
		if intact := g.filterIntact(g.learners); isLost && len(intact) == 1 && slices.Equal(voter.Voters, g.voters) && slices.Equal(voter.Learners, g.learners) {
			return intact
		}
	}
	return g.learners
}

func (r *Resumption) addSubstitution(g group, substitutes []uint64) {
	voters := g.sortByLog(g.filterIntact(g.voters))
	leaderID, order := voters[0], replication.Substitution{Group: g.id, Nodes: substitutes}
	r.Substitutions[leaderID] = append(r.Substitutions[leaderID], order)
	// A silent voter may have left a joint configuration, and then asks a peer that is not the leader.
	for _, nodeID := range voters[1:] {
		order.WatermarkIndex = min(g.replicas[nodeID].LastIndex, g.replicas[leaderID].LastIndex)
		r.Preparations[nodeID] = append(r.Preparations[nodeID], order)
	}
	r.GroupCount++
}

// awaitsSilentHolders reports whether a voter waits only to learn that its group has neither grown nor moved.
func (s *Survey) awaitsSilentHolders(g group) bool {
	return slices.ContainsFunc(g.voters, func(nodeID uint64) bool {
		replica := g.replicas[nodeID]
		return replica.State == replication.StateComparing && replica.CanAssert &&
			(len(filterIDs(replica.AwaitedNodes, s.hasAnswered)) < len(replica.AwaitedNodes) || replica.AwaitsMap)
	})
}

// listVoterSets returns the voters and, during a joint configuration, also its two sets.
func (g group) listVoterSets() [][]uint64 {
	return append(slices.Clip(g.replicas[g.sortByLog(g.members)[0]].JointVoters), g.voters)
}

func (g group) filterIntact(nodeIDs []uint64) []uint64 {
	return filterIDs(nodeIDs, func(nodeID uint64) bool { return g.replicas[nodeID].LastIndex > 0 && isIntact(g.replicas[nodeID]) })
}

// canSubstitute applies rule 1 of replication.Substitution. A learner that has lost its data does
// not qualify, because it may have forgotten that it has substituted for the remaining voter.
func (g group) canSubstitute(nodeIDs []uint64, voterSets [][]uint64) bool {
	qualified := mergeIDs(g.filterIntact(nodeIDs), filterIDs(g.learners, g.awaitsFirstSnapshot))
	return slices.Equal(qualified, mergeIDs(nodeIDs, g.learners)) &&
		2*len(nodeIDs) > len(g.voters)+len(g.learners) &&
		!slices.ContainsFunc(voterSets, func(voters []uint64) bool { return 2*len(g.filterIntact(voters)) < len(voters) })
}

// awaitsFirstSnapshot reports whether a learner is empty, but has established since its start that no commit relies on it.
func (g group) awaitsFirstSnapshot(nodeID uint64) bool {
	replica := g.replicas[nodeID]
	return replica.LastIndex == 0 && replica.CanAssert && isIntact(replica)
}

// hasDomainMajority reports whether nodeIDs are a majority of the members of g, if the source and the
// destination of a move within one failure domain count as one.
func (s *Survey) hasDomainMajority(g group, nodeIDs []uint64) bool {
	return 2*s.Map.CountPlaceableNodes(g.id, nodeIDs) > s.Map.CountPlaceableNodes(g.id, mergeIDs(g.voters, g.learners))
}

func (g group) awaitsAnyOf(nodeIDs []uint64) bool {
	return slices.ContainsFunc(g.members, func(memberID uint64) bool {
		return slices.ContainsFunc(g.replicas[memberID].AwaitedNodes, func(awaitedID uint64) bool { return slices.Contains(nodeIDs, awaitedID) })
	})
}

// StartSubstitutions executes a part of a Resumption on its node. A group that has changed meanwhile is left to the next plan.
func StartSubstitutions(host *replication.Host, orders []replication.Substitution) (startedCount int) {
	for _, order := range orders {
		if host.StartSubstitution(order) == nil {
			startedCount++
		}
	}
	return startedCount
}
