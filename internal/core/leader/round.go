package leader

import (
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
)

const (
	// After its own epoch, a Leader waits for the batches of other relays and for its reads for
	// the epoch's length by graceDivisor.
	graceDivisor = 8
	// Other relays are expected for relayMemoryFactor epochs after their last input.
	relayMemoryFactor = 4
)

// round collects the commits of all partitions, which then share one message to each peer and
// one sync on each replica. It is open from the first input of a device until dueTime.
//
// A node reads its devices once in each of its epochs, so their input has usually waited already,
// and the round only has to join the batches of several nodes. If the nodes' clocks disagree,
// these batches get separate rounds. No input waits for more than one epoch and two grace periods in all.
type round struct {
	epochLength time.Duration
	// dueTime is zero while the round is closed.
	dueTime time.Time
	// hasEpochEnded means that this node's devices have been read.
	hasEpochEnded bool
	// relayEndTime is the time until which input from other nodes is expected.
	relayEndTime time.Time
	// deferredStores are uncontended. One flush turns the pushes of each into one commit.
	deferredStores []*store
}

func (r *round) isOpen() bool { return !r.dueTime.IsZero() }

// SetEpochLength sets the length of this node's epochs; see package pacing. While it is
// not 0, the caller should call EndEpoch once in each.
func (l *Leader) SetEpochLength(length time.Duration) { l.round.epochLength = length }

// EndEpoch reports that the Leader has received the input that this node's devices have sent in an epoch.
func (l *Leader) EndEpoch(now time.Time) {
	r, now := &l.round, l.clock.AdvanceTime(now)
	if r.isOpen() || now.Before(r.relayEndTime) {
		r.dueTime, r.hasEpochEnded = deadline.Earliest(r.dueTime, now.Add(r.epochLength/graceDivisor)), true
	}
}

// recordInput takes a device's input, which its node has collected for waitedLength.
func (r *round) recordInput(now time.Time, waitedLength time.Duration, isLocal bool) {
	length := max(r.epochLength, waitedLength)
	if length == 0 {
		return
	}
	delay := length + length/graceDivisor // EndEpoch comes first.
	if !isLocal {
		delay, r.relayEndTime = length-waitedLength+2*length/graceDivisor, now.Add(relayMemoryFactor*length)
	}
	r.dueTime = deadline.Earliest(r.dueTime, now.Add(delay))
}

// scheduleFlush follows a device's input to the sequencer of target. A contended store
// is flushed at once, so that its offers do not wait for the round.
func (l *Leader) scheduleFlush(target *store) {
	if !l.round.isOpen() || !target.sequencer.CanDeferFlush() {
		l.markStoreDirty(target)
	} else if !target.isDeferred {
		target.isDeferred = true
		l.round.deferredStores = append(l.round.deferredStores, target)
	}
}

// closeRoundIfDue marks the deferred stores as dirty if it closes the round.
func (l *Leader) closeRoundIfDue(now time.Time) {
	r := &l.round
	isComplete := r.hasEpochEnded && !now.Before(r.relayEndTime) && l.runningReadCount+len(l.queuedReads) == 0
	if !isComplete && !deadline.IsDue(r.dueTime, now) {
		return
	}
	for _, deferred := range r.deferredStores {
		if deferred.isDeferred {
			l.markStoreDirty(deferred)
		}
	}
	r.dueTime, r.hasEpochEnded, r.deferredStores = time.Time{}, false, truncate(r.deferredStores)
}
