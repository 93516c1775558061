package sequencer

import (
	"cmp"
	"time"

	"github.com/wistera/lineal/internal/base/ordered"
)

// Every device downloads and replays the whole window before the events at its end can commit. If the
// network or the devices cannot do that within the timeouts, evictions and elections discard each
// attempt, and the next one publishes everything again. So the window follows what they can carry.
const (
	// minWindowShare is the least share of the configured sizes. initialWindowShare is that of a new
	// term on a congested network, which has probably ended the previous one.
	minWindowShare, initialWindowShare = 1.0 / 64, 1.0 / 32
	// stallTimeout is the time without a proposal from a filled window after which the window is too large.
	stallTimeout = 6 * time.Second
	// maxCommitDelay is the excess over the fastest recent commit that leaves Raft's timeouts a margin.
	maxCommitDelay = 200 * time.Millisecond
	// Slow links alone may have a constant delay, for which a smaller window is the wrong answer. So they
	// count as congested only after a leader change, or after a commit with an excess of minCongestedDelay.
	minCongestedDelay = 2 * time.Second
	// baselinePeriod is the least time for which the fastest commit counts. Then a constant delay is no queue.
	baselinePeriod = 5 * time.Second
	// A queue delays every commit, whereas a busy host delays some. So an excess below
	// maxStallDelay counts only as far as all commits of at least floorPeriod have had it.
	maxStallDelay, floorPeriod = time.Second, 500 * time.Millisecond
	// The window doubles in each round. On a congested network, it grows only by slowGrowth
	// while commits have an excess of minQueueDelay, and not at all beyond maxCommitDelay.
	slowGrowth    = 0.25
	minQueueDelay = 25 * time.Millisecond
)

// congestionControl scales the window, ChainWindowSize and StagingSize by a share of at most 1.
type congestionControl struct {
	share                     float64
	hasSlowLinks, isCongested bool
	// progressTime is when the window last had room, a proposal or a reduction.
	progressTime, reductionTime time.Time
	hasProposed                 bool
	// baseline and floor follow the fastest commit for baselinePeriod and floorPeriod.
	baseline, floor minLatency
	// commitDelay is the result of getQueueDelay for the latest commit.
	commitDelay time.Duration
	// confirmedTime is the proposal time of the oldest commit that was confirmed since the last Flush.
	confirmedTime time.Time
}

// SetSlowLinks reports whether the links between the nodes have recently been far slower than usual.
func (s *Sequencer) SetSlowLinks(hasSlowLinks bool) {
	c := &s.queue.congestion
	if c.hasSlowLinks = hasSlowLinks; hasSlowLinks && c.progressTime.IsZero() {
		c.share, c.commitDelay, c.isCongested = initialWindowShare, minQueueDelay, true
	}
}

// hasLongQueue reports whether the latest commit has waited on a congested network.
func (c *congestionControl) hasLongQueue() bool {
	return c.isCongested && c.commitDelay > max(maxCommitDelay, c.baseline.value/2)
}

func (c *congestionControl) scaleSize(size int) int {
	return max(int(c.share*float64(size)), 1)
}

// getConstantDelay returns the fastest recent commit. On slow links, only a longer period shows that it has no queue.
func (c *congestionControl) getConstantDelay() time.Duration {
	if c.hasSlowLinks {
		return c.baseline.value
	}
	return c.floor.value
}

// recordProposal takes the size of a published event, in bytes.
func (c *congestionControl) recordProposal(size, windowSize int) {
	growth := float64(size) / float64(windowSize)
	switch {
	case c.hasLongQueue():
		growth = 0
	case c.isCongested && c.commitDelay >= max(minQueueDelay, c.baseline.value/4):
		growth *= slowGrowth
	}
	c.share, c.hasProposed = min(c.share+growth, 1), true
}

// minLatency is the lowest latency of the current and the previous period.
type minLatency struct {
	value, periodValue time.Duration
	periodTime         time.Time
}

func (m *minLatency) addSample(now time.Time, latency, period time.Duration) {
	if now.Sub(m.periodTime) >= period {
		m.value, m.periodValue, m.periodTime = cmp.Or(m.periodValue, latency), latency, now
	}
	m.value, m.periodValue = min(m.value, latency), min(m.periodValue, latency)
}

func (c *congestionControl) recordLatency(now time.Time, latency time.Duration) {
	c.baseline.addSample(now, latency, baselinePeriod)
	c.floor.addSample(now, latency, floorPeriod)
	c.commitDelay = c.getQueueDelay(latency)
}

// getQueueDelay returns the part of a commit's latency that may be a queue on the network.
func (c *congestionControl) getQueueDelay(latency time.Duration) time.Duration {
	if latency-c.baseline.value < maxStallDelay {
		latency = min(latency, c.floor.value)
	}
	return latency - c.baseline.value
}

// controlCongestion reduces the window after a stall, and at most once per commit for a queue on the network.
func (q *rebaseQueue) controlCongestion(now time.Time) {
	c := &q.congestion
	if c.hasProposed || c.progressTime.IsZero() || 2*q.size < q.getWindowSize() {
		c.progressTime, c.hasProposed = now, false
	}
	proposalTime := c.confirmedTime
	c.confirmedTime = time.Time{}
	if !proposalTime.IsZero() {
		c.recordLatency(now, max(now.Sub(proposalTime), 1))
	}
	// Replays go on while commits wait, and the window must not grow with them.
	if batches := q.log.batches; len(batches) > 0 && !batches[0].proposalTime.IsZero() {
		if delay := c.getQueueDelay(now.Sub(batches[0].proposalTime)); delay > c.commitDelay {
			c.commitDelay, proposalTime = delay, batches[0].proposalTime
		}
	}
	c.isCongested = c.hasSlowLinks && (c.isCongested || c.commitDelay >= minCongestedDelay)
	switch {
	case now.Sub(c.progressTime) >= stallTimeout:
		q.reduceWindow(now, 4)
	case c.hasLongQueue() && proposalTime.After(c.reductionTime):
		q.reduceWindow(now, 2)
	}
}

func (q *rebaseQueue) reduceWindow(now time.Time, divisor float64) {
	c := &q.congestion
	c.share, c.progressTime, c.reductionTime = max(c.share/divisor, minWindowShare), now, now
	// Each device that returns to live delivery would download them.
	for _, staged := range ordered.ListValues(q.staged.items) {
		if q.staged.size > c.scaleSize(q.config.StagingSize) {
			q.unstageItem(staged)
		}
	}
}
