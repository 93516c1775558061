package replication

import (
	"slices"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
)

// Clusters that are created with the same settings have the same cluster ID, and different entries at
// the same indexes and terms. Their disks tell them apart: within one cluster, a node has at most one
// original disk, and a cluster that is older than disk IDs has none.

// maxFounderDiskCount bounds the header of an envelope.
const maxFounderDiskCount = 5

type originalDisk struct {
	NodeID uint64 `json:"node_id,omitempty"`
	DiskID uint64 `json:"disk_id,omitempty"`
}

// FounderDisk is what a node knows of the disks on which its cluster was created. Every envelope
// carries it, so the nodes of a cluster converge on one value. The zero value contradicts no other.
type FounderDisk struct {
	// OriginalDisks holds those of the lowest nodes in ascending order, and then zeros. One would
	// not suffice, because a cluster may have lost it under a version without this record.
	OriginalDisks [maxFounderDiskCount]originalDisk `json:"original_disks,omitzero"`
	// IsUpgraded: the cluster is older than disk IDs. The ID of an upgraded disk identifies
	// no cluster, because each copy from before the upgrade draws another.
	IsUpgraded bool `json:"is_upgraded,omitempty"`
}

// Contradicts reports whether f and other are from different clusters.
func (f FounderDisk) Contradicts(other FounderDisk) bool {
	disks, otherDisks := f.OriginalDisks[:f.countDisks()], other.OriginalDisks[:other.countDisks()]
	for _, disk := range disks {
		for _, otherDisk := range otherDisks {
			if disk.NodeID == otherDisk.NodeID && disk.DiskID != otherDisk.DiskID {
				return true
			}
		}
	}
	return (f.IsUpgraded && len(otherDisks) > 0) || (other.IsUpgraded && len(disks) > 0)
}

func (f FounderDisk) countDisks() int {
	if index := slices.Index(f.OriginalDisks[:], originalDisk{}); index >= 0 {
		return index
	}
	return maxFounderDiskCount
}

// GetFounder returns what this node's envelopes carry.
func (h *Host) GetFounder() FounderDisk { return h.origin.stored.getFounder(h.nodeID) }

func (f FounderDisk) fillHeader(envelope *replicationpb.Envelope) {
	diskCount := f.countDisks()
	envelope.IsClusterUpgraded = f.IsUpgraded
	envelope.OriginalNodeIds, envelope.OriginalDiskIds = make([]uint64, diskCount), make([]uint64, diskCount)
	for index, disk := range f.OriginalDisks[:diskCount] {
		envelope.OriginalNodeIds[index], envelope.OriginalDiskIds[index] = disk.NodeID, disk.DiskID
	}
}

func decodeFounder(envelope *replicationpb.Envelope) FounderDisk {
	founder := FounderDisk{IsUpgraded: envelope.IsClusterUpgraded}
	for index := range min(len(envelope.OriginalNodeIds), len(envelope.OriginalDiskIds)) {
		founder = founder.addDisk(originalDisk{envelope.OriginalNodeIds[index], envelope.OriginalDiskIds[index]})
	}
	return founder
}

// addDisk returns f unchanged if it has a disk of that node, or maxFounderDiskCount of lower nodes.
func (f FounderDisk) addDisk(disk originalDisk) FounderDisk {
	disks := f.OriginalDisks[:]
	index := slices.IndexFunc(disks, func(known originalDisk) bool { return known.NodeID == 0 || known.NodeID >= disk.NodeID })
	if disk.NodeID != 0 && index >= 0 && disks[index].NodeID != disk.NodeID {
		copy(disks[index+1:], disks[index:])
		disks[index] = disk
	}
	return f
}

func (f FounderDisk) merge(other FounderDisk) FounderDisk {
	f.IsUpgraded = f.IsUpgraded || other.IsUpgraded
	for _, disk := range other.OriginalDisks[:other.countDisks()] {
		f = f.addDisk(disk)
	}
	return f
}

// getFounder includes the node's own disk, so it also covers a record from before Founder was stored.
func (record *nodeRecord) getFounder(nodeID uint64) FounderDisk {
	switch record.Origin {
	case originOriginal:
		return record.Founder.addDisk(originalDisk{nodeID, record.DiskID})
	case originUpgraded:
		return record.Founder.merge(FounderDisk{IsUpgraded: true})
	default:
		return record.Founder
	}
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
