package storage

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
	"github.com/wistera/lineal/internal/storage/lookup"
	"github.com/wistera/lineal/internal/storage/pebblekv"
)

const (
	testGroup = 7
	testTerm  = 2
)

var (
	smallOptions = Options{BlockSize: 2000, SpanSize: 5000, IndexFlushEventCount: 40, ActivePeriod: time.Second, CheckpointInterval: 500 * time.Millisecond, ChunkSize: 1000}
	startTime    = time.Unix(1_800_000_000, 0)
)

func openDB(t testing.TB, engine kv.Engine, options Options) *DB {
	db, err := Open(engine, options)
	require.NoError(t, err)
	return db
}

func openPebble(t testing.TB, fs vfs.FS) *pebblekv.Pebble {
	engine, err := pebblekv.Open("data", pebblekv.Options{FS: fs, MemTableSize: 256 << 10, CacheSize: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return engine
}

func newEntry(index, term uint64, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Type: raftpb.EntryNormal.Enum(), Data: data}
}

func buildBlock(start eventlog.Cursor, keys ...eventlog.EventKey) eventlog.Block {
	var records []byte
	for _, key := range keys {
		data := fmt.Appendf(nil, `{"event":%q,"note":"some text that repeats"}`, key.ID)
		records = eventlog.AppendRecord(records, &eventlog.Event{ClientID: key.ClientID, ID: key.ID, Type: "noted", Data: data})
	}
	return eventlog.NewBlock(start, records, len(keys))
}

func buildCounterKey(counter uint64) eventlog.EventKey {
	return eventlog.EventKey{ClientID: "tablet", ID: fmt.Sprintf("p.%d", counter)}
}

func applyCommand(t testing.TB, db *DB, command Command) []ApplyResult {
	applied, err := db.ReadApplied(testGroup)
	require.NoError(t, err)
	results, err := db.Apply([]ApplyRequest{{Group: testGroup, Entries: []*raftpb.Entry{newEntry(applied.Index+1, testTerm, EncodeCommand(command))}}})
	require.NoError(t, err)
	return results
}

// appendEvents commits events one by one. Their counters are their sequence numbers.
func appendEvents(t testing.TB, db *DB, storeID string, eventCount int) eventlog.Cursor {
	head, err := db.ReadHead(testGroup, storeID)
	require.NoError(t, err)
	command := Command{Term: testTerm}
	for range eventCount {
		block := buildBlock(head.Cursor, buildCounterKey(head.Seq+1))
		command.Commits, head.Cursor = append(command.Commits, StoreCommit{storeID, eventlog.Commit{Block: block}}), block.End
	}
	for _, result := range applyCommand(t, db, command) {
		require.Equal(t, StatusCommitted, result.Status)
	}
	return head.Cursor
}

func maintainFully(t testing.TB, db *DB, now time.Time) {
	for hasMore := true; hasMore; {
		var err error
		hasMore, err = db.Maintain(now)
		require.NoError(t, err)
	}
}

// releaseStores ends the active period of every store.
func releaseStores(t testing.TB, db *DB) {
	if db.active.now.IsZero() {
		maintainFully(t, db, startTime)
	}
	maintainFully(t, db, db.active.now.Add(time.Hour))
}

func readChunks(t testing.TB, db *DB) (chunks [][]byte) {
	snapshot, err := db.OpenSnapshot(testGroup)
	require.NoError(t, err)
	defer snapshot.Close()
	for {
		chunk, err := snapshot.Next()
		if errors.Is(err, io.EOF) {
			return chunks
		}
		require.NoError(t, err)
		chunks = append(chunks, chunk)
	}
}

func stageChunks(t testing.TB, db *DB, chunks [][]byte) *Installer {
	installer, err := db.BeginInstall(testGroup)
	require.NoError(t, err)
	for index, chunk := range chunks {
		isComplete, err := installer.Write(chunk)
		require.NoError(t, err)
		require.Equal(t, index == len(chunks)-1, isComplete)
	}
	return installer
}

func installChunks(t testing.TB, db *DB, chunks [][]byte) {
	require.NoError(t, db.WriteRaft([]RaftUpdate{{Group: testGroup, Install: stageChunks(t, db, chunks)}}, true))
}

func listKeys(t testing.TB, reader kv.Reader, prefix []byte) (keys []string) {
	require.NoError(t, reader.Scan(prefix, prefixEnd(prefix), func(key, _ []byte) (bool, error) {
		keys = append(keys, string(key))
		return true, nil
	}))
	return keys
}

func computeDigest(t testing.TB, db *DB) Digest {
	digest, err := db.ComputeDigest(testGroup)
	require.NoError(t, err)
	return digest
}

func findOutcome(db *DB, group uint64, storeID string, key eventlog.EventKey) (_ eventlog.Outcome, isFound bool, _ error) {
	batch := lookup.Batch{Events: []lookup.EventQuery{{Key: key}}}
	err := db.RunLookup(group, storeID, &batch)
	return batch.Events[0].Outcome, batch.Events[0].IsFound, err
}
