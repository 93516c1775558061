package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

func TestBlockReadsSkipASilentReplica(t *testing.T) {
	current, err := placement.NewInitialMap([]placement.Node{{ID: 1, PeerAddress: "a:1"}, {ID: 2, PeerAddress: "b:1"}, {ID: 3, PeerAddress: "c:1"}}, 1, 3)
	require.NoError(t, err)
	env := &nodeenv.Environment{NodeID: 1, Health: nodeenv.NewHealthState()}
	env.Placement.Store(current)
	env.Health.PublishVerdict(&health.Verdict{SilentPeers: []uint64{3}})
	require.Equal(t, []uint64{2}, NewCalls(env, memory.NewAccount(0)).ListRemoteReplicas(0))
}
