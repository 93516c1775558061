package steering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

func allowAll(string) bool { return true }

func TestSteeringAvoidsSilentNodes(t *testing.T) {
	replicas, err := placement.NewInitialMap([]placement.Node{
		{ID: 1, PeerAddress: "a:1", URL: "http://a"}, {ID: 2, PeerAddress: "b:1", URL: "http://b"}, {ID: 3, PeerAddress: "c:1", URL: "http://c"},
	}, 1, 3)
	require.NoError(t, err)
	s := &Steering{env: &nodeenv.Environment{NodeID: 4, URL: "http://d", Health: nodeenv.NewHealthState()}}
	s.env.Placement.Store(replicas)

	s.env.Health.PublishVerdict(&health.Verdict{SilentPeers: []uint64{1, 3}})
	for range 50 {
		require.Equal(t, []string{"http://b"}, s.ListFailoverURLs("store", false, allowAll))
	}
	s.env.Health.PublishVerdict(&health.Verdict{State: health.CutOff, SilentPeers: []uint64{1, 2, 3}})
	require.NotEmpty(t, s.ListFailoverURLs("store", false, allowAll))
}

func TestDevicesFollowOnlyASettledLeaderAndLeaveASlowNodeLater(t *testing.T) {
	replicas, err := placement.NewInitialMap([]placement.Node{{ID: 1, URL: "http://a"}, {ID: 2, URL: "http://b/"}, {ID: 3, URL: "http://c"}}, 1, 3)
	require.NoError(t, err)
	for avoidsLeadership, settleDuration := range map[bool]time.Duration{false: leaderSettleDuration, true: slowSettleDuration} {
		s := &Steering{env: &nodeenv.Environment{NodeID: 1, URL: "http://a", Health: nodeenv.NewHealthState()}}
		s.env.Placement.Store(replicas)
		s.leaders.Store(&map[uint64]observedLeader{})
		s.env.Health.PublishVerdict(&health.Verdict{AvoidsLeadership: avoidsLeadership})
		for start, elapsed := time.Now(), time.Duration(0); elapsed <= settleDuration; elapsed += time.Second {
			s.recordLeaders(start.Add(elapsed), map[uint64]uint64{0: 2})
			require.Equal(t, elapsed == settleDuration, s.FindMoveTarget(start.Add(elapsed), "store", true).URL == "http://b")
			require.Zero(t, s.FindMoveTarget(start.Add(elapsed), "store", false), "a large store stays on its replicas")
		}
	}
}
