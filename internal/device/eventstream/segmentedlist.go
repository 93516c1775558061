package eventstream

import (
	"encoding/json"
	"slices"
)

// maxSegmentRangeCount bounds the ranges that a message searches and packs. Each segment adds about 70 bytes to a token.
const maxSegmentRangeCount = 2048

// segmentedList is an IDList in which a search or a change involves only one segment.
// A filter or a recovery can make a range of each pending event.
type segmentedList struct {
	// segments has no empty element.
	segments []idSegment
	idCount  int
}

type idSegment struct {
	ranges IDList
	// bounds has, for each prefix, one range that covers its IDs in ranges.
	bounds IDList
	// packedJSON caches the elements of the JSON array of ranges.pack(), or is nil.
	packedJSON []byte
}

func newSegmentedList(ranges IDList) segmentedList {
	list := segmentedList{idCount: ranges.countIDs()}
	for chunk := range slices.Chunk(ranges, maxSegmentRangeCount) {
		segment := idSegment{ranges: chunk}
		for _, part := range chunk {
			segment.extendBounds(part)
		}
		list.segments = append(list.segments, segment)
	}
	return list
}

func (s *idSegment) extendBounds(part idRange) {
	for index, bound := range s.bounds {
		if bound.Prefix == part.Prefix {
			first := min(bound.First, part.First)
			s.bounds[index] = idRange{bound.Prefix, first, max(bound.First+bound.Count, part.First+part.Count) - first}
			return
		}
	}
	s.bounds = append(s.bounds, part)
}

func (l *segmentedList) appendID(id string) {
	if l.idCount == 0 || len(l.segments[len(l.segments)-1].ranges) >= maxSegmentRangeCount {
		l.segments = append(l.segments, idSegment{})
	}
	last := &l.segments[len(l.segments)-1]
	last.ranges.Append(id)
	last.extendBounds(last.ranges[len(last.ranges)-1])
	last.packedJSON = nil
	l.idCount++
}

func (l *segmentedList) removeID(id string) {
	index := l.findSegment(id)
	if index < 0 {
		return
	}
	segment := &l.segments[index]
	segment.ranges.Remove(id)
	segment.packedJSON = nil
	l.idCount--
	if len(segment.ranges) == 0 {
		l.segments = slices.Delete(l.segments, index, index+1)
	}
}

func (l *segmentedList) containsID(id string) bool { return l.idCount > 0 && l.findSegment(id) >= 0 }

func (l *segmentedList) findSegment(id string) int {
	part := newSingleRange(id)
	return slices.IndexFunc(l.segments, func(segment idSegment) bool {
		return segment.bounds.containsRange(part) && segment.ranges.containsRange(part)
	})
}

// listRanges returns a copy.
func (l *segmentedList) listRanges() (ranges IDList) {
	for _, segment := range l.segments {
		ranges = append(ranges, segment.ranges...)
	}
	return ranges
}

func (l *segmentedList) countRanges() (rangeCount int) {
	for _, segment := range l.segments {
		rangeCount += len(segment.ranges)
	}
	return rangeCount
}

// truncate keeps the first idCount IDs and returns the others.
func (l *segmentedList) truncate(idCount int) (removed []string) {
	ranges := l.listRanges()
	removed = ranges.truncate(idCount)
	*l = newSegmentedList(ranges)
	return removed
}

// appendPackedJSON appends a JSON array of packedRanges. It requires that l is not empty.
func (l *segmentedList) appendPackedJSON(text []byte) []byte {
	separator := byte('[')
	for index := range l.segments {
		segment := &l.segments[index]
		if segment.packedJSON == nil {
			encoded, _ := json.Marshal(segment.ranges.pack()) // Its fields cannot fail.
			segment.packedJSON = encoded[1 : len(encoded)-1]
		}
		text, separator = append(append(text, separator), segment.packedJSON...), ','
	}
	return append(text, ']')
}
