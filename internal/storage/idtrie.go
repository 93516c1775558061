package storage

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sort"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// The ID trie maps the hash of each event ID without a counter to its seq. A key for each event would
// cost several times as much as the event itself (journal/deduplication.md). Entries arrive at the
// root in bulk, and a full node passes all of its entries on to its children. Since entries only
// move down, a reader that goes down misses none, whatever is written meanwhile.
const (
	// An entry is a hash and a seq, both big-endian and of idHashBitCount bits.
	idHashBitCount = 40
	idEntrySize    = 2 * idHashBitCount / 8
	levelBitCount  = 4
	maxTrieDepth   = idHashBitCount / levelBitCount
	childNodeCount = 1 << levelBitCount
	// mixingFactor spreads the low bits of a number over its high bits.
	mixingFactor = 0x9e3779b97f4a7c15
	rootNode     = nodeNumber(1)
)

// hashEventKey is cryptographic, so that no client can fill a node with collisions.
func hashEventKey(key eventlog.EventKey) uint64 {
	var buffer [128]byte
	digest := sha256.Sum256(append(appendBytes(buffer[:0], key.ClientID), key.ID...))
	return binary.BigEndian.Uint64(digest[:]) >> (64 - idHashBitCount)
}

type idEntry struct{ hash, seq uint64 }

func compareEntries(a, b idEntry) int { return cmp.Compare(a.hash, b.hash) }

// nodeNumber is a 1 bit followed by the prefix that the hashes of a node share.
type nodeNumber uint64

func findNode(hash uint64, depth int) nodeNumber {
	return nodeNumber((1<<idHashBitCount | hash) >> (idHashBitCount - depth*levelBitCount))
}

// entryList holds encoded entries in the order of their hashes.
type entryList []byte

func (l entryList) countEntries() int { return len(l) / idEntrySize }

func (l entryList) getHash(index int) uint64 {
	return binary.BigEndian.Uint64(l[index*idEntrySize:]) >> (64 - idHashBitCount)
}

func (l entryList) getSeq(index int) uint64 {
	return binary.BigEndian.Uint64(l[(index+1)*idEntrySize-8:]) % (1 << idHashBitCount)
}

func (l entryList) appendEntry(entry idEntry) entryList {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(l, entry.hash<<(64-idHashBitCount)|entry.seq>>16), uint16(entry.seq))
}

// trieNode is stored as a varint and the entries.
type trieNode struct {
	childMask uint64
	entries   entryList
}

func (n *trieNode) hasChild(child nodeNumber) bool {
	return n.childMask&(1<<(child%childNodeCount)) != 0
}

type idTrie struct {
	stateReader
	storeID string
}

func (t idTrie) buildKey(number nodeNumber) []byte {
	return binary.BigEndian.AppendUint64(t.space.buildKey(tableID, t.storeID), uint64(number))
}

// readNodes visits the nodes with the given numbers, which are ascending. Only the root may be absent.
func (t idTrie) readNodes(numbers []nodeNumber, visit func(index int, node *trieNode)) error {
	keys := make([][]byte, len(numbers))
	for index, number := range numbers {
		keys[index] = t.buildKey(number)
	}
	var node trieNode
	missingCount := len(keys)
	err := t.GetSorted(keys, func(index int, value []byte) error {
		value, err := verifyValue(keys[index], value)
		if err != nil {
			return err
		}
		decoder := decoder{data: value}
		node = trieNode{decoder.readUint(), decoder.readRest()}
		if len(node.entries)%idEntrySize != 0 {
			return fmt.Errorf("node of the ID trie has %d bytes of entries: %w", len(node.entries), eventlog.ErrCorrupt)
		}
		missingCount--
		visit(index, &node)
		return decoder.finish("node of the ID trie")
	})
	if err == nil && missingCount > 0 && numbers[0] == rootNode {
		visit(0, &node)
	} else if err == nil && missingCount > 0 {
		return fmt.Errorf("ID trie of store %q lacks %d nodes: %w", t.storeID, missingCount, eventlog.ErrCorrupt)
	}
	return err
}

// findEntries visits the entries with any of hashes, which must be ascending. It may repeat one.
func (t idTrie) findEntries(hashes []uint64, visit func(idEntry)) (err error) {
	for depth := 0; len(hashes) > 0 && err == nil; depth++ {
		numbers, rest := make([]nodeNumber, len(hashes)), hashes
		for index, hash := range hashes {
			numbers[index] = findNode(hash, depth)
		}
		numbers, hashes = slices.Compact(numbers), nil
		err = t.readNodes(numbers, func(index int, node *trieNode) {
			for ; len(rest) > 0 && findNode(rest[0], depth) == numbers[index]; rest = rest[1:] {
				entries, hash := node.entries, rest[0]
				position := sort.Search(entries.countEntries(), func(position int) bool { return entries.getHash(position) >= hash })
				for ; position < entries.countEntries() && entries.getHash(position) == hash; position++ {
					visit(idEntry{hash, entries.getSeq(position)})
				}
				if depth < maxTrieDepth && node.hasChild(findNode(rest[0], depth+1)) {
					hashes = append(hashes, rest[0])
				}
			}
		})
	}
	return err
}

// visitSubtree visits every hash that belongs to the node top at topDepth, wherever it is stored.
func (t idTrie) visitSubtree(top nodeNumber, topDepth int, visit func(hash uint64)) (err error) {
	for depth, numbers := 1, []nodeNumber{rootNode}; len(numbers) > 0 && err == nil; depth++ {
		parents := numbers
		numbers = nil
		err = t.readNodes(parents, func(index int, node *trieNode) {
			for position := range node.entries.countEntries() {
				if hash := node.entries.getHash(position); findNode(hash, topDepth) == top {
					visit(hash)
				}
			}
			for offset := range nodeNumber(childNodeCount) {
				child := parents[index]*childNodeCount + offset
				if node.hasChild(child) && (depth > topDepth || child == top>>((topDepth-depth)*levelBitCount)) {
					numbers = append(numbers, child)
				}
			}
		})
	}
	return err
}

// trieWriter adds the nodes that an insertion changes to a batch.
type trieWriter struct {
	idTrie
	batch *batch
	// A node holds up to three times minCapacity entries, depending on its number, so that
	// the nodes of a level do not fill together.
	minCapacity int
	// arrivals holds the entries for the stored nodes that are yet to be read.
	arrivals map[nodeNumber]entryList
}

func (t idTrie) insertEntries(batch *batch, entries []idEntry, minCapacity int) (err error) {
	w := trieWriter{idTrie: t, batch: batch, minCapacity: minCapacity}
	entries = slices.Clone(entries)
	slices.SortFunc(entries, compareEntries)
	var merged entryList
	encoded := make(entryList, 0, len(entries)*idEntrySize)
	for _, entry := range entries {
		encoded = encoded.appendEntry(entry)
	}
	for w.arrivals = map[nodeNumber]entryList{rootNode: encoded}; len(w.arrivals) > 0 && err == nil; {
		arrivals, numbers := w.arrivals, slices.Sorted(maps.Keys(w.arrivals))
		w.arrivals = map[nodeNumber]entryList{}
		err = t.readNodes(numbers, func(index int, node *trieNode) {
			merged = mergeEntries(merged[:0], node.entries, arrivals[numbers[index]])
			if w.writeNode(numbers[index], trieNode{node.childMask, merged}) {
				merged = nil
			}
		})
	}
	return err
}

// writeNode reports whether node was full. Then w retains its entries.
func (w *trieWriter) writeNode(number nodeNumber, node trieNode) (isFull bool) {
	depth := bits.Len64(uint64(number)) / levelBitCount
	isFull = depth < maxTrieDepth && node.entries.countEntries() > w.minCapacity+int(number*mixingFactor>>33)%(2*w.minCapacity)
	for isFull && len(node.entries) > 0 {
		child := findNode(node.entries.getHash(0), depth+1)
		size := idEntrySize * sort.Search(node.entries.countEntries(), func(index int) bool { return findNode(node.entries.getHash(index), depth+1) > child })
		if node.hasChild(child) {
			w.arrivals[child] = node.entries[:size]
		} else {
			w.writeNode(child, trieNode{entries: node.entries[:size]})
		}
		node = trieNode{node.childMask | 1<<(child%childNodeCount), node.entries[size:]}
	}
	w.batch.setWithHeader(w.buildKey(number), appendUints(nil, node.childMask), node.entries)
	return isFull
}

func mergeEntries(merged, stored, added entryList) entryList {
	for merged = slices.Grow(merged, len(stored)+len(added)); len(added) > 0; added = added[idEntrySize:] {
		count, hash := 0, added.getHash(0)
		for count < stored.countEntries() && stored.getHash(count) <= hash {
			count++
		}
		merged, stored = append(append(merged, stored[:count*idEntrySize]...), added[:idEntrySize]...), stored[count*idEntrySize:]
	}
	return append(merged, stored...)
}
