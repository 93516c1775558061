package simulator

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/health"
)

const (
	// cpuPeriod is the period of which limitProcessor grants a share.
	cpuPeriod = 100 * time.Millisecond
	// maxQueueDelay stands for flow control, which the simulated network lacks.
	maxQueueDelay = 2 * time.Second
)

// networkInterface holds the faults that all connections of a machine share.
type networkInterface struct {
	sendDelay time.Duration
	// byteTime is the transmission time of one byte. The interface is busy until idleTime.
	byteTime, idleTime time.Duration
	// silenceEndTime is when its devices can reach it again.
	silenceEndTime time.Duration
}

// transmit returns the time at which size bytes leave the machine.
func (i *networkInterface) transmit(now time.Duration, size int) time.Duration {
	if i.byteTime == 0 {
		return now + i.sendDelay
	}
	i.idleTime = min(max(i.idleTime, now)+time.Duration(size)*i.byteTime, now+maxQueueDelay)
	return i.idleTime + i.sendDelay
}

func (w *world) delayNode() bool {
	target, delay := w.drawNode(), w.drawDuration(50*time.Millisecond, 600*time.Millisecond)
	w.log("%s sends with a delay of %v", target.name, delay)
	target.network.sendDelay += delay
	w.scheduleRepair(2*w.drawFaultDuration(), func() { target.network.sendDelay -= delay })
	return true
}

func (w *world) limitBandwidth() bool {
	target, byteTime := w.drawNode(), w.drawDuration(10*time.Microsecond, 200*time.Microsecond)
	w.log("%s takes %v to send a byte", target.name, byteTime)
	target.network.byteTime += byteTime
	w.scheduleRepair(2*w.drawFaultDuration(), func() { target.network.byteTime, target.network.idleTime = target.network.byteTime-byteTime, 0 })
	return true
}

func (w *world) limitProcessor() bool {
	target, pause := w.drawNode().nodeProcess, cpuPeriod-w.drawDuration(cpuPeriod/20, cpuPeriod/2)
	w.log("%s pauses for %v of every %v", target.name, pause, cpuPeriod)
	for delay := 2 * w.drawFaultDuration(); delay > 0; delay -= cpuPeriod {
		w.schedule(nil, delay, func() {
			if !w.isCalm && !target.isPaused {
				target.isPaused = true
				w.scheduleRepair(pause, target.resume)
			}
		})
	}
	return !target.isStopped
}

// silenceNode discards all traffic of a node, that of its devices included. Nobody sees a reset.
func (w *world) silenceNode() bool {
	target, duration := w.drawNode(), w.drawFaultDuration()
	target.network.silenceEndTime = w.now + duration
	for _, c := range target.connections {
		c.cut(w.drawDuration(0, silenceTimeout), duration)
	}
	return w.isolateNode(target, duration)
}

func (w *world) cutLink() bool {
	first, second, duration := w.drawNode(), w.drawMember(), 2*w.drawFaultDuration()
	if first == second {
		return false
	}
	w.log("the link between %s and %s is cut for %v", first.name, second.name, duration)
	w.block(first, second, duration)
	w.block(second, first, duration)
	return true
}

// followVerdict moves or disconnects the devices when the node begins to shed them, as the gateway does.
func (n *nodeProcess) followVerdict(verdict *health.Verdict) {
	w, previous := n.world, n.healthState
	if len(verdict.Detours) > 0 {
		w.cover("health: detour")
	}
	if n.healthState = verdict.State; verdict.State == previous || verdict.State == health.Healthy {
		return
	}
	w.log("%s %s", n.name, verdict.Describe())
	if w.cover("health: " + string(verdict.State)); verdict.State.ShedsDevices() && !previous.ShedsDevices() {
		for _, c := range slices.Clone(n.connections) {
			if w.drawChance(0.7) {
				c.requestMove()
			} else {
				c.closeFromNode("the node is degraded")
			}
		}
	}
}
