package eventlog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func listTimes(metadata Metadata, eventCount int) []int64 {
	timesMs, reader := make([]int64, eventCount), metadata.ReadTimes()
	for index := range timesMs {
		timesMs[index] = reader.Next()
	}
	return timesMs
}

func TestMetadataMatchesListOfTimes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var builder MetadataBuilder
		expected := make([]int64, 1+random.IntN(3))
		builder.Add(nil, len(expected))
		for timeMs := int64(1); len(expected) < 30; timeMs += random.Int64N(3) << random.IntN(40) {
			eventCount := 1 + random.IntN(4)
			builder.Add(NewMetadata(eventCount, timeMs), eventCount)
			expected = append(expected, slices.Repeat([]int64{timeMs}, eventCount)...)
		}
		metadata := builder.Build()
		require.NoError(t, metadata.Verify(len(expected)))
		require.ErrorIs(t, metadata.Verify(len(expected)+1), ErrCorrupt)
		require.ErrorIs(t, metadata.Verify(len(expected)-1), ErrCorrupt)
		require.Equal(t, expected, listTimes(metadata, len(expected)))
		require.Equal(t, expected[len(expected)-1], metadata.GetLastTimeMs())

		startIndex := random.IntN(len(expected))
		endIndex := startIndex + 1 + random.IntN(len(expected)-startIndex)
		part := metadata.Slice(startIndex, endIndex)
		require.NoError(t, part.Verify(endIndex-startIndex))
		require.Equal(t, expected[startIndex:endIndex], listTimes(part, endIndex-startIndex))

		soughtMs := expected[startIndex] + random.Int64N(2)
		expectedCount, _ := slices.BinarySearch(expected, soughtMs)
		require.Equal(t, expectedCount, metadata.CountBefore(soughtMs, len(expected)))

		metadata[random.IntN(len(metadata))] ^= 1 << random.IntN(8)
		require.ErrorIs(t, metadata.Verify(len(expected)), ErrCorrupt)
	}
}

func TestJoinedEmptyMetadataStaysEmpty(t *testing.T) {
	var builder MetadataBuilder
	builder.Add(nil, 3)
	builder.Add(nil, 2)
	require.Empty(t, builder.Build())
}

func TestClampTimes(t *testing.T) {
	var builder MetadataBuilder
	for _, timeMs := range []int64{0, 30, 20, 40, MaxCommitTimeMs, 45} {
		builder.AddRun(1, timeMs, nil)
	}
	metadata := builder.Build()
	require.Equal(t, []int64{10, 30, 30, 40, 50, 50}, listTimes(metadata.ClampTimes(10, 50), 6))
	require.Equal(t, []int64{60, 60, 60, 60, 60, 60}, listTimes(metadata.ClampTimes(60, 50), 6))
}
