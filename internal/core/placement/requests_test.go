package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDestinationOfACancelledMoveIsRemovedOnlyOnceTheGroupHasALeader(t *testing.T) {
	current, err := NewInitialMap([]Node{{ID: 1, PeerAddress: "a"}, {ID: 2, PeerAddress: "b"}, {ID: 3, PeerAddress: "c"}}, 1, 0)
	require.NoError(t, err)
	current = current.clone(current.Version + 1)
	current.updateNode(Node{ID: 4, PeerAddress: "d", State: NodeActive})
	current.updateGroup(0, current.groups[0].Replicas, nil)
	c := newController(0, 1, current, Config{})
	c.getNodeHealth(0, 4)
	require.ErrorContains(t, c.checkRemoval(time.Minute, current, 4), "has no leader")
	c.groups[0].reportTime = time.Minute
	require.NoError(t, c.checkRemoval(time.Minute, current, 4))
}
