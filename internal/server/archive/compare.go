package archive

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/storage"
)

// storeOrder relates the events and tombstones of a store in the cluster to those of its archived timeline.
type storeOrder int

const (
	clusterHasAll storeOrder = iota
	archiveHasMore
	storesDiverge
)

// keySet holds hashes, because a store may have millions of tombstones.
type keySet map[xxh3.Uint128]struct{}

func hashKey(key eventlog.EventKey) xxh3.Uint128 {
	return xxh3.HashString128(key.ClientID + "\x00" + key.ID)
}

func (s keySet) hasKey(key eventlog.EventKey) bool {
	_, isFound := s[hashKey(key)]
	return isFound
}

// compareCursors reports whether the records of either log are a prefix of the other's.
func (u *upload) compareCursors(head *backupwire.StoreHead, change storage.StoreChange) (isShared bool, err error) {
	local, archived := change.Head.Cursor, getCursor(head)
	commonSeq := min(local.Seq, archived.Seq)
	switch {
	case commonSeq == 0:
		local, archived = eventlog.Cursor{}, eventlog.Cursor{}
	case local.Seq > commonSeq:
		var blocks []eventlog.Block
		// The later block is local even if a restore has left the earlier one in the archive.
		if blocks, err = u.readLocalBlocks(change.ID, commonSeq, 1); err == nil {
			local, err = findCursor(blocks, commonSeq)
		}
	case archived.Seq > commonSeq:
		archived, err = u.readArchivedCursor(head, commonSeq)
	}
	return local == archived, err
}

// compareStore is for a head of an earlier epoch, whose counts say nothing. It also returns the archived tombstones.
func (u *upload) compareStore(head *backupwire.StoreHead, change storage.StoreChange) (_ storeOrder, archivedKeys keySet, err error) {
	if isShared, err := u.compareCursors(head, change); err != nil || !isShared {
		return storesDiverge, nil, err
	}
	if u.uncomparedSeq, err = u.compareMetadata(head, change, min(change.Head.Seq, head.GetSeq())); errors.Is(err, eventlog.ErrHistoryMismatch) {
		return storesDiverge, nil, nil
	} else if err != nil {
		return storesDiverge, nil, err
	}
	if head.GetTombstoneCount() > 0 {
		if archivedKeys, err = u.readArchivedKeys(head); err != nil {
			return storesDiverge, nil, err
		}
	}
	commonKeyCount, hasClusterMore := 0, change.Head.Seq > head.GetSeq()
	err = u.tracker.ScanTombstones(change, 0, func(keys []eventlog.EventKey) error {
		for _, key := range keys {
			if archivedKeys.hasKey(key) {
				commonKeyCount++
			} else if _, isRemoval := eventlog.ParseRemovalKey(key); !isRemoval {
				// Removals start no timeline, so that the operator of a revival can choose again.
				hasClusterMore = true
			}
		}
		return nil
	})
	switch hasArchiveMore := head.GetSeq() > change.Head.Seq || commonKeyCount < len(archivedKeys); {
	case !hasArchiveMore:
		return clusterHasAll, archivedKeys, err
	case !hasClusterMore:
		return archiveHasMore, archivedKeys, err
	}
	return storesDiverge, nil, err
}

// isLastingDamage reports whether err is damage to the archive, and not the result of a repack since the upload began.
func (u *upload) isLastingDamage(err error) bool {
	if _, isLocal := errors.AsType[*storage.GroupError](err); isLocal || !IsDamage(err) {
		return false
	}
	manifest, _ := u.getManifest()
	isLasting := slices.EqualFunc(u.runs, manifest.GetRuns(), func(a, b *backupwire.Run) bool { return a.GetIndexPack() == b.GetIndexPack() })
	u.isStoreDamaged = u.isStoreDamaged || isLasting
	return isLasting
}

// findCursor returns the cursor after event seq, which blocks must hold.
func findCursor(blocks []eventlog.Block, seq uint64) (eventlog.Cursor, error) {
	block, err := blocks[slices.IndexFunc(blocks, func(block eventlog.Block) bool { return block.End.Seq >= seq })].SliceUntil(seq)
	return block.End, err
}

func (u *upload) listArchivedExtents(head *backupwire.StoreHead) (_ []extent, err error) {
	if u.stored == nil {
		if u.stored, err = u.readCatalog(u.ctx, u.runs, true); err != nil {
			return nil, err
		}
	}
	return u.stored.selectExtents(head.GetStoreId(), head.GetTimeline()), nil
}

// readArchivedBlocks keeps its result, because a search reads one extent many times.
func (u *upload) readArchivedBlocks(listed extent) ([]eventlog.Block, error) {
	if listed != u.lastExtent {
		blocks, err := u.newExtentReader(u.stored).readBlocks(u.ctx, listed)
		if err != nil {
			return nil, err
		}
		u.lastExtent, u.lastBlocks = listed, blocks
	}
	return u.lastBlocks, nil
}

func (u *upload) readArchivedCursor(head *backupwire.StoreHead, seq uint64) (eventlog.Cursor, error) {
	extents, err := u.listArchivedExtents(head)
	if err != nil {
		return eventlog.Cursor{}, err
	}
	for _, listed := range extents {
		if listed.GetEndSeq() >= seq {
			blocks, err := u.readArchivedBlocks(listed)
			if err != nil {
				return eventlog.Cursor{}, err
			}
			return findCursor(blocks, seq)
		}
	}
	return eventlog.Cursor{}, u.newMissingEventsError(head, seq)
}

func (u *upload) readArchivedKeys(head *backupwire.StoreHead) (keySet, error) {
	extents, err := u.listArchivedExtents(head)
	if err != nil {
		return nil, err
	}
	extents = slices.DeleteFunc(extents, func(listed extent) bool { return !listed.hasTombstones() })
	reader, archivedKeys := u.newExtentReader(u.stored), keySet{}
	reader.planReads(extents)
	for _, listed := range extents {
		keys, err := reader.readTombstones(u.ctx, listed)
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			archivedKeys[hashKey(key)] = struct{}{}
		}
	}
	return archivedKeys, nil
}
