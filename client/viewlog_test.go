package client

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/syncstate"
)

func collectEntries(table *keyvalue.Table) map[string][]byte {
	values := map[string][]byte{}
	for _, entry := range table.Entries() {
		values[entry.Key] = entry.Value
	}
	return values
}

func TestUnsavedViewChangesStayBounded(t *testing.T) {
	checkpoint, value := &summedCheckpoint{}, make([]byte, 1<<20)
	checkpoint.add(&syncstate.Checkpoint{ViewChanges: []keyvalue.Entry{{Key: "deleted"}}})
	for size := range 1000 {
		checkpoint.add(&syncstate.Checkpoint{ViewChanges: []keyvalue.Entry{{Key: "large", Value: value}, {Key: "small", Value: value[:size]}}})
		require.Less(t, measureEntries(checkpoint.listChanges()), viewChangesSlackSize+3*len(value))
	}
	view := keyvalue.NewTable([]keyvalue.Entry{{Key: "deleted", Value: value}})
	view.Apply(checkpoint.listChanges())
	require.Equal(t, map[string][]byte{"large": value, "small": value[:999]}, collectEntries(view))
}

func TestViewLogMatchesModelAndStaysBounded(t *testing.T) {
	path, random, expected := filepath.Join(t.TempDir(), "device.db"), rand.New(rand.NewPCG(1, 2)), map[string][]byte{}
	initial, err := newStoredState(&Options{StoreID: "store"})
	require.NoError(t, err)
	for phase := range 8 {
		database, state, err := openSQLite(path, initial)
		require.NoError(t, err)
		require.True(t, maps.EqualFunc(expected, collectEntries(state.View), bytes.Equal), "phase %d", phase)
		// The phases alternate between many keys and a few, and the last ones mostly delete.
		keyCount, deletionShare := []int{2000, 3}[phase%2], []float64{0.1, 0.9}[phase/6]
		checkpoint := &summedCheckpoint{}
		for range 20 {
			checkpoint = &summedCheckpoint{}
			for range random.IntN(1024) {
				key, value := fmt.Sprint(random.IntN(keyCount)), bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(3)*random.IntN(4000))
				if expected[key] = value; random.Float64() < deletionShare {
					delete(expected, key)
				}
				checkpoint.add(&syncstate.Checkpoint{Cursor: initial.Cursor, ViewChanges: []keyvalue.Entry{{Key: key, Value: expected[key]}}})
			}
			checkpoint.Cursor = initial.Cursor
			for key, value := range expected {
				checkpoint.ViewSize += len(key) + len(value)
			}
			require.NoError(t, database.save(&storageChange{checkpoint: checkpoint}))
		}
		var storedSize int
		require.NoError(t, database.connection.QueryRowContext(t.Context(), `SELECT coalesce(sum(length(changes)), 0) FROM view`).Scan(&storedSize))
		require.Less(t, storedSize, 3*checkpoint.ViewSize+2*viewSlackSize, "phase %d", phase)
		require.NoError(t, database.close())
	}
}

func FuzzDecodeViewRow(f *testing.F) {
	f.Add(encodeViewRow([]keyvalue.Entry{{Key: "a"}, {Value: []byte{}}, {Key: "b", Value: []byte("value")}}, true))
	f.Add([]byte{1, 'a', 9})
	f.Fuzz(func(t *testing.T, row []byte) {
		if entries, err := decodeViewRow(nil, row); err == nil && len(entries) > 0 {
			last := entries[len(entries)-1]
			decoded, err := decodeViewRow(nil, encodeViewRow(entries, true))
			require.NoError(t, err)
			require.Contains(t, decoded, last)
		}
	})
}
