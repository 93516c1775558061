package placement

import (
	"slices"

	"github.com/wistera/lineal/internal/core/replication"
)

// maxNotifiedNodeCount bounds the removed nodes that are dialed for ever. Initial nodes have the lowest IDs.
const maxNotifiedNodeCount = 16

// findPossibleHolders implements replication.HolderLookup. An unconfirmed map may be as old as the disk, so any node may hold the group.
func (m *Manager) findPossibleHolders(group uint64) (nodeIDs []uint64, isKnown bool) {
	if m.isConfirmed {
		return m.current.Replicas(group), !m.AwaitsSeeds()
	}
	for _, node := range m.current.Nodes() {
		nodeIDs = append(nodeIDs, node.ID)
	}
	return nodeIDs, !m.AwaitsSeeds()
}

// AwaitsSeeds reports whether the map may lack nodes that the node was told of: it is known to be outdated, or has no other node.
func (m *Manager) AwaitsSeeds() bool {
	isPeer := func(node Node) bool { return node.State != NodeRemoved && node.ID != m.host.NodeID() }
	return m.HasOutdatedMap() || (m.config.HasUnknownSeeds && !slices.ContainsFunc(m.current.nodes, isPeer))
}

// HasOutdatedMap reports whether the map is older than Config.MinMapVersion.
func (m *Manager) HasOutdatedMap() bool { return m.current.Version < m.config.MinMapVersion }

// AssertDiskIsCurrent is Host.AssertDiskIsCurrent. If that releases a replica, Config.MinMapVersion no longer applies.
func (m *Manager) AssertDiskIsCurrent(coversPeers bool) (releasedCount int) {
	if releasedCount = m.host.AssertDiskIsCurrent(coversPeers); releasedCount > 0 {
		m.config.MinMapVersion = 0
	}
	return releasedCount
}

// ConfirmNewSeeds reports that the peers of Config.HasUnknownSeeds have yet to join, so that they know no newer state.
func (m *Manager) ConfirmNewSeeds() { m.config.HasUnknownSeeds = false }

// ExchangeMaps makes this node and nodeID adopt the newer of their maps. The messages may be lost.
func (m *Manager) ExchangeMaps(nodeID uint64) {
	// A controller keeps only the settings of the last report.
	m.sendMessage(nodeID, message{Report: &report{
		MapVersion: m.current.Version, Node: m.findOwnChange(), IsUnanswered: !m.HasControllerContact(), Uptime: m.now - m.uptimeStart,
	}})
}

// notifyRemovedNodes tells removed nodes that start again of their removal. All the nodes that they know may have left.
func (m *Manager) notifyRemovedNodes() {
	if !slices.Contains(m.current.Replicas(replication.MetadataGroup), m.host.NodeID()) {
		return
	}
	removedNodes := m.current.ListRemovedNodes()
	for _, nodeID := range removedNodes[:min(len(removedNodes), maxNotifiedNodeCount)] {
		removed, _ := m.current.FindNode(nodeID)
		isReused := slices.ContainsFunc(m.current.nodes, func(node Node) bool { return node.State != NodeRemoved && node.PeerAddress == removed.PeerAddress })
		if !isReused && nodeID != m.host.NodeID() {
			m.ExchangeMaps(nodeID)
		}
	}
}
