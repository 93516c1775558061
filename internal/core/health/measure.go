package health

import (
	"slices"
	"time"
)

const (
	// peakTickCount is the number of ticks for which a sample counts. Packet loss and
	// CPU quotas delay only some samples, but those decide what devices wait.
	peakTickCount = 5
	// averageTickCount is the time constant of a gauge's average.
	averageTickCount = 20
	// maxBaseline is the longest round trip that counts as distance and not as a fault.
	maxBaseline = 300 * time.Millisecond

	unknownDelay time.Duration = -1
)

// peakWindow holds the latest peakTickCount samples.
type peakWindow struct {
	samples     [peakTickCount]time.Duration
	sampleCount int
}

func (w *peakWindow) addSample(sample time.Duration) {
	w.samples[w.sampleCount%peakTickCount] = sample
	w.sampleCount++
}

func (w *peakWindow) getPeak() time.Duration { return slices.Max(w.samples[:]) }

// getSustained returns the lower of the last two samples.
func (w *peakWindow) getSustained() time.Duration {
	return min(w.samples[(w.sampleCount-1)%peakTickCount], w.samples[(w.sampleCount-2)%peakTickCount])
}

// roundTripMeter measures how much slower a link is than it has been at its best.
type roundTripMeter struct {
	// pending is the longest round trip since the last tick, or 0.
	pending time.Duration
	recent  peakWindow
	// baseline is the lowest peak, which one wrong sample after a jump of a clock cannot lower.
	baseline time.Duration
}

func (r *roundTripMeter) addSample(roundTrip time.Duration) { r.pending = max(r.pending, roundTrip) }

// takeExcess ends a tick.
func (r *roundTripMeter) takeExcess() time.Duration {
	if r.pending > 0 {
		r.recent.addSample(r.pending)
		r.pending = 0
	}
	if r.recent.sampleCount < peakTickCount {
		return unknownDelay
	}
	r.baseline = min(r.baseline, r.recent.getPeak())
	return r.recent.getPeak() - r.baseline
}

const (
	// fullLossDelay converts a share of lost segments into a delay. At a tenth, it gives
	// TCP's retransmission timeout, which most commits then wait for.
	fullLossDelay = 2 * time.Second
	// lossDecay weights the last second or so. priorSegmentCount keeps one loss on an idle link from counting.
	lossDecay, priorSegmentCount = 0.9, 20
	// lossTickCount is how long a retransmission counts, so that one burst of any size evicts nobody.
	lossTickCount = 10
)

// lossMeter sees packet loss in all traffic. Too few probes meet a retransmission to show it quickly.
type lossMeter struct {
	sentCount, retransmittedCount float64
	// losslessTickCount counts the ticks since the last one with a retransmission.
	losslessTickCount int
}

// takeDelay ends a tick with the given counts.
func (l *lossMeter) takeDelay(sentCount, retransmittedCount uint32) time.Duration {
	l.sentCount = lossDecay*l.sentCount + float64(sentCount)
	l.retransmittedCount = lossDecay*l.retransmittedCount + float64(retransmittedCount)
	if l.losslessTickCount++; retransmittedCount > 0 {
		l.losslessTickCount = 0
	} else if l.losslessTickCount >= lossTickCount {
		l.retransmittedCount = 0
	}
	return time.Duration(l.retransmittedCount / (l.sentCount + priorSegmentCount) * float64(fullLossDelay))
}

// gauge is the state of this node's processors, its disk or one of its links.
type gauge struct {
	recent peakWindow
	// delay is the current measurement. lastDelay and average skip the ticks without one.
	delay, lastDelay, average time.Duration
	isKnown                   bool
	// queueDelay is the part of a link's delay that its last two samples share, plus that of ongoing loss.
	queueDelay time.Duration
	// score rises while delay is an outlier, and falls otherwise.
	score int
}

func (g *gauge) setDelay(delay time.Duration, isMeasured bool) {
	if g.delay = delay; isMeasured {
		g.lastDelay, g.isKnown = delay, true
		g.average += (delay - g.average) / averageTickCount
	}
}

func (g *gauge) addSample(sample time.Duration, isMeasured bool) {
	g.recent.addSample(sample)
	g.setDelay(g.recent.getPeak(), isMeasured)
}

// getReportedDelay includes the average, because nodes that are slow in turns are all overloaded.
func (g *gauge) getReportedDelay() time.Duration {
	if !g.isKnown {
		return unknownDelay
	}
	return max(g.lastDelay, g.average)
}

func (m *Monitor) measureDisk() {
	m.diskWrites.addSample(m.config.Node.TakeDiskDelay())
	if m.config.TakeReadDelay != nil {
		// A read's duration counts only as far as ticks have seen it grow, which excludes a pause of the process.
		m.readSample = min(m.config.TakeReadDelay(), m.readSample+2*tickInterval)
		m.diskReads.addSample(m.readSample, m.readSample > 0)
	}
}

func (m *Monitor) measureDelays() {
	m.processor.addSample(m.wakeDelay, true)
	m.wakeDelay = 0
	m.measureDisk()
	m.gauges[Network] = m.gauges[Network][:0]
	for _, neighbor := range m.listReachableNeighbors() {
		lossDelay := neighbor.losses.takeDelay(m.config.Node.TakeSegmentCounts(neighbor.nodeID))
		isOutdated := m.now < neighbor.transfers.blockedEndTime && neighbor.roundTrips.pending == 0
		excess := neighbor.roundTrips.takeExcess()
		if delay := m.getTransferDelay(neighbor); delay > max(excess, m.config.MinOutlierDelay) {
			neighbor.gauge.setDelay(min(delay, maxSilenceTimeout), true)
			neighbor.gauge.queueDelay = delay
			m.gauges[Network] = append(m.gauges[Network], &neighbor.gauge)
		} else if excess != unknownDelay && !isOutdated && m.isReceiving(neighbor) && neighbor.report.GetIsReceiving() {
			neighbor.gauge.setDelay(min(max(excess, lossDelay), maxSilenceTimeout), true)
			neighbor.gauge.queueDelay = neighbor.roundTrips.recent.getSustained() - neighbor.roundTrips.baseline
			if neighbor.losses.losslessTickCount == 0 {
				// A full link with a short queue drops the packets that it would otherwise delay.
				neighbor.gauge.queueDelay += lossDelay
			}
			m.gauges[Network] = append(m.gauges[Network], &neighbor.gauge)
		}
	}
}

// Timeouts grow by extensionFactor times the common delay above toleratedDelay. The factor
// covers the repeated retransmission timeouts of a congested link.
const (
	toleratedDelay      = 40 * time.Millisecond
	extensionFactor     = 8
	maxTimeoutExtension = 8 * time.Second
)

// updateTimeoutExtension uses the upper quartile of the links, which one slow peer does not raise.
func (m *Monitor) updateTimeoutExtension() {
	delays := make([]time.Duration, 0, neighborhoodSize)
	for _, neighbor := range m.neighbors {
		// An outlier is no sign of a common overload.
		if slices.Contains(m.gauges[Network], &neighbor.gauge) && m.getTransferDelay(neighbor) <= m.config.MinOutlierDelay {
			delays = append(delays, neighbor.gauge.average)
		}
	}
	// A node that hears nobody is cut off, and must report its stores as stale in time.
	if !slices.ContainsFunc(m.orderedLinks, func(l *link) bool { return m.now-l.receiveTime < stallTimeout }) {
		m.timeoutExtension = 0
		return
	}
	if len(delays) == 0 {
		m.timeoutExtension -= m.timeoutExtension / averageTickCount
		return
	}
	slices.Sort(delays)
	m.timeoutExtension = min(extensionFactor*max(delays[(len(delays)-1)*3/4]-toleratedDelay, 0), maxTimeoutExtension)
}

// findLowestDelay returns the minimum of getDelay over the gauges of resource.
func (m *Monitor) findLowestDelay(resource Resource, getDelay func(*gauge) time.Duration) time.Duration {
	lowest := unknownDelay
	for index, g := range m.gauges[resource] {
		if delay := getDelay(g); index == 0 || delay < lowest {
			lowest = delay
		}
	}
	return lowest
}

// findPeerDelay returns the upper median of the delays of the neighbors that would take over this node's work.
func findPeerDelay(neighbors []*link, resource Resource) time.Duration {
	delays := make([]time.Duration, 0, neighborhoodSize)
	for _, neighbor := range neighbors {
		reported, state := neighbor.report.GetDelaysNs(), neighbor.getState()
		if int(resource) < len(reported) && reported[resource] >= 0 && state != Evicted && state != CutOff {
			delays = append(delays, time.Duration(reported[resource]))
		}
	}
	if len(delays) == 0 {
		return unknownDelay
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}
