package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// ErrOtherGeneration means that a replica does not hold the requested log. Either of the two may be outdated.
var ErrOtherGeneration = errors.New("the replica has another generation of the store, or its deletion")

// StoreState is the head of a store, with the History of its partition at that time.
type StoreState struct {
	Head
	// Generation is 0 for a deleted store.
	Generation eventlog.StoreGeneration
	Phase      StorePhase
}

// IsHidden reports whether the store counts as deleted for everyone but its restore.
func (s StoreState) IsHidden() bool { return s.IsDeleted || s.Phase == PhaseRestoring }

// ComputeHistoryID returns the Epoch.HistoryID of the epoch that starts a history with key. It reveals nothing of key.
func ComputeHistoryID(key eventlog.EpochKey) uint64 {
	hash := sha256.Sum256(append([]byte("history"), key[:]...))
	return binary.BigEndian.Uint64(hash[:])
}

// ComputeGeneration returns the generation of a store with the given Head.RevivalIndex.
func (e *Epoch) ComputeGeneration(revivalIndex uint64) eventlog.StoreGeneration {
	var data [8]byte
	binary.BigEndian.PutUint64(data[:], revivalIndex)
	return eventlog.StoreGeneration(max(xxh3.HashSeed(data[:], e.HistoryID), 1))
}

// DescribeStore returns the state of a store whose head was applied together with h.
func (h *History) DescribeStore(storeID string, head Head) StoreState {
	state := StoreState{Head: head, Phase: h.Phases[storeID]}
	if !head.IsDeleted {
		state.Generation = h.ComputeGeneration(head.RevivalIndex)
	}
	return state
}

// ReadStore returns the applied state of a store. An unknown store is empty.
func (db *DB) ReadStore(group uint64, storeID string) (StoreState, error) {
	read := func(reader stateReader) (StoreState, error) {
		head, err := db.readAppliedHead(reader, storeID)
		if err != nil {
			return StoreState{}, err
		}
		return reader.describeStore(storeID, head)
	}
	countBefore := db.valueChangeCount.Load()
	state, err := readState(db, group, read)
	if countBefore%2 == 0 && db.valueChangeCount.Load() == countBefore {
		return state, err
	}
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	return readState(db, group, read)
}

// ReadStore is DB.ReadStore in the view.
func (s *Snapshot) ReadStore(storeID string) (StoreState, error) {
	head, err := s.ReadHead(storeID)
	if err != nil {
		return StoreState{}, err
	}
	state, err := s.reader.describeStore(storeID, head)
	return state, s.wrapError(err)
}

// ListedStore names a store and its state.
type ListedStore struct {
	ID string
	StoreState
}

// ListStoreStates is ListStores with the state of each store.
func (db *DB) ListStoreStates(group uint64, afterStoreID string, maxCount int) ([]ListedStore, error) {
	view, err := db.OpenView(group)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	return view.ListStoreStates(afterStoreID, maxCount)
}

// ListStoreStates is DB.ListStoreStates in the view.
func (s *Snapshot) ListStoreStates(afterStoreID string, maxCount int) (listed []ListedStore, _ error) {
	history, err := s.reader.readPartialHistory(epochValueKey)
	if err == nil {
		err = s.reader.readPhases(&history)
	}
	if err != nil {
		return nil, s.wrapError(err)
	}
	stores, err := s.ListStores(afterStoreID, maxCount)
	for _, store := range stores {
		listed = append(listed, ListedStore{store.ID, history.DescribeStore(store.ID, store.Head)})
	}
	return listed, err
}

func (r stateReader) describeStore(storeID string, head Head) (StoreState, error) {
	history, err := r.readPartialHistory(epochValueKey, phaseValuePrefix+storeID)
	return history.DescribeStore(storeID, head), err
}

// ReadInGeneration returns the result of read, which reads group, if the replica has held log from before it
// until after it. Otherwise the error wraps ErrOtherGeneration. A generation that has ended never returns.
func ReadInGeneration[T any](db *DB, group uint64, log eventlog.LogID, read func() (T, error)) (none T, _ error) {
	checkGeneration := func() error {
		state, err := db.ReadStore(group, log.StoreID)
		if err == nil && (state.IsDeleted || state.Generation != log.Generation) && !planted.IsActive(planted.ReadAnyGeneration) {
			err = fmt.Errorf("read generation %v of store %q: %w", log.Generation, log.StoreID, ErrOtherGeneration)
		}
		return err
	}
	if err := checkGeneration(); err != nil {
		return none, err
	}
	result, readErr := read()
	// A read that overlaps a revival may have seen anything, even damage.
	if err := checkGeneration(); err != nil {
		return none, err
	}
	return result, readErr
}
