package node

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wistera/lineal/internal/auth"
	"github.com/wistera/lineal/internal/gateway"
	"github.com/wistera/lineal/internal/placement"
	"github.com/wistera/lineal/internal/replication"
	"github.com/wistera/lineal/internal/sequencer"
	"github.com/wistera/lineal/internal/storage"
)

// MinMemoryBudget is the least budget with which the largest push can be served.
const MinMemoryBudget = 128 << 20

// The shares of Config.MemoryBudget, as divisors. The gateway takes its own.
const (
	storageCacheDivisor = 32
	raftCacheDivisor    = 32
	memTableDivisor     = 64
	activeStoresDivisor = 16
	unappliedDivisor    = 16
)

// Config holds the settings of a node. Optional fields have useful zero values.
type Config struct {
	NodeID        uint64
	DataDirectory string
	// Listener accepts clients. The node closes it.
	Listener net.Listener
	// PeerListener accepts other nodes. It may be nil if there are none. The node closes it.
	PeerListener net.Listener
	// URL is how clients reach this node. The default follows from Listener.
	URL string

	// InitialNodes, PartitionCount and ReplicaCount create the cluster and identify it.
	// They are the same on all initial nodes. The default is a cluster of this node alone.
	InitialNodes                 []placement.Node
	PartitionCount, ReplicaCount int
	// DialAddresses overrides the peer addresses of other nodes, by node ID.
	DialAddresses map[uint64]string

	// TLS and PeerTLS, if set, secure the two listeners. PeerTLS also dials.
	TLS, PeerTLS *tls.Config
	Auth         auth.Config
	Origins      auth.OriginConfig
	// HasPublicMetrics serves /metrics without a token.
	HasPublicMetrics bool

	// StartTimeout bounds how long a start waits for other nodes, if it needs them. The default is a minute.
	StartTimeout time.Duration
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
	c.MemoryBudget = cmp.Or(c.MemoryBudget, gateway.DefaultMemoryBudget)
	c.Storage.MaxActiveSize = cmp.Or(c.Storage.MaxActiveSize, c.MemoryBudget/activeStoresDivisor)
	c.Replication.CacheSize = cmp.Or(c.Replication.CacheSize, int(c.MemoryBudget/raftCacheDivisor))
	c.StartTimeout = cmp.Or(c.StartTimeout, time.Minute)
	c.Auth.Logger = c.Logger
	if c.Sequencer.Counters == nil {
		c.Sequencer = sequencer.DefaultConfig()
	}
	if c.FileSystem == nil {
		c.FileSystem = vfs.Default
	}
	if c.URL == "" && c.TLS != nil {
		c.URL = "https://" + c.Listener.Addr().String()
	} else if c.URL == "" {
		c.URL = "http://" + c.Listener.Addr().String()
	}
	if len(c.InitialNodes) == 0 {
		c.InitialNodes = []placement.Node{{ID: c.NodeID}}
	}
	switch {
	case c.NodeID == 0:
		return c, errors.New("node ID is 0, expected at least 1")
	case c.MemoryBudget < MinMemoryBudget:
		return c, fmt.Errorf("memory budget is %d bytes, minimum %d", c.MemoryBudget, MinMemoryBudget)
	}
	return c, nil
}
