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

// A grace period is measured in Manifest.AgeMs, the time for which writers have served the partition. It is a sum of
// short steps of monotonic clocks, so neither a wrong wall clock nor a jump of any clock ends the period.

const (
	// maxPurgePeriod bounds the delay by which the purges of a partition are combined.
	maxPurgePeriod = time.Hour
	// maxUnstoredAge bounds the age that a change of the writer loses, while a store awaits its purge.
	maxUnstoredAge = 10 * time.Minute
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
	return len(w.retainedIDs) > 0 && w.age-decodeAge(manifest.GetAgeMs()) >= w.getAgeStoragePeriod()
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
	u.purgeErr = nil
	for storeID := range u.retainedIDs {
		head := u.heads[storeID]
		isRenewed := decodeAge(u.hold.GetStartAgeMs()-head.GetDeletionAgeMs()) > u.config.GracePeriod/2
		if u.isPurgeDue(head) {
			dueIDs = append(dueIDs, storeID)
		} else if isRenewed && u.isExpired(head) {
			u.purgeErr = fmt.Errorf("the former cluster %.100s has evicted events there; stop that cluster once it is not needed", u.hold.GetClusterId())
		}
	}
	if len(dueIDs) > 0 && u.config.ConfirmDeletions != nil {
		// A store with an unprocessed change may have been revived, and then would postpone the others.
		dueIDs = slices.DeleteFunc(dueIDs, func(storeID string) bool {
			change, isChanged := u.backlog[storeID]
			return isChanged && !change.GetState().IsHidden()
		})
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

// applyDeletion also gets a store whose revival has not ended.
func (u *upload) applyDeletion(head *backupwire.StoreHead, change storage.StoreChange) {
	if _, isConfirmed := slices.BinarySearch(u.confirmedIDs, change.ID); !isConfirmed && u.needsConfirmation(head) {
		u.withheldIDs[change.ID] = struct{}{}
	} else if !isDeleted(head) || head.GetIsDeletionLost() {
		head.DeletionTimeMs, head.DeletionAgeMs, head.DeletedSeq = time.Now().UnixMilli(), u.age.Milliseconds(), head.GetSeq()
		head.WasEmpty = u.heads[change.ID] != nil && !hasContent(head) && head.GetMinTimeline() == 0
		head.Epoch, head.IsDeletionLost = u.epoch, false
	} else if u.mayPurge && u.isPurgeDue(head) {
		startTimeline(head, head.GetTimeline()+1)
		head.MinTimeline, head.RestorePoint, u.hasPurge = head.GetTimeline(), nil, true
	}
	if change.Phase == storage.PhaseRestoring && head.GetEpoch() == u.epoch {
		// The store opens without a new epoch, and must be compared then.
		head.Epoch = 0
	}
}

// reviewDeletion gets a store that is open in the cluster. Only a revival or a new event removes its deletion from the archive.
func (u *upload) reviewDeletion(head *backupwire.StoreHead, local storage.Head, order storeOrder) {
	hasNoNewEvent := local.Seq <= head.GetSeq() || local.Seq <= head.GetDeletedSeq() && local.CommitTimeMs <= head.GetCommitTimeMs()
	isLost := isDeleted(head) && order != storesDiverge && local.RevivalIndex == head.GetRevivalIndex() && hasNoNewEvent
	if !isLost {
		head.DeletionTimeMs, head.DeletionAgeMs, head.DeletedSeq, head.WasEmpty = 0, 0, 0, false
	} else if !head.GetIsDeletionLost() {
		u.config.Logger.Warn("a store is deleted in the archive, but open in the cluster; repeat lineal admin delete-store, or keep it by pushing an event", "store", head.GetStoreId())
	}
	head.RevivalIndex, head.OpenEpoch, head.IsDeletionLost = local.RevivalIndex, u.epoch, isLost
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
	case w.purgeErr != nil:
		return w.purgeErr.Error()
	}
	return ""
}

// WasEmpty reports whether a deleted store had no content, so that an empty store restores it in full.
func (r *Reader) WasEmpty(storeID string) bool { return r.stored.heads[storeID].GetWasEmpty() }
