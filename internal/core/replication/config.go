package replication

import (
	"cmp"
	"log/slog"
	"time"
)

// MetadataGroup is the Raft group that holds membership and placement. Partition p is group p.
const MetadataGroup uint64 = 1 << 32

// DefaultPeerTimeout is the default of Tuning.PeerTimeout.
const DefaultPeerTimeout = time.Second

// formatVersion is the version of envelopes, replica records and metadata entries.
const formatVersion = 1

// Config configures a Host.
type Config struct {
	// NodeID is in the range 1 to MaxNodeID.
	NodeID uint64
	// Seed must differ on every start: it also yields the nonces that tell this
	// start's probes from those of an earlier one.
	Seed uint64
	// Watermarks is the last result of Host.CollectWatermarks, from any earlier start, or zero.
	Watermarks Watermarks
	// Logger may be nil.
	Logger *slog.Logger
	Tuning Tuning
}

// Group names the nodes that hold a group's replicas.
type Group struct {
	ID    uint64
	Nodes []uint64
}

// Tuning holds timeouts and limits. A zero field takes its default. No value affects safety.
type Tuning struct {
	// PingInterval is the longest silence towards a peer. Default 200 ms.
	PingInterval time.Duration
	// PeerTimeout is the silence after which a peer counts as failed. Default 1 s.
	PeerTimeout time.Duration
	// ExclusionDelay is the silence after which a group stops counting on a replica. Default 3 s.
	ExclusionDelay time.Duration
	// HeartbeatInterval is the retransmission timer of a group with unacknowledged work. Default 100 ms.
	HeartbeatInterval time.Duration
	// IdleHeartbeatInterval is the heartbeat interval of a quiescent group. Default 20 s.
	IdleHeartbeatInterval time.Duration
	// ElectionStagger separates the campaigns of a group's replicas. Default 50 ms.
	ElectionStagger time.Duration
	// CheckpointInterval is the time between comparisons of a changing group's digests. Default 5 min.
	CheckpointInterval time.Duration
	// CacheSize bounds the bytes of applied entries in memory, for all groups. Default 64 MiB.
	CacheSize int
	// MaxBacklogSize bounds the bytes of all entries in memory. Above it, a follower whose
	// disk is behind discards appends. A leader reports congestion earlier. Default 256 MiB.
	MaxBacklogSize int
	// RetainedLogSize bounds the bytes of a group's log that stay on disk for a
	// lagging replica. A rebuild retains what it needs. Default 256 MiB.
	RetainedLogSize int
	// TruncationEntryCount is the least number of entries that a busy group truncates at once. Default 4096.
	TruncationEntryCount int
	// SnapshotRate bounds the snapshot bytes that a node sends per second. Default 128 MiB.
	SnapshotRate int
}

func (t Tuning) fillDefaults() Tuning {
	return Tuning{
		PingInterval:          cmp.Or(t.PingInterval, 200*time.Millisecond),
		PeerTimeout:           cmp.Or(t.PeerTimeout, DefaultPeerTimeout),
		ExclusionDelay:        cmp.Or(t.ExclusionDelay, 3*time.Second),
		HeartbeatInterval:     cmp.Or(t.HeartbeatInterval, 100*time.Millisecond),
		IdleHeartbeatInterval: cmp.Or(t.IdleHeartbeatInterval, 20*time.Second),
		ElectionStagger:       cmp.Or(t.ElectionStagger, 50*time.Millisecond),
		CheckpointInterval:    cmp.Or(t.CheckpointInterval, 5*time.Minute),
		CacheSize:             cmp.Or(t.CacheSize, 64<<20),
		MaxBacklogSize:        cmp.Or(t.MaxBacklogSize, 256<<20),
		RetainedLogSize:       cmp.Or(t.RetainedLogSize, 256<<20),
		TruncationEntryCount:  cmp.Or(t.TruncationEntryCount, 4096),
		SnapshotRate:          cmp.Or(t.SnapshotRate, 128<<20),
	}
}

const (
	maxMessageSize          = 1 << 20
	maxEnvelopeSize         = 2 << 20
	maxInflightMessageCount = 512
	maxInflightSize         = 8 << 20
	maxApplyingSize         = 8 << 20
	// maxGroupCacheSize bounds the applied entries in memory for one group.
	maxGroupCacheSize = 8 << 20
	// A leader reports congestion above this size of a group's entries in memory.
	congestedGroupSize = 24 << 20
	// timerResolution coalesces the timers of different groups into one scan.
	timerResolution = 10 * time.Millisecond
)
