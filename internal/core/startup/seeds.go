package startup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
)

// ErrForeignDirectory means that the data directory is not from the cluster that the node was told to join.
var ErrForeignDirectory = errors.New("the data directory belongs to another cluster")

// Identity answers a Request of KindIdentify.
type Identity struct {
	// ClusterID, NodeID, Incarnation and Founder are zero while the node waits to join.
	ClusterID   string                  `json:"cluster_id,omitempty"`
	NodeID      uint64                  `json:"node_id,omitempty"`
	Incarnation uint64                  `json:"incarnation,omitempty"`
	Founder     replication.FounderDisk `json:"founder,omitzero"`
	// HasAssignedID: the node runs without a configured ID, or has placement.Node.HasReassignedID.
	HasAssignedID bool `json:"has_assigned_id,omitempty"`
	// HasSeed: the node's map lists one of Request.SeedAddresses.
	HasSeed bool `json:"has_seed,omitempty"`
	// SenderID is the ID of Request.Node in the node's map, or 0 if that lacks it or has removed it.
	SenderID uint64 `json:"sender_id,omitempty"`
	// UnlistedAddress is set if node SenderID has last advertised another address than the map's.
	UnlistedAddress string `json:"unlisted_address,omitempty"`
	// SenderAddress is the peer address that the node's map lists for the ID of Request.Node.
	SenderAddress string `json:"sender_address,omitempty"`
	// IsNew: the node waits to join, and has no sign of an earlier membership.
	IsNew bool `json:"is_new,omitempty"`
	// FormerClusterID is the cluster of that earlier membership, while the node waits to join.
	FormerClusterID string `json:"former_cluster_id,omitempty"`
	// MapVersion is the version of the node's placement, for Request.BaseVersion.
	MapVersion uint64 `json:"map_version,omitempty"`
}

// IsNewSeed reports whether seed waits to join, and has no sign of an earlier membership in a cluster with clusterName.
func IsNewSeed(seed Identity, clusterName string) bool {
	return seed.IsNew || (seed.FormerClusterID != "" && !MatchesClusterName(seed.FormerClusterID, clusterName))
}

// ListUnknownSeeds returns the seeds that current does not list. The others show that it is their cluster's map.
func ListUnknownSeeds(current *placement.Map, seedAddresses []string, ownAddress string) []string {
	return slices.DeleteFunc(slices.Clone(seedAddresses), func(address string) bool { return address == ownAddress || current.HasPeerAddress(address) })
}

// SharesCluster reports whether nothing shows own and other to be in different clusters.
func (own Identity) SharesCluster(other Identity) bool {
	return own.ClusterID == other.ClusterID && !own.Founder.Contradicts(other.Founder)
}

// CheckSeed compares the answer of the seed at address with own, whose Incarnation and Founder are zero before the engine runs.
func (own Identity) CheckSeed(address string, seed Identity) error {
	switch {
	case seed.ClusterID == "":
	case seed.ClusterID != own.ClusterID:
		return fmt.Errorf("%w: it is from cluster %s, and the node at %s is in cluster %s", ErrForeignDirectory, own.ClusterID, address, seed.ClusterID)
	case own.Founder.Contradicts(seed.Founder):
		return fmt.Errorf("%w: the node at %s is in one that was created with the same settings", ErrForeignDirectory, address)
	case seed.NodeID == own.NodeID && seed.Incarnation != own.Incarnation:
		return fmt.Errorf("%w, or is a copy: it is that of node %d, which runs at %s", ErrForeignDirectory, own.NodeID, address)
	}
	return nil
}
