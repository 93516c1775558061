package simulator

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage/kv"
)

// This file holds the faults that only an operator's command ends, and disturbs those commands.

const (
	// commandInterval is the time between two runs of a command that has not ended its outage.
	commandInterval = 500 * time.Millisecond
	// outagePhaseShare is the share of the seeds that have an outage phase.
	outagePhaseShare    = 0.1
	outagePhaseDuration = 12 * time.Second
)

// runOutagePhase runs one of the faults to its end. Among other faults, most do not reach the command.
func (w *world) runOutagePhase() {
	if w.scenario.hasMoves || w.scenario.replicaCount < 3 {
		return
	}
	w.cover("phase: an outage that needs an operator")
	// The earlier faults have scheduled steps that they skip only while the run is calm.
	w.runFor(stalenessTimeout + time.Second)
	w.isCalm = false
	drawItem(&w.scheduler, (*world).failVoterBeforeReadmission, (*world).failVoterBeforeReadmission, (*world).loseMajority)(w)
	w.runCommits(outagePhaseDuration)
	w.endFaults()
	w.drain()
}

func (w *world) runCommits(duration time.Duration) {
	for endTime := w.now + duration; w.now < endTime; w.runFor(w.drawDuration(0, time.Second)) {
		drawItem(&w.scheduler, w.writers...).commit()
	}
}

// failVoterBeforeReadmission stops a replica until it is excluded, and starts it only
// after as many voters have failed as the operator's assertion can make up for.
func (w *world) failVoterBeforeReadmission() bool {
	replicas := w.listReplicas(w.stores[0])
	if len(replicas) < 3 || slices.ContainsFunc(replicas, func(replica *node) bool { return replica.isStopped }) {
		return false
	}
	w.random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	excluded, failing, remaining := replicas[0], replicas[1:1+len(replicas)/2], replicas[len(replicas)-1]
	exclusionTime := w.scenario.replication.ExclusionDelay + w.drawDuration(0, time.Second)
	excluded.stop()
	w.scheduleRepair(exclusionTime, func() { w.failVotersAndAssert(failing, remaining, excluded) })
	return true
}

// failVotersAndAssert stops or isolates failing, starts excluded, and repeats the operator's assertion until failing return.
func (w *world) failVotersAndAssert(failing []*node, remaining, excluded *node) {
	outageTime := w.drawDuration(time.Second, 4*time.Second)
	for _, voter := range failing {
		if !w.isCalm && w.drawChance(0.4) {
			w.isolateNode(voter, outageTime)
		} else if !voter.isStopped && !w.isCalm {
			voter.stop()
			w.scheduleRepair(outageTime, voter.start)
		}
	}
	if w.drawChance(0.8) && !remaining.isStopped {
		remaining.backup = remaining.engine.Crash(0)
	}
	if excluded.start(); w.drawChance(0.8) {
		w.schedule(nil, outageTime-time.Millisecond, func() { w.loseDiskAfterAssertion(remaining, excluded) })
	}
	for delay := commandInterval / 2; delay < outageTime; delay += commandInterval {
		w.schedule(nil, delay, func() { w.assertAndDisturb(remaining, excluded) })
	}
}

func (w *world) assertAndDisturb(remaining, excluded *node) {
	if w.isCalm || !w.isEveryDiskCurrent() {
		return
	}
	if w.runAssertion(remaining); !w.hasBypassedVoter() {
		return
	}
	// The bypassed voter lacks these events.
	if drawItem(&w.scheduler, w.writers...).commit(); w.drawChance(0.85) {
		return
	}
	w.schedule(nil, w.drawDuration(0, commandInterval), func() {
		switch target := drawItem(&w.scheduler, remaining, remaining, excluded); {
		case w.isCalm:
		case w.drawChance(0.5):
			w.stopNode(target, w.dropUnsyncedWrites)
		default:
			w.loseDiskAfterAssertion(target, drawItem(&w.scheduler, excluded, remaining))
		}
	})
}

// loseDiskAfterAssertion offers the returning voters a majority with an empty or old disk.
func (w *world) loseDiskAfterAssertion(target, isolated *node) {
	if w.isCalm || !w.hasBypassedVoter() {
		return
	}
	replacement, isEmpty := kv.NewMemory(), target.backup == nil || !w.mayRollBackDisk(target) || w.drawChance(0.5)
	if !isEmpty {
		replacement = target.backup.Clone()
	}
	if w.loseDisk(target, replacement) {
		if w.cover("operator: disk lost after an assertion"); isEmpty && w.drawChance(0.8) {
			target.watermarks, target.hasLostWatermarks = replication.Watermarks{}, true
		} else if !isEmpty && target.assertionWatermarks.Groups != nil {
			// The periodic writes may lag or fail. Only the one before the promotion is awaited.
			target.watermarks = target.assertionWatermarks
		}
		if w.drawChance(0.8) {
			// It must meet the returning voters while the promoted node is away.
			w.isolateNode(isolated, 4*time.Second)
			target.start()
		}
		w.isolateNode(isolated, w.drawDuration(0, 8*time.Second))
	}
}

func (w *world) isEveryDiskCurrent() bool {
	return !slices.ContainsFunc(w.nodes, func(current *node) bool { return !w.mayLoseData(current) })
}

// mayRollBackDisk is false while a bypassed voter's disk would be a second old copy, which only watermarks expose.
func (w *world) mayRollBackDisk(target *node) bool {
	return !target.hasLostWatermarks || !w.hasBypassedVoter()
}

// hasBypassedVoter reports whether a node's disk is from before an assertion. Its peer then needs the learner to recover from a loss.
func (w *world) hasBypassedVoter() bool {
	w.bypassedNodes = slices.DeleteFunc(w.bypassedNodes, func(bypassed *node) bool { return bypassed.findUnsettledGroup() == "" })
	return len(w.bypassedNodes) > 0
}

// loseMajority wipes a majority of the disks at a moment at which the others
// hold every entry. Accepting that loss must then break no promise.
func (w *world) loseMajority() bool {
	if w.scenario.hasMoves || len(w.nodes) != w.scenario.replicaCount || len(w.nodes) < 3 {
		return false
	}
	nodes := slices.Clone(w.nodes)
	w.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	survivors, targets := nodes[:len(nodes)/2], nodes[len(nodes)/2:]
	for attempt := range 30 {
		w.schedule(nil, time.Duration(attempt)*pollInterval/2, func() {
			if !w.isCalm && w.stores[0].getHeadSeq() > 0 && w.isEveryDiskCurrent() && !w.hasBypassedVoter() && survivors[0].hasFirstDisk && w.haveAppliedEverything(survivors) {
				w.wipeMajority(survivors, targets)
			}
		})
	}
	return true
}

func (w *world) haveAppliedEverything(survivors []*node) bool {
	if slices.ContainsFunc(w.nodes, func(other *node) bool { return other.findUnsettledGroup() != "" }) {
		return false
	}
	return !slices.ContainsFunc(survivors, func(survivor *node) bool {
		return slices.ContainsFunc(w.nodes, func(other *node) bool {
			return !slices.EqualFunc(survivor.state.Host.Status().Groups, other.state.Host.Status().Groups, func(own, others replication.GroupStatus) bool {
				return own.AppliedIndex >= others.LastIndex && len(own.Voters) == len(w.nodes)
			})
		})
	})
}

func (w *world) wipeMajority(survivors, targets []*node) {
	w.isAcceptingLoss = true
	for _, survivor := range survivors {
		w.require(survivor.db.Sync())
	}
	for _, target := range targets {
		w.replaceDisk(target, kv.NewMemory())
	}
	// One more disk may be lost during the command, unless it is the only one with the data.
	expendable := targets
	if len(survivors) > 1 {
		expendable = survivors
	}
	var acceptUntilSettled func()
	acceptUntilSettled = func() {
		if !slices.ContainsFunc(w.nodes, (*node).isRecoveringFromLoss) {
			w.isAcceptingLoss = false
			return
		}
		w.schedule(nil, commandInterval, acceptUntilSettled)
		if !w.runLossAcceptance(w.drawMember()) || expendable == nil {
			return
		}
		restarted, wiped := drawItem(&w.scheduler, survivors[0], w.drawMember()), drawItem(&w.scheduler, expendable...)
		expendable = nil
		w.schedule(nil, w.drawDuration(0, commandInterval/2), func() {
			if w.drawChance(0.5) {
				w.stopNode(restarted, w.dropUnsyncedWrites)
			} else {
				w.cover("operator: disk lost after accepting a loss")
				w.replaceDisk(wiped, kv.NewMemory())
			}
		})
	}
	acceptUntilSettled()
}
