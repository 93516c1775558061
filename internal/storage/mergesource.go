package storage

import (
	"errors"
	"fmt"
	"slices"
)

// MergeSource is one view of a replica that may be damaged.
type MergeSource struct {
	// Last is the end of the log that the replica has reported.
	Last EntryID
	// ReadPart is Snapshot.ReadPart.
	ReadPart func(PartRequest) (Part, error)
}

// sourceProgress bounds the applied index of a MergeSource, which may be unreadable.
type sourceProgress struct{ minAppliedIndex, maxAppliedIndex uint64 }

// sourceReader decodes the parts of a MergeSource.
type sourceReader struct {
	MergeSource
	sourceProgress
}

// errScanStopped ends sourceReader.scanPairs without an error.
var errScanStopped = errors.New("the scan was stopped")

func openSource(source MergeSource) (*sourceReader, error) {
	r := &sourceReader{MergeSource: source}
	_, err := r.scanPairs(PartRequest{Kind: partProgress}, func(_, value []byte) error {
		decoder, isExact := decoder{data: value}, false
		r.minAppliedIndex = decoder.readUint()
		decoder.readFlags(&isExact)
		r.Last = slices.MaxFunc([]EntryID{r.Last, {decoder.readUint(), decoder.readUint()}}, compareEntryIDs)
		if r.maxAppliedIndex = r.Last.Index; isExact {
			r.maxAppliedIndex = r.minAppliedIndex
		}
		return decoder.finish("progress of a replica")
	})
	return r, err
}

// scanPairs visits the pairs of all parts of request, up to the first damage.
func (r *sourceReader) scanPairs(request PartRequest, visit func(key, value []byte) error) (isDamaged bool, _ error) {
	for {
		part, err := r.ReadPart(request)
		if err != nil {
			return false, err
		}
		pairs, isValid := cutChecksum(nil, part.Pairs)
		if !isValid {
			// The replica's copy is intact, so this error must not count as damage.
			return false, fmt.Errorf("part of kind %q and %d bytes has a wrong checksum", request.Kind, len(part.Pairs))
		}
		for decoder := (decoder{data: pairs}); len(decoder.data) > 0; {
			if err := visit(decoder.readBytes(), decoder.readBytes()); errors.Is(err, errScanStopped) {
				return false, nil
			} else if err != nil {
				return false, err
			}
		}
		if request.ResumeKey = part.ResumeKey; len(part.ResumeKey) == 0 {
			return part.IsDamaged, nil
		}
	}
}

func buildRange(table byte, names ...string) keyRange {
	prefix := space{}.buildKey(table, names...)[spacePrefixSize:]
	return keyRange{prefix, prefixEnd(prefix)}
}

func buildStoreRequest(storeID string, tables ...byte) PartRequest {
	request := PartRequest{Kind: partKeys}
	for _, table := range tables {
		keys := buildRange(table, storeID)
		if table == tableDirty || table == tableHead {
			keys.End = nil
		}
		request.Ranges = append(request.Ranges, keys)
	}
	return request
}

// addStoreIDs adds the stores with a readable key in table to the sorted storeIDs. After
// damage, it continues at the next of storeIDs, in both directions.
func (r *sourceReader) addStoreIDs(storeIDs []string, table byte) (_ []string, hasDamage bool, _ error) {
	var foundIDs []string
	listRange := func(keys keyRange, isBackward bool) (bool, error) {
		return r.scanPairs(PartRequest{Kind: partStoreIDs, Ranges: []keyRange{keys}, IsBackward: isBackward}, func(storeID, _ []byte) error {
			foundIDs = append(foundIDs, string(storeID))
			return nil
		})
	}
	for afterStoreID, hasNext := "", true; hasNext; {
		keys, foundCount := keyRange{buildRange(table, afterStoreID).End, buildRange(table).End}, len(foundIDs)
		if isDamaged, err := listRange(keys, false); err != nil {
			return nil, false, err
		} else if !isDamaged {
			break
		}
		if hasDamage = true; len(foundIDs) > foundCount {
			afterStoreID = foundIDs[len(foundIDs)-1]
			keys.Start = buildRange(table, afterStoreID).End
		}
		nextIndex, _ := slices.BinarySearch(storeIDs, afterStoreID+"\x00")
		if hasNext = nextIndex < len(storeIDs); hasNext {
			afterStoreID = storeIDs[nextIndex]
			keys.End = buildRange(table, afterStoreID).Start
		}
		if _, err := listRange(keys, true); err != nil {
			return nil, false, err
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(append(foundIDs, storeIDs...)))), hasDamage, nil
}
