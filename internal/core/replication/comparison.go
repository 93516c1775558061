package replication

import (
	"slices"

	"github.com/wistera/lineal/internal/base/planted"
)

// comparison is what a replica has learned of its group since its start. Its lists hold node IDs.
type comparison struct {
	members membership
	// pendingNodes lists the nodes that a membership change in some answering replica's log names.
	pendingNodes []uint64
	// intactNodes and lostNodes have answered. One of them includes the replica's own node.
	intactNodes, lostNodes []uint64
	// silentLearners have had the time to answer.
	silentLearners []uint64
	// unfilledLearners are among lostNodes, but have never had data unless their disks are old copies.
	unfilledLearners []uint64
	// listHolders returns the nodes that would know if the group had moved or grown.
	listHolders func() []uint64
}

// CanCommitAlone reports whether count of voterCount voters may have committed an entry without
// the others. Half can be enough, because the voters may be the union of a joint configuration.
func CanCommitAlone(count, voterCount int) bool {
	return voterCount > 0 && 2*count >= voterCount && count >= min(voterCount, 2)
}

// IsLossBeyondRepair reports whether a group may have committed an entry that only lostNodes held.
// A voter and the learners may have done so after an operator's Promotion.
func IsLossBeyondRepair(voters, learners, lostNodes []uint64) bool {
	lostVoterCount, memberCount := countCommonNodes(voters, lostNodes), len(voters)+len(learners)
	remainingCount := memberCount - lostVoterCount - countCommonNodes(learners, lostNodes)
	return CanCommitAlone(lostVoterCount, len(voters)) || (lostVoterCount > 0 && memberCount > 2 && remainingCount < 2)
}

func countCommonNodes(nodeIDs, otherIDs []uint64) (count int) {
	for _, nodeID := range nodeIDs {
		if slices.Contains(otherIDs, nodeID) {
			count++
		}
	}
	return count
}

func (c *comparison) hasAnswered(nodeID uint64) bool {
	return slices.Contains(c.intactNodes, nodeID) || slices.Contains(c.lostNodes, nodeID)
}

func (c *comparison) hasLostVoter() bool {
	return countCommonNodes(listNodes(c.members.voters), c.lostNodes) > 0
}

// hasEvidence reports whether the intact replicas would know what a lost voter has forgotten.
// A new learner may look like a wiped one, so two intact replicas suffice once all have answered.
func (c *comparison) hasEvidence() bool {
	members := listNodes(c.members.listReplicas())
	intactCount := countCommonNodes(members, c.intactNodes)
	hasAllAnswers := intactCount+countCommonNodes(members, c.lostNodes) == len(members)
	if planted.IsActive(planted.TrustLostVoter) {
		return c.listStoppingNodes() == nil
	}
	return !c.hasLostVoter() || (c.listStoppingNodes() == nil && (2*intactCount > len(members) || (hasAllAnswers && intactCount >= 2)))
}

// needsHolders reports whether no other voter can vouch that the group is still here.
func (c *comparison) needsHolders() bool { return len(c.members.voters) == 1 || c.hasLostVoter() }

// listRequiredNodes returns the nodes that may have received a forgotten vote or acknowledgement.
func (c *comparison) listRequiredNodes() []uint64 {
	return append(listNodes(c.members.listRequiredReplicas()), c.pendingNodes...)
}

// listAwaitedNodes returns the nodes that have yet to answer, in ascending order.
func (c *comparison) listAwaitedNodes() []uint64 {
	nodeIDs, learners := c.listRequiredNodes(), listNodes(c.members.learners)
	for _, nodeID := range learners {
		// A learner that runs is always asked: it may have been promoted while this replica's disk was copied.
		if !slices.Contains(c.silentLearners, nodeID) || !c.hasEvidence() {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	if c.needsHolders() {
		nodeIDs = append(nodeIDs, slices.DeleteFunc(c.listHolders(), func(nodeID uint64) bool { return slices.Contains(learners, nodeID) })...)
	}
	slices.Sort(nodeIDs)
	return slices.DeleteFunc(slices.Compact(nodeIDs), c.hasAnswered)
}

// listPromotableLearners omits the learners that cannot have taken part in a Promotion.
func (c *comparison) listPromotableLearners() []uint64 {
	return slices.DeleteFunc(listNodes(c.members.learners), func(nodeID uint64) bool { return slices.Contains(c.unfilledLearners, nodeID) })
}

// isLastOfTwo reports whether one of two voters is intact, and no learner may have been promoted without it. That voter has every commit.
func (c *comparison) isLastOfTwo() bool {
	return len(c.members.voters)+len(c.listPromotableLearners()) == 2 && countCommonNodes(listNodes(c.members.voters), c.intactNodes) == 1 && c.listStoppingNodes() == nil
}

// listStoppingNodes returns the members that have lost their data if that stops the group, or nil.
func (c *comparison) listStoppingNodes() []uint64 {
	if !IsLossBeyondRepair(listNodes(c.members.voters), c.listPromotableLearners(), c.lostNodes) {
		return nil
	}
	return slices.DeleteFunc(listNodes(c.members.listReplicas()), func(nodeID uint64) bool { return !slices.Contains(c.lostNodes, nodeID) })
}

// allowsAssertion reports whether nodeID may skip the awaited nodes if every intact disk is current.
func (c *comparison) allowsAssertion(nodeID uint64) bool {
	// A lost replica may have voted for any of the required nodes.
	hasRequiredAnswers := !slices.ContainsFunc(c.listRequiredNodes(), func(requiredID uint64) bool { return !c.hasAnswered(requiredID) })
	// An unfilled learner waits for a leader. With a partial copy, it would look like a lost one.
	return (c.hasEvidence() || (c.isLastOfTwo() && !slices.Contains(c.unfilledLearners, nodeID))) && (slices.Contains(c.intactNodes, nodeID) || hasRequiredAnswers)
}
