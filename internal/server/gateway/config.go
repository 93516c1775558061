package gateway

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/server/auth"
)

// Defaults of Config.
const (
	defaultMemorySize      = 1 << 30
	DefaultClientEventRate = 10_000
	DefaultStoreEventRate  = 200_000
)

// Steering chooses nodes for the devices that accept a redirect. Its methods return
// "" for this node, and must not block.
type Steering interface {
	// FindReplicaURL returns the node that should serve a connecting device.
	FindReplicaURL(storeID string) string
	// FindOtherURL returns the node for a device that is to leave this one.
	FindOtherURL(storeID string) string
	// FindCatchUpURL returns the node from which a device should read the rest of its
	// backlog, if its next block would wait for laneDelay here.
	FindCatchUpURL(storeID string, laneDelay time.Duration) string
}

// Config configures a Gateway. The zero value of each field selects its default.
type Config struct {
	// Authenticator checks the tokens of devices. By default none is needed.
	Authenticator *auth.Authenticator
	// Steering redirects devices. By default none is redirected.
	Steering Steering
	// ReadMarks serves the devices whose reducer has failed. By default no event is marked.
	ReadMarks MarkReader
	// GetNetworkDelay returns how long traffic to peers waits in network queues. It
	// must not block. Without it, catch-up yields only to the demand for processors.
	GetNetworkDelay func() time.Duration
	// GetPeerCount returns the number of nodes for which file descriptors are reserved.
	GetPeerCount func() int
	Registerer   prometheus.Registerer
	Logger       *slog.Logger

	// Memory is the node's account, from which connections, buffers and caches are reserved.
	Memory *memory.Account
	// MaxConnectionCount limits the connected devices and HTTP readers together. By default
	// it follows from Memory and the limit on file descriptors.
	MaxConnectionCount int
	// ClientEventRate and StoreEventRate limit the events per second that this node
	// accepts from one client and for one store.
	ClientEventRate, StoreEventRate float64

	Tuning Tuning
}

// Tuning holds switches for experiments. Each turns off a mechanism to measure
// its gain, which journal/catch-up.md and journal/fan-out.md report. Leave them
// off in production.
type Tuning struct {
	// DisableLane serves history as fast as it is requested. Catch-up ends sooner
	// on a saturated node, at the cost of live latency.
	DisableLane bool
	// DisableWindow sends blocks until the socket is full, so heartbeats and offers
	// wait behind them. It gains only on links faster than the window can grow.
	DisableWindow bool
	// DisableShedding accepts connection attempts at any rate, which saves their retries.
	DisableShedding bool
	// DisableBlockCache reads every block from storage, which saves its memory.
	DisableBlockCache bool
	// DisableUploadMetering forwards the pending events of returning devices at once.
	// They commit sooner, and live pushes wait behind them when a storm starts.
	DisableUploadMetering bool
	// DisableMoves keeps a device on its node for the whole catch-up, which saves
	// reconnecting but lets the busiest node decide when a storm ends.
	DisableMoves bool
	// DisableFlushBudget flushes every store at its own interval however many there
	// are. That lowers their latency until the node is saturated.
	DisableFlushBudget bool
	// DisableStreams compresses every frame by itself, which saves the memory of
	// encoders and decoders but sends more bytes.
	DisableStreams bool
	// DisableStructure sends zstd alone to every device. It saves 2 µs per event and node, and
	// is off because busy stores then need almost twice the bandwidth. It suits only
	// devices on a LAN: journal/structured-encoding.md.
	DisableStructure bool
	// FlushInterval replaces the adaptive flush policy.
	FlushInterval time.Duration
}

func (c Config) applyDefaults() Config {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.Memory = cmp.Or(c.Memory, memory.NewAccount(defaultMemorySize))
	c.ClientEventRate = cmp.Or(c.ClientEventRate, DefaultClientEventRate)
	c.StoreEventRate = cmp.Or(c.StoreEventRate, DefaultStoreEventRate)
	return c
}

// getMaxConnectionCount takes the memory that connections may hold, in bytes.
func (c Config) getMaxConnectionCount(maxSize int) int {
	// The remaining sockets are for pushes, health checks and refusals.
	maxSocketCount := getMaxSocketCount()
	limit := min(maxSocketCount-min(maxSocketCount/8, 1024), maxSize/connectionSize)
	return min(cmp.Or(c.MaxConnectionCount, limit), limit)
}
