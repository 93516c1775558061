// Package pager cuts the state of a partition into the pages of a backup.
//
// Nothing is kept between pages, so each may come from another snapshot and another
// replica. A store's head and tombstone count are fixed when its first fragment is read,
// and later events and tombstones are left out, so the fragments form one state of the store.
package pager

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// itemOverhead estimates the encoding of a fragment, without its store ID and content.
	itemOverhead = 32
	// listedStoreCount and scannedKeyCount are the steps in which a page grows.
	listedStoreCount = 256
	scannedKeyCount  = 1024
	// scanStepCost is charged for each step of a scan, which bounds a page's duration
	// where the index holds few tombstones.
	scanStepCost = 4 << 10
)

type pageBuilder struct {
	snapshot      *storage.Snapshot
	page          *backupwire.Page
	remainingSize int
}

// ReadPage returns the page at position, which is nil for the first one. The page
// exceeds targetSize bytes by at most one block or one step of tombstones.
func ReadPage(snapshot *storage.Snapshot, position *backupwire.Position, targetSize int) (*backupwire.Page, error) {
	builder := pageBuilder{snapshot: snapshot, page: &backupwire.Page{}, remainingSize: targetSize}
	storeID := position.GetStoreId()
	if progress := position.GetProgress(); progress != nil {
		head, err := snapshot.ReadStore(storeID)
		if err != nil {
			return nil, err
		}
		if (head.Seq < progress.GetHeadSeq() || head.TombstoneCount < progress.GetTombstoneCount()) && !head.IsHidden() {
			return nil, fmt.Errorf("store %q has head %d and %d tombstones, expected at least %d and %d: %w",
				storeID, head.Seq, head.TombstoneCount, progress.GetHeadSeq(), progress.GetTombstoneCount(), eventlog.ErrHistoryMismatch)
		}
		if uint64(head.Generation) != progress.GetStoreGeneration() && !head.IsHidden() {
			return nil, fmt.Errorf("store %q was revived or restored, or has lost data, while it was read: %w", storeID, eventlog.ErrHistoryMismatch)
		}
		if err := builder.addStore(storeID, head, proto.CloneOf(progress)); err != nil || builder.page.Next != nil {
			return builder.page, err
		}
	}
	for {
		stores, err := snapshot.ListStoreStates(storeID, listedStoreCount)
		if err != nil || len(stores) == 0 {
			return builder.page, err
		}
		for _, store := range stores {
			storeID = store.ID
			progress := &backupwire.StoreProgress{
				HeadSeq: store.Seq, TombstoneCount: store.TombstoneCount, CursorHash: eventlog.StartCursor(storeID).Hash, StoreGeneration: uint64(store.Generation),
			}
			if err := builder.addStore(storeID, store.StoreState, progress); err != nil || builder.page.Next != nil {
				return builder.page, err
			}
		}
	}
}

// addStore adds one fragment, and sets the next position if the page is full.
func (b *pageBuilder) addStore(storeID string, head storage.StoreState, progress *backupwire.StoreProgress) error {
	fragment := &backupwire.Fragment{StoreId: storeID, IsDeleted: head.IsHidden()}
	if !head.IsHidden() {
		cutSeq, _, err := b.snapshot.FindCut(storeID, head.Seq)
		if cutSeq < head.Seq {
			fragment.CutSeq = &cutSeq
		}
		if err == nil {
			err = b.addBlocks(fragment, progress)
		}
		if err == nil {
			err = b.addTombstones(fragment, progress)
		}
		if err != nil {
			return fmt.Errorf("back up store %q: %w", storeID, err)
		}
		fragment.EndSeq, fragment.EndHash, fragment.MinTombstoneCount = progress.GetCursorSeq(), progress.GetCursorHash(), progress.GetTombstoneCount()
	}
	b.page.Fragments = append(b.page.Fragments, fragment)
	b.remainingSize -= len(storeID) + itemOverhead
	if fragment.HasMore {
		b.page.Next = &backupwire.Position{StoreId: storeID, Progress: progress}
	} else if b.remainingSize <= 0 {
		b.page.Next = &backupwire.Position{StoreId: storeID}
	}
	return nil
}

func (b *pageBuilder) addBlocks(fragment *backupwire.Fragment, progress *backupwire.StoreProgress) error {
	if progress.GetCursorSeq() >= progress.GetHeadSeq() {
		return nil
	}
	blocks, err := b.snapshot.ReadBlocks(fragment.GetStoreId(), progress.GetCursorSeq(), b.remainingSize)
	if err != nil {
		return err
	}
	if len(blocks) == 0 {
		return fmt.Errorf("log ends at seq %d, head %d: %w", progress.GetCursorSeq(), progress.GetHeadSeq(), eventlog.ErrCorrupt)
	}
	for _, block := range blocks {
		if block, err = trimBlock(block, progress); err != nil {
			return err
		}
		fragment.Blocks = apiwire.AppendBlock(fragment.Blocks, block)
		fragment.PlainSize += uint64(block.PlainSize)
		progress.CursorSeq, progress.CursorHash = block.End.Seq, block.End.Hash
		if fragment.HasMore = block.End.Seq < progress.GetHeadSeq(); !fragment.HasMore || fragment.GetBlockCost() >= b.remainingSize {
			break
		}
	}
	b.remainingSize -= fragment.GetBlockCost()
	return nil
}

// trimBlock returns the part of block between the cursor and the head of progress.
// Sealing may have joined it with other events since the previous page.
func trimBlock(block eventlog.Block, progress *backupwire.StoreProgress) (trimmed eventlog.Block, err error) {
	trimmed, err = block.SliceUntil(progress.GetHeadSeq())
	if err == nil && trimmed.Start.Seq < progress.GetCursorSeq() {
		trimmed, err = trimmed.SliceAfter(progress.GetCursorSeq())
	}
	if err == nil && trimmed.Start != (eventlog.Cursor{Seq: progress.GetCursorSeq(), Hash: progress.GetCursorHash()}) {
		err = fmt.Errorf("position at seq %d is from another history: %w", progress.GetCursorSeq(), eventlog.ErrHistoryMismatch)
	}
	if err == nil && block.IsCompressed {
		trimmed = trimmed.Compress()
	}
	return trimmed, err
}

func (b *pageBuilder) addTombstones(fragment *backupwire.Fragment, progress *backupwire.StoreProgress) (err error) {
	if fragment.HasMore || progress.GetTombstoneCount() == 0 {
		return nil
	}
	after := new(progress.GetScannedKey().Decode())
	for after != nil && b.remainingSize > 0 {
		after, err = b.snapshot.ScanTombstonesAfter(fragment.GetStoreId(), progress.GetTombstoneCount(), *after, scannedKeyCount, func(key eventlog.EventKey) error {
			fragment.Tombstones = append(fragment.Tombstones, backupwire.EncodeEventKey(key))
			b.remainingSize -= backupwire.TombstoneCost
			return nil
		})
		if err != nil {
			return err
		}
		if after != nil {
			b.remainingSize -= scanStepCost
		}
	}
	fragment.HasMore, progress.ScannedKey = after != nil, backupwire.EncodeEventKey(*cmp.Or(after, &eventlog.EventKey{}))
	return nil
}
