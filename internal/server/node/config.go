package node

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/gateway"
	"github.com/wistera/lineal/internal/server/node/membership"
	"github.com/wistera/lineal/internal/storage"
)

// Config holds the settings of a node. Optional fields have useful zero values.
type Config struct {
	// NodeID may be 0 on a node that joins. It then comes from the data directory, the peer file or the cluster.
	NodeID        uint64
	DataDirectory string
	// Listener accepts clients. The node closes it.
	Listener net.Listener
	// PeerListener accepts other nodes. It may be nil if there are none. The node closes it.
	PeerListener net.Listener
	// URL and PeerAddress are how clients and nodes reach this one. The defaults follow
	// from InitialNodes and the listeners.
	URL, PeerAddress string
	FailureDomain    string

	// InitialNodes, PartitionCount and ReplicaCount describe the cluster that a startup.InitRequest creates. They are
	// the same on all initial nodes. Without InitialNodes and SeedAddresses, the node creates a cluster of itself.
	InitialNodes                 []placement.Node
	PartitionCount, ReplicaCount int
	// ClusterID, if set, is the only cluster that the node may be in.
	ClusterID string
	// SeedAddresses, in the place of InitialNodes, holds peer addresses of a running cluster to join.
	SeedAddresses []string
	// PeerFile, if set, is a path outside DataDirectory that holds the startup.PeerRecord.
	PeerFile string
	// RebuildDelay is the silence after which a node's replicas are rebuilt elsewhere.
	RebuildDelay time.Duration
	// MinOutlierDelay is the delay of processors, disk or network below which the node never counts as slow.
	MinOutlierDelay time.Duration
	// MinTimeoutExtension is added to the timeouts between nodes, as under overload. Only tests set it.
	MinTimeoutExtension time.Duration
	// SteersDevices lets the node send SDK devices to any node's URL. It bypasses a load balancer, so turn it
	// on only if devices can reach them all. Without it, a device is sent only to URLs that its app lists.
	SteersDevices bool
	// DisablesSteering leaves every device on the node that it has reached. It saves a handshake for most
	// new devices, and costs processor time for every event of a small store: journal/steering-to-leaders.md.
	DisablesSteering bool
	// DialAddresses overrides the peer addresses of other nodes, by node ID.
	DialAddresses map[uint64]string

	// TLS and PeerTLS, if set, secure the two listeners. PeerTLS also dials.
	TLS, PeerTLS *tls.Config
	Auth         auth.Config
	Origins      auth.OriginConfig
	// HasPublicMetrics serves /metrics without a token.
	HasPublicMetrics bool

	// Archive, if it has a Bucket, gets the history of the partitions that the node leads. The node fills in the collaborators.
	Archive archive.Config
	// LocalHistorySize, if positive, bounds the records of the sealed blocks that the node keeps, in bytes before compression.
	LocalHistorySize int64

	// RebuildTimeout bounds how long a node with a damaged database waits for the others' consent to replace it. The default is a minute.
	RebuildTimeout time.Duration
	// MemoryBudget is in bytes.
	MemoryBudget int64
	Logger       *slog.Logger

	// The node fills in the collaborators and the memory shares of these.
	Gateway     gateway.Config
	Sequencer   sequencer.Config
	Storage     storage.Options
	Replication replication.Tuning
	// FileSystem replaces the operating system's under the storage engine, in tests.
	FileSystem vfs.FS
}

func (c Config) applyDefaults() (Config, error) {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.MemoryBudget = cmp.Or(c.MemoryBudget, defaultMemoryBudget)
	c.Storage.MaxBufferSize = cmp.Or(c.Storage.MaxBufferSize, int(min(c.MemoryBudget/appliedEventsDivisor, maxAppliedEventsSize)))
	c.Storage.MaxActiveSize = cmp.Or(c.Storage.MaxActiveSize, c.MemoryBudget/activeStoresDivisor)
	c.Storage.ReleaseTimeout = cmp.Or(c.Storage.ReleaseTimeout, 500*time.Millisecond)
	c.Replication.MaxBacklogSize = int(min(c.MemoryBudget/raftEntriesDivisor, maxRaftEntriesSize))
	c.Replication.CacheSize = cmp.Or(c.Replication.CacheSize, c.Replication.MaxBacklogSize/4)
	c.RebuildTimeout = cmp.Or(c.RebuildTimeout, time.Minute)
	c.Auth.Logger = c.Logger
	if c.Sequencer.Counters == nil {
		c.Sequencer = sequencer.DefaultConfig()
	}
	c.Sequencer.MaxKeyIndexSize = int(c.MemoryBudget / keyIndexDivisor)
	if c.FileSystem == nil {
		c.FileSystem = vfs.Default
	}
	if c.MemoryBudget < MinMemoryBudget {
		return c, fmt.Errorf("memory budget is %d bytes, minimum %d", c.MemoryBudget, MinMemoryBudget)
	}
	if index := slices.IndexFunc(c.InitialNodes, func(initial placement.Node) bool { return initial.ID == c.NodeID }); index >= 0 {
		c.PeerAddress = cmp.Or(c.PeerAddress, c.InitialNodes[index].PeerAddress)
	} else if len(c.InitialNodes) > 0 {
		return c, fmt.Errorf("node ID %d is not among the %d initial nodes", c.NodeID, len(c.InitialNodes))
	}
	if c.PeerAddress == "" && c.PeerListener != nil {
		c.PeerAddress = c.PeerListener.Addr().String()
	}
	c.URL = cmp.Or(c.URL, c.deriveURL())
	return c, nil
}

// deriveURL takes the host of the peer address if the listener accepts on all interfaces.
func (c Config) deriveURL() string {
	derived := url.URL{Scheme: "http", Host: c.Listener.Addr().String()}
	if c.TLS != nil {
		derived.Scheme = "https"
	}
	if peerHost, _, err := net.SplitHostPort(c.PeerAddress); err == nil && net.ParseIP(derived.Hostname()).IsUnspecified() {
		derived.Host = net.JoinHostPort(peerHost, derived.Port())
	}
	return derived.String()
}

func (c Config) describeSelf() placement.Node {
	return placement.Node{ID: c.NodeID, PeerAddress: c.PeerAddress, URL: c.URL, FailureDomain: c.FailureDomain}
}

func (c Config) describeMembership() membership.Config {
	return membership.Config{
		Settings: startup.Settings{
			ClusterID: c.ClusterID, InitialNodes: c.InitialNodes, PartitionCount: c.PartitionCount, ReplicaCount: c.ReplicaCount,
			SeedAddresses: c.SeedAddresses, DialAddresses: c.DialAddresses, DataDirectory: c.DataDirectory, PeerFile: c.PeerFile,
		},
		PeerListener: c.PeerListener, PeerTLS: c.PeerTLS, RebuildTimeout: c.RebuildTimeout,
	}
}
