package steering

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/gateway"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

func formatNodeURL(nodeID uint64) string { return fmt.Sprint("http://node", nodeID) }

// newSpillSteering returns the steering of node 1 among nodeCount nodes in three failure domains.
func newSpillSteering(t *testing.T, nodeCount uint64) *Steering {
	var nodes []placement.Node
	for nodeID := uint64(1); nodeID <= nodeCount; nodeID++ {
		nodes = append(nodes, placement.Node{ID: nodeID, URL: formatNodeURL(nodeID), FailureDomain: fmt.Sprint(nodeID % 3)})
	}
	current, err := placement.NewInitialMap(nodes, int(2*nodeCount), 3)
	require.NoError(t, err)
	idle := gateway.New(nil, gateway.Config{})
	t.Cleanup(idle.Close)
	s := &Steering{
		env:        &nodeenv.Environment{Context: t.Context(), NodeID: 1, URL: formatNodeURL(1), Health: nodeenv.NewHealthState()},
		getGateway: func() *gateway.Gateway { return idle }, retryTimes: map[uint64]time.Time{},
	}
	s.env.Placement.Store(current)
	return s
}

// listStoreIDs returns count stores that node 1 holds, or that it does not hold.
func listStoreIDs(s *Steering, count int, isHeld bool) (storeIDs []string) {
	for index := 0; len(storeIDs) < count; index++ {
		if storeID := strconv.Itoa(index); slices.ContainsFunc(s.listTargets(storeID), s.isOwnURL) == isHeld {
			storeIDs = append(storeIDs, storeID)
		}
	}
	return storeIDs
}

func TestStoresSpillEvenlyToOtherDomainsAndKeepTheirDevicesTogether(t *testing.T) {
	for nodeCount, expectedCount := range map[uint64]int{3: 2, 6: 4, 60: spillNodeCount + 2} {
		s, storeCounts := newSpillSteering(t, nodeCount), map[string]int{}
		for _, storeID := range listStoreIDs(s, 100*expectedCount, true) {
			urls := s.ListFailoverURLs(storeID, true, allowAll)
			require.Len(t, urls, min(expectedCount, maxFailoverURLCount))
			if storeCounts[urls[0]]++; nodeCount > 3 {
				require.Equal(t, urls, s.ListFailoverURLs(storeID, true, allowAll))
			}
		}
		require.Len(t, storeCounts, expectedCount)
		var replicaCounts, spillCounts []int
		for _, member := range s.env.Placement.Load().Nodes() {
			if count := storeCounts[member.URL]; slices.ContainsFunc(s.listSpillNodes(), func(spill placement.Node) bool { return spill.ID == member.ID }) {
				spillCounts = append(spillCounts, count)
			} else if count > 0 {
				replicaCounts = append(replicaCounts, count)
			}
		}
		if len(spillCounts) == 0 {
			require.Less(t, slices.Max(replicaCounts), 150)
		} else {
			require.Less(t, 2*slices.Max(spillCounts)*len(spillCounts), 3*100*expectedCount)
			require.Less(t, 2*slices.Max(replicaCounts), slices.Min(spillCounts))
		}
		for nodeID := uint64(1); nodeID <= nodeCount; nodeID += 3 {
			require.NotContains(t, storeCounts, formatNodeURL(nodeID))
		}
	}
}

func TestDeviceIsRedirectedOnlyToANodeThatGrantsIt(t *testing.T) {
	s := newSpillSteering(t, 60)
	var grantingID uint64
	var calledIDs []uint64
	s.grantRedirect = func(_ context.Context, nodeID uint64, _ grantRequest) (bool, error) {
		if calledIDs = append(calledIDs, nodeID); nodeID == grantingID {
			return true, nil
		}
		return false, backend.ErrUnavailable
	}
	storeID := listStoreIDs(s, 1, false)[0]
	grantingID = s.listTargets(storeID)[1].ID
	require.Equal(t, formatNodeURL(grantingID), s.RequestReplica(storeID, allowAll))
	grantingID = 0
	require.Empty(t, s.RequestReplica(storeID, allowAll))
	require.Empty(t, s.RequestReplica(listStoreIDs(s, 1, true)[0], allowAll))

	// A full node finds the only one with room, which is no spill node, and asks each of the others once.
	clear(s.retryTimes)
	grantingID, calledIDs = 58, nil
	for url, attemptCount := "", 0; url != formatNodeURL(grantingID); attemptCount++ {
		require.Less(t, attemptCount, 60/maxGrantCallCount+1)
		url = s.RequestAnyNode(storeID, allowAll)
		for nodeID := range s.retryTimes {
			s.retryTimes[nodeID] = time.Now().Add(time.Hour)
		}
	}
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(calledIDs))), len(calledIDs))
}

func TestFullNodeFindsRoomOnANodeWithItsOwnURL(t *testing.T) {
	s := newSpillSteering(t, 3)
	s.env.URL = formatNodeURL(2)
	s.grantRedirect = func(_ context.Context, nodeID uint64, _ grantRequest) (bool, error) { return nodeID != 3, nil }
	require.Empty(t, s.RequestAnyNode("store", allowAll))
	require.Equal(t, s.env.URL, s.RequestAnyNode("store", nil))
}

func TestSetThatLacksANodeTakesSmallStoresOnlyFromNodesWithoutSpareRoom(t *testing.T) {
	s := newSpillSteering(t, 6)
	listGrants := func(verdict health.Verdict) (grants []bool) {
		s.env.Health.PublishVerdict(&verdict)
		for _, sourceCount := range []int{70, 94, 95, 100} {
			grants = append(grants, s.takesSmallStores(gateway.Occupancy{Count: sourceCount, Limit: 100}, gateway.Occupancy{Count: 80, Limit: 100}))
		}
		return grants
	}
	require.Equal(t, []bool{true, true, true, true}, listGrants(health.Verdict{State: health.Healthy}))
	require.Equal(t, []bool{false, false, true, true}, listGrants(health.Verdict{State: health.Healthy, SilentPeers: []uint64{2}}))
	require.Equal(t, []bool{false, false, true, true}, listGrants(health.Verdict{State: health.Healthy, DegradedPeers: []uint64{2}}))
	require.Equal(t, []bool{false, false, false, true}, listGrants(health.Verdict{State: health.Slow}))
}
