package storage

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// stageMissingBlocks stages a snapshot of source without the blocks that target has, and returns the size of its chunks.
func stageMissingBlocks(t *testing.T, source, target *DB) (installer *Installer, size int) {
	snapshot, err := source.OpenSnapshot(testGroup)
	require.NoError(t, err)
	defer snapshot.Close()
	installer, err = target.BeginInstall(testGroup)
	require.NoError(t, err)
	for isComplete := false; !isComplete; {
		chunk, err := snapshot.Next()
		require.NoError(t, err)
		isComplete, err = installer.Write(chunk)
		require.NoError(t, err)
		if size == 0 {
			require.NoError(t, snapshot.OmitBlocks(installer.BuildInventory()))
		}
		size += len(chunk)
	}
	readSize, totalSize := snapshot.GetProgress()
	require.Equal(t, totalSize, readSize)
	return installer, size
}

func installMissingBlocks(t *testing.T, source, target *DB) (size int) {
	installer, size := stageMissingBlocks(t, source, target)
	require.NoError(t, target.WriteRaft([]RaftUpdate{{Group: testGroup, Install: installer}}, false))
	return size
}

func requireEqualState(t *testing.T, expected, actual *DB) {
	t.Helper()
	require.Equal(t, computeDigest(t, expected), computeDigest(t, actual))
	require.NoError(t, actual.Verify(t.Context(), testGroup))
}

func runErasures(t *testing.T, db *DB) {
	eraser := NewEraser(db)
	_, err := eraser.PlanErasures()
	require.NoError(t, err)
	require.NoError(t, eraser.RunErasures(t.Context()))
	require.Zero(t, eraser.PendingCount())
}

func TestReturningReplicaGetsOnlyTheBlocksThatItLacks(t *testing.T) {
	source, target := openDB(t, kv.NewMemory(), smallOptions), openDB(t, kv.NewMemory(), smallOptions)
	appendEvents(t, source, "store", 10_000)
	releaseStores(t, source)
	fullSize := installMissingBlocks(t, source, target)
	appendEvents(t, source, "store", 200)
	releaseStores(t, source)
	installer, _ := stageMissingBlocks(t, source, target)
	stagedCount := len(listKeys(t, target.engine, installer.space.buildKey(tableSegment)))
	require.Less(t, stagedCount, len(listKeys(t, source.engine, firstSpace.buildKey(tableSegment)))/20)
	require.Less(t, installMissingBlocks(t, source, target), fullSize/2)
	requireEqualState(t, source, target)
}

func TestBlocksOfAnotherHistoryAreNotKept(t *testing.T) {
	source, target := openDB(t, kv.NewMemory(), smallOptions), openDB(t, kv.NewMemory(), smallOptions)
	block := buildBlock(eventlog.StartCursor("store"), eventlog.EventKey{ClientID: "tablet", ID: "other.1"})
	applyCommand(t, target, Command{Term: testTerm, Commits: []StoreCommit{{"store", eventlog.Commit{Block: block}}}})
	for _, db := range []*DB{source, target} {
		appendEvents(t, db, "store", 500)
		releaseStores(t, db)
	}
	installMissingBlocks(t, source, target)
	requireEqualState(t, source, target)
	require.Empty(t, listKeys(t, target.engine, target.getSpace(testGroup).buildKey(tableExtent)))
}

// Replicas take turns as the source, so that extents are sent, extended, merged and deleted.
func TestRandomTransfersBetweenReplicasWithExtents(t *testing.T) {
	storeIDs := []string{"a", "a0", "b", "c"}
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		engines := []*kv.Memory{kv.NewMemory(), kv.NewMemory(), kv.NewMemory()}
		replicas := []*DB{openDB(t, engines[0], smallOptions), openDB(t, engines[1], smallOptions), openDB(t, engines[2], smallOptions)}
		source := replicas[0]
		for sourceIndex, round := 0, 0; round < 20; round++ {
			for _, storeID := range storeIDs {
				if head, _ := source.ReadHead(testGroup, storeID); !head.IsDeleted {
					appendEvents(t, source, storeID, random.IntN(80))
				}
			}
			if random.IntN(15) == 0 {
				applyCommand(t, source, Command{Term: testTerm, DeletedStores: []string{storeIDs[random.IntN(len(storeIDs))]}})
			}
			if random.IntN(4) > 0 {
				releaseStores(t, source)
			}
			targetIndex := (sourceIndex + 1 + random.IntN(2)) % 3
			target := replicas[targetIndex]
			require.NoError(t, target.Sync())
			oldDigest := computeDigest(t, target)
			installMissingBlocks(t, source, target)
			crashed := openDB(t, engines[targetIndex].Crash(random.IntN(engines[targetIndex].UnsyncedWriteCount())), smallOptions)
			runErasures(t, crashed)
			require.Equal(t, oldDigest, computeDigest(t, crashed), "seed %d", seed)
			require.NoError(t, crashed.Verify(t.Context(), testGroup))
			runErasures(t, target)
			requireEqualState(t, source, target)
			source, sourceIndex = target, targetIndex
		}
		extents, err := stateReader{source.engine, source.getSpace(testGroup)}.readAllExtents()
		require.NoError(t, err)
		require.NotEmpty(t, extents)
		for _, dead := range listDeadRanges(source.getSpace(testGroup), extents) {
			key, _, _ := source.engine.GetLast(dead.Start, dead.End)
			require.Nil(t, key)
		}
		expected := computeDigest(t, source)
		installMerge(t, source, buildMergeRequest(t, source))
		require.Equal(t, expected.Hash, computeDigest(t, source).Hash)
	}
}
