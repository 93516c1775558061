package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/replication"
)

// maxSettingLength bounds a node's address, URL and failure domain, which every node stores.
const maxSettingLength = 512

// handleRequest applies request to next, or refuses it.
func (c *controller) handleRequest(now time.Duration, next *Map, request Request) *response {
	if request.Action == ActionDescribe {
		return &response{Status: c.describeCluster(now, next)}
	}
	if request.Action == ActionEndRestore {
		next.hasRestoreEnded = true
		return &response{}
	}
	if request.Action == ActionSetQuota || request.Action == ActionRemoveQuota {
		return c.changeQuota(next, request)
	}
	if request.Action == ActionSetSchema || request.Action == ActionRemoveSchema {
		return changeSchema(next, request)
	}
	node, err := c.changeNode(now, next, request)
	if err != nil {
		c.raiseNodeVersion(now, next, node.ID)
		return &response{Refusal: fmt.Sprintf("%s node %d: %v", request.Action, request.Node.ID, err)}
	}
	if listed, _ := next.FindNode(node.ID); listed != node {
		if changed, isFound := next.findChangeAfter(request.BaseVersion, node); isFound {
			refusal := fmt.Sprintf("%s node %d: it has version %d, but base_version is %d", request.Action, changed.ID, changed.Version, request.BaseVersion)
			c.config.Logger.Info("refusing an outdated request", "reason", refusal)
			return &response{Refusal: refusal, IsOutdated: true}
		}
		c.config.Logger.Info("changing a node", "action", request.Action, "node", node.ID, "peer_address", node.PeerAddress)
		next.updateNode(node)
		c.getNodeHealth(now, node.ID).stateVersion = next.Version
	} else {
		c.raiseNodeVersion(now, next, node.ID)
	}
	return &response{NodeID: node.ID}
}

// raiseNodeVersion outdates the requests for nodeID that are still in transit after one without effect:
// a copy of a refused request, or the request that a repeated one cancels.
func (c *controller) raiseNodeVersion(now time.Duration, next *Map, nodeID uint64) {
	if node, isFound := next.FindNode(nodeID); isFound && node.State != NodeRemoved {
		health := c.getNodeHealth(now, nodeID)
		health.stateVersion, node.Version = cmp.Or(health.stateVersion, node.Version), next.Version
		next.setNode(node)
	}
}

// findChangeAfter returns a node, maybe a removed one, with the ID or the peer address of
// target and a version above baseVersion.
func (m *Map) findChangeAfter(baseVersion uint64, target Node) (Node, bool) {
	for _, node := range m.nodes {
		if node.Version > baseVersion && (node.ID == target.ID || node.PeerAddress == target.PeerAddress) {
			return node, true
		}
	}
	return Node{}, false
}

// changeNode returns the node as request leaves it.
func (c *controller) changeNode(now time.Duration, next *Map, request Request) (Node, error) {
	node, isFound := next.FindNode(request.Node.ID)
	switch {
	case node.State == NodeRemoved && request.Action != ActionRemove:
		return node, errors.New("it was removed, and an ID is never used again")
	case request.Action == ActionJoin:
		return admitNode(next, request.Node)
	case !isFound:
		return node, errors.New("the cluster has no such node")
	case request.Action == ActionActivate:
		node.State = NodeActive
		return node, nil
	case request.Action == ActionDrain:
		node.State = NodeDraining
		return node, cmp.Or(checkDrain(next, node), c.newPlanner(now, next).checkSuccessors(node.ID))
	case request.Action == ActionRemove:
		node.State = NodeRemoved
		return node, c.checkRemoval(now, next, node.ID)
	}
	return node, errors.New("unknown action")
}

func admitNode(next *Map, joining Node) (Node, error) {
	if joining.PeerAddress == "" || max(len(joining.PeerAddress), len(joining.URL), len(joining.FailureDomain)) > maxSettingLength {
		return joining, fmt.Errorf("the peer address is empty, or a setting is longer than %d bytes", maxSettingLength)
	}
	if joined, isFound := next.FindJoinedNode(joining); isFound && joining.ID == 0 {
		joining.ID = joined.ID
	}
	for _, node := range next.Nodes() {
		// An operator's request has no JoinID, so it counts as a repetition only if it changes nothing.
		isRepeated := joining.ID == 0 && joining.JoinID == 0 && node.JoinID == 0 && mergeSettings(node, joining) == node
		switch isSameAddress := node.PeerAddress == joining.PeerAddress; {
		case isSameAddress && (node.ID == joining.ID || isRepeated):
			return mergeSettings(node, joining), nil
		case isSameAddress || node.ID == joining.ID:
			return joining, fmt.Errorf("node %d is registered at %s; to replace it, start the node with --node-id %[1]d, and otherwise remove it first or use another ID and address",
				node.ID, node.PeerAddress)
		}
	}
	if joining.ID == 0 {
		joining.ID = next.nodes[len(next.nodes)-1].ID + 1
	}
	if joining.ID > replication.MaxNodeID {
		return joining, fmt.Errorf("ID %d is above the maximum %d", joining.ID, replication.MaxNodeID)
	}
	return mergeSettings(Node{ID: joining.ID, State: NodeActive, JoinID: joining.JoinID}, joining), nil
}

// checkDrain refuses a drain that could never finish.
func checkDrain(next *Map, drained Node) error {
	remaining := slices.DeleteFunc(next.Nodes(), func(node Node) bool { return node.State != NodeActive || node.ID == drained.ID })
	requiredDomainCount := min(next.ReplicaCount, countDomains(append(slices.Clone(remaining), drained)))
	if domainCount := countDomains(remaining); len(remaining) < next.ReplicaCount || domainCount < requiredDomainCount {
		return fmt.Errorf("%d active nodes in %d failure domains would remain for %d replicas; add a node first", len(remaining), domainCount, next.ReplicaCount)
	}
	return nil
}

// checkSuccessors refuses a drain of nodeID that could finish only if a lost node returned.
func (p *planner) checkSuccessors(nodeID uint64) error {
	drained := p.getNode(nodeID)
	// The map does not have that state yet, and findDestination depends on it.
	drained.State = NodeDraining
	for _, group := range drained.roles[replicaRole].groups {
		_, isPossible := p.findDestination(group, drained, func(node *plannedNode) bool { return !node.isLeaving() })
		if !isPossible && p.next.IsSettledOn(p.next.getGroupID(group.index), nodeID) {
			return fmt.Errorf("no running node can take its replica of group %d; start the nodes that are down, or add a node first", p.next.getGroupID(group.index))
		}
	}
	return nil
}

// isRemovalPremature reports whether request is a removal that checkRemoval may refuse only because the controller is new.
func (c *controller) isRemovalPremature(now time.Duration, next *Map, request Request) bool {
	_, isFound := next.FindNode(request.Node.ID)
	return request.Action == ActionRemove && isFound && now-c.startTime < c.getSilenceLimit()+2*next.getReportInterval() &&
		!c.getNodeHealth(now, request.Node.ID).hasReported && c.checkRemoval(now, next, request.Node.ID) != nil
}

// checkRemoval refuses to remove a node that a group still needs.
func (c *controller) checkRemoval(now time.Duration, next *Map, nodeID uint64) error {
	if node, _ := next.FindNode(nodeID); node.State == NodeRemoved {
		return nil
	}
	downTime := c.getNodeHealth(now, nodeID).reportTime + c.getSilenceLimit()
	for index, group := range next.groups {
		if !slices.Contains(next.Replicas(next.getGroupID(index)), nodeID) {
			if err := c.checkCancelledMove(now, next, index, nodeID); err != nil {
				return err
			}
			continue
		}
		if now < downTime {
			return errors.New("it holds replicas and is not known to be down; drain it first")
		}
		// Only a report from after downTime shows that the group has a majority without the node.
		health := c.groups[index]
		if health.leader == 0 || health.leader == nodeID || health.reportTime < max(downTime, now-c.getSilenceLimit()) || len(group.Replicas) <= 2 {
			return fmt.Errorf("group %d on nodes %v has no leader and may need it; start it again, with an empty disk if its data is lost", next.getGroupID(index), group.Replicas)
		}
		// Nobody waits for a removed node, so the other voters must first hold everything that it has acknowledged.
		// A node that returns from a pause still reports its former leaderships for a moment.
		if slices.Contains(health.neededNodes, nodeID) || health.reportTime-c.getNodeHealth(now, health.leader).liveTime < 3*replication.DefaultPeerTimeout {
			return fmt.Errorf("group %d still counts on it; repeat the command in a few seconds", next.getGroupID(index))
		}
	}
	return nil
}

// checkCancelledMove refuses to remove a node that a cancelled move may have left in the group at
// index, although the map does not list it. Only a leader's report to this controller rules that out.
func (c *controller) checkCancelledMove(now time.Duration, next *Map, index int, nodeID uint64) error {
	switch health := c.groups[index]; {
	case next.groups[index].Version <= 1:
	case health.leader == 0 || now-health.reportTime >= c.getSilenceLimit():
		return fmt.Errorf("group %d has no leader and may need it after a cancelled move; keep it running, with an empty disk if its data is lost", next.getGroupID(index))
	case slices.Contains(health.incomingNodes, nodeID):
		return fmt.Errorf("group %d still has it as a member after a cancelled move; repeat the command in a few seconds", next.getGroupID(index))
	}
	return nil
}

// mayBeMember reports whether a leader names the draining node as incoming, or has not reported since it learned of the drain.
func (c *controller) mayBeMember(now time.Duration, m *Map, draining Node) bool {
	drainVersion := cmp.Or(c.getNodeHealth(now, draining.ID).stateVersion, draining.Version)
	for index, health := range c.groups {
		isReported := m.groups[index].Version > 1 && health.leader != 0 && now-health.reportTime < c.getSilenceLimit()
		if isReported && (slices.Contains(health.incomingNodes, draining.ID) || c.getNodeHealth(now, health.leader).mapVersion < drainVersion) {
			return true
		}
	}
	return false
}

func (c *controller) describeCluster(now time.Duration, m *Map) *ClusterStatus {
	p := c.newPlanner(now, m)
	status := &ClusterStatus{Controller: c.nodeID, MapVersion: c.current.Version, Quotas: c.describeQuotas(m), IsRestoring: m.IsRestoring()}
	replicaCounts := map[uint64]int{}
	for _, group := range p.groups {
		for _, nodeID := range m.Replicas(m.getGroupID(group.index)) {
			replicaCounts[nodeID]++
		}
		if group.isMoving {
			status.MovingGroupCount++
		}
		if group.leader == nil {
			status.LeaderlessGroupCount++
		} else if group.health.isDegraded {
			status.DegradedGroupCount++
		}
		if _, isMisplaced := p.findMisplacedReplica(group, func(*plannedGroup, *plannedNode) bool { return true }); isMisplaced {
			status.MisplacedGroupCount++
		}
	}
	for _, node := range p.nodes {
		if health := c.getNodeHealth(now, node.ID); node.State != NodeRemoved || replicaCounts[node.ID] > 0 {
			status.Nodes = append(status.Nodes, NodeStatus{
				Node: node.Node, IsLive: c.isLive(now, health), SilentSeconds: (now - health.reportTime).Seconds(),
				ReplicaCount: replicaCounts[node.ID], LeaderCount: len(node.roles[leaderRole].groups),
				MayBeMember: node.State == NodeDraining && c.mayBeMember(now, m, node.Node),
				ReplicaLoad: uint64(node.roles[replicaRole].load), LeaderLoad: uint64(node.roles[leaderRole].load),
				StoredBytes: uint64(node.roles[replicaRole].size), CapacityBytes: health.capacity,
			})
		}
	}
	return status
}
