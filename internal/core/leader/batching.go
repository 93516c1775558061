package leader

import (
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
)

const (
	// maxBatchSize is the size of the pushes from which a batch gains too little by waiting.
	maxBatchSize = 16 << 10
	// With minSpacedBatchCount open batches, a batch's delay spans iterationsPerBatch iterations of the node.
	minSpacedBatchCount = 32
	iterationsPerBatch  = 15
	// iterationsPerRound is the mean wait of a round of Raft in iteration intervals, with some slack.
	iterationsPerRound = 3
)

// pushBatch holds the pushes to a partition that no sequencer has seen. With many small
// stores, nearly every push would otherwise be its own commit, its own Raft entry and its
// own frame to each device, which is most of its cost. A store's state is also loaded
// into the processor's cache once for all of them. journal/small-stores.md has the measurements.
type pushBatch struct {
	partition *partition
	dueTime   time.Time
	pushes    [targetBatchCount]heldPush
	pushCount int
	size      int
}

type heldPush struct {
	source *subscription
	input  *peerwire.DeviceInput
}

// holdPush reports whether it has added input to the batch of its partition.
func (l *Leader) holdPush(now time.Time, source *subscription, input *peerwire.DeviceInput) bool {
	owner := source.store.partition
	if owner.batch == nil {
		delay := source.store.pacer.chooseBatchDelay(l.load.getLoad(now))
		if delay == 0 {
			return false
		}
		owner.batch = &pushBatch{partition: owner, dueTime: now.Add(delay)}
		l.batches = append(l.batches, owner.batch)
	}
	batch := owner.batch
	batch.pushes[batch.pushCount] = heldPush{source, input}
	batch.pushCount++
	if batch.size += input.SizeVT(); batch.pushCount == len(batch.pushes) || batch.size >= maxBatchSize {
		l.releaseBatch(now, batch)
	}
	return true
}

// releaseBatch accepts nil. It must precede any other input from the devices of the batch's partition.
func (l *Leader) releaseBatch(now time.Time, batch *pushBatch) {
	if batch == nil || batch.partition.batch != batch {
		return
	}
	batch.partition.batch = nil
	for _, push := range batch.pushes[:batch.pushCount] {
		// After the end of a subscription, its devices get a reset and push again.
		if source := push.source; source.isActive() {
			l.executeDeviceInput(now, source, push.input)
		}
	}
}

// releaseDueBatches keeps the order of the batches. None waits longer than maxBatchDelay.
func (l *Leader) releaseDueBatches(now time.Time) {
	for ; len(l.batches) > 0 && !now.Before(l.batches[0].dueTime); l.batches = l.batches[1:] {
		l.releaseBatch(now, l.batches[0])
		l.batches[0] = nil
	}
}

// GetIterationInterval returns the time that the node should leave between two flushes. It is 0
// unless the node is congested by many small stores, which then share its syncs, its
// messages and its wake-ups.
func (l *Leader) GetIterationInterval() time.Duration {
	if len(l.batches) < minSpacedBatchCount {
		return 0
	}
	return l.load.getLoad(l.load.sampleTime).batchDelay / iterationsPerBatch
}
