package inspection

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

// newJudgedEnvironment returns that of node 1 of three, which hold one partition.
func newJudgedEnvironment(t *testing.T, verdict health.Verdict) *nodeenv.Environment {
	current, err := placement.NewInitialMap([]placement.Node{{ID: 1, PeerAddress: "a:1"}, {ID: 2, PeerAddress: "b:1"}, {ID: 3, PeerAddress: "c:1"}}, 1, 3)
	require.NoError(t, err)
	env := &nodeenv.Environment{NodeID: 1, Health: nodeenv.NewHealthState()}
	env.Placement.Store(current)
	env.Health.PublishVerdict(&verdict)
	return env
}

func TestLateAnswersAreNoOutage(t *testing.T) {
	for name, test := range map[string]struct {
		verdict              health.Verdict
		livePeers            []uint64
		expectedUnknownCount int
	}{
		"this node is slow": {health.Verdict{State: health.Evicted, AvoidsLeadership: true}, nil, 1},
		"a peer is slow":    {health.Verdict{State: health.Healthy}, []uint64{2}, 1},
		"no peer runs":      {health.Verdict{State: health.CutOff}, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			status := ClusterStatus{Nodes: []MemberStatus{{NodeID: 1, Status: &Status{}}, {NodeID: 2}, {NodeID: 3}}, UnavailablePartitions: []uint64{0}}
			cluster := &ClusterInspector{env: newJudgedEnvironment(t, test.verdict)}
			cluster.markUnknownPartitions(&status, test.livePeers)
			require.Len(t, status.UnknownPartitions, test.expectedUnknownCount)
			require.Len(t, status.UnavailablePartitions, 1-test.expectedUnknownCount)
		})
	}
}
