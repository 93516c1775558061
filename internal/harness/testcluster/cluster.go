// Package testcluster runs real nodes inside a test's process, on loopback sockets
// and temporary directories. Nodes are addressed by index, from 0; node i has the
// ID i+1. A Cluster must be used from the test's goroutine, except for URL and URLs.
package testcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/inspection"
	"github.com/wistera/lineal/internal/server/node/membership"
)

// Timeout bounds every wait. It is generous, because tests share their machine.
const Timeout = time.Minute

const pollInterval = 10 * time.Millisecond

// Options configures a Cluster.
type Options struct {
	// NodeCount is 3 by default, and PartitionCount 8.
	NodeCount, PartitionCount int
	// SpareNodeCount is the number of further nodes, which join when Restart first starts them.
	SpareNodeCount int
	// IsInMemory replaces the disks with file systems that support CutPower.
	IsInMemory bool
	// IsFaultFree extends the timeouts between nodes by Timeout, so that a node whose goroutines lack
	// processor time does not count as failed. The test fails if it stops a node or disturbs a link.
	IsFaultFree bool
	// Configure is called before every start of a node.
	Configure func(*node.Config)
}

// Cluster is a set of nodes that the test's cleanup stops.
type Cluster struct {
	t       testing.TB
	options Options
	members []*member
	initial []placement.Node
	// clusterID is the default of node.Config.ClusterID, so that a node with an empty disk needs only one running peer.
	clusterID string
}

type member struct {
	running    *node.Node // nil while stopped
	directory  string
	memory     *vfs.MemFS
	clientPort *port
	// peerPorts has one port for each sender. The member's own is its advertised address.
	peerPorts []*port
}

// Start starts all nodes and waits until they are ready.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.NodeCount, options.PartitionCount = cmp.Or(options.NodeCount, 3), cmp.Or(options.PartitionCount, 8)
	c, root := &Cluster{t: t, options: options}, t.TempDir()
	totalCount := options.NodeCount + options.SpareNodeCount
	for index := range totalCount {
		added := &member{directory: filepath.Join(root, "node"+strconv.Itoa(index+1)), clientPort: openPort(t, false)}
		if options.IsInMemory {
			added.memory = vfs.NewCrashableMem()
		}
		for range totalCount {
			added.peerPorts = append(added.peerPorts, openPort(t, true))
		}
		c.members = append(c.members, added)
		if index < options.NodeCount {
			c.initial = append(c.initial, placement.Node{ID: uint64(index + 1), PeerAddress: added.peerPorts[index].getAddress()})
		}
	}
	t.Cleanup(func() {
		for index := range c.members {
			require.NoError(t, c.closeNode(index), "node %d", index+1)
		}
	})
	c.Initialize()
	return c
}

// Initialize starts the initial nodes, which must be stopped and empty, as a new cluster, and waits until they are ready.
func (c *Cluster) Initialize() {
	c.t.Helper()
	c.clusterID = ""
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	starts, ctx := errgroup.WithContext(ctx)
	for index := range c.options.NodeCount {
		config := c.buildConfig(index)
		starts.Go(func() (err error) {
			c.members[index].running, err = node.Start(ctx, config)
			return err
		})
		if index == 0 && len(config.InitialNodes) > 0 {
			starts.Go(func() error {
				_, err := membership.RequestInit(ctx, c.initial[0].PeerAddress, config.PeerTLS, startup.InitRequest{})
				return err
			})
		}
	}
	require.NoError(c.t, starts.Wait())
	c.clusterID = c.Node(0).Cluster.DescribeCluster(c.t.Context()).ClusterID
	c.WaitUntilReady()
}

func (c *Cluster) requireFaultsAllowed() {
	c.t.Helper()
	require.False(c.t, c.options.IsFaultFree, "a test that injects a fault must not set Options.IsFaultFree")
}

// URL returns the address of a node for clients. It survives restarts.
func (c *Cluster) URL(index int) string {
	return "http://" + c.members[index].clientPort.getAddress()
}

// URLs returns the URL of every node, spare ones included.
func (c *Cluster) URLs() []string {
	var urls []string
	for index := range c.members {
		urls = append(urls, c.URL(index))
	}
	return urls
}

// Node returns a running node, or nil.
func (c *Cluster) Node(index int) *node.Node { return c.members[index].running }

// DataDirectory returns the data directory of a node.
func (c *Cluster) DataDirectory(index int) string { return c.members[index].directory }

// Stop ends a node without a handover, unless it is stopped. The node must not have failed.
func (c *Cluster) Stop(index int) {
	c.t.Helper()
	require.NoError(c.t, c.TryStop(index), "node %d", index+1)
}

// TryStop is like Stop but returns the node's failure.
func (c *Cluster) TryStop(index int) error {
	if c.Node(index) != nil {
		c.requireFaultsAllowed()
	}
	return c.closeNode(index)
}

func (c *Cluster) closeNode(index int) error {
	stopped := c.members[index].running
	if stopped == nil {
		return nil
	}
	c.members[index].running = nil
	return c.abandonFailedEngine(index, stopped.Close())
}

// abandonFailedEngine stands in for the end of a process: it moves the node's files out
// of the reach of a storage engine that failed with err, which it returns.
func (c *Cluster) abandonFailedEngine(index int, err error) error {
	if failed := c.members[index]; errors.Is(err, datadir.ErrRestartNeeded) && failed.memory == nil {
		require.NoError(c.t, os.Rename(failed.directory, failed.directory+"+"))
		failed.directory += "+"
	}
	return err
}

// ShutDown ends a node gracefully, as SIGTERM does.
func (c *Cluster) ShutDown(index int) {
	c.t.Helper()
	require.NoError(c.t, c.Node(index).Shutdown(c.t.Context(), time.Second))
	c.Stop(index)
}

// CutPower stops nodes and discards their unsynced writes. It needs Options.IsInMemory.
func (c *Cluster) CutPower(indexes ...int) {
	c.t.Helper()
	// A node must not be heard acknowledging anything after its disk was copied.
	for _, index := range indexes {
		c.Isolate(index)
	}
	for _, index := range indexes {
		c.members[index].memory = c.members[index].memory.CrashClone(vfs.CrashCloneCfg{})
	}
	for _, index := range indexes {
		c.Stop(index)
		c.setIsolated(index, false)
	}
}

// Restart stops a node if it runs, and starts it. It does not wait until it is ready.
func (c *Cluster) Restart(index int) {
	c.t.Helper()
	require.NoError(c.t, c.TryRestart(index))
}

// TryRestart is like Restart but returns the reason why the node refuses to start.
func (c *Cluster) TryRestart(index int) error {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	return c.TryRestartContext(ctx, index)
}

// TryRestartContext is like TryRestart, and gives up a start that waits for other nodes when ctx ends.
func (c *Cluster) TryRestartContext(ctx context.Context, index int) (err error) {
	c.t.Helper()
	c.Stop(index)
	c.members[index].running, err = node.Start(ctx, c.buildConfig(index))
	if errors.Is(c.abandonFailedEngine(index, err), datadir.ErrRestartNeeded) {
		return c.TryRestartContext(ctx, index)
	}
	return err
}

// buildConfig also directs the node's ports to the listeners in the result.
func (c *Cluster) buildConfig(index int) node.Config {
	started := c.members[index]
	clients, peers := newMailbox(started.clientPort.listener.Addr()), newMailbox(started.peerPorts[index].listener.Addr())
	config := node.Config{
		NodeID: uint64(index + 1), DataDirectory: started.directory, Listener: clients, PeerListener: peers,
		ClusterID: c.clusterID, InitialNodes: c.initial, PartitionCount: c.options.PartitionCount, DialAddresses: map[uint64]string{},
		MemoryBudget: 256 << 20, Logger: slog.New(slog.NewTextHandler(newLogWriter(c.t), nil)).With("node", index+1),
	}
	if c.options.IsFaultFree {
		// A quarter of ExclusionDelay bounds the extension of the election timeout.
		config.MinOutlierDelay, config.MinTimeoutExtension, config.Replication.ExclusionDelay = Timeout, Timeout, 4*Timeout
	}
	if started.memory != nil {
		config.FileSystem = started.memory
	}
	started.clientPort.setTarget(clients)
	for otherIndex, other := range c.members {
		started.peerPorts[otherIndex].setTarget(peers)
		config.DialAddresses[uint64(otherIndex+1)] = other.peerPorts[index].getAddress()
	}
	if index >= c.options.NodeCount {
		config.InitialNodes = nil
		for _, seed := range c.members[:index] {
			config.SeedAddresses = append(config.SeedAddresses, seed.peerPorts[index].getAddress())
		}
	}
	if c.options.Configure != nil {
		c.options.Configure(&config)
	}
	return config
}

// Isolate silently discards the traffic between a node and all others. Clients still reach it.
func (c *Cluster) Isolate(index int) { c.setIsolated(index, true) }

// LimitRate limits each connection from one node to another to bytesPerSecond, or ends the limit if that is 0.
func (c *Cluster) LimitRate(fromIndex, toIndex int, bytesPerSecond int64) {
	c.requireFaultsAllowed()
	c.members[toIndex].peerPorts[fromIndex].rate.Store(bytesPerSecond)
}

// Cut silently discards what one node sends to another.
func (c *Cluster) Cut(fromIndex, toIndex int) {
	c.requireFaultsAllowed()
	c.members[toIndex].peerPorts[fromIndex].setCut(true)
}

// Heal undoes every Isolate and Cut.
func (c *Cluster) Heal() {
	for index := range c.members {
		c.setIsolated(index, false)
	}
}

func (c *Cluster) setIsolated(index int, isIsolated bool) {
	c.requireFaultsAllowed()
	for otherIndex, other := range c.members {
		other.peerPorts[index].setCut(isIsolated)
		c.members[index].peerPorts[otherIndex].setCut(isIsolated)
	}
}

// WaitUntilReady waits until every replica on a running node votes and has a leader.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	c.WaitUntil(func(ctx context.Context) error {
		for _, checked := range c.members {
			if checked.running == nil {
				continue
			}
			status, err := checked.running.Status.DescribeNode(ctx)
			if err := errors.Join(err, status.Replicas.CheckSettled(), c.checkFollowers(status)); err != nil {
				return err
			}
		}
		return nil
	})
}

// checkFollowers uses the leader's view, because a replica does not know of its exclusion until it has received that entry.
func (c *Cluster) checkFollowers(status inspection.Status) error {
	for _, replica := range status.TroubledReplicas {
		for _, nodeID := range slices.Concat(replica.Learners, replica.LaggingNodes) {
			if index := int(nodeID) - 1; index < len(c.members) && c.Node(index) != nil {
				return fmt.Errorf("node %d runs, but is a learner or lags in group %d", nodeID, replica.Group)
			}
		}
	}
	return nil
}

// FindLeader waits until a node that has contact with a majority leads a store, and returns its index.
func (c *Cluster) FindLeader(storeID string) (leaderIndex int) {
	c.t.Helper()
	c.WaitUntil(func(ctx context.Context) error {
		var highestTerm uint64
		for index, asked := range c.members {
			if asked.running == nil {
				continue
			}
			if replica, err := asked.running.Status.DescribeReplica(ctx, storeID); err == nil && replica.IsLeader && replica.Term > highestTerm {
				leaderIndex, highestTerm = index, replica.Term
			}
		}
		if highestTerm == 0 {
			return fmt.Errorf("store %q has no leader", storeID)
		}
		return nil
	})
	return leaderIndex
}

// WaitUntil polls check until it returns nil, and fails the test after Timeout.
func (c *Cluster) WaitUntil(check func(ctx context.Context) error) {
	c.t.Helper()
	for start := time.Now(); ; time.Sleep(pollInterval) {
		ctx, cancel := context.WithTimeout(context.Background(), Timeout)
		err := check(ctx)
		cancel()
		if err == nil {
			return
		}
		if time.Since(start) > Timeout {
			c.logTroubledReplicas()
			c.t.Fatalf("condition not met within %v: %v", Timeout, err)
		}
	}
}

func (c *Cluster) logTroubledReplicas() {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	for index, logged := range c.members {
		if logged.running != nil {
			status, err := logged.running.Status.DescribeNode(ctx)
			c.t.Logf("node %d leads %v, has the troubled replicas %+v, error %v", index+1, status.LedPartitions, status.TroubledReplicas, err)
		}
	}
}

// logWriter discards what a failed node logs after the end of its test.
type logWriter struct {
	mutex  sync.Mutex
	output io.Writer
}

func newLogWriter(t testing.TB) *logWriter {
	writer := &logWriter{output: t.Output()}
	t.Cleanup(func() {
		writer.mutex.Lock()
		defer writer.mutex.Unlock()
		writer.output = io.Discard
	})
	return writer
}

func (w *logWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.output.Write(line)
}
