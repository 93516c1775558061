package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/storage"
)

// A reset continues a group that has lost its majority from one replica, the source.
//
//  1. It starts a new epoch: its term and index exceed those of every earlier one by up to ResetGap.
//     Every voter gets a new ID, so no replica of the former membership can take part.
//  2. The other voters keep their data under the new ID until a snapshot replaces it, and count as lost
//     until then. A replica outside the new membership keeps its data until that has committed an entry.
//     So if the source is lost meanwhile, the group stops again and can be reset from the next best replica.
//  3. Until its first commit, the source lets the other voters copy its data although they are a lost
//     majority. It stores that, so the reset survives a restart.
//  4. A replica that is told of a later epoch than its own counts as lost. The map records the epoch, and a starting
//     node asks other nodes for their maps, so replicas that were all given up do not resume their history together.

const (
	// ResetGap is the distance between the first terms of two epochs.
	ResetGap = 1 << 32
	// maxResetIndex leaves room for the entries of the last epoch in a replicaID.
	maxResetIndex = 1<<(64-nodeIDBitCount) - ResetGap
)

// HasResetBetween reports whether a group was reset between two of its terms or map versions. Elections cannot bridge half a ResetGap.
func HasResetBetween(earlierTerm, laterTerm uint64) bool { return laterTerm > earlierTerm+ResetGap/2 }

// GetEpochStart returns the first term of the epoch of term, which is 0 before any reset.
func GetEpochStart(term uint64) uint64 { return term - term%ResetGap }

// ErrStaleOrder means that a replica has changed since an operator's order for it was planned.
var ErrStaleOrder = errors.New("the replica has changed since the order was planned")

// Reset is an operator's order to continue a group from this node's replica, without a majority.
type Reset struct {
	Group uint64 `json:"group"`
	// Voters lists the nodes of the new membership. All but this one get a snapshot.
	Voters []uint64 `json:"voters"`
	// Last is the expected end of the local log. It is zero if the replica is missing or damaged.
	Last storage.EntryID `json:"last"`
	// Highest plus ResetGap is the first entry of the new epoch.
	Highest storage.EntryID `json:"highest"`
	// Values replaces those values of the metadata group.
	Values []storage.Value `json:"values,omitempty"`
	// HasConflict means that a replica has stopped with another history, so the stores must trust no sequence number.
	HasConflict bool `json:"has_conflict,omitempty"`
	// Donors lists the damaged replicas that are ahead of the local log, the most recent first.
	// The node merges them with its own replica into NewerStores before it starts the reset.
	Donors      []Donor            `json:"donors,omitempty"`
	NewerStores *storage.Installer `json:"-"`
}

// Donor is a damaged replica whose log ends at Last.
type Donor struct {
	NodeID uint64          `json:"node_id"`
	Last   storage.EntryID `json:"last"`
}

// PartReader is storage.MergeSource.ReadPart.
type PartReader = func(storage.PartRequest) (storage.Part, error)

// MergeDonors returns the NewerStores for the source's db, or nil without Donors. checkFreeSpace may be nil.
func (r *Reset) MergeDonors(ctx context.Context, db *storage.DB, openDonor func(nodeID uint64) PartReader, checkFreeSpace func() error) (*storage.Installer, error) {
	if len(r.Donors) == 0 {
		return nil, nil
	}
	request := storage.MergeRequest{Group: r.Group, Last: r.Last, HasResetBetween: HasResetBetween, CheckFreeSpace: checkFreeSpace}
	for _, donor := range r.Donors {
		request.Donors = append(request.Donors, storage.MergeSource{Last: donor.Last, ReadPart: openDonor(donor.NodeID)})
	}
	return db.MergeReplicas(ctx, request)
}

// ResetGroup makes the whole log of the local replica the history of its group. Without a log, it keeps
// the stores of a damaged replica, or starts an empty history. Entries that only other replicas hold are lost.
func (h *Host) ResetGroup(reset Reset) error {
	var last storage.EntryID
	r := h.replicas.get(reset.Group)
	if r != nil {
		r.process()
		last = r.log.last
	}
	if reset.Highest.Index >= maxResetIndex {
		return fmt.Errorf("reset group %d: index %d leaves no room for another epoch; restore a backup into a new cluster", reset.Group, reset.Highest.Index)
	}
	if last != reset.Last || (len(reset.Donors) > 0 && reset.NewerStores == nil) || !slices.Contains(reset.Voters, h.nodeID) ||
		(r != nil && (r.isClosed || r.leaderID != 0 || r.id.creationIndex() > reset.Highest.Index)) {
		return fmt.Errorf("reset group %d on node %d: log ends at %+v, expected %+v without a leader: %w", reset.Group, h.nodeID, last, reset.Last, ErrStaleOrder)
	}
	if r == nil {
		h.startResetReplica(&reset)
		return nil
	}
	r.reset, r.recovery.isComparing = &reset, true
	// An entry that the leader has acknowledged may not be known here as committed. In a partition, the
	// bootstrap applies those entries, because their stores must be cut at the last event that is known to be.
	if reset.Group == MetadataGroup {
		r.recovery.learnCommit(last)
	}
	r.markDirty()
	return nil
}

// MarkNodesGone stores an operator's statement that nodeIDs will never run again, although the map may still list them.
func (h *Host) MarkNodesGone(nodeIDs []uint64) {
	for _, nodeID := range nodeIDs {
		if !h.isGone(nodeID) {
			h.record.GoneNodes, h.isRecordChanged = append(slices.Clip(h.record.GoneNodes), nodeID), true
		}
	}
}

func (h *Host) isGone(nodeID uint64) bool { return slices.Contains(h.record.GoneNodes, nodeID) }

// IsResetDurable reports whether the replica that ResetGroup has started is on the disk.
func (h *Host) IsResetDurable(reset Reset) bool {
	r := h.replicas.get(reset.Group)
	return r != nil && r.hasData && r.applied.Index >= reset.Highest.Index+ResetGap
}

// isResetPending reports whether r is the source of a reset that a restart would undo.
func (r *replica) isResetPending() bool { return r.reset != nil || (r.isResetSource && !r.hasData) }

// FindHighestTerm returns the highest term that the node knows of any group.
func (h *Host) FindHighestTerm() (term uint64) {
	for _, r := range h.replicas.values {
		term = max(term, r.hardState.GetTerm(), r.recovery.newest.entry.Term)
	}
	for _, known := range h.remnants {
		term = max(term, known.term, known.members.entry.Term)
	}
	// Restored disks may all be from before the last reset.
	for _, mark := range h.watermarks.Groups {
		term = max(term, mark.Term, mark.PromotionTerm)
	}
	return term
}

// ListUnappliedValues returns the values that a reset of the metadata group would apply from the local log.
func (h *Host) ListUnappliedValues() []storage.Value {
	r := h.replicas.get(MetadataGroup)
	if r == nil {
		return nil
	}
	values, _ := decodeValues(r.log.listEntriesAfter(r.applied.Index)) // Applying the entries reports the same error.
	return values
}

// advanceReset replaces r once it has stored its log, and applied all that is committed.
func (r *replica) advanceReset() {
	if r.applied.Index >= r.hardState.GetCommit() && r.pendingWriteCount == 0 {
		r.close()
		r.host.startResetReplica(r.reset)
	}
}

func (h *Host) startResetReplica(reset *Reset) {
	start := storage.EntryID{Index: reset.Highest.Index + ResetGap, Term: reset.Highest.Term + ResetGap}
	known := h.remnants[reset.Group]
	isDamaged := known != nil && known.damage != nil
	// The metadata group has no stores, and its only value is replaced.
	keepsDamagedStores := isDamaged && reset.Group != MetadataGroup
	keepsStores := reset.Last.Index > 0 || keepsDamagedStores || reset.NewerStores != nil
	r := h.bootstrapReplica(Group{ID: reset.Group, Nodes: reset.Voters}, &storage.Bootstrap{
		Applied: start, Values: reset.Values, KeepsStores: keepsStores, AppliesLog: keepsStores && reset.Group != MetadataGroup && (isDamaged || reset.NewerStores == nil), NewerStores: reset.NewerStores,
		DropsEpoch: reset.HasConflict,
	})
	if isDamaged {
		// The tombstone may be what is damaged.
		known.damage = nil
		h.taskQueues.queueWrite(writeItem{replica: r, shouldSync: true, update: storage.RaftUpdate{Group: r.group, Tombstone: known.encodeTombstone()}})
	}
	r.recovery.endComparison()
}

// isResetOnly reports whether m is the result of a reset, after which nothing is known to be committed.
func (m membership) isResetOnly() bool {
	return m.entry.Index >= ResetGap && !slices.ContainsFunc(m.voters, func(id uint64) bool { return replicaID(id).creationIndex() != m.entry.Index })
}

// isAwaitingFirstCommit reports whether rule 3 applies to r.
func (r *replica) isAwaitingFirstCommit() bool {
	return r.isResetSource && r.hasData && r.hardState.GetCommit() == r.id.creationIndex() && r.getNewestMembership().isResetOnly()
}

// handleRemoval follows a committed membership that lacks r. Its data stays under rule 2, and also while the node is
// meant to hold the group: the membership may be of a conflicting history, which only the later refill shows.
func (r *replica) handleRemoval(members membership) {
	isAssigned := slices.Contains(r.reconfiguration.target, r.host.nodeID)
	switch id := members.findReplica(r.host.nodeID); {
	case id != 0:
		r.changeID(id)
	case members.isResetOnly() || (isAssigned && !r.isEmpty()):
		r.markObsolete()
	default:
		r.remove()
	}
}

// changeID replaces r by a lost replica with id and the same data. While r has disk work, the next message repeats the attempt.
func (r *replica) changeID(id replicaID) {
	h := r.host
	if r.isMember && id.creationIndex() <= r.members.entry.Index {
		r.stopDiverged(fmt.Errorf("a peer has replaced the replica at index %d of group %d, after which it is still a member: %w", id.creationIndex(), r.group, errDiverged))
		return
	}
	r.markObsolete()
	if r.process(); r.isClosed || r.reset != nil || r.pendingWriteCount > 0 || r.applied.Index < r.hardState.GetCommit() {
		return
	}
	r.close()
	r.log.hardState = r.hardState
	next := h.createReplica(r.group, id, r.log, r.applied, dataLost)
	if next.recovery.newest, next.isHardStateDirty = r.getNewestMembership(), true; !next.isEmpty() {
		h.taskQueues.queueWrite(writeItem{replica: next, shouldSync: true, update: storage.RaftUpdate{Group: r.group, Metadata: next.encodeRecord()}})
	}
}

// markObsolete stops a replica that is no longer a member. It keeps probing, and so learns when it may be deleted.
func (r *replica) markObsolete() {
	if r.reset == nil && (r.dataState != dataLost || !r.recovery.isComparing) {
		r.dataState = dataLost
		r.recovery.repeatComparison()
	}
}

// SetEpochStart applies rule 4: group has committed an entry in the epoch that starts with term.
func (h *Host) SetEpochStart(group, term uint64) {
	if r := h.replicas.get(group); r != nil && r.dataState == dataComplete && r.id.creationIndex() < term && r.hardState.GetTerm() < term {
		r.markObsolete()
	}
}

// HoldComparisons keeps restarted replicas from ending their comparison while a call of SetEpochStart may be imminent.
func (h *Host) HoldComparisons(shouldHold bool) {
	if h.holdsComparisons != shouldHold {
		h.holdsComparisons = shouldHold
		h.repeatProbes()
	}
}

// repeatProbes makes every replica without a leader probe at once.
func (h *Host) repeatProbes() {
	for _, r := range h.replicas.values {
		r.recovery.probeTime, r.recovery.probeCount = h.scheduleScan(h.now), 0
	}
}
