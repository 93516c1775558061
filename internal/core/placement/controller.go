package placement

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// loadTimeConstant smooths the reported loads, so that a burst moves nothing.
	loadTimeConstant = 20 * time.Second
	// A node's start, or its return from a silence, is recent for Config.RebuildDelay divided by stableUptimeDivisor.
	stableUptimeDivisor = 10
	// homeDuration is about the time in which devices follow a new leader.
	homeDuration = time.Minute
)

// controller turns reports and requests into new versions of the Map. It exists while
// its node leads the metadata group, and has at most one proposal outstanding.
// All its own state is soft: a successor rebuilds it from one round of reports.
type controller struct {
	nodeID uint64
	config Config
	nonce  uint64
	// current is the committed map. proposed, if not nil, is the next one.
	current, proposed *Map

	startTime time.Duration
	nodes     map[uint64]*nodeHealth
	// silences is the value of instruction.Silences, as of the last plan.
	silences map[uint64]time.Duration
	// groups has the indexes of Map.groups.
	groups     []groupHealth
	prefixSums prefixSums
	// planTime is the time of the next plan, and leaderPlanTime of the next one for leaders.
	planTime, lastPlanTime, leaderPlanTime time.Duration

	requests []receivedRequest
	// responses wait for the proposed map.
	responses []outgoingMessage
	outbox    []outgoingMessage
}

type nodeHealth struct {
	// reportTime starts as the time at which the controller first knew the node.
	reportTime  time.Duration
	hasReported bool
	// priorSilence is the part of the rebuild delay that passed before reportTime, under earlier controllers or in a crash loop.
	priorSilence time.Duration
	// isCrashLooping: the node has restarted or fallen silent while isStartRecent, and its current start is recent too.
	isStartRecent, isCrashLooping bool
	// Until stableTime, the node's last return from a silence counts as a recent start.
	stableTime time.Duration
	// liveTime is the start of the node's current run of reports.
	liveTime time.Duration
	// availableTime is the start of the node's current run of reports that say it is available.
	availableTime time.Duration
	isOnProbation bool
	mapVersion    uint64
	capacity      uint64
	prefixes      prefixReport
	settings      *Node
	// stateVersion, if not 0, is a map version since which the node has had its state. Any request raises Node.Version.
	stateVersion uint64
}

type groupHealth struct {
	// homeLeader is the latest that was chosen, or has led for homeDuration, while no replica was down. The group's devices gather there.
	leader, homeLeader uint64
	// leaderTime is when leader began to lead with all replicas.
	leaderTime    time.Duration
	transferees   []uint64
	reportTime    time.Duration
	load, size    float64
	isDegraded    bool
	neededNodes   []uint64
	incomingNodes []uint64
	awaitedNodes  []uint64
	// reset is the latest that the map lacks, or nil.
	reset *resetReport
	// arrivedVersion is the version of the map whose target the group has reached.
	arrivedVersion uint64
	// Load does not move the group again before cooldownTime.
	cooldownTime time.Duration
	// quietTime is the latest report with almost no load.
	quietTime time.Duration
}

// addIncomingNodes records nodes that may be members, until a leader that knows the group's latest assignment reports.
func (h *groupHealth) addIncomingNodes(nodeIDs []uint64) {
	h.incomingNodes = append(subtractNodes(h.incomingNodes, nodeIDs), nodeIDs...)
}

type receivedRequest struct {
	from, id uint64
	request  Request
}

type outgoingMessage struct {
	to      uint64
	message message
}

func newController(now time.Duration, nodeID uint64, current *Map, config Config) *controller {
	c := &controller{nodeID: nodeID, config: config, current: current, startTime: now, nodes: map[uint64]*nodeHealth{}, groups: make([]groupHealth, len(current.groups))}
	for index := range c.groups {
		c.groups[index].reportTime = now
	}
	return c
}

func (c *controller) getNodeHealth(now time.Duration, nodeID uint64) *nodeHealth {
	if c.nodes[nodeID] == nil {
		c.nodes[nodeID] = &nodeHealth{reportTime: now}
	}
	return c.nodes[nodeID]
}

func (c *controller) getSilenceLimit() time.Duration {
	return silentReportCount * c.current.getReportInterval()
}

func (c *controller) isLive(now time.Duration, health *nodeHealth) bool {
	return health.hasReported && now-health.reportTime < c.getSilenceLimit()
}

func (h *nodeHealth) measureSilence(now time.Duration) time.Duration {
	return h.priorSilence + now - h.reportTime
}

// inheritSilences continues the rebuild delays of the previous controller.
func (c *controller) inheritSilences(now time.Duration, silences map[uint64]time.Duration) {
	for nodeID, silence := range silences {
		c.getNodeHealth(now, nodeID).priorSilence = silence
	}
}

// isLost reports whether the replicas of node must be rebuilt without it.
func (c *controller) isLost(now time.Duration, node Node) bool {
	health := c.getNodeHealth(now, node.ID)
	isFailing := !c.isLive(now, health) || health.isCrashLooping
	return node.State == NodeRemoved || (isFailing && health.measureSilence(now) >= c.config.RebuildDelay)
}

// recordUptime restarts the rebuild delay, unless the node may be in a crash loop. It must precede the update of health.reportTime.
func (c *controller) recordUptime(now time.Duration, health *nodeHealth, uptime time.Duration) {
	stableUptime := c.config.RebuildDelay / stableUptimeDivisor
	wasSilent := !c.isLive(now, health) && health.measureSilence(now) >= c.getSilenceLimit()
	if wasSilent {
		health.stableTime = now + stableUptime
	}
	hasRestartedEarly := health.isStartRecent && (wasSilent || now-uptime > health.reportTime)
	health.isStartRecent = now < health.stableTime || uptime < stableUptime
	health.isCrashLooping = health.isStartRecent && (health.isCrashLooping || hasRestartedEarly)
	// An inherited silence may be a crash loop that the previous controller saw.
	if mayBeCrashLooping := health.isCrashLooping || (health.isStartRecent && health.priorSilence > 0); !mayBeCrashLooping {
		health.priorSilence = 0
	} else if c.hasStableNode(now) {
		health.priorSilence = health.measureSilence(now)
	}
}

// hasStableNode is false during a fault of all nodes, which a rebuild would only aggravate.
func (c *controller) hasStableNode(now time.Duration) bool {
	return slices.ContainsFunc(c.current.nodes, func(node Node) bool {
		health := c.nodes[node.ID]
		return node.State == NodeActive && health != nil && c.isLive(now, health) && !health.isStartRecent
	})
}

func (c *controller) receiveReport(now time.Duration, from uint64, incoming *report) {
	if _, isMember := c.current.FindNode(from); !isMember {
		return
	}
	health := c.getNodeHealth(now, from)
	// The settings may hold the address under which an unreachable node can be reached.
	health.settings = incoming.Node
	if incoming.IsUnanswered {
		c.queueInstruction(from, message{}).Delta = c.current.buildDelta(incoming.MapVersion)
		return
	}
	if !c.isLive(now, health) {
		health.liveTime = now
	}
	if !incoming.IsAvailable || !c.isLive(now, health) {
		health.availableTime = now
	}
	c.recordUptime(now, health, incoming.Uptime)
	health.reportTime, health.hasReported, health.mapVersion = now, true, incoming.MapVersion
	health.isOnProbation, health.capacity, health.prefixes = incoming.IsOnProbation, incoming.Capacity, incoming.Prefixes
	for _, led := range incoming.LedGroups {
		groupIndex := c.current.findGroupIndex(led.Group)
		if groupIndex < 0 {
			continue
		}
		group := &c.groups[groupIndex]
		weight := min(1, float64(now-group.reportTime)/float64(loadTimeConstant))
		group.load += weight * (float64(led.Load) - group.load)
		group.size = float64(led.DiskSize)
		if led.Load < hotGroupLoad/8 {
			group.quietTime = now
		}
		if group.leader != from || led.IsDegraded {
			group.leaderTime = now
		}
		if group.homeLeader == 0 || now-group.leaderTime >= homeDuration {
			group.homeLeader = from
		}
		group.leader, group.reportTime, group.isDegraded, group.neededNodes = from, now, led.IsDegraded, led.NeededNodes
		if incoming.MapVersion >= c.current.groups[groupIndex].Version {
			group.incomingNodes = nil
		}
		group.addIncomingNodes(led.IncomingNodes)
		group.awaitedNodes, group.transferees = led.AwaitedNodes, led.Transferees
		if led.Reset != nil && led.Reset.EpochStart > c.current.groups[groupIndex].EpochStart {
			group.reset = led.Reset
			c.planTime = min(c.planTime, c.lastPlanTime+c.current.getReportInterval()/4)
		}
		if led.HasArrived {
			group.arrivedVersion = incoming.MapVersion
			c.planTime = min(c.planTime, c.lastPlanTime+c.current.getReportInterval()/4)
		}
	}
	c.updatePrefixSums(now)
	c.queueInstruction(from, message{})
}

// queueInstruction sends outgoing together with the changes that the node lacks.
func (c *controller) queueInstruction(to uint64, outgoing message) *instruction {
	outgoing.Instruction = &instruction{Controller: c.nodeID, MapVersion: c.current.Version, Silences: c.silences, FullPrefixSizes: c.prefixSums.fullSizes}
	if health := c.nodes[to]; health != nil && health.hasReported {
		outgoing.Instruction.Delta = c.current.buildDelta(health.mapVersion)
	}
	c.outbox = append(c.outbox, outgoingMessage{to, outgoing})
	return outgoing.Instruction
}

func (c *controller) receiveRequest(from, id uint64, request Request) {
	if len(c.requests) < maxPendingRequestCount {
		c.requests = append(c.requests, receivedRequest{from, id, request})
	}
}

// flush takes the committed map, and returns any map to propose and the messages to send.
func (c *controller) flush(now time.Duration, committed *Map) (proposal *Map, messages []outgoingMessage) {
	if committed.Version > c.current.Version {
		c.publishMap(committed)
	}
	if c.proposed == nil && (now >= c.planTime || len(c.requests) > 0) {
		c.planChanges(now)
		proposal = c.proposed
	}
	if c.proposed == nil {
		for _, response := range c.responses {
			c.queueInstruction(response.to, response.message)
		}
		c.responses = nil
	}
	messages, c.outbox = c.outbox, nil
	return proposal, messages
}

// publishMap tells the nodes that a change concerns. The others get it with the answer to their next report.
func (c *controller) publishMap(committed *Map) {
	concerned := map[uint64]bool{}
	for _, group := range committed.buildDelta(c.current.Version).Groups {
		for _, nodeID := range slices.Concat(c.current.groups[group.Index].Replicas, group.getDestination()) {
			concerned[nodeID] = true
		}
	}
	c.current, c.proposed = committed, nil
	for _, nodeID := range slices.Sorted(maps.Keys(concerned)) {
		c.queueInstruction(nodeID, message{})
	}
	for _, response := range c.responses {
		c.queueInstruction(response.to, response.message)
	}
	c.responses = nil
}

func (c *controller) planChanges(now time.Duration) {
	next := c.current.clone(c.current.Version + 1)
	for _, node := range c.current.nodes {
		if settings := c.getNodeHealth(now, node.ID).settings; settings != nil {
			next.applyReportedSettings(node, *settings)
		}
	}
	if next.needsUpgradeID() {
		next.UpgradeID = c.nonce
	}
	c.recordResets(next)
	for _, received := range c.requests {
		if c.isRemovalPremature(now, next, received.request) {
			continue // The sender repeats it.
		}
		answer := c.handleRequest(now, next, received.request)
		c.responses = append(c.responses, outgoingMessage{received.from, message{RequestID: received.id, Response: answer}})
	}
	c.requests = nil
	if now >= c.planTime {
		c.planTime, c.lastPlanTime = now+c.current.getReportInterval(), now
		c.updateSilences(now)
		// Until every live node has reported, silence means nothing.
		if now-c.startTime >= c.getSilenceLimit() {
			c.planPlacement(now, next)
			c.contactSilentNodes(now)
		}
	}
	if changes := next.buildDelta(c.current.Version); len(changes.Nodes)+len(changes.Groups) > 0 || changes.Quotas != nil || changes.Sets != nil || changes.Schemas != nil ||
		next.hasRestoreEnded != c.current.hasRestoreEnded || next.UpgradeID != c.current.UpgradeID {
		c.proposed = next
	}
}

// recordResets assigns each group that an operator has reset to its new members, which the map may not have listed.
func (c *controller) recordResets(next *Map) {
	for index := range c.groups {
		reset := c.groups[index].reset
		c.groups[index].reset = nil
		if reset == nil || reset.EpochStart <= next.groups[index].EpochStart || slices.ContainsFunc(reset.Replicas, func(nodeID uint64) bool {
			_, isFound := next.FindNode(nodeID)
			return !isFound
		}) {
			continue
		}
		next.groups[index].EpochStart = reset.EpochStart
		next.updateGroup(index, reset.Replicas, nil)
	}
}

func (c *controller) updateSilences(now time.Duration) {
	c.silences = map[uint64]time.Duration{}
	for _, node := range c.current.Nodes() {
		if silence := c.getNodeHealth(now, node.ID).measureSilence(now); silence >= c.getSilenceLimit() {
			c.silences[node.ID] = silence
		}
	}
}

// contactSilentNodes reaches a node that has no replica and knows only nodes that
// have left, as after a lost disk. No other node would ever address it.
func (c *controller) contactSilentNodes(now time.Duration) {
	for _, node := range c.current.nodes {
		if node.State != NodeRemoved && !c.isLive(now, c.getNodeHealth(now, node.ID)) {
			c.queueInstruction(node.ID, message{})
		}
	}
}

func (c *controller) planPlacement(now time.Duration, next *Map) {
	c.settleMoves(now, next)
	p := c.newPlanner(now, next)
	p.updateSets()
	p.repairGroups()
	p.balanceReplicas()
	p.recordUnassignedLeaders()
	if now < c.leaderPlanTime {
		return
	}
	for _, node := range p.balanceLeaders() {
		c.queueInstruction(node.ID, message{}).Transfers = node.transfers
		// Reports that are already on their way show the old leaders.
		c.leaderPlanTime = now + 3*c.current.getReportInterval()
	}
}

// settleMoves ends the moves that have finished, and cancels those that cannot finish.
func (c *controller) settleMoves(now time.Duration, next *Map) {
	getPlanner := sync.OnceValue(func() *planner { return c.newPlanner(now, next) })
	for index, group := range next.groups {
		if group.Target == nil {
			continue
		}
		timeout := 3 * c.getSilenceLimit()
		isDestinationUnusable := slices.ContainsFunc(group.Target, func(nodeID uint64) bool {
			node, _ := next.FindNode(nodeID)
			return !slices.Contains(group.Replicas, nodeID) && (node.State != NodeActive || now-c.getNodeHealth(now, nodeID).reportTime > timeout)
		})
		if health := c.groups[index]; health.arrivedVersion >= group.Version {
			next.updateGroup(index, group.Target, nil)
		} else if isDestinationUnusable || getPlanner().delaysRebuild(group) || now-health.reportTime > timeout {
			c.config.Logger.Warn("cancelling a move", "group", next.getGroupID(index), "replicas", group.Replicas, "target", group.Target)
			c.groups[index].addIncomingNodes(group.listIncomingNodes(nil))
			next.updateGroup(index, group.Replicas, nil)
		}
	}
}

// updateNode and updateGroup change a map that is not published yet.
func (m *Map) updateNode(node Node) {
	if listed, _ := m.FindNode(node.ID); listed != node {
		node.Version = m.Version
		m.setNode(node)
	}
}

func (m *Map) updateGroup(groupIndex int, replicas, target []uint64) {
	previous := m.groups[groupIndex]
	m.groups[groupIndex] = assignment{Index: groupIndex, Replicas: replicas, Target: target, SetID: previous.SetID, EpochStart: previous.EpochStart, Version: m.Version}
	if slices.Equal(replicas, previous.Replicas) {
		m.groups[groupIndex].DestinationEpochs = m.addDestinationEpochs(previous.DestinationEpochs, subtractNodes(target, replicas))
	}
}
