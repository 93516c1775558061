package leader

import (
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
)

const (
	// An unconfirmed event is held by its Sequencer and again in a Raft entry or an update.
	eventCopyCount = 2
	// queuedEventOverhead is the memory of a queued event apart from its record, in bytes.
	queuedEventOverhead = 512
	// maxCongestedSize is the memory that a store may hold while its partition is congested.
	// A store with so little is not the cause.
	maxCongestedSize = 32 << 10
	// maxExemptTurnSize is the size up to which an append with a turn needs no free memory.
	// The events that hold the memory may be waiting for that turn.
	maxExemptTurnSize = 32 << 10
)

// admitPush reserves the memory for a push of size bytes to target, or counts a refusal.
func (l *Leader) admitPush(target *store, size int) bool {
	totalSize := target.reservation.Size() + eventCopyCount*size
	isCongesting := totalSize > maxCongestedSize && l.config.Cluster.IsCongested(target.partition.id)
	if isCongesting || target.reservation.GrowTo(totalSize) != nil {
		l.config.Sequencer.Counters.RefusalCount++
		return false
	}
	return true
}

// admitAppend is admitPush for an append, which may hold a turn.
func (l *Leader) admitAppend(now time.Time, target *store, message *peerwire.Append) bool {
	size := max(message.SizeVT(), int(message.GetImport().GetPlainSize()))
	if message.GetTurn() == "" || target.sequencer == nil {
		return l.admitPush(target, size)
	}
	if (size <= maxExemptTurnSize && target.sequencer.HasTurn(now, message.Decode())) || l.admitPush(target, size) {
		return true
	}
	l.startSequencer(target).ReleaseTurn(now, message.Decode())
	return false
}

// updateReservation replaces the estimates of admitPush by what the store still holds.
func (s *store) updateReservation() {
	size := 0
	if s.sequencer != nil {
		size = eventCopyCount*s.sequencer.UnconfirmedSize() + queuedEventOverhead*s.sequencer.QueueDepth()
	}
	s.reservation.Resize(size)
}
