package viewsnapshot

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const testEntryCount = 200_000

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

func TestAnyPartSurvivesCompression(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	tokens := []string{"", "/", ":", `"`, `\`, "{", ",", "\x00", "\xff", "-0.50", "17", "job", "==", "2026-01-02T03:04:05Z", "0048400e-a69f-9dd6-c6ef-22020ef0dce0"}
	drawText := func() (text string) {
		for range random.IntN(24) {
			text += tokens[random.IntN(len(tokens))]
		}
		return text
	}
	for range 300 {
		// Repetition makes the structured encoding the smaller one.
		texts := slices.Repeat([]string{drawText(), drawText(), drawText()}, 2+2*random.IntN(20))
		var part Part
		for _, text := range texts {
			part = append(binary.AppendUvarint(part, uint64(len(text))), text...)
		}
		part = part[:len(part)-random.IntN(2)]
		decoded, err := DecompressPart(part.ComputeID(), part.Compress())
		require.NoError(t, err)
		require.Equal(t, part, decoded)
	}
}

func TestRandomIDsTakeLittleMoreThanTheirEntropy(t *testing.T) {
	const entryCount, entropySize = 2000, 32
	for part := range SplitEntries(func(yield func(string, []byte) bool) {
		for index := range entryCount {
			hash := sha256.Sum256(fmt.Append(nil, index))
			yield(fmt.Sprintf("job/%x/owner", hash[:16]), fmt.Appendf(nil, `{"job":"%x","owner":"%x","rank":%d}`, hash[:16], hash[16:], index))
		}
	}) {
		partEntryCount := 0
		require.NoError(t, part.VisitEntries(func(_, _ []byte) { partEntryCount++ }))
		require.Less(t, len(part.Compress()), partEntryCount*(entropySize+2))
	}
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
