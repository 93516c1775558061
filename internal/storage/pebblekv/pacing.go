package pebblekv

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	flushCategory      vfs.DiskWriteCategory = "pebble-memtable-flush"

	pacingCheckInterval = 250 * time.Millisecond
	// compactionSlice is the work of a paced compaction between two pauses.
	compactionSlice = time.Millisecond
	// Beyond these, compactions are behind and run at full speed.
	maxPacedSublevelCount = 16
	maxPacedDebt          = 2 << 30
	// A flush pauses for flushPause after each slice, unless the next memtable could be full within minFillDuration.
	// The replicas of a partition flush at the same time, so no majority would be undisturbed.
	flushPause      = 3 * compactionSlice
	minFillDuration = time.Second
)

// pacer pauses between the slices of background work while isPacing is set.
type pacer struct {
	isPacing *atomic.Bool
	pause    func(workDuration time.Duration)
}

// pacedFS slows compactions and flushes down. At full speed, a compaction takes more than
// a processor from a busy node's live work for seconds. See journal/small-stores.md.
type pacedFS struct {
	vfs.FS
	pacers map[vfs.DiskWriteCategory]pacer
}

func (p *Pebble) newPacedFS(files vfs.FS, pauseCompaction func(workDuration time.Duration)) pacedFS {
	if pauseCompaction == nil {
		return pacedFS{FS: files}
	}
	return pacedFS{files, map[vfs.DiskWriteCategory]pacer{
		compactionCategory: {&p.isPacing, pauseCompaction},
		flushCategory:      {&p.isPacingFlushes, func(time.Duration) { time.Sleep(flushPause) }},
	}}
}

func (fs pacedFS) Unwrap() vfs.FS { return fs.FS }

func (fs pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	found, isPaced := fs.pacers[category]
	if err != nil || !isPaced {
		return file, err
	}
	return &pacedFile{File: file, pacer: found, sliceStart: time.Now()}, nil
}

type pacedFile struct {
	vfs.File
	pacer
	sliceStart time.Time
}

// Write holds up the whole compaction, because Pebble queues no blocks for its writer.
func (f *pacedFile) Write(data []byte) (int, error) {
	if duration := time.Since(f.sliceStart); duration >= compactionSlice && f.isPacing.Load() {
		f.pause(duration)
		f.sliceStart = time.Now()
	}
	return f.File.Write(data)
}

// runCompactionPacer paces compactions while the engine is busy and they are not behind, and flushes likewise.
func (p *Pebble) runCompactionPacer(ctx context.Context, memTableSize uint64) {
	defer p.isPacing.Store(false)
	defer p.isPacingFlushes.Store(false)
	for position := p.log.End(); sleep(ctx, pacingCheckInterval) && p.Err() == nil; {
		previousPosition := position
		position = p.log.End()
		writeRate := float64(position-previousPosition) / pacingCheckInterval.Seconds()
		shouldPace, shouldPaceFlushes := writeRate > minBusyRate, false
		if shouldPace {
			metrics := p.db.Metrics()
			shouldPace = metrics.Levels[0].Sublevels <= maxPacedSublevelCount && metrics.Compact.EstimatedDebt <= maxPacedDebt
			shouldPaceFlushes = metrics.MemTable.Count < maxMemTableCount-1 && writeRate*minFillDuration.Seconds() < float64(memTableSize)
		}
		p.isPacingFlushes.Store(shouldPaceFlushes)
		p.isPacing.Store(shouldPace)
	}
}

// ExpediteCompactions suspends the pacing for up to pacingCheckInterval. It returns the number of sublevels
// in level 0, or 0 if no compaction runs, because a wait would then not reduce them.
func (p *Pebble) ExpediteCompactions() (sublevelCount int) {
	if p.Err() != nil || p.stored.lifetime.enter() != nil {
		return 0
	}
	defer p.stored.lifetime.leave()
	p.isPacing.Store(false)
	if metrics := p.db.Metrics(); metrics.Compact.NumInProgress > 0 {
		return int(metrics.Levels[0].Sublevels)
	}
	return 0
}
