package replication

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

// incomingSnapshot is staged on disk chunk by chunk. Raft sees it once it is complete.
type incomingSnapshot struct {
	id      uint64
	replica *replica
	peer    *peer
	from    uint64
	term    uint64
	// isCopy: the sender is no leader.
	isCopy bool
	// chunks holds the received chunks that are not written yet, by index.
	chunks       map[uint64][]byte
	writtenCount uint64
	receiveTime  time.Duration
	// inventory is repeated with each acknowledgement of only the first chunk.
	inventory []byte

	installer *storage.Installer
}

// snapshotReceiver holds the snapshots that a node receives.
type snapshotReceiver struct {
	host     *Host
	incoming []*incomingSnapshot
}

func (s *snapshotReceiver) runTimers() {
	for _, t := range slices.Clone(s.incoming) {
		if s.host.peers.isLongSilent(t.peer) || s.host.now-t.receiveTime > snapshotTimeoutCount*s.host.tuning.PeerTimeout {
			s.cancel(t.replica)
		}
	}
}

// queueOperations fills the idle snapshot worker.
func (s *snapshotReceiver) queueOperations() {
	for _, t := range s.incoming {
		s.queueChunkWrites(t)
	}
}

func (t *peerTable) sendSnapshotAck(p *peer, ack *replicationpb.SnapshotAck) {
	outbox := t.reserveOutbox(p, len(ack.Inventory))
	outbox.SnapshotAcks = append(outbox.SnapshotAcks, ack)
}

func (s *snapshotReceiver) receiveChunk(p *peer, chunk *replicationpb.SnapshotChunk) {
	t := s.findTransfer(p, chunk)
	if t == nil {
		s.host.peers.sendSnapshotAck(p, &replicationpb.SnapshotAck{TransferId: chunk.TransferId, IsRefused: true})
		return
	}
	t.receiveTime = s.host.now
	if chunk.ChunkIndex < t.writtenCount {
		s.host.peers.sendSnapshotAck(p, &replicationpb.SnapshotAck{TransferId: t.id, ChunkCount: t.writtenCount, Inventory: t.inventory})
	} else if chunk.ChunkIndex < t.writtenCount+snapshotWindow {
		t.chunks[chunk.ChunkIndex] = chunk.Data
	}
}

// findTransfer returns the transfer of chunk, which it starts if it can, or nil.
func (s *snapshotReceiver) findTransfer(p *peer, chunk *replicationpb.SnapshotChunk) *incomingSnapshot {
	r := s.host.findReceiver(p, chunk.Group, replicaID(chunk.To), false)
	if r == nil || replicaID(chunk.From).nodeID() != p.nodeID || chunk.Term < r.hardState.GetTerm() || (chunk.IsCopy && r.leaderID != 0) {
		return nil
	}
	if r.incoming != nil && r.incoming.id == chunk.TransferId {
		return r.incoming
	}
	known := s.host.remnants[r.group]
	if chunk.ChunkIndex > 0 || s.host.taskQueues.barrierCounts[r.group] > 0 || (known != nil && s.host.now < known.repairTime) {
		return nil
	}
	s.cancel(r)
	if len(s.incoming) >= maxIncomingSnapshotCount {
		// Late duplicates start transfers that never continue. They must not hold all slots.
		index := slices.IndexFunc(s.incoming, func(t *incomingSnapshot) bool { return s.host.now-t.receiveTime > 2*s.host.tuning.PeerTimeout })
		if index < 0 {
			return nil
		}
		s.cancel(s.incoming[index].replica)
	}
	r.incoming = &incomingSnapshot{id: chunk.TransferId, replica: r, peer: p, from: chunk.From, term: chunk.Term, isCopy: chunk.IsCopy, chunks: map[uint64][]byte{}}
	s.incoming = append(s.incoming, r.incoming)
	return r.incoming
}

// detach ends the transfer to r and returns it.
func (s *snapshotReceiver) detach(r *replica) *incomingSnapshot {
	t := r.incoming
	r.incoming = nil
	s.incoming = slices.DeleteFunc(s.incoming, func(other *incomingSnapshot) bool { return other == t })
	return t
}

func (s *snapshotReceiver) cancel(r *replica) {
	if r.incoming != nil {
		s.host.taskQueues.snapshots = append(s.host.taskQueues.snapshots, abortInstallOperation{s.detach(r)})
	}
}

func (s *snapshotReceiver) queueChunkWrites(t *incomingSnapshot) {
	var chunks [][]byte
	for index := t.writtenCount; t.chunks[index] != nil; index++ {
		chunks = append(chunks, t.chunks[index])
	}
	if len(chunks) > 0 {
		known := s.host.remnants[t.replica.group]
		s.host.taskQueues.snapshots = append(s.host.taskQueues.snapshots, &writeChunksOperation{
			transfer: t, group: t.replica.group, chunks: chunks, needsInventory: t.writtenCount == 0 && (known == nil || known.damage == nil),
			committed: t.replica.applied,
		})
	}
}

type writeChunksOperation struct {
	transfer       *incomingSnapshot
	group          uint64
	chunks         [][]byte
	needsInventory bool
	// committed is the replica's applied entry. It is zero if the data on the disk is damaged.
	committed storage.EntryID

	inventory []byte
	// snapshot is set after the last chunk, and discontinuedStoreID if it lacks a local event.
	snapshot            *raftpb.Snapshot
	discontinuedStoreID string
	err                 error
}

func (o *writeChunksOperation) complete(h *Host) {
	t, r := o.transfer, o.transfer.replica
	if r.incoming != t {
		return
	}
	for range o.chunks {
		delete(t.chunks, t.writtenCount)
		t.writtenCount++
	}
	t.inventory = o.inventory
	h.peers.sendSnapshotAck(t.peer, &replicationpb.SnapshotAck{
		TransferId: t.id, ChunkCount: t.writtenCount, Inventory: t.inventory, IsComplete: o.snapshot != nil, IsRefused: o.err != nil,
	})
	if o.err != nil {
		h.logger.Error("cannot stage a snapshot", "group", r.group, "peer", t.peer.nodeID, "error", o.err)
		h.snapshotReceiver.cancel(r)
	} else if o.discontinuedStoreID != "" {
		r.stopDiverged(fmt.Errorf("the snapshot of node %d lacks events of store %q in group %d: %w", t.peer.nodeID, o.discontinuedStoreID, r.group, errDiverged))
	} else if o.snapshot != nil && !r.stopIfContradicted(t.installer.Applied) {
		if r.raft.offerSnapshot(t.from, t.term, o.snapshot); t.isCopy {
			r.raft.forgetLeader()
			r.logCopy.isRequestDue = true
		}
		r.process()
		// If Raft accepted the snapshot, beginSnapshotWrite has detached the transfer.
		h.snapshotReceiver.cancel(r)
	}
}

type abortInstallOperation struct{ transfer *incomingSnapshot }

func (abortInstallOperation) complete(*Host) {}

// beginSnapshotWrite makes write install the staged snapshot that Raft has accepted.
func (r *replica) beginSnapshotWrite(snapshot *raftpb.Snapshot, write *writeItem) {
	metadata := snapshot.GetMetadata()
	entry := storage.EntryID{Index: metadata.GetIndex(), Term: metadata.GetTerm()}
	*r.log = raftLog{truncated: entry, last: entry, confState: metadata.GetConfState()}
	r.setMembers(makeMembership(entry, metadata.GetConfState()))
	write.update.Install = r.host.snapshotReceiver.detach(r).installer
	if r.recovery.isLearnerConfirmed {
		r.dataState = dataComplete
	}
	write.update.Metadata = r.encodeRecord()
	if known := r.host.remnants[r.group]; known != nil && known.damage != nil {
		// The tombstone survives an installation, and may be what is damaged.
		write.update.Tombstone = known.encodeTombstone()
	}
	write.shouldSync, r.isHardStateDirty = true, true
}

func (r *replica) completeSnapshotWrite(write *writeItem) {
	r.host.counters.SnapshotCount++
	if write.update.Install.IsIncremental() {
		r.host.counters.IncrementalSnapshotCount++
	}
	r.applied = write.update.Install.Applied
	if known := r.host.remnants[r.group]; known != nil {
		known.damage = nil
	}
	if r.group == MetadataGroup {
		r.host.output.MetadataChanges = append(r.host.output.MetadataChanges, MetadataChange{IsReset: true, Values: write.values})
	}
}
