package node

import (
	"context"
	"maps"
)

// RemoveProcedure makes n answer peers like a release without the procedure name.
// No peer may call a procedure of n concurrently.
func (n *Node) RemoveProcedure(name string) (wasRegistered bool) {
	procedures := maps.Clone(n.calls.procedures)
	_, wasRegistered = procedures[name]
	delete(procedures, name)
	n.calls.procedures = procedures
	return wasRegistered
}

// StubProcedure makes n answer its peers' calls of the procedure name with result.
// No peer may call a procedure of n concurrently.
func (n *Node) StubProcedure(name, result string) {
	procedures := maps.Clone(n.calls.procedures)
	procedures[name] = func(context.Context, []byte) ([]byte, error) { return []byte(result), nil }
	n.calls.procedures = procedures
}

// ListReplicas returns the IDs of the nodes to which the placement assigns storeID.
func (n *Node) ListReplicas(storeID string) []uint64 {
	current := n.placement.Load()
	return current.Replicas(current.FindPartition(storeID))
}
