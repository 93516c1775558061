package storage

import (
	"errors"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// maxInventorySize keeps an inventory within one message. It holds about 10,000 stores, and the others are sent whole.
const maxInventorySize = 512 << 10

// sealedPrefix is the start of a store's log that a replica has in sealed blocks.
type sealedPrefix struct {
	end       eventlog.Cursor
	plainSize uint64
	// evictedSeq is the last event of the prefix that is only a header.
	evictedSeq uint64
	generation eventlog.StoreGeneration
}

// readSegmentEnd returns the cursor at which the segment with event seq ends, or the zero value.
func (r stateReader) readSegmentEnd(storeID string, seq uint64) (end eventlog.Cursor, err error) {
	err = r.scanSegments(storeID, seq-1, func(current *segment) (bool, error) {
		end = current.End
		return false, nil
	})
	return end, err
}

// BuildInventory returns the argument of Snapshot.OmitBlocks, which lists the sealed blocks of the group's
// current state. It must not be called for a damaged replica, because those blocks are kept without being read.
func (i *Installer) BuildInventory() (inventory []byte) {
	base := stateReader{i.db.engine, space{i.space.group, i.space.generation - 1}}
	var storeIDs []string
	prefixes := map[string]sealedPrefix{}
	// An error shortens the inventory, and the snapshot then replaces what is unreadable.
	epoch, epochErr := base.readEpoch()
	_ = base.scanHeads("", func(storeID string, head headRecord) bool {
		if head.sealedSeq > 0 && epochErr == nil {
			storeIDs, prefixes[storeID] = append(storeIDs, storeID), sealedPrefix{eventlog.Cursor{Seq: head.sealedSeq}, head.LogSize - head.tailSize, 0, epoch.ComputeGeneration(head.RevivalIndex)}
		}
		return true
	})
	i.offeredExtents = map[string][]extent{}
	i.offeredEvictions = map[string]evictionRecord{}
	for _, storeID := range storeIDs {
		prefix := prefixes[storeID]
		extents, extentErr := base.readExtents(storeID)
		end, err := base.readSegmentEnd(storeID, prefix.end.Seq)
		eviction, evictionErr := base.readEviction(storeID)
		if extentErr != nil || evictionErr != nil || err != nil || end.Seq != prefix.end.Seq {
			continue
		}
		added := extent{storeID: storeID, space: base.space, endSeq: end.Seq}
		if len(extents) > 0 {
			added.startSeq = extents[len(extents)-1].endSeq
		}
		if added.startSeq < added.endSeq {
			extents = append(extents, added)
		}
		i.offeredExtents[storeID], i.offeredEvictions[storeID] = extents, eviction
		if inventory = appendUints(appendCursor(appendBytes(inventory, storeID), end), prefix.plainSize, eviction.seq, uint64(prefix.generation)); len(inventory) >= maxInventorySize {
			break
		}
	}
	return inventory
}

// IsIncremental reports whether a complete snapshot keeps blocks of the inventory.
func (i *Installer) IsIncremental() bool { return len(i.keptExtents) > 0 }

// OmitBlocks makes the later chunks leave out the blocks of inventory that this replica has sealed
// too. Only within one generation do equal cursors prove equal topics and commit times. It may be called
// once, after the first chunk, which has no sealed block.
func (s *Snapshot) OmitBlocks(inventory []byte) error {
	s.omittedSeqs = map[string]uint64{}
	epoch, err := s.reader.readEpoch()
	if err != nil {
		return s.wrapError(err)
	}
	decoder := decoder{data: inventory}
	for len(decoder.data) > 0 {
		storeID, prefix := string(decoder.readBytes()), sealedPrefix{decoder.readCursor(), decoder.readUint(), decoder.readUint(), eventlog.StoreGeneration(decoder.readUint())}
		head, err := s.reader.readHead(storeID)
		if err != nil {
			return s.wrapError(err)
		}
		if prefix.end.Seq == 0 || prefix.end.Seq > head.sealedSeq || prefix.generation != epoch.ComputeGeneration(head.RevivalIndex) {
			continue
		}
		eviction, evictionErr := s.reader.readEviction(storeID)
		evictableSeq, err := s.reader.readEvictableSeq(storeID, head)
		if err = errors.Join(evictionErr, err); err != nil {
			return s.wrapError(err)
		}
		// The receiver's evicted blocks must stay a prefix of its log that the indexes of this replica cover.
		if eviction.seq > prefix.end.Seq || prefix.evictedSeq > evictableSeq {
			continue
		}
		if end, err := s.reader.readSegmentEnd(storeID, prefix.end.Seq); err != nil {
			return s.wrapError(err)
		} else if end == prefix.end {
			s.omittedSeqs[storeID], s.omittedSize = end.Seq, s.omittedSize+prefix.plainSize
		}
	}
	return nil
}
