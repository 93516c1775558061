package archive

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// fairnessPeriod is the time over which the clients' pushes are compared.
	fairnessPeriod = time.Second
	// While pushes wait, the backlog's limit falls to pacedBacklogShare of itself. Partitions that take turns make
	// the oldest event twice as old as the backlog is long, and the estimate of a saturated link is somewhat too high.
	pacedBacklogShare = 0.6
	// It halves again while uploads store events that are older than lateLagShare of the maximum lag.
	lateLagShare = 0.6
)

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
	queue         pushQueue
	// From newStoreTime on, the first push of another store may pass the queue.
	periodStart, newStoreTime   time.Time
	refusalTime, lateUploadTime time.Time
}

func (b *pushBudget) getMaxBacklogSize() int64 {
	const unlimitedSize = math.MaxInt64 / 4
	if b.rate == 0 {
		return unlimitedSize
	}
	return int64(min(b.rate*b.backlogDuration.Seconds(), unlimitedSize))
}

func (b *pushBudget) getBacklogSize() int64 { return b.uploadSize + b.pendingSize.Load() }

func (b *pushBudget) refill(now time.Time) {
	b.remainingSize.Add(int64(b.refillRate * now.Sub(b.refillTime).Seconds()))
	if b.refillTime = now; now.Sub(b.periodStart) >= fairnessPeriod {
		b.periodStart = now
		b.remainingSize.Add(b.queue.startPeriod(now))
	}
}

// serveQueue leaves no remainingSize while a push waits.
func (b *pushBudget) serveQueue() {
	for len(b.queue.waiters) > 0 && b.remainingSize.Load() > 0 {
		b.remainingSize.Add(-b.queue.grantCredit())
	}
}

// update follows each change of the rate or of uploadSize. A backlog that is too large leaves half of the rate for its reduction,
// but only if hasProgress, because it also grows in an outage.
func (b *pushBudget) update(now time.Time, hasProgress bool) {
	b.refill(now)
	b.serveQueue()
	maxSize := b.getMaxBacklogSize()
	if now.Sub(b.refusalTime) < pusherTimeout {
		if maxSize = int64(pacedBacklogShare * float64(maxSize)); now.Sub(b.lateUploadTime) < transitDuration {
			maxSize /= 2
		}
	}
	freeSize := maxSize - b.getBacklogSize() - b.queue.creditSize
	// A store that has not used its rate keeps a part of it for a burst.
	b.remainingSize.Store(max(min(b.remainingSize.Load(), maxSize/4), freeSize))
	b.serveQueue()
	if refillRate := b.rate * min(max(1+2*float64(freeSize)/float64(maxSize+1), 0.5), 1); hasProgress || refillRate > b.refillRate {
		b.refillRate = refillRate
	}
}

// mayAdmit queues a push that it refuses. Up to half of the rate passes the queue in equal shares, and a quarter in the first
// pushes of stores. So only the clients that cause the backlog wait.
func (b *pushBudget) mayAdmit(now time.Time, id pusherID, size int64) bool {
	b.refill(now)
	b.serveQueue()
	isNewStore := b.queue.clientCounts[id.storeID] == 0
	sender := b.queue.getPusher(now, id)
	storeRate := b.refillRate / float64(len(b.queue.clientCounts))
	share := int64(storeRate*fairnessPeriod.Seconds()) / 2 / int64(b.queue.clientCounts[id.storeID])
	switch {
	// A repeated push may have grown.
	case b.remainingSize.Load() > 0, size <= 2*sender.creditSize, sender.periodSize+size <= share:
	// The credit of clients that have left must not leave the link idle.
	case b.getBacklogSize() < b.getMaxBacklogSize()/8:
	case isNewStore && !now.Before(b.newStoreTime):
		b.newStoreTime = now.Add(time.Duration(min(4*float64(size)/b.refillRate, time.Hour.Seconds()) * float64(time.Second)))
	default:
		b.refusalTime = now
		b.queue.enqueue(sender, id.storeID, size, int64(storeRate*pusherTimeout.Seconds()))
		return false
	}
	return true
}

// chargePush follows mayAdmit for a push that is admitted after all. It returns the bytes that remainingSize has yet to pay.
func (b *pushBudget) chargePush(now time.Time, id pusherID, size int64) (uncoveredSize int64) {
	return b.queue.spendCredit(b.queue.getPusher(now, id), id.storeID, size)
}
