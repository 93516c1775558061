package replication

import "slices"

// orderedMap is a map with a deterministic iteration order. The zero value is empty.
type orderedMap[V any] struct {
	byKey map[uint64]V
	keys  []uint64
	// values is in key order. A change replaces the slice, so a loop over it may insert and remove.
	values []V
}

func (m *orderedMap[V]) get(key uint64) V { return m.byKey[key] }

// insert adds a key that is not in the map.
func (m *orderedMap[V]) insert(key uint64, value V) {
	if m.byKey == nil {
		m.byKey = map[uint64]V{}
	}
	m.byKey[key] = value
	index, _ := slices.BinarySearch(m.keys, key)
	m.keys = slices.Insert(m.keys, index, key)
	if index == len(m.values) {
		m.values = append(m.values, value)
	} else {
		m.values = slices.Concat(m.values[:index], []V{value}, m.values[index:])
	}
}

func (m *orderedMap[V]) remove(key uint64) {
	if index, isFound := slices.BinarySearch(m.keys, key); isFound {
		delete(m.byKey, key)
		m.keys = slices.Delete(m.keys, index, index+1)
		m.values = slices.Concat(m.values[:index], m.values[index+1:])
	}
}
