// Package leader runs the stores of the partitions that one node leads.
//
// It feeds the input from relays to each store's Sequencer, packs the resulting
// commits into one Raft entry for each partition and flush, and publishes what was
// applied. A store has state only while it has subscribers or recent pushes, and
// costs work only in a flush that follows its input or its deadline. All state
// belongs to one Raft term and is discarded with it.
//
// A Leader reads no clock and does no I/O: a store that needs the disk waits for a
// StoreRead, and the others continue. A Leader is not safe for concurrent use.
//
// The partitions are divided into shards. Within one call, the shards handle their device
// inputs, applied commits and store flushes through Config.RunTasks, which may be parallel.
// Their output is merged in a fixed order. Only the shared memory account depends on their timing.
package leader

import (
	"cmp"
	"container/list"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
)

// Cluster is what a Leader needs from its node. No method may call the Leader.
// Calls of IsCongested, CheckCapacity and GetSchemaVersion may overlap each other, but nothing else.
type Cluster interface {
	// Propose appends an entry in the given term. If it returns false, the entry was
	// not appended and the Leader tries again.
	Propose(partition, term uint64, command []byte) bool
	// StartRead leads to a call of CompleteRead once every entry that was committed
	// before this call is applied, unless the term ends first.
	StartRead(partition, readID uint64)
	// ReadStore leads to StoreRead.Run, away from the loop, and then to CompleteStoreRead.
	ReadStore(read *StoreRead)
	// IsCongested reports whether a partition's replication cannot keep up.
	IsCongested(partition uint64) bool
	// CheckCapacity returns why a store with the given storage.Head.QuotaSize may not grow, or the zero value.
	// No quota applies to a restore, because the store may have exceeded it before.
	CheckCapacity(partition uint64, storeID string, size uint64, isRestore bool) sequencer.Refusal
	// GetSchemaVersion returns the version of the placement map that last changed a schema, or 0.
	GetSchemaVersion() uint64
	// Resign ends this node's term, in which err has occurred. It keeps the replica.
	Resign(partition, term uint64, err error)
	// ReportDamage reports a read that has found damage. It returns whether the replica is
	// discarded, which ends the term. Otherwise the intact stores stay in service.
	ReportDamage(partition uint64, err error) (isDiscarded bool)
	// FindLeader returns this node's knowledge of a partition's leader.
	FindLeader(partition uint64) *peerwire.Location
	// SendToRelay may lose, delay, duplicate or reorder batches.
	SendToRelay(nodeID uint64, batch *peerwire.LeaderBatch)
}

// Config holds the settings and collaborators of a Leader.
type Config struct {
	NodeID  uint64
	Cluster Cluster
	// Sequencer.Counters is not used; see SumCounters. The shards divide Sequencer.MaxKeyIndexSize.
	Sequencer sequencer.Config
	Random    *rand.Rand
	// KeySeed generates the keys of epochs. It must be secret and new for each Leader.
	KeySeed [32]byte
	// Logger is optional.
	Logger *slog.Logger
	// Memory is the node's account. A push beyond its store's share is refused.
	Memory *memory.Account
	// ChargeUpload, if set, counts size bytes of a push for the archive. It may refuse them if mayRefuse. Calls may overlap.
	ChargeUpload func(partition uint64, storeID, clientID string, size int, mayRefuse bool) (isAdmitted bool)
	// ObserveCommit, if set, receives the time from each entry's first commit to its application.
	ObserveCommit func(latency time.Duration)
	// ShardCount is at most 256, and 0 means 1. Other nodes do not depend on it.
	ShardCount int
	// RunTasks, if set, calls run once for each index below taskCount, in any order or concurrently, and waits for the calls.
	RunTasks func(taskCount int, run func(index int))
}

const (
	// minSlowLinksExtension is the TimeoutExtension from which the links count as slow, for slowLinksMemory.
	// That spans the elections that follow, during which the links are idle.
	minSlowLinksExtension = time.Second
	slowLinksMemory       = 30 * time.Second
)

// Leader is the state of one node.
type Leader struct {
	// TimeoutExtension prolongs the timeout of the sessions. It may change at any time.
	TimeoutExtension time.Duration

	config Config
	// clock converts the time that each exported method receives.
	clock            deadline.Clock
	slowLinksEndTime time.Time

	partitions      map[uint64]*partition
	dirtyPartitions []*partition
	retryTime       time.Time
	round           round
	shards          []*shard
	// busyShards is the buffer of runShards.
	busyShards []*shard

	stateUse *memory.Use
	// minIdleSize is the idle state of all shards that is never released.
	minIdleSize  int
	changeMemory stateMemory

	// id is drawn at the first read of changes.
	id           uint64
	lastChangeID uint64
	// storeChanges holds each *StoreChange of the change logs, in the order of their IDs.
	storeChanges list.List

	queuedReads      []*StoreRead
	runningReadCount int

	sessions         map[uint64]*session // by node ID
	dirtySessions    []*session
	sessionCheckTime time.Time
}

// New returns a Leader that leads no partition.
func New(config Config) *Leader {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.ShardCount = max(config.ShardCount, 1)
	l := &Leader{
		clock: deadline.NewClock(time.Time{}, deadline.MaxClockStep), partitions: map[uint64]*partition{}, sessions: map[uint64]*session{},
		config: config, stateUse: config.Memory.AddUse("store_state", 0.5),
	}
	l.minIdleSize, l.changeMemory.reservation = l.stateUse.GetMaxSize()/minIdleDivisor, l.stateUse.NewReservation(stateOwner)
	for range config.ShardCount {
		l.addShard()
	}
	return l
}

// Flush runs the timers that are due, proposes the new commits and sends everything
// that resulted from the input since the last call. Timers ignore the part of the
// time between two calls that exceeds deadline.MaxClockStep.
func (l *Leader) Flush(now time.Time) {
	now = l.clock.AdvanceTime(now)
	if l.TimeoutExtension >= minSlowLinksExtension {
		l.slowLinksEndTime = now.Add(slowLinksMemory)
	}
	if deadline.IsDue(l.sessionCheckTime, now) {
		l.expireSessions(now)
	}
	for _, s := range l.shards {
		s.markDueStores(now)
	}
	l.releaseIdleState()
	// These flushes may start reads, for which the round waits.
	l.runShards(now, flushStep)
	l.collectOutput()
	if l.closeRoundIfDue(now) {
		l.runShards(now, roundStep)
		l.collectOutput()
	}
	l.flushPartitions(now)
	l.collectOutput()
	l.startStoreReads()
	for _, dirty := range l.dirtySessions {
		l.flushSession(dirty)
	}
	l.dirtySessions = truncate(l.dirtySessions)
}

// Deadline returns when Flush must be called without further input, or the zero time.
func (l *Leader) Deadline() time.Time {
	earliest := deadline.Earliest(l.sessionCheckTime, l.retryTime, l.round.dueTime)
	for _, s := range l.shards {
		if len(s.timers) > 0 {
			earliest = deadline.Earliest(earliest, s.timers[0].deadline)
		}
	}
	return l.clock.ConvertDeadline(earliest)
}

// truncate empties values for reuse, without retaining what they point to.
func truncate[T any](values []T) []T {
	clear(values)
	return values[:0]
}
