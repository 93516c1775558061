package pushstate

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
)

// Each letter is a line. The journal of K154 describes the sequences.
func TestKnownBugUnrelatedPushOfEqualLinesCountsAsARerun(t *testing.T) {
	type run struct {
		path, types                string
		reportedCount, storedCount int
	}
	for name, sequence := range map[string]struct {
		runs          []run
		expectedTypes string
	}{
		"only the unfinished lines": {[]run{{"/first", "abcxy", 3, 3}, {"/other", "xy", 1, 2}, {"/first", "abcxy", 4, 5}}, "abcxxyy"},
		"no rerun":                  {[]run{{"/first", "axb", 2, 2}, {"/other", "xz", 1, 2}}, "axxz"},
		"rerun without the line": {
			[]run{{"/first", "axb", 2, 2}, {"/other", "yzx", 1, 1}, {"/other", "yz", 1, 2}, {"/first", "axb", 2, 3}}, "abxyz",
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "K154")
			model := &storeModel{t: t, directory: t.TempDir(), typesByID: map[string]string{}}
			for _, current := range sequence.runs {
				fails := current.storedCount < len(current.types)
				model.storeLines(current.path, strings.Split(current.types, ""), current.reportedCount, current.storedCount, fails)
			}
			require.Equal(t, sequence.expectedTypes, strings.Join(slices.Sorted(maps.Values(model.typesByID)), ""))
		})
	}
}
