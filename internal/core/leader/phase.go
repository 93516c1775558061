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
	return p.getPhase(storeID) == storage.PhaseRestoring || p.abandonedRevivals[storeID]
}

func (s *shard) setPhase(now time.Time, owner *partition, storeID string, phase storage.StorePhase) *entry {
	if owner.history.Phases[storeID] = phase; phase == storage.PhaseOpen {
		delete(owner.history.Phases, storeID)
	}
	return s.queueValue(now, owner, storage.NewPhaseValue(storeID, phase))
}

// refuseSubscriptions tells the subscribers of target that it is deleted.
func (s *shard) refuseSubscriptions(target *store) {
	for _, subscriber := range slices.Clone(target.subscriptions) {
		s.unsubscribe(subscriber)
		s.send(subscriber.attachment.session, &peerwire.LeaderMessage{Id: subscriber.id, Body: &peerwire.LeaderMessage_StoreDeleted{StoreDeleted: &peerwire.Empty{}}})
	}
}
