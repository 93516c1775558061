package sequencer

// keyEntrySize bounds the bytes that a map uses for one key, just after it has grown.
const keyEntrySize = 80

// keyIndex holds the latest writes of a store's recent conflict keys, in two generations.
// Keys are stored as hashes: a collision costs a needless replay, never a missed conflict.
type keyIndex struct {
	current, previous map[uint64]lastWrite
	// The keys of events after horizonSeq are known; current has those after currentSeq, up to lastSeq.
	horizonSeq, currentSeq, lastSeq uint64
}

func (k *keyIndex) findWrite(hash uint64) lastWrite {
	if write, isFound := k.current[hash]; isFound {
		return write
	}
	return k.previous[hash]
}

func (k *keyIndex) countKeys() int { return len(k.current) + len(k.previous) }

// keyAccount bounds the key indexes of all stores of a node. The zero value is empty.
type keyAccount struct {
	indexes  map[*keyIndex]struct{} // those with keys
	keyCount int
}

func (a *keyAccount) addWrite(index *keyIndex, hash, seq, chainID uint64) {
	if index.current == nil {
		if index.current = map[uint64]lastWrite{}; a.indexes == nil {
			a.indexes = map[*keyIndex]struct{}{}
		}
		a.indexes[index] = struct{}{}
	}
	previousCount := len(index.current)
	index.current[hash], index.lastSeq = index.findWrite(hash).add(seq, chainID), seq
	a.keyCount += len(index.current) - previousCount
}

func (a *keyAccount) dropGeneration(index *keyIndex) {
	a.keyCount -= len(index.previous)
	index.previous, index.current = index.current, nil
	index.horizonSeq, index.currentSeq = index.currentSeq, index.lastSeq
	if index.previous == nil {
		delete(a.indexes, index)
	}
}

func (a *keyAccount) shrinkIndex(index *keyIndex, maxKeyCount int) {
	for index.countKeys() > maxKeyCount {
		a.dropGeneration(index)
	}
}

// enforceLimit takes keys only from stores above an equal share. It frees at least half
// of maxSize bytes, which amortizes the visit of every store.
func (a *keyAccount) enforceLimit(maxSize int) {
	if maxKeyCount := maxSize / keyEntrySize; a.keyCount > maxKeyCount {
		share := maxKeyCount / 2 / len(a.indexes)
		for index := range a.indexes {
			a.shrinkIndex(index, share)
		}
	}
}
