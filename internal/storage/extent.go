package storage

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"github.com/wistera/lineal/internal/storage/kv"
)

// A snapshot omits the sealed blocks that its receiver has. They stay under the keys of the generation that
// wrote them, as extents, and tableExtent lists those of each store. The current generation has the later segments.

// extent holds the sealed blocks with the events startSeq+1 to endSeq.
type extent struct {
	storeID          string
	space            space
	startSeq, endSeq uint64
}

// buildRange returns the keys of the extent's segments, as if they were in the generation of target.
func (e extent) buildRange(target space) kv.Range {
	return kv.Range{Start: target.buildSegmentKey(e.storeID, e.startSeq+1), End: target.buildSegmentKey(e.storeID, e.endSeq+1)}
}

func encodeExtents(extents []extent) (value []byte) {
	for _, current := range extents {
		value = appendUints(value, uint64(current.space.generation), current.endSeq)
	}
	return value
}

func appendDecodedExtents(extents []extent, group uint64, storeID string, value []byte) ([]extent, error) {
	decoder := decoder{data: value}
	for startSeq := uint64(0); len(decoder.data) > 0; startSeq = extents[len(extents)-1].endSeq {
		extents = append(extents, extent{storeID, space{group, uint32(decoder.readUint())}, startSeq, decoder.readUint()})
	}
	return extents, decoder.finish("extents")
}

// readExtents returns the extents of a store in ascending order.
func (r stateReader) readExtents(storeID string) ([]extent, error) {
	if r.space.generation == 0 {
		return nil, nil
	}
	value, err := readValue(r, r.space.buildKey(tableExtent, storeID))
	if err != nil {
		return nil, err
	}
	return appendDecodedExtents(nil, r.space.group, storeID, value)
}

// readAllExtents returns the extents of all stores in ascending order.
func (r stateReader) readAllExtents() (extents []extent, err error) {
	prefix := r.space.buildKey(tableExtent)
	err = scanValues(r, prefix, prefixEnd(prefix), func(key, value []byte) (bool, error) {
		names, err := parseNames(key, 1)
		if err == nil {
			extents, err = appendDecodedExtents(extents, r.space.group, names[0], value)
		}
		return true, err
	})
	return extents, err
}

// listDeadRanges returns the keys of the generations before current that are in none of extents.
func listDeadRanges(current space, extents []extent) (dead []kv.Range) {
	kept := make([]kv.Range, len(extents))
	for index, live := range extents {
		kept[index] = live.buildRange(live.space)
	}
	slices.SortFunc(kept, func(a, b kv.Range) int { return bytes.Compare(a.Start, b.Start) })
	start := groupPrefix(spaceState, current.group)
	for _, live := range append(kept, kv.Range{Start: current.buildPrefix(0)}) {
		dead, start = append(dead, kv.Range{Start: start, End: live.Start}), live.End
	}
	return dead
}

// extentReader scans a state machine as if its extents were in its own generation. A
// key that it returns has the prefix under which it is stored, which its checksum covers.
type extentReader struct {
	stateReader
	extents []extent
}

// splitRange yields the stored ranges that correspond to [start, end), in order.
func (r extentReader) splitRange(start, end []byte) iter.Seq[kv.Range] {
	return func(yield func(kv.Range) bool) {
		firstIndex := sort.Search(len(r.extents), func(index int) bool { return bytes.Compare(r.extents[index].buildRange(r.space).End, start) > 0 })
		for _, current := range r.extents[firstIndex:] {
			keys := current.buildRange(r.space)
			if bytes.Compare(keys.Start, end) >= 0 {
				break
			}
			if bytes.Compare(start, keys.Start) >= 0 {
				keys.Start = start
			} else if !yield(kv.Range{Start: start, End: keys.Start}) {
				return
			}
			start = slices.MinFunc([][]byte{keys.End, end}, bytes.Compare)
			if !yield(kv.Range{Start: current.space.expandKey(keys.Start[spacePrefixSize:]), End: current.space.expandKey(start[spacePrefixSize:])}) {
				return
			}
		}
		if bytes.Compare(start, end) < 0 {
			yield(kv.Range{Start: start, End: end})
		}
	}
}

// Scan implements kv.Reader. Unless r reads a view, each extent may come from another state of the engine.
func (r extentReader) Scan(start, end []byte, visit func(key, value []byte) (bool, error)) error {
	if len(r.extents) == 0 {
		return r.Reader.Scan(start, end, visit)
	}
	shouldContinue := true
	for keys := range r.splitRange(start, end) {
		err := r.Reader.Scan(keys.Start, keys.End, func(key, value []byte) (_ bool, err error) {
			shouldContinue, err = visit(key, value)
			return shouldContinue, err
		})
		if err != nil || !shouldContinue {
			return err
		}
	}
	return nil
}

// GetLast implements kv.Reader.
func (r extentReader) GetLast(start, end []byte) (key, value []byte, err error) {
	for _, keys := range slices.Backward(slices.Collect(r.splitRange(start, end))) {
		if key, value, err = r.Reader.GetLast(keys.Start, keys.End); key != nil || err != nil {
			break
		}
	}
	return key, value, err
}

// getExtentReader returns the reader for the keys of a table in the view. Damaged extents affect only tableSegment.
func (s *Snapshot) getExtentReader(table byte) (extentReader, error) {
	if table != tableSegment {
		return extentReader{stateReader: s.reader}, nil
	}
	extents, err := s.readAllExtents()
	return extentReader{s.reader, extents}, err
}
