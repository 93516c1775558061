package tentative

import (
	"bytes"
	"slices"
	"unique"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Equal reports whether every update has the same effect on q as on other. It takes
// constant time if they are copies from Share.
func (q *Queue) Equal(other *Queue) bool {
	return q.Term == other.Term && q.Revision == other.Revision && q.Head == other.Head &&
		areEqual(q.Entries, other.Entries) && areEqual(q.staged.entries, other.staged.entries)
}

func areEqual(a, b []Entry) bool {
	if len(a) > 0 && len(a) == len(b) && &a[0] == &b[0] {
		return true
	}
	return slices.EqualFunc(a, b, func(a, b Entry) bool {
		return a.Ref == b.Ref && (a.Record == b.Record || bytes.Equal(a.Bytes, b.Bytes))
	})
}

// Share returns a copy of q that may be copied further by assignment. Each copy,
// and q, gets arrays of its own when an update is applied to it.
func (q *Queue) Share() Queue {
	q.isShared = true
	return *q
}

// newQueuedRecord interns the client ID for a shared queue. That spares each of its devices a
// cache miss for each entry, when it looks for its own.
func newQueuedRecord(record eventlog.Record, isShared bool) *eventlog.Record {
	if isShared {
		record.ClientID = unique.Make(record.ClientID).Value()
	}
	return &record
}

func (q *Queue) unshare() {
	if q.isShared {
		q.Entries, q.staged.entries, q.isShared = cloneWithRoom(q.Entries), cloneWithRoom(q.staged.entries), false
	}
}

// cloneWithRoom leaves room for the entries of a typical update.
func cloneWithRoom(entries []Entry) []Entry {
	return append(make([]Entry, 0, len(entries)+len(entries)/8), entries...)
}
