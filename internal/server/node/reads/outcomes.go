package reads

import (
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/lookup"
)

func (r *LocalReader) FindDrops(storeID string, events apiwire.OutcomeRequest) (drops []apiwire.Drop, _ error) {
	clientIDs, err := r.listPossibleAuthors(storeID, events)
	if err != nil {
		return nil, err
	}
	partition, outcomeByID := r.env.Placement.Load().FindPartition(storeID), map[string]eventlog.Outcome{}
	for _, clientID := range clientIDs {
		batch := newOutcomeBatch(clientID, events.IDs)
		if err := r.disk.DB.RunLookup(partition, storeID, &batch); err != nil {
			return nil, r.ConvertReadError(partition, err)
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
	return drops, r.CheckHead(storeID, 0)
}

func (r *LocalReader) listPossibleAuthors(storeID string, events apiwire.OutcomeRequest) ([]string, error) {
	if events.ClientID != "" {
		return []string{events.ClientID}, nil
	}
	var idPrefixes []string
	for _, id := range events.IDs {
		if source, _, hasCounter := lookup.ParseEventKey(eventlog.EventKey{ID: id}); hasCounter {
			idPrefixes = append(idPrefixes, source.Prefix)
		}
	}
	return r.ListAuthors(storeID, 0, slices.Compact(idPrefixes))
}

// CheckHead fails unless this node's replica serves a store up to minSeq. It may have missed a revival, so it reports no deletion.
func (r *LocalReader) CheckHead(storeID string, minSeq uint64) error {
	head, err := r.ReadStore(storeID)
	if err == nil && head.IsHidden() {
		err = fmt.Errorf("the replica of store %q is deleted, or not fully restored", storeID)
	} else if err == nil && head.Seq < minSeq {
		err = fmt.Errorf("the replica is at seq %d, before seq %d", head.Seq, minSeq)
	}
	return err
}

func (r *LocalReader) ListAuthors(storeID string, minSeq uint64, idPrefixes []string) ([]string, error) {
	if err := r.CheckHead(storeID, minSeq); err != nil {
		return nil, err
	}
	partition := r.env.Placement.Load().FindPartition(storeID)
	clientIDs, err := r.disk.DB.ListAuthors(partition, storeID, idPrefixes...)
	if err != nil {
		return nil, r.ConvertReadError(partition, err)
	}
	// A replica that was removed during the lookup has found nothing.
	return clientIDs, r.CheckHead(storeID, minSeq)
}

func newOutcomeBatch(clientID string, ids []string) (batch lookup.Batch) {
	for _, id := range ids {
		batch.Events = append(batch.Events, lookup.EventQuery{Key: eventlog.EventKey{ClientID: clientID, ID: id}})
	}
	return batch
}

func (r *LocalReader) FindOutcomes(log eventlog.LogID, maxSeq uint64, events apiwire.OutcomeRequest) (outcomes []apiwire.LoggedEvent, err error) {
	if err := r.CheckHead(log.StoreID, maxSeq); err != nil {
		return nil, err
	}
	batch := newOutcomeBatch(events.ClientID, events.IDs)
	if _, err := readLog(r, log, func(partition uint64) (any, error) { return nil, r.disk.DB.RunLookup(partition, log.StoreID, &batch) }); err != nil {
		return nil, err
	}
	for _, query := range batch.Events {
		if seq := query.Outcome.Seq; seq > 0 && seq <= maxSeq {
			outcomes = append(outcomes, apiwire.LoggedEvent{ID: query.Key.ID, Seq: seq})
		}
	}
	// A replica that was removed during the lookup has found nothing.
	return outcomes, r.CheckHead(log.StoreID, maxSeq)
}

func (r *LocalReader) CountClientEvents(log eventlog.LogID, maxSeq uint64, clientIDs []string) (events eventlog.EventRange, _ error) {
	if err := r.CheckHead(log.StoreID, maxSeq); err != nil {
		return events, err
	}
	for _, clientID := range slices.Compact(slices.Sorted(slices.Values(clientIDs))) {
		found, err := readLog(r, log, func(partition uint64) (eventlog.EventRange, error) {
			return r.disk.DB.CountClientEvents(partition, log.StoreID, clientID, maxSeq)
		})
		if err != nil {
			return events, err
		}
		events = events.Merge(found)
	}
	// A replica that was removed during the lookup has found nothing.
	return events, r.CheckHead(log.StoreID, maxSeq)
}
