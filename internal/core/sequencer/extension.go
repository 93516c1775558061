package sequencer

import (
	"math"
	"slices"
	"time"
)

// A store commits one window in each round, so stalls of its nodes would cause a backlog although links and devices have room.
// The window therefore extends while it waits. journal/queue-long-backlogs.md has the measurements.
const (
	// The window has WindowSize for each agePerWindow of its oldest event, up to maxWindowShare times.
	agePerWindow = 400 * time.Millisecond
	// It does not extend while the slow threshold exceeds maxPromptThreshold: most devices are late, and their replays would take longer still.
	maxPromptThreshold = 300 * time.Millisecond
	// Nor does it while the store commits WindowSize in minTimePerWindow, averaged over ratePeriod: slow links would fall behind the log.
	minTimePerWindow, ratePeriod = 700 * time.Millisecond, 4 * time.Second
)

// windowExtension is the state behind rebaseQueue.getExtendedSize.
type windowExtension struct {
	// size is the extended window in bytes, or 0.
	size int
	// recentSize holds the bytes that were proposed from the queue, with an exponential decay over ratePeriod until decayTime.
	recentSize float64
	decayTime  time.Time
}

// getExtendedSize returns the bytes of queued events at which admissions stop.
func (q *rebaseQueue) getExtendedSize() int { return max(q.getWindowSize(), q.extension.size) }

// commitsWindowWithin reports whether the recent rate of the queue is at least WindowSize for each duration.
func (q *rebaseQueue) commitsWindowWithin(duration time.Duration) bool {
	return q.extension.recentSize >= float64(q.config.WindowSize)*float64(ratePeriod)/float64(duration)
}

// extendWindow precedes the admissions of a Flush.
func (s *scheduler) extendWindow(now time.Time) {
	q, e, windowSize := s.queue, &s.queue.extension, float64(s.config.WindowSize)
	if e.size = 0; len(q.items) == 0 {
		return
	}
	e.recentSize *= math.Exp(-float64(now.Sub(e.decayTime)) / float64(ratePeriod))
	e.decayTime = now
	if q.commitsWindowWithin(minTimePerWindow) || s.phase.isExclusive || q.congestion.isCongested || q.congestion.share < 1 || s.links.getSlowThreshold(now) > maxPromptThreshold {
		return
	}
	if index := slices.IndexFunc(q.items, func(queued *item) bool { return !queued.isProposed && queued.turn == nil }); index >= 0 {
		e.size = int(windowSize * min(float64(now.Sub(q.items[index].enqueueTime))/float64(agePerWindow), maxWindowShare))
	}
}
