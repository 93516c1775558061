package node_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node"
)

func TestJoinChecksTheClusterName(t *testing.T) {
	t.Parallel()
	var joinName *string
	var startTimeout time.Duration
	c := testcluster.Start(t, testcluster.Options{Configure: func(config *node.Config) {
		config.ClusterName, config.StartTimeout = "production-1", startTimeout
		if joinName != nil {
			config.ClusterName, config.SeedAddresses, config.InitialNodes = *joinName, []string{config.InitialNodes[1].PeerAddress}, nil
		}
	}})
	appendEvent(c, 0, "first")
	for _, name := range []string{"production-2", "production"} {
		joinName = &name
		require.ErrorContains(t, c.TryRestart(0), fmt.Sprintf("but the cluster name is %q", name))
	}
	for _, name := range []string{"", "production-1"} {
		joinName = &name
		c.Restart(0)
	}

	wipeDisks(t, c, 0)
	joinName, startTimeout = new("production-2"), 3*time.Second
	require.ErrorContains(t, c.TryRestart(0), `but the cluster name is "production-2"`)
	joinName, startTimeout = new("production-1"), 0
	c.Restart(0)
	require.Equal(t, []string{"first"}, readAgreedLog(t, c, testStoreID, 0, 1, 2))
}

func TestNamedNodeIgnoresASeedWithAnotherClusterName(t *testing.T) {
	t.Parallel()
	var foreignAddress string
	testcluster.Start(t, testcluster.Options{NodeCount: 1, Configure: func(config *node.Config) { foreignAddress = config.DialAddresses[1] }})
	hasJoined := false
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 1, Configure: func(config *node.Config) {
		if config.ClusterName = "production"; hasJoined {
			config.SeedAddresses = []string{foreignAddress}
		}
	}})
	c.Restart(3)
	hasJoined = true
	c.Restart(3)
	appendEvent(c, 3, "restarted")
}

func TestSingleNodeGrowsBesideThePeerFilesOfAClusterWithAnotherName(t *testing.T) {
	t.Parallel()
	for _, isFounderNamed := range []bool{true, false} {
		t.Run(fmt.Sprint("isFounderNamed=", isFounderNamed), func(t *testing.T) {
			t.Parallel()
			clusterName := "first"
			c, _, hasSeeds := growSingleNode(t, func(config *node.Config) {
				// With --join, either the founder or the other nodes have the name.
				if usePeerFile(config); (config.NodeID == 1) == isFounderNamed || isNewFounder(config) {
					config.ClusterName = clusterName
				}
			})
			waitForPeerFiles(c, 0, 1, 2)
			wipeDisks(t, c, 0, 1, 2)
			clusterName, *hasSeeds = "second", false
			c.Restart(0)
			appendEvent(c, 0, "second")
			*hasSeeds = true
			for index := range 3 {
				c.Restart(index)
			}
			seq, _ := appendEvent(c, 2, "joined")
			require.EqualValues(t, 2, seq)
		})
	}
}

func isNewFounder(config *node.Config) bool {
	entries, _ := os.ReadDir(config.DataDirectory)
	return config.NodeID == 1 && len(entries) == 0
}
