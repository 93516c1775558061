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

// AwaitsSeeds reports whether the map may lack nodes that hold the groups: it is known to be outdated, or may be from before the growth of a single node.
//
// Such a copy equals the disk at the start of the growth, and a new node at a seed's address knows nothing of earlier ones.
// So only a map with another holder or the operator's assertion ends the wait: journal/growth-needs-an-assertion.md.
func (m *Manager) AwaitsSeeds() bool { return m.HasOutdatedMap() || m.config.HasUnknownSeeds }

// forgetSeedsAfterGrowth must follow each change of the map.
func (m *Manager) forgetSeedsAfterGrowth() {
	m.config.HasUnknownSeeds = m.config.HasUnknownSeeds && m.current.IsOnlyHolder(m.host.NodeID())
}

// IsOnlyHolder reports whether no other node than nodeID, apart from removed ones, holds a group.
// The target of a move does not count, because the group may have spread without it.
func (m *Map) IsOnlyHolder(nodeID uint64) bool {
	isOther := func(holderID uint64) bool {
		holder, _ := m.FindNode(holderID)
		return holderID != nodeID && holder.State != NodeRemoved
	}
	return !slices.ContainsFunc(m.groups, func(group assignment) bool { return slices.ContainsFunc(group.Replicas, isOther) })
}

// HasOutdatedMap reports whether the map is older than Config.MinMapVersion.
func (m *Manager) HasOutdatedMap() bool { return m.current.Version < m.config.MinMapVersion }

// AssertDiskIsCurrent is Host.AssertDiskIsCurrent. If that releases a replica, the node no longer awaits its seeds.
func (m *Manager) AssertDiskIsCurrent(coversPeers bool) (releasedCount int) {
	if releasedCount = m.host.AssertDiskIsCurrent(coversPeers); releasedCount > 0 {
		m.config.MinMapVersion, m.config.HasUnknownSeeds = 0, false
	}
	return releasedCount
}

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
