// Package tentative maintains a subscriber's copy of a store's rebase queue from
// the leader's updates. It does no I/O and is not safe for concurrent use.
package tentative

import (
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// Entry is one immutable version of a queued event, or a tombstone.
type Entry struct {
	Ref uint64
	*eventlog.Record
}

// Queue is the copy. The zero value needs an update with ResetTerm first.
type Queue struct {
	// Term is 0 until the first reset.
	Term     uint64
	Revision uint64
	// Head is the confirmed position that Entries follow.
	Head    eventlog.Cursor
	Entries []Entry
	staged  stagedList
	// isShared means that the arrays belong to several queues; see Share.
	isShared bool
}

// EstimateSize returns the memory of the queued and staged events, in bytes.
func (q *Queue) EstimateSize() (size int) {
	const entryOverhead = 176
	for _, entries := range [...][]Entry{q.Entries, q.staged.entries} {
		for _, entry := range entries {
			size += entryOverhead + len(entry.Bytes)
		}
	}
	return size
}

// Apply applies update and appends the events that it confirms to confirmed. A
// reset confirms none and moves Head to its own. After an error, the queue needs a reset.
func (q *Queue) Apply(update *wire.Update, confirmed []eventlog.Record) ([]eventlog.Record, error) {
	isShared := q.isShared
	if term := update.GetResetTerm(); term != 0 {
		*q = Queue{Term: term, Head: update.Head()}
	}
	if q.Term == 0 {
		return confirmed, fmt.Errorf("update precedes the first reset: %w", eventlog.ErrInvalid)
	}
	q.unshare()
	previousCount := len(confirmed)
	confirmed = slices.Grow(confirmed, min(countQueuedConfirmations(update), len(q.Entries)))
	var err error
	for _, change := range update.GetChanges() {
		if confirmed, err = q.applyChange(change, confirmed, isShared); err != nil {
			*q = Queue{}
			return confirmed[:previousCount], fmt.Errorf("apply %v of ref %d: %w", change.GetKind(), change.GetRef(), err)
		}
	}
	if head := q.Head; head != update.Head() {
		*q = Queue{}
		return confirmed[:previousCount], fmt.Errorf("update leads to seq %d and hash %016x, expected %d and %016x: %w",
			head.Seq, head.Hash, update.GetHeadSeq(), update.GetHeadHash(), eventlog.ErrCorrupt)
	}
	q.staged.compact()
	q.Revision = update.GetRevision()
	return confirmed, nil
}

func countQueuedConfirmations(update *wire.Update) (count int) {
	for _, change := range update.GetChanges() {
		if change.GetKind() == wire.ChangeKind_CHANGE_KIND_CONFIRM_QUEUED {
			count += int(change.GetCount())
		}
	}
	return count
}

func (q *Queue) applyChange(change *wire.Change, confirmed []eventlog.Record, isShared bool) ([]eventlog.Record, error) {
	reader := eventlog.NewReader(change.GetRecords())
	switch kind := change.GetKind(); kind {
	case wire.ChangeKind_CHANGE_KIND_CONFIRM_RECORDS:
		seq := q.Head.Seq
		for reader.Next() {
			seq++
			reader.Record.Seq = seq
			confirmed = append(confirmed, reader.Record)
		}
		q.Head = q.Head.Advance(change.GetRecords(), int(seq-q.Head.Seq))
	case wire.ChangeKind_CHANGE_KIND_ENQUEUE:
		for ref := change.GetRef(); reader.Next(); ref++ {
			q.Entries = append(q.Entries, Entry{ref, newQueuedRecord(reader.Record, isShared)})
		}
	case wire.ChangeKind_CHANGE_KIND_REPLACE:
		index := q.findIndex(change.GetReplacedRef())
		if index < 0 || !reader.Next() {
			return confirmed, fmt.Errorf("replaced_ref %d or the record is missing: %w", change.GetReplacedRef(), eventlog.ErrInvalid)
		}
		q.Entries[index] = Entry{change.GetRef(), newQueuedRecord(reader.Record, isShared)}
	case wire.ChangeKind_CHANGE_KIND_CONFIRM_QUEUED, wire.ChangeKind_CHANGE_KIND_REMOVE:
		for ref, endRef := change.GetRef(), change.GetRef()+uint64(change.GetCount()); ref != endRef; {
			start := q.findIndex(ref)
			if start < 0 {
				return confirmed, fmt.Errorf("ref %d is not queued: %w", ref, eventlog.ErrInvalid)
			}
			end := start
			for ; end < len(q.Entries) && ref != endRef && q.Entries[end].Ref == ref; end, ref = end+1, ref+1 {
				if record := q.Entries[end].Record; kind == wire.ChangeKind_CHANGE_KIND_CONFIRM_QUEUED && !record.IsTombstone() {
					q.Head = q.Head.Advance(record.Bytes, 1)
					confirmed = append(confirmed, *record)
					confirmed[len(confirmed)-1].Seq = q.Head.Seq
				}
			}
			q.removeEntries(start, end)
		}
	case wire.ChangeKind_CHANGE_KIND_STAGE:
		for ref := change.GetRef(); reader.Next(); ref++ {
			if err := q.staged.add(ref, newQueuedRecord(reader.Record, isShared)); err != nil {
				return confirmed, err
			}
		}
	case wire.ChangeKind_CHANGE_KIND_STAGE_QUEUED:
		for offset := range uint64(change.GetCount()) {
			index := q.findIndex(change.GetReplacedRef() + offset)
			if index < 0 {
				return confirmed, fmt.Errorf("ref %d is not queued: %w", change.GetReplacedRef()+offset, eventlog.ErrInvalid)
			}
			if err := q.staged.add(change.GetRef()+offset, q.Entries[index].Record); err != nil {
				return confirmed, err
			}
			q.removeEntries(index, index+1)
		}
	case wire.ChangeKind_CHANGE_KIND_ENQUEUE_STAGED:
		for offset := range uint64(change.GetCount()) {
			record, err := q.staged.take(change.GetReplacedRef() + offset)
			if err != nil {
				return confirmed, err
			}
			q.Entries = append(q.Entries, Entry{change.GetRef() + offset, record})
		}
	case wire.ChangeKind_CHANGE_KIND_REMOVE_STAGED:
		for offset := range uint64(change.GetCount()) {
			if _, err := q.staged.take(change.GetRef() + offset); err != nil {
				return confirmed, err
			}
		}
	default:
		return confirmed, fmt.Errorf("unknown change kind: %w", eventlog.ErrInvalid)
	}
	return confirmed, reader.Err()
}

func (q *Queue) findIndex(ref uint64) int {
	return slices.IndexFunc(q.Entries, func(entry Entry) bool { return entry.Ref == ref })
}

// removeEntries shifts whichever side of the range is shorter.
func (q *Queue) removeEntries(start, end int) {
	if start > len(q.Entries)-end {
		q.Entries = slices.Delete(q.Entries, start, end)
		return
	}
	copy(q.Entries[end-start:], q.Entries[:start])
	clear(q.Entries[:end-start])
	q.Entries = q.Entries[end-start:]
}

// Snapshot returns the reset that gives a new subscriber this state.
func (q *Queue) Snapshot() *wire.Update {
	var changes ChangeList
	changes.Reserve(sumRecordSizes(q.Entries) + sumRecordSizes(q.staged.entries))
	for _, entry := range q.Entries {
		changes.AddEnqueue(entry.Ref, entry.Bytes)
	}
	for _, entry := range q.staged.entries {
		changes.AddStage(entry.Ref, entry.Bytes)
	}
	return &wire.Update{ResetTerm: q.Term, Changes: changes.Take(), HeadSeq: q.Head.Seq, HeadHash: q.Head.Hash, Revision: q.Revision}
}

func sumRecordSizes(entries []Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.Bytes)
	}
	return size
}
