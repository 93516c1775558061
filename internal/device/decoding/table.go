package decoding

import (
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const recentSlotCount = 1024

// table computes each value once, and evicts the oldest above maxSize bytes.
type table[V any] struct {
	// recent serves most lookups. Cores that only read it share no lock.
	recent [recentSlotCount]atomic.Pointer[entry[V]]

	mutex         sync.Mutex
	entries       map[xxh3.Uint128]*entry[V]
	oldestFirst   []*entry[V]
	size, maxSize int
}

type entry[V any] struct {
	key   xxh3.Uint128
	once  sync.Once
	value V
	err   error
	size  int
}

func (t *table[V]) getOrCompute(key xxh3.Uint128, size int, compute func() (V, error)) (V, error) {
	found := t.recent[key.Lo%recentSlotCount].Load()
	if found == nil || found.key != key {
		found = t.getOrAdd(key, size)
	}
	found.once.Do(func() { found.value, found.err = compute() })
	return found.value, found.err
}

func (t *table[V]) getOrAdd(key xxh3.Uint128, size int) *entry[V] {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.entries[key]; found != nil {
		return found
	}
	for len(t.oldestFirst) > 0 && t.size+size > t.maxSize {
		oldest := t.oldestFirst[0]
		t.oldestFirst[0], t.oldestFirst, t.size = nil, t.oldestFirst[1:], t.size-oldest.size
		t.recent[oldest.key.Lo%recentSlotCount].CompareAndSwap(oldest, nil)
		delete(t.entries, oldest.key)
	}
	if t.entries == nil {
		t.entries = map[xxh3.Uint128]*entry[V]{}
	}
	added := &entry[V]{key: key, size: size}
	t.entries[key], t.oldestFirst, t.size = added, append(t.oldestFirst, added), t.size+size
	t.recent[key.Lo%recentSlotCount].Store(added)
	return added
}
