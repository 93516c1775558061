package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/replication"
)

// sendReport sends a report if it is due or a move has finished.
func (m *Manager) sendReport(isDue bool) {
	leaders := m.host.ListLeaderReports()
	outgoing := &report{
		MapVersion: m.current.Version, IsAvailable: !m.host.AvoidsLeadership(), IsOnProbation: m.isOnProbation, Node: m.findOwnChange(),
		Silences: m.silences, IsUnanswered: !m.HasControllerContact(), Uptime: m.now - m.uptimeStart,
	}
	loads, copyRates := make(map[uint64]replication.Load, len(leaders)), map[uint64]int{}
	for _, leader := range leaders {
		groupIndex := m.current.findGroupIndex(leader.Group)
		if groupIndex < 0 {
			continue
		}
		assigned := m.current.groups[groupIndex]
		isPlaced := len(leader.Learners) == 0 && slices.Equal(leader.Voters, assigned.getDestination())
		group := groupReport{
			Group: leader.Group, Load: measureLoad(m.reportedLoads[leader.Group], leader.Load, m.now-m.lastReportTime),
			HasArrived: assigned.isMoveFinished(leader.GroupStatus), IsDegraded: !isPlaced || len(leader.LaggingNodes) > 0,
		}
		currentVoters := subtractNodes(leader.Voters, leader.LaggingNodes)
		if group.IsDegraded {
			group.Transferees = currentVoters
		}
		if group.Load >= hotGroupLoad && m.current.isMoveOptional(assigned, currentVoters) {
			copyRates[leader.Group] = loadCopyRate + copyLoadFactor*int(group.Load)
		}
		if len(leader.Voters) == 2 {
			group.NeededNodes = leader.Voters
		} else if leader.CanExclude {
			group.NeededNodes = leader.BlockingNodes
		}
		if !isPlaced || assigned.Target != nil {
			group.IncomingNodes = assigned.listIncomingNodes(slices.Concat(leader.Voters, leader.Learners))
			group.AwaitedNodes = assigned.listAwaitedNodes(leader.GroupStatus)
		}
		group.Reset = m.current.describeReset(assigned, leader.GroupStatus)
		outgoing.LedGroups, loads[leader.Group] = append(outgoing.LedGroups, group), leader.Load
		isDue = isDue || ((group.HasArrived || group.Reset != nil) && m.attemptCount == 0)
	}
	if m.host.LimitCopyRates(copyRates); !isDue {
		return
	}
	m.addUsage(outgoing)
	m.reportedLoads, m.lastReportTime = loads, m.now
	m.reportTime = m.now + m.current.getReportInterval()
	if m.attemptCount > 0 || m.controllerID == 0 {
		// The search is quick, so that a new controller hears from everyone before it acts.
		m.controllerID, m.reportTime = m.guessController(), m.now+min(tickInterval<<(m.attemptCount/4), m.current.getReportInterval())
	}
	m.attemptCount = m.attemptCount%maxAttemptCount + 1
	m.sendMessage(m.controllerID, message{Report: outgoing})
}

// isMoveOptional reports whether assigned has a move that neither restores redundancy nor empties a node.
func (m *Map) isMoveOptional(assigned assignment, currentVoters []uint64) bool {
	return assigned.Target != nil && len(assigned.Replicas) >= m.ReplicaCount && !slices.ContainsFunc(assigned.Replicas, func(nodeID uint64) bool {
		node, _ := m.FindNode(nodeID)
		return node.State != NodeActive || !slices.Contains(currentVoters, nodeID)
	})
}

// mergeSilences inherits those of a report's silences that began before the controller's own.
func (c *controller) mergeSilences(now time.Duration, reported map[uint64]time.Duration) {
	longer := map[uint64]time.Duration{}
	for nodeID, silence := range reported {
		if health := c.getNodeHealth(now, nodeID); !health.hasReported && silence > health.measureSilence(now) {
			longer[nodeID] = silence - (now - health.reportTime)
		}
	}
	if len(longer) > 0 {
		c.inheritSilences(now, longer)
		// The answer replaces the reporter's copy.
		c.updateSilences(now)
	}
}

// describeReset returns nil if assigned is from the epoch of leader, or while the group is changing its voters.
func (m *Map) describeReset(assigned assignment, leader replication.GroupStatus) *resetReport {
	epochStart := replication.GetEpochStart(leader.Term)
	if epochStart <= assigned.EpochStart {
		return nil
	}
	excluded := slices.DeleteFunc(slices.Clone(leader.Learners), func(nodeID uint64) bool { return !slices.Contains(assigned.Replicas, nodeID) })
	replicas := slices.Sorted(slices.Values(slices.Concat(leader.Voters, excluded)))
	if leader.JointVoters != nil || len(replicas) > m.ReplicaCount {
		return nil
	}
	return &resetReport{epochStart, replicas}
}

// listIncomingNodes returns the nodes in members and a.Target that are not in a.Replicas.
func (a assignment) listIncomingNodes(members []uint64) []uint64 {
	return subtractNodes(slices.Compact(slices.Sorted(slices.Values(append(members, a.Target...)))), a.Replicas)
}

// maxAttemptCount keeps the backoff's shift in range.
const maxAttemptCount = 64

// guessController tries the metadata group's replicas in turn, and now and then any other node.
func (m *Manager) guessController() uint64 {
	if leader := m.host.Leadership(replication.MetadataGroup).Leader; leader != 0 && m.attemptCount%2 == 0 {
		return leader
	}
	if nodes := m.current.Nodes(); m.attemptCount%5 == 4 && len(nodes) > 0 {
		return nodes[m.host.DrawNonce()>>1%uint64(len(nodes))].ID
	}
	replicas := m.current.Replicas(replication.MetadataGroup)
	return replicas[(slices.Index(replicas, m.controllerID)+1)%len(replicas)]
}

// findOwnChange returns this node with its configured settings, or nil if the map has them.
func (m *Manager) findOwnChange() *Node {
	listed, isFound := m.current.FindNode(m.host.NodeID())
	changed := m.describeSelf(listed)
	if changed.HasUpgradeID = listed.HasUpgradeID || m.replacesEarlierDirectories(); isFound && changed != listed {
		return &changed
	}
	return nil
}

// mergeSettings returns node with the non-empty settings of update.
func mergeSettings(node, update Node) Node {
	node.PeerAddress = cmp.Or(update.PeerAddress, node.PeerAddress)
	node.URL = cmp.Or(update.URL, node.URL)
	node.FailureDomain = cmp.Or(update.FailureDomain, node.FailureDomain)
	return node
}

// measureLoad returns the bytes per second between two readings of a leader's counters, which restart in each term.
func measureLoad(previous, current replication.Load, elapsed time.Duration) uint64 {
	if current.EntryCount < previous.EntryCount || current.ByteCount < previous.ByteCount {
		previous = replication.Load{}
	}
	cost := current.ByteCount - previous.ByteCount + (current.EntryCount-previous.EntryCount)*entryCost
	return uint64(float64(cost) / max(elapsed, tickInterval).Seconds())
}
