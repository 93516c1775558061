package replication

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

func TestInitialReplicaOfFormat4IsCompleteOnlyOnAnOriginalDisk(t *testing.T) {
	for origin := range 5 {
		db, err := storage.Open(kv.NewMemory(), storage.Options{})
		require.NoError(t, err)
		update := buildBootstrapUpdate(1, Group{Nodes: []uint64{1, 2, 3}}, &storage.Bootstrap{Applied: initialEntry})
		update.Metadata = mustMarshal(&replicationpb.ReplicaRecord{Version: formatVersion, ReplicaId: uint64(makeReplicaID(initialEntry.Index, 1)), IsInitial: true})
		require.NoError(t, db.WriteRaft([]storage.RaftUpdate{update}, true))
		require.NoError(t, db.WriteNodeValue(nodeRecordName, fmt.Appendf(nil, `{"version":1,"disk_id":7,"origin":%d}`, origin)))
		// The second start finds a node record without the origin.
		for range 2 {
			stored, err := NewDisk(db).Load()
			require.NoError(t, err)
			require.Equal(t, origin != originOriginal, stored.groups[0].record.IsIncomplete, "origin %d", origin)
			require.NoError(t, NewDisk(db).writeNodeRecord(&stored.nodeRecord))
		}
	}
}
