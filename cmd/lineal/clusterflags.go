package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/node/membership"
)

// clusterFlags holds the flags of serve that place a node in its cluster.
type clusterFlags struct {
	NodeID         uint64            `placeholder:"ID" help:"This node's number, from 1. It is required with --peers. On an empty directory, the node replaces the one with that number (default: 1 for a single node; with --join, that of the directory or the peer file, else the next free one)."`
	Peers          peerList          `xor:"membership" placeholder:"ID=HOST:PORT[@DOMAIN],..." help:"The initial nodes, with their peer addresses and, optionally, failure domains. The list must be the same on each of them. They wait for lineal init (default: this node alone, which needs no init)."`
	Join           []string          `xor:"membership" placeholder:"HOST:PORT" help:"Join the running cluster that has nodes at these peer addresses."`
	ClusterID      string            `name:"cluster-id" placeholder:"ID" help:"The ID that lineal init has printed. The node then refuses the directory and the nodes of any other cluster (default: that of the directory or the peer file)."`
	ClusterName    string            `hidden:"" help:"Has no effect."`
	PeerFile       string            `type:"path" placeholder:"FILE" help:"File that records the node's ID, its cluster and its peers, for a start on an empty or old disk. Keep it, and FILE.watermarks, on another volume than the data (default: --data-dir followed by .peers)."`
	PeerAddress    string            `placeholder:"HOST:PORT" help:"Address under which other nodes reach this one (default: from --peers, else --peer-listen)."`
	PeerListen     string            `placeholder:"HOST:PORT" help:"Address to bind for other nodes (default: --peer-address)."`
	PeerDial       map[uint64]string `mapsep:"," placeholder:"ID=HOST:PORT,..." help:"Addresses that this node dials instead of those that the cluster knows."`
	FailureDomain  string            `placeholder:"NAME" help:"Name shared by the nodes that may fail together, such as a machine or a zone. No two replicas of a partition share one (default: from --peers, else this node alone)."`
	PartitionCount *int              `placeholder:"COUNT" help:"Number of partitions. It is fixed when the cluster is created, so choose at least 4 for each node that it may grow to (default: 16 for each initial node, from 96 to 1024)."`
	ReplicaCount   int               `default:"3" help:"Copies of each partition, at most one on each node: 1, 3 or 5. It is fixed when the cluster is created."`
	RebuildDelay   time.Duration     `default:"5m" help:"Silence after which a node's replicas are rebuilt on other nodes."`
	SlowNodeDelay  time.Duration     `default:"50ms" help:"Delay of processors, disk or network below which a node never counts as slow. Above it, a node that is four times slower than its peers gives up its work."`
	SteerDevices   *bool             `negatable:"" help:"Send SDK devices to their store's leader, or to another of its replicas. Devices must be able to reach every node's URL (default: on if --advertise-url is set, and otherwise only to URLs that the device's app lists)."`
}

func (f *clusterFlags) applyTo(config *node.Config) error {
	listed := f.Peers.findNode(f.NodeID)
	config.NodeID, config.PeerAddress, config.FailureDomain = f.NodeID, cmp.Or(f.PeerAddress, listed.PeerAddress), cmp.Or(f.FailureDomain, listed.FailureDomain)
	config.InitialNodes, config.ReplicaCount = f.Peers, f.ReplicaCount
	config.PartitionCount = *cmp.Or(f.PartitionCount, new(placement.GetDefaultPartitionCount(len(f.Peers))))
	config.MinOutlierDelay = f.SlowNodeDelay
	config.SeedAddresses, config.DialAddresses, config.RebuildDelay = f.Join, f.PeerDial, f.RebuildDelay
	// An advertised URL is the operator's statement that devices can reach this node directly.
	config.SteersDevices = *cmp.Or(f.SteerDevices, new(config.URL != ""))
	config.DisablesSteering = f.SteerDevices != nil && !*f.SteerDevices
	config.ClusterID, config.PeerFile = f.ClusterID, cmp.Or(f.PeerFile, filepath.Clean(config.DataDirectory)+membership.PeerFileExtension)
	if len(f.Join) == 0 {
		config.NodeID = cmp.Or(f.NodeID, 1)
	}
	switch {
	case f.SlowNodeDelay <= 0:
		return fmt.Errorf("--slow-node-delay is %v, but must be positive", f.SlowNodeDelay)
	case config.PartitionCount < 1 || f.ReplicaCount < 1 || f.RebuildDelay <= 0:
		return fmt.Errorf("--partition-count is %d, --replica-count %d and --rebuild-delay %v, but each must be positive", config.PartitionCount, f.ReplicaCount, f.RebuildDelay)
	case len(f.Peers) > 0 && f.NodeID == 0:
		return errors.New("--peers needs --node-id, to say which of them this node is")
	case len(f.Peers) > 0 && listed.PeerAddress == "":
		return fmt.Errorf("--node-id is %d, but --peers has no such node", f.NodeID)
	case len(f.Join) > 0 && f.PeerAddress == "" && f.PeerListen == "":
		return errors.New("--join needs --peer-address, under which the other nodes reach this one")
	}
	for _, seed := range f.Join {
		if _, _, err := net.SplitHostPort(seed); err != nil {
			return fmt.Errorf("--join needs the HOST:PORT of another node's peer address: %w", err)
		}
	}
	if address := cmp.Or(config.PeerAddress, f.PeerListen); address != "" {
		if host, _, err := net.SplitHostPort(address); err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
			return fmt.Errorf("other nodes cannot dial %q; set --peer-address to the HOST:PORT under which they reach this node", address)
		}
	}
	return nil
}
