package leader

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/storage"
)

// A deletion and a revival each take several requests, between which the store has a storage.StorePhase.
// Like the rest of the History, a phase takes effect when it is proposed.

func (p *partition) getPhase(storeID string) storage.StorePhase {
	if p.history == nil || len(p.history.Phases) == 0 {
		return storage.PhaseOpen
	}
	return p.history.Phases[storeID]
}

func (p *partition) isRestoring(storeID string) bool {
	return p.getPhase(storeID) == storage.PhaseRestoring
}

func (s *shard) setPhase(now time.Time, owner *partition, storeID string, phase storage.StorePhase) *entry {
	if owner.history.Phases[storeID] = phase; phase == storage.PhaseOpen {
		delete(owner.history.Phases, storeID)
	}
	return s.queueValue(now, owner, storage.NewPhaseValue(storeID, phase))
}

// changePhase returns nil if change does not apply to the store's phase.
func (s *shard) changePhase(now time.Time, owner *partition, storeID string, change *peerwire.HistoryChange) *entry {
	switch kind, phase := change.GetKind(), owner.getPhase(storeID); {
	case kind == peerwire.HistoryChange_KIND_END_REVIVAL && phase == storage.PhaseRestoring:
		s.lowerCut(now, owner, storeID, change.GetSeq())
		return s.setPhase(now, owner, storeID, storage.PhaseOpen)
	case kind == peerwire.HistoryChange_KIND_REVIVE_STORE && string(change.GetEpochKey()) == string(owner.history.Key[:]):
		// The key keeps a late copy of the request from closing the store again.
		s.setPhase(now, owner, storeID, storage.PhaseRestoring)
		// One entry has the new key and the revival, so that no store shrinks within an epoch, and no old position proves a loss.
		open := s.replaceKey(now, owner, s.drawKey())
		open.command.RevivedStores = append(open.command.RevivedStores, storeID)
		open.resultCount++
		return open
	}
	return nil
}

// refuseSubscriptions tells the subscribers of target that it is deleted.
func (s *shard) refuseSubscriptions(target *store) {
	for _, subscriber := range slices.Clone(target.subscriptions) {
		s.unsubscribe(subscriber)
		s.send(subscriber.attachment.session, &peerwire.LeaderMessage{Id: subscriber.id, Body: &peerwire.LeaderMessage_StoreDeleted{StoreDeleted: &peerwire.Empty{}}})
	}
}
