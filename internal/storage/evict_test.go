package storage

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

func buildEvictionOptions(releaseTimeout time.Duration) Options {
	options := smallOptions
	options.MaxActiveSize, options.ReleaseTimeout = 16<<10, releaseTimeout
	return options
}

// buildMixedKey alternates between the two parts of the deduplication index.
func buildMixedKey(seq uint64) eventlog.EventKey {
	if seq%2 == 0 {
		return eventlog.EventKey{ClientID: "tablet", ID: fmt.Sprintf("%d-opaque", seq)}
	}
	return buildCounterKey(seq)
}

// lookUpAndAppend commits events as a leader does.
func lookUpAndAppend(t *testing.T, db *DB, storeID string, eventCount int) {
	for range eventCount {
		head, err := db.ReadHead(testGroup, storeID)
		require.NoError(t, err)
		key := buildMixedKey(head.Seq + 1)
		_, isFound, err := findOutcome(db, testGroup, storeID, key)
		require.NoError(t, err)
		require.False(t, isFound)
		results := applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{storeID, eventlog.Commit{Block: buildBlock(head.Cursor, key)}}}})
		require.Equal(t, StatusCommitted, results[0].Status)
	}
}

func requireOutcomes(t *testing.T, db *DB, storeID string, eventCount uint64) {
	for seq := uint64(1); seq <= eventCount; seq++ {
		outcome, _, err := findOutcome(db, testGroup, storeID, buildMixedKey(seq))
		require.NoError(t, err)
		require.Equal(t, seq, outcome.Seq, storeID)
	}
}

func requireMaintenanceFinishes(t *testing.T, db *DB) {
	db.releases.waitUntilIdle()
	for range 20 {
		releaseStores(t, db)
		require.False(t, db.active.exceedsSize(db.options.MaxActiveSize))
	}
	require.Empty(t, listKeys(t, db.engine, db.getSpace(testGroup).buildKey(tableDirty)))
	require.Zero(t, db.active.size)
	require.NoError(t, db.Verify(t.Context(), testGroup))
}

func TestLoadsWaitForNoStalledReadOfAnotherStore(t *testing.T) {
	const storeCount = 100
	for name, release := range map[string]func(*testing.T, *DB){
		"maintenance": func(t *testing.T, db *DB) { releaseStores(t, db) },
		"load": func(t *testing.T, db *DB) {
			for index := 0; !db.IsReleaseBehind(); index++ {
				db.active.activate(db.getSpace(testGroup), fmt.Sprint("idle-", index))
			}
			assert.NoError(t, db.freeActiveMemory())
			db.releases.waitUntilIdle()
		},
	} {
		t.Run(name, func(t *testing.T) {
			for readNumber := int64(1); ; readNumber++ {
				stalled, resumed, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
				engine := &interruptedEngine{Engine: kv.NewMemory(), interrupt: func() {
					close(stalled)
					select {
					case <-resumed:
					case <-time.After(20 * time.Second):
						t.Errorf("the loads waited for read %d", readNumber)
					}
				}}
				db := openDB(t, engine, buildEvictionOptions(50*time.Millisecond))
				lookUpAndAppend(t, db, "slow", 4)
				releaseStores(t, db)
				lookUpAndAppend(t, db, "slow", 4)
				engine.remainingCount.Store(readNumber)
				go func() {
					defer close(done)
					release(t, db)
				}()
				select {
				case <-done:
					return // Each read has been stalled once.
				case <-stalled:
				}
				for index := range storeCount {
					lookUpAndAppend(t, db, fmt.Sprint("store-", index), 2)
					require.False(t, db.active.exceedsSize(db.options.MaxActiveSize*3/2))
				}
				require.Less(t, len(db.active.byAge), storeCount/2)
				lookUpAndAppend(t, db, "slow", 4)
				close(resumed)
				<-done
				require.False(t, t.Failed())
				requireOutcomes(t, db, "store-0", 2)
				requireMaintenanceFinishes(t, db)
				requireOutcomes(t, db, "slow", 12)
			}
		})
	}
}

func TestEvictionsDuringMaintenanceKeepEveryOutcome(t *testing.T) {
	const storeCount, roundCount, eventsPerRound = 24, 20, 6
	db := openDB(t, kv.NewMemory(), buildEvictionOptions(time.Nanosecond))
	var maintenance sync.WaitGroup
	var isStopped atomic.Bool
	stopMaintenance := func() { isStopped.Store(true); maintenance.Wait() }
	defer stopMaintenance()
	maintenance.Go(func() {
		for now := startTime; !isStopped.Load(); now = now.Add(time.Millisecond) {
			_, err := db.Maintain(now)
			assert.NoError(t, err)
		}
	})
	for index := range storeCount * roundCount {
		lookUpAndAppend(t, db, fmt.Sprint("store-", index%storeCount), eventsPerRound)
		if index%7 == 0 {
			db.evictions.mutex.Lock()
			for _, store := range db.active.listByLastUse() {
				assert.NoError(t, db.evictStore(store))
			}
			db.evictions.mutex.Unlock()
		}
	}
	for index := range storeCount {
		requireOutcomes(t, db, fmt.Sprint("store-", index), roundCount*eventsPerRound)
	}
	stopMaintenance()
	requireMaintenanceFinishes(t, db)
}
