package archive

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Pushes may extend the backlog of a partition, and that of the node, until its upload takes a few seconds at the rate
// that the bucket has demonstrated. Further pushes get that rate. Their budget grows with the time and not with the
// bucket's answers, so an outage makes no push slower than it was, and a failed or overdue request ends the limit.

const (
	// The backlogs are shares of the maximum lag. An event may wait for the running upload, and then for its own.
	// The node's backlog also has half an interval of ordinary pushes.
	partitionBacklogShare, nodeBacklogShare = 0.25, 0.33
	partitionSampleCount, nodeSampleCount   = 16, 256
	// A request is overdue after overdueMargin and twice its expected duration, or after maxOverdueTimeout.
	overdueMargin, maxOverdueTimeout = 2 * time.Second, 15 * time.Second
	// An overdue request that was outageFactor times as slow as the previous one has waited for the end of an outage.
	outageFactor = 8
	// packDuration is the time for which the write of a pack should last at most, unless the bucket's latency is high.
	packDuration = 1500 * time.Millisecond
	// A pack, and the pushes that start an upload early, are at most probeFactor times as large as earlier ones, so that a slow bucket shows soon.
	probeFactor = 4
	// The bytes in transit at most double or halve in a round of writes, until one takes transitDuration plus the latency.
	// More would only delay the oldest packs, and time out. A latency above transitDuration is probably that of a queue.
	transitDuration, minTransitCount = 3 * time.Second, 2
)

// pushPacer relates the pushes of a node to its uploads. It is safe for concurrent use.
type pushPacer struct {
	limits sizeLimits
	maxLag time.Duration
	// transit bounds the bytes of the packs that uploads are writing.
	transit ageSemaphore
	mutex   sync.Mutex
	budget  pushBudget
	// While uploadCount is positive, the bucket is overdue after overdueTime.
	uploadCount int
	overdueTime time.Time
	// writeCount counts the packs in transit, and writeTime is its integral up to writeChangeTime.
	writeCount      int
	writeTime       time.Duration
	writeChangeTime time.Time
	refusalTime     time.Time
	// lastLatency is the duration of the latest request for any manifest.
	lastLatency time.Duration
	// lastSample is the latest that began after outageEndTime, or has set it.
	lastSample    writeSample
	outageEndTime time.Time
}

func newPushPacer(limits sizeLimits, maxLag time.Duration) *pushPacer {
	p := &pushPacer{limits: limits, maxLag: maxLag, transit: ageSemaphore{minHolderCount: minTransitCount, capacity: int64(limits.pack / 4)}}
	p.initializeBudget(&p.budget, nodeBacklogShare, nodeSampleCount)
	return p
}

func (p *pushPacer) initializeBudget(budget *pushBudget, backlogShare float64, sampleCount int) {
	budget.rateEstimator = rateEstimator{maxSampleCount: sampleCount, minSize: p.limits.pack / 8}
	budget.backlogDuration = time.Duration(backlogShare * float64(p.maxLag))
	budget.update(time.Now(), false)
}

// partitionPacer is the part of a pushPacer for one partition's uploads. pushPacer.mutex guards the fields that are not atomic.
type partitionPacer struct {
	node   *pushPacer
	budget pushBudget
	// isExempt holds from a failed upload until the next progress. The node's backlog then omits the partition.
	isExempt atomic.Bool
	// triggerSize is the pendingSize that starts an upload before the interval has passed.
	triggerSize   atomic.Int64
	maxUploadSize int64
	maxSampleSize int
	// latencies holds the durations of the last two requests for the manifest.
	latencies [2]time.Duration
	// eventTime is the priority of the running upload, to which it belongs.
	eventTime time.Time
}

func (p *pushPacer) addPartition() *partitionPacer {
	added := &partitionPacer{node: p}
	p.initializeBudget(&added.budget, partitionBacklogShare, partitionSampleCount)
	added.triggerSize.Store(int64(added.budget.minSize))
	return added
}

// ChargePush counts size bytes for a store that this node leads. It returns false instead if mayRefuse,
// and the client outruns its share of the bucket. It never waits for an upload.
func (a *Archiver) ChargePush(partition uint64, storeID, clientID string, size int, mayRefuse bool) (isAdmitted bool) {
	value, isFound := a.tasksByPartition.Load(partition)
	if !isFound {
		return true
	}
	task := value.(*partitionTask)
	isAdmitted, isUploadDue := task.pacer.chargePush(pusherID{storeID, clientID}, int64(size), mayRefuse)
	if isUploadDue {
		task.requestUpload()
	}
	return isAdmitted
}

// chargePush takes no lock while the uploads keep up.
func (p *partitionPacer) chargePush(id pusherID, size int64, mayRefuse bool) (isAdmitted, isUploadDue bool) {
	if p.isExempt.Load() {
		return true, false
	}
	budgets, chargedSizes := [...]*pushBudget{&p.budget, &p.node.budget}, [...]int64{size, size}
	if min(budgets[0].remainingSize.Load(), budgets[1].remainingSize.Load()) < size {
		p.node.mutex.Lock()
		defer p.node.mutex.Unlock()
		now, isFree := time.Now(), false
		switch {
		// A push that waits for its partition must not hold the node's credit.
		case budgets[0].mayAdmit(now, id, size) && budgets[1].mayAdmit(now, id, size):
		case p.node.uploadCount > 0 && now.After(p.node.overdueTime):
			// A debt would stop the store after the outage.
			isFree = true
		case mayRefuse:
			p.node.refusalTime = now
			// The link must not be idle meanwhile, and the estimate may be outdated.
			return false, p.budget.pendingSize.Load() > 0
		}
		for index, budget := range budgets {
			if chargedSizes[index] = budget.chargePush(now, id, size); isFree {
				chargedSizes[index] = 0
			}
		}
	}
	for index, budget := range budgets {
		budget.remainingSize.Add(-chargedSizes[index])
		budget.pendingSize.Add(size)
	}
	return true, p.budget.pendingSize.Load() >= p.triggerSize.Load()
}

func (p *partitionPacer) getLatency() time.Duration { return min(p.latencies[0], p.latencies[1]) }

// setUploadSize requires the mutex.
func (p *partitionPacer) setUploadSize(size int64, hasProgress bool) {
	size, now, limits := max(size, 0), time.Now(), p.node.limits
	p.node.budget.uploadSize, p.budget.uploadSize = p.node.budget.uploadSize+size-p.budget.uploadSize, size
	p.budget.update(now, hasProgress)
	p.node.budget.update(now, hasProgress)
	p.triggerSize.Store(max(min(p.budget.getMaxBacklogSize()/2, probeFactor*p.maxUploadSize, int64(limits.upload/2)), int64(p.budget.minSize)))
}

// takePendingSize requires the mutex.
func (p *partitionPacer) takePendingSize() int64 {
	size := p.budget.pendingSize.Swap(0)
	p.node.budget.pendingSize.Add(-size)
	return size
}

// computePackSize requires the mutex. It returns the bytes of records after which a pack ends early, so that a slow bucket shows its progress.
func (p *partitionPacer) computePackSize() int64 {
	const latencyFactor = 8
	share := max(packDuration, latencyFactor*p.getLatency()).Seconds() / p.budget.backlogDuration.Seconds()
	size := min(int64(min(share, 1)*float64(p.budget.getMaxBacklogSize())), probeFactor*int64(p.maxSampleSize))
	return max(size, int64(p.budget.minSize))
}

// expectProgress requires the mutex. It sets the time by which the bucket must have answered again.
func (p *partitionPacer) expectProgress() {
	node, expected := p.node, p.getLatency().Seconds()
	if node.budget.rate > 0 {
		packSize := min(p.computePackSize(), int64(max(node.limits.pack, node.lastSample.size)))
		expected = max(expected, float64(min(node.budget.uploadSize, int64(max(node.uploadCount, 1))*packSize))/node.budget.rate)
	}
	node.overdueTime = time.Now().Add(time.Duration(min(overdueMargin.Seconds()+2*expected, maxOverdueTimeout.Seconds()) * float64(time.Second)))
}

// beginUpload moves the pending pushes into an upload. endUpload must follow.
func (p *partitionPacer) beginUpload(eventTime time.Time) {
	p.eventTime = eventTime
	p.node.mutex.Lock()
	defer p.node.mutex.Unlock()
	size := p.takePendingSize()
	p.maxUploadSize = max(p.maxUploadSize, size)
	p.setUploadSize(p.budget.uploadSize+size, false)
	if p.node.uploadCount++; p.node.uploadCount == 1 {
		p.expectProgress()
	}
}

// endUpload gets the bytes that the upload has left in the backlog, or its failure.
func (p *partitionPacer) endUpload(backlogSize int64, err error) {
	p.node.mutex.Lock()
	defer p.node.mutex.Unlock()
	p.node.uploadCount--
	if p.isExempt.Store(err != nil); err != nil {
		p.takePendingSize()
	}
	p.setUploadSize(backlogSize, false)
}

// close removes the partition from the node's backlog.
func (p *partitionPacer) close() {
	p.node.mutex.Lock()
	defer p.node.mutex.Unlock()
	p.isExempt.Store(true)
	p.takePendingSize()
	p.setUploadSize(0, false)
}

// recordLatency follows a small request that began at startTime and has succeeded.
func (p *partitionPacer) recordLatency(startTime time.Time) {
	p.node.mutex.Lock()
	defer p.node.mutex.Unlock()
	p.latencies = [2]time.Duration{p.latencies[1], time.Since(startTime)}
	p.node.lastLatency = p.latencies[1]
	if latency := p.getLatency(); len(p.budget.samples) == 0 && latency > 0 {
		// A partition writes one pack at a time.
		p.budget.rate = computeRate(p.node.limits.pack, latency)
		p.budget.update(time.Now(), true)
	}
	p.expectProgress()
}

// addWriteCount requires the mutex. It returns writeTime.
func (p *pushPacer) addWriteCount(change int) time.Duration {
	p.writeTime += time.Duration(p.writeCount) * time.Since(p.writeChangeTime)
	p.writeCount, p.writeChangeTime = p.writeCount+change, time.Now()
	return p.writeTime
}

// measureWrite calls write for a pack of packSize bytes, with size bytes of records, whose building began at startTime.
// isFull means that the pack had no memory to grow. It returns the next result of computePackSize.
func (p *partitionPacer) measureWrite(ctx context.Context, size, packSize int, isFull bool, startTime time.Time, write func() error) (maxRecordSize int64, _ error) {
	node, buildDuration := p.node, time.Since(startTime)
	release, err := node.transit.acquire(ctx, p.eventTime, int64(packSize), 0)
	if err != nil {
		return 0, err
	}
	defer release()
	startTime = time.Now().Add(-buildDuration)
	node.mutex.Lock()
	earlierWriteTime := node.addWriteCount(1)
	node.mutex.Unlock()
	err = write()
	node.mutex.Lock()
	defer node.mutex.Unlock()
	writeTime := node.addWriteCount(-1) - earlierWriteTime
	targetDuration := transitDuration + min(node.lastLatency, transitDuration)
	if growth := max(1-float64(time.Since(startTime)-buildDuration)/float64(targetDuration), -0.5); err == nil || growth < 0 {
		node.transit.addCapacity(int64(growth*float64(packSize)), int64(node.budget.minSize))
	}
	if err != nil {
		return 0, err
	}
	fill := float64(packSize) / float64(node.limits.pack)
	if isFull {
		fill = 1
	}
	sample := newWriteSample(max(size, packSize), fill, startTime, p.getLatency())
	if !startTime.Before(node.outageEndTime) {
		if sample.endTime.After(node.overdueTime) && outageFactor*sample.getRate() < node.lastSample.getRate() {
			// If the bucket has become so slow, the next sample says so too.
			node.outageEndTime = sample.endTime
		} else {
			p.budget.addSample(sample, 1)
			node.budget.addSample(sample, float64(writeTime)/float64(max(sample.endTime.Sub(startTime), 1)))
		}
		node.lastSample = sample
	}
	if float64(time.Since(p.eventTime)) > lateLagShare*float64(node.maxLag) {
		node.budget.lateUploadTime = time.Now()
	}
	p.maxSampleSize = max(p.maxSampleSize, size)
	p.isExempt.Store(false)
	p.setUploadSize(p.budget.uploadSize-int64(size), true)
	p.expectProgress()
	return p.computePackSize(), nil
}

// isLimiting reports whether the uploads need all of the bucket's bandwidth.
func (p *pushPacer) isLimiting() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.refusalTime) < p.maxLag
}

// computeLateDuration returns the duration after which an upload gets a larger part of a saturated link, or 0.
// Writes share the link equally, so a stream of small uploads would otherwise starve a large one.
func (p *pushPacer) computeLateDuration() time.Duration {
	const requestCount = 3
	if !p.isLimiting() {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return transitDuration + requestCount*p.lastLatency
}

// uploadPlan bounds an upload, so that no store's events wait for another's backlog.
type uploadPlan struct {
	// Each store contributes backlogShare of its backlog. maxSize and maxPackSize count bytes of records.
	backlogShare         float64
	maxSize, maxPackSize int64
}

func (p *partitionPacer) planUpload() uploadPlan {
	p.node.mutex.Lock()
	defer p.node.mutex.Unlock()
	maxSize := p.budget.getMaxBacklogSize()
	share := float64(min(maxSize, int64(p.node.limits.upload))) / float64(p.budget.uploadSize+1)
	// The backlog is an estimate, and unknown after a failure.
	return uploadPlan{min(share, 1), 2 * maxSize, p.computePackSize()}
}
