package storage

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

func TestApplyRefusesInvalidCommits(t *testing.T) {
	db := openDB(t, kv.NewMemory(), smallOptions)
	start := eventlog.StartCursor("store")
	for name, damage := range map[string]func(*StoreCommit){
		"end hash":     func(c *StoreCommit) { c.Commit.Block.End.Hash++ },
		"event count":  func(c *StoreCommit) { c.Commit.Block.End.Seq++ },
		"plain size":   func(c *StoreCommit) { c.Commit.Block.PlainSize = -100 },
		"compression":  func(c *StoreCommit) { c.Commit.Block.IsCompressed = true },
		"records":      func(c *StoreCommit) { c.Commit.Block = eventlog.NewBlock(start, []byte{9}, 1) },
		"store ID":     func(c *StoreCommit) { c.StoreID = "a\x00b" },
		"tombstone ID": func(c *StoreCommit) { c.Commit.Tombstones = []eventlog.EventKey{{ClientID: "a\x00b", ID: "c"}} },
	} {
		commit := StoreCommit{"store", eventlog.Commit{Block: buildBlock(start, buildCounterKey(1))}}
		damage(&commit)
		require.Equal(t, StatusInvalid, applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{commit}})[0].Status, name)
	}
	stale := Command{Term: testTerm - 1, Commits: []StoreCommit{{"store", eventlog.Commit{Block: buildBlock(start, buildCounterKey(1))}}}, DeletedStores: []string{"store"}}
	results := applyCommand(t, db, stale)
	require.Equal(t, []Status{StatusTermMismatch, StatusTermMismatch}, []Status{results[0].Status, results[1].Status})
	digest := computeDigest(t, db)
	require.EqualValues(t, 8, digest.Applied.Index)
	require.Zero(t, digest.StoreCount)
}

func TestFailedApplyChangesNothing(t *testing.T) {
	engine := kv.NewMemory()
	db := openDB(t, engine, smallOptions)
	head := appendEvents(t, db, "store", 2)
	command := EncodeCommand(Command{Term: testTerm, Commits: []StoreCommit{{"store", eventlog.Commit{Block: buildBlock(head, buildCounterKey(3))}}}})
	valid := ApplyRequest{Group: testGroup, Entries: []*raftpb.Entry{newEntry(2, testTerm, command)}}
	requireEventCount := func(eventCount uint64) {
		for counter, isExpected := range map[uint64]bool{eventCount: true, eventCount + 1: false} {
			_, isFound, err := findOutcome(db, testGroup, "store", buildCounterKey(counter))
			require.NoError(t, err)
			require.Equal(t, isExpected, isFound)
		}
		require.Equal(t, eventCount, computeDigest(t, db).EventCount)
	}

	_, err := db.Apply([]ApplyRequest{valid, {Group: 9, Entries: []*raftpb.Entry{newEntry(1, testTerm, command[1:])}}})
	var groupErr *GroupError
	require.ErrorAs(t, err, &groupErr)
	require.ErrorIs(t, err, eventlog.ErrCorrupt)
	require.EqualValues(t, 9, groupErr.Group)
	requireEventCount(2)

	results, err := db.Apply([]ApplyRequest{valid})
	require.NoError(t, err)
	require.Equal(t, StatusCommitted, results[0].Status)
	requireEventCount(3)

	engine.FailWrites(syscall.ENOSPC)
	_, err = db.Apply([]ApplyRequest{{Group: testGroup, Entries: []*raftpb.Entry{newEntry(3, testTerm, EncodeCommand(Command{Term: testTerm, DeletedStores: []string{"store"}}))}}})
	require.ErrorIs(t, err, kv.ErrFailed)
	require.ErrorIs(t, db.Sync(), kv.ErrFailed)
	require.EqualValues(t, 3, computeDigest(t, openDB(t, engine.Clone(), smallOptions)).EventCount)
}

func TestTruncationNeverPassesDurableState(t *testing.T) {
	engine := kv.NewMemory()
	db := openDB(t, engine, smallOptions)
	require.NoError(t, db.WriteRaft([]RaftUpdate{{Group: testGroup, Entries: []*raftpb.Entry{newEntry(1, testTerm, nil)}}}, true))
	appendEvents(t, db, "store", 3)
	require.Zero(t, engine.UnsyncedWriteCount(), "a small commit must stay in memory")
	require.NoError(t, db.WriteRaft([]RaftUpdate{{Group: testGroup, Truncate: EntryID{1, testTerm}}}, false))
	for keptCount := range engine.UnsyncedWriteCount() + 1 {
		recovered := openDB(t, engine.Crash(keptCount), smallOptions)
		state, err := recovered.LoadGroup(testGroup)
		require.NoError(t, err)
		require.LessOrEqual(t, state.Truncated.Index, state.Applied.Index)
		require.Equal(t, 3*state.Applied.Index, computeDigest(t, recovered).EventCount)
	}
}

func TestDeletedStoreKeepsOnlyItsHead(t *testing.T) {
	db := openDB(t, kv.NewMemory(), smallOptions)
	appendEvents(t, db, "store", 100)
	applyCommand(t, db, Command{Term: testTerm, DeletedStores: []string{"store"}})
	releaseStores(t, db)
	space := db.getSpace(testGroup)
	require.Equal(t, []string{string(space.buildKey(tableApplied)), string(space.buildKey(tableHead, "store"))}, listKeys(t, db.engine, []byte{spaceState}))
}

func TestListStoresPages(t *testing.T) {
	db := openDB(t, kv.NewMemory(), smallOptions)
	for _, storeID := range []string{"b", "a1", "a"} {
		appendEvents(t, db, storeID, 1)
	}
	for afterStoreID, expected := range map[string][]string{"": {"a", "a1"}, "a": {"a1", "b"}, "a2": {"b"}, "b": nil} {
		stores, err := db.ListStores(testGroup, afterStoreID, 2)
		require.NoError(t, err)
		var actual []string
		for _, store := range stores {
			actual = append(actual, store.ID)
		}
		require.Equal(t, expected, actual)
	}
}

func TestImportedBlockIsStoredAsItIs(t *testing.T) {
	db := openDB(t, kv.NewMemory(), smallOptions)
	block := buildBlock(appendEvents(t, db, "store", 2), buildCounterKey(3), buildCounterKey(4)).Compress()
	applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{"store", eventlog.Commit{Block: block}}}})
	appendEvents(t, db, "store", 100)
	releaseStores(t, db)
	blocks, err := db.ReadBlocks(testGroup, "store", 3, 1)
	require.NoError(t, err)
	block.IsSealed = true
	require.Equal(t, []eventlog.Block{block}, blocks)
}

func TestSlowStoreHasFewSegments(t *testing.T) {
	db := openDB(t, kv.NewMemory(), Options{})
	for range 1000 {
		appendEvents(t, db, "store", 1)
		releaseStores(t, db)
	}
	require.LessOrEqual(t, len(listKeys(t, db.engine, db.getSpace(testGroup).buildKey(tableSegment))), 10)
	require.NoError(t, db.Verify(t.Context(), testGroup))
}

func TestMaintainBoundsMemory(t *testing.T) {
	const maxSize = 10 * activeStoreSize
	db := openDB(t, kv.NewMemory(), Options{MaxActiveSize: maxSize})
	for index := range 100 {
		appendEvents(t, db, fmt.Sprint("store", index), 3)
	}
	maintainFully(t, db, startTime)
	require.LessOrEqual(t, db.active.size, int64(maxSize))
	require.NotEmpty(t, db.active.stores)
}

func TestSealingKeepsConflictKeysWithinMaxActiveSize(t *testing.T) {
	const maxSize, eventCount = 1 << 20, 20
	db := openDB(t, kv.NewMemory(), Options{BlockSize: 2000, MaxActiveSize: maxSize})
	var records []byte
	for index := range eventCount {
		event := eventlog.Event{ClientID: "tablet", ID: fmt.Sprint("p.", index+1), Type: "noted", Data: []byte("1")}
		for keyIndex := range 64 {
			event.ConflictKeys = append(event.ConflictKeys, fmt.Sprint(index, "/", keyIndex))
		}
		records = eventlog.AppendRecord(records, &event)
	}
	for index := range 100 {
		storeID := fmt.Sprint("store", index)
		block := eventlog.NewBlock(eventlog.StartCursor(storeID), records, eventCount)
		applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{storeID, eventlog.Commit{Block: block}}}})
		require.NoError(t, db.Sync())
		require.NoError(t, db.maintainStore(db.active.find(testGroup, storeID)))
		require.NotEmpty(t, listSealedEnds(t, db, storeID))
	}
	require.LessOrEqual(t, db.active.size, int64(maxSize))
}

func TestOverdueStoreIsSealedFirst(t *testing.T) {
	options := Options{BlockSize: 1 << 10, ActivePeriod: time.Minute}
	db, now := openDB(t, kv.NewMemory(), options), time.Unix(1, 0)
	maintainFully(t, db, now)
	fillTail := func(storeID string, size int) {
		for head := (Head{}); head.LogSize < uint64(size); head, _ = db.ReadHead(testGroup, storeID) {
			appendEvents(t, db, storeID, 1)
		}
		require.NoError(t, db.Sync())
	}
	fillTail("slow", options.BlockSize)
	require.False(t, db.IsMaintenanceOverdue())
	fillTail("busy", 2*options.BlockSize)
	require.True(t, db.IsMaintenanceOverdue())

	hasMore, err := db.Maintain(now)
	require.NoError(t, err)
	require.True(t, hasMore)
	require.Len(t, listSealedEnds(t, db, "busy"), 1)
	require.Empty(t, listSealedEnds(t, db, "slow"))
	require.False(t, db.IsMaintenanceOverdue())

	db.active.setTime(now.Add(options.ActivePeriod))
	require.False(t, db.IsMaintenanceOverdue())
	db.active.setTime(now.Add(2 * options.ActivePeriod))
	require.True(t, db.IsMaintenanceOverdue(), "the stores' memory was not released")
}

func TestReadsDuringWritesAndMaintenance(t *testing.T) {
	db := openDB(t, openPebble(t, vfs.NewMem()), smallOptions)
	defer db.Close()
	var confirmedSeq atomic.Uint64
	var isDone atomic.Bool
	var group errgroup.Group
	repeat := func(step func(round uint64) error) {
		group.Go(func() error {
			for round := uint64(0); !isDone.Load(); round++ {
				if err := step(round); err != nil {
					return err
				}
				time.Sleep(10 * time.Microsecond)
			}
			return nil
		})
	}
	confirmedSeq.Store(appendEvents(t, db, "store", 1).Seq)
	repeat(func(round uint64) error {
		_, err := db.Maintain(startTime.Add(time.Duration(round) * 300 * time.Millisecond))
		return err
	})
	repeat(func(round uint64) error {
		seq := confirmedSeq.Load()
		seq -= round % min(seq, 100)
		if outcome, _, err := findOutcome(db, testGroup, "store", buildCounterKey(seq)); err != nil || outcome.Seq != seq {
			return fmt.Errorf("outcome of event %d is %d (%w)", seq, outcome.Seq, err)
		}
		return nil
	})
	repeat(func(round uint64) error {
		seq := confirmedSeq.Load()
		blocks, err := db.ReadBlocks(testGroup, "store", seq-1-round%min(seq, 100), 1<<20)
		if err != nil || len(blocks) == 0 || blocks[len(blocks)-1].End.Seq < seq {
			return fmt.Errorf("%d blocks do not reach seq %d (%w)", len(blocks), seq, err)
		}
		return nil
	})
	for round := range 2000 {
		confirmedSeq.Store(appendEvents(t, db, "store", 1+round%5).Seq)
		if round%200 == 0 {
			installChunks(t, db, readChunks(t, db))
		}
	}
	isDone.Store(true)
	require.NoError(t, group.Wait())
	require.NoError(t, db.Verify(t.Context(), testGroup))
}
