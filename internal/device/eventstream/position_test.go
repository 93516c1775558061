package eventstream

import (
	"encoding/base64"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func newShownPosition(ids ...string) *Position {
	position := &Position{}
	for index, id := range ids {
		position.shown.appendID(id)
		position.open.appendID(id)
		position.digests, position.digestSum = append(position.digests, uint64(index)), position.digestSum+uint64(index)
	}
	return position
}

func TestTokenEqualsThatOfJSONEncoder(t *testing.T) {
	rolledBack := newShownPosition("a.1")
	rolledBack.shown, rolledBack.digests = segmentedList{}, nil
	for _, position := range []*Position{rolledBack, newShownPosition("a.1", "a.2", "a.7", "b", `"\`+".1", "<ü\n\u2028>.3", "&", "c.1", "c.2", "c.3")} {
		parsed, err := ParsePosition(position.String())
		require.NoError(t, err)
		require.Equal(t, []IDList{position.shown.listRanges(), position.open.listRanges()}, []IDList{parsed.shown.listRanges(), parsed.open.listRanges()})

		_, pendingText, _ := strings.Cut(position.String(), ".")
		encoded, err := base64.RawURLEncoding.DecodeString(pendingText)
		require.NoError(t, err)
		var token pendingToken
		require.NoError(t, json.Unmarshal(encoded, &token))
		expected, err := json.Marshal(token)
		require.NoError(t, err)
		require.Equal(t, string(expected), string(encoded))
	}
}

func TestContainsRangeRequiresEveryID(t *testing.T) {
	list := IDList{{"a.", 5, 3}, {"b", noCounter, 1}}
	for part, expected := range map[idRange]bool{
		{"a.", 5, 3}: true, {"a.", 6, 1}: true, {"b", noCounter, 1}: true,
		{"a.", 4, 2}: false, {"a.", 7, 2}: false, {"c.", 5, 3}: false, {"a.", noCounter, 1}: false,
	} {
		require.Equal(t, expected, list.containsRange(part), part)
		require.Equal(t, expected, newIDSet(list).containsRange(part), part)
	}
}

func BenchmarkToken(b *testing.B) {
	for _, rangeCount := range []int{0, 1, 10} {
		var ids []string
		for index := range rangeCount {
			ids = append(ids, "Qx7_aB-3kLm0."+strconv.Itoa(1000+2*index))
		}
		position := newShownPosition(ids...)
		b.Run(strconv.Itoa(rangeCount), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_ = position.String()
			}
		})
	}
}

func TestTokenPacksInterleavedIDs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var ids []string
		counter := 100_000
		for _, step := range rapid.SliceOfN(rapid.SampledFrom([]int{1, 1, 2, 2, 3, 9, 300, -1000}), 1, 90).Draw(t, "steps") {
			counter += step
			id := rapid.SampledFrom([]string{"a.", "a.", "a.", "b.", "x"}).Draw(t, "prefix") + strconv.Itoa(counter)
			if !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
		position := newShownPosition(ids...)
		parsed, err := ParsePosition(position.String())
		require.NoError(t, err)
		require.Equal(t, []IDList{position.shown.listRanges(), position.open.listRanges()}, []IDList{parsed.shown.listRanges(), parsed.open.listRanges()})
	})
	var ids []string
	for index := range 2000 {
		ids = append(ids, "a."+strconv.Itoa(2*index))
	}
	require.Less(t, len(newShownPosition(ids...).String()), 2200)
}
