package placement

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage"
)

// ErrUnavailable means that the metadata group did not answer. The request may have taken effect, and may be repeated.
var ErrUnavailable = errors.New("metadata group is unavailable")

// ErrStateChanged refuses a request that is conditional on an earlier state. Its caller may read the state again and repeat it.
var ErrStateChanged = errors.New("the state has changed since the caller read it")

const (
	// DefaultRebuildDelay outlasts a reboot, which is cheaper than copying a node's data.
	DefaultRebuildDelay = 5 * time.Minute

	// mapKey is the metadata value that holds the Map.
	mapKey = "map"
	// tickInterval is the period of a Manager's timers. The Host is flushed about that often.
	tickInterval = 150 * time.Millisecond
	// maxTransferBatchCount ticks end early enough for a report before the controller's next plan for the leaders.
	maxTransferBatchCount = 8
	// silentReportCount is the number of report intervals after which either side counts as out of contact.
	silentReportCount      = 4
	requestTimeout         = 10 * time.Second
	maxPendingRequestCount = 1024
	// entryCost is the load of one Raft entry, apart from its data, in bytes.
	entryCost = 512
)

// getReportInterval keeps the controller's input below about 250 reports per second.
func (m *Map) getReportInterval() time.Duration {
	return max(time.Second, time.Duration(len(m.nodes))*4*time.Millisecond)
}

// Config configures a Manager.
type Config struct {
	// Map is the newest map that the node has: stored, from joining, or the initial one.
	Map *Map
	// Self holds this node's settings. Its non-empty address, URL and failure domain replace those in the map.
	Self Node
	// RebuildDelay is the silence after which a node's replicas are rebuilt elsewhere. 0 selects DefaultRebuildDelay.
	RebuildDelay time.Duration
	// HasUnknownSeeds: the node was told of peers that may know a newer Map. See Manager.AwaitsSeeds.
	HasUnknownSeeds bool
	// MinMapVersion, if not 0, is a version that the node is known to have had. An older Map is from an old copy of its disk.
	MinMapVersion uint64
	// Logger may be nil.
	Logger *slog.Logger
}

// Effects is what a node must do after Manager.HandleOutput.
type Effects struct {
	// Map, if not nil, is a newer map. The node routes and dials by it and stores it, without urgency.
	Map     *Map
	Results []Result
}

// Manager is the placement layer of one node. It reports to the controller, keeps
// the node's Map current and tells the Host where its groups should be. While its
// node leads the metadata group, it also runs the controller.
type Manager struct {
	host    *replication.Host
	config  Config
	current *Map
	effects Effects

	clock    deadline.Clock
	now      time.Duration
	tickTime time.Duration

	controller *controller
	// previousController may be nil. It can continue if this node is elected again before resumptionDeadline.
	previousController *controller
	resumptionDeadline time.Duration
	// controllerID is the node that gets the reports, and attemptCount the number of those without an answer.
	controllerID uint64
	attemptCount int
	// contactDeadline is the silence limit after the last instruction of a controller.
	contactDeadline time.Duration
	// Until confirmationDeadline, the controller has confirmed that current is its map.
	confirmationDeadline time.Duration
	isConfirmed          bool
	// silences is instruction.Silences of the last confirmation.
	silences map[uint64]time.Duration
	// fullPrefixSizes is instruction.FullPrefixSizes of the same.
	fullPrefixSizes map[string]uint64
	usage           Usage

	// uptimeStart is 0, or the last time at which the disk was stalled.
	uptimeStart time.Duration

	isOnProbation  bool
	reportTime     time.Duration
	lastReportTime time.Duration
	// reportedLoads holds the Host's counters at the last report.
	reportedLoads map[uint64]replication.Load
	// movingUntil is the time until which reports are frequent, because this node may finish a move.
	movingUntil time.Duration
	requests    []pendingRequest
	// transferBatches holds the rest of the controller's latest handovers.
	transferBatches [][]transfer
	// uncheckedNodes lists the nodes whose maps the start still awaits.
	uncheckedNodes []uint64
}

type pendingRequest struct {
	// id identifies the request to the controller and differs between starts. callerID is the caller's.
	id, callerID         uint64
	request              Request
	startTime, retryTime time.Duration
}

// NewManager returns the Manager of host's node.
func NewManager(now time.Time, host *replication.Host, config Config) *Manager {
	config.RebuildDelay = cmp.Or(config.RebuildDelay, DefaultRebuildDelay)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	m := &Manager{host: host, config: config, current: config.Map, clock: deadline.NewClock(now, time.Second)}
	host.SetSuccessorLookup(m.findSuccessors)
	host.SetPredecessorLookup(func(group, nodeID uint64, voters []uint64) uint64 {
		return m.current.findPredecessor(group, nodeID, voters)
	})
	host.SetPendingSuccessorLookup(func(group, nodeID uint64, voters []uint64) bool {
		return m.current.hasPendingSuccessor(group, nodeID, voters)
	})
	host.SetDestinationLookup(m.isOriginalDestination)
	host.SetHolderLookup(m.findPossibleHolders)
	m.forgetSeedsAfterGrowth()
	m.ReportMapStored(config.Map)
	if m.HasOutdatedMap() {
		host.MarkDiskOld()
	}
	m.beginStartCheck()
	return m
}

func (m *Manager) findSuccessors(group uint64) []uint64 {
	if groupIndex := m.current.findGroupIndex(group); groupIndex < 0 || slices.Contains(m.current.groups[groupIndex].Replicas, m.host.NodeID()) {
		return nil
	}
	return m.current.Replicas(group)
}

// Map returns the newest map that this node knows.
func (m *Manager) Map() *Map { return m.current }

// HasControllerContact reports whether a message of a controller has recently reached this node.
func (m *Manager) HasControllerContact() bool { return m.now < m.contactDeadline }

// SetProbation lets a node that avoids leadership take the replicas that no other node can.
func (m *Manager) SetProbation(isOnProbation bool) { m.isOnProbation = isOnProbation }

// Submit sends request to the controller. Exactly one Result with requestID follows.
func (m *Manager) Submit(requestID uint64, request Request) {
	if len(m.requests) >= maxPendingRequestCount {
		err := fmt.Errorf("%s: %d requests are waiting: %w", request.Action, len(m.requests), ErrUnavailable)
		m.effects.Results = append(m.effects.Results, Result{RequestID: requestID, Err: err})
		return
	}
	m.requests = append(m.requests, pendingRequest{id: m.host.DrawNonce(), callerID: requestID, request: request, startTime: m.now})
	m.sendRequests()
}

// Cancel stops repeating the request with requestID, and reports its Result if that is still due.
// A copy that was already sent can still take effect, until another request for its node has.
func (m *Manager) Cancel(requestID uint64) {
	if index := slices.IndexFunc(m.requests, func(pending pendingRequest) bool { return pending.callerID == requestID }); index >= 0 {
		err := fmt.Errorf("%s: cancelled: %w", m.requests[index].request.Action, ErrUnavailable)
		m.effects.Results = append(m.effects.Results, Result{RequestID: requestID, Err: err})
		m.requests = slices.Delete(m.requests, index, index+1)
	}
}

// ResetGroup passes reset to the Host. The metadata group continues with newest, the newest map of
// any node, unless the local replica has a later one: the reset applies and so publishes its whole log.
func (m *Manager) ResetGroup(reset replication.Reset, newest *Map) error {
	if reset.Group == replication.MetadataGroup {
		candidates := append(m.decodeMaps(m.host.ListUnappliedValues()), m.current, newest)
		newest = slices.MaxFunc(candidates, func(a, b *Map) int { return cmp.Compare(a.Version, b.Version) })
		reset.Values = []storage.Value{{Key: mapKey, Data: mustMarshal(newest.renumber(max(newest.Version, reset.Highest.Term) + replication.ResetGap))}}
	}
	return m.host.ResetGroup(reset)
}

// HandleOutput must follow every Flush of the Host, and precede the call of its Deadline.
func (m *Manager) HandleOutput(now time.Time, output *replication.Output) Effects {
	m.now = m.clock.Advance(now)
	for _, change := range output.MetadataChanges {
		for _, next := range m.decodeMaps(change.Values) {
			m.adoptMap(next)
		}
	}
	for _, leadership := range output.Leaderships {
		if leadership.Group == replication.MetadataGroup {
			m.followMetadataLeader(leadership)
		}
	}
	for _, control := range output.Controls {
		if err := m.receiveMessage(control.From, control.Data); err != nil {
			m.config.Logger.Warn("ignoring a placement message", "peer", control.From, "error", err)
		}
	}
	if m.now >= m.tickTime {
		m.tickTime = m.now + tickInterval
		m.runTimers()
		m.startTransfers()
	}
	if m.controller != nil {
		m.driveController()
	}
	effects := m.effects
	m.effects = Effects{}
	return effects
}

func (m *Manager) decodeMaps(values []storage.Value) (decoded []*Map) {
	for _, value := range values {
		if value.Key != mapKey {
			continue
		}
		next := &Map{}
		if err := json.Unmarshal(value.Data, next); err != nil {
			m.config.Logger.Error("cannot decode the map in the metadata group", "error", err)
		} else {
			decoded = append(decoded, next)
		}
	}
	return decoded
}

func (m *Manager) adoptMap(next *Map) {
	if next.Version > m.current.Version {
		if next.quotas.getVersion() == m.current.quotas.getVersion() {
			next.quotas = m.current.quotas // A decoded copy would make storage count its prefixes again.
		}
		m.current, m.effects.Map = next, next
		m.forgetSeedsAfterGrowth()
		m.setTargets()
	}
}

func (m *Manager) followMetadataLeader(leadership replication.Leadership) {
	if m.controller != nil {
		m.controller, m.previousController, m.resumptionDeadline = nil, m.controller, m.now+m.current.getReportInterval()
	}
	if leadership.IsReady {
		m.controller, m.previousController = m.startController(), nil
	}
	if leadership.Leader != 0 {
		m.controllerID, m.attemptCount, m.reportTime = leadership.Leader, 0, m.now
	}
}

// startController resumes the previous controller if it has only missed a moment, in which the map has not changed. A leader
// restarts its term whenever a follower loses its disk, which can happen more often than a new controller needs for its first plan.
func (m *Manager) startController() *controller {
	if c := m.previousController; c != nil && m.now < m.resumptionDeadline && c.proposed == nil && c.current == m.current {
		return c
	}
	c := newController(m.now, m.host.NodeID(), m.current, m.config)
	c.inheritSilences(m.now, m.silences)
	c.prefixSums = prefixSums{sizes: m.fullPrefixSizes, fullSizes: m.fullPrefixSizes}
	if m.current.needsUpgradeID() {
		c.nonce = m.host.DrawNonce()
	}
	return c
}

func (m *Manager) driveController() {
	next, messages := m.controller.flush(m.now, m.current)
	if next != nil {
		// A failure ends the leadership, and with it this controller.
		_ = m.host.ProposeValues([]storage.Value{{Key: mapKey, Data: mustMarshal(next)}})
	}
	for _, outgoing := range messages {
		m.sendMessage(outgoing.to, outgoing.message)
	}
}

func (m *Manager) sendMessage(to uint64, outgoing message) {
	outgoing.FormatVersion = formatVersion
	m.host.SendControl(to, mustMarshal(outgoing))
}

func (m *Manager) receiveMessage(from uint64, data []byte) error {
	var incoming message
	if err := json.Unmarshal(data, &incoming); err != nil {
		return err
	}
	if incoming.FormatVersion != formatVersion {
		return fmt.Errorf("format version is %d, expected %d: %w", incoming.FormatVersion, formatVersion, ErrInvalid)
	}
	switch {
	case incoming.Report != nil && m.controller != nil:
		m.controller.mergeSilences(m.now, incoming.Report.Silences)
		m.controller.receiveReport(m.now, from, incoming.Report)
	case incoming.Request != nil && m.controller != nil:
		m.controller.receiveRequest(from, incoming.RequestID, *incoming.Request)
	case incoming.Report != nil:
		// Any node passes on its map, so that a node with a very old one finds the metadata group.
		answer := &instruction{MapVersion: m.current.Version, Delta: m.current.buildDelta(incoming.Report.MapVersion)}
		if leader := m.host.Leadership(replication.MetadataGroup).Leader; leader != m.host.NodeID() {
			answer.Controller = leader
		}
		m.sendMessage(from, message{Instruction: answer})
		if incoming.Report.MapVersion > m.current.Version {
			// All the nodes in this node's map may have left, and no controller may run that would contact it.
			m.ExchangeMaps(from)
		}
	case incoming.Instruction != nil:
		if err := m.receiveInstruction(from, incoming.Instruction); err != nil {
			return err
		}
		if incoming.Response != nil && m.current.Version >= incoming.Instruction.MapVersion {
			m.receiveResponse(incoming.RequestID, incoming.Response)
		}
	}
	return nil
}

func (m *Manager) receiveInstruction(from uint64, incoming *instruction) error {
	next, err := m.current.applyDelta(incoming.Delta)
	if err != nil {
		return err
	}
	if incoming.Controller == from {
		if !m.HasControllerContact() {
			// The controller has ignored the previous report.
			m.reportTime = m.now
		}
		m.contactDeadline = m.now + silentReportCount*next.getReportInterval()
		if incoming.MapVersion == next.Version {
			m.confirmationDeadline, m.attemptCount, m.silences = m.contactDeadline, 0, incoming.Silences
			m.fullPrefixSizes = incoming.FullPrefixSizes
		}
	}
	if incoming.Controller != 0 && (incoming.Controller != m.controllerID || next.Version < incoming.MapVersion) {
		m.controllerID, m.attemptCount, m.reportTime = incoming.Controller, 0, m.now
	}
	if m.adoptMap(next); next.Version >= incoming.MapVersion {
		m.endStartCheck(from)
	}
	if len(incoming.Transfers) > 0 {
		m.transferBatches = slices.Collect(slices.Chunk(incoming.Transfers, (len(incoming.Transfers)-1)/maxTransferBatchCount+1))
	}
	return nil
}

// startTransfers takes one batch in each tick. All stores of a partition subscribe again
// after its handover, so many at once would stall their nodes: journal/fleet-tail.md.
func (m *Manager) startTransfers() {
	if len(m.transferBatches) == 0 {
		return
	}
	for _, order := range m.transferBatches[0] {
		// The controller learns from the next report whether it worked.
		_ = m.host.TransferLeadership(order.Group, order.To)
	}
	m.transferBatches = m.transferBatches[1:]
}

func (m *Manager) receiveResponse(id uint64, incoming *response) {
	index := slices.IndexFunc(m.requests, func(pending pendingRequest) bool { return pending.id == id })
	if index < 0 {
		return
	}
	result := Result{RequestID: m.requests[index].callerID, NodeID: incoming.NodeID, Map: m.current, Status: incoming.Status}
	switch {
	case incoming.IsOutdated && m.requests[index].request.BaseVersion == 0:
		// The response has brought the current map, and the caller still waits.
		m.requests[index].retryTime = m.now
		return
	case incoming.IsOutdated:
		result.Err = fmt.Errorf("%s: %w", incoming.Refusal, ErrStateChanged)
	case incoming.Refusal != "":
		result.Err = fmt.Errorf("%s: %w", incoming.Refusal, ErrInvalid)
	}
	m.effects.Results = append(m.effects.Results, result)
	m.requests = slices.Delete(m.requests, index, index+1)
}

func (m *Manager) runTimers() {
	isReportDue := m.now >= m.reportTime
	if isReportDue || m.isConfirmed != (m.now < m.confirmationDeadline) {
		m.setTargets()
	}
	if isReportDue || m.now < m.movingUntil {
		m.sendReport(isReportDue)
	}
	m.notifyRemovedNodes()
	m.repeatStartCheck()
	m.sendRequests()
	// A stalled disk makes the replicas as useless as a crash loop does.
	if m.host.MeasureRunningWrite() >= max(m.config.RebuildDelay/stableUptimeDivisor, silentReportCount*m.current.getReportInterval()) {
		m.uptimeStart = m.now
	}
}

// setTargets passes the map on to the Host. A leader acts only on a map that the controller
// has just confirmed; with an old one, as after a lost disk, it would undo moves.
func (m *Manager) setTargets() {
	m.isConfirmed = m.now < m.confirmationDeadline
	m.host.SetRemovedNodes(m.current.ListRemovedNodes())
	for _, group := range m.host.ListGroups() {
		if groupIndex := m.current.findGroupIndex(group); groupIndex >= 0 {
			assigned := m.current.groups[groupIndex]
			m.host.SetTarget(group, assigned.getDestination(), m.isConfirmed)
			m.host.SetEpochStart(group, assigned.EpochStart)
			if assigned.Target != nil {
				m.movingUntil = m.now + m.current.getReportInterval()
			}
		}
	}
}

func (m *Manager) sendRequests() {
	m.requests = slices.DeleteFunc(m.requests, func(pending pendingRequest) bool {
		isExpired := m.now >= pending.startTime+requestTimeout
		if isExpired {
			err := fmt.Errorf("%s: no answer within %v: %w", pending.request.Action, requestTimeout, ErrUnavailable)
			m.effects.Results = append(m.effects.Results, Result{RequestID: pending.callerID, Err: err})
		}
		return isExpired
	})
	for index := range m.requests {
		if pending := &m.requests[index]; m.now >= pending.retryTime && m.controllerID != 0 {
			pending.retryTime = m.now + 3*tickInterval
			request := pending.request
			request.BaseVersion = cmp.Or(request.BaseVersion, m.current.Version)
			m.sendMessage(m.controllerID, message{RequestID: pending.id, Request: &request})
		}
	}
}
