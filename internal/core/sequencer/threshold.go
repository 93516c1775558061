package sequencer

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
)

const (
	thresholdLifetime = 50 * time.Millisecond
	// commonDelayFactor leaves room for the spread of a delay that overload causes.
	commonDelayFactor = 2
	// The latest recentAnswerCount answers show the present delay, if half of them are younger than recentAnswerLifetime.
	recentAnswerCount, recentAnswerLifetime = 16, 200 * time.Millisecond
	// A link's stall may last for seconds, but minSharedStallCount fast links that are late at once share a
	// node or a host that soon resumes. Evicting them would start another round, which the next stall interrupts.
	minSharedStallCount, sharedStallTimeout = 6, 1500 * time.Millisecond
	// Evictions that are less than maxEvictionGap apart count towards a probation.
	maxEvictionGap, probationDuration = 2 * time.Second, 10 * time.Second
)

// thresholds holds the round trips above which a link counts as slow.
type thresholds struct {
	// usual follows the median of the links' averages.
	usual time.Duration
	// current also follows the present delays of the fastest quarter of the links, and the latest answers
	// of fast ones: if they are late too, the cause is common to all, and evictions would only add work.
	current time.Duration
	// peak is the unit of all timeouts. It holds the highest current until peakEndTime,
	// so that the other links can answer after a common delay.
	peak                    time.Duration
	updateTime, peakEndTime time.Time
	// Every timeout is at least sharedStallTimeout before sharedStallEndTime.
	sharedStallEndTime time.Time
}

type answerSample struct {
	arrivalTime time.Time
	delay       time.Duration
}

func (t *thresholds) hasSharedStall() bool { return t.updateTime.Before(t.sharedStallEndTime) }

// getReductionTime returns when the timeouts may become shorter, or the zero time.
func (t *thresholds) getReductionTime() (reductionTime time.Time) {
	if t.peak > t.usual {
		reductionTime = t.peakEndTime
	}
	if t.hasSharedStall() {
		reductionTime = deadline.Earliest(reductionTime, t.sharedStallEndTime)
	}
	if nextUpdateTime := t.updateTime.Add(thresholdLifetime); !reductionTime.IsZero() && reductionTime.Before(nextUpdateTime) {
		return nextUpdateTime
	}
	return reductionTime
}

// linkMonitor holds the links of a store and the thresholds that follow from them.
type linkMonitor struct {
	config *Config
	queue  *rebaseQueue

	byClient   linkTable
	thresholds thresholds
	// recentAnswers holds those of queued chains on fast links, oldest first.
	recentAnswers []answerSample
	// See recordEviction.
	newcomerEvictionTime, probationEndTime time.Time
	newcomerEvictionCount                  int
}

// recordEviction starts a probation if links that have never answered time out in quick succession, as when
// a faulty device keeps taking new client IDs. During it, such a link enters only after it has answered a probe.
func (m *linkMonitor) recordEviction(now time.Time, evicted *link) {
	if !evicted.sampleTime.IsZero() || now.Equal(m.newcomerEvictionTime) {
		return
	}
	if now.Sub(m.newcomerEvictionTime) >= maxEvictionGap {
		m.newcomerEvictionCount = 0
	}
	if m.newcomerEvictionTime, m.newcomerEvictionCount = now, m.newcomerEvictionCount+1; m.newcomerEvictionCount > toleratedMissCount {
		m.probationEndTime = now.Add(probationDuration)
	}
}

// recordAnswer precedes the sample of a replay. A late first answer shows that the link was slow and not silent.
func (m *linkMonitor) recordAnswer(c *chain) {
	if c.isEvicted && c.link.sampleTime.IsZero() {
		m.newcomerEvictionCount = max(m.newcomerEvictionCount-1, 0)
	}
}

func (m *linkMonitor) isQueuedOnFastLink(c *chain) bool {
	return c.queuedCount > 0 && c.link.roundTrip <= m.thresholds.usual
}

// addSample takes the delay of an answer to an offer with the queue.
func (m *linkMonitor) addSample(now time.Time, c *chain, delay time.Duration) {
	if m.isQueuedOnFastLink(c) {
		m.recentAnswers = append(m.recentAnswers[max(len(m.recentAnswers)+1-recentAnswerCount, 0):], answerSample{now, delay})
	}
	c.link.addSample(now, delay)
}

// computeRecentDelay returns the median delay of the recent answers, or 0 if they are too few. When a long replay
// makes all queued devices late, the links outside the window still have their earlier, fast measurements.
func (m *linkMonitor) computeRecentDelay(now time.Time) time.Duration {
	delays := make([]time.Duration, 0, recentAnswerCount)
	for _, sample := range m.recentAnswers {
		if now.Sub(sample.arrivalTime) < recentAnswerLifetime {
			delays = append(delays, sample.delay)
		}
	}
	if 2*len(delays) < recentAnswerCount {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}

func (m *linkMonitor) isOnProbation(now time.Time, l *link) bool {
	return l.sampleTime.IsZero() && now.Before(m.probationEndTime)
}

func (m *linkMonitor) updateThresholds(now time.Time) {
	t := &m.thresholds
	if now.Sub(t.updateTime) < thresholdLifetime || len(m.byClient) == 0 {
		return
	}
	roundTrips, delays := make([]time.Duration, 0, len(m.byClient)), make([]time.Duration, 0, len(m.byClient))
	stalledCount := 0
	for _, c := range m.queue.active {
		c.link.delay = max(c.link.delay, c.estimateDelay(now))
		if m.isQueuedOnFastLink(c) && c.getUnansweredTime(now) > scaleDuration(t.usual, m.config.TimeoutFactor) {
			stalledCount++
		}
	}
	if stalledCount >= minSharedStallCount {
		t.sharedStallEndTime = now.Add(t.usual)
	}
	// A client can take any number of IDs. So only open connections count, and all other IDs as one link.
	for _, l := range m.byClient {
		if l.isConnected {
			roundTrips, delays = append(roundTrips, l.roundTrip), append(delays, max(l.delay, l.estimateRoundTrip(now)))
		}
		l.delay = 0
	}
	if len(roundTrips) < len(m.byClient) {
		roundTrips, delays = append(roundTrips, defaultRoundTrip), append(delays, defaultRoundTrip)
	}
	linkCount := len(roundTrips)
	slices.Sort(roundTrips)
	slices.Sort(delays)
	t.usual = max(m.config.SlowRoundTrip, scaleDuration(roundTrips[(linkCount-1)/2], m.config.SlowFactor)+m.config.SlowMargin)
	t.current, t.updateTime = max(t.usual, commonDelayFactor*delays[(linkCount-1)/4]), now
	if delay := m.computeRecentDelay(now); delay > t.usual {
		t.current = max(t.current, commonDelayFactor*delay)
	}
	if t.current >= t.peak || !now.Before(t.peakEndTime) {
		t.peak, t.peakEndTime = t.current, now.Add(2*t.usual)
	}
}

func (m *linkMonitor) getSlowThreshold(now time.Time) time.Duration {
	m.updateThresholds(now)
	return m.thresholds.current
}
