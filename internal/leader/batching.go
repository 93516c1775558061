package leader

import "time"

const (
	// maxBatchSize is the size of an entry that gains too little by waiting for a batch.
	maxBatchSize = 16 << 10
	// With minSpacedBatchCount open batches, a batch's delay spans turnsPerBatch turns of the node.
	minSpacedBatchCount = 32
	turnsPerBatch       = 12
	// turnsPerRound is the mean wait of a round of Raft in turn intervals, with some slack.
	turnsPerRound = 3
)

// pushBatch holds the stores of a partition whose sequencers have pushes that no flush
// has seen. With many small stores, nearly every push would otherwise be its own commit,
// its own Raft entry and its own frame to each device, which is most of its cost.
// journal/small-stores.md has the measurements.
type pushBatch struct {
	partition *partition
	dueTime   time.Time
	// stores has an element for each push.
	stores    [targetBatchCount]*store
	pushCount int
}

// flushAfterPush makes a flush visit target, at the latest when the batch of its partition is due.
func (l *Leader) flushAfterPush(now time.Time, target *store) {
	owner := target.partition
	if owner.batch == nil {
		delay := target.pacer.chooseBatchDelay(l.load.getLoad(now))
		if delay == 0 {
			l.markStoreDirty(target)
			return
		}
		owner.batch = &pushBatch{partition: owner, dueTime: now.Add(delay)}
		l.batches = append(l.batches, owner.batch)
	}
	batch := owner.batch
	batch.stores[batch.pushCount] = target
	if batch.pushCount++; batch.pushCount == len(batch.stores) {
		l.releaseBatch(batch)
	}
}

func (l *Leader) releaseBatch(batch *pushBatch) {
	if owner := batch.partition; owner.batch == batch {
		owner.batch = nil
		l.markPartitionDirty(owner)
		for _, target := range batch.stores[:batch.pushCount] {
			l.markStoreDirty(target)
		}
	}
}

// releaseDueBatches keeps the order of the batches. None waits longer than maxBatchDelay.
func (l *Leader) releaseDueBatches(now time.Time) {
	for ; len(l.batches) > 0 && !now.Before(l.batches[0].dueTime); l.batches = l.batches[1:] {
		l.releaseBatch(l.batches[0])
		l.batches[0] = nil
	}
}

// GetTurnInterval returns the time that the node should leave between two flushes. It is 0
// unless the node is congested by many small stores, which then share its syncs, its
// messages and its wake-ups.
func (l *Leader) GetTurnInterval() time.Duration {
	if len(l.batches) < minSpacedBatchCount {
		return 0
	}
	return l.load.getLoad(l.load.sampleTime).batchDelay / turnsPerBatch
}
