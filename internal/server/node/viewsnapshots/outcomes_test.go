package viewsnapshots

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/reads"
	"github.com/wistera/lineal/internal/server/node/rpc"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

// openReplica returns a replica that has applied command.
func openReplica(t *testing.T, command storage.Command) *reads.LocalReader {
	db, err := storage.Open(kv.NewMemory(), storage.Options{})
	require.NoError(t, err)
	_, err = db.Apply([]storage.ApplyRequest{{Entries: []*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1)), Data: storage.EncodeCommand(command)}}}})
	require.NoError(t, err)
	initial, err := placement.NewInitialMap([]placement.Node{{ID: 1, PeerAddress: "127.0.0.1:1"}}, 1, 1)
	require.NoError(t, err)
	env := &nodeenv.Environment{}
	env.Placement.Store(initial)
	return reads.NewLocalReader(env, &datadir.Disk{DB: db}, func(uint64, error) {}, func(uint64) bool { return false })
}

func TestReplicaOfAnotherHistoryReportsNoOutcomes(t *testing.T) {
	buildBlock := func(eventID string) eventlog.Block {
		return eventlog.NewBlock(eventlog.StartCursor("crew"), eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "c", ID: eventID, Type: "t", Data: []byte("1")}), 1)
	}
	command := storage.Command{Term: 1, Commits: []storage.StoreCommit{{StoreID: "crew", Commit: eventlog.Commit{Block: buildBlock("lost")}}}}
	replicas := openReplica(t, command)

	state, err := replicas.ReadStore("crew")
	require.NoError(t, err)
	call := snapshotCall{StoreID: "crew", Generation: state.Generation, MaxSeq: 1, Cursor: buildBlock("lost").End, Events: apiwire.OutcomeRequest{ClientID: "c", IDs: []string{"lost"}}}
	outcomes, err := findOutcomesInHistory(replicas, call)
	require.NoError(t, err)
	require.Equal(t, []apiwire.LoggedEvent{{ID: "lost", Seq: 1}}, outcomes)
	call.Cursor = buildBlock("current").End
	_, err = findOutcomesInHistory(replicas, call)
	require.ErrorContains(t, err, "another history")
}

func TestReplicaBeforeATombstoneListsNoAuthors(t *testing.T) {
	db, err := storage.Open(kv.NewMemory(), storage.Options{})
	require.NoError(t, err)
	initial, err := placement.NewInitialMap([]placement.Node{{ID: 1, PeerAddress: "127.0.0.1:1"}}, 1, 1)
	require.NoError(t, err)
	env := &nodeenv.Environment{NodeID: 1}
	env.Placement.Store(initial)
	calls, disk := rpc.NewCalls(env, memory.NewAccount(0)), datadir.NewDisk(env, vfs.Default, t.TempDir())
	disk.DB = db
	snapshots := New(env, disk.Directory, calls, nil, reads.NewLocalReader(env, disk, nil, func(uint64) bool { return false }), nil)

	// The replica has the store's head, seq 0, with and without the tombstone.
	call := snapshotCall{StoreID: "crew", IDPrefixes: []string{"prefix"}, Barrier: storage.EntryID{Index: 1, Term: 1}}
	_, err = snapshots.listAuthors(t.Context(), 1, call)
	require.ErrorContains(t, err, "expected at least entry 1")

	commit := eventlog.Commit{Block: eventlog.NewBlock(eventlog.StartCursor("crew"), nil, 0), Tombstones: []eventlog.EventKey{{ClientID: "c", ID: "prefix.1"}}}
	command := storage.Command{Term: 1, Commits: []storage.StoreCommit{{StoreID: "crew", Commit: commit}}}
	_, err = db.Apply([]storage.ApplyRequest{{Entries: []*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1)), Data: storage.EncodeCommand(command)}}}})
	require.NoError(t, err)
	clientIDs, err := snapshots.listAuthors(t.Context(), 1, call)
	require.NoError(t, err)
	require.Equal(t, []string{"c"}, clientIDs)
}

func TestReplicaThatMayHaveMissedARevivalReportsNoDeletion(t *testing.T) {
	replicas := openReplica(t, storage.Command{Term: 1, DeletedStores: []string{"crew"}})
	_, blockErr := replicas.ReadBlocks(eventlog.LogID{StoreID: "crew", Generation: 1}, 0, 1)
	_, outcomeErr := findOutcomesInHistory(replicas, snapshotCall{StoreID: "crew", Generation: 1})
	for _, err := range []error{blockErr, outcomeErr} {
		require.Error(t, err)
		require.NotErrorIs(t, err, backend.ErrStoreDeleted)
	}
}
