package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

func readStoreState(t *testing.T, db *DB, storeID string) StoreState {
	t.Helper()
	state, err := db.ReadStore(testGroup, storeID)
	require.NoError(t, err)
	return state
}

func TestRevivalChangesOnlyTheGenerationOfItsStore(t *testing.T) {
	db := openDB(t, kv.NewMemory(), Options{})
	applyCommand(t, db, Command{Term: testTerm, Values: []Value{NewEpochValue(Epoch{Key: eventlog.EpochKey{1}, HistoryID: 1})}})
	generations := []eventlog.StoreGeneration{0, readStoreState(t, db, "store").Generation}
	for range 2 {
		applyCommand(t, db, Command{Term: testTerm, DeletedStores: []string{"store"}})
		require.Zero(t, readStoreState(t, db, "store").Generation)
		applyCommand(t, db, Command{Term: testTerm, RevivedStores: []string{"store"}, Values: []Value{
			NewEpochValue(Epoch{Key: eventlog.EpochKey{2}, HistoryID: 1}), NewPhaseValue("store", PhaseRestoring),
		}})
		revived := readStoreState(t, db, "store")
		require.True(t, revived.IsHidden())
		require.NotContains(t, generations, revived.Generation)
		releaseStores(t, db)
		require.Equal(t, revived, readStoreState(t, db, "store"))
		require.Equal(t, generations[1], readStoreState(t, db, "other").Generation)
		generations = append(generations, revived.Generation)
	}
	applyCommand(t, db, Command{Term: testTerm, Values: []Value{NewEpochValue(Epoch{Key: eventlog.EpochKey{3}, HistoryID: 3})}})
	require.NotContains(t, generations, readStoreState(t, db, "store").Generation)
	require.NotContains(t, generations, readStoreState(t, db, "other").Generation)
}

func TestReadThatOverlapsARevivalFails(t *testing.T) {
	db := openDB(t, kv.NewMemory(), Options{})
	log := eventlog.LogID{StoreID: "store", Generation: readStoreState(t, db, "store").Generation}
	_, err := ReadInGeneration(db, testGroup, log, func() (any, error) { return nil, nil })
	require.NoError(t, err)
	_, err = ReadInGeneration(db, testGroup, log, func() (any, error) {
		applyCommand(t, db, Command{Term: testTerm, DeletedStores: []string{"store"}, RevivedStores: []string{"store"}})
		return nil, nil
	})
	require.ErrorIs(t, err, ErrOtherGeneration)
}

func TestReplicaFromBeforeARevivalTakesTheWholeNewLog(t *testing.T) {
	for _, newEventCount := range []int{10, 600} {
		source, target := openDB(t, kv.NewMemory(), smallOptions), openDB(t, kv.NewMemory(), smallOptions)
		for _, db := range []*DB{source, target} {
			appendEvents(t, db, "store", 500)
			releaseStores(t, db)
		}
		applyCommand(t, source, Command{Term: testTerm, DeletedStores: []string{"store"}, RevivedStores: []string{"store"}})
		// These have the hashes of the deleted events, which cover neither topics nor commit times.
		appendEvents(t, source, "store", newEventCount)
		releaseStores(t, source)
		installer, _ := stageMissingBlocks(t, source, target)
		require.Empty(t, installer.FindDiscontinuedStore())
		require.False(t, installer.IsIncremental())
	}
}

func TestSnapshotThatLacksARevivalDiscontinuesItsStore(t *testing.T) {
	source, target := openDB(t, kv.NewMemory(), smallOptions), openDB(t, kv.NewMemory(), smallOptions)
	applyCommand(t, target, Command{Term: testTerm, DeletedStores: []string{"store"}, RevivedStores: []string{"store"}})
	appendEvents(t, target, "store", 10)
	for range 3 {
		appendEvents(t, source, "store", 1)
	}
	installer, _ := stageMissingBlocks(t, source, target)
	require.Equal(t, "store", installer.FindDiscontinuedStore())
}

func TestResetCutsEachStoreBeforeItsFirstUncommittedEvent(t *testing.T) {
	history := newTestHistory()
	history.addEvents(2, "committed", "extended", "cut")
	history.addCommand(Command{Values: []Value{NewCutValue("cut", 1)}})
	commitIndex := history.getLastIndex()
	history.addEvents(2, "extended", "cut", "new")
	db := history.buildReplica(t, commitIndex)
	bootstrap := &Bootstrap{Applied: EntryID{1000, 1000}, KeepsStores: true, AppliesLog: true}
	require.NoError(t, db.WriteRaft([]RaftUpdate{{Group: testGroup, Bootstrap: bootstrap}}, true))
	requireHeadSeqs(t, db, map[string]int{"committed": 2, "extended": 4, "cut": 4, "new": 2})
	stored, err := db.ReadHistory(testGroup)
	require.NoError(t, err)
	require.Equal(t, map[string]uint64{"extended": 2, "cut": 1, "new": 0}, stored.CutSeqs)
}
