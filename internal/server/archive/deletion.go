package archive

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/storage"
)

// The archive's deletion of a store follows two rules:
//
//  1. It ends when the cluster's store has a storage.StoreChange.RestoreID that no upload has seen, or events that the deleted one lacked.
//  2. It leads to a purge only while the cluster has no log of the store, open or in a revival. So nodes may evict from any such log.
//
// A grace period is measured in Manifest.AgeMs, the time for which writers have served the partition. It is a sum of
// short steps of monotonic clocks, so neither a wrong wall clock nor a jump of any clock ends the period.

const (
	// maxPurgePeriod bounds the delay by which the purges of a partition are combined.
	maxPurgePeriod = time.Hour
	// maxUnstoredAge bounds the age that a change of the writer loses, while a store awaits its purge.
	maxUnstoredAge = 10 * time.Minute
	// maxRestoreIDCount bounds StoreHead.RestoreIds. A loss of data that goes back further ends a deletion.
	maxRestoreIDCount = 16
)

// advanceAge must follow TakeChanges, so that a grace period does not begin before its deletion.
func (w *writer) advanceAge() {
	now := time.Now()
	w.age, w.ageTime = w.age+min(now.Sub(w.ageTime), 2*max(w.config.Interval, DefaultInterval)), now
}

func (w *writer) getAgeStoragePeriod() time.Duration {
	return min(w.config.GracePeriod/8, maxUnstoredAge)
}

// isAgeDue reports whether manifest should be replaced even without a change of a store.
func (w *writer) isAgeDue(manifest *backupwire.Manifest) bool {
	return len(w.retainedIDs)+len(w.revivingIDs) > 0 && w.age-decodeAge(manifest.GetAgeMs()) >= w.getAgeStoragePeriod()
}

func decodeAge(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// isExpired rounds the end of the grace period up, because each purge rewrites the partition's recent packs.
func (w *writer) isExpired(head *backupwire.StoreHead) bool {
	gracePeriod := w.config.GracePeriod
	return w.age.Truncate(min(gracePeriod/4, maxPurgePeriod)) >= decodeAge(head.GetDeletionAgeMs())+gracePeriod
}

func isRetained(head *backupwire.StoreHead) bool {
	return isDeleted(head) && hasContent(head) && !head.GetIsDeletionLost()
}

// isInherited reports whether a former owner of the archive may have evicted events of the store.
func (u *upload) isInherited(head *backupwire.StoreHead) bool {
	return head.GetFirstEpoch() <= u.takeoverEpoch
}

func (u *upload) isHeld(head *backupwire.StoreHead) bool {
	return u.isInherited(head) && u.age < decodeAge(u.hold.GetEndAgeMs())
}

func (u *upload) isPurgeDue(head *backupwire.StoreHead) bool {
	return isRetained(head) && u.isExpired(head) && !u.isHeld(head)
}

// queuePurges puts the stores whose purge is due into the backlog. The hold is also read with
// each stored age, so that one which is no longer renewed ends together with the grace period.
func (u *upload) queuePurges(isAgeDue bool) error {
	for storeID := range u.retainedIDs {
		if head := u.heads[storeID]; u.isInherited(head) && (isAgeDue || u.isPurgeDue(head)) {
			if err := u.observeHold(); err != nil {
				return err
			}
			break
		}
	}
	var dueIDs []string
	u.purgeErr = u.abortRevivals()
	for storeID := range u.retainedIDs {
		change, isChanged := u.backlog[storeID]
		if _, isReviving := u.revivingIDs[storeID]; isChanged && !change.Head.IsDeleted || !isChanged && isReviving {
			continue
		}
		head := u.heads[storeID]
		isRenewed := decodeAge(u.hold.GetStartAgeMs()-head.GetDeletionAgeMs()) > u.config.GracePeriod/2
		if u.isPurgeDue(head) {
			dueIDs = append(dueIDs, storeID)
		} else if isRenewed && u.isExpired(head) {
			u.purgeErr = fmt.Errorf("the former cluster %.100s has evicted events there; stop that cluster once it is not needed", u.hold.GetClusterId())
		}
	}
	if len(dueIDs) > 0 && u.config.ConfirmDeletions != nil {
		if err := u.config.ConfirmDeletions(u.ctx, u.partition, dueIDs); err != nil {
			u.purgeErr = err
			return nil
		}
	}
	u.mayPurge = true
	for _, storeID := range dueIDs {
		if _, isChanged := u.backlog[storeID]; !isChanged {
			u.backlog[storeID] = storage.StoreChange{StoreInfo: storage.StoreInfo{ID: storeID, Head: storage.Head{IsDeleted: true}}}
		}
	}
	return nil
}

// needsConfirmation reports whether a deletion in the cluster may precede the archived events. That is so unless the cluster
// has had the store open since its last restore, accepted loss or takeover, which can bring an old or foreign deletion.
func (u *upload) needsConfirmation(head *backupwire.StoreHead) bool {
	return hasContent(head) && !isDeleted(head) && max(head.GetEpoch(), head.GetOpenEpoch()) < u.historyEpoch
}

// queueEmptyStores gives the stores without any content a head, which tells their deletions from those of unknown stores.
func (u *upload) queueEmptyStores(storeIDs []string) {
	for _, storeID := range storeIDs {
		if _, isChanged := u.backlog[storeID]; !isChanged && u.heads[storeID] == nil {
			u.backlog[storeID] = storage.StoreChange{StoreInfo: storage.StoreInfo{ID: storeID, Head: storage.Head{Cursor: eventlog.StartCursor(storeID)}}}
		}
	}
}

// confirmDeletions sets confirmedIDs to those of storeIDs that need it.
func (u *upload) confirmDeletions(storeIDs []string) {
	storeIDs = slices.DeleteFunc(slices.Clone(storeIDs), func(storeID string) bool { return !u.needsConfirmation(u.heads[storeID]) })
	slices.Sort(storeIDs)
	u.confirmedIDs = slices.Compact(storeIDs)
}

func hasNewRestore(head *backupwire.StoreHead, change storage.StoreChange) bool {
	return change.RestoreID != 0 && !slices.Contains(head.GetRestoreIds(), change.RestoreID)
}

// recordRestore reports whether an operator has restored the store since its last upload.
func recordRestore(head *backupwire.StoreHead, change storage.StoreChange) (isRestored bool) {
	if isRestored = hasNewRestore(head, change); isRestored {
		head.RestoreIds = append(head.RestoreIds[max(len(head.RestoreIds)+1-maxRestoreIDCount, 0):], change.RestoreID)
	}
	return isRestored
}

// applyDeletion also gets a store whose revival has not ended.
func (u *upload) applyDeletion(head *backupwire.StoreHead, change storage.StoreChange) {
	isRestored := recordRestore(head, change)
	if _, isConfirmed := slices.BinarySearch(u.confirmedIDs, change.ID); !isConfirmed && u.needsConfirmation(head) {
		u.withheldIDs[change.ID] = struct{}{}
	} else if !isDeleted(head) || head.GetIsDeletionLost() || isRestored {
		head.DeletionTimeMs, head.DeletionAgeMs, head.DeletedSeq = time.Now().UnixMilli(), u.age.Milliseconds(), head.GetSeq()
		head.WasEmpty = u.heads[change.ID] != nil && !hasContent(head) && head.GetMinTimeline() == 0
		head.Epoch, head.IsDeletionLost = u.epoch, false
	} else if u.mayPurge && change.Head.IsDeleted && u.isPurgeDue(head) {
		startTimeline(head, head.GetTimeline()+1)
		head.MinTimeline, head.RestorePoint, head.Forks, u.hasPurge = head.GetTimeline(), nil, nil, true
	}
}

// reviewDeletion applies rule 1 to a store that is open in the cluster.
func (u *upload) reviewDeletion(head *backupwire.StoreHead, change storage.StoreChange, order storeOrder) {
	local, isRestored := change.Head, recordRestore(head, change) || u.followsUpgrade
	hasNoNewEvent := local.Seq <= head.GetSeq() || local.Seq <= head.GetDeletedSeq() && local.CommitTimeMs <= head.GetCommitTimeMs()
	head.IsDeletionLost = isDeleted(head) && !isRestored && order != storesDiverge && hasNoNewEvent
	if head.RevivalIndex, head.OpenEpoch = local.RevivalIndex, u.epoch; !head.GetIsDeletionLost() {
		head.DeletionTimeMs, head.DeletionAgeMs, head.DeletedSeq, head.WasEmpty = 0, 0, 0, false
	}
}

// repeatLostDeletion deletes a store whose deletion this cluster has lost after the purge of its evicted events,
// because nobody can read it again. A former owner's deletion says nothing of what this cluster's operator expects.
func (u *upload) repeatLostDeletion(head *backupwire.StoreHead, change storage.StoreChange) (isRepeated bool, _ error) {
	if !head.GetIsDeletionLost() || hasContent(head) || head.GetEpoch() <= u.takeoverEpoch {
		return false, nil
	}
	blocks, err := u.config.DB.ReadStoredBlocks(u.partition, change.ID, 0, 1)
	if err != nil || len(blocks) == 0 || !storage.IsEvicted(blocks[0]) {
		return false, err
	}
	u.config.Logger.Warn("the cluster repeats the lost deletion of a store whose evicted events are purged", "store", change.ID)
	return true, u.config.DeleteStore(u.ctx, eventlog.LogID{StoreID: change.ID, Generation: change.Generation}, change.Head.Seq)
}

// describeKeptStores says why the archive keeps events of deleted stores for longer than their grace period, if it does.
func (w *writer) describeKeptStores() string {
	switch {
	case len(w.withheldIDs) > 0:
		return fmt.Sprintf("store %q is deleted in the cluster, but the archive has events that may follow that deletion; "+
			"bring it back with lineal restore --store, and delete it again if it should leave the archive", slices.Min(slices.Collect(maps.Keys(w.withheldIDs))))
	case len(w.lostIDs) > 0:
		return fmt.Sprintf("store %q is open in the cluster, but a restore of the archive would leave it deleted; "+
			"repeat lineal admin delete-store, or keep it with lineal restore --store", slices.Min(slices.Collect(maps.Keys(w.lostIDs))))
	case w.purgeErr != nil:
		return w.purgeErr.Error()
	}
	return ""
}

// WasEmpty reports whether a deleted store had no content, so that an empty store restores it in full.
func (r *Reader) WasEmpty(storeID string) bool { return r.stored.heads[storeID].GetWasEmpty() }
