package simulator

import (
	"context"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
)

// This file holds every step that the operator takes to end an outage. Each is one that
// docs/failures.md prescribes; any other would hide a stall that a real operator cannot end.

// interventionDelay is how long after the faults the operator acts.
const interventionDelay = 12 * time.Second

// handleUnremovedNode takes one of the two documented ways out if a destroyed node could not be removed.
func (w *world) handleUnremovedNode(destroyed *node) {
	if w.drawChance(0.5) {
		w.restartUnremovedNode(destroyed)
		return
	}
	for delay := time.Duration(0); delay < interventionDelay; delay += time.Second {
		w.schedule(nil, delay, func() { w.assertDisksAreCurrent(destroyed) })
	}
	w.schedule(nil, 2*interventionDelay, func() { w.restartUnremovedNode(destroyed) })
}

// assertDisksAreCurrent follows "Running nodes wait for a node that is gone", if lineal status suggests it and it is true.
func (w *world) assertDisksAreCurrent(destroyed *node) {
	via := w.drawMember()
	if listed, _ := w.newestMap.FindNode(destroyed.id); listed.State != placement.NodeRemoved && w.mayLoseData(destroyed) {
		w.runAssertion(via)
	}
}

// assertLastOfTwoDisks makes the assertion that a group needs if only two of its replicas have had data, and one is lost.
func (w *world) assertLastOfTwoDisks() {
	for _, lost := range w.nodes {
		if w.isCalm && !lost.isStopped && slices.ContainsFunc(lost.state.Host.Status().Groups, func(group replication.GroupStatus) bool {
			return group.HasLostData && group.CanAssert && len(group.Voters) == 2 && len(group.Learners) == len(group.UnfilledLearners)
		}) && w.mayLoseData(lost) {
			w.cover("operator: last of two disks asserted to be current")
			w.runAssertion(lost)
		}
	}
}

// runAssertion executes one step of lineal admin assert-disk-current. The nodes that do not answer may be running.
func (w *world) runAssertion(via *node) {
	if via.isStopped || via.isPaused {
		return
	}
	survey, _ := via.surveyCluster()
	plan := survey.PlanResumption()
	if plan.GroupCount == 0 {
		return
	}
	w.log("the operator asserts through %s that the disks are current: %+v", via.name, plan)
	w.cover("operator: disks asserted to be current")
	for _, running := range w.nodes {
		if !w.canCall(via, running) {
			if len(plan.Promotions) > 0 && !slices.Contains(w.bypassedNodes, running) {
				w.bypassedNodes = append(w.bypassedNodes, running)
			}
			continue
		}
		running.state.Host.PreparePromotions(plan.Promotions[running.id]...)
		running.storeWatermarks()
		running.assertionWatermarks = running.watermarks
		running.state.Manager.AssertDiskIsCurrent(true)
		if outage.StartPromotions(running.state.Host, plan.Promotions[running.id]) > 0 {
			w.cover("operator: learner promoted")
		}
		running.requestFlush()
	}
}

// runLossAcceptance executes lineal admin accept-data-loss --yes, if every node answers.
func (w *world) runLossAcceptance(via *node) (hasReset bool) {
	members := via.state.Placement().Nodes()
	if slices.ContainsFunc(members, func(member placement.Node) bool { return !w.canCall(via, w.nodes[member.ID-1]) }) {
		return false
	}
	survey, _ := via.surveyCluster()
	for _, member := range members {
		survey.AddTerm(w.nodes[member.ID-1].state.FindHighestTerm())
	}
	_, orders := survey.FindLosses(nil)
	for _, order := range orders {
		source := w.nodes[order.NodeID-1]
		w.log("the operator accepts the loss with %+v on %s", order.Resets, source.name)
		w.cover("operator: loss accepted")
		for index, reset := range order.Resets {
			openDonor := func(nodeID uint64) replication.PartReader { return w.nodes[nodeID-1].db.NewPartReader(reset.Group) }
			// After a failure of a disk, the reset lacks its merge and is refused.
			order.Resets[index].NewerStores, _ = reset.MergeDonors(context.Background(), source.db, openDonor, nil)
		}
		_, err := order.Execute(source.state.Host, source.state.Manager)
		w.require(err)
		source.requestFlush()
	}
	return len(orders) > 0
}

// restartUnremovedNode follows "A node cannot be removed": it starts the node with an empty directory.
func (w *world) restartUnremovedNode(destroyed *node) {
	if listed, _ := w.newestMap.FindNode(destroyed.id); listed.State != placement.NodeRemoved {
		w.cover("operator: destroyed node restarted with an empty disk")
		destroyed.isMember = true
		destroyed.start()
		for delay := 2 * commandInterval; delay < interventionDelay/2; delay += commandInterval {
			w.schedule(nil, delay, w.assertLastOfTwoDisks)
		}
	}
}

// updateSeeds follows "Replace a machine": --join must name a node that still runs.
func (w *world) updateSeeds(starting *node) {
	seeds := starting.settings.SeedAddresses
	if len(seeds) > 0 && !slices.ContainsFunc(w.nodes, func(seed *node) bool { return slices.Contains(seeds, seed.name) && seed.isMember && seed != w.downNode }) {
		w.cover("operator: seeds updated")
		starting.settings.SeedAddresses = w.listMemberAddresses(starting)
	}
}

// shouldEmptyDamagedDisk follows "A database file is damaged": a cluster that has never
// served cannot show that it holds the damaged node's data.
func (w *world) shouldEmptyDamagedDisk() bool {
	return w.isCalm && !slices.ContainsFunc(w.stores, func(served *store) bool { return served.getHeadSeq() > 0 })
}
