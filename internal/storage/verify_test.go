package storage

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// longLogCount is the number of events of a log that Verify reads in several steps.
const longLogCount = 10_000

// countingEngine counts its views.
type countingEngine struct {
	kv.Engine
	openedCount, closedCount int
}

type countedView struct {
	kv.View
	engine *countingEngine
}

func (e *countingEngine) NewView() (kv.View, error) {
	view, err := e.Engine.NewView()
	e.openedCount++
	return countedView{view, e}, err
}

func (v countedView) Close() error {
	v.engine.closedCount++
	return v.View.Close()
}

// openLongLog returns a database whose store "a" has longLogCount events in small unsealed segments.
func openLongLog(t *testing.T) (*DB, *countingEngine) {
	engine := &countingEngine{Engine: openPebble(t, vfs.NewMem())}
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	db := openDB(t, engine, Options{BlockSize: 100_000})
	for range 100 {
		appendEvents(t, db, "a", longLogCount/100)
		computeDigest(t, db) // its checkpoint ends the segment
	}
	engine.openedCount, engine.closedCount = 0, 0
	return db, engine
}

// countSteps returns the number of pauses of a Verify in one snapshot.
func countSteps(t *testing.T, db *DB) (stepCount int) {
	require.NoError(t, db.VerifyPaced(t.Context(), testGroup, func() bool { stepCount++; return false }))
	return stepCount
}

func TestVerifyPausesWithinAStore(t *testing.T) {
	db, _ := newPopulatedDB(t)
	for range 20 {
		appendEvents(t, db, "store", 1000)
	}
	snapshot, err := db.OpenSnapshot(testGroup)
	require.NoError(t, err)
	defer snapshot.Close()
	pauseCount := 0
	require.NoError(t, (&verifier{db, snapshot}).verifyStore(t.Context(), "store", func() bool { pauseCount++; return false }))
	require.GreaterOrEqual(t, pauseCount, 3, "the log has more than 1 MB")
}

func TestPacedVerifyHoldsOnlyItsLatestSnapshot(t *testing.T) {
	db, engine := openLongLog(t)
	stepCount := 0
	require.NoError(t, db.VerifyPaced(t.Context(), testGroup, func() bool {
		require.Equal(t, []int{stepCount + 1, stepCount}, []int{engine.openedCount, engine.closedCount})
		stepCount++
		return true
	}))
	require.Greater(t, stepCount, 5)
	require.Equal(t, engine.openedCount, engine.closedCount)
}

func TestPacedVerifyResumesInAChangedLog(t *testing.T) {
	t.Run("block boundaries move", func(t *testing.T) {
		db, _ := openLongLog(t)
		checkResumption(t, db)
	})
	t.Run("the index is stored", func(t *testing.T) {
		db, _ := openLongLog(t)
		// Random IDs keep the sealed blocks larger than one step.
		random, keys := rand.New(rand.NewPCG(1, 0)), make([]eventlog.EventKey, 500)
		for range 40 {
			for index := range keys {
				keys[index] = eventlog.EventKey{ClientID: "server", ID: fmt.Sprintf("%x%x", random.Uint64(), random.Uint64())}
			}
			head, err := db.ReadHead(testGroup, "a")
			require.NoError(t, err)
			applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{"a", eventlog.Commit{Block: buildBlock(head.Cursor, keys...)}}}})
		}
		releaseStores(t, db)
		checkResumption(t, db)
	})
}

func checkResumption(t *testing.T, db *DB) {
	snapshot, err := db.OpenSnapshot(testGroup)
	require.NoError(t, err)
	v, stepCount := &verifier{db: db, snapshot: snapshot}, 0
	defer func() { v.snapshot.Close() }()
	// verifyStore alone, because VerifyPaced would hide a false alarm behind its second pass.
	require.NoError(t, v.verifyStore(t.Context(), "a", func() bool {
		stepCount++
		require.Less(t, stepCount, 10, "the log grows faster than it is verified")
		appendEvents(t, db, "a", longLogCount)
		releaseStores(t, db)
		return true
	}))
	require.Greater(t, stepCount, 1)
}

func TestPacedVerifyFindsHeadBehindLog(t *testing.T) {
	db, engine := openLongLog(t)
	key := db.getSpace(testGroup).buildKey(tableHead, "a")
	staleValue, _, err := engine.Get(key)
	require.NoError(t, err)
	appendEvents(t, db, "a", 100)
	computeDigest(t, db) // takes a checkpoint
	var batch kv.Batch
	batch.Set(key, staleValue)
	require.NoError(t, engine.Write(&batch, false))
	require.ErrorIs(t, db.VerifyPaced(t.Context(), testGroup, func() bool { return true }), eventlog.ErrCorrupt)
}

func TestPacedVerifyReportsOnlyDamage(t *testing.T) {
	cases := map[string]struct {
		change      func(t *testing.T, db *DB, engine kv.Engine)
		expectedErr error
	}{
		"deleted store": {change: func(t *testing.T, db *DB, _ kv.Engine) {
			applyCommand(t, db, Command{Term: testTerm, DeletedStores: []string{"a"}})
		}},
		"replaced replica": {change: func(t *testing.T, db *DB, _ kv.Engine) {
			source := openDB(t, kv.NewMemory(), smallOptions)
			appendEvents(t, source, "a", 10)
			installChunks(t, db, readChunks(t, source))
		}},
		"lost segment": {expectedErr: eventlog.ErrCorrupt, change: func(t *testing.T, db *DB, engine kv.Engine) {
			var batch kv.Batch
			batch.Delete(db.getSpace(testGroup).buildSegmentKey("a", longLogCount))
			require.NoError(t, engine.Write(&batch, false))
		}},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			db, engine := openLongLog(t)
			remainingCount := countSteps(t, db)
			err := db.VerifyPaced(t.Context(), testGroup, func() bool {
				if remainingCount--; remainingCount == 1 { // before the log's last step
					test.change(t, db, engine)
				}
				return true
			})
			require.ErrorIs(t, err, test.expectedErr)
			require.LessOrEqual(t, remainingCount, 1)
		})
	}
}
