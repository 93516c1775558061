package replication

import "github.com/wistera/lineal/internal/core/replication/replicationpb"

// Clusters that are created with the same settings have the same cluster ID, and different entries at
// the same indexes and terms. Their disks tell them apart: within one cluster, a node has at most one original disk.

// FounderDisk is the original disk of the lowest node that is known to have had one. Every envelope
// carries it, so the nodes of a cluster converge on one value. It is zero if the cluster is older than disk IDs.
type FounderDisk struct {
	NodeID uint64 `json:"node_id"`
	DiskID uint64 `json:"disk_id"`
}

// Contradicts reports whether f and other are from different clusters.
func (f FounderDisk) Contradicts(other FounderDisk) bool {
	return f.NodeID != 0 && f.NodeID == other.NodeID && f.DiskID != other.DiskID
}

// GetFounder returns what this node's envelopes carry.
func (h *Host) GetFounder() FounderDisk { return h.origin.stored.getFounder(h.nodeID) }

func decodeFounder(envelope *replicationpb.Envelope) FounderDisk {
	return FounderDisk{envelope.FounderNodeId, envelope.FounderDiskId}
}

func (f FounderDisk) merge(other FounderDisk) FounderDisk {
	if other.NodeID != 0 && (f.NodeID == 0 || other.NodeID < f.NodeID) {
		return other
	}
	return f
}

// getFounder includes the node's own disk, so it also covers a record from before Founder was stored.
func (record *nodeRecord) getFounder(nodeID uint64) FounderDisk {
	if record.Origin == originOriginal {
		return record.Founder.merge(FounderDisk{nodeID, record.DiskID})
	}
	return record.Founder
}

func (o *diskOrigin) rememberFounder(envelope *replicationpb.Envelope) {
	if merged := o.next.Founder.merge(decodeFounder(envelope)); merged != o.next.Founder {
		o.next.Founder, o.isChanged = merged, true
	}
}

// isForeign reports whether envelope proves that its sender's disk is from another cluster.
func (o *diskOrigin) isForeign(from uint64, envelope *replicationpb.Envelope) bool {
	if o.next.getFounder(o.host.nodeID).Contradicts(decodeFounder(envelope)) {
		return true
	}
	// One of the two may have been wiped while their cluster was created, so each must know the other with another disk.
	knownID := o.next.PeerDiskIDs[from]
	return o.next.Origin == originOriginal && envelope.DiskOrigin == originOriginal &&
		knownID > unknownDiskID && knownID != envelope.DiskId && envelope.ReceiverDiskId > unknownDiskID && envelope.ReceiverDiskId != o.next.DiskID
}

// updateForeignState follows the latest header from p.
func (o *diskOrigin) updateForeignState(p *peer, envelope *replicationpb.Envelope) {
	if envelope.Sequence == 0 {
		return
	}
	wasForeign := p.isForeign
	if p.isForeign = o.isForeign(p.nodeID, envelope); !p.isForeign {
		return
	}
	// The pings let the peer notice it too.
	o.host.peers.watchPeer(p.nodeID)
	if !wasForeign {
		o.host.logger.Error("refused a peer: its data directory and this node's are from different clusters that were created with the same settings; "+
			"start the node that has the wrong directory on the right one, or on an empty one", "peer", p.nodeID)
	}
}

// IsForeign reports whether nodeID runs on a disk of another cluster. None of its messages may be handled.
func (h *Host) IsForeign(nodeID uint64) bool {
	p := h.peers.get(nodeID)
	return p != nil && p.isForeign
}
