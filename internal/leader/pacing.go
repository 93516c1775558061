package leader

import "time"

const (
	// roundTripDivisor sets the share of the writers' round trip that pacing may add.
	roundTripDivisor = 4
	maxHiddenDelay   = 12 * time.Millisecond
	// maxProposalInterval bounds what an overloaded node costs the devices of the others.
	maxProposalInterval = 20 * time.Millisecond
	// minProposalInterval is about one round of Raft, which batches by itself.
	minProposalInterval = time.Millisecond
	// maxPacedRoundTrip keeps a few stalled links from dominating the average.
	maxPacedRoundTrip = 200 * time.Millisecond

	// targetBatchCount is the number of pushes for which a congested node waits.
	targetBatchCount = 8
	// maxPushGap keeps one pause from hiding a store's rate for long.
	maxPushGap = 250 * time.Millisecond
)

// pacer spaces the proposals of a busy store. A round of Raft costs a disk sync on
// every replica and several messages, whatever it carries, and distant devices do
// not notice a delay that is small next to their round trip. Nor does any device gain
// from commits that are more frequent than its node's flushes, whereas a node that
// gets one commit in each flush interval sends it at once. The first commit after a
// pause is due at once, unless the node is congested. journal/fan-out.md has the measurements.
type pacer struct {
	// Moving averages over the inputs. gap is the time between them.
	roundTrip, flushInterval, gap time.Duration
	inputTime                     time.Time
	dueTime                       time.Time // of the latest commit
}

// recordInput takes the sender's round trip and its node's flush interval, each 0 if it is unknown.
func (p *pacer) recordInput(now time.Time, roundTrip, flushInterval time.Duration) {
	p.flushInterval += (min(flushInterval, maxProposalInterval) - p.flushInterval) / 64
	p.roundTrip += (min(roundTrip, maxPacedRoundTrip) - p.roundTrip) / 64
	if p.inputTime.IsZero() {
		p.gap = maxPushGap
	}
	p.gap += (min(now.Sub(p.inputTime), maxPushGap) - p.gap) / 8
	p.inputTime = now
}

// scheduleCommit returns the time by which a new commit must be proposed. batchDelay
// comes from the node's congestionMeter.
func (p *pacer) scheduleCommit(now time.Time, batchDelay time.Duration) time.Time {
	if !p.dueTime.Before(now) {
		return p.dueTime
	}
	interval := max(min(p.roundTrip/roundTripDivisor, maxHiddenDelay), p.flushInterval)
	if p.dueTime = p.dueTime.Add(interval); p.dueTime.Before(now) || interval < minProposalInterval {
		p.dueTime = now
	}
	// Waiting is futile if another push is unlikely to arrive meanwhile.
	if batchDelay = min(batchDelay, (targetBatchCount-1)*p.gap); batchDelay > max(interval, p.gap/2, minProposalInterval) {
		p.dueTime = now.Add(batchDelay)
	}
	return p.dueTime
}
