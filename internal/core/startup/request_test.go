package startup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/startup"
)

// The metadata group of a restarted single node waits for the joining one.
func TestRepeatedJoinNeedsNoController(t *testing.T) {
	nodes := []placement.Node{{ID: 1, PeerAddress: "a"}, {ID: 2, PeerAddress: "b", JoinID: 7}}
	current, err := placement.NewInitialMap(nodes, 1, 1)
	require.NoError(t, err)
	for joining, expectedID := range map[placement.Node]uint64{
		{PeerAddress: "b", JoinID: 7}: 2,
		{PeerAddress: "b", JoinID: 8}: 0,
		{PeerAddress: "c", JoinID: 7}: 0,
		{PeerAddress: "a"}:            0,
	} {
		response, isAnswered := startup.AnswerAsMember(startup.Request{Kind: startup.KindJoin, Node: joining}, nodes[0], current, false)
		require.Equal(t, expectedID != 0, isAnswered, "%+v", joining)
		require.Equal(t, expectedID, response.NodeID, "%+v", joining)
	}
}
