package simulator

import (
	"errors"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/placement"
)

const (
	// swapPhaseShare is the share of the seeds with moves that have a swap phase.
	swapPhaseShare = 0.5
	swapTimeout    = 15 * time.Second
)

// runSwapPhase drains a voter while another replica is excluded. During or soon after the
// swap, a voter restarts, maybe on an old or empty disk, or the excluded replica must be promoted beside one.
func (w *world) runSwapPhase() {
	replicas := w.listReplicas(w.stores[0])
	if len(replicas) < 3 || len(replicas)%2 == 0 || slices.ContainsFunc(w.nodes, (*node).hasIncompleteGroup) || !w.joinNode() {
		return
	}
	w.random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	excluded, source := replicas[0], replicas[1]
	w.saveCopies()
	excluded.stop()
	w.runFor(5 * time.Second)
	w.requestChange(placement.ActionDrain, source, func(result placement.Result) bool { return !errors.Is(result.Err, placement.ErrUnavailable) })
	if voters := w.runUntilSwap(excluded); voters != nil {
		w.cover("phase: a swap beside an excluded replica")
		w.isCalm = false
		w.disturbSwap(voters, excluded)
		w.runCommits(outagePhaseDuration)
		w.endFaults()
	}
	excluded.start()
	w.drain()
}

// runUntilSwap returns the voters of the first joint configuration that has excluded as a learner, or nil after swapTimeout.
func (w *world) runUntilSwap(excluded *node) (voters []*node) {
	for endTime := w.now + swapTimeout; w.now < endTime && voters == nil; w.runFor(2 * time.Millisecond) {
		for _, current := range w.nodes {
			if voters != nil || current.isStopped || current.state.Host.LeaderCount() == 0 {
				continue
			}
			for _, group := range current.state.Host.Status().Groups {
				if voters == nil && group.JointVoters != nil && slices.Contains(group.Learners, excluded.id) {
					voters = slices.DeleteFunc(slices.Clone(w.nodes), func(other *node) bool { return !slices.Contains(group.Voters, other.id) })
				}
			}
		}
	}
	return voters
}

func (w *world) disturbSwap(voters []*node, excluded *node) {
	w.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	target := voters[len(voters)-1]
	if w.drawChance(0.5) && !target.isStopped {
		target.backup = w.dropUnsyncedWrites(target.engine)
	}
	drawItem(&w.scheduler, w.writers...).commit()
	w.runFor(w.drawDuration(0, drawItem(&w.scheduler, time.Millisecond, 30*time.Millisecond, time.Second)))
	if w.drawChance(0.5) {
		w.failVotersAndAssert(voters[:len(voters)/2], target, excluded)
		return
	}
	if w.drawChance(0.5) {
		w.isolateNode(voters[0], w.drawFaultDuration())
	}
	w.restartOnRandomDisk(target)
}
