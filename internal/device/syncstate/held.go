package syncstate

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// HeldLog has every event that a subscription selects, up to the device's cursor. A copy stays valid.
//
// Its cursors are local: a Seq, and the hash of the held events up to it; see eventlog.AdvanceLocalCursor.
type HeldLog struct {
	// Records must not be modified.
	Records []eventlog.Record
	// start is the masked start of the log, and so names the subscription.
	start  eventlog.Cursor
	hashes []uint64
	// hasRecovered reports that a recovery may have given the same events other sequence numbers.
	hasRecovered bool
}

func newHeldLog(start eventlog.Cursor, records []eventlog.Record) HeldLog {
	log := HeldLog{Records: slices.Clip(records), start: start, hashes: make([]uint64, len(records))}
	for index := range records {
		log.hashes[index] = eventlog.AdvanceLocalCursor(log.GetCursor(index), &records[index]).Hash
	}
	return log
}

func (l *HeldLog) appendRecords(records []eventlog.Record) {
	for _, record := range records {
		l.hashes = append(l.hashes, eventlog.AdvanceLocalCursor(l.GetEnd(), &record).Hash)
		l.Records = append(l.Records, record)
	}
}

// GetCursor returns the position after the first eventCount events.
func (l *HeldLog) GetCursor(eventCount int) eventlog.Cursor {
	if eventCount == 0 {
		return eventlog.NewLocalCursor(0, l.start.Hash)
	}
	return eventlog.Cursor{Seq: l.Records[eventCount-1].Seq, Hash: l.hashes[eventCount-1]}
}

// GetEnd returns the position after the last event.
func (l *HeldLog) GetEnd() eventlog.Cursor { return l.GetCursor(len(l.Records)) }

// FindCursor returns the number of events up to cursor, if that is a position of l.
func (l *HeldLog) FindCursor(cursor eventlog.Cursor) (eventCount int, isFound bool) {
	eventCount = l.CountEvents(cursor.Seq)
	local := l.GetCursor(eventCount)
	if eventlog.IsLocalCursor(cursor) {
		return eventCount, local.Hash == cursor.Hash
	}
	// The hash of a cursor that 0.4.0 has issued covers only the records.
	return eventCount, (local.Seq == cursor.Seq || !l.hasRecovered) && advanceOverRecords(l.start, l.Records[:eventCount]).Hash == cursor.Hash
}

// CountEvents returns the number of events up to seq.
func (l *HeldLog) CountEvents(seq uint64) int { return countRecords(l.Records, seq) }

func countRecords(records []eventlog.Record, seq uint64) int {
	return sort.Search(len(records), func(index int) bool { return records[index].Seq > seq })
}

// appendChangesSince appends the Checkpoint.HeldChanges that lead from previous to l.
func (l *HeldLog) appendChangesSince(changes []eventlog.Record, previous *HeldLog) []eventlog.Record {
	for before, after := previous.Records, l.Records; len(before)+len(after) > 0; {
		switch {
		case len(after) == 0 || (len(before) > 0 && before[0].Seq < after[0].Seq):
			changes, before = append(changes, eventlog.Record{Event: eventlog.Event{Seq: before[0].Seq}}), before[1:]
		case len(before) == 0 || after[0].Seq < before[0].Seq:
			changes, after = append(changes, after[0]), after[1:]
		default:
			before, after = before[1:], after[1:]
		}
	}
	return changes
}

// ApplyTopicChanges gives a State in memory the subscription and the held events of checkpoint.
func (s *State) ApplyTopicChanges(checkpoint *Checkpoint) {
	if checkpoint.HasSwitched {
		s.Subscription = checkpoint.Subscription
	}
	for _, change := range checkpoint.HeldChanges {
		if index := countRecords(s.Held, change.Seq); change.Bytes == nil {
			s.Held = slices.Delete(s.Held, index-1, index)
		} else {
			s.Held = slices.Insert(s.Held, index, change)
		}
	}
}

// checkRepetition fails unless records are exactly the events of l after afterSeq and up to untilSeq.
func (l *HeldLog) checkRepetition(records []eventlog.Record, afterSeq, untilSeq uint64) error {
	isSame := func(a, b eventlog.Record) bool { return a.Seq == b.Seq && bytes.Equal(a.Bytes, b.Bytes) }
	if !slices.EqualFunc(records, l.Records[l.CountEvents(afterSeq):l.CountEvents(untilSeq)], isSame) {
		return fmt.Errorf("the node has other events from seq %d to seq %d: %w", afterSeq+1, untilSeq, eventlog.ErrHistoryMismatch)
	}
	return nil
}
