package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/node/membership"
)

func usePeerFile(config *node.Config) {
	config.PeerFile = config.DataDirectory + membership.PeerFileExtension
}

func wipeDisks(t *testing.T, c *testcluster.Cluster, indexes ...int) {
	for _, index := range indexes {
		c.Stop(index)
		require.NoError(t, os.RemoveAll(c.DataDirectory(index)))
	}
}

func requireNoAcknowledgement(t *testing.T, target *node.Node) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		seq, _, err := tryAppend(ctx, target, testStoreID, "early")
		require.Error(t, err, "the node acknowledged seq %d", seq)
		time.Sleep(10 * time.Millisecond)
	}
}

func waitForPeerFiles(c *testcluster.Cluster, indexes ...int) {
	for _, index := range indexes {
		c.WaitUntil(func(context.Context) error {
			_, err := os.Stat(c.DataDirectory(index) + membership.PeerFileExtension)
			return err
		})
	}
}

// startGrowth restarts the first node, which is alone and now has seeds, and asserts its disk.
func startGrowth(t *testing.T, c *testcluster.Cluster) {
	c.Restart(0)
	waitForProblem(c, 0, "lineal admin assert-disk-current")
	_, err := assertDisks(t.Context(), c.Node(0))
	require.NoError(t, err)
}

// growSingleNode returns a cluster that has grown from one node to three, and a copy of that node's
// disk from before. The founder runs with seeds while *hasSeeds is true.
func growSingleNode(t *testing.T, configure func(*node.Config)) (c *testcluster.Cluster, copyPath string, hasSeeds *bool) {
	hasSeeds = new(false)
	c = testcluster.Start(t, testcluster.Options{NodeCount: 1, SpareNodeCount: 2, Configure: func(config *node.Config) {
		if configure(config); config.NodeID == 1 && *hasSeeds {
			config.InitialNodes, config.SeedAddresses = nil, []string{config.DialAddresses[2], config.DialAddresses[3]}
		}
	}})
	appendEvent(c, 0, "single")
	c.Stop(0)
	copyPath, *hasSeeds = t.TempDir(), true
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(c.DataDirectory(0))))
	startGrowth(t, c)
	c.Restart(1)
	c.Restart(2)
	waitUntilHeldBy(c, 0, 1, 2)
	appendEvent(c, 1, "grown")
	return c, copyPath, hasSeeds
}

func restoreDisk(t *testing.T, c *testcluster.Cluster, index int, copyPath string) {
	wipeDisks(t, c, index)
	require.NoError(t, os.CopyFS(c.DataDirectory(index), os.DirFS(copyPath)))
}

func TestDiskFromBeforeTheGrowthWaitsForItsSeeds(t *testing.T) {
	t.Parallel()
	c, copyPath, _ := growSingleNode(t, func(*node.Config) {})
	c.Stop(1)
	c.Stop(2)
	restoreDisk(t, c, 0, copyPath)
	c.Restart(0)
	requireNoAcknowledgement(t, c.Node(0))
	c.Restart(1)
	c.Restart(2)
	appendEvent(c, 0, "restored")
	eventIDs := readAgreedLog(t, c, testStoreID, 0, 1, 2)
	require.Equal(t, []string{"single", "grown"}, eventIDs[:2])
}

// Nodes 2 and 3 are the members, and node 4 has yet to join.
func TestNoSeedButAMemberRevivesADiskFromBeforeTheGrowth(t *testing.T) {
	t.Parallel()
	for name, listSeeds := range map[string]func(addresses map[uint64]string) []string{
		"a planned node among three": func(addresses map[uint64]string) []string { return []string{addresses[4], addresses[2], addresses[3]} },
		"a new node first of two":    func(addresses map[uint64]string) []string { return []string{addresses[4], addresses[2]} },
		"only a new node":            func(addresses map[uint64]string) []string { return []string{addresses[4]} },
		"its own address":            func(addresses map[uint64]string) []string { return []string{addresses[1]} },
		"an alias of its address": func(addresses map[uint64]string) []string {
			return []string{strings.Replace(addresses[1], "127.0.0.1", "localhost", 1)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkDiskFromBeforeTheGrowth(t, listSeeds)
		})
	}
}

func checkDiskFromBeforeTheGrowth(t *testing.T, listSeeds func(addresses map[uint64]string) []string) {
	var listCurrentSeeds func(addresses map[uint64]string) []string
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, SpareNodeCount: 3, Configure: func(config *node.Config) {
		if config.NodeID == 1 && listCurrentSeeds != nil {
			config.InitialNodes, config.SeedAddresses = nil, listCurrentSeeds(config.DialAddresses)
		}
	}})
	appendEvent(c, 0, "single")
	c.Stop(0)
	copyPath := t.TempDir()
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(c.DataDirectory(0))))
	listCurrentSeeds = func(addresses map[uint64]string) []string { return []string{addresses[2], addresses[3]} }
	startGrowth(t, c)
	c.Restart(1)
	appendEvent(c, 0, "pair")
	c.Restart(2)
	waitUntilHeldBy(c, 0, 1, 2)
	appendEvent(c, 1, "grown")

	c.Stop(1)
	c.Stop(2)
	restoreDisk(t, c, 0, copyPath)
	listCurrentSeeds = listSeeds
	c.Restart(0)
	requireWaiting(t, c, 3, "")
	requireNoAcknowledgement(t, c.Node(0))
	c.Restart(1)
	c.Restart(2)
	appendEvent(c, 0, "restored")
	require.Equal(t, []string{"single", "pair", "grown"}, readAgreedLog(t, c, testStoreID, 0, 1, 2)[:3])
}

func TestAssertionReleasesASingleNodeWhoseSeedsNeverStart(t *testing.T) {
	t.Parallel()
	hasSeeds := false
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, SpareNodeCount: 1, Configure: func(config *node.Config) {
		if hasSeeds {
			config.InitialNodes, config.SeedAddresses = nil, []string{config.DialAddresses[2]}
		}
	}})
	hasSeeds = true
	startGrowth(t, c)
	appendEvent(c, 0, "asserted")
}

func TestPeerFileStopsAFounderThatHasLostItsDisk(t *testing.T) {
	t.Parallel()
	c, copyPath, hasSeeds := growSingleNode(t, func(config *node.Config) {
		if config.NodeID == 1 {
			usePeerFile(config)
		}
	})
	waitForPeerFiles(c, 0)
	c.Stop(2)
	wipeDisks(t, c, 0, 1)
	*hasSeeds = false
	require.ErrorIs(t, c.TryRestart(0), startup.ErrJoinAddressesRequired)
	restoreDisk(t, c, 0, copyPath)
	require.ErrorIs(t, c.TryRestart(0), startup.ErrJoinAddressesRequired)

	// Without the file, an old disk and an empty seed look like the start of the growth.
	*hasSeeds = true
	c.Restart(0)
	requireWaiting(t, c, 1, "")
	requireNoAcknowledgement(t, c.Node(0))
}

func waitForFailure(c *testcluster.Cluster, index int) error {
	select {
	case <-c.Node(index).Done():
	case <-time.After(testcluster.Timeout):
	}
	return c.TryStop(index)
}

func TestDamagedPeerFileStopsOnlyANodeWithoutData(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, Configure: usePeerFile})
	require.NoError(t, os.WriteFile(c.DataDirectory(0)+membership.PeerFileExtension, []byte("{"), 0o600))
	c.Restart(0)
	wipeDisks(t, c, 0)
	require.ErrorContains(t, c.TryRestart(0), "read the peer file")
}

// drainInitialNodes moves an event from the three initial nodes to three that join.
func drainInitialNodes(c *testcluster.Cluster) {
	appendEvent(c, 0, "first")
	for index := 3; index < 6; index++ {
		c.Restart(index)
	}
	for index := range 3 {
		changeNode(c, 3, placement.ActionDrain, index)
	}
	waitUntilHeldBy(c, 3, 4, 5)
}

func TestEmptyInitialNodeJoinsItsGrownClusterAgain(t *testing.T) {
	t.Parallel()
	isMoved := false
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 3, Configure: func(config *node.Config) {
		if usePeerFile(config); isMoved && config.NodeID == 2 {
			config.PeerAddress = strings.Replace(config.DialAddresses[2], "127.0.0.1", "localhost", 1)
		}
	}})
	drainInitialNodes(c)
	waitForPeerFiles(c, 0, 1, 2)
	for index := 3; index < 6; index++ {
		c.Stop(index)
	}
	wipeDisks(t, c, 0, 1, 2)
	requireWaiting(t, c, 0, "a running node of cluster")

	isMoved = true
	for _, index := range []int{3, 4, 5, 0, 1, 2} {
		c.Restart(index)
	}
	seq, _ := appendEvent(c, 0, "second")
	require.EqualValues(t, 2, seq)
}

func TestWipedNodeWhoseSeedsHaveLeftJoinsThroughANodeThatDialsIt(t *testing.T) {
	t.Parallel()
	var seedAddress string
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 1, Configure: func(config *node.Config) {
		if len(config.InitialNodes) > 0 {
			seedAddress = config.InitialNodes[0].PeerAddress
		} else {
			config.SeedAddresses = []string{seedAddress}
		}
	}})
	c.Restart(3)
	changeNode(c, 1, placement.ActionDrain, 0)
	waitUntilHeldBy(c, 1, 2, 3)
	changeNode(c, 1, placement.ActionRemove, 0)
	c.Stop(0)
	wipeDisks(t, c, 3)
	c.Restart(3)
	waitUntilHeldBy(c, 1, 2, 3)
}

// restoreDisksFromBeforeAJoin returns a stopped cluster whose three disks are older than their peer files.
func restoreDisksFromBeforeAJoin(t *testing.T) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 1, Configure: usePeerFile})
	var copyPaths []string
	for index := range 3 {
		c.Stop(index)
		copyPaths = append(copyPaths, t.TempDir())
		require.NoError(t, os.CopyFS(copyPaths[index], os.DirFS(c.DataDirectory(index))))
	}
	for index := range 4 {
		c.Restart(index)
	}
	for index := range 3 {
		// The files exist from the first start, and show the copies to be old only once they name the fourth node.
		c.WaitUntil(func(context.Context) error {
			var record startup.PeerRecord
			data, readErr := os.ReadFile(c.DataDirectory(index) + membership.PeerFileExtension)
			if err := errors.Join(readErr, json.Unmarshal(data, &record)); err != nil || len(record.Peers) == 3 {
				return err
			}
			return fmt.Errorf("the peer file has the peers %v, expected three", record.Peers)
		})
	}
	c.Stop(3)
	for index, copyPath := range copyPaths {
		restoreDisk(t, c, index, copyPath)
	}
	return c
}

func TestRestoreOfAllDisksServesWithoutPeerAndWatermarkFiles(t *testing.T) {
	t.Parallel()
	c := restoreDisksFromBeforeAJoin(t)
	for index := range 3 {
		peerFile := c.DataDirectory(index) + membership.PeerFileExtension
		require.NoError(t, os.Remove(peerFile))
		require.NoError(t, os.RemoveAll(peerFile+".watermarks"))
		c.Restart(index)
	}
	appendEvent(c, 0, "restored")
}

func TestOnlyAnAcceptedLossReleasesDisksThatAreOlderThanTheirPeerFiles(t *testing.T) {
	t.Parallel()
	c := restoreDisksFromBeforeAJoin(t)
	for index := range 3 {
		c.Restart(index)
	}
	waitForProblem(c, 0, "runs on an old copy of its disk, as its peer file shows")
	waitForProblem(c, 0, "The nodes [1 2 3] have lost their data")
	result, err := assertDisks(t.Context(), c.Node(0))
	require.NoError(t, err)
	require.Zero(t, result.ResumedReplicaCount)
	requireNoAcknowledgement(t, c.Node(0))
	err = confirmDataLoss(t.Context(), c.Node(0))
	require.NoError(t, err)
	appendEvent(c, 0, "accepted")
	for index := range 3 {
		c.Restart(index)
	}
	appendEvent(c, 0, "restarted")
}

// requireWaiting starts a node, and requires it to be waiting for expectedReason after a second.
func requireWaiting(t *testing.T, c *testcluster.Cluster, index int, expectedReason string) {
	t.Helper()
	c.WaitUntil(func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		err := c.TryRestartContext(ctx, index)
		require.True(t, startup.HasCode(err, startup.CodeWaiting), "the start gives %v", err)
		if !strings.Contains(err.Error(), expectedReason) {
			return err
		}
		return nil
	})
}

func omitClusterID(config *node.Config) { config.ClusterID = "" }

func TestInitialNodesWithoutDisksAndPeerFilesCreateNoCluster(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, PartitionCount: 1, Configure: omitClusterID})
	wipeDisks(t, c, 0)
	requireWaiting(t, c, 0, "lineal init")
}

// createSuccessor returns a cluster that was created again with the same settings, and the directories of its predecessor.
func createSuccessor(t *testing.T, configure func(*node.Config)) (c *testcluster.Cluster, predecessorPaths []string) {
	c = testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: configure})
	appendEvent(c, 0, "predecessor")
	for index := range 3 {
		c.Stop(index)
		predecessorPaths = append(predecessorPaths, filepath.Join(t.TempDir(), "data"))
		require.NoError(t, os.Rename(c.DataDirectory(index), predecessorPaths[index]))
	}
	c.Initialize()
	appendEvent(c, 0, "successor")
	return c, predecessorPaths
}

func TestDirectoryOfAPredecessorIsRefused(t *testing.T) {
	t.Parallel()
	configure := usePeerFile
	c, predecessorPaths := createSuccessor(t, func(config *node.Config) { configure(config) })
	restoreDisk(t, c, 0, predecessorPaths[0])
	require.ErrorContains(t, c.TryRestart(0), "but --cluster-id is")
	configure = func(config *node.Config) { usePeerFile(config); omitClusterID(config) }
	require.ErrorContains(t, c.TryRestart(0), "but the peer file")

	configure = omitClusterID
	c.Restart(0)
	requireNoAcknowledgement(t, c.Node(0))
	waitForProblem(c, 1, "node 2 belongs to cluster")
	seq, _ := appendEvent(c, 1, "beside")
	require.EqualValues(t, 2, seq)
}

func TestEmptyDirectoryDoesNotJoinOnTheWordOfOneNode(t *testing.T) {
	t.Parallel()
	c, predecessorPaths := createSuccessor(t, omitClusterID)
	wipeDisks(t, c, 0)
	c.Stop(1)
	c.Stop(2)
	ownPath := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.Rename(c.DataDirectory(1), ownPath))
	restoreDisk(t, c, 1, predecessorPaths[1])
	c.Restart(1)
	requireWaiting(t, c, 0, "to agree on their cluster")
	c.Restart(2)
	requireWaiting(t, c, 0, "to agree on their cluster")

	restoreDisk(t, c, 1, ownPath)
	c.Restart(1)
	c.Restart(0)
	require.Equal(t, []string{"successor"}, readAgreedLog(t, c, testStoreID, 0, 1, 2))
}

func TestSingleNodeWithSeedsOfAnotherClusterServesNothing(t *testing.T) {
	t.Parallel()
	var productionAddress string
	testcluster.Start(t, testcluster.Options{NodeCount: 1, Configure: func(config *node.Config) { productionAddress = config.DialAddresses[1] }})
	var seedAddresses []string
	staging := testcluster.Start(t, testcluster.Options{NodeCount: 1, Configure: func(config *node.Config) {
		config.InitialNodes, config.SeedAddresses = nil, seedAddresses
	}})
	seedAddresses = []string{productionAddress}
	staging.Restart(0)
	requireNoAcknowledgement(t, staging.Node(0))
}

// moveSingleNode returns a cluster with one replica, in which node 2 has replaced node 1. Node 2 runs with *seeds, at first the address of node 1.
func moveSingleNode(t *testing.T) (c *testcluster.Cluster, seeds *[]string) {
	seeds = new([]string)
	hasFounderSeeds := false
	c = testcluster.Start(t, testcluster.Options{NodeCount: 1, SpareNodeCount: 2, PartitionCount: 2, Configure: func(config *node.Config) {
		config.ReplicaCount = 1
		if config.NodeID == 1 && hasFounderSeeds {
			config.InitialNodes, config.SeedAddresses = nil, []string{config.DialAddresses[2]}
		} else if config.NodeID == 2 {
			usePeerFile(config)
			config.SeedAddresses = *seeds
		}
	}})
	appendEvent(c, 0, "single")
	c.Stop(0)
	hasFounderSeeds = true
	startGrowth(t, c)
	*seeds = []string{c.Node(0).Cluster.DescribeCluster(t.Context()).Nodes[0].PeerAddress}
	c.Restart(1)
	changeNode(c, 1, placement.ActionDrain, 0)
	waitUntilHeldBy(c, 1)
	changeNode(c, 1, placement.ActionRemove, 0)
	c.Stop(0)
	// The peer file is written after the map.
	c.WaitUntil(func(context.Context) error {
		content, err := os.ReadFile(c.DataDirectory(1) + membership.PeerFileExtension)
		if strings.Contains(string(content), (*seeds)[0]) {
			return fmt.Errorf("the peer file of node 2 still names node 1: %s", content)
		}
		return err
	})
	return c, seeds
}

func TestMovedSingleNodeRestartsWithoutAnAssertionAndGrowsOnlyWithOne(t *testing.T) {
	t.Parallel()
	c, seeds := moveSingleNode(t)
	require.ErrorContains(t, c.TryRestart(2), "restart node 2 first")
	c.Stop(1)
	c.Restart(1)
	appendEvent(c, 1, "moved")
	require.ErrorContains(t, c.TryRestart(2), "restart node 2 first")

	// A new node may take the address of node 1, so any further address in --join starts a growth.
	*seeds = append(*seeds, c.Node(1).Cluster.DescribeCluster(t.Context()).Nodes[0].PeerAddress)
	c.Stop(1)
	c.Restart(1)
	requireNoAcknowledgement(t, c.Node(1))
	_, err := assertDisks(t.Context(), c.Node(1))
	require.NoError(t, err)
	c.Restart(2)
	seq, _ := appendEvent(c, 2, "grown")
	require.EqualValues(t, 3, seq)
}
