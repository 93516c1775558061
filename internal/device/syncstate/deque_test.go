package syncstate

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestDequeMatchesSlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var actual deque[int]
		var expected []int
		nextValue := 1
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				for range rapid.IntRange(1, 400).Draw(t, "count") {
					actual.push(nextValue)
					expected, nextValue = append(expected, nextValue), nextValue+1
				}
			},
			"removeFirst": func(t *rapid.T) {
				count := rapid.IntRange(0, len(expected)).Draw(t, "count")
				actual.removeFirst(count)
				expected = expected[count:]
			},
			"truncate": func(t *rapid.T) {
				count := rapid.IntRange(0, len(expected)).Draw(t, "count")
				actual.truncate(count)
				expected = expected[:count]
			},
			"": func(t *rapid.T) {
				require.True(t, slices.Equal(expected, actual.items))
				retained := slices.DeleteFunc(slices.Clone(actual.buffer), func(value int) bool { return value == 0 })
				require.Len(t, retained, len(expected), "the buffer must not keep removed items")
			},
		})
	})
}
