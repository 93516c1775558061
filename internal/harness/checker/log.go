package checker

import (
	"maps"
	"slices"
	"sort"

	"github.com/wistera/lineal/internal/harness/history"
)

// timeline holds the values that one variable takes along the log.
type timeline[T any] struct {
	seqs   []uint64
	values []T
}

func (t *timeline[T]) add(seq uint64, value T) {
	t.seqs, t.values = append(t.seqs, seq), append(t.values, value)
}

// findValue returns the value after event seq, or the zero value if there is none.
func (t *timeline[T]) findValue(seq uint64) (value T) {
	if t == nil {
		return value
	}
	if index := sort.Search(len(t.seqs), func(index int) bool { return t.seqs[index] > seq }); index > 0 {
		return t.values[index-1]
	}
	return value
}

func getTimeline[T any](timelines map[string]*timeline[T], name string) *timeline[T] {
	if timelines[name] == nil {
		timelines[name] = new(timeline[T])
	}
	return timelines[name]
}

// referenceLog is the longest final log, indexed by position.
type referenceLog struct {
	preload history.Preload
	headSeq uint64
	entries []history.Entry
	// seqs holds the first sequence number of each event.
	seqs map[eventKey]uint64
	// sums and chains hold the range digest and the witness digest of all events,
	// from the end of the preload at index 0.
	sums, chains    []history.Digest
	preloadedSums   map[uint64]history.Digest
	wholeStoreChain timeline[history.Digest]
	keyChains       map[string]*timeline[history.Digest]
	revisions       map[string]*timeline[string]
}

func newReferenceLog(store *history.Store) *referenceLog {
	longest := &store.Logs[0]
	for index := range store.Logs {
		if len(store.Logs[index].Entries) > len(longest.Entries) {
			longest = &store.Logs[index]
		}
	}
	log := &referenceLog{
		preload: store.Preload, headSeq: store.Preload.EventCount, entries: longest.Entries,
		seqs: make(map[eventKey]uint64, len(longest.Entries)),
		sums: []history.Digest{store.Preload.Digest}, chains: []history.Digest{0},
		preloadedSums: map[uint64]history.Digest{0: 0},
		keyChains:     map[string]*timeline[history.Digest]{}, revisions: map[string]*timeline[string]{},
	}
	for _, replica := range store.Logs {
		if replica.PrefixDigests[store.Preload.EventCount] == store.Preload.Digest {
			maps.Copy(log.preloadedSums, replica.PrefixDigests)
		}
	}
	for index := range log.entries {
		log.indexEntry(&log.entries[index])
	}
	return log
}

func (l *referenceLog) indexEntry(entry *history.Entry) {
	l.headSeq++
	seq := l.headSeq
	if key := (eventKey{entry.ClientID, entry.ID}); l.seqs[key] == 0 {
		l.seqs[key] = seq
	}
	l.sums = append(l.sums, l.sums[len(l.sums)-1]+history.Digest(seq).Chain(entry.Hash))
	l.chains = append(l.chains, l.chains[len(l.chains)-1].Chain(entry.Hash))
	if entry.Keys == nil {
		l.wholeStoreChain.add(seq, l.wholeStoreChain.findValue(seq).Chain(entry.Hash))
	}
	for _, key := range entry.Keys {
		chain := getTimeline(l.keyChains, key)
		chain.add(seq, chain.findValue(seq).Chain(entry.Hash))
	}
	if entry.Condition != nil {
		getTimeline(l.revisions, entry.Condition.Job).add(seq, entry.Condition.Revision)
	}
}

// findEntry returns nil if event seq is preloaded or beyond the head.
func (l *referenceLog) findEntry(seq uint64) *history.Entry {
	if seq <= l.preload.EventCount || seq > l.headSeq {
		return nil
	}
	return &l.entries[seq-l.preload.EventCount-1]
}

// findSum returns the range digest of the events 1 to seq, if it is known.
func (l *referenceLog) findSum(seq uint64) (sum history.Digest, isKnown bool) {
	switch {
	case seq < l.preload.EventCount:
		sum, isKnown = l.preloadedSums[seq]
		return sum, isKnown
	case seq > l.headSeq:
		return 0, false
	}
	return l.sums[seq-l.preload.EventCount], true
}

// findRevision returns the revision of job after event seq.
func (l *referenceLog) findRevision(job string, seq uint64) string {
	if revision := l.revisions[job].findValue(seq); revision != "" {
		return revision
	}
	return l.preload.Revisions[job]
}

// computeSeen returns what a replay in the scope keys sees of the events 1 to seq and
// then predecessors: every event for the whole store, else the whole-store events and
// those that share a key, and nothing for an empty list.
func (l *referenceLog) computeSeen(keys []string, seq uint64, predecessors []history.Version) history.Digest {
	extendChain := func(chain history.Digest, isMatch func(keys []string) bool) history.Digest {
		for _, version := range predecessors {
			if isMatch(version.Keys) {
				chain = chain.Chain(version.Hash)
			}
		}
		return chain
	}
	if keys == nil {
		return extendChain(l.chains[seq-l.preload.EventCount], func([]string) bool { return true })
	}
	if len(keys) == 0 {
		return 0
	}
	seen := extendChain(l.wholeStoreChain.findValue(seq), func(keys []string) bool { return keys == nil })
	for _, key := range keys {
		seen = seen.Chain(extendChain(l.keyChains[key].findValue(seq), func(keys []string) bool { return slices.Contains(keys, key) }))
	}
	return seen
}

// listChanges returns firstSeq and each later position up to lastSeq at which the
// result of computeSeen for keys changes.
func (l *referenceLog) listChanges(keys []string, firstSeq, lastSeq uint64) []uint64 {
	positions := []uint64{firstSeq}
	chains := []*timeline[history.Digest]{&l.wholeStoreChain}
	for _, key := range keys {
		chains = append(chains, getTimeline(l.keyChains, key))
	}
	for _, chain := range chains {
		start, _ := slices.BinarySearch(chain.seqs, firstSeq+1)
		end, _ := slices.BinarySearch(chain.seqs, lastSeq+1)
		positions = append(positions, chain.seqs[start:max(start, end)]...)
	}
	return positions
}

// checkReplicas requires every replica to hold a prefix of the reference log.
func (c *storeCheck) checkReplicas() {
	heads := map[string]uint64{}
	for _, replica := range c.store.Logs {
		c.countChecks(P2, 1)
		at := observation{actor: "replica " + replica.Replica}
		heads[replica.Replica] = max(heads[replica.Replica], 0)
		expected, isKnown := c.log.findSum(replica.HeadSeq)
		switch {
		case replica.Error != "":
			c.report(P2, at, "the replica %s", replica.Error)
		case replica.HeadSeq < c.store.Preload.EventCount:
			// A lagging replica does not count towards any majority.
		case replica.PrefixDigests[c.store.Preload.EventCount] != c.store.Preload.Digest:
			c.report(P1, at, "the first %d events differ from the preloaded ones", c.store.Preload.EventCount)
		case !isKnown || expected != replica.Digest:
			at.seq = c.findDivergence(replica)
			c.report(P2, at, "the log up to seq %d is not a prefix of the longest replica's log", replica.HeadSeq)
		default:
			c.checkReplicaTopics(at, &replica)
			heads[replica.Replica] = max(heads[replica.Replica], replica.HeadSeq)
		}
	}
	c.majorityHeadSeq = slices.Sorted(maps.Values(heads))[(len(heads)-1)/2]
	if c.majorityHeadSeq < c.store.Preload.EventCount {
		c.report(P1, observation{}, "a majority of the replicas hold %d of %d preloaded events", c.majorityHeadSeq, c.store.Preload.EventCount)
	}
}

// findDivergence returns the first seq at which replica differs, or 0 if it is unknown.
func (c *storeCheck) findDivergence(replica history.Log) uint64 {
	for index, entry := range replica.Entries {
		if entry.Hash != c.log.entries[index].Hash {
			return c.store.Preload.EventCount + uint64(index) + 1
		}
	}
	return 0
}
