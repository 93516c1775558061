package admission

import (
	"runtime"
	"sync"
	"time"
)

const (
	// The shares of the processors for the flushes of all feeds. The kernel and the
	// network interface need about as much again for the same packets.
	flushShare        = 0.2
	catchUpFlushShare = 0.1

	budgetPeriod = 200 * time.Millisecond
	// maxBatchSize is where a socket write has become cheap beside its events.
	maxBatchSize = 32
	// maxBatchStep bounds the factor by which one period changes the batch size.
	maxBatchStep = 1.5
)

// FlushBudget limits the processor time of a node's live socket writes, which cost
// the same whatever they carry. Beyond the budget, flushes wait for more events.
// That delays busy stores least, since they collect a batch soonest.
type FlushBudget struct {
	lane      *Lane
	coreCount int

	mutex       sync.Mutex
	periodStart time.Time
	busyTime    time.Duration
	batchSize   float64
}

// NewFlushBudget returns a budget that is smaller while reads wait in lane.
func NewFlushBudget(lane *Lane) *FlushBudget {
	return &FlushBudget{lane: lane, coreCount: runtime.GOMAXPROCS(0), batchSize: 1}
}

// Charge records a flush. It returns the number of events that a flush should carry.
func (b *FlushBudget) Charge(now time.Time, duration time.Duration) (batchSize float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.busyTime += duration
	if elapsed := now.Sub(b.periodStart); elapsed >= budgetPeriod {
		share := flushShare
		if b.lane.GetDelay() > minMoveDelay {
			share = catchUpFlushShare
		}
		usage := b.busyTime.Seconds() / (share * float64(b.coreCount) * elapsed.Seconds())
		b.batchSize = min(max(b.batchSize*min(usage, maxBatchStep), 1), maxBatchSize)
		b.periodStart, b.busyTime = now, 0
	}
	return b.batchSize
}
