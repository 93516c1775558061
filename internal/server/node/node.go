// Package node runs one server: it connects the engine to a clock, a disk, its peers
// and the client-facing servers.
//
// The loop owns the engine, and runs one iteration at a time. Everything else hands it
// functions through the inbox. Disk writes, block reads and encoding for clients run
// outside of it. A Node is safe for concurrent use.
//
// This package has the loop, the listeners and the assembly. Each other job has a package
// below it, which gets a nodeenv.Environment and the components that it uses, never the Node.
package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node/adminapi"
	"github.com/wistera/lineal/internal/server/node/archiving"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/eventmarks"
	"github.com/wistera/lineal/internal/server/node/inspection"
	"github.com/wistera/lineal/internal/server/node/maintenance"
	"github.com/wistera/lineal/internal/server/node/membership"
	"github.com/wistera/lineal/internal/server/node/metrics"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/reads"
	"github.com/wistera/lineal/internal/server/node/recovery"
	"github.com/wistera/lineal/internal/server/node/requests"
	"github.com/wistera/lineal/internal/server/node/rpc"
	"github.com/wistera/lineal/internal/server/node/viewsnapshots"
	"github.com/wistera/lineal/internal/server/peer"
)

// errClosed is the cause of an orderly stop.
var errClosed = errors.New("node closed")

// Node is a running server. It creates, starts and stops its components, none of which refers to it.
type Node struct {
	Backend     *Backend
	Status      *inspection.StatusReporter
	Cluster     *inspection.ClusterInspector
	Membership  *membership.Manager
	Leadership  *Leadership
	Recovery    *recovery.Executor
	Maintenance *maintenance.Runner

	env        *nodeenv.Environment
	config     Config
	starter    *membership.Starter
	archive    *archiving.Uploader
	eviction   *archiving.Eviction
	memory     *memory.Account
	disk       *datadir.Disk
	loop       *loop
	calls      *rpc.Calls
	watermarks *membership.WatermarkFile
	readProbe  *datadir.ReadProbe
	clients    *clientServer
	transport  *peer.Transport
	closeOnce  func() error
}

// Start opens the data directory and serves until Close or a failure. ctx bounds only the start, which
// on an empty directory includes the wait for a startup.InitRequest or for a running node.
func Start(ctx context.Context, config Config) (started *Node, err error) {
	config, err = config.applyDefaults()
	env := nodeenv.New(config.describeSelf(), config.Logger)
	n := &Node{env: env, config: config, disk: datadir.NewDisk(env, config.FileSystem, config.DataDirectory)}
	n.closeOnce = sync.OnceValue(n.close)
	defer func() {
		if n.disk.DB != nil && errors.Is(err, eventlog.ErrCorrupt) {
			// The database opened, so the next start needs the marker that Close writes.
			n.env.Stop(err)
			err = n.Close()
		} else if err != nil {
			err = errors.Join(err, n.Close())
		}
	}()
	if err != nil {
		return nil, err
	}
	if err := n.createComponents(); err != nil {
		return nil, err
	}
	member, err := n.starter.EstablishIdentity(ctx, n.disk, datadir.Options{
		Storage: n.config.Storage, CacheSize: config.MemoryBudget / storageCacheDivisor, MemTableSize: config.getMemTableSize(),
		BeforeCopy: func() { n.clients.reportWait(errRepairing) },
	})
	if err != nil {
		return nil, err
	}
	if err := n.eviction.CheckArchive(ctx, member.Placement.PartitionCount()); err != nil {
		return nil, err
	}
	if err := n.openEngine(member); err != nil {
		return nil, err
	}
	n.startGoroutines(member)
	n.env.Logger.Info("node started", "node_id", n.env.NodeID, "url", n.env.URL, "cluster_id", n.env.Placement.Load().ClusterID)
	return n, nil
}

// createComponents does not touch the data directory, so that a wrong setting leaves it unchanged.
func (n *Node) createComponents() (err error) {
	env, config := n.env, &n.config
	n.memory = config.newMemoryAccount()
	n.loop = &loop{env: env, metrics: metrics.New(), disk: n.disk, inbox: newInbox(int(config.MemoryBudget / inboxDivisor))}
	n.calls = rpc.NewCalls(env, n.memory)
	leaders := requests.NewClient(n.loop)
	n.archive, n.eviction = archiving.New(archiving.Config{
		Archive: config.Archive, LocalHistorySize: config.LocalHistorySize,
		UploadMemorySize: config.MemoryBudget / archiveMemoryDivisor, CacheSize: int(config.MemoryBudget / coldCacheDivisor),
	}, n.loop, n.disk, n.calls, leaders)
	n.eviction.ConfigureStorage(&config.Storage)

	replicas := reads.NewLocalReader(env, n.disk, n.loop.ReportDamage, func(group uint64) bool { return n.loop.engine.Host.IsDiverged(group) })
	n.Backend = &Backend{Client: leaders, Reader: reads.NewReader(n.loop, n.calls, leaders, replicas, n.eviction.FetchBlocks), env: env, loop: n.loop}
	marks := eventmarks.New(env, n.calls, leaders, replicas)
	snapshots := viewsnapshots.New(env, n.disk.Directory, n.calls, leaders, replicas, marks)
	if n.clients, err = newClientServer(n.config, n.Backend, n.calls, replicas, marks, snapshots, n.loop.metrics.Registry, n.memory); err != nil {
		return err
	}
	env.Admission, n.loop.scheduler = n.clients.gateway.Admission(), n.clients.gateway.Scheduler()

	n.starter = membership.NewStarter(env, config.describeMembership(), n.clients.reportWait)
	n.watermarks = membership.NewWatermarkFile(n.loop, config.PeerFile)
	n.Membership = membership.NewManager(n.loop, config.describeMembership(), n.disk, n.watermarks, n.publishPlacement)
	n.loop.observeMembership = n.Membership.ApplyOutput
	n.Leadership = &Leadership{env: env, loop: n.loop}
	n.readProbe = datadir.NewReadProbe(env, n.disk.Directory)
	n.Recovery = recovery.NewExecutor(n.loop, n.disk, n.calls, leaders, n.Membership, n.watermarks)
	n.Status = inspection.NewStatusReporter(n.loop, n.disk, replicas, n.clients.gateway, n.archive, n.eviction)
	n.Cluster = inspection.NewClusterInspector(n.loop, n.calls, n.Status, marks, config.Replication.PeerTimeout)
	n.Maintenance = maintenance.NewRunner(n.loop, n.disk, maintenance.Callbacks{
		CanRebuild: n.Cluster.CanRebuild, ObserveDiskSpace: n.Leadership.updateLeadershipPolicy, SetPendingErasureCount: n.loop.metrics.PendingErasureCount.Set,
	})

	n.loop.metrics.RegisterSources(&metrics.Sources{
		Loop: n.loop, Status: n.Status, Uploader: n.archive, Eviction: n.eviction, Memory: n.memory, MemoryBudget: config.MemoryBudget,
		TLS: config.TLS, PeerTLS: config.PeerTLS, GetPeerCounters: func() *peer.Counters { return &n.transport.Counters },
	})
	n.clients.addOperatorRoutes(&adminapi.Server{
		Env: env, Leaders: leaders, Reader: n.Backend.Reader, Stores: n.clients.stores, Archive: n.archive, Disk: n.disk, Marks: marks,
		Status: n.Status, Cluster: n.Cluster, Starter: n.starter, Membership: n.Membership, Recovery: n.Recovery,
		EvictStore:    rpc.Register(n.calls, "evict_store", n.evictCachedStore),
		AcceptsTokens: len(config.Auth.Secret) > 0 || config.Auth.JWKSURL != "",
	})
	return nil
}

func (n *Node) openEngine(member startup.Member) (err error) {
	config := &n.config
	n.env.NodeID = member.Self.ID
	n.loop.engine, err = engine.New(time.Now(), engine.Config{
		NodeID: n.env.NodeID, Seed: rand.Uint64(), Secret: cryptorand.Text(), Placement: member.Placement, ObserveReset: n.observeReset,
		Self: member.Self, RebuildDelay: config.RebuildDelay, DB: n.disk.DB, Sequencer: config.Sequencer,
		HasUnknownSeeds: member.HasUnknownSeeds, MinMapVersion: member.MinMapVersion,
		Tuning: config.Replication, Logger: n.env.Logger, Memory: n.memory, Watermarks: n.watermarks.ReadWatermarks(member.Placement.ClusterID),
		MinOutlierDelay: config.MinOutlierDelay, MinTimeoutExtension: config.MinTimeoutExtension, CountDevices: n.clients.gateway.CountDevices,
		TakeSegmentCounts: func(nodeID uint64) (uint32, uint32) { return n.transport.TakeSegmentCounts(nodeID) },
		ShardCount:        chooseShardCount(runtime.GOMAXPROCS(0), config.MemoryBudget), RunTasks: n.loop.runTasks,
		TakeReadDelay: n.readProbe.TakeDelay, ChargeUpload: n.archive.ChargePush,
		ObserveCommit: func(latency time.Duration) { n.loop.metrics.CommitLatency.Observe(latency.Seconds()) },
	})
	if err != nil {
		return fmt.Errorf("data directory %s: %w", config.DataDirectory, err)
	}
	n.loop.engine.Relay.ObserveLeader = func(partition, nodeID uint64) { n.Backend.leaderIDs.Store(partition, nodeID) }
	n.Membership.Open(member.PeerRecord, n.loop.engine.Placement())
	return nil
}

func (n *Node) publishPlacement(current *placement.Map) {
	n.env.Placement.Store(current)
	n.env.StoredMapVersion.CompareAndSwap(0, current.Version) // The first map is from the disk.
	n.env.NodeCount.Store(int64(len(current.Nodes())))
	n.loop.scheduler.SetReplicaSetCount(current.CountSets())
}

func (n *Node) resolveAddress(nodeID uint64) string {
	member, _ := n.env.Placement.Load().FindNode(nodeID)
	return member.PeerAddress
}

// observeReset first fences the replicas of earlier epochs, so that none refills the cache.
func (n *Node) observeReset(partition, epochStart uint64) {
	n.env.EpochStarts.Store(partition, epochStart)
	n.clients.stores.EvictAll()
}

func (n *Node) startGoroutines(member startup.Member) {
	handler := &peerHandler{env: n.env, loop: n.loop, calls: n.calls, membership: n.Membership, cluster: n.Cluster}
	n.transport = peer.NewTransport(peer.Config{
		ClusterID: n.env.Placement.Load().ClusterID, NodeID: n.env.NodeID, AdvertisedAddress: n.env.PeerAddress,
		ResolveAddress: n.resolveAddress, FixedAddresses: n.config.DialAddresses, TLS: n.config.PeerTLS, Handler: handler, Logger: n.env.Logger,
		MaxQueuedSize: n.config.MemoryBudget / peerQueueDivisor, ObservePartialMessage: handler.observePartialMessage, ObserveBulkTimeout: handler.observeBulkTimeout,
		DescribeUpgrade: n.Membership.DescribeUpgrade,
		// The repair of a damaged database sets this one aside, once the other nodes can refill it.
		ObserveOldDatabase: func(err error) { n.env.Stop(fmt.Errorf("%w: %w", err, eventlog.ErrCorrupt)) },
		OverflowMemory:     n.memory.AddUse("peer_queue_overflow", 1),
	})
	n.loop.transport, n.calls.Transport = n.transport, n.transport
	n.loop.scheduler.SetPeers(n.transport)
	n.loop.start()
	n.env.Goroutines.Go(func() { n.loop.runEpochs(n.clients.gateway.Poller()) })
	n.Maintenance.Start()
	n.archive.Start()
	n.eviction.Start()
	n.env.Goroutines.Go(n.clients.steering.FollowVerdicts)
	n.env.Goroutines.Go(func() { n.Membership.SearchCluster(member, n.transport.RecordAddress) })
	n.env.Goroutines.Go(n.Membership.StorePlacements)
	n.env.Goroutines.Go(n.readProbe.ProbeTables)
	n.env.Goroutines.Go(n.watermarks.StorePeriodically)
	if listener := n.starter.OpenPeerListener(); listener != nil {
		n.transport.Serve(listener)
	}
	n.clients.compactions.ExpediteCompactions = n.disk.Pebble.ExpediteCompactions
	n.clients.serve()
}

// URL returns the address of the node for clients.
func (n *Node) URL() string { return n.env.URL }

// Done returns a channel that is closed once the node has failed or Close was called.
func (n *Node) Done() <-chan struct{} { return n.env.Context.Done() }

// Close stops the node at once, without handing anything over, and returns the
// failure that stopped it earlier, if any.
func (n *Node) Close() error { return n.closeOnce() }

func (n *Node) close() error {
	n.env.Stop(errClosed)
	for _, listener := range []net.Listener{n.config.Listener, n.config.PeerListener} {
		if listener != nil {
			listener.Close()
		}
	}
	stopped := make(chan error, 1)
	go func() { stopped <- n.releaseResources() }()
	var diskFailed <-chan struct{}
	if n.disk.Pebble != nil {
		diskFailed = n.disk.Pebble.Failed()
	}
	var err error
	select {
	case err = <-stopped:
	case <-diskFailed:
		// Operations on a failed disk may never return.
		err = n.disk.Pebble.Err()
	}
	if cause := context.Cause(n.env.Context); !errors.Is(cause, errClosed) {
		err = cause
	}
	if errors.Is(err, eventlog.ErrCorrupt) {
		return n.disk.Directory.WriteDamageMarker(err)
	}
	return n.disk.Directory.ExplainFullDisk(err)
}

func (n *Node) releaseResources() error {
	// Peers notice the closed connections, and elect new leaders meanwhile.
	if n.transport != nil {
		n.transport.Close()
	}
	if n.clients != nil {
		n.clients.close()
	}
	n.env.Goroutines.Wait()
	if n.calls != nil {
		n.calls.Wait()
	}
	return n.disk.Close()
}

func (n *Node) evictCachedStore(ctx context.Context, storeID string) (struct{}, error) {
	n.eviction.EmptyCaches()
	return n.clients.evictStore(ctx, storeID)
}
