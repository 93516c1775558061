package simulator

import (
	"slices"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage/kv"
)

// unmountDisks starts a majority of a store's replicas, or all, on empty disks while the others
// lag. The partition must stop until the disks return, so no promise may break.
func (w *world) unmountDisks() bool {
	replicas := w.listReplicas(w.stores[0])
	// A move onto two such nodes would be lost with their temporary disks.
	if w.scenario.hasMoves || len(replicas) < 3 {
		return false
	}
	w.random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	targetCount := w.drawInt(len(replicas)/2+1, min(len(replicas), len(w.nodes)-1))
	lag := w.drawFaultDuration() / 4
	for _, lagging := range replicas[targetCount:] {
		w.isolateNode(lagging, lag)
	}
	w.schedule(nil, lag, func() { w.startWithoutDisks(replicas[:targetCount]) })
	return true
}

func (w *world) startWithoutDisks(targets []*node) {
	hasWitness := slices.ContainsFunc(w.nodes, func(other *node) bool { return other.hasFirstDisk && !slices.Contains(targets, other) })
	if w.isCalm || w.stores[0].getHeadSeq() == 0 || !hasWitness ||
		slices.ContainsFunc(targets, func(target *node) bool { return target.isStopped || !w.mayLoseData(target) }) {
		return
	}
	var disks []*kv.Memory
	for _, target := range targets {
		w.log("%s has its disk unmounted", target.name)
		w.stopNode(target, func(disk *kv.Memory) *kv.Memory {
			disks = append(disks, disk)
			return kv.NewMemory()
		})
	}
	w.unmountedCount = len(targets)
	w.scheduleRepair(w.scenario.maxFaultDuration+w.drawFaultDuration(), func() { w.mountDisks(targets, disks) })
}

// mountDisks returns the disks one at a time, as docs/failures.md says: a partition that has
// not stopped may have used the temporary disk, and then the returning one is an old copy.
func (w *world) mountDisks(targets []*node, disks []*kv.Memory) {
	if w.unmountedCount = len(targets); len(targets) == 0 {
		return
	}
	target := targets[0]
	w.log("%s has its disk mounted", target.name)
	if !target.isStopped {
		target.stop()
	}
	target.engine, target.hasLostData = disks[0], true
	target.start()
	var waitUntilCaughtUp func()
	waitUntilCaughtUp = func() {
		if target.isStopped || slices.ContainsFunc(target.state.Host.Status().Groups, func(replica replication.GroupStatus) bool {
			return replica.State == replication.StateComparing || replica.State == replication.StateCatchingUp
		}) {
			w.schedule(nil, pollInterval, waitUntilCaughtUp)
		} else {
			w.mountDisks(targets[1:], disks[1:])
		}
	}
	waitUntilCaughtUp()
}
