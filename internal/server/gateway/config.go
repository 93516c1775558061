package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/schemas"
)

// Defaults of Config.
const (
	defaultMemorySize      = 1 << 30
	DefaultClientEventRate = 10_000
	DefaultStoreEventRate  = 200_000
)

// Config configures a Gateway. The zero value of each field selects its default.
type Config struct {
	// Authenticator checks the tokens of devices. By default none is needed.
	Authenticator *auth.Authenticator
	// Schemas has the rules for events. By default there are none.
	Schemas *schemas.Registry
	// Steering redirects devices. By default none is redirected.
	Steering Steering
	// HasReachableURLs lets Steering name any node to a device, and not only those that its app lists.
	HasReachableURLs bool
	// FetchStream shares the encoding of catch-up streams with other nodes. By default this node encodes all.
	FetchStream StreamFetcher
	// ReadMarks serves the devices whose reducer has failed. By default no event is marked.
	ReadMarks MarkReader
	// WaitForStorage returns when the storage has memory for a push of size bytes, or ctx ends. By default no push waits.
	WaitForStorage func(ctx context.Context, size int)
	// GetTimeoutExtension returns by how much the node currently prolongs its timeouts for other nodes. The default is 0.
	GetTimeoutExtension func() time.Duration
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

// Tuning holds the switches for real trade-offs.
type Tuning struct {
	// DisableStructure sends zstd alone to every device. It saves 2 µs per event and node, and
	// is off because busy stores then need almost twice the bandwidth. It suits only
	// devices on a LAN: journal/structured-encoding.md.
	DisableStructure bool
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
