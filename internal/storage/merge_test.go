package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/storage/kv"
)

func TestMergeTakesEachStoreFromTheMostRecentReplicaThatCanReadIt(t *testing.T) {
	buildReplica := func(eventCounts map[string]int, damagedKeys ...[]byte) *DB {
		db := openDB(t, kv.NewMemory(), smallOptions)
		for storeID, eventCount := range eventCounts {
			appendEvents(t, db, storeID, eventCount)
		}
		releaseStores(t, db)
		var damage kv.Batch
		for _, key := range damagedKeys {
			damage.Set(key, []byte("damaged"))
		}
		require.NoError(t, db.engine.Write(&damage, true))
		return db
	}
	first := space{group: testGroup}
	source := buildReplica(map[string]int{"a": 10, "b": 10, "c": 10, "d": 10})
	donors := []*DB{
		buildReplica(map[string]int{"a": 300, "b": 300, "c": 300, "d": 300, "e": 300, "f": 1, "g": 1, "h": 1},
			first.buildKey(tableHead, "b"), first.buildKey(tableHead, "f"), first.buildSegmentKey("c", 300)),
		buildReplica(map[string]int{"a": 200, "b": 200, "c": 200, "d": 200}, first.buildSegmentKey("c", 200)),
	}
	applyCommand(t, donors[0], Command{Term: testTerm, DeletedStores: []string{"d"}})
	stageDonors := func() *Installer {
		staged, err := source.BeginInstall(testGroup)
		require.NoError(t, err)
		for _, donor := range donors {
			view, err := donor.OpenView(testGroup)
			require.NoError(t, err)
			require.NoError(t, staged.StageStores(t.Context(), view))
			require.NoError(t, view.Close())
		}
		require.NoError(t, staged.StageRemainingStores())
		return staged
	}
	requireHeads := func(expected map[string]uint64) {
		stores, err := source.ListStores(testGroup, "", 0)
		require.NoError(t, err)
		actual := map[string]uint64{}
		for _, store := range stores {
			actual[store.ID] = store.Head.Seq
		}
		require.Equal(t, expected, actual)
		require.NoError(t, source.Verify(t.Context(), testGroup))
	}

	// A restart before the Bootstrap leaves the replica as it was.
	stageDonors()
	source = openDB(t, source.engine, smallOptions)
	requireHeads(map[string]uint64{"a": 10, "b": 10, "c": 10, "d": 10})
	require.Empty(t, listKeys(t, source.engine, first.next().buildPrefix(0)))

	staged := stageDonors()
	appendEvents(t, source, "a", 1)
	appendEvents(t, source, "c", 1)
	bootstrap := &Bootstrap{Applied: EntryID{1000, 1000}, KeepsStores: true, NewerStores: staged}
	require.NoError(t, source.WriteRaft([]RaftUpdate{{Group: testGroup, Bootstrap: bootstrap}}, true))
	for range 2 {
		requireHeads(map[string]uint64{"a": 300, "b": 200, "c": 11, "d": 0, "e": 300, "g": 1, "h": 1})
		outcome, _, err := findOutcome(source, testGroup, "a", buildCounterKey(250))
		require.NoError(t, err)
		require.EqualValues(t, 250, outcome.Seq)
		source = openDB(t, source.engine, smallOptions)
	}
}
