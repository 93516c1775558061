package leader

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/ordered"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

// A partition's storage.History is in its own Raft log, so every copy of a disk has the one that fits its events.
//
//  1. A term reads it before the head of any store, and from then on changes it in memory as it proposes.
//     Each change thus precedes, in the log, every commit that was admitted under it.
//  2. The first term of a partition, the first after a reset, a restore and an accepted loss each draw a new key
//     and a new history ID, which changes the generation of every store. A revival draws only a key.
//  3. A position that was signed with the current key and is not in the log proves a loss. The partition
//     then refuses pushes until an operator accepts the loss, which rule 2 makes possible after any rollback.
//  4. After a cut, a store's first write that is not part of a restore records its head. No store is listed,
//     and one that the backup lacks is cut at 0.

// ProvenLoss is the first position that has proven a loss in a partition.
type ProvenLoss struct {
	Partition uint64 `json:"partition"`
	StoreID   string `json:"store_id"`
	Seq       uint64 `json:"seq"`
}

// HistoryStatus describes the partitions that a node leads.
type HistoryStatus struct {
	ProvenLosses []ProvenLoss `json:"proven_losses,omitempty"`
	// CutPartitionCount counts the partitions that refuse sequence numbers beyond a cut.
	CutPartitionCount int `json:"cut_partition_count,omitempty"`
	// These list the stores whose deletion or revival has begun and not ended.
	DeletingStoreIDs  []string `json:"deleting_store_ids,omitempty"`
	RestoringStoreIDs []string `json:"restoring_store_ids,omitempty"`
}

// DescribeHistories returns the current status.
func (l *Leader) DescribeHistories() (status HistoryStatus) {
	for _, led := range ordered.ListValues(l.partitions) {
		if led.history == nil || led.isClosing() {
			continue
		}
		if led.history.LostSeq != 0 {
			status.ProvenLosses = append(status.ProvenLosses, ProvenLoss{led.id, led.history.LostStoreID, led.history.LostSeq})
		}
		if led.history.CutMode != storage.CutNone {
			status.CutPartitionCount++
		}
		for _, storeID := range slices.Sorted(maps.Keys(led.history.Phases)) {
			if led.isRestoring(storeID) {
				status.RestoringStoreIDs = append(status.RestoringStoreIDs, storeID)
			} else {
				status.DeletingStoreIDs = append(status.DeletingStoreIDs, storeID)
			}
		}
	}
	return status
}

func (s *shard) readHistory(owner *partition) {
	owner.historyRetryTime = time.Time{}
	s.queuedReads = append(s.queuedReads, &StoreRead{Partition: owner.id, historyOwner: owner})
}

func (l *Leader) completeHistoryRead(now time.Time, read *StoreRead) {
	owner, isDamaged := read.historyOwner, errors.Is(read.Err, eventlog.ErrCorrupt)
	switch {
	case l.partitions[owner.id] != owner || owner.isClosing():
		return
	case isDamaged && l.config.Cluster.ReportDamage(owner.id, read.Err):
		l.failPartition(owner)
		return
	case read.Err != nil && !isDamaged:
		owner.historyRetryTime = now.Add(headRetryDelay)
		owner.shard.markPartitionDirty(owner)
		return
	}
	history := &read.history
	owner.history = history
	isMissing, isReset := history.Key == eventlog.EpochKey{}, history.ResetTerm != replication.GetEpochStart(owner.term)
	switch {
	case isDamaged, isMissing && isReset:
		// Earlier cuts may have been lost too.
		owner.shard.startEpoch(now, owner, storage.CutAtStart)
	case isReset:
		owner.shard.startEpoch(now, owner, storage.CutAtHead)
	case isMissing:
		owner.shard.startEpoch(now, owner, storage.CutNone)
	}
	owner.shard.logProvenLoss(owner)
	for _, waiting := range ordered.ListValues(owner.stores) {
		owner.shard.markStoreDirty(waiting)
	}
	for _, resume := range owner.historyWaiters {
		resume(now)
	}
	owner.historyWaiters = nil
}

// startEpoch changes the generation of every store. It never relaxes a cut.
func (s *shard) startEpoch(now time.Time, owner *partition, mode storage.CutMode) *entry {
	history, key := owner.history, s.drawKey()
	history.HistoryID, history.ResetTerm, history.CutMode = storage.ComputeHistoryID(key), replication.GetEpochStart(owner.term), max(history.CutMode, mode)
	open := s.replaceKey(now, owner, key)
	open.startsHistory = true
	return open
}

func (s *shard) drawKey() (key eventlog.EpochKey) {
	_, _ = s.keySource.Read(key[:]) // It never fails.
	return key
}

func (s *shard) replaceKey(now time.Time, owner *partition, key eventlog.EpochKey) *entry {
	owner.history.Key = key
	for _, attached := range owner.attachments {
		for _, subscriber := range ordered.ListValues(attached.subscriptions) {
			if subscriber.hasReset {
				s.sendEpochKey(subscriber)
			}
		}
	}
	return s.storeEpoch(now, owner)
}

func (s *shard) sendEpochKey(subscriber *subscription) {
	key := subscriber.attachment.partition.history.Key
	epoch := &peerwire.Epoch{Key: key[:], StoreGeneration: uint64(subscriber.store.getGeneration())}
	s.send(subscriber.attachment.session, &peerwire.LeaderMessage{Id: subscriber.id, Body: &peerwire.LeaderMessage_Epoch{Epoch: epoch}})
}

// storeEpoch also discards the recorded cuts if the mode has no use for them.
func (s *shard) storeEpoch(now time.Time, owner *partition) *entry {
	if owner.history.CutMode == storage.CutAtStart {
		return s.discardCuts(now, owner)
	}
	return s.queueValue(now, owner, storage.NewEpochValue(owner.history.Epoch))
}

// discardCuts replaces all values of a partition with its epoch, its phases and its restore IDs.
func (s *shard) discardCuts(now time.Time, owner *partition) *entry {
	open := s.queueValue(now, owner, storage.NewEpochValue(owner.history.Epoch))
	command := &open.command
	owner.history.CutSeqs, command.ClearsValues, command.Values = map[string]uint64{}, true, command.Values[len(command.Values)-1:]
	for _, storeID := range slices.Sorted(maps.Keys(owner.history.Phases)) {
		command.Values = append(command.Values, storage.NewPhaseValue(storeID, owner.history.Phases[storeID]))
	}
	for _, storeID := range slices.Sorted(maps.Keys(owner.history.RestoreIDs)) {
		command.Values = append(command.Values, storage.NewRestoreValue(storeID, owner.history.RestoreIDs[storeID]))
	}
	return open
}

func (s *shard) queueValue(now time.Time, owner *partition, value storage.Value) *entry {
	open := s.getOpenEntry(now, owner, commitOverhead+len(value.Key), true)
	if open.command.Values = append(open.command.Values, value); len(open.command.Values) > 1 {
		open.resultCount-- // The values of an entry have one result together.
	}
	return open
}

// lowerCut returns nil if the store is already cut at cutSeq or before.
func (s *shard) lowerCut(now time.Time, owner *partition, storeID string, cutSeq uint64) *entry {
	recordsCut := owner.history.CutMode == storage.CutAtHead || owner.history.CutMode == storage.CutNone && owner.isRestoring(storeID)
	if recorded, isRecorded := owner.history.CutSeqs[storeID]; !recordsCut || isRecorded && recorded <= cutSeq {
		return nil
	}
	owner.history.CutSeqs[storeID] = cutSeq
	return s.queueValue(now, owner, storage.NewCutValue(storeID, cutSeq))
}

// prepareWrite applies rules 2 and 4 before a push or an append reaches the Sequencer of target.
func (s *shard) prepareWrite(now time.Time, target *store, message *peerwire.Append) {
	if owner := target.partition; !message.GetIsRestore() {
		s.lowerCut(now, owner, target.id, target.head.Seq)
	} else if (message.GetImport() != nil || len(message.GetSummary()) > 0) && owner.history.CutMode == storage.CutNone && !owner.isRestoring(target.id) {
		s.startEpoch(now, owner, storage.CutAtHead)
	}
}

// awaitHistory reports whether the history is unknown. It then calls resume once that is read, if waiting is still pending.
func (s *shard) awaitHistory(waiting *request, resume func(now time.Time)) bool {
	owner := waiting.attachment.partition
	if owner.history == nil {
		owner.historyWaiters = append(owner.historyWaiters, func(now time.Time) {
			if waiting.isPending() {
				resume(now)
			}
		})
	}
	return owner.history == nil
}

// changeHistory answers a request once its change is applied.
func (s *shard) changeHistory(now time.Time, added *request, change *peerwire.HistoryChange) {
	owner := added.attachment.partition
	history := owner.history
	if s.awaitHistory(added, func(now time.Time) { s.changeHistory(now, added, change) }) {
		return
	}
	var open *entry
	switch change.GetKind() {
	case peerwire.HistoryChange_KIND_REPORT_LOSS:
		if history.LostSeq != 0 || string(change.GetEpochKey()) != string(history.Key[:]) {
			s.answerRequest(added, &peerwire.Response{})
			return
		}
		history.LostStoreID, history.LostSeq = added.storeID, change.GetSeq()
		s.logProvenLoss(owner)
	case peerwire.HistoryChange_KIND_ACCEPT_LOSS:
		history.LostStoreID, history.LostSeq = "", 0
		open = s.startEpoch(now, owner, storage.CutAtStart)
	case peerwire.HistoryChange_KIND_CUT_PARTITION:
		open = s.startEpoch(now, owner, storage.CutAtHead)
	case peerwire.HistoryChange_KIND_CUT_STORE:
		if history.CutMode == storage.CutNone && !owner.isRestoring(added.storeID) {
			s.startEpoch(now, owner, storage.CutAtHead)
		}
		open = s.lowerCut(now, owner, added.storeID, change.GetSeq())
	case peerwire.HistoryChange_KIND_REVIVE_STORE:
		open = s.beginRevival(now, owner, added.storeID, change)
	case peerwire.HistoryChange_KIND_LIFT_CUTS:
		history.HasLiftedCuts = history.HasLiftedCuts || history.CutMode != storage.CutNone || len(history.CutSeqs) > 0
		history.CutMode = storage.CutNone
		open = s.discardCuts(now, owner)
	default:
	}
	if open == nil {
		open = s.storeEpoch(now, owner)
	}
	open.requests = append(open.requests, added)
}

func (s *shard) logProvenLoss(owner *partition) {
	if history := owner.history; history.LostSeq != 0 {
		s.config.Logger.Error("acknowledged events are lost; the partition refuses pushes until an operator runs: lineal admin accept-data-loss",
			"partition", owner.id, "store_id", history.LostStoreID, "seq", history.LostSeq)
	}
}
