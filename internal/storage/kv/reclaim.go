package kv

import (
	"bytes"
	"context"
	"time"
)

// Pebble compacts only when writes fill a level, so after the last write it keeps dead
// keys, up to several hundred MiB, for ever. The reclaimer compacts all tables into the
// bottom level once the others may waste more than a share of the space.
const (
	reclaimCheckInterval = 2 * time.Second
	maxExcessDivisor     = 32
	// The engine is busy above minBusyRate bytes of writes per second. It then tolerates
	// minBusyExcessSize, because dead keys return at once, and reclaims for at most one
	// part in busyPauseFactor of the time.
	minBusyRate       = 256 << 10
	minIdleExcessSize = 2 << 20
	minBusyExcessSize = 128 << 20
	busyPauseFactor   = 20
	// passPauseFactor limits the passes of an idle engine, which an open view can make futile.
	passPauseFactor = 3
	// reclaimStepSize is the size of the bottom level's tables in one compaction.
	reclaimStepSize = 64 << 20
)

func (p *Pebble) runReclaimer(ctx context.Context) {
	for {
		startTime, startPosition := time.Now(), p.log.End()
		isBusy := func() bool { return float64(p.log.End()-startPosition) > minBusyRate*time.Since(startTime).Seconds() }
		if !sleep(ctx, reclaimCheckInterval) || p.Err() != nil {
			return
		}
		if !p.isReclaimDue(isBusy()) {
			continue
		}
		var passDuration time.Duration
		err := p.reclaimSpace(ctx, func(stepDuration time.Duration) {
			passDuration += stepDuration
			// Short sleeps end the pause soon after the load.
			for remaining := stepDuration * busyPauseFactor; remaining > 0 && isBusy(); remaining -= reclaimCheckInterval {
				startTime, startPosition = time.Now(), p.log.End()
				if !sleep(ctx, reclaimCheckInterval) {
					return
				}
			}
		})
		if err != nil && ctx.Err() == nil {
			p.reportBackgroundError(err)
			passDuration = errorLogInterval
		}
		sleep(ctx, passDuration*passPauseFactor)
	}
}

func (p *Pebble) isReclaimDue(isBusy bool) bool {
	metrics, minExcessSize := p.db.Metrics(), uint64(minIdleExcessSize)
	if isBusy {
		minExcessSize = minBusyExcessSize
	}
	bottomSize := uint64(metrics.Levels[len(metrics.Levels)-1].TablesSize)
	excessSize := metrics.Table.Garbage.PointDeletionsBytesEstimate + metrics.Table.Garbage.RangeDeletionsBytesEstimate
	for _, level := range metrics.Levels[:len(metrics.Levels)-1] {
		excessSize += uint64(level.TablesSize)
	}
	// A compaction that reads a damaged table stops the node, which could otherwise serve what is intact.
	return excessSize > max(minExcessSize, bottomSize/maxExcessDivisor) && p.Damage() == nil
}

// reclaimSpace compacts the whole key range in steps, and calls pause after each.
func (p *Pebble) reclaimSpace(ctx context.Context, pause func(stepDuration time.Duration)) error {
	levels, err := p.db.SSTables()
	if err != nil {
		return err
	}
	var ends [][]byte
	var size uint64
	for _, table := range levels[len(levels)-1] {
		if size += table.Size; size >= reclaimStepSize {
			ends, size = append(ends, table.Largest.UserKey), 0
		}
	}
	start := progressKey
	for _, end := range append(ends, []byte{0xff}) {
		if bytes.Compare(start, end) >= 0 {
			continue
		}
		startTime := time.Now()
		if err := p.db.Compact(ctx, start, end, false); err != nil || ctx.Err() != nil {
			return err
		}
		pause(time.Since(startTime))
		start = buildSuccessor(end)
	}
	return nil
}
