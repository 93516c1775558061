package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/storage/kv"
)

func TestKnownBugReplicaFromBeforeARevivalOfVersion2Stops(t *testing.T) {
	knownbug.ExpectFailure(t, "K513", "the snapshot counts as a conflicting history")
	source, target := openDB(t, kv.NewMemory(), smallOptions), openDB(t, kv.NewMemory(), smallOptions)
	for _, db := range []*DB{source, target} {
		appendEvents(t, db, "store", 500)
		releaseStores(t, db)
	}
	payload, isValid := cutChecksum(nil, EncodeCommand(Command{Term: testTerm, DeletedStores: []string{"store"}, RevivedStores: []string{"store"}}))
	require.True(t, isValid)
	payload[0] = 2 // The commandVersion of 0.4.0.
	applied, err := source.ReadApplied(testGroup)
	require.NoError(t, err)
	_, err = source.Apply([]ApplyRequest{{Group: testGroup, Entries: []*raftpb.Entry{newEntry(applied.Index+1, testTerm, appendChecksum(payload))}}})
	require.NoError(t, err)
	appendEvents(t, source, "store", 10)
	releaseStores(t, source)
	installer, _ := stageMissingBlocks(t, source, target)
	require.Empty(t, installer.FindDiscontinuedStore(), "the snapshot counts as a conflicting history")
}
