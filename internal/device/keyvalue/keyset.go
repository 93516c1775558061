package keyvalue

import (
	"iter"
	"sort"
	"strings"

	"github.com/tidwall/btree"
)

// Range selects the first Limit keys from Start up to and excluding End or, with IsReverse, the last ones.
type Range struct {
	Start, End string
	// HasEnd is false if no key is too large.
	HasEnd    bool
	IsReverse bool
	Limit     int
}

// RaiseStart excludes the keys that are less than start.
func (r *Range) RaiseStart(start string) { r.Start = max(r.Start, start) }

// LowerEnd excludes the keys from end on.
func (r *Range) LowerEnd(end string) {
	if !r.HasEnd || end < r.End {
		r.End, r.HasEnd = end, true
	}
}

// KeySet is an ordered set with ranks. A nil KeySet ignores changes, so its owner can build it at the first search.
type KeySet struct{ tree btree.Set[string] }

// NewKeySet returns the set of keys.
func NewKeySet(keys iter.Seq[string]) *KeySet {
	set := new(KeySet)
	for key := range keys {
		set.Add(key)
	}
	return set
}

// Add adds key unless s has it.
func (s *KeySet) Add(key string) {
	if s != nil {
		// A key may share its memory with a value or a block of events.
		s.tree.Insert(strings.Clone(key))
	}
}

// Delete removes key if s has it.
func (s *KeySet) Delete(key string) {
	if s != nil {
		s.tree.Delete(key)
	}
}

// AppendKeys appends the keys that r selects, in its direction.
func (s *KeySet) AppendKeys(keys []string, r Range) []string {
	startLength := len(keys)
	visit := func(key string) bool {
		if r.HasEnd && key >= r.End {
			// Descend includes its pivot.
			return r.IsReverse
		}
		if key < r.Start || len(keys)-startLength == r.Limit {
			return false
		}
		keys = append(keys, key)
		return true
	}
	switch {
	case !r.IsReverse:
		s.tree.Ascend(r.Start, visit)
	case r.HasEnd:
		s.tree.Descend(r.End, visit)
	default:
		s.tree.Reverse(visit)
	}
	return keys
}

// CountKeys returns the number of keys in r, whatever its Limit.
func (s *KeySet) CountKeys(r Range) int {
	if !r.HasEnd {
		return s.tree.Len() - s.countKeysBefore(r.Start)
	}
	return max(s.countKeysBefore(r.End)-s.countKeysBefore(r.Start), 0)
}

func (s *KeySet) countKeysBefore(bound string) int {
	return sort.Search(s.tree.Len(), func(index int) bool {
		key, _ := s.tree.GetAt(index)
		return key >= bound
	})
}
