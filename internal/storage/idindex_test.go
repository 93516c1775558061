package storage

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
	"github.com/wistera/lineal/internal/storage/lookup"
)

func buildOpaqueKey(seq uint64) eventlog.EventKey {
	return eventlog.EventKey{ClientID: "tablet", ID: fmt.Sprint("opaque-", seq)}
}

func appendOpaqueEvents(t *testing.T, db *DB, head eventlog.Cursor, eventCount uint64) eventlog.Cursor {
	var keys []eventlog.EventKey
	for offset := range eventCount {
		keys = append(keys, buildOpaqueKey(head.Seq+offset+1))
	}
	block := buildBlock(head, keys...)
	applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{"store", eventlog.Commit{Block: block}}}})
	return block.End
}

// requireOpaqueOutcomes looks up the latest, older and future events.
func requireOpaqueOutcomes(t *testing.T, db *DB, random *rand.Rand, headSeq uint64) {
	var batch lookup.Batch
	seqs := []uint64{headSeq}
	for range 40 {
		seqs = append(seqs, 1+random.Uint64N(2*headSeq))
	}
	for _, seq := range seqs {
		batch.Events = append(batch.Events, lookup.EventQuery{Key: buildOpaqueKey(seq)})
	}
	require.NoError(t, db.RunLookup(testGroup, "store", &batch))
	for index, seq := range seqs {
		if query := batch.Events[index]; query.IsFound != (seq <= headSeq) || query.IsFound && query.Outcome.Seq != seq {
			t.Fatalf("result for seq %d at head %d is %+v", seq, headSeq, query)
		}
	}
}

func TestOpaqueIDsAreFoundDuringMaintenanceAndAfterRestarts(t *testing.T) {
	fs, random, head := vfs.NewMem(), rand.New(rand.NewPCG(1, 0)), eventlog.StartCursor("store")
	for _, timeStep := range []time.Duration{0, time.Second, 0} {
		db := openDB(t, openPebble(t, fs), smallOptions)
		var isDone atomic.Bool
		var maintenance sync.WaitGroup
		maintenance.Go(func() {
			for now := startTime; !isDone.Load() && t.Context().Err() == nil; now = now.Add(timeStep) {
				_, err := db.Maintain(now)
				assert.NoError(t, err)
			}
		})
		for range 80 {
			head = appendOpaqueEvents(t, db, head, 1+random.Uint64N(100))
			requireOpaqueOutcomes(t, db, random, head.Seq)
		}
		isDone.Store(true)
		maintenance.Wait()
		maintainFully(t, db, db.active.getTime())
		for range 20 {
			requireOpaqueOutcomes(t, db, random, head.Seq)
		}
		require.Positive(t, db.active.find(testGroup, "store").ids.filtersSize)
		require.NoError(t, db.Verify(t.Context(), testGroup))
		require.NoError(t, db.Close())
	}
}

func TestOpaqueIDsOfFormatVersion2(t *testing.T) {
	engine, random := kv.NewMemory(), rand.New(rand.NewPCG(1, 0))
	db := openDB(t, engine, smallOptions)
	head, space := appendOpaqueEvents(t, db, eventlog.StartCursor("store"), 100), db.getSpace(testGroup)
	var released batch
	released.set([]byte{spaceFormat}, appendUints(nil, minFormatVersion))
	released.deletePrefix(space.buildKey(tableID))
	for seq := range head.Seq {
		released.set(space.buildKey(tableOutcome, "store", "tablet", buildOpaqueKey(seq+1).ID), appendUints(nil, seq+1))
	}
	require.NoError(t, engine.Write(&released.Batch, true))

	db = openDB(t, engine, smallOptions)
	for range 3 {
		requireOpaqueOutcomes(t, db, random, head.Seq)
		head = appendOpaqueEvents(t, db, head, 50)
		releaseStores(t, db)
		require.NoError(t, db.Verify(t.Context(), testGroup))
	}
	chunks := readChunks(t, db)
	db = openDB(t, kv.NewMemory(), smallOptions)
	installChunks(t, db, chunks)
	requireOpaqueOutcomes(t, db, random, head.Seq)

	keys := listKeys(t, db.engine, db.getSpace(testGroup).buildKey(tableID))
	var damage kv.Batch
	damage.Delete([]byte(keys[len(keys)-1]))
	require.NoError(t, db.engine.Write(&damage, false))
	require.ErrorIs(t, db.Verify(t.Context(), testGroup), eventlog.ErrCorrupt)
}
