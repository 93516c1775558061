package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// The topic index has a Bloom filter for each block of a span of the conflict index. It holds what a
// subscription can select the block's events by. A span's filters are one more shard of that index: the
// span's start, and then each block's event count and filter. An empty filter excludes nothing.
// journal/topics.md compares designs.
const (
	topicShard = 1 << shardBitCount
	// These give 0.8% of false positives for each value of a subscription.
	filterBitsPerValue, filterProbeCount = 10, 7
	// topicSeparator ends the prefixes that the filters hold.
	topicSeparator = '/'
	// maxSearchedPageCount bounds the work of one call of SkipUnselected.
	maxSearchedPageCount = 64
)

// The seeds keep the kinds of values apart. A prefix has the seed of a name, since it selects an equal name too.
const nameSeed, authorSeed = 1, 2

type bloomFilter []byte

// locateBit derives each probe from the two halves of hash.
func (f bloomFilter) locateBit(hash uint64, probe uint32) (index uint64, mask byte) {
	bit := uint64(uint32(hash)+probe*uint32(hash>>32)) * uint64(8*len(f)) >> 32
	return bit / 8, 1 << (bit % 8)
}

func (f bloomFilter) mayContain(hash uint64) bool {
	for probe := range uint32(filterProbeCount) {
		if index, mask := f.locateBit(hash, probe); f[index]&mask == 0 {
			return false
		}
	}
	return true
}

// filterBuilder collects the values of one block.
type filterBuilder struct {
	hashes        []uint64
	hasWholeStore bool
}

func (b *filterBuilder) addEvent(event *eventlog.Event) {
	if b.hasWholeStore = b.hasWholeStore || event.ConflictKeys.IsWholeStore(); b.hasWholeStore {
		return
	}
	b.hashes = append(b.hashes, xxh3.HashStringSeed(event.ClientID, authorSeed))
	for _, names := range [...][]string{event.ConflictKeys, event.Topics} {
		for _, name := range names {
			b.addName(name)
		}
	}
}

// maxPrefixDepth bounds the prefixes of one name, and so the size of a filter relative to its block.
const maxPrefixDepth = 3

// findPrefixEnds returns the sizes of the indexed prefixes of name, ascending, and their number.
func findPrefixEnds(name string) (ends [maxPrefixDepth]int, count int) {
	for end := 0; count < maxPrefixDepth; count++ {
		offset := strings.IndexByte(name[end:], topicSeparator)
		if offset < 0 {
			break
		}
		end += offset + 1
		ends[count] = end
	}
	return ends, count
}

func (b *filterBuilder) addName(name string) {
	b.hashes = append(b.hashes, xxh3.HashStringSeed(name, nameSeed))
	ends, count := findPrefixEnds(name)
	for _, end := range ends[:count] {
		b.hashes = append(b.hashes, xxh3.HashStringSeed(name[:end], nameSeed))
	}
}

// appendEntry appends the entry of a block with eventCount events to page.
func (b *filterBuilder) appendEntry(page []byte, eventCount int) []byte {
	var filter bloomFilter
	if !b.hasWholeStore {
		slices.Sort(b.hashes)
		hashes := slices.Compact(b.hashes)
		// A tiny filter has too few bits for independent probes.
		filter = make(bloomFilter, max(len(hashes)*filterBitsPerValue/8, 64))
		for _, hash := range hashes {
			for probe := range uint32(filterProbeCount) {
				index, mask := filter.locateBit(hash, probe)
				filter[index] |= mask
			}
		}
	}
	return appendBytes(appendUints(page, uint64(eventCount)), []byte(filter))
}

// hasEventCount reports whether entries is well formed, and describes eventCount events.
func hasEventCount(entries []byte, eventCount uint64) bool {
	decoder := decoder{data: entries}
	for len(decoder.data) > 0 {
		entryCount := decoder.readUint()
		if decoder.readBytes(); entryCount > eventCount {
			return false
		}
		eventCount -= entryCount
	}
	return eventCount == 0 && decoder.finish("entries of the topic index") == nil
}

// writeFilters stores the entries of the events startSeq+1 to endSeq as one page.
func (s *activeStore) writeFilters(batch *batch, startSeq, endSeq uint64, entries []byte) {
	batch.set(s.space.buildShardKey(s.id, topicShard, endSeq), append(appendUints(nil, startSeq), entries...))
}

// hashSubscription returns the values of which a block with a selected event has one, unless a prefix is not indexed.
func hashSubscription(subscription *eventlog.Subscription) (hashes []uint64, isIndexed bool) {
	for _, prefix := range subscription.Prefixes() {
		ends, count := findPrefixEnds(prefix)
		if count == 0 {
			return nil, false
		}
		hashes = append(hashes, xxh3.HashStringSeed(prefix[:ends[count-1]], nameSeed))
	}
	for _, name := range subscription.Names() {
		hashes = append(hashes, xxh3.HashStringSeed(name, nameSeed))
	}
	for _, clientID := range subscription.Authors() {
		hashes = append(hashes, xxh3.HashStringSeed(clientID, authorSeed))
	}
	return hashes, true
}

// SkipUnselected returns a seq from afterSeq on, such that the query selects no event between the two.
// It skips only whole blocks that this replica has indexed, so the next event need not be selected either.
func (db *DB) SkipUnselected(group uint64, query eventlog.TopicQuery, afterSeq uint64) (uint64, error) {
	hashes, isIndexed := hashSubscription(query.Subscription)
	if !isIndexed {
		return afterSeq, nil
	}
	scanIndex := func(reader stateReader) (uint64, error) {
		storeID, seq, pageCount := query.StoreID, afterSeq, 0
		start, end := reader.space.buildShardKey(storeID, topicShard, afterSeq+1), reader.space.buildShardKey(storeID, topicShard+1, 0)
		err := scanValues(reader, start, end, func(key, page []byte) (_ bool, err error) {
			endSeq := binary.BigEndian.Uint64(key[len(key)-8:])
			if seq, err = skipInPage(page, seq, hashes); err == nil && seq > endSeq {
				err = fmt.Errorf("topic index page that ends at seq %d has blocks up to seq %d: %w", endSeq, seq, eventlog.ErrCorrupt)
			}
			pageCount++
			return seq == endSeq && pageCount < maxSearchedPageCount, err
		})
		return seq, err
	}
	seq, err := ReadInGeneration(db, group, query.LogID, func() (uint64, error) { return readState(db, group, scanIndex) })
	if errors.Is(err, ErrOtherGeneration) {
		return afterSeq, nil
	}
	return seq, err
}

// skipInPage skips nothing if the page starts after afterSeq. Spans of earlier releases have no page.
func skipInPage(page []byte, afterSeq uint64, hashes []uint64) (uint64, error) {
	decoder := decoder{data: page}
	for seq := decoder.readUint(); seq <= afterSeq; {
		if len(decoder.data) == 0 {
			return afterSeq, decoder.finish("topic index page")
		}
		seq += decoder.readUint()
		filter := bloomFilter(decoder.readBytes())
		if seq > afterSeq && (len(filter) == 0 || slices.ContainsFunc(hashes, filter.mayContain)) {
			break
		}
		afterSeq = max(afterSeq, seq)
	}
	return afterSeq, nil
}
