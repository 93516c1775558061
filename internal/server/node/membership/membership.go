// Package membership establishes which node of which cluster a process is, submits changes of the placement map,
// and keeps the peer file and the watermark file, which outlast the data directory.
package membership

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/peer"
)

const (
	// placementStoreInterval bounds the writes while many replicas move. A node with an old map catches up.
	placementStoreInterval = time.Second
	searchInterval         = 500 * time.Millisecond
)

// Config holds the settings that node.Config describes. Settings.Self comes from the environment.
type Config struct {
	startup.Settings
	PeerListener   net.Listener
	PeerTLS        *tls.Config
	RebuildTimeout time.Duration
}

// Manager changes the cluster's nodes and stores its placement.
type Manager struct {
	env              *nodeenv.Environment
	config           Config
	loop             nodeenv.Loop
	publishPlacement func(*placement.Map)
	disk             *datadir.Disk
	watermarks       *WatermarkFile
	// changed is signaled for a new map, and removed is closed once a map has removed this node.
	changed, removed chan struct{}
	// waiters is used on the loop only. Its keys are request IDs.
	waiters map[uint64]chan<- placement.Result

	// peerFileMutex guards the peer file and peerRecord, its content, which may be nil.
	peerFileMutex sync.Mutex
	peerRecord    *startup.PeerRecord
	// hasPeerFileError limits the log to changes.
	hasPeerFileError bool
}

// NewManager takes the function that hands a new map to the other components. It runs on the loop.
func NewManager(loop nodeenv.Loop, config Config, disk *datadir.Disk, watermarks *WatermarkFile, publishPlacement func(*placement.Map)) *Manager {
	return &Manager{
		env: loop.Environment(), config: config, loop: loop, disk: disk, watermarks: watermarks, publishPlacement: publishPlacement,
		changed: make(chan struct{}, 1), removed: make(chan struct{}), waiters: map[uint64]chan<- placement.Result{},
	}
}

// Open takes the peer file that the start has read, and the stored map. It precedes the loop's first iteration.
func (m *Manager) Open(record *startup.PeerRecord, stored *placement.Map) {
	if m.peerRecord = record; record != nil {
		_ = writePeerFile(m.config.PeerFile, record) // Only to add the checksum to the file of an earlier release.
	}
	m.watermarks.mountPoint = findMountPoint(m.config.DataDirectory)
	m.publishPlacement(stored)
	m.recordPeers(stored)
}

// recordPeers keeps Config.PeerFile current. The database must hold current already. The node works without the file.
func (m *Manager) recordPeers(current *placement.Map) {
	m.peerFileMutex.Lock()
	defer m.peerFileMutex.Unlock()
	record := startup.UpdatePeerRecord(m.peerRecord, current, m.env.NodeID)
	if record == nil || m.config.PeerFile == "" {
		return
	}
	err := writePeerFile(m.config.PeerFile, record)
	if err == nil {
		m.peerRecord = record
	} else if !m.hasPeerFileError {
		m.env.Logger.Warn("cannot write the peer file, so this node would not know its cluster after a lost disk; set --peer-file to a writable path outside the data directory", "error", err)
	}
	m.hasPeerFileError = err != nil
}

// AcceptOldDisk makes an assertion last across restarts, by removing the map version that shows the disk to be old.
func (m *Manager) AcceptOldDisk() error {
	m.peerFileMutex.Lock()
	defer m.peerFileMutex.Unlock()
	if m.peerRecord == nil || m.peerRecord.MapVersion <= m.env.Placement.Load().Version {
		return nil
	}
	record := *m.peerRecord
	record.MapVersion = 0
	if err := writePeerFile(m.config.PeerFile, &record); err != nil {
		return fmt.Errorf("update the peer file %s, or the node waits again after a restart: %w", m.config.PeerFile, err)
	}
	m.peerRecord = &record
	nodeenv.Signal(m.changed)
	return nil
}

// SearchCluster looks for nodes that the map lacks while startup.NeedsSearch.
func (m *Manager) SearchCluster(self startup.Member, recordAddress func(nodeID uint64, address string)) {
	env := newStartEnvironment(m.env.Context, m.env, m.config)
	for attemptCount, isRunning := 0, true; isRunning; attemptCount, isRunning = attemptCount+1, m.env.Sleep(searchInterval) {
		if needsSearch, _ := nodeenv.RunOnLoop(m.env.Context, m.loop, func(_ time.Time, core *engine.Engine) bool { return startup.NeedsSearch(core.Manager) }); !needsSearch {
			continue
		}
		result, err := env.SearchCluster(self, m.env.Placement.Load(), attemptCount)
		if err != nil {
			m.env.Stop(fmt.Errorf("data directory %s: %w", m.config.DataDirectory, err))
			return
		}
		for _, member := range result.Members {
			recordAddress(member.ID, member.PeerAddress)
		}
		m.loop.Enqueue(func(_ time.Time, core *engine.Engine) {
			if result.ApplyTo(core.Manager); attemptCount == 0 && core.Manager.AwaitsSeeds() {
				m.env.Logger.Warn("waiting for a member in --join or in the peer file, because the cluster may have changed since the data directory was written. " +
					"If the directory is no restored copy, as when a single node starts to grow, run lineal admin assert-disk-current")
			}
		})
	}
}

func (m *Manager) DescribeUpgrade(nodeID uint64) peer.Upgrade {
	current := m.env.Placement.Load()
	listed, _ := current.FindNode(nodeID)
	return peer.Upgrade{ID: current.UpgradeID, IsStoredByPeer: listed.HasUpgradeID}
}

// ApplyOutput runs on the loop. current is nil if the map has not changed.
func (m *Manager) ApplyOutput(core *engine.Engine, current *placement.Map, results []placement.Result) {
	if err := core.Manager.CheckIdentity(); err != nil {
		m.env.Stop(fmt.Errorf("data directory %s: %w", m.config.DataDirectory, err))
		return
	}
	if current != nil {
		m.publishPlacement(current)
		nodeenv.Signal(m.changed)
	}
	for _, result := range results {
		m.waiters[result.RequestID] <- result
		delete(m.waiters, result.RequestID)
	}
}

// StorePlacements keeps the newest map on disk, so that a restarted node finds its peers.
func (m *Manager) StorePlacements() {
	for isRunning := true; isRunning; isRunning = m.env.Sleep(placementStoreInterval) {
		if _, err := nodeenv.ReceiveResult(m.env.Context, m.env, m.changed); err != nil {
			return
		}
		current := m.env.Placement.Load()
		if err := engine.StorePlacement(m.disk.DB, current); err != nil {
			m.env.Logger.Error("cannot store the placement", "error", err)
		} else {
			m.env.StoredMapVersion.Store(current.Version)
			// If the disk is lost, the watermarks tell the peers that the map in the peer file is committed.
			m.watermarks.StoreWatermarks(m.env.Context)
			m.recordPeers(current)
			m.loop.Enqueue(func(_ time.Time, core *engine.Engine) { core.Manager.ReportMapStored(current) })
		}
		if startup.IsRemoved(current, m.env.NodeID) {
			m.env.Logger.Warn("this node was removed from the cluster")
			close(m.removed)
			return
		}
	}
}

// Removed returns a channel that is closed once an operator has removed this node. It should then shut down.
func (m *Manager) Removed() <-chan struct{} { return m.removed }

// ChangeNode applies request and returns its node as the cluster then knows it. A refusal wraps
// placement.ErrInvalid or placement.ErrStateChanged. After backend.ErrUnavailable the call may be repeated.
func (m *Manager) ChangeNode(ctx context.Context, request placement.Request) (placement.Node, error) {
	result, err := m.SubmitRequest(ctx, request)
	if err != nil {
		return placement.Node{}, err
	}
	changed, _ := result.Map.FindNode(result.NodeID)
	return changed, nil
}

func (m *Manager) SubmitRequest(ctx context.Context, request placement.Request) (placement.Result, error) {
	if request.Action == placement.ActionJoin && len(m.config.SeedAddresses) == 0 && len(m.config.InitialNodes) <= 1 {
		return placement.Result{}, fmt.Errorf("restart node %d first: %w", m.env.NodeID, startup.ErrJoinAddressesRequired)
	}
	if request.Action == placement.ActionJoin && m.config.HasOnlyRemovedSeeds(m.env.Placement.Load()) {
		return placement.Result{}, fmt.Errorf("restart node %d first, because it is the only node and its --join %v names only removed nodes; "+
			"add the peer address of a future node, or its own if the future node reuses one: %w", m.env.NodeID, m.config.SeedAddresses, placement.ErrInvalid)
	}
	results, requestID := make(chan placement.Result, 1), m.env.AllocateID()
	m.loop.Enqueue(func(_ time.Time, core *engine.Engine) {
		m.waiters[requestID] = results
		core.Manager.Submit(requestID, request)
	})
	result, err := nodeenv.ReceiveResult(ctx, m.env, results)
	if err != nil {
		// The caller may have succeeded through another node, and a repetition could reverse its next request.
		m.loop.Enqueue(func(_ time.Time, core *engine.Engine) { core.Manager.Cancel(requestID) })
	}
	if errors.Is(result.Err, placement.ErrUnavailable) {
		return result, fmt.Errorf("%w: %w", result.Err, backend.ErrUnavailable)
	}
	return result, cmp.Or(err, result.Err)
}

// ServeStartRequest answers a starting node. checkRebuild decides whether that may replace its damaged database.
func (m *Manager) ServeStartRequest(
	ctx context.Context, data []byte, checkRebuild func(ctx context.Context, damagedID uint64, salvage *outage.Salvage) error,
) ([]byte, error) {
	return serveStartRequest(data, func(request startup.Request) startup.Response {
		hasController, err := nodeenv.RunOnLoop(ctx, m.loop, func(_ time.Time, core *engine.Engine) bool { return core.Manager.HasControllerContact() })
		if err != nil {
			return startup.NewErrorResponse(err)
		}
		if response, isAnswered := startup.AnswerAsMember(request, m.env.DescribeSelf(), m.env.Placement.Load(), hasController); isAnswered {
			return response
		}
		if senderID := request.Node.ID; request.Kind == startup.KindRebuild {
			return startup.NewErrorResponse(checkRebuild(ctx, senderID, request.Salvage))
		}
		result, err := m.SubmitRequest(ctx, request.BuildPlacementRequest())
		result.Err = err
		return startup.NewJoinResponse(result)
	})
}
