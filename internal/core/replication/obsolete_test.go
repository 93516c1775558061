package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

// With a leader, the replica would not probe, and so not learn when it may be deleted (K469).
func TestLostReplicaThatLearnsOfItsRemovalComparesAgain(t *testing.T) {
	h, err := NewHost(time.Unix(1, 0), Config{NodeID: 1}, StoredState{})
	require.NoError(t, err)
	r := h.bootstrapReplica(Group{Nodes: []uint64{1, 2, 3}}, &storage.Bootstrap{Applied: initialEntry})
	h.SetTarget(0, []uint64{1, 2, 3}, false)
	r.dataState, r.recovery.isComparing, r.recovery.logFloor = dataLost, false, storage.EntryID{Index: 5, Term: 1}

	remaining := membership{entry: storage.EntryID{Index: 9, Term: 1}, voters: r.members.voters[1:]}
	h.receiveProbeReply(h.peers.getPeer(2), &replicationpb.ProbeReply{Membership: remaining.encode()})
	require.False(t, r.isClosed, "the node is still in the target")
	require.True(t, r.recovery.isComparing)
}
