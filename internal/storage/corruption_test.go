package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

func TestBitFlipInAnyValueIsDetectedAndRepairedBySnapshot(t *testing.T) {
	intact, original := newPopulatedDB(t)
	chunks, random := readChunks(t, intact), rand.New(rand.NewPCG(1, 0))
	for _, key := range slices.Concat(listKeys(t, original, []byte{spaceGroup}), listKeys(t, original, []byte{spaceRaftLog}), listKeys(t, original, []byte{spaceState})) {
		engine := original.Clone()
		value, _, err := engine.Get([]byte(key))
		require.NoError(t, err)
		value[random.IntN(len(value))] ^= 1 << random.IntN(8)
		var batch kv.Batch
		batch.Set([]byte(key), value)
		require.NoError(t, engine.Write(&batch, true))

		db, err := Open(engine, smallOptions)
		if key == string(groupKey(testGroup, fieldGeneration)) {
			require.ErrorIs(t, err, eventlog.ErrCorrupt)
			continue
		}
		require.NoError(t, err)
		err = db.Verify(t.Context(), testGroup)
		require.ErrorIs(t, err, eventlog.ErrCorrupt)
		require.ErrorContains(t, err, fmt.Sprintf("%q", key))
		_, err = db.LoadGroups()
		require.NoError(t, err)
		for seq := uint64(1); seq <= 330; seq += 7 {
			outcome, _, err := findOutcome(db, testGroup, "store", buildCounterKey(seq))
			require.True(t, outcome.Seq == seq || errors.Is(err, eventlog.ErrCorrupt), "event %d, key %q", seq, key)
			blocks, err := db.ReadBlocks(testGroup, "store", seq-1, 1)
			if !errors.Is(err, eventlog.ErrCorrupt) {
				_, err = blocks[0].SliceAfter(seq - 1)
				require.NoError(t, err)
			}
		}

		require.NoError(t, db.WriteRaft([]RaftUpdate{{Group: testGroup, Remove: true, Install: stageChunks(t, db, chunks)}}, true))
		require.NoError(t, db.Verify(t.Context(), testGroup))
	}
}

func TestVerifyDetectsMissingKeys(t *testing.T) {
	intact, original := newPopulatedDB(t)
	for _, table := range []byte{tableSegment, tablePage, tableWatermark, tableOutcome} {
		keys := listKeys(t, original, intact.getSpace(testGroup).buildKey(table))
		require.NotEmpty(t, keys)
		for _, key := range keys {
			engine := original.Clone()
			var batch kv.Batch
			batch.Delete([]byte(key))
			require.NoError(t, engine.Write(&batch, true))
			require.ErrorIs(t, openDB(t, engine, smallOptions).Verify(t.Context(), testGroup), eventlog.ErrCorrupt, "key %q", key)
		}
	}
}

func TestVerifyAcceptsAnyRepetitionOfAnAnnotation(t *testing.T) {
	key := buildCounterKey(1)
	unknownKind := eventlog.EventKey{ClientID: key.ClientID + "\x01unknown", ID: key.ID}
	for _, annotation := range []eventlog.EventKey{
		eventlog.NewRefusalKey(key), eventlog.NewFailureKey(key), eventlog.NewAliasKey(key), eventlog.NewMarkKey(1), unknownKind,
	} {
		db := openDB(t, kv.NewMemory(), smallOptions)
		commit := eventlog.Commit{Block: buildBlock(eventlog.StartCursor("store")), Tombstones: []eventlog.EventKey{annotation}}
		data := EncodeCommand(Command{Term: testTerm, Commits: []StoreCommit{{"store", commit}}})
		for index := range uint64(4) {
			results, err := db.Apply([]ApplyRequest{{Group: testGroup, Entries: []*raftpb.Entry{newEntry(index+1, testTerm, data)}}})
			require.NoError(t, err)
			require.Equal(t, StatusCommitted, results[0].Status)
			require.NoError(t, db.Verify(t.Context(), testGroup), "write %d of %q", index+1, annotation.ClientID)
		}
	}
}

// The fuzz targets add a valid checksum, so that the input reaches the decoders.

func FuzzApplyCommand(f *testing.F) {
	block := buildBlock(eventlog.StartCursor("store"), buildCounterKey(1), eventlog.EventKey{ClientID: "c", ID: "x"})
	for _, block := range []eventlog.Block{block, block.Compress()} {
		commit := eventlog.Commit{Block: block, Tombstones: []eventlog.EventKey{buildCounterKey(2)}}
		data := EncodeCommand(Command{Term: testTerm, Commits: []StoreCommit{{"store", commit}}, DeletedStores: []string{"other"}})
		f.Add(data[:len(data)-checksumSize])
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		data := appendChecksum(slices.Clip(payload))
		command, err := DecodeCommand(data)
		if err != nil {
			return
		}
		decoded, err := DecodeCommand(EncodeCommand(command))
		require.NoError(t, err)
		require.Equal(t, command, decoded)
		db := openDB(t, kv.NewMemory(), smallOptions)
		results, err := db.Apply([]ApplyRequest{{Group: testGroup, Entries: []*raftpb.Entry{newEntry(1, testTerm, data)}}})
		require.NoError(t, err)
		require.Len(t, results, len(command.Commits)+len(command.DeletedStores))
		releaseStores(t, db)
	})
}

func FuzzInstallChunk(f *testing.F) {
	source := openDB(f, kv.NewMemory(), Options{BlockSize: 100, IndexFlushEventCount: 2})
	appendEvents(f, source, "store", 3)
	maintainFully(f, source, startTime)
	appendEvents(f, source, "store", 1)
	chunk := readChunks(f, source)[0]
	f.Add(chunk[:len(chunk)-checksumSize])
	f.Fuzz(func(t *testing.T, payload []byte) {
		db := openDB(t, kv.NewMemory(), smallOptions)
		installer, err := db.BeginInstall(testGroup)
		require.NoError(t, err)
		if isComplete, _ := installer.Write(appendChecksum(slices.Clip(payload))); !isComplete {
			return
		}
		require.NoError(t, db.WriteRaft([]RaftUpdate{{Group: testGroup, Install: installer}}, true))
		_, _, findErr := findOutcome(db, testGroup, "store", buildCounterKey(1))
		_, readErr := db.ReadBlocks(testGroup, "store", 0, 1<<20)
		for _, err := range []error{findErr, readErr, db.Verify(t.Context(), testGroup)} {
			require.True(t, err == nil || errors.Is(err, eventlog.ErrCorrupt), "error: %v", err)
		}
	})
}
