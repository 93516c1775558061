package health

import (
	"math"
	"slices"
	"time"
)

const (
	// DefaultMinOutlierDelay is about the delay of one stage at which devices begin to notice.
	DefaultMinOutlierDelay = 50 * time.Millisecond
	// A delay is an outlier if it is at least Config.MinOutlierDelay and outlierFactor times that of the peers.
	outlierFactor = 4
	// Peers with overloadFactor times Config.MinOutlierDelay have no capacity for more work, however slow this node is.
	overloadFactor = 2
	// An outlier is also totalFactor times the sum of the peers' delays, which the work would meet there.
	totalFactor = 2
	// Moving leaderships or devices costs in proportion to the devices. Leaderships move for a severe or a lasting
	// delay, and devices for one that is both. A severe one is Config.MinOutlierDelay for each deviceCountStep devices.
	deviceCountStep = 4000
	// A lasting one has outlasted the move of the devices, which takes moveTimePerDevice beyond promptDeviceCount.
	moveTimePerDevice, promptDeviceCount = time.Millisecond, 1000
	// A score rises by scoreIncrement in a tick with an outlier, and falls by 1 in any other.
	// So it reaches slowScore after 2 s, or later if more than a third of the ticks have one.
	scoreIncrement = 2
	slowScore      = 40
	maxScore       = 50
	// A link's score rises by queueIncrement while every sample has queueFactor times the threshold.
	// Behind a full link the queues grow for as long as the verdict takes, and the request to move waits in them.
	queueIncrement = 7
	queueFactor    = 2
	// At a disk delay of stallTimeout, and stallFactor times that of the peers, leaderships move without waiting for the score.
	stallTimeout = time.Second
	stallFactor  = 16

	// A probation is twice as long as the previous one, if that ended less than maxProbation ago.
	minProbation = 10 * time.Second
	maxProbation = 10 * time.Minute
)

// judgment is a Verdict with the history that leads to the next one.
type judgment struct {
	Verdict
	// isSlow holds from when a score reaches slowScore until all are 0, and isStillSlow while one is at least slowScore.
	isSlow, isStillSlow bool
	// fastTime is the latest tick without isSlow.
	fastTime time.Duration
	// meanDelay is the highest recent mean of a resource with outliers.
	meanDelay time.Duration
	// wasEvicted holds from an eviction until the end of its probation.
	wasEvicted                  bool
	probation, probationEndTime time.Duration
}

func (m *Monitor) judgeNode() {
	for _, neighbor := range m.neighbors {
		if m.isSilent(neighbor) || neighbor.getState().ShedsDevices() {
			neighbor.returnEndTime = m.now + returnPeriod
		}
	}
	j := &m.judgment
	hasStall := m.updateScores()
	state := m.chooseState()
	if state.ShedsDevices() && !j.State.ShedsDevices() {
		j.EvictionCount++
	}
	// A node that is cut off has nobody to hand over to.
	j.State, j.AvoidsLeadership = state, state != CutOff && (state != Healthy || hasStall)
}

func (m *Monitor) updateScores() (hasStall bool) {
	j, neighbors := &m.judgment, m.listReachableNeighbors()
	var peerDelays [resourceCount]time.Duration
	var totalPeerDelay time.Duration
	for resource := range resourceCount {
		if peerDelays[resource] = findPeerDelay(neighbors, resource); resource != DiskRead {
			totalPeerDelay += max(peerDelays[resource], 0)
		}
	}
	// A peer without tables reports only its writes.
	peerDelays[DiskRead] = max(peerDelays[DiskRead], peerDelays[Disk])
	highestScore := 0
	j.meanDelay = 0
	for resource := range resourceCount {
		peerDelay := peerDelays[resource]
		threshold := max(m.config.MinOutlierDelay, outlierFactor*peerDelay, totalFactor*totalPeerDelay)
		// A stall needs no comparison if no peer offers one.
		isStalled := resource.IsDisk() && m.gauges[resource][0].delay >= max(stallTimeout, threshold, stallFactor*peerDelay)
		if (peerDelay == unknownDelay || peerDelay > overloadFactor*m.config.MinOutlierDelay) && !isStalled {
			threshold = math.MaxInt64
		}
		best := scoreGauges(m.gauges[resource], threshold)
		// A handover waits in the growing queue, and the devices that move wait for the handover, so it starts first.
		queueThreshold := max(threshold, m.getSevereDelay())
		isStalled = isStalled || (best.score >= slowScore/2 &&
			!slices.ContainsFunc(m.gauges[resource], func(g *gauge) bool { return g.queueDelay/queueFactor < queueThreshold }))
		// An earlier resource with a similar score is the cause. A brief outlier replaces no finding.
		isCause := best.score >= 2*highestScore && best.score > slowScore/2
		if isStalled || (best.delay >= threshold && isCause) {
			j.Finding = Finding{resource, best.delay, max(peerDelay, 0)}
		}
		if best.score > 0 {
			j.meanDelay = max(j.meanDelay, best.average)
		}
		highestScore, hasStall = max(highestScore, best.score), hasStall || isStalled
	}
	j.isStillSlow = highestScore >= slowScore
	if j.isSlow = j.isStillSlow || (j.isSlow && highestScore > 0); !j.isSlow {
		j.fastTime = m.now
	}
	return hasStall
}

// scoreGauges returns a copy of the gauge that then has the lowest score.
func scoreGauges(gauges []*gauge, threshold time.Duration) (best gauge) {
	for index, g := range gauges {
		switch {
		case g.queueDelay/queueFactor >= threshold:
			g.score = min(g.score+queueIncrement, maxScore)
		case g.delay >= threshold:
			g.score = min(g.score+scoreIncrement, maxScore)
		default:
			g.score = max(g.score-1, 0)
		}
		if index == 0 || g.score < best.score {
			best = *g
		}
	}
	return best
}

func (m *Monitor) getSevereDelay() time.Duration {
	return m.config.MinOutlierDelay * time.Duration(m.deviceCount) / deviceCountStep
}

func (m *Monitor) chooseState() State {
	j := &m.judgment
	isSevere := j.meanDelay >= m.getSevereDelay()
	isLasting := m.now-j.fastTime >= moveTimePerDevice*time.Duration(m.deviceCount-promptDeviceCount)
	switch {
	case m.isCutOff():
		return CutOff
	case j.isSlow && isSevere && isLasting && m.hasEvictionBudget(Evicted) && m.hasRoomOnNeighbors():
		if !j.wasEvicted {
			if m.now-j.probationEndTime >= maxProbation {
				j.probation = 0
			}
			j.wasEvicted, j.probation = true, min(max(2*j.probation, minProbation), maxProbation)
		}
		j.probationEndTime = m.now + j.probation
		return Evicted
	case j.isSlow && j.State != Healthy, j.isStillSlow && (isSevere || isLasting):
		return Slow
	case j.wasEvicted && m.now < j.probationEndTime && m.hasEvictionBudget(Probation) && m.hasRoomOnNeighbors():
		return Probation
	}
	j.wasEvicted = false
	return Healthy
}
