package leader

import (
	"crypto/sha256"
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/storage"
)

// minParallelWorkCount is the number of inputs, commits or flushes that take longer than waking other threads.
const minParallelWorkCount = 64

// shard runs the stores of some partitions. Its methods may run concurrently with those of other shards,
// so they change only its own partitions and leave their output for Leader.collectOutput.
type shard struct {
	// These belong to the Leader, which does not change them while shards run.
	config           *Config
	clock            *deadline.Clock
	round            *round
	slowLinksEndTime *time.Time

	counters sequencer.Counters
	// keySource generates the keys of epochs, and the jitter of retry delays.
	keySource     *rand.ChaCha8
	eventMemory   *memory.Use
	stateMemory   stateMemory
	unappliedSize int
	lastID        uint64
	timers        timerHeap
	dirtyStores   []*store
	// deferredStores are uncontended. One flush at the end of the round turns the pushes of each into one commit.
	deferredStores []*store

	// These are empty between the calls of the Leader's exported methods.
	inputs  []deviceInput
	commits []appliedCommit

	// The output since the last collectOutput. All messages about one partition are in one outbox, which keeps their order.
	outbox          []sessionMessage
	dueReceipts     []receipt
	dirtyPartitions []*partition
	queuedReads     []*StoreRead
}

type deviceInput struct {
	source    *subscription
	input     *peerwire.DeviceInput
	receiptID uint64
}

type appliedCommit struct {
	owner  *partition
	result *storage.ApplyResult
}

type sessionMessage struct {
	session *session
	message *peerwire.LeaderMessage
}

func (l *Leader) addShard() {
	seed := sha256.Sum256(append(l.config.KeySeed[:], byte(len(l.shards))))
	l.shards = append(l.shards, &shard{
		config: &l.config, clock: &l.clock, round: &l.round, slowLinksEndTime: &l.slowLinksEndTime, keySource: rand.NewChaCha8(seed),
		eventMemory: l.config.Memory.AddUse("unconfirmed_events", 0.5), stateMemory: stateMemory{reservation: l.stateUse.NewReservation(stateOwner)},
	})
}

// getShard uses Fibonacci hashing, because the partitions that a node leads often have a common stride.
func (l *Leader) getShard(partitionID uint64) *shard {
	index, _ := bits.Mul64(partitionID*0x9e3779b97f4a7c15, uint64(len(l.shards)))
	return l.shards[index]
}

// shardStep is work that the shards can do concurrently.
type shardStep struct {
	countWork func(s *shard) int
	run       func(s *shard, now time.Time)
}

var (
	inputStep  = shardStep{func(s *shard) int { return len(s.inputs) }, (*shard).receiveInputs}
	commitStep = shardStep{func(s *shard) int { return len(s.commits) }, (*shard).confirmCommits}
	flushStep  = shardStep{func(s *shard) int { return len(s.dirtyStores) }, (*shard).flushStores}
	roundStep  = shardStep{func(s *shard) int { return len(s.deferredStores) }, (*shard).flushDeferredStores}
)

// runShards runs step on each shard that has work for it.
func (l *Leader) runShards(now time.Time, step shardStep) {
	busyShards, workCount := l.busyShards[:0], 0
	for _, current := range l.shards {
		if count := step.countWork(current); count > 0 {
			busyShards, workCount = append(busyShards, current), workCount+count
		}
	}
	if l.busyShards = busyShards; len(busyShards) > 1 && workCount >= minParallelWorkCount && l.config.RunTasks != nil {
		l.config.RunTasks(len(busyShards), func(index int) { step.run(l.busyShards[index], now) })
		return
	}
	for _, current := range busyShards {
		step.run(current, now)
	}
}

// collectOutput moves the output of the shards to the sessions and to the Leader's queues.
func (l *Leader) collectOutput() {
	for _, s := range l.shards {
		for _, sent := range s.outbox {
			sent.session.outbox = append(sent.session.outbox, sent.message)
			l.markSessionDirty(sent.session)
		}
		for _, due := range s.dueReceipts {
			l.sendReceipt(due)
		}
		l.dirtyPartitions, l.queuedReads = append(l.dirtyPartitions, s.dirtyPartitions...), append(l.queuedReads, s.queuedReads...)
		s.outbox, s.dueReceipts, s.dirtyPartitions, s.queuedReads = truncate(s.outbox), truncate(s.dueReceipts), truncate(s.dirtyPartitions), truncate(s.queuedReads)
	}
}

func (s *shard) newID() uint64 {
	s.lastID++
	return s.lastID
}

func (s *shard) send(target *session, message *peerwire.LeaderMessage) {
	s.outbox = append(s.outbox, sessionMessage{target, message})
}

func (s *shard) receiveInputs(now time.Time) {
	for _, next := range s.inputs {
		if s.receiveDeviceInput(now, next.source, next.input); next.receiptID != 0 {
			s.queueReceipt(next.source.store, receipt{session: next.source.attachment.session, id: next.receiptID})
		}
	}
	s.inputs = truncate(s.inputs)
}

func (s *shard) confirmCommits(now time.Time) {
	for _, applied := range s.commits {
		result := applied.result
		if target := applied.owner.stores[result.StoreID]; target != nil && target.sequencer != nil {
			topicLists := target.sequencer.Confirm()
			target.eventRate.add(now, result.Head.Seq-target.head.Seq)
			target.confirmedMetadata.AddRun(int(result.Head.Seq-target.head.Seq), result.CommitTimeMs, topicLists)
			target.head, target.size = result.Head, result.QuotaSize
			s.markStoreDirty(target)
		}
	}
	s.commits = truncate(s.commits)
}

func (s *shard) markDueStores(now time.Time) {
	for len(s.timers) > 0 && deadline.IsDue(s.timers[0].deadline, now) {
		due := s.timers[0]
		s.timers.setDeadline(due, time.Time{})
		s.markStoreDirty(due)
	}
}

func (s *shard) flushStores(now time.Time) {
	// The flush of a store may mark others.
	for index := 0; index < len(s.dirtyStores); index++ {
		s.flushStore(now, s.dirtyStores[index])
	}
	s.dirtyStores = truncate(s.dirtyStores)
}

func (s *shard) flushDeferredStores(now time.Time) {
	for _, deferred := range s.deferredStores {
		if deferred.isDeferred {
			s.markStoreDirty(deferred)
		}
	}
	s.deferredStores = truncate(s.deferredStores)
	s.flushStores(now)
}
