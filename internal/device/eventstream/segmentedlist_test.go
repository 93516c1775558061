package eventstream

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// newSparsePosition returns a position with segmentCount full segments, in which each ID is a range.
func newSparsePosition(segmentCount int) (*Position, []string) {
	var ids []string
	for index := range segmentCount * maxSegmentRangeCount {
		ids = append(ids, fmt.Sprintf("tab%d.%d", index/1500, 2*(index%1500)))
	}
	return newShownPosition(ids...), ids
}

func TestSegmentedListMatchesSlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		position, ids := newSparsePosition(2)
		expected := slices.Clone(ids)
		_ = position.String()
		for _, id := range rapid.SliceOf(rapid.SampledFrom(append(ids, "tab0.1", "tab0.", "x"))).Draw(t, "ids") {
			index := slices.Index(expected, id)
			if require.Equal(t, index >= 0, position.open.containsID(id)); index >= 0 {
				position.open.removeID(id)
				expected = slices.Delete(expected, index, index+1)
			} else {
				position.open.appendID(id)
				expected = append(expected, id)
			}
		}
		removedCount := rapid.IntRange(0, len(expected)-1).Draw(t, "removedCount")
		for _, id := range expected[:removedCount] {
			position.open.removeID(id)
		}
		parsed, err := ParsePosition(position.String())
		require.NoError(t, err)
		require.True(t, slices.Equal(expected[removedCount:], parsed.open.truncate(0)))
		require.Equal(t, len(expected)-removedCount, position.open.idCount)
	})
}

func TestTokenPacksOnlyTheChangedSegment(t *testing.T) {
	const segmentCount = 50
	position, ids := newSparsePosition(segmentCount)
	var text []byte
	allocationCount := testing.AllocsPerRun(100, func() {
		position.open.removeID(ids[0])
		text, ids = position.appendPendingToken(text[:0]), ids[1:]
	})
	require.Less(t, allocationCount, float64(segmentCount))
}
