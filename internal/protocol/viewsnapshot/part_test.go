package viewsnapshot

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const testEntryCount = 50_000

func splitView(skippedIndex int) []Part {
	return slices.Collect(SplitEntries(func(yield func(string, []byte) bool) {
		for index := range testEntryCount {
			if index != skippedIndex && !yield(fmt.Sprintf("job/%06d", index), make([]byte, index%200)) {
				return
			}
		}
	}))
}

func TestPartsReturnTheirEntries(t *testing.T) {
	index := 0
	for _, part := range splitView(-1) {
		decoded, err := DecompressPart(part.ComputeID(), part.Compress())
		require.NoError(t, err)
		require.NoError(t, decoded.VisitEntries(func(key, value []byte) {
			require.Equal(t, fmt.Sprintf("job/%06d", index), string(key))
			require.Len(t, value, index%200)
			index++
		}))
	}
	require.Equal(t, testEntryCount, index)
}

func TestDeletionChangesOnePart(t *testing.T) {
	before := splitView(-1)
	require.Greater(t, len(before), 10)
	require.Len(t, slices.DeleteFunc(splitView(100), func(part Part) bool {
		return slices.ContainsFunc(before, func(other Part) bool { return slices.Equal(part, other) })
	}), 1)
}

func TestMalformedPartsAreRefused(t *testing.T) {
	part, oversized := Part("\x01k\x01v"), make(Part, MaxPartSize+1)
	for length, data := 0, part.Compress(); length < len(data); length++ {
		_, err := DecompressPart(part.ComputeID(), data[:length])
		require.ErrorIs(t, err, eventlog.ErrInvalid)
	}
	_, err := DecompressPart(PartID{}, part.Compress())
	require.ErrorContains(t, err, "SHA-256")
	_, err = DecompressPart(oversized.ComputeID(), oversized.Compress())
	require.ErrorIs(t, err, eventlog.ErrTooLarge)
	require.ErrorIs(t, part[:3].VisitEntries(nil), eventlog.ErrInvalid)
}
