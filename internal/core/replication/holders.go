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

// SetDiskOld reports whether the disk is known to be an old copy. If so, the call must precede the first Flush.
func (h *Host) SetDiskOld(isOld bool) { h.hasOldDisk = isOld }

func (c *recovery) needsHolders() bool {
	r := c.replica
	members := r.getNewestMembership()
	if r.host.findPossibleHolders == nil || !c.isComparing || !members.hasVoter(r.id) || r.isAwaitingFirstCommit() {
		return false
	}
	if r.host.hasOldDisk && r.dataState == dataComplete {
		// The other voters may run on copies of the same age.
		return true
	}
	return len(members.voters) == 1 || slices.ContainsFunc(listNodes(members.voters), func(nodeID uint64) bool {
		if nodeID == r.host.nodeID && members.hasVoterPairs() {
			// Every election also needs the intact voters. They wait instead, and an assertion can release them.
			return false
		}
		state := c.getDataState(nodeID)
		return state == dataLost && !c.hasConfirmedMembership(nodeID)
	})
}

// listPossibleHolders omits the learners, because exclusion.go decides which of them are awaited.
func (c *recovery) listPossibleHolders() []uint64 {
	if !c.needsHolders() {
		return nil
	}
	r := c.replica
	nodeIDs, _ := r.host.findPossibleHolders(r.group)
	nodeIDs = slices.Clone(nodeIDs)
	for _, answer := range c.answers {
		nodeIDs = append(nodeIDs, answer.SuccessorNodes...)
	}
	learners := listNodes(r.getNewestMembership().learners)
	return slices.DeleteFunc(nodeIDs, func(nodeID uint64) bool { return slices.Contains(learners, nodeID) || r.host.isGone(nodeID) })
}

// isListeningForHolders gives nodes that have joined after a reset, and that an old map lacks, the time to dial this one.
func (c *recovery) isListeningForHolders() bool {
	h := c.replica.host
	return len(h.record.GoneNodes) > 0 && c.needsHolders() && !h.isDue(h.tuning.PeerTimeout)
}

func (c *recovery) hasUnknownHolders() bool {
	if !c.needsHolders() {
		return false
	}
	_, isKnown := c.replica.host.findPossibleHolders(c.replica.group)
	return !isKnown
}
