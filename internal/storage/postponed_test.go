package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// toggleHeadDamage damages the head of a store, or repairs it.
func toggleHeadDamage(t *testing.T, engine kv.Engine, storeID string) {
	key := space{group: testGroup}.buildKey(tableHead, storeID)
	value, _, err := engine.Get(key)
	require.NoError(t, err)
	value[0] ^= 1
	var batch kv.Batch
	batch.Set(key, value)
	require.NoError(t, engine.Write(&batch, true))
}

// postponeCommits returns the engine after two commits to the store "damaged", and the head that follows them.
func postponeCommits(t *testing.T) (*kv.Memory, eventlog.Cursor) {
	engine := kv.NewMemory()
	db := openDB(t, engine, smallOptions)
	first := buildBlock(appendEvents(t, db, "damaged", 1), buildCounterKey(2))
	second := buildBlock(first.End, buildCounterKey(3))
	require.NoError(t, db.Sync())
	toggleHeadDamage(t, engine, "damaged")

	db = openDB(t, engine, smallOptions)
	intact := buildBlock(eventlog.StartCursor("intact"), buildCounterKey(1))
	command := Command{Term: testTerm, Commits: []StoreCommit{
		{"damaged", eventlog.Commit{Block: first}}, {"intact", eventlog.Commit{Block: intact}}, {"damaged", eventlog.Commit{Block: second}},
	}}
	request := ApplyRequest{Group: testGroup, Entries: []*raftpb.Entry{newEntry(2, testTerm, EncodeCommand(command))}}
	_, err := db.Apply([]ApplyRequest{request})
	require.ErrorIs(t, err, eventlog.ErrCorrupt)
	request.MayPostpone = true
	results, err := db.Apply([]ApplyRequest{request})
	require.NoError(t, err)
	require.Equal(t, []Status{StatusPostponed, StatusCommitted, StatusPostponed}, []Status{results[0].Status, results[1].Status, results[2].Status})
	require.NoError(t, db.Sync())
	return engine, second.End
}

func TestPostponedCommitsAreAppliedOnceTheirStoreIsReadable(t *testing.T) {
	engine, expectedHead := postponeCommits(t)
	db := openDB(t, engine, smallOptions)
	toggleHeadDamage(t, engine, "damaged")
	_, err := db.ReadHead(testGroup, "damaged")
	require.ErrorIs(t, err, eventlog.ErrCorrupt, "the head lacks the postponed events")
	_, _, err = findOutcome(db, testGroup, "damaged", buildCounterKey(2))
	require.ErrorIs(t, err, eventlog.ErrCorrupt)
	_, err = db.OpenSnapshot(testGroup)
	require.ErrorIs(t, err, eventlog.ErrCorrupt)
	require.EqualValues(t, 2, appendEvents(t, db, "intact", 1).Seq)
	require.NoError(t, db.Sync())

	db = openDB(t, engine, smallOptions)
	head, err := db.ReadHead(testGroup, "damaged")
	require.NoError(t, err)
	require.Equal(t, expectedHead, head.Cursor)
	require.NoError(t, db.Verify(t.Context(), testGroup))
	require.Empty(t, listKeys(t, engine, groupKey(testGroup, fieldPostponed)))
}

func TestDeletionOrSnapshotEndsTheDamageOfAStore(t *testing.T) {
	intact, _ := newPopulatedDB(t)
	for name, repair := range map[string]func(*DB){
		"deletion": func(db *DB) {
			require.Equal(t, StatusDeleted, applyCommand(t, db, Command{Term: testTerm, DeletedStores: []string{"damaged"}})[0].Status)
		},
		"snapshot": func(db *DB) { installChunks(t, db, readChunks(t, intact)) },
	} {
		engine, _ := postponeCommits(t)
		db := openDB(t, engine, smallOptions)
		repair(db)
		releaseStores(t, db)
		require.NoError(t, db.Verify(t.Context(), testGroup), name)
		require.Empty(t, listKeys(t, engine, groupKey(testGroup, fieldPostponed)), name)
	}
}
