package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDestinationOfACancelledMoveIsRemovedOnlyOnceItHasLeftTheGroup(t *testing.T) {
	current, err := NewInitialMap([]Node{{ID: 1, PeerAddress: "a"}, {ID: 2, PeerAddress: "b"}, {ID: 3, PeerAddress: "c"}}, 1, 0)
	require.NoError(t, err)
	current = current.clone(current.Version + 1)
	current.updateNode(Node{ID: 4, PeerAddress: "d", State: NodeActive})
	current.updateGroup(0, current.groups[0].Replicas, nil)
	c := newController(0, 1, current, Config{})
	c.getNodeHealth(0, 4)
	require.ErrorContains(t, c.checkRemoval(0, current, 4), "has no leader", "a new controller has no report")
	require.ErrorContains(t, c.checkRemoval(time.Minute, current, 4), "has no leader")
	reportMembers := func(members ...uint64) {
		c.receiveReport(time.Minute, 1, &report{LedGroups: []groupReport{{IncomingNodes: current.groups[0].listIncomingNodes(members)}}})
	}
	reportMembers(1, 4)
	require.ErrorContains(t, c.checkRemoval(time.Minute, current, 4), "still has it as a member")
	reportMembers(1, 2, 3)
	require.NoError(t, c.checkRemoval(time.Minute, current, 4))
	require.ErrorContains(t, c.checkRemoval(2*time.Minute, current, 4), "has no leader")
}

func TestRequestWithoutEffectRefusesAnEarlierOneInItsBatch(t *testing.T) {
	current, err := NewInitialMap([]Node{{ID: 1, PeerAddress: "a"}, {ID: 2, PeerAddress: "b"}}, 1, 1)
	require.NoError(t, err)
	c := newFleet(t, 1, current).controller
	for _, action := range []Action{ActionActivate, ActionDrain} {
		c.receiveRequest(1, 0, Request{Action: action, Node: Node{ID: 2}, BaseVersion: current.Version})
	}
	c.receiveRequest(1, 0, Request{Action: ActionDrain, Node: Node{ID: 1}, BaseVersion: current.Version})
	proposal, messages := c.flush(0, current)
	require.Empty(t, messages, "the responses wait for the commit")
	require.Equal(t, NodeActive, proposal.nodes[1].State)
	require.Equal(t, NodeDraining, proposal.nodes[0].State, "another node is independent")
}
