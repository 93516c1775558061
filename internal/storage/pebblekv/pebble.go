package pebblekv

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wistera/lineal/internal/storage/kv"
	"github.com/wistera/lineal/internal/storage/wal"
)

// maxPendingSize is the size of the unsynced batches at which a write syncs them.
const maxPendingSize = 4 << 20

// Pebble is the kv.Engine on disk. Every batch goes to one write-ahead log, which replaces
// Pebble's own, and then to Pebble or, for transient keys, to memory. After a write error
// it refuses all writes, because the operating system may have discarded the pages that
// it could not write.
type Pebble struct {
	*failureMonitor
	db             *pebble.DB
	blockCache     *pebble.Cache
	stored         pebbleReader
	log            *wal.Log
	maxLogSize     uint64
	segmentSize    uint64
	space          spaceGuard
	scheduler      *gatedScheduler
	compactor      manualCompactor
	background     sync.WaitGroup
	stopBackground context.CancelFunc
	// isPacing is for compactions.
	isPacing, isPacingFlushes atomic.Bool
	// splitKeys is sorted. A new table does not continue beyond any of them.
	splitKeys atomic.Pointer[[][]byte]

	// releaseMutex guards the following fields, and is locked before writeMutex.
	releaseMutex    sync.Mutex
	flushedPosition uint64
	flushTime       time.Time

	// writeMutex gives the log and Pebble the same order. It is not held during fsync.
	writeMutex sync.Mutex
	transient  transientTable
	// A change of releasedPosition also requires releaseMutex.
	progress
}

// Write implements kv.Engine.
func (p *Pebble) Write(batch *kv.Batch, shouldSync bool) error {
	if err := p.stored.lifetime.enter(); err != nil {
		return err
	}
	defer p.stored.lifetime.leave()
	if err := p.Err(); err != nil {
		return err
	}
	p.space.recentWriteSize.Add(int64(len(batch.Bytes())))
	p.writeMutex.Lock()
	end, pendingSize := p.log.Append(batch.Bytes())
	err := p.applyOperations(batch.Bytes(), end)
	isLogFull := end-p.releasedPosition > p.getLogSizeLimit()*3/2
	p.writeMutex.Unlock()
	if err == nil && (shouldSync || pendingSize >= maxPendingSize) {
		p.fail(p.log.Sync())
	}
	if err == nil && isLogFull {
		return p.releaseLog(time.Now())
	}
	return p.Err()
}

// applyOperations requires writeMutex.
func (p *Pebble) applyOperations(operations []byte, position uint64) error {
	batch := p.db.NewBatch()
	p.appliedPosition = max(p.appliedPosition, position)
	p.transient.applyOperations(operations, position, batch)
	return p.commitUnlessEmpty(batch)
}

func (p *Pebble) commitUnlessEmpty(batch *pebble.Batch) error {
	if batch.Empty() {
		return batch.Close()
	}
	return p.commit(batch)
}

// commit applies and closes batch. It requires writeMutex. An error fails the engine.
func (p *Pebble) commit(batch *pebble.Batch) error {
	_ = batch.Set(progressKey, encodeProgress(p.progress), nil) // A batch without an index returns no error.
	p.fail(p.runUntilFailure(func() error { return errors.Join(p.db.Apply(batch, pebble.NoSync), batch.Close()) }))
	return p.Err()
}

// spillRange makes Pebble hold the transient keys in [start, end).
func (p *Pebble) spillRange(start, end []byte) error {
	if !isTransient(end) {
		return nil
	}
	if err := p.stored.lifetime.enter(); err != nil {
		return err
	}
	defer p.stored.lifetime.leave()
	p.writeMutex.Lock()
	buckets := slices.Clone(p.transient.listBuckets(start, end))
	p.writeMutex.Unlock()
	return p.spillBuckets(buckets, math.MaxUint64)
}

// Get implements kv.Reader.
func (p *Pebble) Get(key []byte) ([]byte, bool, error) {
	if isTransient(key) {
		if err := p.spillRange(key, buildSuccessor(key)); err != nil {
			return nil, false, err
		}
	}
	return p.stored.Get(key)
}

// GetSorted implements kv.Reader.
func (p *Pebble) GetSorted(keys [][]byte, visit func(index int, value []byte) error) error {
	return p.stored.GetSorted(keys, visit)
}

// Scan implements kv.Reader.
func (p *Pebble) Scan(start, end []byte, visit func(key, value []byte) (bool, error)) error {
	if err := p.spillRange(start, end); err != nil {
		return err
	}
	return p.stored.Scan(start, end, visit)
}

// GetLast implements kv.Reader.
func (p *Pebble) GetLast(start, end []byte) (key, value []byte, err error) {
	if err := p.spillRange(start, end); err != nil {
		return nil, nil, err
	}
	return p.stored.GetLast(start, end)
}

// NewView implements kv.Engine.
func (p *Pebble) NewView() (kv.View, error) {
	if err := p.stored.lifetime.enter(); err != nil {
		return nil, err
	}
	defer p.stored.lifetime.leave()
	return &pebbleView{pebbleReader{source: p.db.NewSnapshot(), lifetime: &lifetime{parent: p.stored.lifetime}}}, nil
}

// DiskUsage returns the size of the engine's files in bytes.
func (p *Pebble) DiskUsage() (uint64, error) {
	if err := p.Err(); err != nil {
		return 0, err
	}
	if err := p.stored.lifetime.enter(); err != nil {
		return 0, err
	}
	defer p.stored.lifetime.leave()
	logSize, err := p.log.DiskUsage()
	return p.db.Metrics().DiskSpaceUsage() + logSize, err
}

// EstimateRangeSize returns about how many bytes of the tables hold the keys from start to end.
func (p *Pebble) EstimateRangeSize(start, end []byte) (uint64, error) {
	if err := p.Err(); err != nil {
		return 0, err
	}
	if err := p.stored.lifetime.enter(); err != nil {
		return 0, err
	}
	defer p.stored.lifetime.leave()
	return p.db.EstimateDiskUsage(start, end)
}

// Close waits for running operations, syncs and releases the directory. A failed
// engine returns its failure and keeps its files open until the process exits.
func (p *Pebble) Close() error {
	p.stopBackground()
	return p.runUntilFailure(func() error {
		p.background.Wait()
		return p.stored.lifetime.end(func() error {
			// The sync comes first, because the next process may lock the directory once Pebble is closed.
			return errors.Join(p.log.Close(), p.db.Close())
		})
	})
}
