package storage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
	"github.com/wistera/lineal/internal/storage/lookup"
	"github.com/wistera/lineal/internal/storage/lookup/lookuptest"
)

func drawKeys(random *rand.Rand, keyCount int) eventlog.Scope {
	keys := eventlog.Scope{}
	for range keyCount {
		keys = append(keys, fmt.Sprint("job/", random.IntN(1+random.IntN(300))))
	}
	return keys
}

func drawCommit(random *rand.Rand, head eventlog.Cursor) eventlog.Commit {
	var records []byte
	eventCount := 1 + random.IntN(30)
	for index := range eventCount {
		key := buildCounterKey(head.Seq + uint64(index) + 1)
		event := eventlog.Event{ClientID: key.ClientID, ID: key.ID, Type: "noted", Data: []byte("{}")}
		if random.IntN(500) > 0 {
			event.ConflictKeys = drawKeys(random, random.IntN(3))
		}
		records = eventlog.AppendRecord(records, &event)
	}
	block := eventlog.NewBlock(head, records, eventCount)
	if random.IntN(10) == 0 {
		block = block.Compress()
	}
	return eventlog.Commit{Block: block}
}

func drawBatch(random *rand.Rand, headSeq uint64) (batch lookup.Batch) {
	for range 1 + random.IntN(8) {
		afterSeq := random.Uint64N(headSeq)
		query := lookup.ConflictQuery{Keys: drawKeys(random, 1+random.IntN(3)), AfterSeq: afterSeq, UntilSeq: headSeq - random.Uint64N(headSeq-afterSeq)}
		for range random.IntN(2) * int(headSeq) {
			query.Excluded.Add(1 + random.Uint64N(headSeq))
		}
		batch.Conflicts = append(batch.Conflicts, query)
		batch.Events = append(batch.Events, lookup.EventQuery{Key: buildCounterKey(random.Uint64N(2 * headSeq)), NeedsRecordHash: true})
	}
	return batch
}

func TestLookupsMatchModel(t *testing.T) {
	for seed := range uint64(4) {
		random, engine := rand.New(rand.NewPCG(seed, 0)), kv.NewMemory()
		// The log starts without a conflict index, like the data of format version 2.
		unindexed := smallOptions
		unindexed.SpanSize = 1 << 30
		db, head := openDB(t, engine, unindexed), eventlog.StartCursor("store")
		var log lookuptest.Log
		for step := range 200 {
			commit := drawCommit(random, head)
			applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{"store", commit}}})
			require.NoError(t, log.ApplyCommit(commit))
			switch head = commit.Block.End; random.IntN(10) {
			case 0:
				releaseStores(t, db)
			case 1:
				maintainFully(t, db, startTime)
			}
			if step%50 == 49 {
				require.NoError(t, db.Sync())
				db = openDB(t, engine, smallOptions)
			}
			actual := drawBatch(random, head.Seq)
			expected := lookup.Batch{Events: slices.Clone(actual.Events), Conflicts: slices.Clone(actual.Conflicts)}
			log.RunLookup(&expected)
			require.NoError(t, db.RunLookup(testGroup, "store", &actual))
			require.Equal(t, expected, actual)
		}
		releaseStores(t, db)
		progress, err := stateReader{engine, db.getSpace(testGroup)}.readSpanProgress("store")
		require.NoError(t, err)
		require.Greater(t, progress.seq, head.Seq*9/10)

		applyCommand(t, db, Command{Term: testTerm, DeletedStores: []string{"store"}})
		require.Empty(t, listKeys(t, engine, db.getSpace(testGroup).buildKey(tableConflict)))
		require.ErrorIs(t, db.RunLookup(testGroup, "store", new(drawBatch(random, head.Seq))), errStoreRemoved)
	}
}

// observedEngine calls beforeRead, if it is set, before each read.
type observedEngine struct {
	kv.Engine
	beforeRead atomic.Pointer[func()]
}

func (e *observedEngine) reportRead() {
	if beforeRead := e.beforeRead.Load(); beforeRead != nil {
		(*beforeRead)()
	}
}

func (e *observedEngine) Get(key []byte) ([]byte, bool, error) {
	e.reportRead()
	return e.Engine.Get(key)
}

func (e *observedEngine) Scan(start, end []byte, visit func(key, value []byte) (bool, error)) error {
	e.reportRead()
	return e.Engine.Scan(start, end, visit)
}

func (e *observedEngine) GetSorted(keys [][]byte, visit func(index int, value []byte) error) error {
	e.reportRead()
	return e.Engine.GetSorted(keys, visit)
}

func TestNoReadBlocksApply(t *testing.T) {
	engine := &observedEngine{Engine: kv.NewMemory()}
	db := openDB(t, engine, smallOptions)
	head := appendEvents(t, db, "store", 300)
	require.NoError(t, db.Sync())
	db, readCount := openDB(t, engine, smallOptions), 0
	engine.beforeRead.Store(new(func() {
		readCount++
		require.True(t, db.stateMutex.TryLock())
		db.stateMutex.Unlock()
		if store := db.active.find(testGroup, "store"); store != nil {
			require.True(t, store.mutex.TryLock())
			store.mutex.Unlock()
		}
	}))
	random := rand.New(rand.NewPCG(1, 0))
	for index := range uint64(30) {
		releaseStores(t, db)
		isLookedUp := index%2 == 0
		if isLookedUp {
			require.NoError(t, db.RunLookup(testGroup, "store", new(drawBatch(random, head.Seq))))
		}
		commit := drawCommit(random, head)
		entry := newEntry(index+2, testTerm, EncodeCommand(Command{Term: testTerm, Commits: []StoreCommit{{"store", commit}}}))
		requests := []ApplyRequest{{Group: testGroup, Entries: []*raftpb.Entry{entry}, MayDefer: true}}
		results, err := db.Apply(requests)
		if !isLookedUp {
			require.Empty(t, results)
			db.LoadState(testGroup, requests[0].Missing)
			results, err = db.Apply(requests)
		}
		require.NoError(t, err)
		require.Equal(t, StatusCommitted, results[0].Status)
		head = commit.Block.End
	}
	require.Positive(t, readCount)
}
