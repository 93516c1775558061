package placement

import (
	"cmp"
	"slices"

	"github.com/wistera/lineal/internal/core/replication"
)

// A reset may have replaced every replica of a group while they were down. If those return together, only a
// newer map tells them so. A starting node therefore asks other nodes for theirs before its replicas take part.

const (
	// maxStartCheckCount bounds the nodes that a start asks.
	maxStartCheckCount = 16
	// startCheckTimeout keeps a node that is down from stopping the groups of which it has no replica.
	startCheckTimeout = replication.DefaultPeerTimeout
)

func (m *Manager) beginStartCheck() {
	nodeID, nodes := m.host.NodeID(), m.current.Nodes()
	if len(nodes) <= m.current.ReplicaCount {
		return
	}
	nodes = slices.DeleteFunc(nodes, func(node Node) bool { return node.ID == nodeID })
	slices.SortFunc(nodes, func(a, b Node) int {
		return cmp.Compare(replication.HashGroupAndNode(nodeID, a.ID), replication.HashGroupAndNode(nodeID, b.ID))
	})
	for _, node := range nodes[:min(len(nodes), maxStartCheckCount)] {
		m.uncheckedNodes = append(m.uncheckedNodes, node.ID)
	}
	m.host.HoldComparisons(true)
}

func (m *Manager) repeatStartCheck() {
	if m.now >= startCheckTimeout {
		m.uncheckedNodes = nil
	}
	m.updateComparisonHold()
	for _, nodeID := range m.uncheckedNodes {
		m.ExchangeMaps(nodeID)
	}
}

// endStartCheck must follow the adoption of the map of nodeID.
func (m *Manager) endStartCheck(nodeID uint64) {
	m.uncheckedNodes = slices.DeleteFunc(m.uncheckedNodes, func(uncheckedID uint64) bool { return uncheckedID == nodeID })
	m.updateComparisonHold()
}

func (m *Manager) updateComparisonHold() {
	m.host.HoldComparisons(len(m.uncheckedNodes) > 0)
}
