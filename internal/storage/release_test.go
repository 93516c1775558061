package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// A follower gets its commits without lookups, at a rate that its own maintenance does not limit.
func TestActiveStoresStayBoundedWithoutMaintenance(t *testing.T) {
	const maxActiveSize, storeCount = 64 << 10, 1000
	for _, isLeader := range []bool{true, false} {
		db := openDB(t, kv.NewMemory(), Options{MaxActiveSize: maxActiveSize})
		for index := range uint64(storeCount) {
			storeID := fmt.Sprint("store-", index)
			if isLeader {
				_, _, err := findOutcome(db, testGroup, storeID, buildCounterKey(0))
				require.NoError(t, err)
			}
			commit := eventlog.Commit{Block: buildBlock(eventlog.StartCursor(storeID), buildCounterKey(0))}
			entry := newEntry(index+1, 1, EncodeCommand(Command{Term: 1, Commits: []StoreCommit{{StoreID: storeID, Commit: commit}}}))
			requests := []ApplyRequest{{Group: testGroup, Entries: []*raftpb.Entry{entry}, MayDefer: true}}
			_, err := db.Apply(requests)
			require.NoError(t, err)
			if missing := requests[0].Missing; len(missing) > 0 {
				db.LoadState(testGroup, missing)
				_, err = db.Apply([]ApplyRequest{{Group: testGroup, Entries: []*raftpb.Entry{entry}}})
				require.NoError(t, err)
			}
			require.Less(t, db.active.size, int64(maxActiveSize*3/2), "store %d", index)
		}
		for index := range storeCount {
			outcome, isFound, err := findOutcome(db, testGroup, fmt.Sprint("store-", index), buildCounterKey(0))
			require.NoError(t, err)
			require.True(t, isFound)
			require.EqualValues(t, 1, outcome.Seq)
		}
	}
}
