package leader

import (
	"time"

	"github.com/wistera/lineal/internal/core/cadence"
)

const (
	// maxProposalInterval bounds what an overloaded node costs the devices of the others.
	maxProposalInterval = 20 * time.Millisecond
	// minProposalInterval is about one round of Raft, which batches by itself.
	minProposalInterval = time.Millisecond

	// targetBatchCount is the number of pushes for which a congested node waits.
	targetBatchCount = 8
	// maxPushGap keeps one pause from hiding a store's rate for long.
	maxPushGap         = 250 * time.Millisecond
	averagedInputCount = 64
	// minSharedEntryCount is the number of entries in a period from which they wait for its end.
	minSharedEntryCount = 2
)

// pacer chooses when a store's commits are proposed. A round of Raft costs a disk sync
// on every replica and several messages, whatever it carries, and distant devices do
// not notice a delay that is small next to their round trip. Nor does any device gain
// from commits that are more frequent than its node's flushes, whereas a node that
// gets one commit in each flush interval sends it at once. The first commit after a
// pause waits only on a busy node. journal/fan-out.md has the measurements.
type pacer struct {
	// Moving averages over the inputs. gap is the time between them.
	roundTrip, flushInterval, gap time.Duration
	inputCount                    int
	inputTime                     time.Time
	dueTime                       time.Time // of the latest commit
}

// recordInput takes the sender's round trip and its node's flush interval, each 0 if it is unknown.
func (p *pacer) recordInput(now time.Time, roundTrip, flushInterval time.Duration) {
	p.inputCount = min(p.inputCount+1, averagedInputCount)
	count := time.Duration(p.inputCount)
	p.flushInterval += (min(flushInterval, maxProposalInterval) - p.flushInterval) / count
	p.roundTrip += (min(roundTrip, cadence.MaxTypicalRoundTrip) - p.roundTrip) / count
	p.gap += (min(now.Sub(p.inputTime), maxPushGap) - p.gap) / min(count, targetBatchCount)
	p.inputTime = now
}

// scheduleCommit returns the time by which a new commit must be proposed.
func (p *pacer) scheduleCommit(now time.Time, load nodeLoad) time.Time {
	if !p.dueTime.Before(now) {
		return p.dueTime
	}
	interval := p.getInterval()
	if p.dueTime = p.dueTime.Add(interval); interval < minProposalInterval || p.dueTime.Before(now) {
		p.dueTime = findSharedTime(now, cadence.GetHiddenDelay(p.roundTrip), load.entryGap)
	}
	return p.dueTime
}

func (p *pacer) getInterval() time.Duration {
	return max(cadence.GetHiddenDelay(p.roundTrip), p.flushInterval)
}

// chooseBatchDelay returns how long a push should wait for others, or 0.
func (p *pacer) chooseBatchDelay(load nodeLoad) time.Duration {
	// Waiting is futile if another push is unlikely to arrive meanwhile.
	if delay := min(load.batchDelay, (targetBatchCount-1)*p.gap); delay > max(p.getInterval(), p.gap/2, minProposalInterval) {
		return delay
	}
	return 0
}

// findSharedTime returns a time within maxDelay at which other stores propose too, so
// that their entries share syncs and messages. It is now if there are too few of them.
// Each period divides the longer ones, and nodes with equal clocks choose the same times.
func findSharedTime(now time.Time, maxDelay, entryGap time.Duration) time.Time {
	period := cadence.MaxHiddenDelay
	for period > maxDelay && period >= minProposalInterval {
		period /= 2
	}
	if period < max(minSharedEntryCount*entryGap, minProposalInterval) {
		return now
	}
	return now.Add(period - time.Duration(now.UnixNano())%period)
}
