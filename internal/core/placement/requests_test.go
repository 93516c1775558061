package placement

import (
	"log/slog"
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

func TestIDIsReassignedOnlyOnceNoGroupNeedsTheEarlierDisk(t *testing.T) {
	current, err := NewInitialMap([]Node{{ID: 1, PeerAddress: "a"}, {ID: 2, PeerAddress: "b"}, {ID: 3, PeerAddress: "c"}}, 1, 0)
	require.NoError(t, err)
	c, next := newController(0, 1, current, Config{Logger: slog.New(slog.DiscardHandler)}), current.clone(current.Version+1)
	request := Request{Action: ActionJoin, Node: Node{ID: 3, PeerAddress: "d"}, MayReassignID: true}
	var now time.Duration
	requireRefusal := func(expected string) {
		answer := c.handleRequest(now, next, request)
		require.Contains(t, answer.Refusal, expected)
		require.True(t, answer.IsTemporary)
	}
	reportNeededNodes := func(nodeIDs ...uint64) {
		for range 10 {
			now += time.Second
			for _, group := range current.ListGroupIDs() {
				c.receiveReport(now, 1, &report{LedGroups: []groupReport{{Group: group, NeededNodes: nodeIDs}}})
			}
		}
	}
	requireRefusal("not known to be down")
	now = time.Minute
	requireRefusal("has no leader")
	reportNeededNodes(3)
	requireRefusal("still counts on it")
	reportNeededNodes()
	require.Equal(t, &response{NodeID: 3}, c.handleRequest(now, next, request))

	earlierDisk, newDisk := Node{PeerAddress: "c", DiskID: 5}, Node{PeerAddress: "d", DiskID: 7}
	for _, reported := range []Node{{PeerAddress: "c"}, earlierDisk, newDisk, earlierDisk} {
		next.applyReportedSettings(next.nodes[2], reported)
		require.Equal(t, "d", next.nodes[2].PeerAddress)
	}
	require.Equal(t, newDisk.DiskID, next.nodes[2].DiskID)
}
