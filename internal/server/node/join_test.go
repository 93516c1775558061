package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/peer"
)

// seedProxy forwards the requests of a starting node, and keeps its last request to join.
type seedProxy struct {
	peer.Handler
	address     atomic.Pointer[string]
	lastRequest atomic.Pointer[[]byte]
}

func (p *seedProxy) OnRequest(ctx context.Context, data []byte) ([]byte, error) {
	if strings.Contains(string(data), `"kind":"join"`) {
		p.lastRequest.Store(&data)
	}
	return peer.SendRequest(ctx, *p.address.Load(), nil, data)
}

func TestLateJoinDoesNotRegisterARemovedNodeAgain(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	proxy := &seedProxy{}
	transport := peer.NewTransport(peer.Config{Handler: proxy, Logger: slog.New(slog.DiscardHandler)})
	transport.Serve(listener)
	defer transport.Close()
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 1, PartitionCount: 1, IsInMemory: true, Configure: func(config *node.Config) {
		if len(config.SeedAddresses) > 0 {
			proxy.address.Store(&config.SeedAddresses[0])
			config.NodeID, config.SeedAddresses = 0, []string{listener.Addr().String()}
		}
	}})
	c.Restart(3)
	changeNode(c, 0, placement.ActionDrain, 3)
	changeNode(c, 0, placement.ActionRemove, 3)
	c.WaitUntil(func(ctx context.Context) error {
		response, err := proxy.OnRequest(ctx, *proxy.lastRequest.Load())
		if require.NotContains(t, string(response), `"map"`); !strings.Contains(string(response), "has changed") {
			return fmt.Errorf("the response is %s: %w", response, err)
		}
		return nil
	})
}

// waitForListedNode waits until the initial nodes list node 4 as expected.
func waitForListedNode(t *testing.T, c *testcluster.Cluster, isExpected func(placement.Node) bool) {
	for index := range 3 {
		c.WaitUntil(func(context.Context) error {
			_, body := sendRequest(t, http.MethodGet, c.URL(index)+"/v1/admin/placement", "")
			var decoded struct{ Nodes []placement.Node }
			if err := json.Unmarshal([]byte(body), &decoded); err != nil {
				return err
			}
			if !slices.ContainsFunc(decoded.Nodes, func(listed placement.Node) bool { return listed.ID == 4 && isExpected(listed) }) {
				return fmt.Errorf("the placement has the nodes %+v", decoded.Nodes)
			}
			return nil
		})
	}
}

func requireNodeID(t *testing.T, c *testcluster.Cluster, index int, expectedID uint64) {
	t.Helper()
	status, err := c.Node(index).Status.DescribeNode(t.Context())
	require.NoError(t, err)
	require.Equal(t, expectedID, status.NodeID)
}

// startWithMovableNode runs node 4 at index 3. Each start at index 3, 4 or 5 uses NodeID, DataDirectory and PeerFile of settings.
func startWithMovableNode(t *testing.T) (c *testcluster.Cluster, settings *node.Config) {
	settings = &node.Config{DataDirectory: t.TempDir(), PeerFile: filepath.Join(t.TempDir(), "peers")}
	c = testcluster.Start(t, testcluster.Options{SpareNodeCount: 3, PartitionCount: 1, Configure: func(config *node.Config) {
		maps.DeleteFunc(config.DialAddresses, func(nodeID uint64, _ string) bool { return nodeID > 3 })
		if config.NodeID > 3 {
			config.NodeID, config.DataDirectory, config.PeerFile = settings.NodeID, settings.DataDirectory, settings.PeerFile
			config.ClusterID, config.SeedAddresses = "", config.SeedAddresses[:3]
		}
	}})
	c.Restart(3)
	waitForListedNode(t, c, func(placement.Node) bool { return true })
	return c, settings
}

func TestEmptyDirectoryGetsAnIDFromItsSettingsOrPeerFileButNotFromItsAddress(t *testing.T) {
	t.Parallel()
	c, settings := startWithMovableNode(t)
	settings.DataDirectory = t.TempDir()
	c.Restart(3)
	requireNodeID(t, c, 3, 4)

	settings.DataDirectory, settings.PeerFile = t.TempDir(), ""
	require.ErrorContains(t, c.TryRestart(3), "start the node with --node-id 4")
	c.Restart(4)
	requireNodeID(t, c, 4, 5)

	settings.DataDirectory, settings.NodeID = t.TempDir(), 4
	c.Restart(3)
	requireNodeID(t, c, 3, 4)
}

func TestReplacementMovesFreelyAndStopsTheEarlierDirectory(t *testing.T) {
	t.Parallel()
	c, settings := startWithMovableNode(t)
	firstDirectory := settings.DataDirectory
	settings.DataDirectory, settings.PeerFile, settings.NodeID = t.TempDir(), "", 4
	require.ErrorIs(t, c.TryRestart(4), placement.ErrReplaced, "the first process still runs")

	// The replacement restarts at a third address before any report.
	c.Stop(3)
	c.Restart(4)
	c.Stop(4)
	c.Restart(5)
	waitForListedNode(t, c, func(listed placement.Node) bool { return listed.URL == c.URL(5) })

	settings.DataDirectory = firstDirectory
	c.Restart(3)
	require.ErrorIs(t, waitForFailure(c, 3), placement.ErrReplaced)
	requireNodeID(t, c, 5, 4)
}

func TestOriginalDirectoryStopsWhileItsCopyRunsAtANewAddress(t *testing.T) {
	t.Parallel()
	c, settings := startWithMovableNode(t)
	c.Stop(3)
	original := *settings
	settings.DataDirectory, settings.PeerFile = t.TempDir(), ""
	require.NoError(t, os.CopyFS(settings.DataDirectory, os.DirFS(original.DataDirectory)))
	c.Restart(4)
	waitForListedNode(t, c, func(listed placement.Node) bool { return listed.URL == c.URL(4) })

	*settings = original
	c.Restart(3)
	require.ErrorIs(t, waitForFailure(c, 3), placement.ErrReplaced)
	requireNodeID(t, c, 4, 4)

	// Once the copy has stopped, the node may move back.
	c.Stop(4)
	c.Restart(3)
	waitForListedNode(t, c, func(listed placement.Node) bool { return listed.URL == c.URL(3) })
}

func TestDamagedNodeWithOnlyAPeerFileStartsAtANewAddress(t *testing.T) {
	t.Parallel()
	c, settings := startWithMovableNode(t)
	c.Stop(3)
	require.NoError(t, os.WriteFile(filepath.Join(settings.DataDirectory, "DAMAGED"), nil, 0o600))
	c.Restart(4)
	c.WaitUntilReady()
	requireNodeID(t, c, 4, 4)
	require.DirExists(t, filepath.Join(settings.DataDirectory, "db.damaged"))
}

func TestSeedAddressOfAnotherClusterDisturbsNoMember(t *testing.T) {
	t.Parallel()
	var foreignAddress string
	unrelated := testcluster.Start(t, testcluster.Options{NodeCount: 1, Configure: func(config *node.Config) { foreignAddress = config.DialAddresses[1] }})
	hasJoined := false
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 1, PartitionCount: 1, Configure: func(config *node.Config) {
		if hasJoined {
			config.ClusterID, config.SeedAddresses = "", []string{foreignAddress}
		}
	}})
	c.Restart(3)
	hasJoined = true
	c.Restart(3)
	appendEvent(c, 3, "restarted")

	// A replacement whose only seed has moved joins through the nodes that dial it.
	unrelated.Stop(0)
	wipeDisks(t, c, 3)
	c.Restart(3)
	seq, _ := appendEvent(c, 3, "replaced")
	require.EqualValues(t, 2, seq)
}

func TestPeerFileOfARemovedNodeNamesNoCluster(t *testing.T) {
	t.Parallel()
	for _, isSameCluster := range []bool{true, false} {
		var nextSeeds []string
		next := testcluster.Start(t, testcluster.Options{NodeCount: 2, PartitionCount: 1, Configure: func(config *node.Config) {
			nextSeeds = []string{config.DialAddresses[3-config.NodeID]}
		}})
		peerFile, isRetired := filepath.Join(t.TempDir(), "peers"), false
		c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 1, PartitionCount: 1, Configure: func(config *node.Config) {
			if config.NodeID == 4 {
				config.NodeID, config.ClusterID, config.PeerFile = 0, "", peerFile
			}
			if isRetired && !isSameCluster {
				config.SeedAddresses, config.DialAddresses = nextSeeds, nil
			}
		}})
		c.Restart(3)
		changeNode(c, 0, placement.ActionDrain, 3)
		waitUntilHeldBy(c, 0, 1, 2)
		changeNode(c, 0, placement.ActionRemove, 3)
		wipeDisks(t, c, 3)
		require.FileExists(t, peerFile)
		for index := range 3 {
			// The response brings the current map.
			changeNode(c, index, placement.ActionRemove, 3)
		}

		isRetired = true
		c.Restart(3)
		expected, expectedID := next, uint64(3)
		if isSameCluster {
			expected, expectedID = c, 5
		}
		requireNodeID(t, c, 3, expectedID)
		require.Equal(t, expected.Node(0).Cluster.DescribeCluster(t.Context()).ClusterID, c.Node(3).Cluster.DescribeCluster(t.Context()).ClusterID)
	}
}
