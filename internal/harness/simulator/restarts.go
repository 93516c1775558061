package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/storage/kv"
)

const (
	// restartPhaseShare is the share of the seeds that have a restart phase.
	restartPhaseShare = 0.2
	restartCount      = 3
	// restartTimeout bounds the exclusion of a node, and the recovery from each restart.
	restartTimeout = 20 * time.Second
)

// runRestartPhase keeps one node down and restarts others, one at a time and sometimes on an old or empty disk.
// Every group must recover without an operator, but may need the missing node once a disk counts as lost. It reports false if it does not apply.
func (w *world) runRestartPhase() bool {
	if w.scenario.replicaCount < 3 || slices.ContainsFunc(w.nodes, (*node).hasIncompleteGroup) {
		return false
	}
	w.cover("phase: restarts while a node is down")
	w.saveCopies()
	w.downNode = drawItem(&w.scheduler, w.listReplicas(w.stores[0])...)
	w.downNode.stop()
	w.runFor(replication.DefaultPeerTimeout + time.Second)
	w.requireRecovery()
	for range restartCount {
		drawItem(&w.scheduler, w.writers...).commit()
		w.runFor(w.drawDuration(0, 500*time.Millisecond))
		if target := w.drawNode(); !target.isStopped {
			w.restartOnRandomDisk(target)
			if !w.runUntil(restartTimeout, func() bool { return w.findRestartObstacle() == "" }) && w.isAwaited(w.downNode) {
				w.cover("phase: a lost disk waits for the missing node")
				break
			}
			w.requireRecovery()
		}
	}
	w.downNode.start()
	w.downNode = nil
	return true
}

// hasIncompleteGroup reports whether a group of n lacks a voter or is changing its voters, and so may need any node.
func (n *node) hasIncompleteGroup() bool {
	return !n.isStopped && slices.ContainsFunc(n.state.Host.Status().Groups, func(group replication.GroupStatus) bool {
		return len(group.Voters) != n.world.scenario.replicaCount || group.JointVoters != nil
	})
}

// isAwaited reports whether the status names awaited as the reason why a replica that has lost its data waits.
func (w *world) isAwaited(awaited *node) bool {
	return slices.ContainsFunc(w.nodes, func(current *node) bool {
		// A damaged database is replaced only once its replicas can be refilled.
		return (current.starting != nil && current.starting.steps == nil && current.hasLostData) || !current.isStopped && slices.ContainsFunc(current.state.Host.Status().Groups, func(group replication.GroupStatus) bool {
			return group.HasLostData && slices.Contains(group.AwaitedNodes, awaited.id)
		})
	})
}

func (w *world) restartOnRandomDisk(target *node) {
	canLoseData := w.mayLoseData(target) && !w.hasBypassedVoter()
	target.stop()
	target.engine = w.dropUnsyncedWrites(target.engine)
	if replacement := drawItem(&w.scheduler, nil, kv.NewMemory(), target.backup); replacement != nil && canLoseData {
		w.log("%s loses its disk", target.name)
		target.engine, target.hasLostData, target.hasFirstDisk = replacement.Clone(), true, false
	}
	w.runFor(w.drawFaultDuration())
	target.start()
}

// requireRecovery waits for what the docs tell an operator to wait for before the next restart.
func (w *world) requireRecovery() {
	if !w.runUntil(restartTimeout, func() bool { return w.findRestartObstacle() == "" }) {
		w.logStatus()
		w.fail(checker.Completeness, nil, "", "with only %s down, the cluster did not recover within %v: %s", w.downNode.name, restartTimeout, w.findRestartObstacle())
	}
}

func (w *world) findRestartObstacle() string {
	for _, current := range w.nodes {
		if listed, _ := w.newestMap.FindNode(current.id); current == w.downNode || !current.isMember || listed.State == placement.NodeRemoved {
			continue
		}
		if current.isStopped {
			return current.name + " has not started"
		}
		for _, group := range current.state.DescribeReplicas().Groups {
			if len(group.BlockingNodes) > 0 || (group.State != replication.StateLeader && group.State != replication.StateFollower) {
				return fmt.Sprintf("%s has %+v", current.name, group)
			}
		}
	}
	return ""
}
