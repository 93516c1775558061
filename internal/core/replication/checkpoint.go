package replication

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

// checkpointEntryType marks the entries at which every replica computes the digest
// of its stores' prefix hashes. Membership changes use EntryConfChangeV2, so this
// type is free, and storage ignores it.
const checkpointEntryType = raftpb.EntryConfChange

// checkpoint collects the digests of the latest checkpoint entry, by node.
type checkpoint struct {
	index  uint64
	hashes map[uint64]uint64
}

func (h *Host) proposeCheckpoint(r *replica) {
	l := r.leader
	l.checkpointTime = h.now + h.tuning.CheckpointInterval
	if !l.isReady || len(l.followers) == 0 || r.group == MetadataGroup || r.checkpoint.index == r.log.last.Index {
		return
	}
	if r.raft.ProposeConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum()}) == nil {
		h.markDirty(r)
	}
}

func (h *Host) publishDigest(r *replica, index, hash uint64) {
	digest := &replicationpb.Digest{Group: r.group, Index: index, Hash: hash}
	for _, nodeID := range listNodes(r.members.listReplicas()) {
		if p := h.peers.get(nodeID); p != nil && p.isLive {
			outbox := h.reserveOutbox(p, 0)
			outbox.Digests = append(outbox.Digests, digest)
		}
	}
	h.recordDigest(r, h.nodeID, digest)
}

func (h *Host) receiveDigest(p *peer, digest *replicationpb.Digest) {
	if r := h.replicas.get(digest.Group); r != nil {
		h.recordDigest(r, p.nodeID, digest)
	}
}

// recordDigest discards r if a majority of the voters agrees on another digest than its own.
func (h *Host) recordDigest(r *replica, nodeID uint64, digest *replicationpb.Digest) {
	if digest.Index < r.checkpoint.index {
		return
	}
	if digest.Index > r.checkpoint.index {
		r.checkpoint = checkpoint{index: digest.Index, hashes: map[uint64]uint64{}}
	}
	hashes := r.checkpoint.hashes
	hashes[nodeID] = digest.Hash
	ownHash, isComputed := hashes[h.nodeID]
	if !isComputed {
		return
	}
	counts := map[uint64]int{}
	for _, voter := range listNodes(r.members.voters) {
		hash, isKnown := hashes[voter]
		if !isKnown || hash == ownHash {
			continue
		}
		if counts[hash]++; counts[hash] > len(r.members.voters)/2 {
			record := &replicationpb.ReplicaRecord{Version: formatVersion, ReplicaId: uint64(r.id), IsDiverged: true}
			h.queueWrite(writeItem{replica: r, shouldSync: true, update: storage.RaftUpdate{Group: r.group, Metadata: mustMarshal(record)}})
			h.discardReplica(r, fmt.Errorf("compare group %d at index %d: %w", r.group, digest.Index, errDiverged))
			return
		}
	}
	if len(counts) > 0 {
		h.counters.DigestMismatchCount++
		h.logger.Error("replicas have different prefix hashes", "group", r.group, "index", digest.Index, "hashes_by_node", fmt.Sprint(hashes))
	}
}
