package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/wistera/lineal/internal/base/parallel"
	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/snapshotsync"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
)

const (
	// partRequestCount keeps about 1.5 MB in flight, which fills 20 Mbit/s at a round trip of 500 ms.
	partRequestCount = 6
	// partLookahead lets the requests continue while a large part holds up those after it.
	partLookahead = 4 * partRequestCount
)

// isSnapshotUnusable reports whether err would recur for the same snapshot.
func (e *endpoint) isSnapshotUnusable(err error) bool {
	return e.isPermanent(err) || errors.Is(err, ErrInvalid) || errors.Is(err, ErrTooLarge)
}

// findManifest returns nil if the store has no snapshot for reducerVersion.
func (e *endpoint) findManifest(ctx context.Context, reducerVersion int) (*viewsnapshot.Manifest, error) {
	latest, err := e.getAPI().FindSnapshot(ctx, e.storeID, reducerVersion)
	if err != nil || latest.Snapshot == nil || latest.Snapshot.ReducerVersion != reducerVersion {
		return nil, err
	}
	if err := latest.Snapshot.Validate(); err != nil {
		return nil, err
	}
	return latest.Snapshot, nil
}

// readParts yields the entries of each of parts, in order. An error is the last item. cache may be nil.
func (e *endpoint) readParts(ctx context.Context, parts []viewsnapshot.PartInfo, local snapshotsync.LocalParts, cache *decoding.Cache) iter.Seq2[[]keyvalue.Entry, error] {
	return func(yield func([]keyvalue.Entry, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		requests := semaphore.NewWeighted(partRequestCount)
		admitParts := func(yield func(viewsnapshot.PartID, error) bool) {
			for _, part := range parts {
				if !yield(part.ID, requests.Acquire(ctx, 1)) {
					return
				}
			}
		}
		parallel.Map(ctx, admitParts, partLookahead, func(id viewsnapshot.PartID) (entries []keyvalue.Entry, err error) {
			defer requests.Release(1)
			if entries = local[id]; entries == nil {
				err = e.getAPI().ReadSnapshotPart(ctx, e.storeID, id, func(data []byte) (err error) {
					entries, err = cache.DecodePart(id, data)
					return err
				})
			}
			return entries, err
		})(yield)
	}
}

// verifyCursor makes an empty read, which fails if cursor belongs to another history.
func (e *endpoint) verifyCursor(ctx context.Context, cursor Cursor) error {
	return e.readRecords(ctx, apiwire.Query{UntilSeq: &cursor.Seq}.ResumeAt(cursor), func(eventlog.Block, []Record) error { return nil })
}

// readLoggedEvents returns the log's version of each of ids that is at or before cursor, in log order.
func (e *endpoint) readLoggedEvents(ctx context.Context, cursor Cursor, clientIDs, ids []string) (logged []LogEvent, err error) {
	idsBySeq := map[uint64]string{}
	for _, clientID := range clientIDs {
		for chunk := range slices.Chunk(ids, eventlog.MaxPushEventCount) {
			outcomes, err := e.getAPI().FindOutcomes(ctx, e.storeID, cursor, apiwire.OutcomeRequest{ClientID: clientID, IDs: chunk})
			if err != nil {
				return nil, err
			}
			for _, outcome := range outcomes {
				idsBySeq[outcome.Seq] = outcome.ID
			}
		}
	}
	// Each page starts at the next missing event, so that the node does not scan the gaps.
	for seqs := slices.Sorted(maps.Keys(idsBySeq)); len(logged) < len(seqs); {
		nextSeq, previousCount := seqs[len(logged)], len(logged)
		page, err := e.getAPI().ReadPage(ctx, e.storeID, apiwire.Query{
			AfterSeq: new(nextSeq - 1), TrustsSeq: true, Limit: min(len(seqs)-len(logged), 1000), Filter: apiwire.Filter{ClientIDs: clientIDs},
		})
		if err != nil {
			return nil, err
		}
		for _, found := range page.Events {
			if idsBySeq[found.Seq] == found.ID {
				logged = append(logged, found.Event)
			}
		}
		if len(logged) == previousCount || logged[previousCount].Seq != nextSeq {
			return nil, fmt.Errorf("event %q is not at seq %d: %w", idsBySeq[nextSeq], nextSeq, ErrInvalid)
		}
	}
	return logged, nil
}
