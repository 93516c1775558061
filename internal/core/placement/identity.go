package placement

import (
	"errors"
	"fmt"
	"slices"
)

// A node ID passes to an empty directory only if the node's settings or its peer file state it. Each such directory has
// a higher Node.DiskEpoch than its predecessor. An earlier directory may take the ID back at the listed address, where
// its successor cannot be running. At any other address it stops. Meanwhile, generations keep two processes safe.

// ErrReplaced means that another process has taken this node's ID.
var ErrReplaced = errors.New("the node ID belongs to another data directory")

// CheckReplacement returns an error that wraps ErrReplaced if the process that n describes has lost its ID to listed.
func (n Node) CheckReplacement(listed Node) error {
	if n.PeerAddress == listed.PeerAddress || n.DiskEpoch >= listed.DiskEpoch {
		return nil
	}
	return fmt.Errorf("%w: node %d has run on it at %s; stop that node and use its peer address, or join as a new node with an empty directory",
		ErrReplaced, listed.ID, listed.PeerAddress)
}

// describeSelf returns listed with the settings and the disk of this process.
func (m *Manager) describeSelf(listed Node) Node {
	self := mergeSettings(listed, m.config.Self)
	self.DiskEpoch = m.config.Self.DiskEpoch
	return self
}

// CheckIdentity returns an error that wraps ErrReplaced if the node must stop.
func (m *Manager) CheckIdentity() error {
	listed, _ := m.current.FindNode(m.host.NodeID())
	return m.describeSelf(listed).CheckReplacement(listed)
}

// applyReportedSettings changes listed in a map that is not published yet.
func (m *Map) applyReportedSettings(listed, reported Node) {
	node := mergeSettings(listed, reported)
	node.DiskEpoch, node.HasUpgradeID = reported.DiskEpoch, listed.HasUpgradeID || reported.HasUpgradeID
	if node.CheckReplacement(listed) == nil {
		m.updateNode(node)
	}
}

// FindJoinedNode returns the node that an earlier request of the data directory and the address of joining has added.
func (m *Map) FindJoinedNode(joining Node) (Node, bool) {
	for _, node := range m.Nodes() {
		if joining.JoinID != 0 && node.JoinID == joining.JoinID && node.PeerAddress == joining.PeerAddress {
			return node, true
		}
	}
	return Node{}, false
}

// HasPeerAddress reports whether any node, removed or not, is listed at address.
func (m *Map) HasPeerAddress(address string) bool {
	return slices.ContainsFunc(m.nodes, func(node Node) bool { return node.PeerAddress == address })
}
