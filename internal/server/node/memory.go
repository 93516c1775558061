package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wistera/lineal/internal/base/heaptuning"
	"github.com/wistera/lineal/internal/base/memory"
)

const (
	// MinMemoryBudget is the least budget with which the largest push can be served.
	MinMemoryBudget     = 128 << 20
	defaultMemoryBudget = 2 << 30
)

// The fixed shares of Config.MemoryBudget, as divisors. Clients cannot take them, so
// replication and storage continue under any load. The rest is shared between stores.
const (
	raftEntriesDivisor   = 8
	storageCacheDivisor  = 32
	memTableDivisor      = 64
	activeStoresDivisor  = 16
	appliedEventsDivisor = 32
	keyIndexDivisor      = 32
	inboxDivisor         = 32
	archiveMemoryDivisor = 16
	coldCacheDivisor     = 32
	peerQueueDivisor     = 16

	// sublevelBlocksDivisor gives datadir.CompactionWaiter.MaxBlocksSize.
	sublevelBlocksDivisor = 8

	memTableCount   = 4
	maxMemTableSize = 128 << 20
	// A longer backlog of Raft entries would only add latency.
	maxRaftEntriesSize = 256 << 20
	// A restart applies these events again.
	maxAppliedEventsSize = 64 << 20
)

// ChooseMemoryBudget returns the default budget of a process that may use capacity bytes,
// or any amount if that is 0. A cgroup also charges socket buffers and the page cache.
func ChooseMemoryBudget(capacity int64) int64 {
	if capacity == 0 {
		return defaultMemoryBudget
	}
	return min(max(capacity/4*3, MinMemoryBudget), defaultMemoryBudget)
}

func (c *Config) getMemTableSize() int64 { return min(c.MemoryBudget/memTableDivisor, maxMemTableSize) }

// newMemoryAccount requires that the defaults of c are applied.
func (c *Config) newMemoryAccount() *memory.Account {
	budget := int(c.MemoryBudget)
	account := memory.NewAccount(budget)
	account.AddFixedUse("runtime", budget/heaptuning.RuntimeDivisor)
	account.AddFixedUse("raft_entries", c.Replication.MaxBacklogSize)
	account.AddFixedUse("storage_engine", budget/storageCacheDivisor+memTableCount*int(c.getMemTableSize()))
	account.AddFixedUse("active_stores", int(c.Storage.MaxActiveSize)+c.Storage.MaxBufferSize)
	account.AddFixedUse("conflict_keys", c.Sequencer.MaxKeyIndexSize)
	account.AddFixedUse("loop_inbox", budget/inboxDivisor)
	account.AddFixedUse("peer_queues", budget/peerQueueDivisor)
	if c.Archive.Bucket != nil {
		account.AddFixedUse("archive", budget/archiveMemoryDivisor+budget/coldCacheDivisor)
	}
	return account
}

// memoryCollector exports an account.
type memoryCollector struct{ account *memory.Account }

func newUseDescription(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("lineal_memory_"+name, help, []string{"use"}, nil)
}

// Describe declares nothing, because uses are added after the registration.
func (memoryCollector) Describe(chan<- *prometheus.Desc) {}

func (c memoryCollector) Collect(output chan<- prometheus.Metric) {
	sizes := newUseDescription("reserved_bytes", "The part of the memory budget that each use holds.")
	waiters := newUseDescription("waiting_reservations", "Reads that wait for memory.")
	refusals := newUseDescription("refusals_total", "Reservations beyond a store's share, which were delayed or refused.")
	freeSize, uses := c.account.GetStats()
	output <- newGauge("memory_free_bytes", "The part of the memory budget that no use holds. The block cache borrows from it.", freeSize)
	for _, use := range uses {
		output <- prometheus.MustNewConstMetric(sizes, prometheus.GaugeValue, float64(use.Size), use.Name)
		output <- prometheus.MustNewConstMetric(waiters, prometheus.GaugeValue, float64(use.WaiterCount), use.Name)
		output <- prometheus.MustNewConstMetric(refusals, prometheus.CounterValue, float64(use.RefusalCount), use.Name)
	}
}

// Memory returns the node's account.
func (n *Node) Memory() *memory.Account { return n.memory }
