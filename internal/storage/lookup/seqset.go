package lookup

import (
	"slices"
	"sort"
)

// SeqSet is a set of sequence numbers, as ascending ranges with gaps between them.
type SeqSet []seqRange

type seqRange struct{ firstSeq, lastSeq uint64 }

// findRange returns the index of the first range that ends at or after seq.
func (s SeqSet) findRange(seq uint64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].lastSeq >= seq })
}

// Add inserts seq, which must be positive.
func (s *SeqSet) Add(seq uint64) {
	ranges, index := *s, s.findRange(seq-1)
	if index == len(ranges) || ranges[index].firstSeq > seq+1 {
		*s = slices.Insert(ranges, index, seqRange{seq, seq})
		return
	}
	extended := &ranges[index]
	extended.firstSeq, extended.lastSeq = min(extended.firstSeq, seq), max(extended.lastSeq, seq)
	if next := index + 1; next < len(ranges) && ranges[next].firstSeq == seq+1 {
		extended.lastSeq = ranges[next].lastSeq
		*s = slices.Delete(ranges, next, next+1)
	}
}

// Contains reports whether seq is in s.
func (s SeqSet) Contains(seq uint64) bool { return s.FindAbsent(seq) != seq }

// FindAbsent returns the greatest number up to seq that is not in s.
func (s SeqSet) FindAbsent(seq uint64) uint64 {
	if index := s.findRange(seq); index < len(s) && s[index].firstSeq <= seq {
		return s[index].firstSeq - 1
	}
	return seq
}

// SliceAfter returns the ranges of s that end after seq.
func (s SeqSet) SliceAfter(seq uint64) SeqSet { return s[s.findRange(seq+1):] }
