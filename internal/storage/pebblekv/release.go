package pebblekv

import (
	"context"
	"slices"
	"time"
)

const (
	releaseCheckInterval = 250 * time.Millisecond
	// A segment of the write-ahead log stays for minSegmentAge, in which most of its
	// transient keys are deleted. All such segments are released when one reaches maxSegmentAge.
	minSegmentAge = 10 * time.Second
	maxSegmentAge = 20 * time.Second
	// maxFlushDelay bounds how long deletions stay in the memtable, where they free no space.
	maxFlushDelay = 30 * time.Second
)

func (p *Pebble) runLogReleaser(ctx context.Context) {
	for p.releaseLog(time.Now()) == nil && sleep(ctx, releaseCheckInterval) {
		p.space.measureSpace()
		p.space.decayWriteSize()
	}
}

// sleep reports whether ctx is still live after duration.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// selectRelease returns the position up to which the log should be released. It requires releaseMutex.
func (p *Pebble) selectRelease(now time.Time) (position uint64, isDue bool) {
	end, boundaries := p.log.End(), p.log.ListBoundaries()
	position, sizeLimit := p.releasedPosition, p.getLogSizeLimit()
	isDue = end-position > sizeLimit || len(boundaries) > 0 && now.Sub(boundaries[0].SealTime) >= maxSegmentAge
	for _, boundary := range boundaries {
		if now.Sub(boundary.SealTime) >= minSegmentAge || end-position > sizeLimit/2 {
			position = boundary.End
		}
	}
	isFlushDue := end > p.flushedPosition && now.Sub(p.flushTime) >= maxFlushDelay
	return position, isDue && len(boundaries) > 0 || isFlushDue
}

// releaseLog, if that is due, makes Pebble's files hold the start of the write-ahead log and releases it.
func (p *Pebble) releaseLog(now time.Time) error {
	p.releaseMutex.Lock()
	defer p.releaseMutex.Unlock()
	position, isDue := p.selectRelease(now)
	if !isDue {
		return nil
	}
	return p.releaseLogUntil(now, position)
}

// releaseLogUntil requires releaseMutex.
func (p *Pebble) releaseLogUntil(now time.Time, position uint64) error {
	p.writeMutex.Lock()
	buckets := slices.Clone(p.transient.ordered)
	p.writeMutex.Unlock()
	if err := p.spillBuckets(buckets, position); err != nil {
		return err
	}
	p.writeMutex.Lock()
	p.releasedPosition, p.flushedPosition, p.flushTime = position, p.log.End(), now
	err := p.commit(p.db.NewBatch())
	p.writeMutex.Unlock()
	if err == nil {
		err = p.runUntilFailure(p.db.Flush)
	}
	if err != nil {
		p.fail(err)
		return p.Err()
	}
	if err := p.log.Release(position); err != nil {
		p.reportBackgroundError(err)
	}
	return nil
}

// spillBuckets moves the items up to maxPosition to Pebble. It locks for one bucket at a time, so that writes wait only briefly.
func (p *Pebble) spillBuckets(buckets []*bucket, maxPosition uint64) error {
	for _, current := range buckets {
		p.writeMutex.Lock()
		batch := p.db.NewBatch()
		current.spillItems(batch, maxPosition)
		err := p.commitUnlessEmpty(batch)
		p.writeMutex.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}
