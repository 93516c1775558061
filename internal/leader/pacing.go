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
)

// pacer spaces the proposals of a busy store. A round of Raft costs a disk sync on
// every replica and several messages, whatever it carries, and distant devices do
// not notice a delay that is small next to their round trip. Nor does any device gain
// from commits that are more frequent than its node's flushes, whereas a node that
// gets one commit in each flush interval sends it at once. The first commit after a
// pause is due at once. journal/fan-out.md has the measurements.
type pacer struct {
	roundTrip, flushInterval time.Duration // moving averages over the inputs
	dueTime                  time.Time     // of the latest commit
}

// recordInput takes the sender's round trip and its node's flush interval, each 0 if it is unknown.
func (p *pacer) recordInput(roundTrip, flushInterval time.Duration) {
	p.flushInterval += (min(flushInterval, maxProposalInterval) - p.flushInterval) / 64
	p.roundTrip += (min(roundTrip, maxPacedRoundTrip) - p.roundTrip) / 64
}

// scheduleCommit returns the time by which a new commit must be proposed.
func (p *pacer) scheduleCommit(now time.Time) time.Time {
	if p.dueTime.Before(now) {
		interval := max(min(p.roundTrip/roundTripDivisor, maxHiddenDelay), p.flushInterval)
		if p.dueTime = p.dueTime.Add(interval); p.dueTime.Before(now) || interval < minProposalInterval {
			p.dueTime = now
		}
	}
	return p.dueTime
}
