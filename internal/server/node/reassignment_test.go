package node_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node"
)

// startWithMovableNode runs node 4 at index 3. Each start at index 3 or 4 uses NodeID, DataDirectory and PeerFile of settings.
func startWithMovableNode(t *testing.T, nodeID uint64) (c *testcluster.Cluster, settings *node.Config) {
	settings = &node.Config{NodeID: nodeID, DataDirectory: t.TempDir(), PeerFile: filepath.Join(t.TempDir(), "peers")}
	c = testcluster.Start(t, testcluster.Options{SpareNodeCount: 2, Configure: func(config *node.Config) {
		delete(config.DialAddresses, 4)
		delete(config.DialAddresses, 5)
		if config.NodeID > 3 {
			config.NodeID, config.DataDirectory, config.PeerFile = settings.NodeID, settings.DataDirectory, settings.PeerFile
			config.SeedAddresses = config.SeedAddresses[:3]
		}
	}})
	c.Restart(3)
	for index := range 3 {
		waitForListedNode(t, c, index, 4, func(placement.Node) bool { return true })
	}
	return c, settings
}

func TestConfiguredIDFollowsItsPeerFileToANewAddressAndDisk(t *testing.T) {
	t.Parallel()
	c, settings := startWithMovableNode(t, 4)
	firstDirectory, peerFile := settings.DataDirectory, settings.PeerFile
	settings.DataDirectory = t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.Error(t, c.TryRestartContext(ctx, 4), "the first process still runs")

	c.Stop(3)
	settings.PeerFile = ""
	require.ErrorIs(t, c.TryRestart(4), startup.ErrRefused)
	settings.PeerFile = peerFile
	c.Restart(4)
	c.WaitUntilReady()

	settings.DataDirectory, settings.PeerFile = firstDirectory, ""
	c.Restart(3)
	require.ErrorIs(t, waitForFailure(c, 3), placement.ErrReplaced)
	_, body := sendRequest(t, http.MethodGet, c.URL(4)+"/v1/admin/node", "")
	require.Contains(t, body, `"node_id":4`)
}

func TestDamagedNodeWithOnlyAPeerFileStartsAtANewAddress(t *testing.T) {
	t.Parallel()
	c, settings := startWithMovableNode(t, 0)
	c.Stop(3)
	require.NoError(t, os.WriteFile(filepath.Join(settings.DataDirectory, "DAMAGED"), nil, 0o600))
	c.Restart(4)
	c.WaitUntilReady()
	require.DirExists(t, filepath.Join(settings.DataDirectory, "db.damaged"))
}
