package storage

import (
	"maps"
	"slices"
)

// PrefixSet is an immutable set of prefixes of store IDs. The zero value is empty.
type PrefixSet struct {
	prefixes map[string]bool
	// lengths holds the distinct lengths of prefixes, in descending order.
	lengths []int
}

// NewPrefixSet returns the set of prefixes.
func NewPrefixSet(prefixes []string) *PrefixSet {
	set := &PrefixSet{prefixes: map[string]bool{}}
	for _, prefix := range prefixes {
		set.prefixes[prefix], set.lengths = true, append(set.lengths, len(prefix))
	}
	slices.Sort(set.lengths)
	set.lengths = slices.Compact(set.lengths)
	slices.Reverse(set.lengths)
	return set
}

// VisitMatches calls visit with each prefix of storeID in s, longest first.
func (s *PrefixSet) VisitMatches(storeID string, visit func(prefix string)) {
	for _, length := range s.lengths {
		if length <= len(storeID) && s.prefixes[storeID[:length]] {
			visit(storeID[:length])
		}
	}
}

// Usage sums the Head.QuotaSize of the stores of a group.
type Usage struct {
	Size uint64
	// PrefixSizes holds the sums by prefix. An absent one is 0.
	PrefixSizes map[string]uint64
}

// usageCounter follows the Usage of a group from its first measurement. DB.stateMutex guards it.
type usageCounter struct {
	Usage
	prefixes *PrefixSet
}

// addSize takes a negative size modulo 2⁶⁴. It does nothing for a nil counter.
func (c *usageCounter) addSize(storeID string, size uint64) {
	if c != nil {
		c.Size += size
		c.prefixes.VisitMatches(storeID, func(prefix string) { c.PrefixSizes[prefix] += size })
	}
}

// MeasureUsage returns the applied Usage of group. It reads all heads only in the first call with
// these prefixes, and after the state machine was replaced. Calls for one group must not overlap.
func (db *DB) MeasureUsage(group uint64, prefixes *PrefixSet) (Usage, error) {
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	counter := db.usages[group]
	if counter == nil || counter.prefixes != prefixes {
		counter = &usageCounter{Usage{PrefixSizes: map[string]uint64{}}, prefixes}
		if err := db.initializeUsage(group, counter); err != nil {
			delete(db.usages, group)
			return Usage{}, wrapGroupError(group, err)
		}
	}
	return Usage{counter.Size, maps.Clone(counter.PrefixSizes)}, nil
}

// initializeUsage requires stateMutex, and releases it during the scan. Apply then adds to counter what the view lacks.
func (db *DB) initializeUsage(group uint64, counter *usageCounter) error {
	if err := db.checkpointGroup(group); err != nil {
		return err
	}
	view, err := db.engine.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	reader, scanned := stateReader{view, db.getSpace(group)}, usageCounter{Usage{PrefixSizes: map[string]uint64{}}, counter.prefixes}
	db.usages[group] = counter
	db.stateMutex.Unlock()
	err = reader.scanHeads("", func(storeID string, head headRecord) bool {
		scanned.addSize(storeID, head.QuotaSize())
		return true
	})
	db.stateMutex.Lock()
	counter.Size += scanned.Size
	for prefix, size := range scanned.PrefixSizes {
		counter.PrefixSizes[prefix] += size
	}
	return err
}

// EstimateGroupSize returns the result of estimateRange for the state machine of group.
func EstimateGroupSize(group uint64, estimateRange func(start, end []byte) (uint64, error)) (uint64, error) {
	keys := buildPrefixRange(groupPrefix(spaceState, group))
	return estimateRange(keys.Start, keys.End)
}
