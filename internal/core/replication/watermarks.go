package replication

import (
	"cmp"
	"maps"
	"slices"
)

// A node stores its Watermarks outside its data directory, so they may outlive a lost or restored disk. They
// matter while a group has two voters, because each is then the other's only record of the group's progress.
// Missing watermarks have no effect, and outdated ones are no worse than an old copy of the disk.
//
//  1. A replica whose log ends before its AppliedIndex is an old copy, and counts as lost.
//  2. A voter that has taken part in a substitution awaits the learners until it knows a later membership.
//  3. A replica that has lost its data still confirms to the other voter that the group has neither
//     moved nor substituted that voter, if it had known no other membership and no later substitution.
//     This rule applies to any number of voters.
//  4. One of two voters also awaits the learners while no known log reaches its watermarks. If that
//     is still so after their answers and the replica has lost data, it stays lost and the group stops.

// Watermark holds the highest log indexes that a node has known of one group.
type Watermark struct {
	// MembershipIndex is that of the newest membership. It is 0 until the replica has been current.
	MembershipIndex uint64 `json:"membership,omitempty"`
	// MembershipTerm is the term of that entry.
	MembershipTerm uint64 `json:"membership_term,omitempty"`
	// AppliedIndex is 0 unless the replica is one of two voters. Only then is every applied entry synced locally.
	AppliedIndex uint64 `json:"applied,omitempty"`
	// SubstitutionIndex is the end of the log at the start of the last substitution.
	SubstitutionIndex uint64 `json:"substitution,omitempty"`
}

func (w *Watermark) raiseMembership(members membership) {
	if members.entry.Index > w.MembershipIndex {
		w.MembershipIndex, w.MembershipTerm = members.entry.Index, members.entry.Term
	}
}

// IsReachedBy reports whether a log that ends at lastIndex and lastTerm reaches the committed entries that w names.
func (w *Watermark) IsReachedBy(lastIndex, lastTerm uint64) bool {
	return lastIndex >= max(w.AppliedIndex, w.MembershipIndex) && lastTerm >= w.MembershipTerm
}

// Watermarks holds a node's Watermark of each group.
type Watermarks struct {
	Groups map[uint64]Watermark `json:"groups"`
}

// watermarkTable holds the Watermarks of a Host.
type watermarkTable struct {
	Watermarks
	isChanged bool
}

// restoreWatermarks applies rule 1.
func (h *Host) restoreWatermarks(stored Watermarks) {
	h.watermarks.Groups = map[uint64]Watermark{}
	maps.Copy(h.watermarks.Groups, stored.Groups)
	oldCount := 0
	for _, r := range h.replicas.values {
		if r.dataState == dataComplete && r.log.last.Index < h.getWatermark(r.group).AppliedIndex {
			r.dataState = dataLost
			oldCount++
		}
	}
	if oldCount > 0 {
		h.logger.Warn("the data directory is older than the watermark file, so its replicas count as lost until they have caught up", "replica_count", oldCount)
	}
}

func (h *Host) getWatermark(group uint64) Watermark {
	return h.watermarks.Groups[group]
}

func (h *Host) setWatermark(group uint64, mark Watermark) {
	t := &h.watermarks
	if mark == h.getWatermark(group) {
		return
	}
	t.Groups[group], t.isChanged = mark, true
}

// CollectWatermarks returns the current watermarks, or nil if they have not changed since the previous call.
// The caller stores them for Config.Watermarks, and deletes the previous ones if it cannot.
func (h *Host) CollectWatermarks() *Watermarks {
	for _, r := range h.replicas.values {
		r.updateWatermark()
	}
	for group, known := range h.remnants {
		if mark := h.getWatermark(group); mark.MembershipIndex > 0 && h.replicas.get(group) == nil {
			mark.raiseMembership(known.members)
			mark.AppliedIndex = 0
			h.setWatermark(group, mark)
		}
	}
	if !h.watermarks.isChanged {
		return nil
	}
	h.watermarks.isChanged = false
	return &Watermarks{maps.Clone(h.watermarks.Groups)}
}

func (r *replica) updateWatermark() {
	mark, newest := r.host.getWatermark(r.group), r.getNewestMembership()
	switch {
	case mark == Watermark{} && len(newest.voters) < 2:
	case r.leaderID != 0 && r.dataState == dataComplete && r.isCaughtUp():
		// The indexes may decrease, after an operator has restored the whole cluster.
		mark.MembershipIndex, mark.MembershipTerm, mark.AppliedIndex = newest.entry.Index, newest.entry.Term, 0
		if len(r.members.voters) == 2 && r.members.hasVoter(r.id) {
			mark.AppliedIndex = r.applied.Index
		}
		// A substitution that takes effect commits the whole log, so this one is not part of the group's history.
		if r.log.last.Index < mark.SubstitutionIndex {
			mark.SubstitutionIndex = 0
		}
	case mark.MembershipIndex > 0:
		mark.raiseMembership(newest)
	}
	r.host.setWatermark(r.group, mark)
}

// PrepareSubstitutions raises the watermarks for orders. The caller stores them before it starts the orders.
func (h *Host) PrepareSubstitutions(orders ...Substitution) {
	for _, order := range orders {
		if r := h.replicas.get(order.Group); r != nil {
			mark := h.getWatermark(r.group)
			mark.SubstitutionIndex = max(mark.SubstitutionIndex, cmp.Or(order.WatermarkIndex, r.log.last.Index))
			h.setWatermark(r.group, mark)
		}
	}
}

// listSubstitutedLearners returns the nodes that rules 2 and 4 await. A true assertion may skip them on an intact disk.
func (c *recovery) listSubstitutedLearners() []uint64 {
	r := c.replica
	if !c.isComparing || !r.isInVoterPair() || (!r.hasUnresolvedSubstitution() && c.hasLogAtWatermarks()) {
		return nil
	}
	return listNodes(slices.Concat(r.getNewestMembership().learners, r.listPendingMembers()))
}

func (r *replica) isInVoterPair() bool {
	newest := r.getNewestMembership()
	return newest.hasVoterPairs() && newest.hasVoter(r.id)
}

// hasUnresolvedSubstitution reports whether the replica knows no membership after its last substitution.
func (r *replica) hasUnresolvedSubstitution() bool {
	return r.getNewestMembership().entry.Index <= r.host.getWatermark(r.group).SubstitutionIndex
}

// hasLogAtWatermarks compares logs, not memberships: after a restart, a log may hold a membership beyond its commit index.
func (c *recovery) hasLogAtWatermarks() bool {
	r := c.replica
	mark, last := r.host.getWatermark(r.group), selectMoreComplete(r.log.last, c.findMostCompleteAnswer())
	return mark.IsReachedBy(last.Index, last.Term)
}

// findQuorumBehindWatermarks returns the nodes whose loss stops the group of an incomplete replica under rule 4, or nil.
func (c *recovery) findQuorumBehindWatermarks() []uint64 {
	r := c.replica
	if !r.isInVoterPair() || c.hasLogAtWatermarks() || len(c.listAwaitedNodes()) > 0 {
		return nil
	}
	newest := r.getNewestMembership()
	learners := listNodes(newest.learners)
	hasIntactLearner := slices.ContainsFunc(learners, c.isIntact)
	switch {
	case hasIntactLearner && r.hasUnresolvedSubstitution():
		// The substitution was abandoned. It may have raised the watermarks, but has served no client.
		return nil
	case hasIntactLearner || len(learners) == 0:
		return listNodes(newest.voters)
	}
	return slices.Sorted(slices.Values(append(learners, r.host.nodeID)))
}

// hasConfirmedMembership reports whether the watermarks of nodeID satisfy rule 3. The replica's log may
// have uncommitted entries beyond a substitution, so an index alone counts only if it is committed.
func (c *recovery) hasConfirmedMembership(nodeID uint64) bool {
	answer, committedIndex := c.answers[nodeID], c.replica.getNewestMembership().entry.Index
	mark := Watermark{
		MembershipIndex: answer.GetMembershipWatermark(), MembershipTerm: answer.GetMembershipWatermarkTerm(), SubstitutionIndex: answer.GetSubstitutionWatermark(),
	}
	if h := c.replica.host; nodeID == h.nodeID {
		mark = h.getWatermark(c.replica.group)
	}
	index, term := mark.MembershipIndex, mark.MembershipTerm
	isKnown := index <= committedIndex || (term > 0 && c.replica.log.findTerm(index) == term)
	return index > 0 && isKnown && mark.SubstitutionIndex < committedIndex
}
