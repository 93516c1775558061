package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/server/peer"
)

// placementStoreInterval bounds the writes while many replicas move. A node with an old map catches up.
const placementStoreInterval = time.Second

// Membership joins the cluster, changes its nodes and stores its placement.
type Membership struct {
	*environment
	loop *loop
	disk *disk
	// changed is signaled for a new map, and removed is closed once a map has removed this node.
	changed, removed chan struct{}
	// waiters is used on the loop only. Its keys are request IDs.
	waiters map[uint64]chan<- placement.Result

	// unlistedAddress is the last Identity.UnlistedAddress that a seed has named during the join.
	unlistedAddress string

	// establishIdentity sets these four. peerRecord and sharedListener may be nil.
	peerRecord     *peerRecord
	sharedListener *peer.SharedListener
	unknownSeeds   []string
	minMapVersion  uint64
	hasJoinRequest atomic.Bool
	// peerFileMutex guards the peer file, and minMapVersion once the node runs.
	peerFileMutex sync.Mutex
	// hasPeerFileError limits the log to changes.
	hasPeerFileError bool
}

func newMembership(env *environment, loop *loop, disk *disk) *Membership {
	return &Membership{
		environment: env, loop: loop, disk: disk,
		changed: make(chan struct{}, 1), removed: make(chan struct{}), waiters: map[uint64]chan<- placement.Result{},
	}
}

// establishIdentity opens the database and establishes which node of which cluster this is.
func (m *Membership) establishIdentity(ctx context.Context) (startup.Member, error) {
	config := &m.config
	settings := startup.Settings{
		Self: config.describeSelf(), InitialNodes: config.InitialNodes, PartitionCount: config.PartitionCount, ReplicaCount: config.ReplicaCount,
		ClusterName: config.ClusterName, DataDirectory: config.DataDirectory,
	}
	initial, err := settings.BuildInitialMap()
	if err != nil {
		return startup.Member{}, err
	}
	var peerFileErr error
	m.peerRecord, peerFileErr = findPeerRecord(config, func(record *peerRecord) bool {
		if initial == nil {
			return startup.MatchesClusterName(record.ClusterID, config.ClusterName)
		}
		return record.ClusterID == initial.ClusterID && record.NodeID == config.NodeID
	})
	settings.HasGrown = initial != nil && m.peerRecord != nil
	stored, err := m.disk.open(ctx, func(salvage *outage.Salvage) error {
		ctx, cancel := context.WithTimeout(ctx, config.StartTimeout)
		defer cancel()
		request := settings.BuildRebuildRequest(initial)
		request.Salvage = salvage
		_, err := m.askCluster(ctx, request)
		return err
	})
	if err != nil {
		return startup.Member{}, err
	}
	if peerFileErr != nil && initial != nil && stored.Placement == nil {
		return startup.Member{}, fmt.Errorf("the data directory is empty, and it is unknown whether the cluster exists: %w", peerFileErr)
	} else if peerFileErr != nil {
		m.logger.Warn("ignoring the peer file", "error", peerFileErr)
	}
	member, err := settings.Resume(m.disk.db, stored, initial)
	switch {
	case settings.HasGrown && errors.Is(err, startup.ErrFounderNeedsSeeds):
		return member, fmt.Errorf("%w; %s", err, m.peerRecord.describe())
	case err != nil:
		return member, err
	case member.Placement == nil:
		return m.joinCluster(ctx, settings.BuildJoinRequest(stored, initial))
	}
	current, seeds := cmp.Or(stored.Placement, member.Placement), config.SeedAddresses
	if record := m.peerRecord; record != nil && record.ClusterID == current.ClusterID && record.NodeID == member.NodeID && record.MapVersion > current.Version {
		m.logger.Warn("the data directory is older than the peer file, so it is an old copy", "peer_file", record.path)
		seeds, m.minMapVersion = slices.Concat(seeds, record.Peers), record.MapVersion
	}
	own := startup.Identity{ClusterID: current.ClusterID, NodeID: member.NodeID, HasAssignedID: config.hasAssignedID}
	listed, _ := current.FindNode(member.NodeID)
	if err := m.checkListedAddress(ctx, own, listed.PeerAddress); err != nil {
		return member, err
	}
	m.unknownSeeds = startup.ListUnknownSeeds(current, seeds, config.PeerAddress)
	_, err = m.identifySeeds(ctx, own)
	return member, err
}

func (m *Membership) joinCluster(ctx context.Context, request startup.Request) (member startup.Member, err error) {
	target := fmt.Sprintf("at %s (--join must name a running node)", strings.Join(m.config.SeedAddresses, ", "))
	if len(m.config.InitialNodes) > 0 {
		// An initial node waits for its peers without a timeout, whether or not it has data.
		// The cluster admits it under its listed address, and learns of another one afterwards.
		request.Node.PeerAddress = cmp.Or(m.peerRecord.ListedAddress, request.Node.PeerAddress)
		target = "again (" + m.peerRecord.describe() + ")"
		m.logger.Warn("the data directory is empty, so the node must join its cluster " + target)
	} else {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, m.config.StartTimeout)
		defer cancel()
	}
	response, err := m.askCluster(ctx, request)
	if err == nil {
		member, err = startup.CompleteJoin(m.disk.db, response)
	}
	if err != nil {
		return member, fmt.Errorf("join the cluster %s: %w", target, err)
	}
	return member, nil
}

// recordPeers keeps Config.PeerFile current. The database must hold current already. The node works without the file.
func (m *Membership) recordPeers(current *placement.Map) {
	m.peerFileMutex.Lock()
	defer m.peerFileMutex.Unlock()
	if current.Version < m.minMapVersion {
		return
	}
	m.minMapVersion = 0
	err := writePeerRecord(&m.config, current)
	if err != nil && !m.hasPeerFileError {
		m.logger.Warn("cannot write the peer file, so this node would not know its cluster after a lost disk; set --peer-file to a writable path outside the data directory", "error", err)
	}
	m.hasPeerFileError = err != nil
}

// acceptOldDisk makes an assertion last across restarts, by removing the map version that shows the disk to be old.
func (m *Membership) acceptOldDisk() error {
	m.peerFileMutex.Lock()
	defer m.peerFileMutex.Unlock()
	if m.minMapVersion == 0 {
		return nil
	}
	record := *m.peerRecord
	record.MapVersion = 0
	if err := record.write(); err != nil {
		return fmt.Errorf("update the peer file %s, or the node waits again after a restart: %w", record.path, err)
	}
	m.minMapVersion = 0
	signal(m.changed)
	return nil
}

// applyOutput runs on the loop. current is nil if the map has not changed.
func (m *Membership) applyOutput(current *placement.Map, results []placement.Result) {
	if err := m.loop.engine.Manager.CheckIdentity(); err != nil {
		m.stop(fmt.Errorf("data directory %s: %w", m.config.DataDirectory, err))
		return
	}
	if current != nil {
		m.publishPlacement(current)
		signal(m.changed)
	}
	for _, result := range results {
		m.waiters[result.RequestID] <- result
		delete(m.waiters, result.RequestID)
	}
}

// storePlacements keeps the newest map on disk, so that a restarted node finds its peers.
func (m *Membership) storePlacements() {
	for isRunning := true; isRunning; isRunning = m.sleep(placementStoreInterval) {
		if _, err := receiveResult(m.ctx, m.environment, m.changed); err != nil {
			return
		}
		current := m.placement.Load()
		if err := engine.StorePlacement(m.disk.db, current); err != nil {
			m.logger.Error("cannot store the placement", "error", err)
		} else {
			m.recordPeers(current)
		}
		if startup.IsRemoved(current, m.config.NodeID) {
			m.logger.Warn("this node was removed from the cluster")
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
	if request.Action == placement.ActionJoin && len(m.config.InitialNodes) == 1 {
		return placement.Result{}, fmt.Errorf("restart node %d first: %w", m.config.NodeID, startup.ErrFounderNeedsSeeds)
	}
	results, requestID := make(chan placement.Result, 1), m.lastID.Add(1)
	m.loop.inbox.add(func(time.Time) {
		m.waiters[requestID] = results
		m.loop.engine.Manager.Submit(requestID, request)
	})
	result, err := receiveResult(ctx, m.environment, results)
	if err != nil {
		// The caller may have succeeded through another node, and a repetition could reverse its next request.
		m.loop.inbox.add(func(time.Time) { m.loop.engine.Manager.Cancel(requestID) })
	}
	if errors.Is(result.Err, placement.ErrUnavailable) {
		return result, fmt.Errorf("%w: %w", result.Err, backend.ErrUnavailable)
	}
	return result, cmp.Or(err, result.Err)
}
