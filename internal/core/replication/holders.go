package replication

import "slices"

// A restarted replica learns from the other voters whether its disk is an old copy. A sole voter has
// none to ask. A voter without data may have been the only other one to know that the group has moved, because the rest may
// have missed their removal. In both cases, the replica also awaits the nodes that may hold the group now:
// those that the placement layer names, and those that these name.

// HolderLookup returns the nodes that would know a newer membership of group. isKnown is false
// while the node has been told of peers whose IDs it has not learned.
type HolderLookup func(group uint64) (nodeIDs []uint64, isKnown bool)

// SetHolderLookup must precede the first Flush.
func (h *Host) SetHolderLookup(findPossibleHolders HolderLookup) {
	h.findPossibleHolders = findPossibleHolders
}

// SetSuccessorLookup sets the function that returns the nodes that hold a group, or nil if this node is among them.
func (h *Host) SetSuccessorLookup(findSuccessors func(group uint64) []uint64) {
	h.findSuccessors = findSuccessors
}

// SetDestinationLookup sets the function that reports whether this node has had its data directory since a move chose it for a group.
func (h *Host) SetDestinationLookup(isOriginalDestination func(group uint64) bool) {
	h.isOriginalDestination = isOriginalDestination
}

// isUnfilled tells a new learner with id from a wiped or damaged one, which may have been promoted.
func (h *Host) isUnfilled(group uint64, id replicaID) bool {
	r, known, mark := h.replicas.get(group), h.remnants[group], h.watermarks.Groups[group]
	return (r == nil || r.log.last.Index == 0) && (known == nil || known.damage == nil) && mark.Index < id.creationIndex() && mark.PromotionTerm <= mark.Term &&
		h.isOriginalDestination != nil && h.isOriginalDestination(group)
}

func (c *recovery) listPossibleHolders() []uint64 {
	r := c.replica
	if r.isAwaitingFirstCommit() {
		return nil
	}
	nodeIDs, _ := r.host.findPossibleHolders(r.group)
	nodeIDs = slices.Concat(nodeIDs, r.reconfiguration.target)
	for _, answer := range c.answers {
		nodeIDs = append(nodeIDs, answer.SuccessorNodes...)
	}
	return slices.DeleteFunc(nodeIDs, func(nodeID uint64) bool { return r.host.isGone(nodeID) || r.host.peers.isRemovedAndSilent(nodeID) })
}

// isListeningForHolders gives nodes that have joined after a reset, and that an old map lacks, the time to dial this one.
func (h *Host) isListeningForHolders() bool {
	return len(h.record.GoneNodes) > 0 && !h.isDue(h.tuning.PeerTimeout)
}

func (c *recovery) hasUnknownHolders(state *comparison) bool {
	r := c.replica
	if !state.needsHolders() || r.isAwaitingFirstCommit() {
		return false
	}
	_, isKnown := r.host.findPossibleHolders(r.group)
	return !isKnown
}
