package leader

import (
	"cmp"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
)

const (
	// After its own epoch, a Leader waits for the batches of other relays for at most the epoch's
	// length by relayGraceDivisor plus timerJitter, and for its reads by readGraceDivisor.
	relayGraceDivisor = 4
	readGraceDivisor  = 8
	timerJitter       = time.Millisecond
)

// round collects the commits of all partitions, which then share one message to each peer and
// one sync on each replica. It is open from the first input of a device until it is complete, or until dueTime.
//
// A node reads its devices once in each of its epochs, so their input has usually waited already, and the
// round only has to join the batches of the nodes whose epochs end together. If the nodes' clocks disagree,
// these batches get separate rounds. No input waits for more than one epoch and one grace period in all.
type round struct {
	epochLength time.Duration
	// dueTime is zero while the round is closed.
	dueTime time.Time
	// endTime is the end of this node's latest epoch. isEnding means that the round belongs to that epoch.
	endTime  time.Time
	isEnding bool
}

func (r *round) isOpen() bool { return !r.dueTime.IsZero() }

func getRelayGrace(epochLength time.Duration) time.Duration {
	return epochLength/relayGraceDivisor + timerJitter
}

// SetEpochLength sets the length of this node's epochs; see package pacing. While it is
// not 0, the caller should call EndEpoch once in each.
func (l *Leader) SetEpochLength(length time.Duration) { l.round.epochLength = length }

// EndEpoch reports that the Leader will have, by its next Flush, the input that this node's devices have sent in an epoch.
func (l *Leader) EndEpoch(now time.Time) {
	r := &l.round
	r.endTime, r.isEnding = l.clock.AdvanceTime(now), true
	r.dueTime = deadline.Earliest(r.dueTime, r.endTime.Add(getRelayGrace(r.epochLength)))
}

// recordInput takes a device's input, which its node has collected for waitedLength.
func (r *round) recordInput(now time.Time, waitedLength time.Duration, isLocal bool) {
	length := max(r.epochLength, waitedLength)
	delay := length // EndEpoch comes first.
	switch {
	case length == 0:
		return
	case !isLocal:
		delay = length - waitedLength
	}
	if delay == 0 && !r.isOpen() {
		// The batch is late for this node's epoch, or this node has none.
		if r.epochLength == 0 {
			r.endTime = now
		}
		r.isEnding = now.Sub(r.endTime) <= r.epochLength/2
	}
	r.dueTime = deadline.Earliest(r.dueTime, now.Add(delay+getRelayGrace(length)))
}

// awaitsRelay reports whether the epoch of another node ends together with this node's, and its batch is missing.
func (l *Leader) awaitsRelay() bool {
	for _, source := range l.sessions {
		tolerance := min(source.epochLength, cmp.Or(l.round.epochLength, source.epochLength)) / 2
		if source.nodeID != l.config.NodeID && source.epochEndTime.Add(source.epochLength).Sub(l.round.endTime).Abs() < tolerance {
			return true
		}
	}
	return false
}

// scheduleFlush follows a device's input to the sequencer of target. A contended store
// is flushed at once, so that its offers do not wait for the round.
func (s *shard) scheduleFlush(target *store) {
	if !s.round.isOpen() || !target.sequencer.CanDeferFlush() {
		s.markStoreDirty(target)
	} else if !target.isDeferred {
		target.isDeferred = true
		s.deferredStores = append(s.deferredStores, target)
	}
}

// closeRoundIfDue reports whether it has closed the round. The flush of the deferred stores must then follow.
func (l *Leader) closeRoundIfDue(now time.Time) (hasClosed bool) {
	r := &l.round
	if r.isEnding && !l.awaitsRelay() {
		if l.runningReadCount+len(l.queuedReads) == 0 {
			r.dueTime = now
		}
		r.dueTime = deadline.Earliest(r.dueTime, r.endTime.Add(r.epochLength/readGraceDivisor))
	}
	if !deadline.IsDue(r.dueTime, now) {
		return false
	}
	r.dueTime, r.isEnding = time.Time{}, false
	return true
}
