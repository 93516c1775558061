package inspection

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication"
)

func TestProblemsAdviseStartingOnlySilentNodes(t *testing.T) {
	waiting := replication.GroupStatus{State: replication.StateComparing, AwaitedNodes: []uint64{2, 3}}
	members := []MemberStatus{{NodeID: 1, Status: &Status{TroubledReplicas: []replication.GroupStatus{waiting}}}, {NodeID: 2, Status: &Status{}}, {NodeID: 3}}
	require.Regexp(t, `the nodes \[3\].* Start those nodes`, members[0].listProblems(members)[0])
	members[2].Status = &Status{}
	require.NotContains(t, members[0].listProblems(members)[0], "Start")
}
