package node

import (
	"context"
	"slices"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/lookup"
)

func (v *viewSnapshots) FindDrops(ctx context.Context, storeID string, events apiwire.OutcomeRequest) ([]apiwire.Drop, error) {
	return retryAtBarrier(ctx, v.backend, storeID, func(ctx context.Context, barrier storage.EntryID) ([]apiwire.Drop, error) {
		return callFirstReplica(ctx, v, v.findDrops, snapshotCall{StoreID: storeID, Events: events, Barrier: barrier})
	})
}

func (r *replicaReader) findDrops(storeID string, events apiwire.OutcomeRequest) (drops []apiwire.Drop, _ error) {
	clientIDs, err := r.listPossibleAuthors(storeID, events)
	if err != nil {
		return nil, err
	}
	partition, outcomeByID := r.env.Placement.Load().FindPartition(storeID), map[string]eventlog.Outcome{}
	for _, clientID := range clientIDs {
		batch := newOutcomeBatch(clientID, events.IDs)
		if err := r.disk.DB.RunLookup(partition, storeID, &batch); err != nil {
			return nil, r.convertReadError(partition, err)
		}
		for _, query := range batch.Events {
			// A confirmation under one client ID overrides a tombstone under another.
			if query.IsFound && outcomeByID[query.Key.ID].Seq == 0 {
				outcomeByID[query.Key.ID] = query.Outcome
			}
		}
	}
	for _, id := range events.IDs {
		if outcome, isFound := outcomeByID[id]; isFound && outcome.IsDropped() {
			drops = append(drops, apiwire.Drop{ID: id, IsRefused: outcome.IsRefused || outcome.IsFailure})
		}
	}
	return drops, r.checkHead(storeID, 0)
}

func (r *replicaReader) listPossibleAuthors(storeID string, events apiwire.OutcomeRequest) ([]string, error) {
	if events.ClientID != "" {
		return []string{events.ClientID}, nil
	}
	var idPrefixes []string
	for _, id := range events.IDs {
		if source, _, hasCounter := lookup.ParseEventKey(eventlog.EventKey{ID: id}); hasCounter {
			idPrefixes = append(idPrefixes, source.Prefix)
		}
	}
	return r.listAuthors(storeID, 0, slices.Compact(idPrefixes))
}
