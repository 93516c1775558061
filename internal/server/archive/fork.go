package archive

import (
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/storage"
)

// A new timeline of a large store shares its first events with an earlier one, so its upload takes only as
// long as that of the other events. All timelines of a store are purged together, so no parent leaves first.

// segment is the part of a log that the extents of one timeline hold. It follows the previous segment.
type segment struct{ timeline, untilSeq uint64 }

// listSegments returns the segments of a timeline in the order of their events. The last one is its own, and has no end.
func listSegments(head *backupwire.StoreHead, timeline uint64) []segment {
	segments := []segment{{timeline, math.MaxUint64}}
	for _, fork := range slices.Backward(head.GetForks()) {
		if first := segments[0]; fork.GetTimeline() == first.timeline && fork.GetSharedSeq() >= first.untilSeq {
			segments[0].timeline = fork.GetParentTimeline()
		} else if fork.GetTimeline() == first.timeline {
			segments = slices.Insert(segments, 0, segment{fork.GetParentTimeline(), fork.GetSharedSeq()})
		}
	}
	return segments
}

// cutExtent returns the part of an extent of events that belongs to s, and whether s ends with it.
func (s segment) cutExtent(listed extent) (_ extent, isLast bool) {
	if listed.GetEndSeq() > s.untilSeq {
		listed.untilSeq = s.untilSeq
	}
	return listed, listed.GetEndSeq() == s.untilSeq
}

// forkTimeline makes head that of its next timeline, with the events that an archived one shares with the cluster's store.
// Unless mayCompareLater, it shares only a prefix whose comparison has ended.
func (u *upload) forkTimeline(head *backupwire.StoreHead, change storage.StoreChange, mayCompareLater bool) error {
	// A copy of a small store costs little, and survives damage to the other timeline.
	minSeq := uint64(u.builder.limits.fork) * change.Head.Seq / max(change.Head.LogSize, 1)
	var parentTimeline, uncomparedSeq uint64
	var longest eventlog.Cursor
	for _, parent := range []*backupwire.StoreHead{head, getCurrentHead(head)} {
		if min(parent.GetSeq(), change.Head.Seq) <= max(minSeq, longest.Seq) || parent != head && parent.GetTimeline() == head.GetTimeline() {
			continue
		}
		shared, restSeq, err := u.findSharedEvents(parent, change)
		if err != nil && !u.isLastingDamage(err) {
			return err
		} else if err == nil && shared.Seq > longest.Seq && (mayCompareLater || restSeq == 0) {
			parentTimeline, longest, uncomparedSeq = parent.GetTimeline(), shared, restSeq
		}
	}
	if startTimeline(head, head.GetTimeline()+1); longest.Seq > minSeq && !u.isStoreDamaged {
		head.Seq, head.Hash, head.UncomparedSeq = longest.Seq, longest.Hash, uncomparedSeq
		head.Forks = append(head.Forks, &backupwire.Fork{Timeline: head.GetTimeline(), ParentTimeline: parentTimeline, SharedSeq: longest.Seq})
	}
	return nil
}

// findSharedEvents is findSharedCursor for a prefix whose topics and times are equal too. That may end before the first difference.
func (u *upload) findSharedEvents(archived *backupwire.StoreHead, change storage.StoreChange) (shared eventlog.Cursor, uncomparedSeq uint64, err error) {
	if shared, err = u.findSharedCursor(archived, change.Head.Cursor); err == nil {
		uncomparedSeq, err = u.compareMetadata(archived, change, shared.Seq)
	}
	if errors.Is(err, eventlog.ErrHistoryMismatch) && change.CutSeq != nil && *change.CutSeq > 0 && *change.CutSeq < shared.Seq {
		if shared, err = u.readLocalCursor(change.ID, *change.CutSeq); err == nil {
			uncomparedSeq, err = u.compareMetadata(archived, change, shared.Seq)
		}
	}
	if errors.Is(err, eventlog.ErrHistoryMismatch) {
		return eventlog.StartCursor(change.ID), 0, nil
	}
	return shared, uncomparedSeq, err
}

// findSharedCursor returns the end of the common prefix of an archived timeline and the local log. A damaged object ends it.
func (u *upload) findSharedCursor(archived *backupwire.StoreHead, localEnd eventlog.Cursor) (shared eventlog.Cursor, failure error) {
	shared = eventlog.StartCursor(archived.GetStoreId())
	isDifferent := func(seq uint64) bool {
		if failure != nil {
			return true
		}
		var local eventlog.Cursor
		expected, err := u.readArchivedCursor(archived, seq)
		if err == nil {
			local, err = u.readLocalCursor(archived.GetStoreId(), seq)
		}
		if err == nil && local == expected {
			shared = local
		} else if err != nil && !u.isLastingDamage(err) {
			failure = err
		}
		return shared.Seq != seq
	}
	// The logs usually differ only near their ends, so a search from there reads few extents.
	differentSeq := min(archived.GetSeq(), localEnd.Seq) + 1
	for step := uint64(1); step < differentSeq && isDifferent(differentSeq-step); step *= 4 {
		differentSeq -= step
	}
	firstSeq := shared.Seq + 1
	sort.Search(int(differentSeq-firstSeq), func(index int) bool { return isDifferent(firstSeq + uint64(index)) })
	return shared, failure
}
