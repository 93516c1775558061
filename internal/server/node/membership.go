package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/engine"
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

// Membership changes the cluster's nodes and stores its placement.
type Membership struct {
	*environment
	loop       *loop
	disk       *datadir.Disk
	watermarks *watermarkFile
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

func newMembership(env *environment, loop *loop, disk *datadir.Disk, watermarks *watermarkFile) *Membership {
	return &Membership{
		environment: env, loop: loop, disk: disk, watermarks: watermarks,
		changed: make(chan struct{}, 1), removed: make(chan struct{}), waiters: map[uint64]chan<- placement.Result{},
	}
}

// recordPeers keeps Config.PeerFile current. The database must hold current already. The node works without the file.
func (m *Membership) recordPeers(current *placement.Map) {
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

// acceptOldDisk makes an assertion last across restarts, by removing the map version that shows the disk to be old.
func (m *Membership) acceptOldDisk() error {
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

// searchCluster looks for nodes that the map lacks while startup.NeedsSearch.
func (m *Membership) searchCluster(self startup.Member) {
	env, manager := m.newStartEnvironment(m.env.Context), m.loop.engine.Manager
	for attemptCount, isRunning := 0, true; isRunning; attemptCount, isRunning = attemptCount+1, m.env.Sleep(searchInterval) {
		if needsSearch, _ := runOnLoop(m.env.Context, m.loop, func(time.Time) bool { return startup.NeedsSearch(manager) }); !needsSearch {
			continue
		}
		result, err := env.SearchCluster(self, m.env.Placement.Load(), attemptCount)
		if err != nil {
			m.env.Stop(fmt.Errorf("data directory %s: %w", m.config.DataDirectory, err))
			return
		}
		for _, member := range result.Members {
			m.loop.transport.RecordAddress(member.ID, member.PeerAddress)
		}
		m.loop.inbox.add(func(time.Time) {
			if result.ApplyTo(manager); attemptCount == 0 && manager.AwaitsSeeds() {
				m.env.Logger.Warn("waiting for a node in --join or in the peer file, because the cluster may have changed since the data directory was written")
			}
		})
	}
}

func (m *Membership) describeUpgrade(nodeID uint64) peer.Upgrade {
	current := m.env.Placement.Load()
	listed, _ := current.FindNode(nodeID)
	return peer.Upgrade{ID: current.UpgradeID, IsStoredByPeer: listed.HasUpgradeID}
}

// applyOutput runs on the loop. current is nil if the map has not changed.
func (m *Membership) applyOutput(current *placement.Map, results []placement.Result) {
	if err := m.loop.engine.Manager.CheckIdentity(); err != nil {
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

// storePlacements keeps the newest map on disk, so that a restarted node finds its peers.
func (m *Membership) storePlacements() {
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
			m.watermarks.storeWatermarks(m.env.Context)
			m.recordPeers(current)
			m.loop.inbox.add(func(time.Time) { m.loop.engine.Manager.ReportMapStored(current) })
		}
		if startup.IsRemoved(current, m.env.NodeID) {
			m.env.Logger.Warn("this node was removed from the cluster")
			close(m.removed)
			return
		}
	}
}

// Removed returns a channel that is closed once an operator has removed this node. It should then shut down.
func (m *Membership) Removed() <-chan struct{} { return m.removed }

// ChangeNode applies request and returns its node as the cluster then knows it. A refusal wraps
// placement.ErrInvalid or placement.ErrStateChanged. After backend.ErrUnavailable the call may be repeated.
func (m *Membership) ChangeNode(ctx context.Context, request placement.Request) (placement.Node, error) {
	result, err := m.submitRequest(ctx, request)
	if err != nil {
		return placement.Node{}, err
	}
	changed, _ := result.Map.FindNode(result.NodeID)
	return changed, nil
}

func (m *Membership) submitRequest(ctx context.Context, request placement.Request) (placement.Result, error) {
	if request.Action == placement.ActionJoin && len(m.config.SeedAddresses) == 0 && len(m.config.InitialNodes) <= 1 {
		return placement.Result{}, fmt.Errorf("restart node %d first: %w", m.env.NodeID, startup.ErrJoinAddressesRequired)
	}
	results, requestID := make(chan placement.Result, 1), m.env.AllocateID()
	m.loop.inbox.add(func(time.Time) {
		m.waiters[requestID] = results
		m.loop.engine.Manager.Submit(requestID, request)
	})
	result, err := nodeenv.ReceiveResult(ctx, m.env, results)
	if err != nil {
		// The caller may have succeeded through another node, and a repetition could reverse its next request.
		m.loop.inbox.add(func(time.Time) { m.loop.engine.Manager.Cancel(requestID) })
	}
	if errors.Is(result.Err, placement.ErrUnavailable) {
		return result, fmt.Errorf("%w: %w", result.Err, backend.ErrUnavailable)
	}
	return result, cmp.Or(err, result.Err)
}
