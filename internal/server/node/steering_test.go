package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/placement"
)

func allowAll(string) bool { return true }

func TestSteeringAvoidsSilentNodes(t *testing.T) {
	replicas, err := placement.NewInitialMap([]placement.Node{
		{ID: 1, PeerAddress: "a:1", URL: "http://a"}, {ID: 2, PeerAddress: "b:1", URL: "http://b"}, {ID: 3, PeerAddress: "c:1", URL: "http://c"},
	}, 1, 3)
	require.NoError(t, err)
	s := &steering{environment: &environment{config: Config{NodeID: 4, URL: "http://d"}, health: newHealthState()}}
	s.placement.Store(replicas)

	s.health.publishVerdict(&health.Verdict{SilentPeers: []uint64{1, 3}})
	for range 50 {
		require.Equal(t, "http://b", s.FindReplicaURL("store", allowAll))
	}
	s.health.publishVerdict(&health.Verdict{State: health.CutOff, SilentPeers: []uint64{1, 2, 3}})
	require.NotEmpty(t, s.FindOtherURL("store", allowAll))
}
