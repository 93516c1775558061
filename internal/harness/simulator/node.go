package simulator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/pacing"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/relay"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

const maintenanceInterval = 300 * time.Millisecond

// node is a machine: a disk, and the process that runs on it or ran last.
type node struct {
	id uint64
	// isMember is false before the node has joined, and once it is removed or destroyed.
	isMember bool
	// starting is set while a process waits for its cluster. hasRun: one has got past that.
	starting *startingProcess
	hasRun   bool
	settings startup.Settings
	// peerRecord is the peer file, or nil. It is on another volume, and so outlives engine.
	peerRecord *startup.PeerRecord
	// oldPeerRecord and oldWatermarks are as old as backup.
	oldPeerRecord *startup.PeerRecord
	oldWatermarks replication.Watermarks
	// assertionWatermarks is the content of the watermark file at the last assertion.
	assertionWatermarks replication.Watermarks
	hasForeignDisk      bool
	engine, backup      *kv.Memory
	// watermarks is on another volume, and so outlives engine.
	watermarks        replication.Watermarks
	hasLostWatermarks bool
	diskDelay         time.Duration
	network           networkInterface
	// hasLostData is set from the loss of synced data until the node has recovered.
	hasLostData bool
	// isBeingRemoved counts as a loss too, because the controller also removes a node that is only down.
	isBeingRemoved bool
	// wasDamaged stays set, because a backup may bring the damage back.
	wasDamaged bool
	// damagedNodeValues names the values outside any group that were damaged. Only a start reads them.
	damagedNodeValues []string
	// hasFirstDisk is false once the disk has been replaced, which also erases what the node knew of its peers' disks.
	hasFirstDisk bool
	// refusesConnections tells peers of a stopped node, as after a kill. After a
	// power loss they hear nothing.
	refusesConnections bool

	*nodeProcess
}

// nodeProcess runs an engine.Engine as the node's loop does.
type nodeProcess struct {
	eraser *storage.Eraser
	process
	world      *world
	node       *node
	name       string
	db         *storage.DB
	state      *engine.Engine
	relay      *relay.Relay
	flushTimer timer
	epochs     pacing.EpochController
	// unreadInputs holds the messages from devices that wait for the end of the epoch.
	unreadInputs   []func(epochLength time.Duration)
	healthState    health.State
	hasFailedDisk  bool
	feeds          map[*store]*feed
	connections    []*connection
	resultHandlers map[uint64]func(placement.Result)
}

// addNode adds a machine that is not running.
func (w *world) addNode() *node {
	added := &node{id: uint64(len(w.nodes) + 1), engine: kv.NewMemory(), hasFirstDisk: true}
	added.nodeProcess = &nodeProcess{process: process{scheduler: &w.scheduler, isStopped: true}, world: w, name: fmt.Sprintf("node%d", added.id)}
	added.settings.Self = placement.Node{ID: added.id, PeerAddress: added.name}
	w.nodes = append(w.nodes, added)
	return added
}

// run starts the process of a node whose membership is established.
func (n *node) run(db *storage.DB, member startup.Member) error {
	w := n.world
	p := &nodeProcess{
		process: process{scheduler: &w.scheduler}, world: w, node: n, name: n.name, db: db,
		feeds: map[*store]*feed{}, resultHandlers: map[uint64]func(placement.Result){},
	}
	if err := p.openEngine(member); err != nil {
		return err
	}
	n.nodeProcess, n.isMember, n.hasRun, p.flushTimer = p, true, true, timer{owner: &p.process, fire: p.flush}
	p.relay = p.state.Relay
	w.processes = append(w.processes, p)
	p.requestFlush()
	p.scheduleMaintenance()
	p.scheduleEviction()
	n.recordPeers(member.Placement)
	p.searchCluster(member)
	if w.isLoaded() {
		p.scheduleLoad()
		p.scheduleEpochEnd()
	}
	return nil
}

func (n *nodeProcess) openEngine(member startup.Member) (err error) {
	w := n.world
	n.state, err = engine.New(n.readClock(), engine.Config{
		NodeID: member.Self.ID, Seed: w.random.Uint64(), Placement: member.Placement, RebuildDelay: w.scenario.rebuildDelay,
		Self: member.Self, HasUnknownSeeds: member.HasUnknownSeeds, MinMapVersion: member.MinMapVersion,
		DB: n.db, Sequencer: w.scenario.sequencer, Tuning: w.scenario.replication, Watermarks: n.node.watermarks,
		Logger: slog.New(logHandler{world: w, name: n.name}), Memory: memory.NewAccount(w.scenario.memorySize),
		// The nodes of a cluster differ in their shards.
		ShardCount: 1 + int(member.Self.ID%3),
	})
	return err
}

func (n *nodeProcess) storeWatermarks() {
	if current := n.state.Host.CollectWatermarks(); current != nil {
		n.node.watermarks = *current
	}
}

func (n *node) isDamage(err error) bool { return n.wasDamaged && errors.Is(err, eventlog.ErrCorrupt) }

// checkRead starts the repair of a group if err reports damage, as the node does.
func (n *nodeProcess) checkRead(group uint64, err error) (isIntact bool) {
	if n.node.isDamage(err) {
		n.state.Host.ReportDamage(group, err)
		n.requestFlush()
		return false
	}
	n.world.require(err)
	return true
}

// scrub reports whether all replicas of the node are intact.
func (n *nodeProcess) scrub() bool {
	return !n.node.wasDamaged || !slices.ContainsFunc(n.state.Host.ListGroups(), func(group uint64) bool {
		return !n.checkRead(group, n.db.Verify(context.Background(), group))
	})
}

func (n *node) stop() {
	w := n.world
	w.log("%s stops", n.name)
	n.recordMemberships()
	n.isStopped, n.refusesConnections = true, w.drawChance(0.6)
	if n.hasFailedDisk {
		n.engine = w.dropUnsyncedWrites(n.engine)
	}
	for _, c := range n.connections {
		if n.refusesConnections {
			c.reset()
		} else {
			c.cut(w.drawDuration(0, silenceTimeout), 0)
		}
	}
	for _, peer := range w.nodes {
		if n.refusesConnections && w.getRoute(n, peer).blockCount == 0 {
			w.reportUnreachable(peer, n)
		}
	}
}

// exitAfterDiskFailure restarts the node on what had reached its disk.
func (n *nodeProcess) exitAfterDiskFailure() {
	if w := n.world; !n.isStopped {
		n.node.stop()
		w.schedule(nil, w.drawDuration(0, 200*time.Millisecond), n.node.start)
	}
}

// handleDiskError requires err to come from a simulated disk failure.
func (n *nodeProcess) handleDiskError(err error) {
	if err != nil && n.hasFailedDisk {
		n.exitAfterDiskFailure()
	} else {
		n.world.require(err)
	}
}

func (n *nodeProcess) requestFlush() {
	n.flushTimer.fireWithin(n.world.drawDuration(0, n.world.scenario.maxLoopDelay))
}

func (n *nodeProcess) flush() {
	w := n.world
	output := n.state.Flush(n.readClock())
	for _, message := range output.Messages {
		w.sendMessage(n.node, message)
	}
	for _, task := range output.Tasks {
		n.scheduleTask(task)
	}
	for _, read := range output.Reads {
		n.scheduleRead(read)
	}
	if output.Health != nil {
		n.schedule(0, func() { n.followVerdict(output.Health) })
	}
	if output.Placement != nil {
		n.adoptMap(output.Placement)
	}
	for _, result := range output.Results {
		n.schedule(0, func() { n.resultHandlers[result.RequestID](result) })
	}
	n.flushTimer.setDeadline(n.state.Deadline())
}

// scheduleTask leaves time for a crash both before the write and before its completion.
func (n *nodeProcess) scheduleTask(task *replication.Task) {
	w := n.world
	n.schedule(w.drawDuration(0, w.scenario.maxDiskDelay+n.node.diskDelay), func() {
		n.state.Disk.Run(task)
		n.schedule(w.drawDuration(0, w.scenario.maxDiskDelay+n.node.diskDelay), func() {
			n.handleDiskError(n.state.Complete(n.readClock(), task))
			n.requestFlush()
		})
	})
}

func (n *nodeProcess) scheduleMaintenance() {
	n.schedule(n.world.drawDuration(0, 3*maintenanceInterval), func() {
		_, err := n.db.Maintain(n.readClock())
		if groupError, isGroupError := errors.AsType[*storage.GroupError](err); isGroupError && n.node.isDamage(err) {
			n.checkRead(groupError.Group, err)
		} else {
			n.handleDiskError(err)
		}
		n.eraseDeletedData()
		usages := (&engine.UsageMeter{DB: n.db}).MeasureGroups(n.state.Host.ListGroups(), n.state.Placement().Quotas())
		n.state.Manager.SetUsage(placement.Usage{Groups: usages})
		n.storeWatermarks()
		n.scheduleMaintenance()
	})
}

func (n *nodeProcess) submit(request *peerwire.Request, callback relay.Callback) (requestID uint64) {
	n.requestFlush()
	// A callback must not call the relay, so it runs as an action of its own.
	return n.relay.Submit(n.readClock(), request, func(response *peerwire.Response, err error) {
		n.schedule(0, func() { callback(response, err) })
	}, nil)
}

// readHead requires the head to include everything that a client saw before the call.
func (n *nodeProcess) readHead(store *store, callback func(eventlog.Cursor, error)) {
	minSeq := store.getHeadSeq()
	n.submit(peerwire.NewReadHeadRequest(store.id), func(response *peerwire.Response, err error) {
		if err == nil && response.GetHeadSeq() < minSeq {
			n.world.fail(checker.P5, store, n.name, "a read returned head %d, but seq %d was confirmed before it began", response.GetHeadSeq(), minSeq)
		}
		callback(response.Head(), err)
	})
}

// readBlocks reads the blocks from event afterSeq+1 on, locally or from any reachable replica, until
// endTime. Like the node, it also reads from replicas that are recovering.
func (n *nodeProcess) readBlocks(store *store, afterSeq uint64, maxSize int, endTime time.Duration, callback func([]eventlog.Block)) {
	w := n.world
	n.schedule(w.drawDuration(0, 4*w.scenario.maxPeerDelay), func() {
		sourceIDs := append(slices.Clone(n.state.Placement().Replicas(store.partition)), n.node.id)
		for _, index := range w.random.Perm(len(sourceIDs)) {
			source := w.nodes[sourceIDs[index]-1]
			if source.isStopped || source.isPaused || (source != n.node && w.getRoute(source, n.node).blockCount > 0) {
				continue
			}
			blocks, err := source.db.ReadBlocks(store.partition, store.id, afterSeq, maxSize)
			if source.checkRead(store.partition, err) && len(blocks) > 0 {
				if blocks[0].IsCompressed {
					w.cover("storage: sealed block read")
				}
				callback(blocks)
				return
			}
		}
		if w.now >= endTime {
			callback(nil)
			return
		}
		n.schedule(readRetryInterval, func() { n.readBlocks(store, afterSeq, maxSize, endTime, callback) })
	})
}

// eraseDeletedData runs far more often than on a real node, so that it meets the installations of snapshots.
func (n *nodeProcess) eraseDeletedData() {
	if n.eraser == nil {
		n.eraser = storage.NewEraser(n.db)
	}
	// A failed disk or damage also fails the other work, which handles it.
	truncations, _ := n.eraser.PlanErasures()
	for _, truncation := range truncations {
		n.state.Host.TruncateLog(truncation.Group, truncation.Index)
		n.requestFlush()
	}
	_ = n.eraser.RunErasures(context.Background())
}
