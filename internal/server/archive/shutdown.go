package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// flushStallTimeout ends a Flush during which the bucket has answered no request for so long, beyond the time for the running uploads.
const flushStallTimeout = 5 * time.Second

// BeginShutdown starts all uploads, and keeps their writers beyond their terms. If all nodes stop, no successor continues them.
func (a *Archiver) BeginShutdown() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isStopping = true
	// A failure closes its writer, and no other opens without a majority.
	a.meter.RetriesForever.Store(true)
	for _, task := range a.partitions {
		task.requestUpload()
	}
}

// Flush returns nil once each partition has been uploaded as far as this node had applied it before the
// call, or another node has taken its upload over. It waits for as long as the bucket makes progress.
func (a *Archiver) Flush(ctx context.Context) (firstErr error) {
	callTime := time.Now()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go a.watchProgress(ctx, cancel)
	a.mutex.Lock()
	tasks := slices.Collect(maps.Values(a.partitions))
	a.mutex.Unlock()
	for _, task := range tasks {
		task.requestUpload()
	}
	for _, task := range tasks {
		if err := task.waitForUpload(ctx, callTime); err != nil && !errors.Is(err, ErrNotLeader) {
			firstErr = cmp.Or(firstErr, fmt.Errorf("upload partition %d: %w", task.partition, err))
		}
	}
	return firstErr
}

func (a *Archiver) watchProgress(ctx context.Context, cancel context.CancelCauseFunc) {
	timeout := flushStallTimeout
	for answerCount, progressTime := uint64(0), time.Now(); time.Since(progressTime) < timeout; {
		select {
		case <-time.After(flushStallTimeout / 16):
		case <-ctx.Done():
			return
		}
		timeout = flushStallTimeout + a.meter.ComputeUploadTimeout()
		if count := a.meter.AnswerCount.Load(); count != answerCount {
			answerCount, progressTime = count, time.Now()
		}
	}
	cancel(fmt.Errorf("no request to %s has succeeded for %v", a.config.Bucket.Locate(""), timeout))
}
