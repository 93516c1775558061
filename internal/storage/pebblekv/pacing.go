package pebblekv

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"

	pacingCheckInterval = 250 * time.Millisecond
	// compactionSlice is the work of a paced compaction between two pauses.
	compactionSlice = time.Millisecond
	// Beyond these, compactions are behind and run at full speed.
	maxPacedSublevelCount = 16
	maxPacedDebt          = 2 << 30
)

// pacedFS slows compactions down while isPacing is set. At full speed, one takes more than
// a processor from a busy node's live work for seconds. See journal/small-stores.md.
type pacedFS struct {
	vfs.FS
	isPacing *atomic.Bool
	pause    func(workDuration time.Duration)
}

func (fs pacedFS) Unwrap() vfs.FS { return fs.FS }

func (fs pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != compactionCategory || fs.pause == nil {
		return file, err
	}
	return &pacedFile{File: file, fs: fs, sliceStart: time.Now()}, nil
}

type pacedFile struct {
	vfs.File
	fs         pacedFS
	sliceStart time.Time
}

// Write holds up the whole compaction, because Pebble queues no blocks for its writer.
func (f *pacedFile) Write(data []byte) (int, error) {
	if duration := time.Since(f.sliceStart); duration >= compactionSlice && f.fs.isPacing.Load() {
		f.fs.pause(duration)
		f.sliceStart = time.Now()
	}
	return f.File.Write(data)
}

// runCompactionPacer paces compactions while the engine is busy and they are not behind.
func (p *Pebble) runCompactionPacer(ctx context.Context) {
	defer p.isPacing.Store(false)
	for position := p.log.End(); sleep(ctx, pacingCheckInterval) && p.Err() == nil; {
		previousPosition := position
		position = p.log.End()
		shouldPace := float64(position-previousPosition) > minBusyRate*pacingCheckInterval.Seconds()
		if shouldPace {
			metrics := p.db.Metrics()
			shouldPace = metrics.Levels[0].Sublevels <= maxPacedSublevelCount && metrics.Compact.EstimatedDebt <= maxPacedDebt
		}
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
