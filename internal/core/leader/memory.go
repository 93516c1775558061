package leader

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/protocol/wire"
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
	// minimalPushHeadroom is the memory beyond a store's share that only minimal pushes may use.
	minimalPushHeadroom = 32 << 10
)

// admitPush reserves the memory for push, or counts a refusal.
func (s *shard) admitPush(target *store, clientID string, push *wire.Push) bool {
	versions := push.GetVersions()
	groupEnd := slices.IndexFunc(versions, func(version *wire.Version) bool { return !version.HasSuccessor() })
	isMinimal := len(versions) > 0 && groupEnd == len(versions)-1 && versions[0].GetChainIndex() == 0
	size := push.SizeVT()
	return s.chargeUpload(target, clientID, size, true) && s.reserveMemory(target, size, isMinimal)
}

// chargeUpload makes a push pay for its upload to the archive, or counts a refusal.
func (s *shard) chargeUpload(target *store, clientID string, size int, mayRefuse bool) (isAdmitted bool) {
	if isAdmitted = s.config.ChargeUpload == nil || s.config.ChargeUpload(target.partition.id, target.id, clientID, size, mayRefuse); !isAdmitted {
		s.counters.RefusalCount++
	}
	return isAdmitted
}

// reserveMemory admits size bytes to target. If isMinimal, their writer cannot send less, and has
// nothing else in flight. It would starve if it had to wait until the others' backlogs left room.
func (s *shard) reserveMemory(target *store, size int, isMinimal bool) (isAdmitted bool) {
	switch totalSize := target.reservation.Size() + eventCopyCount*size; {
	case totalSize > maxCongestedSize && s.config.Cluster.IsCongested(target.partition.id):
	case isMinimal:
		isAdmitted = target.reservation.OverdrawTo(totalSize, minimalPushHeadroom) == nil
	default:
		isAdmitted = target.reservation.GrowTo(totalSize) == nil
	}
	if !isAdmitted {
		s.counters.RefusalCount++
	}
	return isAdmitted
}

func measureAppend(message *peerwire.Append) int {
	return max(message.SizeVT(), int(message.GetImport().GetPlainSize()))
}

// admitAppend is admitPush for an append, which may hold a turn.
func (s *shard) admitAppend(now time.Time, target *store, message *peerwire.Append) bool {
	size, isMinimal := measureAppend(message), message.GetImport() == nil
	if message.GetTurn() == "" || target.sequencer == nil {
		return s.reserveMemory(target, size, isMinimal)
	}
	if (size <= maxExemptTurnSize && target.sequencer.HasTurn(now, message.Decode())) || s.reserveMemory(target, size, isMinimal) {
		return true
	}
	s.startSequencer(target).ReleaseTurn(now, message.Decode())
	return false
}

// updateReservation replaces the estimates of reserveMemory by what the store still holds.
func (s *store) updateReservation() {
	size := 0
	if s.sequencer != nil {
		size = eventCopyCount*s.sequencer.UnconfirmedSize() + queuedEventOverhead*s.sequencer.QueueDepth()
	}
	s.reservation.Resize(size)
}
