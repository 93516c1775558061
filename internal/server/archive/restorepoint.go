package archive

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/storage"
)

// A restore returns the end of a store's newest timeline, unless its head has a restore point. It has one
// while a new timeline is uploaded, and while the timeline ends with events that a revival has left out.

// getCurrentHead returns the timeline and the position that a restore returns.
func getCurrentHead(head *backupwire.StoreHead) *backupwire.StoreHead {
	point := head.GetRestorePoint()
	if point == nil {
		return head
	}
	return &backupwire.StoreHead{
		StoreId: head.GetStoreId(), Timeline: point.GetTimeline(), Seq: point.GetSeq(), Hash: point.GetHash(),
		TombstoneCount: point.GetTombstoneCount(), StoreGeneration: point.GetStoreGeneration(),
	}
}

func newRestorePoint(head *backupwire.StoreHead, end eventlog.Cursor) *backupwire.RestorePoint {
	return &backupwire.RestorePoint{
		Timeline: head.GetTimeline(), Seq: end.Seq, Hash: end.Hash, TombstoneCount: head.GetTombstoneCount(), StoreGeneration: head.GetStoreGeneration(),
	}
}

func isNewTimelinePending(head *backupwire.StoreHead) bool {
	return getCurrentHead(head).GetTimeline() < head.GetTimeline()
}

// isNewTimelineProvisional reports whether the newest timeline replaces the restore point only if orderStore finds it in
// the open store. That is so after an unfinished revival, and after a revival that has returned to the point's timeline.
func isNewTimelineProvisional(head *backupwire.StoreHead) bool {
	return head.GetRestorePoint().GetWholeSeq() == math.MaxUint64
}

// isReplacementDue reports whether the upload of the newest timeline will remove the restore point.
func isReplacementDue(head *backupwire.StoreHead) bool {
	return isNewTimelinePending(head) && !isNewTimelineProvisional(head)
}

// readTimelineEnd returns a head for all events of the restore point's timeline, or current if its last extent is damaged.
func (u *upload) readTimelineEnd(current *backupwire.StoreHead) (*backupwire.StoreHead, error) {
	extents, err := u.listArchivedExtents(current)
	end := getCursor(current)
	if endSeq := findEndSeq(extents); endSeq > end.Seq {
		if end, err = u.readArchivedCursor(current, endSeq); u.isLastingDamage(err) {
			return current, nil
		}
	}
	result := proto.CloneOf(current)
	result.Seq, result.Hash = end.Seq, end.Hash
	return result, err
}

// isRevived reports whether an operator has chosen the store's events since its last upload. The RevivalIndex of another history says nothing.
func (u *upload) isRevived(head *backupwire.StoreHead, change storage.StoreChange) bool {
	if isDeleted(head) {
		return hasNewRestore(head, change)
	}
	return change.Head.RevivalIndex != 0 && change.Head.RevivalIndex != head.GetRevivalIndex() && !u.needsConfirmation(head)
}

// orderStore compares a store with a head of an earlier epoch, and moves the restore point accordingly.
// It also returns the tombstones of the timeline that the upload continues.
func (u *upload) orderStore(head *backupwire.StoreHead, change storage.StoreChange) (_ storeOrder, _ keySet, err error) {
	local, current, isRevived := change.Head, getCurrentHead(head), u.isRevived(head, change)
	if isNewTimelinePending(head) {
		end := current
		if isNewTimelineProvisional(head) {
			// The events that a revival has left out stay in the current timeline, as they would without a newer one.
			if end, err = u.readTimelineEnd(current); err != nil && !u.isLastingDamage(err) {
				return storesDiverge, nil, err
			}
		}
		// A cluster that is being restored from the point must not replace it with the part that it has.
		if order, archivedKeys, err := u.compareStore(end, change); err != nil && !u.isLastingDamage(err) {
			return order, nil, err
		} else if order == archiveHasMore && err == nil {
			if isRevived || local.Seq > current.GetSeq() {
				head.RestorePoint = newRestorePoint(current, local.Cursor)
				head.RestorePoint.WholeSeq = math.MaxUint64
			}
			return order, archivedKeys, nil
		}
	}
	// A restore with --allow-partial leaves a store that ends before a damaged pack. A new timeline removes nothing.
	isPartial := local.Seq < head.GetSeq() || local.TombstoneCount < head.GetTombstoneCount()
	order, archivedKeys, err := u.compareStore(head, change)
	if isPartial && u.getRestoreSource() == "" && u.isLastingDamage(err) {
		order = storesDiverge
	} else if err != nil {
		return order, nil, err
	}
	switch {
	case order == archiveHasMore:
		if isRevived || isNewTimelinePending(head) || head.GetRestorePoint() != nil && local.Seq > current.GetSeq() {
			if head.RestorePoint = nil; local.Seq < head.GetSeq() {
				head.RestorePoint = newRestorePoint(head, local.Cursor)
			}
		}
	case isRevived && (order == storesDiverge || isNewTimelinePending(head)):
		if !isNewTimelinePending(head) {
			current = head
		}
		shared, err := u.findSharedCursor(current, local.Cursor)
		if err != nil {
			return order, nil, err
		}
		head.RestorePoint = newRestorePoint(current, shared)
		head.RestorePoint.WholeSeq = shared.Seq
	case order == storesDiverge || isNewTimelinePending(head):
		head.RestorePoint = newRestorePoint(current, getCursor(current))
		head.RestorePoint.WholeSeq = local.Seq
	default:
		head.RestorePoint = nil
	}
	return order, archivedKeys, nil
}

// addRemovals adds the only tombstones that a store can have beyond a timeline that has more. Without
// them, devices would push the left-out events again after a restore of the point.
func (u *upload) addRemovals(head *backupwire.StoreHead, change storage.StoreChange, archivedKeys keySet) error {
	point := head.GetRestorePoint()
	if point == nil {
		return nil
	}
	u.builder.selectTimeline(change.ID, point.GetTimeline())
	return u.tracker.ScanTombstones(change, 0, func(keys []eventlog.EventKey) error {
		keys = slices.DeleteFunc(keys, archivedKeys.hasKey)
		u.builder.addTombstones(keys)
		if point.TombstoneCount += uint64(len(keys)); !isNewTimelinePending(head) {
			head.TombstoneCount += uint64(len(keys))
			point.TombstoneCount = head.GetTombstoneCount()
		}
		return u.builder.err
	})
}

func (u *upload) readLocalCursor(storeID string, seq uint64) (eventlog.Cursor, error) {
	blocks, err := u.readLocalBlocks(storeID, seq-1, 1)
	if err != nil {
		return eventlog.Cursor{}, err
	}
	return findCursor(blocks, seq)
}
