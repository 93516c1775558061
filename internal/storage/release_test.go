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

func TestRepeatedApplyReadsNothingAfterMemoryPressure(t *testing.T) {
	const storeCount = 60
	for name, freeMemory := range map[string]func(*testing.T, *DB){
		"own loads": func(*testing.T, *DB) {},
		"release":   func(t *testing.T, db *DB) { releaseStores(t, db) },
		"eviction": func(t *testing.T, db *DB) {
			for index := 0; !db.IsReleaseBehind(); index++ {
				db.active.activate(db.getSpace(testGroup), fmt.Sprint("idle-", index))
			}
			require.NoError(t, db.evictStores())
		},
	} {
		t.Run(name, func(t *testing.T) {
			engine := &observedEngine{Engine: kv.NewMemory()}
			db := openDB(t, engine, buildEvictionOptions(0))
			command := Command{Term: testTerm}
			for index := range storeCount {
				storeID := fmt.Sprint("store-", index)
				lookUpAndAppend(t, db, storeID, 2)
				head, err := db.ReadHead(testGroup, storeID)
				require.NoError(t, err)
				command.Commits = append(command.Commits, StoreCommit{storeID, eventlog.Commit{Block: buildBlock(head.Cursor, buildMixedKey(3))}})
			}
			applied, err := db.ReadApplied(testGroup)
			require.NoError(t, err)
			requests := []ApplyRequest{{Group: testGroup, Entries: []*raftpb.Entry{newEntry(applied.Index+1, testTerm, EncodeCommand(command))}, MayDefer: true}}
			results, err := db.Apply(requests)
			require.NoError(t, err)
			require.Empty(t, results)
			require.Less(t, len(requests[0].Missing), storeCount)
			db.LoadState(testGroup, requests[0].Missing)
			freeMemory(t, db)

			readCount := 0
			engine.beforeRead.Store(new(func() { readCount++ }))
			requests[0].MayDefer = false
			results, err = db.Apply(requests)
			require.NoError(t, err)
			require.Len(t, results, storeCount)
			require.Zero(t, readCount)
			for _, commit := range command.Commits {
				requireOutcomes(t, db, commit.StoreID, 3)
			}
			requireMaintenanceFinishes(t, db)
			require.Empty(t, db.active.stores)
		})
	}
}
