package replication

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/storage"
)

// entryOverhead approximates the memory of an entry without its data.
const entryOverhead = 128

// retentionMarkCount is the number of steps in which the retained log is measured and truncated.
const retentionMarkCount = 16

// raftLog implements raft.Storage without I/O. It knows the term of every entry
// on disk but holds only a suffix of the entries, which includes all that are
// not applied. It is updated when a write is issued; Raft learns separately
// when the write is durable.
type raftLog struct {
	truncated storage.EntryID
	last      storage.EntryID
	// termStarts holds the first entry of each term after truncated.
	termStarts []storage.EntryID
	// cache ends at last.
	cache     []*raftpb.Entry
	cacheSize int

	// missingIndex, if not 0, is an evicted entry that Raft asked for.
	missingIndex uint64
	// fetched holds evicted entries for the moment in which Raft sends them.
	fetched []*raftpb.Entry

	// retentionMarks holds indexes that divide the evicted entries into runs of equal size.
	retentionMarks []uint64
	unmarkedSize   int

	hardState *raftpb.HardState
	confState *raftpb.ConfState
}

func getEntrySize(entry *raftpb.Entry) int { return len(entry.GetData()) + entryOverhead }

func (l *raftLog) getFirstCachedIndex() uint64 { return l.last.Index + 1 - uint64(len(l.cache)) }

// listEntriesAfter returns the cached entries after index.
func (l *raftLog) listEntriesAfter(index uint64) []*raftpb.Entry {
	first := l.getFirstCachedIndex()
	return l.cache[min(max(index+1, first)-first, uint64(len(l.cache))):]
}

// findTerm returns the term of the entry at index, or 0 if it is truncated or beyond the end.
func (l *raftLog) findTerm(index uint64) uint64 {
	if index < l.truncated.Index || index > l.last.Index {
		return 0
	}
	count := sort.Search(len(l.termStarts), func(i int) bool { return l.termStarts[i].Index > index })
	if count == 0 {
		return l.truncated.Term
	}
	return l.termStarts[count-1].Term
}

// appendEntries replaces the log from the index of the first of entries.
func (l *raftLog) appendEntries(entries []*raftpb.Entry) {
	if first := entries[0].GetIndex(); first <= l.last.Index {
		replaced := l.listEntriesAfter(first - 1)
		for _, entry := range replaced {
			l.cacheSize -= getEntrySize(entry)
		}
		// Clipped, because Raft may still refer to the replaced entries.
		l.cache = slices.Clip(l.cache[:len(l.cache)-len(replaced)])
		l.last = storage.EntryID{Index: first - 1, Term: l.findTerm(first - 1)}
		l.termStarts = slices.DeleteFunc(l.termStarts, func(start storage.EntryID) bool { return start.Index >= first })
	}
	for _, entry := range entries {
		if entry.GetTerm() != l.last.Term {
			l.termStarts = append(l.termStarts, getEntryID(entry))
		}
		l.last = getEntryID(entry)
		l.cacheSize += getEntrySize(entry)
	}
	l.cache = append(l.cache, entries...)
}

// evictEntries drops the entries up to index from memory.
func (l *raftLog) evictEntries(index uint64, retainedLogSize int) {
	kept := l.listEntriesAfter(index)
	if len(kept) == len(l.cache) {
		return
	}
	for _, entry := range l.cache[:len(l.cache)-len(kept)] {
		l.cacheSize -= getEntrySize(entry)
		if l.unmarkedSize += getEntrySize(entry); l.unmarkedSize >= retainedLogSize/retentionMarkCount {
			l.retentionMarks = append(l.retentionMarks, entry.GetIndex())
			l.unmarkedSize = 0
		}
	}
	// Copied, so that the old array does not keep the evicted entries alive.
	l.cache = append([]*raftpb.Entry(nil), kept...)
}

// findRetentionLimit returns the index up to which the log must be truncated to
// keep at most markCount runs of evicted entries.
func (l *raftLog) findRetentionLimit(markCount int) uint64 {
	if len(l.retentionMarks) <= markCount {
		return 0
	}
	return l.retentionMarks[len(l.retentionMarks)-markCount-1]
}

// truncateEntries forgets the entries up to index, which are already evicted.
func (l *raftLog) truncateEntries(index uint64) {
	l.truncated = storage.EntryID{Index: index, Term: l.findTerm(index)}
	l.termStarts = slices.DeleteFunc(l.termStarts, func(start storage.EntryID) bool { return start.Index <= index })
	l.retentionMarks = slices.DeleteFunc(l.retentionMarks, func(mark uint64) bool { return mark <= index })
}

// InitialState implements raft.Storage.
func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.hardState, l.confState, nil
}

// Entries implements raft.Storage. The interface has no asynchronous read, so a
// cache miss is reported as a compaction, and Snapshot then declines. The Host
// reads the entries in the background and makes Raft try again.
func (l *raftLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= l.truncated.Index {
		return nil, raft.ErrCompacted
	}
	entries := l.cache
	if low < l.getFirstCachedIndex() {
		entries = l.fetched
		if len(entries) == 0 || low < entries[0].GetIndex() || low > entries[len(entries)-1].GetIndex() {
			l.missingIndex = low
			return nil, raft.ErrCompacted
		}
	}
	if len(entries) == 0 || low > l.last.Index {
		return nil, raft.ErrUnavailable
	}
	entries = entries[low-entries[0].GetIndex():]
	count, size := 0, uint64(0)
	for count < len(entries) && uint64(count) < high-low {
		if size += uint64(getEntrySize(entries[count])); count > 0 && size > maxSize {
			break
		}
		count++
	}
	return entries[:count:count], nil
}

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.truncated.Index:
		return 0, raft.ErrCompacted
	case index > l.last.Index:
		return 0, raft.ErrUnavailable
	}
	return l.findTerm(index), nil
}

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.last.Index, nil }

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.truncated.Index + 1, nil }

// Snapshot implements raft.Storage. The result only starts a transfer, which
// then reads the applied state of that moment.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) {
	if l.missingIndex != 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return buildSnapshot(l.truncated, l.confState), nil
}

func buildSnapshot(entry storage.EntryID, state *raftpb.ConfState) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &entry.Index, Term: &entry.Term, ConfState: state}}
}
