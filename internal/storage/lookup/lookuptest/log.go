// Package lookuptest answers lookups from memory, as a model and a fake for tests.
package lookuptest

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// Log is the applied state of a store. The zero value is empty.
type Log struct {
	records  []eventlog.Record
	outcomes map[eventlog.EventKey]eventlog.Outcome
	limits   map[lookup.Source]uint64
}

// ApplyCommit adds commit to l.
func (l *Log) ApplyCommit(commit eventlog.Commit) error {
	records, err := commit.Block.AppendRecords(nil, 0)
	l.records = append(l.records, records...)
	for _, record := range records {
		l.addOutcome(record.Key(), eventlog.Outcome{Seq: record.Seq})
	}
	for _, key := range commit.Tombstones {
		l.addOutcome(key, eventlog.Outcome{
			IsRefused: slices.Contains(commit.Tombstones, eventlog.NewRefusalKey(key)),
			IsFailure: slices.Contains(commit.Tombstones, eventlog.NewFailureKey(key)),
		})
	}
	return err
}

func (l *Log) addOutcome(key eventlog.EventKey, outcome eventlog.Outcome) {
	if l.outcomes == nil {
		l.outcomes, l.limits = map[eventlog.EventKey]eventlog.Outcome{}, map[lookup.Source]uint64{}
	}
	l.outcomes[key] = outcome
	if source, counter, hasCounter := lookup.ParseEventKey(key); hasCounter {
		l.limits[source] = max(l.limits[source], counter+1)
	}
}

// TruncateEvents removes the events after headSeq.
func (l *Log) TruncateEvents(headSeq uint64) {
	for _, record := range l.records[headSeq:] {
		delete(l.outcomes, record.Key())
	}
	l.records = l.records[:headSeq]
}

// RunLookup stores the results in batch.
func (l *Log) RunLookup(batch *lookup.Batch) {
	for index := range batch.Events {
		query := &batch.Events[index]
		source, _, _ := lookup.ParseEventKey(query.Key)
		query.CounterLimit = l.limits[source]
		if query.Outcome, query.IsFound = l.outcomes[query.Key]; query.NeedsRecordHash && query.Outcome.Seq > 0 {
			query.RecordHash = xxh3.Hash128(l.records[query.Outcome.Seq-1].Bytes)
		}
		if key, isAlias := eventlog.ParseAliasKey(query.Key); isAlias && query.IsFound {
			query.Outcome, query.IsFound = l.findCopy(key)
			query.IsAlias = true
		}
	}
	for index := range batch.Conflicts {
		query := &batch.Conflicts[index]
		for seq := query.UntilSeq; seq > query.AfterSeq && query.ConflictSeq == 0; seq-- {
			if query.Covers(seq) && eventlog.Scope(query.Keys).DependsOn(l.records[seq-1].ConflictKeys) {
				query.ConflictSeq = seq
			}
		}
	}
}

// findCopy returns the outcome of key.ID under another client ID, and prefers a confirmation.
func (l *Log) findCopy(key eventlog.EventKey) (found eventlog.Outcome, isFound bool) {
	for other, outcome := range l.outcomes {
		if other.ID == key.ID && other != key && !eventlog.IsAnnotationClientID(other.ClientID) && outcome.Seq >= found.Seq {
			found, isFound = outcome, true
		}
	}
	return found, isFound
}
