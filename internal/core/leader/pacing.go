package leader

import "time"

const (
	// maxRequestedInterval bounds what an overloaded relay costs the devices of the others.
	maxRequestedInterval = 20 * time.Millisecond
	// minBatchInterval is about one round of Raft, which batches by itself.
	minBatchInterval = time.Millisecond
	// A batch is futile if the mean gap between inputs exceeds maxGapFactor intervals.
	maxGapFactor = 2
	// maxInputGap keeps one pause from hiding a rate for long.
	maxInputGap        = time.Second
	averagedInputCount = 8
)

// batcher chooses when commits are proposed. A round of Raft costs a disk sync on every
// replica and several messages, whatever it carries. A relay sends a commit on at once if it
// gets only one in each interval, so this is the only wait of an event.
type batcher struct {
	// Moving averages over the inputs. gap is the time between them.
	requestedInterval, gap time.Duration
	inputTime              time.Time
	// dueTime is the end of the latest batch.
	dueTime time.Time
}

// recordInput takes the intervals of this node and of the sender's feed. It reports whether a batch is open.
func (b *batcher) recordInput(now time.Time, interval, requestedInterval time.Duration) bool {
	b.requestedInterval += (min(requestedInterval, maxRequestedInterval) - b.requestedInterval) / averagedInputCount
	b.gap += (min(now.Sub(b.inputTime), maxInputGap) - b.gap) / averagedInputCount
	b.inputTime = now
	interval = max(interval, b.requestedInterval)
	if b.dueTime.Before(now) && interval >= minBatchInterval && b.gap <= maxGapFactor*interval {
		b.dueTime = now.Add(interval)
	}
	return !b.dueTime.Before(now)
}

// SetInterval sets the time for which the input from devices may wait for more; see package pacing.
func (l *Leader) SetInterval(interval time.Duration) { l.interval = interval }

// scheduleProposal sets the time by which the partition proposes the results of a device's input.
// Busy partitions have batches of their own, which spreads them over the interval. Quiet
// ones cannot share entries, but share a batch for its syncs and messages.
func (l *Leader) scheduleProposal(now time.Time, owner *partition, requestedInterval time.Duration) {
	if !owner.batcher.recordInput(now, l.interval, requestedInterval) && l.quietBatcher.recordInput(now, l.interval, 0) {
		owner.batcher.dueTime = l.quietBatcher.dueTime
	}
}
