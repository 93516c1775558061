package storage

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

func TestUsageFollowsCommitsDeletionsAndSnapshots(t *testing.T) {
	random, db := rand.New(rand.NewPCG(1, 0)), openDB(t, kv.NewMemory(), smallOptions)
	prefixList := []string{"", "a", "ab", "b/"}
	prefixes := NewPrefixSet(prefixList)
	for step := range uint64(300) {
		storeID := []string{"a", "ab", "b/", "c"}[random.IntN(4)] + strings.Repeat("x", random.IntN(5))
		switch head, _ := db.ReadHead(testGroup, storeID); {
		case random.IntN(20) == 0:
			applyCommand(t, db, Command{Term: testTerm, DeletedStores: []string{storeID}})
		case random.IntN(20) == 0:
			source, _ := newPopulatedDB(t)
			installChunks(t, db, readChunks(t, source))
		case random.IntN(5) == 0:
			commit := eventlog.Commit{Block: buildBlock(head.Cursor), Tombstones: []eventlog.EventKey{buildCounterKey(1<<20 + step)}}
			applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{storeID, commit}}})
		case !head.IsDeleted:
			appendEvents(t, db, storeID, random.IntN(5))
		}
		usage, err := db.MeasureUsage(testGroup, prefixes)
		require.NoError(t, err)
		stores, err := db.ListStores(testGroup, "", 0)
		require.NoError(t, err)
		for _, prefix := range prefixList {
			var expectedSize uint64
			for _, store := range stores {
				if strings.HasPrefix(store.ID, prefix) {
					expectedSize += store.Head.QuotaSize()
				}
			}
			require.Equal(t, expectedSize, usage.PrefixSizes[prefix], "prefix %q at step %d", prefix, step)
		}
		require.Equal(t, usage.PrefixSizes[""], usage.Size)
	}
}
