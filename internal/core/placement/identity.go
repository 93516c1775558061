package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// The cluster gives a node's ID to any empty disk at its address, and a disk can take its ID to any address.
// Both together would give two processes one ID. So the map records the disk, and only one of the two may change at a time.
// The exception is reassignID, which needs a commit of the metadata group.

// ErrReplaced means that another process has taken this node's ID.
var ErrReplaced = errors.New("the node ID belongs to another data directory")

// ErrNodeInUse refuses a Request with MayReassignID while the listed node may run, or a group may need its disk.
var ErrNodeInUse = errors.New("an empty directory at a new address gets its node ID only once that node could be removed; otherwise use the listed address")

const (
	// maxFormerAddressCount bounds Node.FormerAddresses.
	maxFormerAddressCount = 8
	// unreportedDiskID matches no disk, because their IDs are odd.
	unreportedDiskID = 2
)

// isReplacedBy reports whether the process that n describes has lost its ID to listed. If both
// IDs are configured, the operator has stated that they are the same node.
func (n Node) isReplacedBy(listed Node) bool {
	return n.PeerAddress != listed.PeerAddress && listed.DiskID != 0 && n.DiskID != listed.DiskID &&
		(n.HasAssignedID || listed.HasAssignedID || listed.HasReassignedID)
}

// isReassignment reports whether request asks for the ID of a member with another address.
func (m *Map) isReassignment(request Request) bool {
	listed, isFound := m.FindNode(request.Node.ID)
	return request.Action == ActionJoin && request.MayReassignID && isFound && listed.State != NodeRemoved && listed.PeerAddress != request.Node.PeerAddress
}

// reassignID returns listed with the address of joining, whose disk is empty. The earlier disk must then exit
// if it returns, as after a removal. So the conditions of a removal apply: it is down, and no group needs its data.
func (c *controller) reassignID(now time.Duration, next *Map, listed, joining Node) (Node, error) {
	if now < c.getNodeHealth(now, listed.ID).reportTime+c.getSilenceLimit() {
		return listed, fmt.Errorf("it is not known to be down at %s", listed.PeerAddress)
	}
	node := mergeSettings(listed, joining)
	node.DiskID, node.HasReassignedID = unreportedDiskID, true
	return next.recordAddressChange(listed, node), cmp.Or(checkSettings(joining), c.checkRemoval(now, next, listed.ID))
}

// describeSelf returns listed with the settings and the disk of this process.
func (m *Manager) describeSelf(listed Node) Node {
	self := mergeSettings(listed, m.config.Self)
	// A cluster of unmoved nodes with configured IDs keeps its initial map.
	if m.config.Self.HasAssignedID || listed.DiskID != 0 || self.PeerAddress != listed.PeerAddress {
		self.DiskID, self.HasAssignedID = m.host.GetDiskID(), m.config.Self.HasAssignedID
	}
	return self
}

// isOwnIdentityListed reports whether the map has the address and the disk of this process.
func (m *Manager) isOwnIdentityListed() bool {
	listed, _ := m.current.FindNode(m.host.NodeID())
	self := m.describeSelf(listed)
	return self.PeerAddress == listed.PeerAddress && self.DiskID == listed.DiskID
}

func (m *Manager) isReplacedIn(current *Map) bool {
	listed, _ := current.FindNode(m.host.NodeID())
	return m.describeSelf(listed).isReplacedBy(listed)
}

// CheckIdentity returns an error that wraps ErrReplaced if the node must stop.
func (m *Manager) CheckIdentity() error {
	// The stored map may still list this disk's predecessor, so the maps of the peers decide.
	if !m.isReplacedIn(m.current) || (len(m.uncheckedNodes) > 0 && m.isReplacedIn(m.config.Map)) {
		return nil
	}
	listed, _ := m.current.FindNode(m.host.NodeID())
	return fmt.Errorf("%w: node %d has run on it at %s; stop that node and use its peer address, or join as a new node with an empty directory",
		ErrReplaced, listed.ID, listed.PeerAddress)
}

// applyReportedSettings changes listed in a map that is not published yet.
func (m *Map) applyReportedSettings(listed, reported Node) {
	node := mergeSettings(listed, reported)
	node.DiskID, node.HasAssignedID = reported.DiskID, reported.HasAssignedID
	if !node.isReplacedBy(listed) {
		m.updateNode(m.recordAddressChange(listed, node))
	}
}

// recordAddressChange returns node, with the address of listed as a former one if they differ.
func (m *Map) recordAddressChange(listed, node Node) Node {
	if node.PeerAddress != listed.PeerAddress {
		addresses := strings.Fields(listed.FormerAddresses)
		if !slices.Contains(addresses, listed.PeerAddress) {
			addresses = append(addresses, listed.PeerAddress)
		}
		if len(addresses) > maxFormerAddressCount {
			// The first address is the likeliest one in the flags of other nodes.
			addresses = slices.Delete(addresses, 1, 2)
		}
		node.FormerAddresses, node.AddressVersion = strings.Join(addresses, " "), m.Version
	}
	return node
}

// HasPeerAddress reports whether any node, removed or not, is or was listed at address.
func (m *Map) HasPeerAddress(address string) bool {
	return slices.ContainsFunc(m.nodes, func(node Node) bool {
		// A node that this map lacks may have joined at the former address of a single node.
		return node.PeerAddress == address || (len(m.nodes) > 1 && slices.Contains(strings.Fields(node.FormerAddresses), address))
	})
}
