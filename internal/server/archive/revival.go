package archive

import (
	"errors"
	"fmt"
	"math"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/storage"
)

// addRevival gets a store whose revival has not ended. The store stays deleted, and its grace period starts again with each progress.
func (u *upload) addRevival(head *backupwire.StoreHead, change storage.StoreChange) (isComplete bool, _ error) {
	u.revivingIDs[change.ID] = struct{}{}
	if head.GetRevivalGeneration() != uint64(change.Generation) || head.GetRevivalSeq() != change.Head.Seq {
		head.RevivalGeneration, head.RevivalSeq, head.DeletionAgeMs = uint64(change.Generation), change.Head.Seq, u.age.Milliseconds()
	}
	if head.GetEpoch() == u.epoch {
		// The store opens without a new epoch, and must be compared then.
		head.Epoch, head.UncomparedSeq = 0, 0
	}
	if !u.config.EvictsHistory {
		return true, nil
	}
	// The nodes evict only what the newest timeline has.
	isShared, err := u.compareCursors(head, change)
	if err != nil || isShared && change.Head.Seq <= head.GetSeq() {
		return err == nil, err
	}
	if current := getCurrentHead(head); !isShared || !isNewTimelinePending(head) {
		point := newRestorePoint(current, getCursor(current))
		// The nodes evict the events at once, so no comparison can follow.
		if err := u.forkTimeline(head, change, false); err != nil {
			return false, err
		}
		head.RestorePoint, head.StoreGeneration = point, uint64(change.Generation)
	}
	// A part of a revival must not replace the deleted store. orderStore moves the point once the store is open.
	head.RestorePoint.WholeSeq = math.MaxUint64
	u.builder.selectTimeline(change.ID, head.GetTimeline())
	err = u.addEvents(head, change)
	return head.GetSeq() == change.Head.Seq, err
}

// abortRevivals deletes the stores whose revival has made no progress for a grace period. Their purge follows that deletion.
func (u *upload) abortRevivals() (err error) {
	for storeID := range u.revivingIDs {
		// The archive may have none of the revival's events, which must leave the nodes all the same.
		if head := u.heads[storeID]; u.isPurgeDue(head) || isDeleted(head) && !hasContent(head) && u.isExpired(head) {
			log := eventlog.LogID{StoreID: storeID, Generation: eventlog.StoreGeneration(head.GetRevivalGeneration())}
			if isAborted, abortErr := u.config.AbortRevival(u.ctx, log, head.GetRevivalSeq()); abortErr != nil {
				err = errors.Join(err, fmt.Errorf("delete the unfinished revival of store %q: %w", storeID, abortErr))
			} else if isAborted {
				u.config.Logger.Warn("the cluster has deleted a store whose revival made no progress for the archive's grace period", "store", storeID)
			}
		}
	}
	return err
}
