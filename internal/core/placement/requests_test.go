package placement

import (
	"fmt"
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
		c.receiveReport(time.Minute, 1, &report{MapVersion: current.Version, LedGroups: []groupReport{{IncomingNodes: current.groups[0].listIncomingNodes(members)}}})
	}
	reportMembers(1, 4)
	require.ErrorContains(t, c.checkRemoval(time.Minute, current, 4), "still has it as a member")
	reportMembers(1, 2, 3)
	require.NoError(t, c.checkRemoval(time.Minute, current, 4))
	require.ErrorContains(t, c.checkRemoval(2*time.Minute, current, 4), "has no leader")
}

// The destination may have become a voter since the last report, and have kept the group from electing a leader.
func TestReportFromBeforeACancelledMoveAllowsNoRemovalOfItsDestination(t *testing.T) {
	initial, err := NewInitialMap([]Node{{ID: 1, PeerAddress: "a"}, {ID: 2, PeerAddress: "b"}, {ID: 3, PeerAddress: "c"}}, 1, 0)
	require.NoError(t, err)
	moving := initial.clone(initial.Version + 1)
	moving.updateNode(Node{ID: 4, PeerAddress: "d", State: NodeDraining})
	moving.updateGroup(0, []uint64{1, 2, 3}, []uint64{1, 2, 4})
	c := newFleet(t, 1, moving).controller
	sendReport := func(mapVersion uint64) {
		c.receiveReport(0, 1, &report{MapVersion: mapVersion, LedGroups: []groupReport{{}}})
	}
	sendReport(initial.Version)
	cancelled := moving.clone(moving.Version + 1)
	c.settleMoves(0, cancelled)
	c.publishMap(cancelled)
	require.ErrorContains(t, c.checkRemoval(0, cancelled, 4), "after a cancelled move")
	sendReport(initial.Version)
	require.ErrorContains(t, c.checkRemoval(0, cancelled, 4), "after a cancelled move", "a delayed report")
	sendReport(cancelled.Version)
	require.NoError(t, c.checkRemoval(0, cancelled, 4))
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

func TestAddressConfersNoID(t *testing.T) {
	current, err := NewInitialMap([]Node{{ID: 1, PeerAddress: "a"}, {ID: 2, PeerAddress: "b"}}, 1, 1)
	require.NoError(t, err)
	c, next := newFleet(t, 1, current).controller, current.clone(current.Version+1)
	join := func(address string, joinID uint64) *response {
		return c.handleRequest(0, next, Request{Action: ActionJoin, Node: Node{PeerAddress: address, JoinID: joinID}, BaseVersion: next.Version})
	}
	require.Contains(t, join("b", 7).Refusal, "--node-id 2")
	require.Equal(t, &response{NodeID: 3}, join("c", 7))
	require.Equal(t, &response{NodeID: 3}, join("c", 7), "the same directory repeats its request")
	require.Contains(t, join("c", 9).Refusal, "--node-id 3")
}

func TestAdditionWithoutAnIDChangesNoMember(t *testing.T) {
	current, err := NewInitialMap([]Node{{ID: 1, PeerAddress: "a", FailureDomain: "west"}}, 1, 1)
	require.NoError(t, err)
	c, next := newFleet(t, 1, current).controller, current.clone(current.Version+1)
	addNode := func(address, domain string) *response {
		return c.handleRequest(0, next, Request{Action: ActionJoin, Node: Node{PeerAddress: address, FailureDomain: domain}, BaseVersion: next.Version})
	}
	require.Contains(t, addNode("a", "east").Refusal, "node 1 is registered at a")
	require.Equal(t, "west", next.nodes[0].FailureDomain)
	require.Equal(t, &response{NodeID: 2}, addNode("b", "east"))
	require.Equal(t, &response{NodeID: 2}, addNode("b", "east"), "the operator repeats the command")
}

func TestReplacedDiskTakesItsIDBackOnlyAtTheListedAddress(t *testing.T) {
	next, err := NewInitialMap([]Node{{ID: 1, PeerAddress: "a"}}, 1, 1)
	require.NoError(t, err)
	report := func(address string, diskEpoch uint64) string {
		next.applyReportedSettings(next.nodes[0], Node{PeerAddress: address, DiskEpoch: diskEpoch})
		return fmt.Sprint(next.nodes[0].PeerAddress, next.nodes[0].DiskEpoch)
	}
	require.Equal(t, "b1", report("b", 1))
	require.Equal(t, "b1", report("a", 0))
	require.Equal(t, "c1", report("c", 1))
	require.Equal(t, "c0", report("c", 0))
}
