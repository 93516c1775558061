package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/server/objectstore"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// A single failure is usually a change of leadership, which the status should not report.
	minReportedFailureCount = 3
	idleCheckIntervalCount  = 16
	// garbageInterval bounds the life of a pack whose upload has ended after its writer.
	garbageInterval = 6 * time.Hour
	maxRepackDelay  = 10 * time.Minute
	// While pushes wait for the bucket's bandwidth, a repack waits too, until the partition has maxPostponedRunCount runs.
	maxPostponedRunCount = 4 * minRepackedRunCount
	// An attempt that starts over maxStartDelay after its due time may follow a pause in which the term has ended.
	maxStartDelay       = 500 * time.Millisecond
	confirmationTimeout = time.Second
)

// failures counts the attempts since the last success.
type failures struct {
	count   int
	lastErr error
}

func (f *failures) recordResult(err error) {
	if f.count, f.lastErr = f.count+1, err; err == nil {
		f.count = 0
	}
}

func (f *failures) getLastingError() error {
	if f.count < minReportedFailureCount {
		return nil
	}
	return f.lastErr
}

func (f *failures) computeDelay(minDelay, maxDelay time.Duration) time.Duration {
	return min(minDelay<<min(f.count-1, 16), maxDelay)
}

// partitionTask runs the writers of one term. After the term it opens none, but makes a last
// upload with the one that it has, because a partition that has lost its majority gets no successor.
type partitionTask struct {
	*Archiver
	partition, term uint64
	ctx             context.Context
	cancel          context.CancelFunc
	done, isDue     chan struct{}
	pacer           *partitionPacer

	// Archiver.mutex guards the following fields. attemptEnded is closed and replaced after each upload.
	completeTime, attemptTime time.Time
	deposalTime               time.Time
	uploads, repacks          failures
	attemptEnded              chan struct{}
	keepReason                string
	verification              verification

	// writer is nil after a failure. stopRepacks waits for its repacks, which isRepackDue wakes.
	writer      *writer
	checkTime   time.Time
	stopRepacks func()
	isRepackDue chan struct{}
	// isTermUnconfirmed holds from a late attempt until ConfirmLeadership succeeds.
	isTermUnconfirmed bool
}

func (a *Archiver) newTask(ctx context.Context, partition, term uint64) *partitionTask {
	task := &partitionTask{
		Archiver: a, partition: partition, term: term, pacer: a.nodePacer.addPartition(),
		done: make(chan struct{}), isDue: make(chan struct{}, 1), attemptEnded: make(chan struct{}), isRepackDue: make(chan struct{}, 1),
	}
	task.ctx, task.cancel = context.WithCancel(ctx)
	return task
}

func signal(target chan struct{}) {
	select {
	case target <- struct{}{}:
	default:
	}
}

// isDeposed requires Archiver.mutex.
func (t *partitionTask) isDeposed() bool { return !t.deposalTime.IsZero() }

// isLeading requires Archiver.mutex.
func (t *partitionTask) isLeading() bool { return t.ctx.Err() == nil && !t.isDeposed() }

func (t *partitionTask) checkDeposed() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isDeposed()
}

// isFinished reports whether a deposed task has nothing more to upload, or cannot.
func (t *partitionTask) isFinished() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isDeposed() && (t.writer == nil || t.uploads.count > 0 || !t.isStopping && !t.completeTime.Before(t.deposalTime))
}

func (t *partitionTask) requestUpload() { signal(t.isDue) }

// waitForUpload returns the result of the uploads that begin after callTime.
func (t *partitionTask) waitForUpload(ctx context.Context, callTime time.Time) error {
	for {
		t.mutex.Lock()
		isComplete, hasAttempted, err, attemptEnded := !t.completeTime.Before(callTime), !t.attemptTime.Before(callTime), t.uploads.getLastingError(), t.attemptEnded
		t.mutex.Unlock()
		if isComplete {
			return nil
		} else if hasAttempted && err != nil {
			return err
		}
		select {
		case <-attemptEnded:
		case <-t.ctx.Done():
			t.mutex.Lock()
			defer t.mutex.Unlock()
			// Only a conflict shows that a successor has a writer.
			if err := t.uploads.lastErr; err != nil && !t.attemptTime.Before(callTime) && !errors.Is(err, objectstore.ErrConflict) && !errors.Is(err, errWriterEnded) {
				return err
			}
			return ErrNotLeader
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (t *partitionTask) run() {
	defer close(t.done)
	defer t.pacer.close()
	defer t.closeWriter()
	defer t.cancel()
	for dueTime := time.Now(); t.ctx.Err() == nil && !t.isFinished(); {
		delay := t.attemptUpload(dueTime)
		dueTime = time.Now().Add(delay)
		if t.isFinished() {
			return
		} else if delay <= 0 {
			// Concurrent timers that have already expired crash the race detector in a synctest bubble (golang/go#78156).
			continue
		}
		select {
		case <-time.After(delay):
		case <-t.isDue:
		case <-t.ctx.Done():
		}
	}
}

// estimateEventTime returns a time before the oldest event that the archive lacks. The result is at most half of the
// maximum lag before the latest attempt, so that a partition with a long backlog takes turns with the others.
func (t *partitionTask) estimateEventTime() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.MaxFunc([]time.Time{t.lagStarts[t.partition].time, t.attemptTime.Add(-t.config.getMaxLag() / 2)}, time.Time.Compare)
}

// attemptUpload returns the time until the next attempt.
func (t *partitionTask) attemptUpload(dueTime time.Time) time.Duration {
	eventTime := t.estimateEventTime()
	release, err := t.uploadSlots.acquire(t.ctx, eventTime, 1, t.nodePacer.computeLateDuration())
	if err != nil {
		return 0
	}
	startTime := time.Now()
	t.pacer.beginUpload(eventTime)
	storeErr, err := t.uploadAndVerify(startTime)
	var backlogSize int64
	if release(); err == nil {
		backlogSize = t.writer.backlogSize
	}
	t.pacer.endUpload(backlogSize, err)
	isComplete := err == nil && storeErr == nil && len(t.writer.backlog) == 0
	t.isTermUnconfirmed = t.isTermUnconfirmed || startTime.Sub(dueTime) > maxStartDelay
	if isComplete {
		t.writer.markComplete()
		t.confirmTerm()
	}
	if err != nil {
		t.closeWriter()
	} else if !errors.Is(storeErr, storage.ErrArchiveUnavailable) && !t.checkDeposed() {
		// The archive lacks evicted events otherwise, and a repack would invalidate the manifest that has them.
		signal(t.isRepackDue)
	}
	// The last upload of a term competes with the first of the next one.
	if err = cmp.Or(err, storeErr); !errors.Is(err, objectstore.ErrConflict) || t.uploads.count > 0 {
		t.reportError(err)
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.uploads.recordResult(err); t.writer != nil {
		if t.keepReason = t.writer.describeKeptStores(); !t.writer.completeTime.IsZero() {
			t.recordLag(t.partition, lagStart{t.writer.completeTime, true})
		}
	}
	close(t.attemptEnded)
	t.attemptTime, t.attemptEnded = startTime, make(chan struct{})
	switch {
	case err != nil:
		return t.uploads.computeDelay(t.getMinRetryDelay(), t.config.Interval)
	case !isComplete:
		return 0
	}
	if t.completeTime = startTime; !t.isDeposed() {
		if t.isTermUnconfirmed {
			return t.getMinRetryDelay()
		}
		t.recordLag(t.partition, lagStart{startTime, true})
	}
	// The golden ratio spreads the partitions evenly over the interval.
	_, fraction := math.Modf(float64(t.partition) * math.Phi)
	interval, phase := t.config.Interval, time.Duration(fraction*float64(t.config.Interval))
	return min(startTime.Add(-phase).Truncate(interval).Add(phase+interval).Sub(startTime), interval) - time.Since(startTime)
}

// confirmTerm is needed because an upload without changes sends no request that a successor would fence.
func (t *partitionTask) confirmTerm() {
	if t.isTermUnconfirmed && !t.checkDeposed() {
		ctx, cancel := context.WithTimeout(t.ctx, confirmationTimeout)
		defer cancel()
		t.isTermUnconfirmed = t.config.ConfirmLeadership(ctx, t.partition, t.term) != nil
	}
}

func (t *partitionTask) uploadOnce(startTime time.Time, deletingIDs ...string) (storeErr, err error) {
	if t.writer != nil && time.Since(t.checkTime) >= idleCheckIntervalCount*t.config.Interval {
		// Without changes, nothing else would show that the archive is gone or replaced.
		if err := cmp.Or(t.claim(t.ctx), t.writer.checkManifest(t.ctx)); err != nil {
			return nil, err
		}
		t.checkTime = time.Now()
	}
	isDeposed := t.checkDeposed()
	if t.writer == nil && isDeposed {
		return nil, errWriterEnded
	} else if t.writer == nil {
		t.checkTime = time.Now()
		if err := t.claim(t.ctx); err != nil {
			return nil, err
		}
		if t.writer, err = t.openWriter(t.ctx, t.partition, t.term, t.pacer); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithCancel(t.ctx)
		var repacks sync.WaitGroup
		opened := t.writer
		repacks.Go(func() { t.runRepacks(ctx, opened) })
		t.stopRepacks = func() {
			cancel()
			repacks.Wait()
		}
	}
	t.writer.mayBeStale = isDeposed
	return t.writer.uploadChanges(t.ctx, startTime, deletingIDs...)
}

func (t *partitionTask) closeWriter() {
	if t.writer != nil {
		t.stopRepacks()
		t.writer.tracker.Close()
		t.writer = nil
	}
}

func (t *partitionTask) reportError(err error) {
	if err == nil || t.ctx.Err() != nil || errors.Is(err, errWriterEnded) || errors.Is(err, storage.ErrTrackerEnded) {
		return
	}
	t.warnings.Do(func() { t.config.Logger.Warn("cannot update the archive", "partition", t.partition, "error", err) })
	if t.config.ObserveError != nil {
		t.config.ObserveError(t.partition, err)
	}
}

// runRepacks runs beside the uploads, which a long repack must not delay.
func (t *partitionTask) runRepacks(ctx context.Context, target *writer) {
	var garbageTime, retryTime time.Time
	for {
		select {
		case <-t.isRepackDue:
		case <-ctx.Done():
			return
		}
		manifest, _ := target.getManifest()
		isGarbageDue := time.Since(garbageTime) >= garbageInterval && target.mayDeleteUnknownPacks()
		isPostponed := t.nodePacer.isLimiting() && len(manifest.GetRuns()) < maxPostponedRunCount
		if isPostponed || time.Now().Before(retryTime) || t.isRestoreSource() || !isGarbageDue && selectRepack(manifest.GetRuns(), t.config.limits) < 0 {
			continue
		}
		release, err := acquireSlot(ctx, t.repackSlots)
		if err != nil {
			return
		}
		if isGarbageDue {
			err, garbageTime = target.deleteGarbage(ctx, ""), time.Now()
		}
		// A missing permission to delete must not stop the repacks.
		err = cmp.Or(target.repackRuns(ctx), err)
		if release(); ctx.Err() != nil {
			return
		}
		t.reportError(err)
		t.mutex.Lock()
		if t.repacks.recordResult(err); err != nil {
			garbageTime, retryTime = time.Time{}, time.Now().Add(t.repacks.computeDelay(t.config.Interval/2, maxRepackDelay))
		}
		t.mutex.Unlock()
	}
}
