package pebblekv

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	reclaimCheckInterval = time.Second
	// A pass starts when the space that may be wasted exceeds a share of the bottom level.
	maxExcessDivisor  = 32
	minIdleExcessSize = 2 << 20
	// The engine is busy if it wrote more than minBusyRate bytes per second, on average over
	// about busyPeriod. Compactions then delay syncs, so it reclaims only many deleted bytes.
	minBusyRate       = 256 << 10
	busyPeriod        = 3 * time.Second
	minBusyExcessSize = 128 << 20
	// The pause after a step of a busy engine, and after any pass, is a multiple of its duration.
	busyPauseFactor = 20
	passPauseFactor = 3
	// reclaimStepSize is the size of the tables in one compaction.
	reclaimStepSize = 64 << 20
	// With fewer than lowSpaceSize free bytes, a step is smaller than most tables, and so takes one.
	lowSpaceSize     = 512 << 20
	lowSpaceStepSize = 4 << 20
)

// reclaimer compacts all tables into the bottom level. Pebble compacts only when writes fill
// a level, so after the last write it would keep dead keys, up to several hundred MiB, for ever.
type reclaimer struct {
	*Pebble
	// writeRate is a moving average in bytes per second, as of sampleTime and samplePosition.
	writeRate      float64
	sampleTime     time.Time
	samplePosition uint64
}

func (p *Pebble) runReclaimer(ctx context.Context) {
	r := reclaimer{Pebble: p, sampleTime: time.Now(), samplePosition: p.log.End()}
	for pause := reclaimCheckInterval; sleep(ctx, pause) && p.Err() == nil; {
		var duration time.Duration
		err, wasSpaceLow := r.updateSplitKeys(), r.isSpaceLow()
		if err == nil && r.isDue() {
			duration, err = r.runPass(ctx)
		}
		if wasSpaceLow {
			duration = 0 // It includes the backoff of retryCompactions.
		}
		if err != nil && ctx.Err() == nil {
			p.reportBackgroundError(err)
			duration = errorLogInterval
		}
		pause = max(passPauseFactor*duration, reclaimCheckInterval)
	}
}

func (r *reclaimer) isBusy() bool {
	now, position := time.Now(), r.log.End()
	period := max(now.Sub(r.sampleTime), busyPeriod).Seconds()
	r.writeRate = r.writeRate*(1-now.Sub(r.sampleTime).Seconds()/period) + float64(position-r.samplePosition)/period
	r.sampleTime, r.samplePosition = now, position
	return r.writeRate > minBusyRate
}

func (r *reclaimer) isDue() bool {
	metrics := r.db.Metrics()
	bottomSize := uint64(metrics.Levels[len(metrics.Levels)-1].TablesSize)
	excessSize, minExcessSize := metrics.Table.Garbage.PointDeletionsBytesEstimate+metrics.Table.Garbage.RangeDeletionsBytesEstimate, uint64(minBusyExcessSize)
	if !r.isBusy() {
		// Pebble does not estimate the overwritten keys, so any table above the bottom counts.
		minExcessSize = minIdleExcessSize
		for _, level := range metrics.Levels[:len(metrics.Levels)-1] {
			excessSize += uint64(level.TablesSize)
		}
	}
	// A compaction that reads a damaged table stops all compactions.
	return excessSize > max(minExcessSize, bottomSize/maxExcessDivisor) && r.Damage() == nil
}

// runPass compacts the key range in steps, and returns their total duration.
func (r *reclaimer) runPass(ctx context.Context) (duration time.Duration, err error) {
	ends, err := r.listStepEnds()
	if err != nil {
		return 0, err
	}
	start := progressKey
	for _, end := range ends {
		if bytes.Compare(start, end) >= 0 {
			continue
		}
		startTime := time.Now()
		// A later step may fit, and free the space for an abandoned one.
		if err := r.db.Compact(ctx, start, end, false); err != nil && !errors.Is(err, errLowSpace) {
			return duration, err
		}
		stepDuration := time.Since(startTime)
		duration, start = duration+stepDuration, buildSuccessor(end)
		for pause := busyPauseFactor * stepDuration; pause > 0 && r.isBusy() && sleep(ctx, reclaimCheckInterval); {
			pause -= reclaimCheckInterval
		}
		if ctx.Err() != nil || r.isBusy() && !r.isDue() {
			break
		}
	}
	return duration, nil
}

func (r *reclaimer) isSpaceLow() bool { return r.space.freeSize.Load() < lowSpaceSize }

// updateSplitKeys makes new tables end with the steps while space is low. A compaction rewrites all that lies
// below its input, so one table with scattered deletions would need the space for a copy of the database.
// A busy engine would write too many small tables that way.
func (r *reclaimer) updateSplitKeys() (err error) {
	var keys [][]byte
	if r.isSpaceLow() && !r.isBusy() {
		keys, err = r.listStepEnds()
	}
	r.splitKeys.Store(&keys)
	return err
}

// findTableEnd implements pebble.SpanPolicyFunc.
func (p *Pebble) findTableEnd(start []byte) (policy pebble.SpanPolicy, end []byte, _ error) {
	if keys := p.splitKeys.Load(); keys != nil {
		if index, _ := slices.BinarySearchFunc(*keys, start, bytes.Compare); index < len(*keys) {
			end = buildSuccessor((*keys)[index])
		}
	}
	return policy, end, nil
}

func (r *reclaimer) listStepEnds() (ends [][]byte, err error) {
	levels, err := r.db.SSTables()
	if err != nil {
		return nil, err
	}
	// After a bulk write, most of the data can be above the bottom level, and a step needs space for a copy of its tables.
	tables := slices.Concat(levels[1:]...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Largest.UserKey, b.Largest.UserKey) })
	size, stepSize := uint64(0), uint64(reclaimStepSize)
	if r.isSpaceLow() {
		stepSize = lowSpaceStepSize
	}
	for _, table := range tables {
		if size += table.Size; size >= stepSize {
			ends, size = append(ends, table.Largest.UserKey), 0
		}
	}
	return append(ends, []byte{0xff}), nil
}
