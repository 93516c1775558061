package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

func applyNextCommand(t *testing.T, db *DB, command Command) {
	t.Helper()
	applied, err := db.ReadApplied(testGroup)
	require.NoError(t, err)
	command.Term = testTerm
	_, err = db.Apply([]ApplyRequest{{Group: testGroup, Entries: []*raftpb.Entry{newEntry(applied.Index+1, testTerm, EncodeCommand(command))}}})
	require.NoError(t, err)
}

func readStoreState(t *testing.T, db *DB, storeID string) StoreState {
	t.Helper()
	state, err := db.ReadStore(testGroup, storeID)
	require.NoError(t, err)
	return state
}

func TestRevivalChangesOnlyTheGenerationOfItsStore(t *testing.T) {
	db := openDB(t, kv.NewMemory(), Options{})
	applyNextCommand(t, db, Command{Values: []Value{NewEpochValue(Epoch{Key: eventlog.EpochKey{1}, HistoryID: 1})}})
	generations := []eventlog.StoreGeneration{0, readStoreState(t, db, "store").Generation}
	for range 2 {
		applyNextCommand(t, db, Command{DeletedStores: []string{"store"}})
		require.Zero(t, readStoreState(t, db, "store").Generation)
		applyNextCommand(t, db, Command{RevivedStores: []string{"store"}, Values: []Value{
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
	applyNextCommand(t, db, Command{Values: []Value{NewEpochValue(Epoch{Key: eventlog.EpochKey{3}, HistoryID: 3})}})
	require.NotContains(t, generations, readStoreState(t, db, "store").Generation)
	require.NotContains(t, generations, readStoreState(t, db, "other").Generation)
}

func TestReadThatOverlapsARevivalFails(t *testing.T) {
	db := openDB(t, kv.NewMemory(), Options{})
	log := eventlog.LogID{StoreID: "store", Generation: readStoreState(t, db, "store").Generation}
	_, err := ReadInGeneration(db, testGroup, log, func() (any, error) { return nil, nil })
	require.NoError(t, err)
	_, err = ReadInGeneration(db, testGroup, log, func() (any, error) {
		applyNextCommand(t, db, Command{DeletedStores: []string{"store"}, RevivedStores: []string{"store"}})
		return nil, nil
	})
	require.ErrorIs(t, err, ErrOtherGeneration)
}
