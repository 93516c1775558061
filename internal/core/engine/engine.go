// Package engine combines the state machines of one node: replication, the leader, the
// relay and the health monitor. The node loop and the simulator drive it in the same way: they
// pass inputs to the Engine or its Relay, call Flush after each batch of inputs and
// at Deadline, send the resulting messages and run the resulting disk tasks.
//
// After New, an Engine reads no clock and does no I/O. It is not safe for concurrent use.
package engine

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/relay"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/storage"
)

const (
	contactCheckInterval = 250 * time.Millisecond
	defaultMemorySize    = 1 << 30
)

// Config holds the settings and collaborators of an Engine.
type Config struct {
	NodeID uint64
	// Seed must be new on every start.
	Seed uint64
	// Secret makes the keys that sign cursors unpredictable. Only a simulation may leave it empty.
	Secret string
	// Placement is the last one from StorePlacement.
	Placement *placement.Map
	// Self, HasUnknownSeeds, MinMapVersion and RebuildDelay are optional; see placement.Config.
	HasUnknownSeeds bool
	MinMapVersion   uint64
	Self            placement.Node
	RebuildDelay    time.Duration
	DB              *storage.DB
	Sequencer       sequencer.Config
	Tuning          replication.Tuning
	Watermarks      replication.Watermarks
	Logger          *slog.Logger
	// Memory, ChargeUpload, ObserveCommit, ShardCount and RunTasks are optional; see leader.Config.
	Memory        *memory.Account
	ChargeUpload  func(partition uint64, storeID, clientID string, size int, mayRefuse bool) (isAdmitted bool)
	ObserveCommit func(latency time.Duration)
	ShardCount    int
	RunTasks      func(taskCount int, run func(index int))
	// ObserveReset is optional; see relay.Relay.
	ObserveReset func(partition, epochStart uint64)
	// MinOutlierDelay and MinTimeoutExtension are optional; see health.Config.
	MinOutlierDelay, MinTimeoutExtension time.Duration
	// TakeReadDelay is optional; see health.Config.
	TakeReadDelay func() time.Duration
	// CountDevices is optional; see health.Node.
	CountDevices func() (count int, isFull bool)
	// TakeSegmentCounts is optional; see health.Node.
	TakeSegmentCounts func(nodeID uint64) (sentCount, retransmittedCount uint32)
}

// Message is an envelope for another node. It may be lost, delayed, duplicated or reordered.
type Message struct {
	To       uint64
	IsBulk   bool
	Envelope *peerwire.Envelope
	// isRouted exempts the message from detours.
	isRouted bool
}

// Output is the result of Flush. Its slices are valid until the next call of any method.
type Output struct {
	Messages []Message
	// Tasks go to replication.Disk.Run and then to Engine.Complete.
	Tasks []*replication.Task
	// Reads run concurrently, up to leader.MaxStoreReadCount, and then go to Leader.CompleteStoreRead.
	Reads []*leader.StoreRead
	// Placement, if not nil, is a new map. It goes to StorePlacement, without urgency.
	Placement *placement.Map
	// Results answers Manager.Submit.
	Results []placement.Result
	// Health, if not nil, replaces the previous verdict. It stays valid.
	Health *health.Verdict
}

// Engine is the state of one node.
type Engine struct {
	// Host accepts operators' commands and queries. Only the Engine may flush it.
	Host *replication.Host
	// Manager accepts requests to change the membership. Only the Engine may pass it the Host's output.
	Manager *placement.Manager
	// Leader is exported for its statistics and reads.
	Leader *leader.Leader
	// Relay accepts this node's subscriptions and requests.
	Relay *relay.Relay
	// Disk runs the tasks. It is the only field that other goroutines may use.
	Disk *replication.Disk

	config           Config
	outbox           outbox
	output           Output
	contactCheckTime time.Time
	health           *health.Monitor
	refusals         capacityRefusals
	// avoidsLeadership is the argument of SetAvoidLeadership.
	avoidsLeadership bool
	// contactTime is the last time at which the node was not cut off.
	contactTime time.Time
	// losses holds, by partition, what its replicas have reported since it last had a leader.
	losses map[uint64]replication.Outage
}

// New loads the node's groups from config.DB.
func New(now time.Time, config Config) (*Engine, error) {
	random := rand.New(rand.NewPCG(config.Seed, config.NodeID))
	disk := replication.NewDisk(config.DB)
	stored, err := disk.Load()
	if err != nil {
		return nil, fmt.Errorf("load the replicas of node %d: %w", config.NodeID, err)
	}
	current := config.Placement
	hostConfig := replication.Config{NodeID: config.NodeID, Seed: random.Uint64(), Logger: config.Logger, Tuning: config.Tuning, Watermarks: config.Watermarks}
	e := &Engine{Disk: disk, config: config, outbox: newOutbox(config.NodeID), contactCheckTime: now, losses: map[uint64]replication.Outage{}}
	e.Host, err = replication.NewHost(now, hostConfig, stored)
	if err != nil {
		return nil, fmt.Errorf("start the replicas of node %d: %w", config.NodeID, err)
	}
	e.Manager = placement.NewManager(now, e.Host, placement.Config{
		Map: current, Self: config.Self, HasUnknownSeeds: config.HasUnknownSeeds, MinMapVersion: config.MinMapVersion,
		RebuildDelay: config.RebuildDelay, Logger: config.Logger,
	})
	e.Leader = leader.New(leader.Config{
		NodeID: config.NodeID, Cluster: collaborator{e}, Sequencer: config.Sequencer, Random: random, Logger: config.Logger,
		KeySeed: sha256.Sum256(fmt.Append(nil, config.Secret, config.Seed, config.NodeID)),
		Memory:  cmp.Or(config.Memory, memory.NewAccount(defaultMemorySize)), ObserveCommit: config.ObserveCommit,
		ShardCount: config.ShardCount, RunTasks: config.RunTasks, ChargeUpload: config.ChargeUpload,
	})
	e.Host.SetHandoverPreparer(e.prepareHandover)
	e.Relay = relay.New(collaborator{e}, random.Uint64())
	e.Relay.ObserveReset = config.ObserveReset
	e.health = health.NewMonitor(now, health.Config{
		NodeID: config.NodeID, Incarnation: e.Host.Incarnation(), Node: collaborator{e}, Random: random,
		MinOutlierDelay: config.MinOutlierDelay, MinTimeoutExtension: config.MinTimeoutExtension, TakeReadDelay: config.TakeReadDelay,
	})
	e.health.SetMembers(current.ListNeighborhood(config.NodeID))
	e.health.SetReplicaCounts(current.CountReplicas())
	e.fenceEarlierEpochs(now)
	return e, nil
}

// Placement returns the current, immutable map of the cluster.
func (e *Engine) Placement() *placement.Map { return e.Manager.Map() }

// Receive handles an envelope from another node. It does not modify envelope.
func (e *Engine) Receive(now time.Time, from uint64, envelope *peerwire.Envelope) error {
	e.health.RecordReceive(now, from)
	if envelope.GetForwarded() != nil {
		return e.receiveForwarded(now, from, envelope)
	}
	return e.receiveContent(now, from, 0, envelope)
}

// receiveContent handles an envelope that has come directly or, if via is not 0, through that node.
func (e *Engine) receiveContent(now time.Time, from, via uint64, envelope *peerwire.Envelope) error {
	if data := envelope.GetReplication(); len(data) > 0 {
		if err := e.Host.Receive(now, from, data); err != nil {
			return err
		}
	}
	if probe := envelope.GetProbe(); probe != nil {
		e.health.ReceiveProbe(now, from, via, probe)
	}
	if probe := envelope.GetTransferProbe(); probe != nil && e.health.ReceiveTransferProbe(now, from, probe) {
		e.renewTimeouts(now, probe.GetDelayedNodeId(), true)
	}
	if batch := envelope.GetRelayBatch(); batch != nil {
		e.Leader.Receive(now, from, batch)
	}
	if batch := envelope.GetLeaderBatch(); batch != nil {
		e.Relay.Receive(now, from, batch)
	}
	for _, partition := range envelope.GetLocatedPartitions() {
		if location := e.findLeader(partition); location.GetNodeId() != 0 {
			e.outbox.addLocation(from, location)
		} else {
			e.reportDataLoss(from, partition)
		}
	}
	for _, loss := range envelope.GetDataLosses() {
		e.recordDataLoss(loss)
	}
	for _, location := range envelope.GetLocations() {
		delete(e.losses, location.GetPartition())
		e.Relay.UpdateLocation(now, location)
	}
	return nil
}

// ReportUnreachable reports that the connection to a node failed or could not be opened.
func (e *Engine) ReportUnreachable(now time.Time, nodeID uint64) {
	if e.health.FindDetour(nodeID) != 0 {
		return
	}
	e.Host.ReportPeerClosed(now, nodeID)
	e.Relay.ReportUnreachable(now, nodeID)
	e.Leader.ReportUnreachable(nodeID)
}

// EndEpoch reports that the Relay has all messages that the devices have sent in an epoch of length.
func (e *Engine) EndEpoch(now time.Time, length time.Duration) {
	e.Relay.EndEpoch(length)
	e.Leader.EndEpoch(now)
}

// Complete reports that a task has run. After an error the node must stop.
func (e *Engine) Complete(now time.Time, task *replication.Task) error {
	return e.Host.Complete(now, task)
}

// Flush runs the timers that are due and advances the state machines until none
// has input left for another.
func (e *Engine) Flush(now time.Time) Output {
	clear(e.output.Tasks)
	e.output = Output{Tasks: e.output.Tasks[:0]}
	if deadline.IsDue(e.contactCheckTime, now) {
		e.contactCheckTime = now.Add(contactCheckInterval)
		for _, partition := range e.Leader.ListPartitions() {
			hasContact := e.Host.HasMajorityContact(partition)
			e.Leader.SetServing(partition, hasContact)
			if leadership := e.Host.Leadership(partition); !hasContact && leadership.Leader == e.config.NodeID {
				e.Leader.AbortHandover(partition, leadership.Term)
			}
		}
	}
	e.flushHealth(now)
	for hasInput := true; hasInput; {
		e.Relay.Flush(now)
		e.deliverLocally(now)
		e.Leader.Flush(now)
		e.deliverLocally(now)
		// The Host is last, so that its disk task includes the proposals of this pass.
		hasInput = e.flushHost(now) || e.Relay.HasOutput()
	}
	if e.output.Placement != nil {
		e.health.SetMembers(e.output.Placement.ListNeighborhood(e.config.NodeID))
		e.health.SetReplicaCounts(e.output.Placement.CountReplicas())
	}
	e.output.Messages = e.outbox.takeMessages()
	e.routeMessages(e.output.Messages)
	return e.output
}

// Deadline returns when Flush must be called without further input. It is never zero.
func (e *Engine) Deadline() time.Time {
	return deadline.Earliest(e.Host.Deadline(), e.Leader.Deadline(), e.Relay.Deadline(), e.health.Deadline(), e.contactCheckTime)
}

// deliverLocally handles the envelopes from this node to itself.
func (e *Engine) deliverLocally(now time.Time) {
	for envelope := e.outbox.takeLocal(); envelope != nil; envelope = e.outbox.takeLocal() {
		_ = e.receiveContent(now, e.config.NodeID, 0, envelope) // Only replication traffic, which is never local, can fail.
	}
}

// flushHost reports whether the Host had input for another state machine.
func (e *Engine) flushHost(now time.Time) bool {
	output := e.Host.Flush(now)
	for _, envelope := range output.Envelopes {
		e.outbox.addReplication(envelope)
	}
	e.output.Tasks = append(e.output.Tasks, output.Tasks...)
	effects := e.Manager.HandleOutput(now, &output)
	if effects.Map != nil {
		e.output.Placement = effects.Map
		e.fenceEarlierEpochs(now)
	}
	e.output.Results = append(e.output.Results, effects.Results...)
	e.Leader.Apply(now, output.Applied...)
	for _, leadership := range output.Leaderships {
		if leadership.Group != replication.MetadataGroup {
			e.updateLeadership(now, leadership)
		}
	}
	for _, read := range output.Reads {
		// A read fails only with the term, and then its relay repeats it.
		if read.Err == nil {
			e.Leader.CompleteRead(read.Group, read.RequestID)
		}
	}
	return len(output.Applied) > 0 || len(output.Leaderships) > 0 || len(output.Reads) > 0
}

func (e *Engine) updateLeadership(now time.Time, leadership replication.Leadership) {
	if !leadership.IsReady {
		// Only a handover ends a term while the leader has contact with a majority.
		e.Leader.SetServing(leadership.Group, e.Host.HasMajorityContact(leadership.Group))
		e.Leader.CloseTerm(now, leadership.Group)
	} else if e.Leader.GetTerm(leadership.Group) != leadership.Term {
		e.Leader.StartTerm(now, leadership.Group, leadership.Term)
	}
	delete(e.losses, leadership.Group)
	e.Relay.UpdateLocation(now, &peerwire.Location{Partition: leadership.Group, NodeId: leadership.Leader, Term: leadership.Term})
}

func (e *Engine) findLeader(partition uint64) *peerwire.Location {
	leadership := e.Host.Leadership(partition)
	return &peerwire.Location{Partition: partition, NodeId: leadership.Leader, Term: leadership.Term}
}
