package archive

import (
	"errors"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/storage"
)

// Cursors do not cover topics and commit times, so a comparison of those must read the events. New events must
// not wait for that. It begins at the end, where a difference is most likely, and later uploads continue it.

// maxComparisonDuration is the age of an upload from which it compares only one extent of each store.
const maxComparisonDuration = 3 * time.Second

// mayRepeatEvents reports whether the store may have committed events a second time, with other topics or times.
func mayRepeatEvents(change storage.StoreChange) bool {
	return change.CutSeq != nil || change.Head.RevivalIndex != 0
}

// compareMetadata compares the topics and times of the events up to commonSeq, whose records are equal, and returns the last one that it has left.
// It omits those up to the cut, which a restore has kept, except the last event: an operator may have lifted the cut.
func (u *upload) compareMetadata(head *backupwire.StoreHead, change storage.StoreChange, commonSeq uint64) (uncomparedSeq uint64, _ error) {
	if commonSeq == 0 || !mayRepeatEvents(change) || head.GetStoreGeneration() == uint64(change.Generation) {
		return 0, nil
	}
	afterSeq := commonSeq - 1
	if change.CutSeq != nil {
		afterSeq = min(afterSeq, *change.CutSeq)
	}
	extents, err := u.listArchivedExtents(head)
	if err != nil {
		return 0, err
	}
	extents = slices.DeleteFunc(extents, extent.hasTombstones)
	for index, listed := range slices.Backward(extents) {
		startSeq := afterSeq
		if index > 0 {
			startSeq = max(startSeq, extents[index-1].GetEndSeq())
		}
		untilSeq := min(listed.GetEndSeq(), commonSeq)
		if untilSeq <= startSeq {
			continue
		} else if untilSeq < commonSeq && time.Since(u.startTime) > maxComparisonDuration {
			return untilSeq, nil
		} else if err := u.compareExtent(listed, change.ID, startSeq, untilSeq); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

func (u *upload) compareExtent(listed extent, storeID string, afterSeq, untilSeq uint64) error {
	blocks, err := u.config.DB.ReadStoredBlocks(u.partition, storeID, untilSeq-1, 1)
	// The archive is the only source of evicted events.
	if err != nil || slices.ContainsFunc(blocks, storage.IsEvicted) {
		return err
	}
	comparer := eventlog.MetadataComparer{ReadBlock: func(afterSeq uint64) (eventlog.Block, error) {
		blocks, err := u.readLocalBlocks(storeID, afterSeq, 1)
		if err != nil {
			return eventlog.Block{}, err
		}
		return blocks[0], nil
	}}
	blocks, err = u.readArchivedBlocks(listed)
	for index := 0; index < len(blocks) && err == nil; index++ {
		err = comparer.Compare(blocks[index], afterSeq, untilSeq)
	}
	return err
}

// continueComparison starts a timeline that shares nothing if the rest of the comparison finds a difference or damage.
func (u *upload) continueComparison(head *backupwire.StoreHead, change storage.StoreChange) error {
	uncomparedSeq, err := u.compareMetadata(head, change, head.GetUncomparedSeq())
	if err == nil {
		head.UncomparedSeq = uncomparedSeq
	} else if errors.Is(err, eventlog.ErrHistoryMismatch) || u.isLastingDamage(err) {
		current := getCurrentHead(head)
		head.RestorePoint = newRestorePoint(current, getCursor(current))
		head.RestorePoint.WholeSeq = change.Head.Seq
		startTimeline(head, head.GetTimeline()+1)
		u.logDivergence(head)
		return nil
	}
	return err
}
