package node

import (
	"github.com/wistera/lineal/internal/base/heaptuning"
	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/server/node/datadir"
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

	memTableCount = 4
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

func (c *Config) getMemTableSize() int64 {
	return min(c.MemoryBudget/memTableDivisor, datadir.MaxMemTableSize)
}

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

// Memory returns the node's account.
func (n *Node) Memory() *memory.Account { return n.memory }
