package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/storage"
)

// ResetGap is added to the highest known index, term or version by a reset. Whatever a lost disk
// holds is then older than the new history, so a replica on it finds itself removed if it returns.
const ResetGap = 1 << 32

// HasResetBetween reports whether a group was reset between two of its terms or map versions. Elections cannot bridge half a ResetGap.
func HasResetBetween(earlierTerm, laterTerm uint64) bool { return laterTerm > earlierTerm+ResetGap/2 }

// ErrStaleOrder means that a replica has changed since an operator's order for it was planned.
var ErrStaleOrder = errors.New("the replica has changed since the order was planned")

// Reset is an operator's order to continue a group from this node's replica, without a majority.
type Reset struct {
	Group uint64 `json:"group"`
	// Voters lists the nodes of the new membership. All but this one get a snapshot.
	Voters []uint64 `json:"voters"`
	// Last is the expected end of the local log. It is zero if no data is left.
	Last storage.EntryID `json:"last"`
	// Highest holds the highest index and the highest term that any replica has reported.
	Highest storage.EntryID `json:"highest"`
	// Values replaces those values of the metadata group.
	Values []storage.Value `json:"values,omitempty"`
}

// ResetGroup makes the whole log of the local replica the history of its group, or starts an empty
// history if there is none. Every voter gets a new ID. Entries that only other replicas hold are lost.
func (h *Host) ResetGroup(reset Reset) error {
	var last storage.EntryID
	r := h.replicas.get(reset.Group)
	if r != nil {
		r.process()
		last = r.log.last
	}
	if last != reset.Last || !slices.Contains(reset.Voters, h.nodeID) || (r != nil && (r.isClosed || r.leaderID != 0)) {
		return fmt.Errorf("reset group %d on node %d: log ends at %+v, expected %+v without a leader: %w", reset.Group, h.nodeID, last, reset.Last, ErrStaleOrder)
	}
	if r == nil {
		h.startResetReplica(&reset)
		return nil
	}
	r.reset, r.recovery.isComparing = &reset, true
	// An entry that the leader has acknowledged may not be known here as committed.
	r.recovery.learnCommit(last)
	r.markDirty()
	return nil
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

// advanceReset replaces r once it has applied its whole log.
func (r *replica) advanceReset() {
	if r.applied == r.log.last {
		r.close()
		r.host.startResetReplica(r.reset)
	}
}

func (h *Host) startResetReplica(reset *Reset) {
	start := storage.EntryID{Index: reset.Highest.Index + ResetGap, Term: reset.Highest.Term + ResetGap}
	r := h.bootstrapReplica(Group{ID: reset.Group, Nodes: reset.Voters}, &storage.Bootstrap{Applied: start, Values: reset.Values, KeepsStores: reset.Last.Index > 0})
	if known := h.remnants[r.group]; known != nil && known.damage != nil {
		// The tombstone may be what is damaged.
		known.damage = nil
		h.taskQueues.queueWrite(writeItem{replica: r, shouldSync: true, update: storage.RaftUpdate{Group: r.group, Tombstone: known.encodeTombstone()}})
	}
	r.recovery.resetIndex = start.Index
	r.recovery.endComparison()
}
