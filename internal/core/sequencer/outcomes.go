package sequencer

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// counterLimit is above every counter of a source that has a confirmed outcome or is removed. It
// exists from the start of its lookup, so that it misses no confirmation.
type counterLimit struct {
	limit   uint64
	isKnown bool
}

// outcomeTable finds the outcomes of the events in the current lookup.
type outcomeTable struct {
	queryIndexes map[eventlog.EventKey]int
	// confirmed holds the outcomes that were confirmed after the lookup began, which it may lack.
	confirmed map[eventlog.EventKey]*lookup.EventQuery
}

// needsLookup is false for the next counter of a source that has pushed before.
func (x *logIndex) needsLookup(key eventlog.EventKey) bool {
	source, counter, hasCounter := lookup.ParseEventKey(key)
	known := x.history.sources[source]
	return !hasCounter || known == nil || !known.isKnown || counter < known.limit
}

func (x *logIndex) addEventQuery(key eventlog.EventKey, needsRecordHash bool) {
	l := &x.lookups
	if index, isRepeated := l.queryIndexes[key]; isRepeated {
		l.batch.Events[index].NeedsRecordHash = true
		return
	}
	l.queryIndexes[key] = len(l.batch.Events)
	l.batch.Events = append(l.batch.Events, lookup.EventQuery{Key: key, NeedsRecordHash: needsRecordHash})
	if source, _, hasCounter := lookup.ParseEventKey(key); hasCounter && x.history.sources[source] == nil {
		account := &x.config.Counters.keys
		account.addSource(&x.history.keyIndex, source)
		account.enforceLimit(x.config.MaxKeyIndexSize)
	}
}

func (x *logIndex) recordCounterLimits() {
	for index := range x.lookups.batch.Events {
		query := &x.lookups.batch.Events[index]
		source, _, hasCounter := lookup.ParseEventKey(query.Key)
		if known := x.history.sources[source]; hasCounter && known != nil {
			known.limit, known.isKnown = max(known.limit, query.CounterLimit), true
		}
	}
}

func (x *logIndex) raiseCounterLimit(key eventlog.EventKey) {
	source, counter, hasCounter := lookup.ParseEventKey(key)
	if known := x.history.sources[source]; hasCounter && known != nil {
		known.limit = max(known.limit, counter+1)
	}
}

// confirmOutcome moves the outcome of key from the proposed to the applied state. record is nil for an import.
func (x *logIndex) confirmOutcome(key eventlog.EventKey, record []byte) {
	x.raiseCounterLimit(key)
	if removed, isRemoval := eventlog.ParseRemovalKey(key); isRemoval {
		x.raiseCounterLimit(removed)
	}
	l := &x.lookups
	if _, isQueried := l.queryIndexes[key]; isQueried && !planted.IsActive(planted.TrustStaleLookup) {
		if l.confirmed == nil {
			l.confirmed = map[eventlog.EventKey]*lookup.EventQuery{}
		}
		l.confirmed[key] = &lookup.EventQuery{IsFound: true, Outcome: x.log.proposed[key], RecordHash: xxh3.Hash128(record)}
	}
	delete(x.log.proposed, key)
}

// findResult returns nil for an event that needed no lookup.
func (l *lookupState) findResult(key eventlog.EventKey) *lookup.EventQuery {
	index, isQueried := l.queryIndexes[key]
	if !isQueried || !l.isComplete {
		return nil
	}
	if confirmed := l.confirmed[key]; confirmed != nil {
		return confirmed
	}
	return &l.batch.Events[index]
}

// findOutcome is valid only for the events of the push or the append that is being executed.
func (x *logIndex) findOutcome(key eventlog.EventKey) (_ eventlog.Outcome, isFound bool, _ error) {
	if outcome, isProposed := x.log.proposed[key]; isProposed {
		return outcome, true, nil
	}
	result := x.lookups.findResult(key)
	if result == nil || planted.IsActive(planted.NoDeduplicationAfterFailover) && x.log.term > 2 {
		return eventlog.Outcome{}, false, nil
	}
	return result.Outcome, result.IsFound, cmp.Or(x.lookups.err, result.Err)
}

// isRemoved reports whether a restore has left out the event of pushed, under either of its client IDs. It is valid where findOutcome is.
func (x *logIndex) isRemoved(pushed *item) bool {
	hasRemoval := func(key eventlog.EventKey) bool {
		result := x.lookups.findResult(key)
		return result != nil && result.IsRemoved
	}
	formerKey, hasFormerKey := pushed.getFormerKey()
	return hasRemoval(pushed.record.Key()) || hasFormerKey && hasRemoval(formerKey)
}

// isExactDuplicate reports whether the log has the bytes of record. It is valid where findOutcome is.
func (x *logIndex) isExactDuplicate(record *eventlog.Record) bool {
	key := record.Key()
	outcome, isProposed := x.log.proposed[key]
	if !isProposed {
		result := x.lookups.findResult(key)
		return result != nil && !result.Outcome.IsDropped() && result.RecordHash == xxh3.Hash128(record.Bytes)
	}
	for _, proposal := range x.log.batches {
		if block := &proposal.commit.Block; outcome.Seq > block.Start.Seq && outcome.Seq <= block.End.Seq && len(proposal.items) > 0 {
			// Tombstones have no seq, so they move the event to a later index.
			for _, proposed := range proposal.items[outcome.Seq-block.Start.Seq-1:] {
				if proposed.record.Key() == key {
					return string(proposed.record.Bytes) == string(record.Bytes)
				}
			}
		}
	}
	return false
}
