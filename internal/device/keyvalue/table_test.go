package keyvalue

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keyCount := range []int{1, 4, 60, 3000} {
		table, expected := new(Table), map[string][]byte{}
		formatKey := func(index int) string { return strings.TrimPrefix(strconv.Itoa(index), "0") }
		for round := range 200 {
			// The table grows and shrinks in turn. Empty keys and values occur.
			changes, deletionShare := make([]Entry, random.IntN(min(3*keyCount, 300)+1)), []float64{0.2, 0.9}[round/50%2]
			for index := range changes {
				change := Entry{formatKey(random.IntN(keyCount)), []byte(formatKey(random.IntN(20)))}
				if expected[change.Key] = change.Value; random.Float64() < deletionShare {
					change.Value = nil
					delete(expected, change.Key)
				}
				changes[index] = change.Clone()
				require.Equal(t, change, changes[index])
			}
			table.Apply(changes)

			actual, size := map[string][]byte{}, 0
			for index := range keyCount {
				if value, isFound := table.Get(formatKey(index)); isFound {
					actual[formatKey(index)], size = value, size+len(formatKey(index))+len(value)
				}
			}
			require.Equal(t, expected, actual)
			require.Equal(t, size, table.Size())
			require.Len(t, table.Entries(), len(expected))
			if round > 20 {
				require.Equal(t, slices.Sorted(maps.Keys(expected)), table.ListKeys(Range{Limit: keyCount}))
				require.Equal(t, len(expected), table.CountKeys(Range{}))
			}
		}
	}
}

func TestTableSeparatesKeysWithEqualHash(t *testing.T) {
	keysByHash := map[uint32]string{}
	first, second := "", ""
	for index := 0; first == ""; index++ {
		second = strconv.Itoa(index)
		first, keysByHash[hashKey(second)] = keysByHash[hashKey(second)], second
	}
	table := NewTable([]Entry{{first, []byte("first")}, {second, []byte("second")}, {first, nil}})
	_, isFound := table.Get(first)
	require.False(t, isFound)
	value, _ := table.Get(second)
	require.Equal(t, "second", string(value))
}
