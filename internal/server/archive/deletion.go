package archive

import (
	"time"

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

func (w *writer) advanceAge(now time.Time) {
	w.age, w.ageTime = w.age+min(max(now.Sub(w.ageTime), 0), 2*max(w.config.Interval, DefaultInterval)), now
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

func isRetained(head *backupwire.StoreHead) bool { return isDeleted(head) && hasContent(head) }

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
	u.mayPurge, u.holderID = true, ""
	for storeID := range u.retainedIDs {
		head := u.heads[storeID]
		if _, isChanged := u.backlog[storeID]; !isChanged && u.isPurgeDue(head) {
			u.backlog[storeID] = storage.StoreChange{StoreInfo: storage.StoreInfo{ID: storeID, Head: storage.Head{IsDeleted: true}}}
		}
		isRenewed := decodeAge(u.hold.GetStartAgeMs()-head.GetDeletionAgeMs()) > u.config.GracePeriod/2
		if isRenewed && u.isExpired(head) && u.isHeld(head) {
			u.holderID = u.hold.GetClusterId()
		}
	}
	return nil
}

func (u *upload) applyDeletion(head *backupwire.StoreHead) {
	if !isDeleted(head) {
		head.DeletionTimeMs, head.DeletionAgeMs, head.Epoch = time.Now().UnixMilli(), u.age.Milliseconds(), u.epoch
	} else if u.mayPurge && u.isPurgeDue(head) {
		startTimeline(head, head.GetTimeline()+1)
		head.MinTimeline, u.hasPurge = head.GetTimeline(), true
	}
}
