package storage

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
	"github.com/wistera/lineal/internal/storage/pebblekv"
)

// logAndApply writes command to the Raft log too, as a node does.
func logAndApply(t *testing.T, db *DB, command Command) {
	applied, err := db.ReadApplied(testGroup)
	require.NoError(t, err)
	entries := []*raftpb.Entry{newEntry(applied.Index+1, testTerm, EncodeCommand(command))}
	require.NoError(t, db.WriteRaft([]RaftUpdate{{Group: testGroup, Entries: entries}}, true))
	applyCommand(t, db, command)
}

// commitRandomPayload returns a payload that stays literal under compression.
func commitRandomPayload(t *testing.T, db *DB, storeID string, paddingSize int) []byte {
	head, err := db.ReadHead(testGroup, storeID)
	require.NoError(t, err)
	payload := make([]byte, 32+paddingSize)
	_, _ = rand.Read(payload)
	records := eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "tablet", ID: buildCounterKey(head.Seq + 1).ID, Type: "noted", Data: payload})
	block := eventlog.NewBlock(head.Cursor, records, 1)
	logAndApply(t, db, Command{Term: testTerm, Commits: []StoreCommit{{storeID, eventlog.Commit{Block: block}}}})
	return payload[:32]
}

func listFilesWith(files vfs.FS, payload []byte) (found []string) {
	names, _ := files.List("data")
	for _, name := range names {
		if file, err := files.Open(files.PathJoin("data", name)); err == nil {
			content, _ := io.ReadAll(file)
			if _ = file.Close(); bytes.Contains(content, payload) {
				found = append(found, name)
			}
		}
	}
	return found
}

// runEraser does the work of a node for roundCount periods.
func runEraser(t *testing.T, eraser *Eraser, roundCount int) {
	for range roundCount {
		truncations, err := eraser.PlanErasures()
		require.NoError(t, err)
		for _, truncation := range truncations {
			require.NoError(t, eraser.db.WriteRaft([]RaftUpdate{{Group: truncation.Group, Truncate: EntryID{truncation.Index, testTerm}}}, false))
		}
		require.NoError(t, eraser.RunErasures(t.Context()))
	}
}

func TestDeletedPayloadsLeaveEveryFile(t *testing.T) {
	deleteStore := func(t *testing.T, db *DB) {
		logAndApply(t, db, Command{Term: testTerm, DeletedStores: []string{"deleted"}})
	}
	for name, removePayloads := range map[string]func(t *testing.T, db *DB, files vfs.FS) *DB{
		"deletion": func(t *testing.T, db *DB, _ vfs.FS) *DB {
			deleteStore(t, db)
			return db
		},
		"deletion and restart": func(t *testing.T, db *DB, files vfs.FS) *DB {
			deleteStore(t, db)
			require.NoError(t, db.Close())
			return openDB(t, openPebble(t, files), smallOptions)
		},
		"deletion under a view": func(t *testing.T, db *DB, _ vfs.FS) *DB {
			view, err := db.OpenView(testGroup)
			require.NoError(t, err)
			deleteStore(t, db)
			eraser := NewEraser(db)
			runEraser(t, eraser, 3)
			require.Equal(t, 1, eraser.PendingCount())
			blocks, err := view.ReadBlocks("deleted", 0, 1)
			require.NoError(t, err)
			require.NotEmpty(t, blocks)
			require.NoError(t, view.Close())
			return db
		},
		"deletion of extents": func(t *testing.T, db *DB, _ vfs.FS) *DB {
			installMissingBlocks(t, db, db)
			require.NotEmpty(t, listKeys(t, db.engine, db.getSpace(testGroup).buildKey(tableExtent)))
			runEraser(t, NewEraser(db), 1)
			deleteStore(t, db)
			return db
		},
		"snapshot from after the deletion": func(t *testing.T, db *DB, _ vfs.FS) *DB {
			source, _ := newPopulatedDB(t)
			installMissingBlocks(t, source, db)
			return db
		},
		"removal of the replica": func(t *testing.T, db *DB, _ vfs.FS) *DB {
			require.NoError(t, db.WriteRaft([]RaftUpdate{{Group: testGroup, Remove: true}}, true))
			return db
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			files := vfs.NewMem()
			db := openDB(t, openPebble(t, files), smallOptions)
			// These fill and recycle several segments of the write-ahead log, and reach the tables.
			var payloads [][]byte
			for range 60 {
				payloads = append(payloads, commitRandomPayload(t, db, "deleted", 20_000))
				commitRandomPayload(t, db, "kept", 20_000)
				releaseStores(t, db)
			}
			payloads = append(payloads, commitRandomPayload(t, db, "deleted", 0))
			require.NotEmpty(t, listFilesWith(files, payloads[0]))

			db = removePayloads(t, db, files)
			defer db.Close()
			expected, eraser := computeDigest(t, db), NewEraser(db)
			runEraser(t, eraser, 3)
			require.Zero(t, eraser.PendingCount())
			for _, payload := range payloads {
				// Pebble deletes obsolete tables in the background.
				require.Eventually(t, func() bool { return listFilesWith(files, payload) == nil }, 10*time.Second, time.Millisecond)
			}
			require.Equal(t, expected, computeDigest(t, db))
			require.NoError(t, db.Verify(t.Context(), testGroup))
		})
	}
}

// erasureRecorder shows which keys are erased on request. In a small database, the engine also rewrites the others by chance.
type erasureRecorder struct {
	*pebblekv.Pebble
	ranges []kv.Range
}

func (r *erasureRecorder) Erase(ctx context.Context, ranges []kv.Range) error {
	r.ranges = append(r.ranges, ranges...)
	return r.Pebble.Erase(ctx, ranges)
}

func TestRevivalCancelsNoErasure(t *testing.T) {
	files := vfs.NewMem()
	engine := &erasureRecorder{Pebble: openPebble(t, files)}
	db := openDB(t, engine, smallOptions)
	defer db.Close()
	payload := commitRandomPayload(t, db, "deleted", 0)
	releaseStores(t, db)
	logAndApply(t, db, Command{Term: testTerm, DeletedStores: []string{"deleted"}})
	logAndApply(t, db, Command{Term: testTerm, RevivedStores: []string{"deleted"}})
	commitRandomPayload(t, db, "deleted", 0)
	releaseStores(t, db)

	expected := computeDigest(t, db)
	runEraser(t, NewEraser(db), 3)
	key := db.getSpace(testGroup).buildSegmentKey("deleted", 1)
	require.True(t, slices.ContainsFunc(engine.ranges, func(keys kv.Range) bool {
		return bytes.Compare(keys.Start, key) <= 0 && bytes.Compare(key, keys.End) < 0
	}))
	require.Eventually(t, func() bool { return listFilesWith(files, payload) == nil }, 10*time.Second, time.Millisecond)
	require.Equal(t, expected, computeDigest(t, db))
	require.NoError(t, db.Verify(t.Context(), testGroup))
}
