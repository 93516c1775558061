package eventstream

import (
	"cmp"
	"encoding/json"
	"iter"
	"slices"
	"strconv"
	"strings"
)

// noCounter is the First of an ID that does not end in a counter.
const noCounter = -1

// idRange holds the IDs Prefix+First to Prefix+(First+Count-1), or only Prefix
// if First is noCounter.
type idRange struct {
	Prefix string `json:"p"`
	First  int64  `json:"f"`
	Count  int64  `json:"n"`
}

// IDList is an ordered list of distinct event IDs. Consecutive IDs of the form
// <prefix>.<counter> take constant space. Use slices.Clone to copy it.
type IDList []idRange

// splitID accepts counters below 2^48, which JavaScript numbers hold exactly.
func splitID(id string) (prefix string, counter int64) {
	start := strings.LastIndexByte(id, '.') + 1
	value, err := strconv.ParseUint(id[start:], 10, 48)
	if err != nil || (id[start] == '0' && len(id) > start+1) {
		return id, noCounter
	}
	return id[:start], int64(value)
}

func newSingleRange(id string) idRange {
	prefix, counter := splitID(id)
	return idRange{prefix, counter, 1}
}

// Append adds id at the end.
func (l *IDList) Append(id string) {
	prefix, counter := splitID(id)
	if len(*l) > 0 {
		last := &(*l)[len(*l)-1]
		if last.First != noCounter && last.First+last.Count == counter && last.Prefix == prefix {
			last.Count++
			return
		}
	}
	// The copy releases the record that id may share memory with.
	*l = append(*l, idRange{strings.Clone(prefix), counter, 1})
}

// Remove deletes id and reports whether it was present.
func (l *IDList) Remove(id string) bool {
	index, counter := l.findRange(id)
	if index < 0 {
		return false
	}
	found := (*l)[index]
	// Outcomes follow the commit order, so this case must not move the other ranges.
	if index == 0 && found.Count == 1 {
		*l = (*l)[1:]
		return true
	}
	parts := []idRange{
		{found.Prefix, found.First, counter - found.First},
		{found.Prefix, counter + 1, found.First + found.Count - counter - 1},
	}
	*l = slices.Replace(*l, index, index+1, slices.DeleteFunc(parts, func(part idRange) bool { return part.Count == 0 })...)
	return true
}

// Contains reports whether l has id.
func (l IDList) Contains(id string) bool {
	index, _ := l.findRange(id)
	return index >= 0
}

// containsRange reports whether one range of l has all IDs of part.
func (l IDList) containsRange(part idRange) bool {
	return slices.ContainsFunc(l, func(candidate idRange) bool {
		return candidate.First <= part.First && part.First+part.Count <= candidate.First+candidate.Count && candidate.Prefix == part.Prefix
	})
}

func (l IDList) findRange(id string) (index int, counter int64) {
	prefix, counter := splitID(id)
	return slices.IndexFunc(l, func(candidate idRange) bool {
		return candidate.First <= counter && counter < candidate.First+candidate.Count && candidate.Prefix == prefix
	}), counter
}

// appendJSON requires that l is not empty.
func (l IDList) appendJSON(text []byte) []byte {
	var quotedPrefix []byte
	separator := byte('[')
	for index, part := range l {
		if index == 0 || part.Prefix != l[index-1].Prefix {
			quotedPrefix, _ = json.Marshal(&l[index].Prefix) // A string always encodes.
		}
		text = append(append(append(text, separator), `{"p":`...), quotedPrefix...)
		text = strconv.AppendInt(append(text, `,"f":`...), part.First, 10)
		text = strconv.AppendInt(append(text, `,"n":`...), part.Count, 10)
		text, separator = append(text, '}'), ','
	}
	return append(text, ']')
}

func (l IDList) countIDs() int {
	idCount := 0
	for _, part := range l {
		idCount += int(part.Count)
	}
	return idCount
}

// truncate keeps the first idCount IDs and returns the others.
func (l *IDList) truncate(idCount int) (removed []string) {
	removed = slices.Collect(l.all())[idCount:]
	remainingCount, index := int64(idCount), 0
	for ; remainingCount > 0; index++ {
		(*l)[index].Count = min((*l)[index].Count, remainingCount)
		remainingCount -= (*l)[index].Count
	}
	*l = (*l)[:index]
	return removed
}

func (l IDList) all() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, part := range l {
			for offset := range part.Count {
				id := part.Prefix
				if part.First != noCounter {
					id += strconv.FormatInt(part.First+offset, 10)
				}
				if !yield(id) {
					return
				}
			}
		}
	}
}

// idSet holds the ranges of an IDList in the order of compareRanges, for a binary search.
type idSet []idRange

func newIDSet(list IDList) idSet {
	set := idSet(slices.Clone(list))
	slices.SortFunc(set, compareRanges)
	return set
}

func compareRanges(a, b idRange) int {
	return cmp.Or(strings.Compare(a.Prefix, b.Prefix), cmp.Compare(a.First, b.First))
}

// containsRange reports whether one range of s has all IDs of part.
func (s idSet) containsRange(part idRange) bool {
	index, _ := slices.BinarySearchFunc(s, part, compareRanges)
	return IDList(s[max(index-1, 0):min(index+1, len(s))]).containsRange(part)
}

func (s idSet) containsID(id string) bool { return s.containsRange(newSingleRange(id)) }
