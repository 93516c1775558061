package replication

import (
	"maps"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

// Watermark is the last entry of a group that a node has applied. Its log had that entry synced.
//
// A node stores its watermarks outside its data directory, so they may outlive a lost or restored disk. A replica whose
// log ends before its watermark is an old copy, and counts as lost. If no replica reaches it, the group stops.
// A watermark also proves that its entry is committed. A missing or outdated one has no effect.
type Watermark struct {
	Index uint64 `json:"applied,omitempty"`
	Term  uint64 `json:"term,omitempty"`
	// PromotionTerm is that of the node's last Promotion. The replica awaits the learners until it knows a commit in that term or later.
	PromotionTerm uint64 `json:"promotion_term,omitempty"`
}

// IsReachedBy reports whether a log that ends at last can hold the entry.
func (w Watermark) IsReachedBy(last storage.EntryID) bool {
	return last.Index >= w.Index && last.Term >= w.Term
}

// Watermarks holds a node's Watermark of each group.
type Watermarks struct {
	Groups map[uint64]Watermark `json:"groups"`
}

type watermarkTable struct {
	Watermarks
	isChanged bool
}

func (h *Host) restoreWatermarks(stored Watermarks) {
	h.watermarks.Groups = map[uint64]Watermark{}
	maps.Copy(h.watermarks.Groups, stored.Groups)
	h.markReplicasLost("watermark file", func(r *replica) bool { return !stored.Groups[r.group].IsReachedBy(r.log.last) })
}

// CollectWatermarks returns the current watermarks, or nil if they have not changed since the previous call.
// The caller stores them for Config.Watermarks.
func (h *Host) CollectWatermarks() *Watermarks {
	t := &h.watermarks
	for _, r := range h.replicas.values {
		if mark := t.Groups[r.group]; r.hasData && r.applied.Index > mark.Index {
			mark.Index, mark.Term = r.applied.Index, r.applied.Term
			t.Groups[r.group], t.isChanged = mark, true
		}
	}
	if !t.isChanged {
		return nil
	}
	t.isChanged = false
	return &Watermarks{maps.Clone(t.Groups)}
}

// PreparePromotions raises the watermarks for orders. The caller stores them before it starts the orders.
func (h *Host) PreparePromotions(orders ...Promotion) {
	for _, order := range orders {
		mark := h.watermarks.Groups[order.Group]
		mark.PromotionTerm = max(mark.PromotionTerm, order.Term)
		h.watermarks.Groups[order.Group], h.watermarks.isChanged = mark, true
	}
}

func getLastEntry(answer *replicationpb.ProbeReply) storage.EntryID {
	return storage.EntryID{Index: answer.GetLastIndex(), Term: answer.GetLastTerm()}
}

// learnCommitsFromWatermarks matters for the metadata group. The recovery of a node's replicas
// may need a map whose commit only its lost disk knew, and an election would need that recovery.
func (c *recovery) learnCommitsFromWatermarks(reply *replicationpb.ProbeReply) {
	own := c.replica.host.watermarks.Groups[c.replica.group]
	c.learnCommit(storage.EntryID{Index: own.Index, Term: own.Term})
	c.learnCommit(storage.EntryID{Index: reply.WatermarkIndex, Term: reply.WatermarkTerm})
}

// reachesWatermarks reports whether some log that the replica has heard of reaches its own watermark and those in the answers.
func (c *recovery) reachesWatermarks() bool {
	r := c.replica
	last := selectMoreComplete(r.log.last, c.findMostCompleteAnswer())
	for _, answer := range c.answers {
		if !(Watermark{Index: answer.WatermarkIndex, Term: answer.WatermarkTerm}).IsReachedBy(last) {
			return false
		}
	}
	return r.host.watermarks.Groups[r.group].IsReachedBy(last)
}
