package archive

import (
	"math"
	"sync/atomic"
	"time"
)

// fairnessPeriod is the time over which the stores' pushes are compared.
const fairnessPeriod = time.Second

// pushBudget is the token bucket of one backlog. pushPacer.mutex guards the fields that are not atomic.
type pushBudget struct {
	rateEstimator
	backlogDuration time.Duration
	// pendingSize counts the admitted bytes that no upload has taken, and uploadSize the rest of the backlog.
	pendingSize atomic.Int64
	uploadSize  int64
	// remainingSize is negative after a push that has exceeded it. It grows by refillRate bytes per second from refillTime on.
	remainingSize atomic.Int64
	refillRate    float64
	refillTime    time.Time
	// storeSizes has the bytes that each store has pushed beyond the backlog's limit since periodStart.
	storeSizes         map[string]int
	periodStart        time.Time
	previousStoreCount int
}

func (b *pushBudget) getMaxBacklogSize() int64 {
	const unlimitedSize = math.MaxInt64 / 4
	if b.rate == 0 {
		return unlimitedSize
	}
	return int64(min(b.rate*b.backlogDuration.Seconds(), unlimitedSize))
}

func (b *pushBudget) refill(now time.Time) {
	b.remainingSize.Add(int64(b.refillRate * now.Sub(b.refillTime).Seconds()))
	b.refillTime = now
}

// update follows each change of the rate or of uploadSize. A backlog that is too large leaves half of the rate for its reduction,
// but only if hasProgress, because it also grows in an outage.
func (b *pushBudget) update(now time.Time, hasProgress bool) {
	b.refill(now)
	maxSize := b.getMaxBacklogSize()
	freeSize := maxSize - b.uploadSize - b.pendingSize.Load()
	// A store that has not used its rate keeps a part of it for a burst.
	b.remainingSize.Store(max(min(b.remainingSize.Load(), maxSize/4), freeSize))
	if refillRate := b.rate * min(max(1+2*float64(freeSize)/float64(maxSize+1), 0.5), 1); hasProgress || refillRate > b.refillRate {
		b.refillRate = refillRate
	}
}

// mayAdmit reserves half of the rate for equal shares, and prefers each store's first push of a period. So only the stores that cause the backlog wait.
func (b *pushBudget) mayAdmit(now time.Time, storeID string, size int) bool {
	if b.refill(now); now.Sub(b.periodStart) >= fairnessPeriod {
		b.storeSizes, b.periodStart, b.previousStoreCount = map[string]int{}, now, len(b.storeSizes)
	}
	usedSize := b.storeSizes[storeID]
	b.storeSizes[storeID] = usedSize
	periodSize, remainingSize := int64(b.refillRate*fairnessPeriod.Seconds()), b.remainingSize.Load()
	share := periodSize / 2 / int64(max(len(b.storeSizes), b.previousStoreCount))
	return remainingSize > 0 || int64(usedSize+size) <= share || usedSize == 0 && remainingSize > -periodSize
}
