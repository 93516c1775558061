package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/wistera/lineal/internal/base/atomicfile"
	"github.com/wistera/lineal/internal/core/placement"
)

const (
	// PeerFileExtension follows the data directory's path in the default of Config.PeerFile.
	PeerFileExtension = ".peers"

	peerFileVersion = 1
	// maxRecordedPeerCount bounds the time that a start spends on addresses of nodes that have left.
	maxRecordedPeerCount = 32
)

// peerRecord is the content of Config.PeerFile. It outlives the data directory, and so tells a node
// whose directory is empty or old that its cluster has nodes that its settings do not name.
type peerRecord struct {
	Version     int    `json:"version"`
	ClusterID   string `json:"cluster_id"`
	NodeID      uint64 `json:"node_id"`
	PeerAddress string `json:"peer_address"`
	// ListedAddress is this node's address in the map, which lags behind a change of PeerAddress.
	ListedAddress string   `json:"listed_address"`
	SeedAddresses []string `json:"seed_addresses,omitempty"`
	Peers         []string `json:"peers"`
	// MapVersion is that of the map with which the other fields last changed, or 0 after assert-disk-current on an older disk.
	MapVersion uint64 `json:"map_version"`

	path string
}

func (r *peerRecord) describe() string {
	return fmt.Sprintf("%s shows that cluster %s has the nodes %v. Delete that file only to create a new cluster after all of them are gone", r.path, r.ClusterID, r.Peers)
}

func (r *peerRecord) hasSameContent(other *peerRecord) bool {
	return r.ClusterID == other.ClusterID && r.NodeID == other.NodeID && r.PeerAddress == other.PeerAddress &&
		r.ListedAddress == other.ListedAddress && slices.Equal(r.SeedAddresses, other.SeedAddresses) && slices.Equal(r.Peers, other.Peers)
}

// findPeerRecord returns the record of this node that isRelevant accepts, or nil. The data directory may
// have been replaced by one with another name, so a neighboring file with the same peer address counts too.
func findPeerRecord(config *Config, isRelevant func(*peerRecord) bool) (*peerRecord, error) {
	if config.PeerFile == "" {
		return nil, nil
	}
	record, err := readPeerRecord(config.PeerFile)
	if err == nil && isRelevant(record) {
		return record, nil
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the peer file %s: %w", config.PeerFile, err)
	}
	directory := filepath.Dir(config.PeerFile)
	entries, _ := os.ReadDir(directory) // The node needs no right to list it.
	for _, entry := range entries {
		if config.PeerAddress == "" || filepath.Ext(entry.Name()) != PeerFileExtension || !entry.Type().IsRegular() {
			continue
		}
		if record, err := readPeerRecord(filepath.Join(directory, entry.Name())); err == nil && record.PeerAddress == config.PeerAddress && isRelevant(record) {
			return record, nil
		}
	}
	return nil, nil
}

func readPeerRecord(path string) (*peerRecord, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	record := &peerRecord{path: path}
	if err := json.Unmarshal(data, record); err != nil {
		return nil, err
	}
	if record.Version != peerFileVersion {
		return nil, fmt.Errorf("version is %d, expected %d", record.Version, peerFileVersion)
	}
	return record, nil
}

// writePeerRecord stores the other nodes of current, newest first, unless Config.InitialNodes names them all.
func writePeerRecord(config *Config, current *placement.Map) error {
	self, _ := current.FindNode(config.NodeID)
	record := peerRecord{
		Version: peerFileVersion, ClusterID: current.ClusterID, NodeID: config.NodeID, PeerAddress: config.PeerAddress, SeedAddresses: config.SeedAddresses,
		ListedAddress: self.PeerAddress, MapVersion: current.Version, path: config.PeerFile,
	}
	hasUnnamedPeer := false
	for _, member := range slices.Backward(current.Nodes()) {
		if member.ID != config.NodeID && len(record.Peers) < maxRecordedPeerCount {
			record.Peers = append(record.Peers, member.PeerAddress)
			hasUnnamedPeer = hasUnnamedPeer || !slices.ContainsFunc(config.InitialNodes, func(initial placement.Node) bool { return initial.ID == member.ID })
		}
	}
	if config.PeerFile == "" || !hasUnnamedPeer {
		return nil
	}
	if stored, err := readPeerRecord(config.PeerFile); err == nil && stored.MapVersion != 0 && stored.MapVersion <= current.Version && stored.hasSameContent(&record) {
		return nil
	}
	return record.write()
}

func (r *peerRecord) write() error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Replace(r.path, data)
}
