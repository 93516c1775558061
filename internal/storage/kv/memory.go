package kv

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/google/btree"
)

const treeDegree = 8

type item struct{ key, value []byte }

type tree = btree.BTreeG[item]

// Memory is a deterministic Engine that starts no goroutine. Views and clones
// take constant time, because the tree is copied on write.
type Memory struct {
	// BeforeBulkWrite, if set, gives the result of PrepareBulkWrite.
	BeforeBulkWrite func() error

	mutex    sync.RWMutex
	current  *tree
	durable  *tree
	unsynced []*Batch // the difference between durable and current
	writeErr error
}

// NewMemory returns an empty engine.
func NewMemory() *Memory {
	return newMemory(btree.NewG(treeDegree, func(a, b item) bool { return bytes.Compare(a.key, b.key) < 0 }))
}

func newMemory(state *tree) *Memory { return &Memory{current: state, durable: state.Clone()} }

// Clone returns an independent engine whose durable state is m's current state.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return newMemory(m.current.Clone())
}

// UnsyncedWriteCount returns the number of batches that a crash may lose.
func (m *Memory) UnsyncedWriteCount() int {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return len(m.unsynced)
}

// Crash returns an independent engine with the state after a power loss: the
// synced batches and at most keptWriteCount of the following ones.
func (m *Memory) Crash(keptWriteCount int) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.durable.Clone()
	for _, batch := range m.unsynced[:min(keptWriteCount, len(m.unsynced))] {
		applyToTree(state, batch)
	}
	return newMemory(state)
}

// FailWrites makes every later Write fail with cause.
func (m *Memory) FailWrites(cause error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writeErr = fmt.Errorf("%w: %w", ErrFailed, cause)
}

// PrepareBulkWrite implements BulkWriter.
func (m *Memory) PrepareBulkWrite() error {
	if m.BeforeBulkWrite == nil {
		return nil
	}
	return m.BeforeBulkWrite()
}

// Write implements Engine.
func (m *Memory) Write(batch *Batch, shouldSync bool) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.writeErr != nil {
		return m.writeErr
	}
	batch = &Batch{data: slices.Clone(batch.data)}
	applyToTree(m.current, batch)
	m.unsynced = append(m.unsynced, batch)
	if shouldSync {
		m.durable, m.unsynced = m.current.Clone(), nil
	}
	return nil
}

// applyToTree retains the memory of batch.
func applyToTree(state *tree, batch *Batch) {
	VisitOperations(batch.data, func(kind OperationKind, key, value []byte) {
		switch kind {
		case OperationSet:
			state.ReplaceOrInsert(item{key, value})
		case OperationDelete:
			state.Delete(item{key: key})
		case OperationDeleteRange:
			var deleted []item
			state.AscendRange(item{key: key}, item{key: value}, func(current item) bool {
				deleted = append(deleted, current)
				return true
			})
			for _, current := range deleted {
				state.Delete(current)
			}
		}
	})
}

// NewView implements Engine.
func (m *Memory) NewView() (View, error) { return m.Clone(), nil }

// Get implements Reader.
func (m *Memory) Get(key []byte) ([]byte, bool, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	found, isFound := m.current.Get(item{key: key})
	return slices.Clone(found.value), isFound, nil
}

// GetSorted implements Reader.
func (m *Memory) GetSorted(keys [][]byte, visit func(index int, value []byte) error) error {
	for index, key := range keys {
		if value, isFound, _ := m.Get(key); isFound {
			if err := visit(index, value); err != nil {
				return err
			}
		}
	}
	return nil
}

// Scan implements Reader.
func (m *Memory) Scan(start, end []byte, visit func(key, value []byte) (bool, error)) (err error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	m.current.AscendRange(item{key: start}, item{key: end}, func(current item) (shouldContinue bool) {
		shouldContinue, err = visit(current.key, current.value)
		return shouldContinue && err == nil
	})
	return err
}

// GetLast implements Reader.
func (m *Memory) GetLast(start, end []byte) (key, value []byte, err error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	m.current.DescendLessOrEqual(item{key: end}, func(current item) bool {
		if bytes.Equal(current.key, end) {
			return true
		}
		if bytes.Compare(current.key, start) >= 0 {
			key, value = slices.Clone(current.key), slices.Clone(current.value)
		}
		return false
	})
	return key, value, nil
}

// Close does nothing, so the engine can be used again after a simulated restart.
func (m *Memory) Close() error { return nil }
