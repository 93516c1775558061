package leader

import (
	"encoding/binary"
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

// beginRevival returns nil unless change has the current key, so that a late copy of the request does not close the store again.
func (s *shard) beginRevival(now time.Time, owner *partition, storeID string, change *peerwire.HistoryChange) *entry {
	if string(change.GetEpochKey()) != string(owner.history.Key[:]) {
		return nil
	}
	s.setPhase(now, owner, storeID, storage.PhaseRestoring)
	// One entry has the new key and the revival, so that no store shrinks within an epoch, and no old position proves a loss.
	open := s.replaceKey(now, owner, s.drawKey())
	open.command.RevivedStores = append(open.command.RevivedStores, storeID)
	open.resultCount++
	return open
}

// endRevival opens a store if end names its generation and its head. Otherwise a late request, or the
// events of an interrupted restore, would open it with other content than its operator has chosen.
func (s *shard) endRevival(now time.Time, added *request, end *peerwire.RevivalEnd) {
	owner := added.attachment.partition
	target := s.getStore(owner, added.storeID)
	target.awaitHead(now, added, func(now time.Time) {
		var open *entry
		switch phase, head := owner.getPhase(target.id), (eventlog.Cursor{Seq: end.GetHeadSeq(), Hash: end.GetHeadHash()}); {
		case !added.isPending():
			return
		case phase == storage.PhaseDeleting:
			s.answerRequest(added, &peerwire.Response{IsStoreDeleted: true})
			return
		case phase == storage.PhaseOpen:
			open = s.recordRestore(now, owner, target.id)
		case end.GetStoreGeneration() != uint64(target.getGeneration()):
			s.answerRequest(added, &peerwire.Response{IsOtherGeneration: true})
			return
		case target.head != head:
			s.answerRequest(added, &peerwire.Response{IsOtherHead: true, HeadSeq: target.head.Seq})
			return
		default:
			s.lowerCut(now, owner, target.id, findSharedSeq(owner.history, target, end))
			// The ID precedes the phase, so that no upload sees the open store without it.
			s.recordRestore(now, owner, target.id)
			open = s.setPhase(now, owner, target.id, storage.PhaseOpen)
			open.openedStores = append(open.openedStores, StoreChange{StoreID: target.id, HeadSeq: head.Seq, Generation: target.getGeneration()})
		}
		open.requests = append(open.requests, added)
	})
}

// recordRestore draws the entry of storage.History.RestoreIDs, which tells the archive that an operator expects the store to exist.
func (s *shard) recordRestore(now time.Time, owner *partition, storeID string) *entry {
	key := s.drawKey()
	restoreID := max(binary.BigEndian.Uint64(key[:]), 1)
	owner.history.RestoreIDs[storeID] = restoreID
	return s.queueValue(now, owner, storage.NewRestoreValue(storeID, restoreID))
}

// findSharedSeq returns the last restored event that the deleted log is known to have had, apart from the recorded cuts.
// The deletion has erased that log. So the cuts must list every divergence from the source, or the source must know them.
// Nothing records how another cluster's log relates to the deleted one.
func findSharedSeq(history *storage.History, target *store, end *peerwire.RevivalEnd) uint64 {
	if end.GetIsFromOwnCluster() && (end.GetIsFromArchive() || !history.HasLiftedCuts) {
		return target.head.Seq
	}
	return 0
}
