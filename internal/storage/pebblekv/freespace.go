package pebblekv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The write-ahead log and a running compaction hold second copies of data. This file bounds both by the free space:
//
//   - A compaction is abandoned below its reserve and retried later. Once writes stall for it, it runs regardless.
//   - Pushes leave room for level 0, the base level and half of the reserve, because no deletion frees space before those are compacted.
//   - A snapshot or the copy of a repair waits for level 0, and fails below half of the reserve. The node keeps running.
//   - With little space, an idle node reclaims one table at a time, whose live data must fit above a compaction's reserve.
const (
	// The log may take a share of the free space, but at least minLogSegmentCount segments.
	logSpaceDivisor    = 8
	minLogSegmentCount = 2
	// One compaction may copy all of level 0, so bulk writes keep that below a share of the free space.
	levelZeroSpaceDivisor = 4
	// A compaction leaves a multiple of the log's limit to the log and to flushes. More would keep it from freeing deleted data.
	compactionReserveFactor = 2
	// The reserve is a share of the volume, up to a size.
	reserveDivisor, maxReserve = 8, 1 << 30
	// New data leaves a share of the reserve beyond the input of a compaction of level 0.
	compactionMarginDivisor = 2
	// maxBaseLevelSize is for the largest reserve. A smaller one divides it by up to maxLevelDivisor.
	maxBaseLevelSize, maxLevelDivisor = 256 << 20, 16
	// A bulk write restores redundancy, so it may use a part of the reserve. For bulkPriorityPeriod after one, compactions leave a share of the volume.
	compactionReserveDivisor, maxCompactionReserve = 4, 128 << 20
	bulkReserveDivisor                             = 2
	bulkPriorityPeriod                             = 10 * time.Second
	bulkSpaceTimeout                               = 2 * time.Second
	// Otherwise they leave this multiple of recentWriteSize, up to that share.
	recentWriteFactor = 8
	bulkRetryInterval = 20 * time.Millisecond
	// spaceCheckSize is the output of a compaction between two measurements.
	spaceCheckSize = 1 << 20
	// The delay after a refused compaction doubles while further ones are refused.
	minCompactionRetryDelay = 2 * time.Second
	maxCompactionRetryDelay = time.Minute
	// minRetrySpaceGain is the growth of the free space, in bytes, that ends that delay.
	minRetrySpaceGain = 32 << 20
)

// errLowSpace does not fail the engine.
var errLowSpace = errors.New("too little free disk space")

// spaceGuard knows the free space of the engine's volume.
type spaceGuard struct {
	files     vfs.FS
	directory string
	// freeSize is the latest measurement in bytes.
	freeSize atomic.Uint64
	// isCompactionRefused stops compactions until retryCompactions clears it.
	isCompactionRefused atomic.Bool
	// bulkWriteTime is that of the latest bulk write, or nil if that was refused.
	bulkWriteTime atomic.Pointer[time.Time]
	// recentWriteSize counts the bytes written in about the last second.
	recentWriteSize atomic.Int64
	// uncheckedSize counts the bytes that compactions have written since their last measurement.
	uncheckedSize atomic.Int64
}

func (g *spaceGuard) isBulkWriteRecent() bool {
	writeTime := g.bulkWriteTime.Load()
	return writeTime != nil && time.Since(*writeTime) < bulkPriorityPeriod
}

// decayWriteSize runs once per releaseCheckInterval.
func (g *spaceGuard) decayWriteSize() {
	g.recentWriteSize.Add(-g.recentWriteSize.Load() / int64(time.Second/releaseCheckInterval))
}

// measureSpace treats a volume of unknown size as infinite.
func (g *spaceGuard) measureSpace() (freeSize, volumeSize uint64) {
	usage, err := g.files.GetDiskUsage(g.directory)
	if err != nil {
		usage = vfs.DiskUsage{AvailBytes: math.MaxUint64}
	}
	g.freeSize.Store(usage.AvailBytes)
	return usage.AvailBytes, usage.TotalBytes
}

// guardedFS ends a compaction that has reached the reserve. Pebble then deletes its output.
type guardedFS struct {
	vfs.FS
	engine *Pebble
}

func (fs guardedFS) Unwrap() vfs.FS { return fs.FS }

func (fs guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != compactionCategory {
		return file, err
	}
	return &guardedFile{File: file, engine: fs.engine}, nil
}

type guardedFile struct {
	vfs.File
	engine *Pebble
}

func (f *guardedFile) Write(data []byte) (int, error) {
	if uncheckedSize := &f.engine.space.uncheckedSize; uncheckedSize.Add(int64(len(data))) >= spaceCheckSize {
		uncheckedSize.Store(0)
		if err := f.engine.checkCompactionSpace(); err != nil {
			return 0, err
		}
	}
	return f.File.Write(data)
}

func (p *Pebble) checkCompactionSpace() error {
	freeSize, volumeSize := p.space.measureSpace()
	writeReserveSize := min(volumeSize/compactionReserveDivisor, maxCompactionReserve)
	if !p.space.isBulkWriteRecent() {
		writeReserveSize = min(writeReserveSize, recentWriteFactor*uint64(p.space.recentWriteSize.Load()))
	}
	reserveSize := max(compactionReserveFactor*p.getLogSizeLimit(), writeReserveSize)
	// Writes that wait for a refused compaction would neither finish nor fail.
	if freeSize >= reserveSize || p.isStalled.Load() {
		return nil
	}
	p.space.isCompactionRefused.Store(true)
	return fmt.Errorf("a compaction was abandoned at %d MiB: %w", freeSize>>20, errLowSpace)
}

func (p *Pebble) retryCompactions(ctx context.Context) {
	var retryTime time.Time
	for delay := minCompactionRetryDelay; sleep(ctx, pacingCheckInterval) && p.Err() == nil; {
		if !p.space.isCompactionRefused.Load() {
			continue
		}
		if time.Since(retryTime) > 2*maxCompactionRetryDelay {
			delay = minCompactionRetryDelay
		}
		if !p.waitForRetry(ctx, delay) {
			return
		}
		p.space.isCompactionRefused.Store(false)
		p.scheduler.start()
		retryTime, delay = time.Now(), min(2*delay, maxCompactionRetryDelay)
	}
}

// waitForRetry reports whether ctx is still live after delay, or once space has been freed.
func (p *Pebble) waitForRetry(ctx context.Context, delay time.Duration) bool {
	deadline := time.Now().Add(delay)
	// Pebble deletes the abandoned output meanwhile, which must not count as a gain.
	sleep(ctx, minCompactionRetryDelay)
	initialFreeSize, _ := p.space.measureSpace()
	for time.Now().Before(deadline) && sleep(ctx, releaseCheckInterval) {
		if freeSize, _ := p.space.measureSpace(); freeSize-min(freeSize, initialFreeSize) >= minRetrySpaceGain {
			break
		}
	}
	return ctx.Err() == nil
}

func (p *Pebble) getLogSizeLimit() uint64 {
	return min(p.maxLogSize, max(p.space.freeSize.Load()/logSpaceDivisor, minLogSegmentCount*p.segmentSize))
}

// PrepareBulkWrite implements kv.BulkWriter.
func (p *Pebble) PrepareBulkWrite() error {
	if err := p.stored.lifetime.enter(); err != nil {
		return err
	}
	defer p.stored.lifetime.leave()
	if err := p.runUntilFailure(p.limitLevelZero); err != nil {
		return err
	}
	// A running copy waits, because a flush or an abandoned compaction may be about to free space.
	deadline := time.Now().Add(bulkSpaceTimeout)
	for err := p.checkBulkSpace(); err != nil; err = p.checkBulkSpace() {
		if !p.space.isBulkWriteRecent() || time.Now().After(deadline) {
			p.space.bulkWriteTime.Store(nil)
			return err
		}
		if err := p.log.DeleteRecycledFiles(); err != nil {
			p.reportBackgroundError(err)
		}
		time.Sleep(bulkRetryInterval)
	}
	p.space.bulkWriteTime.Store(new(time.Now()))
	return nil
}

// getLogSize returns the unreleased bytes of the log. A flush needs up to that much space before it frees any.
func (p *Pebble) getLogSize() uint64 {
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	return p.log.End() - p.releasedPosition
}

// Space describes the engine's volume, in bytes.
type Space struct {
	// FreeSize excludes what a flush may need. ReserveSize is the result of ComputeReserve.
	FreeSize, ReserveSize uint64
	// RequiredSize is the FreeSize below which new data must wait. It exceeds ReserveSize if a
	// compaction of level 0 would not fit into that, because no deletion frees space before it has run.
	RequiredSize uint64
}

// ComputeReserve returns the bytes of a volume that new data should leave to flushes and compactions.
func ComputeReserve(volumeSize uint64) uint64 { return min(volumeSize/reserveDivisor, maxReserve) }

// MeasureSpace returns the current state of the volume.
func (p *Pebble) MeasureSpace() Space {
	logSize := p.getLogSize()
	freeSize, volumeSize := p.space.measureSpace()
	reserveSize := ComputeReserve(volumeSize)
	return Space{freeSize - min(freeSize, logSize), reserveSize, max(reserveSize, p.estimateLevelZeroCompaction()+reserveSize/compactionMarginDivisor)}
}

// estimateLevelZeroCompaction returns the bytes of level 0 and of the base level, or 0 for a failed engine.
func (p *Pebble) estimateLevelZeroCompaction() uint64 {
	var size atomic.Int64
	_ = p.runUntilFailure(func() error {
		levels := p.db.Metrics().Levels
		// The base level is the first one with tables, or an empty one above it. A bottom level that is the base is within the margin.
		var baseSize int64
		for _, level := range levels[1 : len(levels)-1] {
			baseSize = cmp.Or(baseSize, level.TablesSize)
		}
		size.Store(levels[0].TablesSize + min(baseSize, 2*maxBaseLevelSize))
		return nil
	})
	return uint64(size.Load())
}

// scaleLevels shrinks the levels and the tables with the reserve, so that their compactions fit into it.
func scaleLevels(options *pebble.Options, volumeSize uint64) {
	if reserveSize := ComputeReserve(volumeSize); reserveSize > 0 {
		divisor := int64(min(maxReserve/reserveSize, maxLevelDivisor))
		options.LBaseMaxBytes /= divisor
		options.TargetFileSizes[0] /= divisor
	}
}

func (p *Pebble) checkBulkSpace() error {
	if space := p.MeasureSpace(); space.FreeSize < space.ReserveSize/bulkReserveDivisor {
		return fmt.Errorf("%d MiB are free, and a copy must leave %d MiB: %w", space.FreeSize>>20, space.ReserveSize/bulkReserveDivisor>>20, errLowSpace)
	}
	return nil
}

// limitLevelZero is needed because Pebble counts only overlapping tables, of which a copy in key order makes few.
func (p *Pebble) limitLevelZero() error {
	isAboveLimit := func() bool {
		freeSize, _ := p.space.measureSpace()
		return uint64(p.db.Metrics().Levels[0].TablesSize) > freeSize/levelZeroSpaceDivisor && p.Damage() == nil && !p.scheduler.isStopped()
	}
	for isAboveLimit() {
		levels, err := p.db.SSTables()
		if err != nil || len(levels[0]) == 0 {
			return err
		}
		start := levels[0][0].Smallest.UserKey
		ctx, cancel := context.WithTimeout(context.Background(), compactionWaitTimeout)
		err = p.compactor.compactRange(ctx, start, buildSuccessor(start))
		if cancel(); err != nil && !errors.Is(err, context.DeadlineExceeded) {
			break // The event listener has the error.
		}
	}
	return nil
}
