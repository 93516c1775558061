package simulator

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/placement"
)

// This file holds every step that the operator takes to end an outage. Each is one that
// docs/operations.md prescribes; any other would hide a stall that a real operator cannot end.

// interventionDelay is how long after the faults the operator acts.
const interventionDelay = 12 * time.Second

// restartUnremovedNode follows "A node cannot be removed": it starts the node with an empty directory.
func (w *world) restartUnremovedNode(destroyed *node) {
	if listed, _ := w.newestMap.FindNode(destroyed.id); listed.State != placement.NodeRemoved {
		w.cover("operator: destroyed node restarted with an empty disk")
		destroyed.isMember = true
		destroyed.start()
	}
}

// updateSeeds follows "Replace a machine": --join must name a node that is still a member.
func (w *world) updateSeeds(starting *node) {
	if !slices.ContainsFunc(starting.seeds, func(seed *node) bool { return seed.isMember }) {
		w.cover("operator: seeds updated")
		starting.seeds = w.listOtherMembers(starting)
	}
}

// shouldEmptyDamagedDisk follows "A database file is damaged": a cluster that has never
// served cannot show that it holds the damaged node's data.
func (w *world) shouldEmptyDamagedDisk() bool {
	return w.isCalm && !slices.ContainsFunc(w.stores, func(served *store) bool { return served.getHeadSeq() > 0 })
}
