package replication

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
)

// checkpointEntryType marks the entries at which every replica computes the digest
// of its stores' prefix hashes. Membership changes use EntryConfChangeV2, so this
// type is free, and storage ignores it.
const checkpointEntryType = raftpb.EntryConfChange

// checkpoint collects the digests of the latest checkpoint entry, by node.
type checkpoint struct {
	replica *replica
	index   uint64
	hashes  map[uint64]uint64
}

func (c *checkpoint) propose() {
	r := c.replica
	l := r.leader
	l.checkpointTime = r.host.now + r.host.tuning.CheckpointInterval
	if !l.isReady || len(l.followers) == 0 || r.group == MetadataGroup || c.index == r.log.last.Index {
		return
	}
	if r.raft.ProposeConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum()}) == nil {
		r.markDirty()
	}
}

// request has the digests compared at once. A commit that does not start at its store's head may be from another history.
func (c *checkpoint) request() {
	r := c.replica
	if r.leader != nil {
		r.leader.checkpointTime = r.host.scheduleScan(r.host.now)
	} else if r.leaderPeer != nil {
		outbox := r.host.peers.reserveOutbox(r.leaderPeer, 0)
		outbox.Digests = append(outbox.Digests, &replicationpb.Digest{Group: r.group})
	}
}

func (c *checkpoint) publishDigest(index, hash uint64) {
	r := c.replica
	digest := &replicationpb.Digest{Group: r.group, Index: index, Hash: hash}
	for _, nodeID := range listNodes(r.members.listReplicas()) {
		if p := r.host.peers.get(nodeID); p != nil && p.isLive {
			outbox := r.host.peers.reserveOutbox(p, 0)
			outbox.Digests = append(outbox.Digests, digest)
		}
	}
	c.recordDigest(r.host.nodeID, digest)
}

func (h *Host) receiveDigest(p *peer, digest *replicationpb.Digest) {
	switch r := h.replicas.get(digest.Group); {
	case r == nil:
	case digest.Index > 0:
		r.checkpoint.recordDigest(p.nodeID, digest)
	case r.leader != nil:
		r.checkpoint.request()
	}
}

// recordDigest stops the replica if a majority of the voters agrees on another digest than its own.
func (c *checkpoint) recordDigest(nodeID uint64, digest *replicationpb.Digest) {
	r := c.replica
	if digest.Index < c.index {
		return
	}
	if digest.Index > c.index {
		c.index, c.hashes = digest.Index, map[uint64]uint64{}
	}
	hashes := c.hashes
	hashes[nodeID] = digest.Hash
	ownHash, isComputed := hashes[r.host.nodeID]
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
			r.stopDiverged(fmt.Errorf("a majority has other prefix hashes at index %d of group %d: %w", digest.Index, r.group, errDiverged))
			return
		}
	}
	if len(counts) > 0 {
		r.host.counters.DigestMismatchCount++
		r.host.logger.Error("replicas have different prefix hashes", "group", r.group, "index", digest.Index, "hashes_by_node", fmt.Sprint(hashes))
	}
}
