package node

import "maps"

// RemoveProcedure makes n answer peers like a release without the procedure name.
// No peer may call a procedure of n concurrently.
func (n *Node) RemoveProcedure(name string) (wasRegistered bool) {
	procedures := maps.Clone(n.calls.procedures)
	_, wasRegistered = procedures[name]
	delete(procedures, name)
	n.calls.procedures = procedures
	return wasRegistered
}

// ListReplicas returns the IDs of the nodes to which the placement assigns storeID.
func (n *Node) ListReplicas(storeID string) []uint64 {
	current := n.placement.Load()
	return current.Replicas(current.FindPartition(storeID))
}
