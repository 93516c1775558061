package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// A replica that catches up applies a deletion, a revival and the later commits in one batch.
func TestRevivedStoreIsEqualInAnyBatches(t *testing.T) {
	start := eventlog.StartCursor("store")
	newCommit := func(tombstoneCounter uint64, counters ...uint64) Command {
		var keys []eventlog.EventKey
		for _, counter := range counters {
			keys = append(keys, buildCounterKey(counter))
		}
		return Command{Commits: []StoreCommit{{"store", eventlog.Commit{Block: buildBlock(start, keys...), Tombstones: []eventlog.EventKey{buildCounterKey(tombstoneCounter)}}}}}
	}
	revival := Command{RevivedStores: []string{"store"}}
	commands := []Command{newCommit(900, 1, 2, 3), {DeletedStores: []string{"store"}}, revival, newCommit(7, 3, 4), revival}
	// Bit i of boundaries ends a batch after command i.
	for boundaries := range 1 << len(commands) {
		db := openDB(t, kv.NewMemory(), Options{})
		var entries []*raftpb.Entry
		for index, command := range commands {
			command.Term = testTerm
			if entries = append(entries, newEntry(uint64(index+1), testTerm, EncodeCommand(command))); boundaries&(1<<index) != 0 || index == len(commands)-1 {
				_, err := db.Apply([]ApplyRequest{{Group: testGroup, Entries: entries}})
				require.NoError(t, err)
				if entries = nil; boundaries>>(len(commands)-1) == 1 {
					releaseStores(t, db)
				}
			}
		}
		for range 2 {
			outcomes := map[uint64]uint64{}
			for _, counter := range []uint64{1, 2, 3, 4, 7, 900} {
				outcome, isFound, err := findOutcome(db, testGroup, "store", buildCounterKey(counter))
				if require.NoError(t, err); isFound {
					outcomes[counter] = outcome.Seq
				}
			}
			require.Equal(t, map[uint64]uint64{3: 1, 4: 2, 7: 0}, outcomes, "boundaries %b", boundaries)
			require.NoError(t, db.Verify(t.Context(), testGroup), "boundaries %b", boundaries)
			releaseStores(t, db)
		}
	}
}

func TestMergeKeepsARevivedStore(t *testing.T) {
	for _, isRevivalApplied := range []bool{false, true} {
		history := newTestHistory()
		history.addEvents(10, "store")
		history.addCommand(Command{DeletedStores: []string{"store"}})
		deletionIndex := history.getLastIndex()
		source := history.buildReplica(t, deletionIndex)
		history.addCommand(Command{RevivedStores: []string{"store"}})
		clear(history.heads)
		history.addEvents(20, "store")
		donor := history.buildReplica(t, map[bool]uint64{false: deletionIndex, true: history.getLastIndex()}[isRevivalApplied])
		damageKeys(t, donor, firstSpace.buildKey(tableHead, "store"))
		installMerge(t, source, buildMergeRequest(t, source, donor))
		requireHeadSeqs(t, source, map[string]int{"store": 20})
	}
}

func TestMergeKeepsAnUnfinishedRevivalClosed(t *testing.T) {
	history := newTestHistory()
	history.addEvents(10, "damaged")
	for _, storeID := range []string{"applied", "ended", "unapplied"} {
		history.addCommand(Command{DeletedStores: []string{storeID}, RevivedStores: []string{storeID}, Values: []Value{NewPhaseValue(storeID, PhaseRestoring)}})
	}
	appliedIndex := history.getLastIndex() - 1
	history.addCommand(Command{Values: []Value{NewRestoreValue("ended", 7), NewPhaseValue("ended", PhaseOpen)}})
	source, donor := history.buildReplica(t, appliedIndex), history.buildReplica(t, appliedIndex)
	damageKeys(t, source, firstSpace.buildKey(tableHead, "damaged"))
	installMerge(t, source, buildMergeRequest(t, source, donor))
	merged, err := source.ReadHistory(testGroup)
	require.NoError(t, err)
	require.Equal(t, map[string]StorePhase{"applied": PhaseRestoring, "unapplied": PhaseRestoring}, merged.Phases)
	require.Equal(t, map[string]uint64{"ended": 7}, merged.RestoreIDs)
}
