package replication

import "slices"

// A restarted replica learns from the other voters whether its disk is an old copy. If its membership
// has no other voter with data, nobody in it can tell that the group has since grown or moved. Such a
// replica also awaits the nodes that may hold the group now: those that the placement layer names, and those that these name.

// HolderLookup returns the nodes that would know a newer membership of group. isKnown is false
// while the node has been told of peers whose IDs it has not learned. wasReset means that an
// operator has reset the group, and may have given up nodes for that.
type HolderLookup func(group uint64, wasReset bool) (nodeIDs []uint64, isKnown bool)

// SetHolderLookup must precede the first Flush.
func (h *Host) SetHolderLookup(findPossibleHolders HolderLookup) {
	h.findPossibleHolders = findPossibleHolders
}

// MarkDiskOld reports that the disk is known to be an old copy. It must precede the first Flush.
func (h *Host) MarkDiskOld() { h.hasOldDisk = true }

func (c *recovery) needsHolders() bool {
	r := c.replica
	members := r.getNewestMembership()
	if r.host.findPossibleHolders == nil || !c.isComparing || !members.hasVoter(r.id) {
		return false
	}
	if r.host.hasOldDisk && r.dataState == dataComplete {
		// The other voters may run on copies of the same age.
		return true
	}
	return len(members.voters) <= 2 && !slices.ContainsFunc(listNodes(members.voters), func(nodeID uint64) bool {
		state := c.getDataState(nodeID)
		return nodeID != r.host.nodeID && state != dataLost && state != dataUndecided
	})
}

func (c *recovery) findPossibleHolders() (nodeIDs []uint64, isKnown bool) {
	r := c.replica
	return r.host.findPossibleHolders(r.group, r.id.creationIndex() >= ResetGap)
}

// listPossibleHolders omits the learners, because exclusion.go decides which of them are awaited.
func (c *recovery) listPossibleHolders() []uint64 {
	if !c.needsHolders() {
		return nil
	}
	r := c.replica
	nodeIDs, _ := c.findPossibleHolders()
	nodeIDs = slices.Clone(nodeIDs)
	for _, answer := range c.answers {
		nodeIDs = append(nodeIDs, answer.SuccessorNodes...)
	}
	learners := listNodes(r.getNewestMembership().learners)
	return slices.DeleteFunc(nodeIDs, func(nodeID uint64) bool { return slices.Contains(learners, nodeID) })
}

func (c *recovery) hasUnknownHolders() bool {
	if !c.needsHolders() {
		return false
	}
	_, isKnown := c.findPossibleHolders()
	return !isKnown
}
