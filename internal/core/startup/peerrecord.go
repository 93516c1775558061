package startup

import (
	"slices"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/storage"
)

// maxRecordedPeerCount bounds the time that a start spends on addresses of nodes that have left.
const maxRecordedPeerCount = 32

// PeerRecord is the content of the peer file. It outlives the data directory, and so tells
// a node whose directory is empty, old or foreign which node it was, and where its cluster is.
type PeerRecord struct {
	ClusterID string `json:"cluster_id"`
	NodeID    uint64 `json:"node_id"`
	// Peers holds the addresses of the other nodes, newest first.
	Peers []string `json:"peers"`
	// MapVersion is that of the map with which the other fields last changed, or 0 after assert-disk-current on an older disk.
	MapVersion uint64 `json:"map_version"`
}

func (r *PeerRecord) matches(identity storage.Identity) bool {
	return r.ClusterID == identity.ClusterID && r.NodeID == identity.NodeID
}

func (r *PeerRecord) getPeers() []string {
	if r == nil {
		return nil
	}
	return r.Peers
}

// UpdatePeerRecord returns the record to write after previous, which may be nil, or nil if there
// is none. The database must hold current already. A node that has always been alone has no record.
func UpdatePeerRecord(previous *PeerRecord, current *placement.Map, nodeID uint64) *PeerRecord {
	record := &PeerRecord{ClusterID: current.ClusterID, NodeID: nodeID, MapVersion: current.Version}
	for _, member := range slices.Backward(current.Nodes()) {
		if member.ID != nodeID && len(record.Peers) < maxRecordedPeerCount {
			record.Peers = append(record.Peers, member.PeerAddress)
		}
	}
	if previous != nil && previous.MapVersion > current.Version {
		return nil
	}
	if slices.Equal(previous.getPeers(), record.Peers) && (previous == nil || previous.MapVersion != 0) {
		return nil
	}
	return record
}
