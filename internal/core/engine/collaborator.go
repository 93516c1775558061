package engine

import (
	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/peerwire"
)

// collaborator implements leader.Cluster and relay.Cluster, whose methods are not
// part of the Engine's interface.
type collaborator struct{ *Engine }

func (c collaborator) Propose(partition, term uint64, command []byte) bool {
	return c.Host.Leadership(partition).Term == term && c.Host.Propose(partition, command) == nil
}

func (c collaborator) StartRead(partition, readID uint64) {
	_ = c.Host.ReadIndex(partition, readID) // It fails only if the term has ended, which Flush reports.
}

func (c collaborator) IsCongested(partition uint64) bool { return c.Host.IsCongested(partition) }

func (c collaborator) Resign(partition, term uint64, err error) { c.Host.Resign(partition, term, err) }

func (c collaborator) ReportDamage(partition uint64, err error) (isDiscarded bool) {
	c.Host.ReportDamage(partition, err)
	return !c.Host.Leadership(partition).IsReady
}

func (c collaborator) FindLeader(partition uint64) *peerwire.Location { return c.findLeader(partition) }

func (c collaborator) SendToRelay(nodeID uint64, batch *peerwire.LeaderBatch) {
	c.outbox.getEnvelope(nodeID, func(open *peerwire.Envelope) bool { return open.LeaderBatch == nil }).LeaderBatch = batch
}

func (c collaborator) ReadStore(read *leader.StoreRead) {
	c.output.Reads = append(c.output.Reads, read)
}

func (c collaborator) FindPartition(storeID string) uint64 {
	return c.Placement().FindPartition(storeID)
}

func (c collaborator) Locate(partition uint64) {
	for _, nodeID := range c.Placement().Replicas(partition) {
		envelope := c.outbox.getEnvelope(nodeID, isAlwaysUsable)
		envelope.LocatedPartitions = append(envelope.LocatedPartitions, partition)
	}
}

func (c collaborator) SendToLeader(nodeID uint64, batch *peerwire.RelayBatch) {
	c.outbox.getEnvelope(nodeID, func(open *peerwire.Envelope) bool { return open.RelayBatch == nil }).RelayBatch = batch
}
