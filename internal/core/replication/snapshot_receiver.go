package replication

import (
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
	// chunks holds the received chunks that are not written yet, by index.
	chunks       map[uint64][]byte
	writtenCount uint64
	receiveTime  time.Duration

	installer *storage.Installer
}

func (h *Host) sendSnapshotAck(p *peer, ack *replicationpb.SnapshotAck) {
	outbox := h.reserveOutbox(p, 0)
	outbox.SnapshotAcks = append(outbox.SnapshotAcks, ack)
}

func (h *Host) receiveSnapshotChunk(p *peer, chunk *replicationpb.SnapshotChunk) {
	t := h.findIncomingSnapshot(p, chunk)
	if t == nil {
		h.sendSnapshotAck(p, &replicationpb.SnapshotAck{TransferId: chunk.TransferId, IsRefused: true})
		return
	}
	t.receiveTime = h.now
	if chunk.ChunkIndex < t.writtenCount {
		h.sendSnapshotAck(p, &replicationpb.SnapshotAck{TransferId: t.id, ChunkCount: t.writtenCount})
	} else if chunk.ChunkIndex < t.writtenCount+snapshotWindow {
		t.chunks[chunk.ChunkIndex] = chunk.Data
	}
}

// findIncomingSnapshot returns the transfer of chunk, which it starts if it can, or nil.
func (h *Host) findIncomingSnapshot(p *peer, chunk *replicationpb.SnapshotChunk) *incomingSnapshot {
	r := h.findReceiver(p, chunk.Group, replicaID(chunk.To), false)
	if r == nil || replicaID(chunk.From).nodeID() != p.nodeID || chunk.Term < r.hardState.GetTerm() {
		return nil
	}
	if r.incoming != nil && r.incoming.id == chunk.TransferId {
		return r.incoming
	}
	known := h.remnants[r.group]
	if chunk.ChunkIndex >= snapshotWindow || h.lanes.barrierCounts[r.group] > 0 || (known != nil && h.now < known.repairTime) {
		return nil
	}
	h.cancelIncomingSnapshot(r)
	if len(h.snapshots.incoming) >= maxIncomingSnapshotCount {
		// Late duplicates start transfers that never continue. They must not hold all slots.
		index := slices.IndexFunc(h.snapshots.incoming, func(t *incomingSnapshot) bool { return h.now-t.receiveTime > 2*h.tuning.PeerTimeout })
		if index < 0 {
			return nil
		}
		h.cancelIncomingSnapshot(h.snapshots.incoming[index].replica)
	}
	r.incoming = &incomingSnapshot{id: chunk.TransferId, replica: r, peer: p, from: chunk.From, term: chunk.Term, chunks: map[uint64][]byte{}}
	h.snapshots.incoming = append(h.snapshots.incoming, r.incoming)
	return r.incoming
}

// detachIncomingSnapshot ends the transfer to r and returns it.
func (h *Host) detachIncomingSnapshot(r *replica) *incomingSnapshot {
	t := r.incoming
	r.incoming = nil
	h.snapshots.incoming = slices.DeleteFunc(h.snapshots.incoming, func(other *incomingSnapshot) bool { return other == t })
	return t
}

func (h *Host) cancelIncomingSnapshot(r *replica) {
	if r.incoming != nil {
		h.lanes.snapshots = append(h.lanes.snapshots, abortInstallOperation{h.detachIncomingSnapshot(r)})
	}
}

func (h *Host) queueChunkWrites(t *incomingSnapshot) {
	var chunks [][]byte
	for index := t.writtenCount; t.chunks[index] != nil; index++ {
		chunks = append(chunks, t.chunks[index])
	}
	if len(chunks) > 0 {
		h.lanes.snapshots = append(h.lanes.snapshots, &writeChunksOperation{transfer: t, group: t.replica.group, chunks: chunks})
	}
}

type writeChunksOperation struct {
	transfer *incomingSnapshot
	group    uint64
	chunks   [][]byte

	// snapshot is set after the last chunk.
	snapshot *raftpb.Snapshot
	err      error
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
	h.sendSnapshotAck(t.peer, &replicationpb.SnapshotAck{
		TransferId: t.id, ChunkCount: t.writtenCount, IsComplete: o.snapshot != nil, IsRefused: o.err != nil,
	})
	if o.err != nil {
		h.logger.Error("cannot stage a snapshot", "group", r.group, "peer", t.peer.nodeID, "error", o.err)
		h.cancelIncomingSnapshot(r)
	} else if o.snapshot != nil {
		h.stepRaft(r, &raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: &t.from, Term: &t.term, Snapshot: o.snapshot})
		h.processReplica(r)
		// If Raft accepted the snapshot, beginSnapshotWrite has detached the transfer.
		h.cancelIncomingSnapshot(r)
	}
}

type abortInstallOperation struct{ transfer *incomingSnapshot }

func (abortInstallOperation) complete(*Host) {}

// beginSnapshotWrite makes write install the staged snapshot that Raft has accepted.
func (h *Host) beginSnapshotWrite(r *replica, snapshot *raftpb.Snapshot, write *writeItem) {
	metadata := snapshot.GetMetadata()
	entry := storage.EntryID{Index: metadata.GetIndex(), Term: metadata.GetTerm()}
	*r.log = raftLog{truncated: entry, last: entry, confState: metadata.GetConfState()}
	h.setMembers(r, makeMembership(entry, metadata.GetConfState()))
	write.update.Install = h.detachIncomingSnapshot(r).installer
	write.update.Metadata = r.encodeRecord()
	if known := h.remnants[r.group]; known != nil && known.damage != nil {
		// The tombstone survives an installation, and may be what is damaged.
		write.update.Tombstone = known.encodeTombstone()
	}
	write.shouldSync, r.isHardStateDirty = true, true
}

func (h *Host) completeSnapshotWrite(r *replica, write *writeItem) {
	h.counters.SnapshotCount++
	r.applied = write.update.Install.Applied
	if known := h.remnants[r.group]; known != nil {
		known.damage = nil
	}
	if r.group == MetadataGroup {
		h.output.MetadataChanges = append(h.output.MetadataChanges, MetadataChange{IsReset: true, Values: write.values})
	}
}
