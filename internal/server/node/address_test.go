package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node"
)

// formatAlias returns another address of the same port.
func formatAlias(address string) string { return strings.Replace(address, "127.0.0.1", "localhost", 1) }

// waitForListedNode returns node nodeID from the map of the node at index, once isExpected accepts it.
func waitForListedNode(t *testing.T, c *testcluster.Cluster, index int, nodeID uint64, isExpected func(placement.Node) bool) (listed placement.Node) {
	c.WaitUntil(func(context.Context) error {
		_, body := sendRequest(t, http.MethodGet, c.URL(index)+"/v1/admin/placement", "")
		var decoded struct{ Nodes []placement.Node }
		if err := json.Unmarshal([]byte(body), &decoded); err != nil {
			return err
		}
		for _, listed = range decoded.Nodes {
			if listed.ID == nodeID && isExpected(listed) {
				return nil
			}
		}
		return fmt.Errorf("the placement has the nodes %+v", decoded.Nodes)
	})
	return listed
}

func TestDiskCannotTakeItsIDToAnotherAddressAfterItsReplacement(t *testing.T) {
	t.Parallel()
	isMoved, directory := false, t.TempDir()
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 1, Configure: func(config *node.Config) {
		if config.NodeID == 4 {
			if config.NodeID, config.DataDirectory = 0, directory; isMoved {
				config.PeerAddress = formatAlias(config.DialAddresses[4])
			}
		}
	}})
	c.Restart(3)
	first := waitForListedNode(t, c, 0, 4, func(listed placement.Node) bool { return listed.DiskID != 0 })
	firstDirectory, secondDirectory := directory, t.TempDir()
	directory = secondDirectory
	c.Restart(3)
	for index := range 3 {
		c.Cut(index, 3)
	}
	for index := range 3 {
		waitForListedNode(t, c, index, 4, func(listed placement.Node) bool { return listed.DiskID != first.DiskID })
	}
	c.Stop(3)
	c.Heal()

	isMoved, directory = true, firstDirectory
	c.Restart(3)
	require.ErrorIs(t, waitForFailure(c, 3), placement.ErrReplaced)

	// The listed disk may move, although its stored map lists the first one.
	directory = secondDirectory
	c.Restart(3)
	for index := range 3 {
		waitForListedNode(t, c, index, 4, func(listed placement.Node) bool { return listed.PeerAddress != first.PeerAddress })
	}

	// Any disk may run at the listed address.
	directory = firstDirectory
	c.Restart(3)
	waitForListedNode(t, c, 0, 4, func(listed placement.Node) bool {
		return listed.DiskID == first.DiskID && listed.PeerAddress != first.PeerAddress
	})
}

func TestMovedNodeFindsItsReplacementWithoutAController(t *testing.T) {
	t.Parallel()
	directories := map[uint64]string{4: t.TempDir()}
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 2, Configure: func(config *node.Config) {
		if config.NodeID > 3 {
			config.NodeID, config.DataDirectory = 0, directories[config.NodeID]
		}
	}})
	c.Restart(3)
	waitForListedNode(t, c, 0, 4, func(placement.Node) bool { return true })
	c.Stop(1)
	c.Stop(2)
	directories[4], directories[5] = t.TempDir(), directories[4]
	c.Restart(3)
	c.Stop(0)
	c.WaitUntil(func(context.Context) error {
		if err := c.TryRestart(4); err != nil {
			require.ErrorIs(t, err, placement.ErrReplaced)
			return nil
		}
		// On a busy machine the replacement may answer only after the start.
		return fmt.Errorf("the node started on %s", directories[5])
	})
}

// startWithMovableDisks runs node 4 at index 3. Each start at index 3 or 4 uses directories[index], without a configured ID.
func startWithMovableDisks(t *testing.T) (c *testcluster.Cluster, directories map[int]string, first placement.Node) {
	directories = map[int]string{3: t.TempDir()}
	c = testcluster.Start(t, testcluster.Options{SpareNodeCount: 2, Configure: func(config *node.Config) {
		delete(config.DialAddresses, 4)
		delete(config.DialAddresses, 5)
		if index := int(config.NodeID) - 1; index >= 3 {
			config.NodeID, config.DataDirectory, config.SeedAddresses = 0, directories[index], config.SeedAddresses[:3]
		}
	}})
	c.Restart(3)
	return c, directories, waitForListedNode(t, c, 0, 4, func(listed placement.Node) bool { return listed.DiskID != 0 })
}

func TestReplacedDiskStopsAtItsOwnAddressAfterItsReplacementHasMoved(t *testing.T) {
	t.Parallel()
	c, directories, first := startWithMovableDisks(t)
	firstDirectory := directories[3]
	directories[3] = t.TempDir()
	c.Restart(3)
	waitForListedNode(t, c, 0, 4, func(listed placement.Node) bool { return listed.DiskID != first.DiskID })
	c.Stop(3)
	directories[3], directories[4] = firstDirectory, directories[3]
	c.Restart(4)
	for index := range 3 {
		waitForListedNode(t, c, index, 4, func(listed placement.Node) bool { return listed.PeerAddress != first.PeerAddress })
	}
	c.Restart(3)
	require.ErrorIs(t, waitForFailure(c, 3), placement.ErrReplaced)
}

func TestJoinWaitsForTheMoveOfTheNodeAtItsAddress(t *testing.T) {
	t.Parallel()
	c, directories, _ := startWithMovableDisks(t)
	for _, index := range []int{1, 2, 3} {
		c.Stop(index)
	}
	directories[3], directories[4] = t.TempDir(), directories[3]
	c.Restart(4)
	c.WaitUntil(func(context.Context) error {
		if _, body := sendRequest(t, http.MethodGet, c.URL(0)+"/v1/admin/cluster", ""); strings.Count(body, `"start_id"`) != 2 {
			return fmt.Errorf("node 1 does not reach node 4: %s", body)
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if c.TryRestartContext(ctx, 3) != nil {
		for _, index := range []int{1, 2, 3} {
			c.Restart(index)
		}
	}
	_, body := sendRequest(t, http.MethodGet, c.URL(3)+"/v1/admin/node", "")
	require.Contains(t, body, `"node_id":5`)
}

func TestWipedNodeKeepsItsIDAtTheAddressOfADeadNode(t *testing.T) {
	t.Parallel()
	isMoved := false
	var sharedAddress string
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 2, Configure: func(config *node.Config) {
		if config.NodeID == 4 {
			sharedAddress = config.DialAddresses[4]
			usePeerFile(config)
		}
		if config.NodeID > 3 {
			if config.NodeID = 0; isMoved {
				config.PeerAddress = sharedAddress
			}
		}
	}})
	c.Restart(3)
	c.Restart(4)
	isMoved = true
	c.Restart(4)
	for index := range 3 {
		waitForListedNode(t, c, index, 5, func(listed placement.Node) bool { return listed.PeerAddress == sharedAddress })
	}
	// Node 5 is the last that has moved to the address, and node 4 has a peer file.
	wipeDisks(t, c, 3, 4)
	for _, index := range []int{4, 3} {
		c.Restart(index)
		_, body := sendRequest(t, http.MethodGet, c.URL(index)+"/v1/admin/node", "")
		require.Contains(t, body, fmt.Sprintf(`"node_id":%d`, index+1))
	}
}

func TestWipedNodeDoesNotReplaceTheNodeWhoseAddressItGets(t *testing.T) {
	t.Parallel()
	var peerFile string
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 2, Configure: func(config *node.Config) {
		if config.NodeID == 5 {
			usePeerFile(config)
			peerFile = config.PeerFile
		} else if config.NodeID == 4 && peerFile != "" {
			config.NodeID, config.PeerFile, config.StartTimeout = 0, peerFile, 3*time.Second
		}
	}})
	c.Restart(3)
	c.Restart(4)
	for index := range 3 {
		waitForListedNode(t, c, index, 5, func(placement.Node) bool { return true })
	}
	wipeDisks(t, c, 3, 4)
	require.ErrorContains(t, c.TryRestart(3), "the peer file is that of node 5")
}

func TestFormerAddressOfASeedStillNamesItsCluster(t *testing.T) {
	t.Parallel()
	var seedAddress string
	unrelated := testcluster.Start(t, testcluster.Options{NodeCount: 1, Configure: func(config *node.Config) { seedAddress = config.DialAddresses[1] }})
	unrelated.Stop(0)
	advertisedAddress, hasJoined := seedAddress, false
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 1, Configure: func(config *node.Config) {
		if config.NodeID == 1 {
			config.PeerAddress = advertisedAddress
		} else if config.NodeID == 4 && hasJoined {
			config.SeedAddresses = []string{seedAddress}
		}
	}})
	c.Restart(3)
	waitForListedNode(t, c, 3, 1, func(listed placement.Node) bool { return listed.PeerAddress == seedAddress })
	advertisedAddress, hasJoined = "", true
	c.Restart(0)
	for index := range 4 {
		waitForListedNode(t, c, 3-index, 1, func(listed placement.Node) bool { return listed.PeerAddress != seedAddress })
	}
	wipeDisks(t, c, 3)
	c.Restart(3)
	unrelated.Restart(0)
	c.Restart(3)
}

func TestMachineOfARemovedNodeDoesNotJoinTheClusterThatDialsIt(t *testing.T) {
	t.Parallel()
	isRetired := false
	var seedAddress string
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 2, Configure: func(config *node.Config) {
		if config.NodeID == 4 {
			seedAddress = config.DialAddresses[4]
		} else if isRetired {
			config.NodeID, config.SeedAddresses, config.StartTimeout = 0, []string{seedAddress}, 4*time.Second
		}
	}})
	for _, index := range []int{3, 4} {
		c.Restart(index)
		changeNode(c, 0, placement.ActionDrain, index)
		waitUntilHeldBy(c, 0, 1, 2)
		changeNode(c, 0, placement.ActionRemove, index)
		wipeDisks(t, c, index)
	}
	for index := range 3 {
		// The response brings the current map.
		changeNode(c, index, placement.ActionRemove, 4)
	}
	isRetired = true
	require.ErrorContains(t, c.TryRestart(4), "join the cluster")
}
