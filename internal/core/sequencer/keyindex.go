package sequencer

import "github.com/wistera/lineal/internal/storage/lookup"

// The bytes that a map uses for one key and for one source without its names, just after it has grown.
const (
	keyEntrySize    = 100
	sourceEntrySize = 128
)

// keyIndex saves a store's lookups. It holds the latest writes of recent conflict keys, in two
// generations, and the counter limits of recent sources.
// Keys are stored as hashes: a collision costs a needless replay, never a missed conflict.
type keyIndex struct {
	current, previous map[uint64]lastWrite
	// The keys of events after horizonSeq are known; current has those after currentSeq, up to lastSeq.
	horizonSeq, currentSeq, lastSeq uint64

	sources     map[lookup.Source]*counterLimit
	sourcesSize int
}

func (k *keyIndex) findWrite(hash uint64) lastWrite {
	if write, isFound := k.current[hash]; isFound {
		return write
	}
	return k.previous[hash]
}

func (k *keyIndex) getKeysSize() int { return keyEntrySize * (len(k.current) + len(k.previous)) }

// keyAccount bounds the key indexes of all stores of a node. The zero value is empty.
type keyAccount struct {
	indexes map[*keyIndex]struct{} // those that are not empty
	size    int
}

func (a *keyAccount) addIndex(index *keyIndex) {
	if a.indexes == nil {
		a.indexes = map[*keyIndex]struct{}{}
	}
	a.indexes[index] = struct{}{}
}

func (a *keyAccount) addWrite(index *keyIndex, hash, seq, chainID uint64, isQueued bool) {
	if index.current == nil {
		index.current = map[uint64]lastWrite{}
		a.addIndex(index)
	}
	previousCount := len(index.current)
	write := index.findWrite(hash).add(seq, chainID)
	if !isQueued {
		write.unqueuedSeq = seq
	}
	index.current[hash], index.lastSeq = write, seq
	a.size += keyEntrySize * (len(index.current) - previousCount)
}

func (a *keyAccount) addSource(index *keyIndex, source lookup.Source) {
	if index.sources == nil {
		index.sources = map[lookup.Source]*counterLimit{}
		a.addIndex(index)
	}
	index.sources[source.Clone()] = &counterLimit{}
	size := sourceEntrySize + len(source.ClientID) + len(source.Prefix)
	index.sourcesSize, a.size = index.sourcesSize+size, a.size+size
}

func (a *keyAccount) dropGeneration(index *keyIndex) {
	a.size -= keyEntrySize * len(index.previous)
	index.previous, index.current = index.current, nil
	index.horizonSeq, index.currentSeq = index.currentSeq, index.lastSeq
}

// dropKeys leaves the keys of all events up to lastSeq to lookups.
func (a *keyAccount) dropKeys(index *keyIndex, lastSeq uint64) {
	index.lastSeq = lastSeq
	a.dropGeneration(index)
	a.dropGeneration(index)
}

func (a *keyAccount) shrinkIndex(index *keyIndex, maxSize int) {
	for index.getKeysSize()+index.sourcesSize > maxSize {
		if index.getKeysSize() > index.sourcesSize {
			a.dropGeneration(index)
		} else {
			a.size -= index.sourcesSize
			index.sources, index.sourcesSize = nil, 0
		}
	}
	if index.getKeysSize()+index.sourcesSize == 0 {
		delete(a.indexes, index)
	}
}

// enforceLimit takes keys only from stores above an equal share. It frees at least half
// of maxSize bytes, which amortizes the visit of every store.
func (a *keyAccount) enforceLimit(maxSize int) {
	if a.size > maxSize {
		share := maxSize / 2 / len(a.indexes)
		for index := range a.indexes {
			a.shrinkIndex(index, share)
		}
	}
}
