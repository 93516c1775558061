package sequencer

import (
	"math"
	"time"
)

// A store commits one window in each round, so a fixed window would fall behind whenever rounds get long, whatever the cause.
// The window therefore follows the rate of commits. It grows in each round that it limits, and a device that keeps
// up with the log can still replay it in about extensionPeriod. journal/queue-window.md has the measurements.
const (
	// The window extends by the commits of extensionPeriod, at their average rate over ratePeriod.
	extensionPeriod, ratePeriod = 2 * time.Second, 4 * time.Second
	// With a constant delay between the nodes, a longer queue is no backlog. So the
	// window before that extension has WindowSize for each delayPerWindow of a commit.
	delayPerWindow = 40 * time.Millisecond
)

// windowExtension is the state behind rebaseQueue.getExtendedSize.
type windowExtension struct {
	// delaySize and rateSize are the bytes beyond WindowSize for the delay and the rate of commits.
	delaySize, rateSize int
	// recentSize holds the bytes that were proposed from the queue, with an exponential decay over ratePeriod until decayTime.
	recentSize float64
	decayTime  time.Time
}

// getWindowSize returns the bytes of unproposed events from which the store has a backlog.
func (q *rebaseQueue) getWindowSize() int {
	return q.congestion.scaleSize(q.config.WindowSize + q.extension.delaySize)
}

// getExtendedSize returns the bytes of queued events at which admissions stop.
func (q *rebaseQueue) getExtendedSize() int { return q.congestion.scaleSize(q.getUncongestedSize()) }

func (q *rebaseQueue) getUncongestedSize() int {
	return q.config.WindowSize + q.extension.delaySize + q.extension.rateSize
}

// commitsWindowWithin reports whether the recent rate of the queue is at least WindowSize for each duration.
func (q *rebaseQueue) commitsWindowWithin(duration time.Duration) bool {
	return q.extension.recentSize >= float64(q.config.WindowSize)*float64(ratePeriod)/float64(duration)
}

// decayRate precedes the proposals of a Flush.
func (e *windowExtension) decayRate(now time.Time) {
	if e.recentSize > 0 {
		e.recentSize *= computeDecay(now.Sub(e.decayTime))
	}
	e.decayTime = now
}

// recordProposal counts queued at the middle of its time in the queue. A whole window commits
// at the end of a long round, and would otherwise look like a high rate just when the next one enters.
func (e *windowExtension) recordProposal(queued *item) {
	e.recentSize += float64(queued.record.GetSize()) * computeDecay(e.decayTime.Sub(queued.enqueueTime)/2)
}

func computeDecay(age time.Duration) float64 { return math.Exp(-float64(age) / float64(ratePeriod)) }

// extendWindow precedes the admissions of a Flush.
func (s *scheduler) extendWindow(now time.Time) {
	q, e, p, windowSize := s.queue, &s.queue.extension, &s.phase, s.config.WindowSize
	countWindowBytes := func(duration, durationPerWindow time.Duration) int {
		return int(float64(windowSize) * float64(duration) / float64(durationPerWindow))
	}
	maxSize := s.config.MaxExtensionFactor * windowSize
	e.delaySize = min(max(countWindowBytes(q.congestion.getConstantDelay(), delayPerWindow)-windowSize, 0), maxSize)
	e.rateSize = min(int(e.recentSize*float64(extensionPeriod)/float64(ratePeriod)), maxSize-e.delaySize)
	switch {
	case p.isExclusive:
		e.rateSize = 0
	case p.isSlow() || (p.hasPaused && p.isActive(now)):
		// Slow links must download what enters before they can answer, so the phase extends only up to the rate that they carry.
		roomSize := countWindowBytes(now.Sub(p.startTime), pauseTimePerWindow) - p.admittedSize
		e.rateSize = min(e.rateSize, max(q.size+roomSize-windowSize-e.delaySize, 0))
	}
}
