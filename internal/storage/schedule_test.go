package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// plainSizeEngine counts the bytes of the uncompressed log segments that it is given.
type plainSizeEngine struct {
	kv.Engine
	plainSize int
}

func (e *plainSizeEngine) Write(batch *kv.Batch, shouldSync bool) error {
	kv.VisitOperations(batch.Bytes(), func(kind kv.OperationKind, key, value []byte) {
		if kind == kv.OperationSet && key[0] == spaceState && key[spacePrefixSize] == tableSegment {
			if written, _ := decodeSegment(value[:len(value)-checksumSize]); !written.IsCompressed {
				e.plainSize += written.PlainSize
			}
		}
	})
	return e.Engine.Write(batch, shouldSync)
}

func TestBusyStoreIsSealedFromMemory(t *testing.T) {
	engine := &plainSizeEngine{Engine: kv.NewMemory()}
	db := openDB(t, engine, Options{BlockSize: 16 << 10})
	for range 300 {
		maintainFully(t, db, startTime)
		appendEvents(t, db, "store", 37)
	}
	head, err := db.ReadHead(testGroup, "store")
	require.NoError(t, err)
	require.Less(t, engine.plainSize, int(head.LogSize)/20)
	require.GreaterOrEqual(t, len(listSealedEnds(t, db, "store")), int(head.LogSize)/db.options.BlockSize-3)
	require.NoError(t, db.Verify(t.Context(), testGroup))
}

func TestStoreInConstantUseIsCompressedAndIndexed(t *testing.T) {
	db := openDB(t, kv.NewMemory(), Options{BlockSize: 32 << 10})
	reader := stateReader{db.engine, db.getSpace(testGroup)}
	for step := range 1000 {
		maintainFully(t, db, startTime.Add(time.Duration(step)*3*time.Second))
		appendEvents(t, db, "store", 1)
		head, err := reader.readHead("store")
		require.NoError(t, err)
		require.Less(t, head.Seq-head.indexedSeq, uint64(130))
		plainSize := 0
		require.NoError(t, reader.scanSegments("store", head.sealedSeq, func(current *segment) (bool, error) {
			if !current.IsCompressed {
				plainSize += current.PlainSize
			}
			return true, nil
		}))
		require.Less(t, plainSize, db.options.BlockSize/plainTailDivisor)
	}
	releaseStores(t, db)
	require.Len(t, listKeys(t, db.engine, reader.space.buildKey(tableSegment)), len(listSealedEnds(t, db, "store"))+1)
	require.NoError(t, db.Verify(t.Context(), testGroup))
}

func TestChangesDuringTheCompressionOfATail(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *DB){
		"commit": func(t *testing.T, db *DB) { appendEvents(t, db, "store", 40) },
		"checkpoint": func(t *testing.T, db *DB) {
			appendEvents(t, db, "store", 1)
			require.NoError(t, db.Sync())
			appendEvents(t, db, "store", 200)
		},
		"deletion": func(t *testing.T, db *DB) {
			applyCommand(t, db, Command{Term: testTerm, DeletedStores: []string{"store"}})
		},
		"snapshot": func(t *testing.T, db *DB) {
			installChunks(t, db, readChunks(t, db))
			appendEvents(t, db, "store", 200)
		},
	} {
		t.Run(name, func(t *testing.T) {
			db := openDB(t, kv.NewMemory(), smallOptions)
			appendEvents(t, db, "store", 5)
			require.NoError(t, db.Sync())
			appendEvents(t, db, "store", 70)
			rewrite, err := db.prepareRewrite(db.active.find(testGroup, "store"))
			require.NoError(t, err)
			require.Len(t, rewrite.runs, 3)
			change(t, db)
			expectedHead, err := db.ReadHead(testGroup, "store")
			require.NoError(t, err)

			require.NoError(t, db.checkpointWithRewrites([]uint64{testGroup}, []tailRewrite{rewrite}))
			restarted := openDB(t, db.engine, smallOptions)
			require.NoError(t, restarted.Verify(t.Context(), testGroup))
			head, err := restarted.ReadHead(testGroup, "store")
			require.NoError(t, err)
			require.Equal(t, expectedHead, head)
		})
	}
}

// applyToGroups commits eventCounts[i] events to a new store in group i, in one call.
func applyToGroups(t *testing.T, db *DB, eventCounts ...int) {
	var requests []ApplyRequest
	for group, eventCount := range eventCounts {
		storeID, keys := fmt.Sprint("store", group), make([]eventlog.EventKey, eventCount)
		for index := range keys {
			keys[index] = buildCounterKey(uint64(index))
		}
		command := Command{Term: testTerm, Commits: []StoreCommit{{storeID, eventlog.Commit{Block: buildBlock(eventlog.StartCursor(storeID), keys...)}}}}
		requests = append(requests, ApplyRequest{Group: uint64(group), Entries: []*raftpb.Entry{newEntry(1, testTerm, EncodeCommand(command))}})
	}
	_, err := db.Apply(requests)
	require.NoError(t, err)
}

func listCheckpointIndexes(db *DB) []uint64 {
	return []uint64{db.GetCheckpointIndex(0), db.GetCheckpointIndex(1), db.GetCheckpointIndex(2)}
}

func TestLargestBuffersAreWrittenFirst(t *testing.T) {
	db := openDB(t, kv.NewMemory(), Options{MaxBufferSize: 8000})
	maintainFully(t, db, startTime)
	applyToGroups(t, db, 10, 60, 20)
	require.True(t, db.IsMaintenanceOverdue())
	maintainFully(t, db, startTime)
	require.Equal(t, []uint64{0, 1, 0}, listCheckpointIndexes(db))
	require.False(t, db.IsMaintenanceOverdue())
	maintainFully(t, db, startTime.Add(db.options.CheckpointInterval))
	require.Equal(t, []uint64{1, 1, 1}, listCheckpointIndexes(db))
}

func TestApplyWritesOnlyTheExcessOverMaxBufferSize(t *testing.T) {
	db := openDB(t, kv.NewMemory(), Options{MaxBufferSize: 8000})
	applyToGroups(t, db, 50, 50, 50)
	require.Equal(t, []uint64{1, 0, 0}, listCheckpointIndexes(db))
}

func TestImportLeavesTheMemoryOfAStoreInUse(t *testing.T) {
	db := openDB(t, kv.NewMemory(), Options{})
	maintainFully(t, db, startTime)
	imported := eventlog.EventKey{ClientID: "retired", ID: "p.1"}
	block := buildBlock(eventlog.StartCursor("store"), imported).Compress()
	applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{"store", eventlog.Commit{Block: block}}}})
	for second := range 31 {
		appendEvents(t, db, "store", 1)
		maintainFully(t, db, startTime.Add(time.Duration(second)*time.Second))
	}
	require.Len(t, db.active.find(testGroup, "store").index.sources, 1)
	outcome, _, err := findOutcome(db, testGroup, "store", imported)
	require.NoError(t, err)
	require.Equal(t, uint64(1), outcome.Seq)
}

func TestIdleSourceKeepsItsUnindexedEvents(t *testing.T) {
	db := openDB(t, kv.NewMemory(), Options{})
	key := buildCounterKey(1)
	block := buildBlock(eventlog.StartCursor("store"), key).Compress()
	applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{"store", eventlog.Commit{Block: block}}}})
	db.active.find(testGroup, "store").discardIdleSources()
	outcome, _, err := findOutcome(db, testGroup, "store", key)
	require.NoError(t, err)
	require.Equal(t, uint64(1), outcome.Seq)
}
