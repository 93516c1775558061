package sequencer

import (
	"math"
	"time"
)

// A store commits one window in each round, so a fixed window would fall behind whenever rounds get long, whatever the cause.
// The window therefore follows the rate of commits. It grows in each round that it limits, and a device that keeps
// up with the log can still replay it in about extensionPeriod. journal/queue-window.md has the measurements.
//
// It has WindowSize plus the commits of extensionPeriod, at their average rate over ratePeriod.
const extensionPeriod, ratePeriod = 2 * time.Second, 4 * time.Second

// windowExtension is the state behind rebaseQueue.getExtendedSize.
type windowExtension struct {
	// size is the number of bytes beyond WindowSize.
	size int
	// recentSize holds the bytes that were proposed from the queue, with an exponential decay over ratePeriod until decayTime.
	recentSize float64
	decayTime  time.Time
}

// getExtendedSize returns the bytes of queued events at which admissions stop.
func (q *rebaseQueue) getExtendedSize() int {
	return q.congestion.scaleSize(q.config.WindowSize + q.extension.size)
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
	e, p := &s.queue.extension, &s.phase
	e.size = min(int(e.recentSize*float64(extensionPeriod)/float64(ratePeriod)), s.config.MaxExtensionFactor*s.config.WindowSize)
	switch {
	case p.isExclusive:
		e.size = 0
	case p.isSlow() || (p.hasPaused && p.isActive(now)):
		// Slow links must download what enters before they can answer, so the phase extends only up to the rate that they carry.
		roomSize := int(float64(s.config.WindowSize)*float64(now.Sub(p.startTime))/float64(pauseTimePerWindow)) - p.admittedSize
		e.size = min(e.size, max(s.queue.size+roomSize-s.config.WindowSize, 0))
	}
}
