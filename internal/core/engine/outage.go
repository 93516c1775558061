package engine

import (
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/replication"
)

// DescribeReplicas returns the Host's status, with the replicas that the placement expects and the node lacks.
func (e *Engine) DescribeReplicas() replication.Status {
	status := e.Host.Status()
	isListed := make(map[uint64]bool, len(status.Groups))
	for _, replica := range status.Groups {
		isListed[replica.Group] = true
	}
	for _, group := range e.Placement().ListGroupIDs() {
		switch {
		case isListed[group]:
		case e.Placement().IsSettledOn(group, e.config.NodeID):
			status.Groups = append(status.Groups, replication.GroupStatus{Group: group, State: replication.StateMissing, HasLostData: true})
		case e.Placement().IsMovingTo(group, e.config.NodeID):
			// The node may have become a voter, and then lost its disk.
			status.Groups = append(status.Groups, replication.GroupStatus{Group: group, State: replication.StateCatchingUp})
		}
	}
	return status
}

// FindHighestTerm returns the highest term of any group that this node has seen. A reset must start above it.
func (e *Engine) FindHighestTerm() uint64 {
	return max(e.Host.FindHighestTerm(), e.Relay.FindHighestTerm(), e.Placement().GetEpochStart(replication.MetadataGroup),
		replication.GetEpochStart(e.config.MinMapVersion))
}

// fenceEarlierEpochs passes the resets in the map on to the Relay.
func (e *Engine) fenceEarlierEpochs(now time.Time) {
	current := e.Placement()
	for partition := range uint64(current.PartitionCount()) {
		e.Relay.SetEpochStart(now, partition, current.GetEpochStart(partition))
	}
}

// reportDataLoss answers a node that searches for the leader of partition.
func (e *Engine) reportDataLoss(to, partition uint64) {
	if partition >= uint64(e.Placement().PartitionCount()) || !e.Placement().IsSettledOn(partition, e.config.NodeID) {
		return
	}
	if outage := e.Host.DescribeOutage(partition); len(outage.LostNodes)+len(outage.AwaitedNodes) > 0 {
		envelope := e.outbox.getEnvelope(to, isAlwaysUsable)
		envelope.DataLosses = append(envelope.DataLosses, &peerwire.DataLoss{Partition: partition, NodeIds: outage.LostNodes, AwaitedNodeIds: outage.AwaitedNodes})
	}
}

func (e *Engine) recordDataLoss(loss *peerwire.DataLoss) {
	if partition := loss.GetPartition(); partition < uint64(e.Placement().PartitionCount()) {
		lostNodes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(e.losses[partition].LostNodes, loss.GetNodeIds()))))
		e.losses[partition] = replication.Outage{LostNodes: lostNodes, AwaitedNodes: loss.GetAwaitedNodeIds()}
	}
}

func (c collaborator) DescribeOutage(partition uint64) string {
	outage := c.losses[partition]
	if replication.CanCommitAlone(len(outage.LostNodes), len(c.Placement().Replicas(partition))) {
		return fmt.Sprintf("partition %d has stopped because the nodes %v have lost their data; see lineal status before you run lineal admin accept-data-loss", partition, outage.LostNodes)
	}
	if len(outage.AwaitedNodes) > 0 {
		return fmt.Sprintf("partition %d waits for the nodes %v, because its running replicas cannot tell whether they hold every acknowledged event; "+
			"start those nodes, or see in lineal status whether lineal admin assert-disk-current ends the wait", partition, outage.AwaitedNodes)
	}
	return "no leader is reachable"
}
