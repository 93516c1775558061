package rpc

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/wistera/lineal/internal/core/backend"
)

// ListRemoteReplicas returns the other replicas of a partition in random order, but
// those that are degraded or have failed a call recently last. It omits the silent ones: after a failover,
// the events that only the old leader had applied soon appear on the others.
func (c *Calls) ListRemoteReplicas(partition uint64) []uint64 {
	var healthy, suspect []uint64
	verdict := c.env.Health.GetVerdict()
	for _, nodeID := range c.env.Placement.Load().Replicas(partition) {
		switch {
		case nodeID == c.env.NodeID || slices.Contains(verdict.SilentPeers, nodeID):
		case c.IsSuspect(nodeID) || slices.Contains(verdict.DegradedPeers, nodeID):
			suspect = append(suspect, nodeID)
		default:
			healthy = slices.Insert(healthy, rand.IntN(len(healthy)+1), nodeID)
		}
	}
	return append(healthy, suspect...)
}

// ListReplicas returns this node first, and the replicas that have failed a call recently last.
func (c *Calls) ListReplicas(storeID string) []uint64 {
	current := c.env.Placement.Load()
	partition := current.FindPartition(storeID)
	nodeIDs := c.ListRemoteReplicas(partition)
	if self := c.env.NodeID; slices.Contains(current.Replicas(partition), self) {
		return slices.Insert(nodeIDs, 0, self)
	}
	return nodeIDs
}

// CallFirstReplica returns the result of the first replica of a store that succeeds.
func CallFirstReplica[A, R any](ctx context.Context, c *Calls, storeID string, run Procedure[A, R], argument A) (none R, failures error) {
	for _, nodeID := range c.ListReplicas(storeID) {
		result, err := run(ctx, nodeID, argument)
		if err == nil {
			return result, nil
		}
		failures = errors.Join(failures, err)
	}
	return none, DescribeReplicaFailures(storeID, failures)
}

func DescribeReplicaFailures(storeID string, failures error) error {
	return fmt.Errorf("no replica of store %q has answered (%w): %w", storeID, failures, backend.ErrUnavailable)
}
