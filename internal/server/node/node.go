// Package node runs one server: it connects the engine to a clock, a disk, its peers
// and the client-facing servers.
//
// The loop owns the engine, and runs one iteration at a time. Everything else hands it
// functions through the inbox. Disk writes, block reads and encoding for clients run
// outside of it. A Node is safe for concurrent use.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/peer"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/pebblekv"
)

// errClosed is the cause of an orderly stop.
var errClosed = errors.New("node closed")

// Node is a running server. It implements backend.Backend.
type Node struct {
	config    Config
	logger    *slog.Logger
	metrics   *metrics
	memory    *memory.Account
	startTime time.Time
	// ctx ends when the node is closed or has failed.
	ctx        context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
	closeOnce  func() error

	directory  dataDirectory
	pebble     *pebblekv.Pebble
	db         *storage.DB
	replicas   replicaReader
	engine     *engine.Engine // used on the loop only
	inbox      *inbox
	diskTasks  [replication.WorkerCount]chan *replication.Task
	storeReads chan *leader.StoreRead
	placement  atomic.Pointer[placement.Map]
	membership membership
	// lastID numbers connections and calls. It starts at a random value in every process.
	lastID atomic.Uint64

	transport   *peer.Transport
	calls       callTable
	servedCalls errgroup.Group
	procedures  map[string]func(ctx context.Context, argument []byte) ([]byte, error)
	operations  operations

	clients    *clientServer
	health     *healthState
	readiness  readinessCache
	wasReady   atomic.Bool
	isStopping atomic.Bool
	isDiskFull atomic.Bool
}

// Start opens the data directory and serves until Close or a failure. ctx bounds only the start.
func Start(ctx context.Context, config Config) (started *Node, err error) {
	n := &Node{
		startTime: time.Now(), membership: newMembership(), health: newHealthState(), calls: callTable{callees: map[uint64]*callee{}},
		procedures: map[string]func(context.Context, []byte) ([]byte, error){},
	}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	n.closeOnce = sync.OnceValue(n.close)
	defer func() {
		if n.db != nil && errors.Is(err, eventlog.ErrCorrupt) {
			// The database opened, so the next start needs the marker that Close writes.
			n.stop(err)
			err = n.Close()
		} else if err != nil {
			err = errors.Join(err, n.Close())
		}
	}()
	if n.config, err = config.applyDefaults(); err != nil {
		return nil, err
	}
	n.logger, n.inbox = n.config.Logger, newInbox(int(n.config.MemoryBudget/inboxDivisor))
	n.directory = dataDirectory{files: n.config.FileSystem, path: n.config.DataDirectory}
	n.lastID.Store(rand.Uint64() >> 1)
	n.servedCalls.SetLimit(maxServedCallCount)
	n.memory = n.config.newMemoryAccount()
	n.metrics = newMetrics(n)
	n.operations = registerOperations(n)
	if n.clients, err = newClientServer(n); err != nil {
		return nil, err
	}
	if err := n.openEngine(ctx); err != nil {
		return nil, err
	}
	n.startGoroutines()
	n.logger.Info("node started", "node_id", n.config.NodeID, "url", n.config.URL, "cluster_id", n.placement.Load().ClusterID)
	return n, nil
}

func (n *Node) openEngine(ctx context.Context) error {
	config := &n.config
	member, err := n.openMembership(ctx)
	if err != nil {
		return err
	}
	config.NodeID = member.NodeID
	n.replicas = replicaReader{nodeID: config.NodeID, db: n.db, placement: &n.placement, reportDamage: n.reportDamage}
	n.engine, err = engine.New(time.Now(), engine.Config{
		NodeID: config.NodeID, Seed: rand.Uint64(), Placement: member.Placement, ObserveReset: n.clients.stores.EvictAll,
		Self: config.describeSelf(), RebuildDelay: config.RebuildDelay, DB: n.db, Sequencer: config.Sequencer,
		Tuning: config.Replication, Logger: n.logger, Memory: n.memory,
		MinOutlierDelay: config.MinOutlierDelay, CountDevices: n.clients.gateway.ConnectionCount,
		TakeSegmentCounts: func(nodeID uint64) (uint32, uint32) { return n.transport.TakeSegmentCounts(nodeID) },
		ObserveCommit:     func(latency time.Duration) { n.metrics.commitLatency.Observe(latency.Seconds()) },
	})
	if err != nil {
		return fmt.Errorf("data directory %s: %w", config.DataDirectory, err)
	}
	n.publishPlacement(n.engine.Placement())
	return nil
}

func (n *Node) startGoroutines() {
	n.transport = peer.NewTransport(peer.Config{
		ClusterID: n.placement.Load().ClusterID, NodeID: n.config.NodeID, AdvertisedAddress: n.config.PeerAddress,
		ResolveAddress: n.resolveAddress, TLS: n.config.PeerTLS, Handler: peerHandler{n}, Logger: n.logger,
		MaxQueuedSize: n.config.MemoryBudget / peerQueueDivisor,
	})
	for worker := range n.diskTasks {
		n.diskTasks[worker] = make(chan *replication.Task, 1)
		n.goroutines.Go(func() { n.runDiskWorker(worker) })
	}
	n.storeReads = make(chan *leader.StoreRead, leader.MaxStoreReadCount)
	for range leader.MaxStoreReadCount {
		n.goroutines.Go(n.runStoreReads)
	}
	n.startLoop()
	n.goroutines.Go(n.runMaintenance)
	n.goroutines.Go(n.monitorDisk)
	follower := &verdictFollower{health: n.health, gateway: n.clients.gateway, nodeCount: &n.membership.nodeCount, logger: n.logger}
	n.goroutines.Go(func() { follower.followVerdicts(n.ctx) })
	n.goroutines.Go(n.runScrubber)
	n.goroutines.Go(n.storePlacements)
	if n.config.PeerListener != nil {
		n.transport.Serve(n.config.PeerListener)
	}
	n.clients.serve()
}

func (n *Node) resolveAddress(nodeID uint64) string {
	member, _ := n.placement.Load().FindNode(nodeID)
	return cmp.Or(n.config.DialAddresses[nodeID], member.PeerAddress)
}

// URL returns the address of the node for clients.
func (n *Node) URL() string { return n.config.URL }

// Done returns a channel that is closed once the node has failed or Close was called.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Close stops the node at once, without handing anything over, and returns the
// failure that stopped it earlier, if any.
func (n *Node) Close() error { return n.closeOnce() }

func (n *Node) close() error {
	n.stop(errClosed)
	for _, listener := range []net.Listener{n.config.Listener, n.config.PeerListener} {
		if listener != nil {
			listener.Close()
		}
	}
	stopped := make(chan error, 1)
	go func() { stopped <- n.releaseResources() }()
	var diskFailed <-chan struct{}
	if n.pebble != nil {
		diskFailed = n.pebble.Failed()
	}
	var err error
	select {
	case err = <-stopped:
	case <-diskFailed:
		// Operations on a failed disk may never return.
		err = n.pebble.Err()
	}
	if cause := context.Cause(n.ctx); !errors.Is(cause, errClosed) {
		err = cause
	}
	if errors.Is(err, eventlog.ErrCorrupt) {
		return n.directory.writeDamageMarker(err)
	}
	return err
}

func (n *Node) releaseResources() error {
	// Peers notice the closed connections, and elect new leaders meanwhile.
	if n.transport != nil {
		n.transport.Close()
	}
	if n.clients != nil {
		n.clients.close()
	}
	n.goroutines.Wait()
	_ = n.servedCalls.Wait() // Calls report their errors to the caller.
	return n.closeStorage()
}
