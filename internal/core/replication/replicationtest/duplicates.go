package replicationtest

import (
	"maps"
	"slices"
)

// ReplaceMachine gives the address of a node to a new, stopped machine with an empty disk, and returns that.
// The former machine keeps running without contact.
func (c *Cluster) ReplaceMachine(nodeID uint64) *Node {
	replacement := c.createNode(nodeID)
	c.RouteAllTo(replacement)
	return replacement
}

// RouteAllTo makes machine the one in Nodes, and the only one with its ID that the other nodes reach.
func (c *Cluster) RouteAllTo(machine *Node) {
	c.duplicates = slices.DeleteFunc(append(c.duplicates, c.GetNode(machine.ID)), func(n *Node) bool { return n == machine })
	c.Nodes[machine.ID-1] = machine
	maps.DeleteFunc(c.routes, func(_ [2]uint64, n *Node) bool { return n.ID == machine.ID })
}

// RouteTo makes machine the only one with its ID that the nodes peerIDs reach.
func (c *Cluster) RouteTo(machine *Node, peerIDs ...uint64) {
	for _, peerID := range peerIDs {
		c.routes[[2]uint64{peerID, machine.ID}] = machine
	}
}

func (c *Cluster) findMachine(from, to uint64) *Node {
	if machine := c.routes[[2]uint64{from, to}]; machine != nil {
		return machine
	}
	return c.GetNode(to)
}
