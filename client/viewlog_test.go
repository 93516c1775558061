package client

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/syncstate"
)

func TestViewLogMatchesModelAndStaysBounded(t *testing.T) {
	path, random, expected := filepath.Join(t.TempDir(), "device.db"), rand.New(rand.NewPCG(1, 2)), map[string][]byte{}
	initial, err := newStoredState(&Options{StoreID: "store"})
	require.NoError(t, err)
	for phase := range 8 {
		database, state, err := openSQLite(path, initial)
		require.NoError(t, err)
		require.True(t, maps.EqualFunc(expected, state.View, bytes.Equal), "phase %d", phase)
		// The phases alternate between many keys and a few, and the last ones mostly delete.
		keyCount, deletionShare := []int{2000, 3}[phase%2], []float64{0.1, 0.9}[phase/6]
		checkpoint := &summedCheckpoint{}
		for range 20 {
			checkpoint = &summedCheckpoint{}
			for range random.IntN(2 * maxViewChangesCount) {
				key, value := fmt.Sprint(random.IntN(keyCount)), bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(3)*random.IntN(4000))
				if expected[key] = value; random.Float64() < deletionShare {
					delete(expected, key)
				}
				checkpoint.add(&syncstate.Checkpoint{Cursor: initial.Cursor, ViewChanges: map[string][]byte{key: expected[key]}})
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
	f.Add(encodeViewRow([]viewEntry{{"a", nil}, {"", []byte{}}, {"b", []byte("value")}}, true))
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
