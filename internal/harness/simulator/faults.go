package simulator

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage/kv"
)

const maxDeviceCount = 14

var errDiskFailure = errors.New("simulated disk failure")

// fault starts one fault and schedules its end. It reports false if it does not apply now.
type fault struct {
	name  string
	start func(w *world) bool
}

func (f fault) String() string { return f.name }

var faults = []fault{
	{"kill", func(w *world) bool { return w.stopNode(w.drawNode(), keepDisk) }},
	{"power loss", func(w *world) bool { return w.stopNode(w.drawNode(), w.dropUnsyncedWrites) }},
	{"power loss on all nodes", (*world).cutAllPower},
	{"wiped disk", func(w *world) bool { return w.loseDisk(w.drawNode(), kv.NewMemory()) }},
	{"old disk", (*world).rollBackDisk},
	{"other files", (*world).restartOnOtherFiles},
	{"lost disk beside a lagging replica", (*world).loseDiskBesideLaggingReplica},
	{"unmounted disks of a majority", (*world).unmountDisks},
	{"voter fails before a readmission", (*world).failVoterBeforeReadmission},
	{"lost disks of a majority", (*world).loseMajority},
	{"damaged disk", (*world).damageDisk},
	{"disk failure", (*world).failDisk},
	{"slow disk", (*world).slowDisk},
	{"full disk", (*world).fillDisk},
	{"pause", (*world).pauseNode},
	{"clock jump", (*world).jumpClock},
	{"partition", func(w *world) bool { return w.isolateNode(w.drawNode(), w.drawFaultDuration()) }},
	{"one-way partition", (*world).blockOneWay},
	{"silent node", (*world).silenceNode},
	{"cut link", (*world).cutLink},
	{"delayed node", (*world).delayNode},
	{"limited bandwidth", (*world).limitBandwidth},
	{"limited processor", (*world).limitProcessor},
	{"lossy network", (*world).degradeNetwork},
	{"leadership transfer", (*world).transferLeadership},
	{"connection reset", func(w *world) bool { return w.disturbConnection((*connection).reset) }},
	{"connection move", func(w *world) bool { return w.drawNode().moveDevices() }},
	{"half-open connection", func(w *world) bool {
		return w.disturbConnection(func(c *connection) {
			c.cut(w.drawDuration(0, silenceTimeout), w.drawDuration(0, 20*time.Second))
		})
	}},
	{"stalled link", func(w *world) bool {
		return w.disturbConnection(func(c *connection) { c.stall(w.drawFaultDuration()) })
	}},
	{"offline device", (*world).takeDeviceOffline},
	{"device crash", (*world).crashDevice},
	{"cloned device", (*world).cloneDevice},
}

// scheduleFault starts faults from the scenario's mix until the first phase ends.
func (w *world) scheduleFault() {
	if len(w.scenario.faults) == 0 {
		return
	}
	w.schedule(nil, w.drawDuration(0, 3*w.scenario.faultInterval), func() {
		if w.isCalm {
			return
		}
		next := drawItem(&w.scheduler, w.scenario.faults...)
		w.log("fault: %s", next.name)
		if next.start(w) {
			w.cover("fault: " + next.name)
		}
		w.saveCopies()
		w.scheduleFault()
	})
}

func (w *world) drawFaultDuration() time.Duration {
	return w.drawDuration(time.Millisecond, w.scenario.maxFaultDuration)
}

// scheduleRepair calls repair once: after duration, or when the faults end.
func (w *world) scheduleRepair(duration time.Duration, repair func()) {
	isRepaired := false
	repairOnce := func() {
		if !isRepaired {
			isRepaired = true
			repair()
		}
	}
	w.repairs = append(w.repairs, repairOnce)
	w.schedule(nil, duration, repairOnce)
}

func (w *world) endFaults() {
	w.log("faults end")
	w.isCalm = true
	for _, repair := range w.repairs {
		repair()
	}
	for delay := interventionDelay; delay < 4*interventionDelay; delay += interventionDelay / 2 {
		w.schedule(nil, delay, w.assertLastOfTwoDisks)
	}
}

// drawNode favors leaders.
func (w *world) drawNode() *node {
	if leader := w.findLeader(w.stores[0]); leader != nil && w.drawChance(0.4) {
		return leader
	}
	return w.drawMember()
}

type savedDevice struct {
	original *device
	disk     deviceDisk
}

// saveCopies takes the backups that later faults restore.
func (w *world) saveCopies() {
	if saved := w.drawMember(); !saved.hasForeignDisk && (saved.backup == nil || w.drawChance(0.3)) {
		saved.backup, saved.oldWatermarks = w.dropUnsyncedWrites(saved.engine), saved.watermarks
		if !saved.hasForeignPeerFile() {
			saved.oldPeerRecord = saved.peerRecord
		}
	}
	if saved := drawItem(&w.scheduler, w.devices...); len(w.savedDevices) < 3 && len(saved.disk.Pending) > 0 {
		w.savedDevices = append(w.savedDevices, savedDevice{saved, saved.disk.clone()})
	}
}

func keepDisk(engine *kv.Memory) *kv.Memory { return engine }

func (w *world) dropUnsyncedWrites(engine *kv.Memory) *kv.Memory {
	return engine.Crash(drawItem(&w.scheduler, 0, w.drawInt(0, engine.UnsyncedWriteCount())))
}

// stopNode kills target, changes its disk and restarts it later.
func (w *world) stopNode(target *node, changeDisk func(*kv.Memory) *kv.Memory) bool {
	if target.isStopped {
		return false
	}
	target.stop()
	target.engine = changeDisk(target.engine)
	w.scheduleRepair(w.drawFaultDuration(), target.start)
	return true
}

func (w *world) cutAllPower() bool {
	for _, target := range w.nodes {
		if !w.stopNode(target, w.dropUnsyncedWrites) {
			if target.engine = w.dropUnsyncedWrites(target.engine); target.starting != nil {
				target.open()
			}
		}
	}
	return true
}

// mayLoseData keeps to the fault model: synced data is lost on one node at a time,
// and on the next only once that node has recovered.
func (w *world) mayLoseData(target *node) bool {
	return w.scenario.replicaCount >= 3 && w.unmountedCount == 0 && !w.isAcceptingLoss && !slices.ContainsFunc(w.nodes, func(other *node) bool {
		return other != target && (other.isRecoveringFromLoss() || other.hasDurableDamage(target))
	})
}

// damageDisk flips one bit in each of a few adjacent values, whether or not the node is running.
func (w *world) damageDisk() bool {
	target := w.drawNode()
	if !w.mayLoseData(target) || target.hasFailedDisk {
		return false
	}
	keys, values := w.listValues(target)
	if len(keys) == 0 {
		return false
	}
	firstIndex, valueCount := w.random.IntN(len(keys)), drawItem(&w.scheduler, 1, 1, 10)
	for index := firstIndex; index < min(len(keys), firstIndex+valueCount); index++ {
		w.damageValue(target, keys[index], values[index])
	}
	return true
}

func (w *world) listValues(target *node) (keys, values [][]byte) {
	w.require(target.engine.Scan(nil, []byte{0xff}, func(key, value []byte) (bool, error) {
		keys, values = append(keys, slices.Clone(key)), append(values, slices.Clone(value))
		return true, nil
	}))
	return keys, values
}

func (w *world) damageValue(target *node, key, value []byte) {
	w.log("%s has a damaged value at key %q", target.name, key)
	value[w.random.IntN(len(value))] ^= 1 << w.random.IntN(8)
	var batch kv.Batch
	batch.Set(key, value)
	w.require(target.engine.Write(&batch, true))
	target.hasLostData, target.wasDamaged = true, true
	if name, isNodeValue := strings.CutPrefix(string(key), "N"); isNodeValue {
		target.damagedNodeValues = append(target.damagedNodeValues, name)
	}
}

func (w *world) loseDisk(target *node, replacement *kv.Memory) bool {
	return w.mayLoseData(target) && w.replaceDisk(target, replacement)
}

func (w *world) replaceDisk(target *node, replacement *kv.Memory) bool {
	if !w.stopNode(target, func(*kv.Memory) *kv.Memory { return replacement }) {
		return false
	}
	w.log("%s loses its disk", target.name)
	target.hasLostData, target.hasFirstDisk = true, false
	return true
}

func (w *world) rollBackDisk() bool {
	target := w.drawNode()
	return target.backup != nil && w.mayRollBackDisk(target) && w.loseDisk(target, target.backup.Clone())
}

// loseDiskBesideLaggingReplica lets two replicas commit, and then offers a majority
// to the third and one that has forgotten those commits. Independent faults would
// rarely line up like this.
func (w *world) loseDiskBesideLaggingReplica() bool {
	replicas := w.listReplicas(w.stores[0])
	if len(replicas) < 3 {
		return false
	}
	w.random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	lagging, forgetful, complete := replicas[0], replicas[1], replicas[2]
	if forgetful.hasForeignDisk {
		return false // Its copy would return after the operator has removed the original.
	}
	replacement, duration := drawItem(&w.scheduler, kv.NewMemory(), forgetful.engine.Crash(0)), w.drawDuration(200*time.Millisecond, 2*time.Second)
	w.isolateNode(lagging, duration)
	w.schedule(nil, duration, func() {
		if !w.isCalm && w.mayRollBackDisk(forgetful) && w.loseDisk(forgetful, replacement) {
			w.isolateNode(complete, 2*w.scenario.maxFaultDuration)
		}
	})
	return true
}

func (w *world) failDisk() bool {
	target := w.drawNode()
	if target.isStopped || target.hasFailedDisk {
		return false
	}
	w.log("%s cannot write", target.name)
	failed := target.nodeProcess
	failed.hasFailedDisk = true
	target.engine.FailWrites(errDiskFailure)
	// The node exits at its first failed write, or else is restarted here.
	w.scheduleRepair(w.drawFaultDuration(), failed.exitAfterDiskFailure)
	return true
}

func (w *world) slowDisk() bool {
	target, delay := w.drawNode(), w.drawDuration(10*time.Millisecond, time.Second)
	w.log("%s has a disk delay of %v", target.name, delay)
	target.diskDelay += delay
	w.scheduleRepair(w.drawFaultDuration(), func() { target.diskDelay -= delay })
	return true
}

// fillDisk lasts until the repair or the end of the process.
func (w *world) fillDisk() bool {
	target, space := w.drawNode().nodeProcess, drawItem(&w.scheduler, replication.DiskSpaceLow, replication.DiskSpaceExhausted)
	setSpace := func(space replication.DiskSpace) {
		if !target.isStopped {
			w.log("%s has disk space %d", target.name, space)
			catchUpSize := 0
			if space == replication.DiskSpaceLow {
				catchUpSize = 4 << 10
			}
			target.state.Host.SetDiskSpace(space, catchUpSize)
			target.requestFlush()
		}
	}
	setSpace(space)
	w.scheduleRepair(w.drawFaultDuration(), func() { setSpace(replication.DiskSpaceAvailable) })
	return !target.isStopped
}

func (w *world) pauseNode() bool {
	target := w.drawNode().nodeProcess
	if target.isStopped || target.isPaused {
		return false
	}
	w.log("%s pauses", target.name)
	target.isPaused, target.hasUnevenClock = true, true
	w.scheduleRepair(w.drawFaultDuration(), target.resume)
	return true
}

func (w *world) jumpClock() bool {
	target := drawItem(&w.scheduler, &w.drawNode().process, &drawItem(&w.scheduler, w.devices...).process)
	target.hasUnevenClock = true
	target.clockOffset += drawItem(&w.scheduler, -w.drawDuration(0, time.Second), w.drawDuration(0, 5*time.Second), w.drawDuration(0, time.Hour))
	return true
}

func (w *world) block(from, to *node, duration time.Duration) {
	route := w.getRoute(from, to)
	route.blockCount++
	w.scheduleRepair(duration, func() { route.blockCount-- })
}

func (w *world) isolateNode(target *node, duration time.Duration) bool {
	w.log("%s is isolated for %v", target.name, duration)
	for _, other := range w.nodes {
		w.block(target, other, duration)
		w.block(other, target, duration)
	}
	if isolated := target.nodeProcess; duration > stalenessTimeout && len(w.nodes) > 1 && !w.scenario.hasMoves {
		isolated.schedule(stalenessTimeout, isolated.checkStaleness)
	}
	return true
}

// blockOneWay blocks the outbound or the inbound traffic of a node, to some or all peers.
func (w *world) blockOneWay() bool {
	target, duration, isOutbound, share := w.drawNode(), w.drawFaultDuration(), w.drawChance(0.5), drawItem(&w.scheduler, 0.5, 1)
	for _, other := range w.nodes {
		from, to := other, target
		if isOutbound {
			from, to = target, other
		}
		if w.drawChance(share) {
			w.log("%s cannot reach %s for %v", from.name, to.name, duration)
			w.block(from, to, duration)
		}
	}
	return true
}

func (w *world) degradeNetwork() bool {
	w.network.lossRate, w.network.duplicationRate, w.network.delayRate = w.random.Float64()/3, w.random.Float64()/3, w.random.Float64()/3
	w.scheduleRepair(w.drawFaultDuration(), func() { w.network.lossRate, w.network.duplicationRate, w.network.delayRate = 0, 0, 0 })
	return true
}

func (w *world) disturbConnection(disturb func(*connection)) bool {
	target := drawItem(&w.scheduler, w.devices...)
	if target.isStopped || target.connection == nil {
		return false
	}
	w.log("the connection of %s is affected", target.name)
	disturb(target.connection)
	return true
}

func (w *world) takeDeviceOffline() bool {
	target := drawItem(&w.scheduler, w.devices...)
	if target.isOffline = true; !target.isStopped && target.connection != nil {
		target.connection.reset()
	}
	w.scheduleRepair(2*w.drawFaultDuration(), func() { target.isOffline = false })
	return true
}

func (w *world) crashDevice() bool {
	target := drawItem(&w.scheduler, w.devices...)
	if target.isStopped {
		return false
	}
	w.log("%s crashes", target.name)
	target.crash()
	w.scheduleRepair(w.drawFaultDuration()/4, target.start)
	return true
}

// cloneDevice starts a copy of a device's current or earlier disk beside the original.
func (w *world) cloneDevice() bool {
	if len(w.devices) >= maxDeviceCount {
		return false
	}
	original := drawItem(&w.scheduler, w.devices...)
	saved := savedDevice{original, original.disk}
	if count := len(w.savedDevices); count > 0 && w.drawChance(0.5) {
		saved, w.savedDevices = w.savedDevices[count-1], w.savedDevices[:count-1]
	}
	clone := w.addDevice(saved.original.store, saved.original.clientID, saved.disk)
	w.log("%s is a clone of %s", clone.name, saved.original.name)
	return true
}
