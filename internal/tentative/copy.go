package tentative

import (
	"bytes"
	"slices"
)

// Equal reports whether every update has the same effect on q as on other.
func (q *Queue) Equal(other *Queue) bool {
	return q.Term == other.Term && q.Revision == other.Revision && q.Head == other.Head &&
		slices.EqualFunc(q.Entries, other.Entries, func(a, b Entry) bool {
			return a.Ref == b.Ref && (a.Record == b.Record || bytes.Equal(a.Bytes, b.Bytes))
		})
}

// CopyFrom makes q equal to source. They share only the records, which are immutable.
func (q *Queue) CopyFrom(source *Queue) {
	entries := q.Entries
	*q = *source
	clear(entries[min(len(entries), len(source.Entries)):])
	q.Entries = append(entries[:0], source.Entries...)
}
