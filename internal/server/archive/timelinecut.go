package archive

import (
	"context"
	"math"
	"slices"
	"sort"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

// findTimelineCut returns the last event that an earlier timeline is known to share with all others of its
// store, or nil if none contradicts it. Its clients may hold the sequence numbers of any of them.
func (r *Reader) findTimelineCut(ctx context.Context, head *backupwire.StoreHead, timeline uint64) (*uint64, error) {
	if timeline == head.GetTimeline() {
		return head.CutSeq, nil
	} else if head.GetMinTimeline() > 0 || len(r.stored.problems) > 0 {
		// A purged timeline or a lost index may have had the first difference.
		return new(uint64(0)), nil
	}
	cutSeq, own := uint64(math.MaxUint64), r.listEventExtents(head.GetStoreId(), timeline)
	if head.CutSeq != nil {
		cutSeq = head.GetCutSeq()
	}
	for other := range head.GetTimeline() + 1 {
		if other == timeline {
			continue
		}
		sharedSeq, isDiverged, err := r.findSharedSeq(ctx, own, r.listEventExtents(head.GetStoreId(), other))
		if IsDamage(err) {
			// Damage to one timeline is a reason to restore another.
			return new(uint64(0)), nil
		} else if err != nil {
			return nil, err
		} else if isDiverged {
			cutSeq = min(cutSeq, sharedSeq)
		}
	}
	if cutSeq == math.MaxUint64 {
		return nil, nil
	}
	return &cutSeq, nil
}

func (r *Reader) listEventExtents(storeID string, timeline uint64) []extent {
	return slices.DeleteFunc(r.stored.selectExtents(storeID, timeline), func(listed extent) bool { return listed.hasTombstones() })
}

// findSharedSeq returns the length of the common prefix of two logs, and whether both continue after it.
func (r *Reader) findSharedSeq(ctx context.Context, first, second []extent) (sharedSeq uint64, isDiverged bool, failure error) {
	if len(first) == 0 || len(second) == 0 {
		return 0, false, nil
	}
	reader, endSeq := r.newExtentReader(r.stored), min(first[len(first)-1].GetEndSeq(), second[len(second)-1].GetEndSeq())
	readCursor := func(extents []extent, seq uint64) (cursor eventlog.Cursor) {
		if failure == nil {
			cursor, failure = reader.readCursor(ctx, extents, seq)
		}
		return cursor
	}
	// A cursor covers all earlier events, so those after the first difference differ too.
	sharedSeq = uint64(sort.Search(int(endSeq), func(index int) bool {
		return readCursor(first, uint64(index)+1) != readCursor(second, uint64(index)+1)
	}))
	return sharedSeq, sharedSeq < endSeq, failure
}

// readCursor returns the cursor after event seq, which must not be beyond the last of extents.
func (r *extentReader) readCursor(ctx context.Context, extents []extent, seq uint64) (eventlog.Cursor, error) {
	blocks, err := r.readBlocks(ctx, extents[slices.IndexFunc(extents, func(listed extent) bool { return listed.GetEndSeq() >= seq })])
	if err != nil {
		return eventlog.Cursor{}, err
	}
	return findCursor(blocks, seq)
}
