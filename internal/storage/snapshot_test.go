package storage

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// newPopulatedDB has sealed blocks, an open tail, pages and every other kind of key.
func newPopulatedDB(t testing.TB) (*DB, *kv.Memory) {
	engine := kv.NewMemory()
	db := openDB(t, engine, smallOptions)
	require.NoError(t, db.WriteRaft([]RaftUpdate{{
		Group: testGroup, Metadata: []byte("replica"), Entries: []*raftpb.Entry{newEntry(2, testTerm, nil)},
		Bootstrap: &Bootstrap{Applied: EntryID{1, 1}, ConfState: &raftpb.ConfState{Voters: []uint64{1}}, Values: []Value{{"key", []byte("value")}}},
	}}, true))
	appendEvents(t, db, "store", 300)
	releaseStores(t, db)
	head := appendEvents(t, db, "store", 30)
	commit := eventlog.Commit{Block: buildBlock(head), Tombstones: []eventlog.EventKey{{ClientID: "tablet", ID: "dropped"}}}
	applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{"store", commit}}})
	return db, engine
}

func TestSnapshotIgnoresLaterWrites(t *testing.T) {
	source, _ := newPopulatedDB(t)
	expected := computeDigest(t, source)
	snapshot, err := source.OpenSnapshot(testGroup)
	require.NoError(t, err)
	defer snapshot.Close()
	target := openDB(t, kv.NewMemory(), smallOptions)
	installer, err := target.BeginInstall(testGroup)
	require.NoError(t, err)
	for isComplete := false; !isComplete; {
		appendEvents(t, source, "store", 50)
		releaseStores(t, source)
		chunk, err := snapshot.Next()
		require.NoError(t, err)
		require.Less(t, len(chunk), smallOptions.ChunkSize+2*smallOptions.BlockSize)
		isComplete, err = installer.Write(chunk)
		require.NoError(t, err)
	}
	require.Equal(t, expected.Applied, installer.Applied)
	require.Equal(t, []uint64{1}, installer.ConfState.Voters)
	require.NoError(t, target.WriteRaft([]RaftUpdate{{Group: testGroup, Remove: true, Install: installer}}, true))
	require.NoError(t, installer.Abort())
	require.Equal(t, expected, computeDigest(t, target))
	require.NoError(t, target.Verify(t.Context(), testGroup))
	state, err := target.LoadGroup(testGroup)
	require.NoError(t, err)
	require.Equal(t, []EntryID{expected.Applied, expected.Applied}, []EntryID{state.Truncated, state.Last})
}

func TestCrashDuringInstallLeavesOldOrNewState(t *testing.T) {
	source, _ := newPopulatedDB(t)
	engine := kv.NewMemory()
	target := openDB(t, engine, smallOptions)
	appendEvents(t, target, "old", 10)
	require.NoError(t, target.Sync())
	oldDigest, chunks := computeDigest(t, target), readChunks(t, source)
	require.Greater(t, len(chunks), 2)
	require.NoError(t, target.WriteRaft([]RaftUpdate{{Group: testGroup, Install: stageChunks(t, target, chunks)}}, false))
	for keptCount := range engine.UnsyncedWriteCount() + 1 {
		recovered, expected := openDB(t, engine.Crash(keptCount), smallOptions), oldDigest
		if keptCount == engine.UnsyncedWriteCount() {
			expected = computeDigest(t, source)
		}
		require.Equal(t, expected, computeDigest(t, recovered))
		require.Equal(t, listKeys(t, recovered.engine, recovered.getSpace(testGroup).buildPrefix(0)), listKeys(t, recovered.engine, []byte{spaceState}))
	}
}

func TestInstallerRefusesWrongChunks(t *testing.T) {
	source, _ := newPopulatedDB(t)
	chunks := readChunks(t, source)
	target := openDB(t, kv.NewMemory(), smallOptions)
	superseded := stageChunks(t, target, chunks)
	installer, err := target.BeginInstall(testGroup)
	require.NoError(t, err)
	_, err = installer.Write(chunks[1])
	require.ErrorIs(t, err, eventlog.ErrCorrupt)
	_, err = installer.Write(chunks[0])
	require.NoError(t, err)
	damaged := bytes.Clone(chunks[1])
	damaged[len(damaged)/2] ^= 1
	for _, chunk := range [][]byte{chunks[0], chunks[2], damaged, nil} {
		_, err = installer.Write(chunk)
		require.ErrorIs(t, err, eventlog.ErrCorrupt)
	}
	for _, unusable := range []*Installer{superseded, installer} {
		require.ErrorIs(t, target.WriteRaft([]RaftUpdate{{Group: testGroup, Install: unusable}}, true), eventlog.ErrInvalid)
	}
	require.NoError(t, installer.Abort())
	_, err = installer.Write(chunks[1])
	require.ErrorIs(t, err, eventlog.ErrInvalid)
	require.Empty(t, listKeys(t, target.engine, []byte{spaceState}))
}
