package tentative

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// stagedList holds the records that wait outside the queue, by ascending staged ref.
type stagedList struct {
	entries []Entry
	// hasGaps reports entries that were taken, whose Record is nil until compact.
	hasGaps bool
}

func (l *stagedList) add(ref uint64, record *eventlog.Record) error {
	if count := len(l.entries); count > 0 && ref <= l.entries[count-1].Ref {
		return fmt.Errorf("staged ref %d follows %d, expected a higher one: %w", ref, l.entries[count-1].Ref, eventlog.ErrInvalid)
	}
	l.entries = append(l.entries, Entry{ref, record})
	return nil
}

func (l *stagedList) take(ref uint64) (*eventlog.Record, error) {
	index, isFound := slices.BinarySearchFunc(l.entries, ref, func(entry Entry, ref uint64) int { return cmp.Compare(entry.Ref, ref) })
	if !isFound || l.entries[index].Record == nil {
		return nil, fmt.Errorf("ref %d is not staged: %w", ref, eventlog.ErrInvalid)
	}
	record := l.entries[index].Record
	l.entries[index].Record, l.hasGaps = nil, true
	return record, nil
}

func (l *stagedList) compact() {
	if l.hasGaps {
		l.entries, l.hasGaps = slices.DeleteFunc(l.entries, func(entry Entry) bool { return entry.Record == nil }), false
	}
}
