// Package logread reads the confirmed logs of stores for a node's client-facing servers.
//
// Every read and cache key names a generation of its store, within which confirmed events are immutable, so
// a cached block is never stale. Sealed blocks are cached as they are stored, and concurrent readers of a block share
// one read. A Reader is safe for concurrent use; callers must not modify its blocks.
package logread

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/pacing"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/logread/blockstream"
)

const (
	// readAheadSize is the size that a forward read requests from the source.
	readAheadSize = 512 << 10
	// readTimeout bounds a shared read, which outlives the caller that started it. A source
	// gives up much sooner unless a large block is arriving over a slow link.
	readTimeout = time.Minute
	// SendCostDivisor is the cost of decoding a byte, which RunInLane charges, relative to that of sending one with TLS.
	SendCostDivisor = 3
	// minBlockCacheDivisor sets the share of the cache that streams leave to the stored blocks.
	minBlockCacheDivisor = 4
	// MaxShortBacklogCount is the number of events before the head that are live traffic, even if blocks carry them.
	// Behind long backlogs, a busy store could outrun its lagging readers, and a writer's turn could expire.
	MaxShortBacklogCount = 8192
)

// IsShortBacklog reports whether the events after afterSeq are within MaxShortBacklogCount.
func IsShortBacklog(afterSeq, headSeq uint64) bool { return headSeq <= afterSeq+MaxShortBacklogCount }

// Source is the part of backend.Backend that a Reader uses.
type Source interface {
	ReadLogHead(ctx context.Context, log eventlog.LogID) (eventlog.Cursor, error)
	ReadBlocks(ctx context.Context, log eventlog.LogID, afterSeq uint64, maxSize int) ([]eventlog.Block, error)
}

// Reader reads blocks through a shared cache.
type Reader struct {
	// Streams shares the cache's size with the stored blocks. Encoders limits the streams of backlogs that are encoded at once.
	Streams   *blockstream.Cache
	Encoders  *semaphore.Weighted
	cacheSize atomic.Int64

	source      Source
	admission   *admission.Controller
	cache       cache
	recent      cache // of CompressRecent
	reads       singleflight.Group
	plainBlocks *lru.Cache[plainKey, eventlog.Block]
	// decoders keeps a burst of cursor checks from occupying every core.
	decoders *semaphore.Weighted
	// These are separate, because a cursor check holds its memory while it waits for a load.
	loadMemory, excessMemory, checkMemory *memory.Use
}

// New returns a Reader that caches up to cacheSize bytes. controller may be nil.
func New(source Source, controller *admission.Controller, account *memory.Account, cacheSize int) *Reader {
	r := &Reader{
		source: source, admission: controller, cache: cache{stores: map[eventlog.LogID][]*cacheEntry{}}, recent: cache{stores: map[eventlog.LogID][]*cacheEntry{}},
		plainBlocks: newPlainCache(), decoders: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/4))),
		loadMemory: account.AddUse("log_reads", 0.25), excessMemory: account.AddUse("large_block_reads", 0.25),
		checkMemory: account.AddUse("cursor_checks", 0.25), Encoders: semaphore.NewWeighted(int64(max(2, runtime.GOMAXPROCS(0)/2))),
	}
	r.Streams = blockstream.NewCache(func(size int) { r.cache.resize(max(int(r.cacheSize.Load())-size, 0)) })
	r.ResizeCache(cacheSize)
	return r
}

// ResizeCache replaces the cacheSize of New, and evicts the blocks beyond it.
func (r *Reader) ResizeCache(cacheSize int) {
	r.cacheSize.Store(int64(cacheSize))
	r.Streams.Resize(cacheSize - cacheSize/minBlockCacheDivisor)
	r.recent.resize(cacheSize / recentCacheDivisor)
}

// ReadAfter returns the block that holds event afterSeq+1, which must be known to
// be confirmed. The block may be compressed, and may start earlier.
func (r *Reader) ReadAfter(ctx context.Context, log eventlog.LogID, afterSeq uint64) (eventlog.Block, error) {
	return r.readInLane(ctx, log, afterSeq+1, readAheadSize, false)
}

// ReadIfAdmitted is like ReadAfter, but also charges the caller's work on the uncompressed events, and calls
// admit when the lane permits the read. After an error from admit, it reads and charges nothing.
func (r *Reader) ReadIfAdmitted(ctx context.Context, log eventlog.LogID, afterSeq uint64, admit func() error) (block eventlog.Block, err error) {
	err = r.RunInLane(ctx, log.StoreID, func() (int, error) {
		if err = admit(); err == nil {
			block, err = r.read(ctx, log, afterSeq+1, readAheadSize)
		}
		return len(block.Data) + block.PlainSize, err
	})
	return block, err
}

// ReadForPage is like ReadBefore if isBackward, and else like ReadAfter, and charges the caller's
// work on the uncompressed events. A short backlog has its own class, and so passes the lane's waiters.
func (r *Reader) ReadForPage(ctx context.Context, log eventlog.LogID, seq, headSeq uint64, isBackward bool) (block eventlog.Block, err error) {
	class, eventSeq, maxSize := admission.ClassCatchUp, seq+1, readAheadSize
	if isBackward {
		eventSeq, maxSize = seq, 0
	}
	if IsShortBacklog(seq, headSeq) {
		class = admission.ClassRecentPage
	}
	err = r.runInClass(ctx, class, log.StoreID, func() (int, error) {
		block, err = r.read(ctx, log, eventSeq, maxSize)
		return len(block.Data) + block.PlainSize, err
	})
	return block, err
}

// ReadUrgently is like ReadAfter, but bypasses the lane. The caller must limit its rate.
func (r *Reader) ReadUrgently(ctx context.Context, log eventlog.LogID, afterSeq uint64) (eventlog.Block, error) {
	return r.read(ctx, log, afterSeq+1, readAheadSize)
}

// ReadBefore returns the block that holds event seq, without read-ahead, and charges the caller's work on its uncompressed events.
func (r *Reader) ReadBefore(ctx context.Context, log eventlog.LogID, seq uint64) (eventlog.Block, error) {
	return r.readInLane(ctx, log, seq, 0, true)
}

// Resolve returns the cursor of seq. head is any confirmed position of log.
// The error wraps eventlog.ErrHistoryMismatch only if a fresh head is before seq.
func (r *Reader) Resolve(ctx context.Context, log eventlog.LogID, seq uint64, head eventlog.Cursor) (eventlog.Cursor, error) {
	return r.resolve(ctx, log, seq, head, r.findCursorInCache)
}

func (r *Reader) resolve(ctx context.Context, log eventlog.LogID, seq uint64, head eventlog.Cursor, findCursor cursorFinder) (eventlog.Cursor, error) {
	if seq == 0 {
		return eventlog.StartCursor(log.StoreID), nil
	}
	if seq > head.Seq {
		var err error
		if head, err = r.source.ReadLogHead(ctx, log); err != nil {
			return eventlog.Cursor{}, fmt.Errorf("read head of store %q: %w", log.StoreID, err)
		}
		if seq > head.Seq {
			return eventlog.Cursor{}, fmt.Errorf("seq %d is beyond head %d of store %q: %w", seq, head.Seq, log.StoreID, eventlog.ErrHistoryMismatch)
		}
	}
	if seq == head.Seq {
		return head, nil
	}
	reservation := r.checkMemory.NewReservation(log.StoreID)
	if err := reservation.WaitForSize(ctx, typicalReadSize); err != nil {
		return eventlog.Cursor{}, err
	}
	defer reservation.Release()
	// The caller usually reads this block next.
	readContext, cancel := context.WithTimeout(ctx, stalledLoadDuration)
	block, err := r.read(readContext, log, seq+1, 0)
	if cancel(); errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		// The load waits for the archive or another node, and the checks of other stores must not wait for it.
		reservation.Release()
		block, err = r.read(ctx, log, seq+1, 0)
	}
	if err != nil || block.Start.Seq == seq {
		return block.Start, err
	}
	reservation.Resize(cap(block.Data) + cap(block.Metadata))
	if err := r.decoders.Acquire(ctx, 1); err != nil {
		return eventlog.Cursor{}, err
	}
	defer r.decoders.Release(1)
	reservation.Resize(cap(block.Data) + cap(block.Metadata) + block.PlainSize)
	cursor, err := findCursor(log, block, seq)
	if err != nil {
		return eventlog.Cursor{}, fmt.Errorf("resolve seq %d of store %q: %w", seq, log.StoreID, err)
	}
	return cursor, nil
}

// Verify returns an error that wraps eventlog.ErrHistoryMismatch if cursor is not
// in the store's history. head is as in Resolve.
func (r *Reader) Verify(ctx context.Context, log eventlog.LogID, cursor, head eventlog.Cursor) error {
	return r.verify(ctx, log, cursor, head, r.findCursorInCache)
}

// VerifyOnly is Verify for a caller that does not decode the events after cursor.
func (r *Reader) VerifyOnly(ctx context.Context, log eventlog.LogID, cursor, head eventlog.Cursor) error {
	return r.verify(ctx, log, cursor, head, findCursorInBuffer)
}

func (r *Reader) verify(ctx context.Context, log eventlog.LogID, cursor, head eventlog.Cursor, findCursor cursorFinder) error {
	expected, err := r.resolve(ctx, log, cursor.Seq, head, findCursor)
	if err == nil && cursor != expected {
		return r.confirmMismatch(ctx, log, fmt.Errorf("cursor at seq %d is from another history than that of store %q: %w", cursor.Seq, log.StoreID, eventlog.ErrHistoryMismatch))
	}
	return err
}

// confirmMismatch returns mismatch unless the generation of log has ended, in which case the cursor may be from a later one.
func (r *Reader) confirmMismatch(ctx context.Context, log eventlog.LogID, mismatch error) error {
	if _, err := r.source.ReadLogHead(ctx, log); err != nil {
		return fmt.Errorf("read head of store %q: %w", log.StoreID, err)
	}
	return mismatch
}

// Evict removes the blocks of a deleted store from the cache, so that running
// downloads reach the source and fail.
func (r *Reader) Evict(storeID string) {
	r.cache.removeStore(storeID)
	r.recent.removeStore(storeID)
	r.plainBlocks.Purge()
}

// EvictAll empties the cache. It must follow the reset of a partition, whose replicas change before their generations.
func (r *Reader) EvictAll() {
	r.cache.removeAll()
	r.recent.removeAll()
	r.plainBlocks.Purge()
}

type readerIDKey struct{}

// WithReaderID returns a context whose reads share their store's part of the lane equally with those of each other readerID.
func WithReaderID(ctx context.Context, readerID uint64) context.Context {
	return context.WithValue(ctx, readerIDKey{}, "\x00"+strconv.FormatUint(readerID, 10)) // No client ID has this prefix.
}

// RunInLane runs work, which returns its cost in bytes, once it is admitted as catch-up.
func (r *Reader) RunInLane(ctx context.Context, storeID string, work func() (size int, err error)) error {
	return r.runInClass(ctx, admission.ClassCatchUp, storeID, work)
}

func (r *Reader) runInClass(ctx context.Context, class admission.Class, storeID string, work func() (size int, err error)) (err error) {
	size := 0
	if r.admission != nil {
		readerID, _ := ctx.Value(readerIDKey{}).(string)
		grant, err := r.admission.Admit(ctx, admission.Work{Class: class, StoreID: storeID, ClientID: readerID})
		if err != nil {
			return err
		}
		defer func() { grant.Finish(pacing.EstimateCost(size)) }()
	}
	size, err = work()
	return err
}

func (r *Reader) readInLane(ctx context.Context, log eventlog.LogID, seq uint64, maxSize int, isDecoded bool) (block eventlog.Block, err error) {
	err = r.RunInLane(ctx, log.StoreID, func() (int, error) {
		block, err = r.read(ctx, log, seq, maxSize)
		if isDecoded {
			return len(block.Data) + block.PlainSize, err
		}
		return len(block.Data) / SendCostDivisor, err
	})
	return block, err
}

// read returns the block that holds event seq.
func (r *Reader) read(ctx context.Context, log eventlog.LogID, seq uint64, maxSize int) (eventlog.Block, error) {
	if block, isFound := r.cache.find(log, seq); isFound {
		return block, nil
	}
	results := r.reads.DoChan(strconv.FormatUint(seq, 10)+"/"+log.Generation.String()+log.StoreID, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readTimeout)
		defer cancel()
		return r.load(ctx, log, seq, maxSize)
	})
	select {
	case result := <-results:
		if result.Err != nil {
			return eventlog.Block{}, fmt.Errorf("read event %d of store %q: %w", seq, log.StoreID, result.Err)
		}
		return result.Val.(eventlog.Block), nil
	case <-ctx.Done():
		return eventlog.Block{}, ctx.Err()
	}
}

func (r *Reader) load(ctx context.Context, log eventlog.LogID, seq uint64, maxSize int) (eventlog.Block, error) {
	if seq == 0 {
		return eventlog.Block{}, fmt.Errorf("sequence numbers start at 1: %w", eventlog.ErrInvalid)
	}
	ctx, release, err := r.reserveLoad(ctx, log.StoreID)
	if err != nil {
		return eventlog.Block{}, err
	}
	defer release()
	isPaused := maxSize > 0 && !r.cache.allowReadAhead()
	if isPaused {
		maxSize = 0
	}
	blocks, err := r.source.ReadBlocks(ctx, log, seq-1, maxSize)
	if isPaused && len(blocks) == 1 && !blocks[0].IsCompressed {
		// Within maxSize, a source joins the small pieces of the unsealed tail.
		blocks, err = r.source.ReadBlocks(ctx, log, seq-1, eventlog.TargetBlockSize)
	}
	if err != nil {
		return eventlog.Block{}, err
	}
	if len(blocks) == 0 || blocks[0].Start.Seq >= seq || blocks[0].End.Seq < seq {
		return eventlog.Block{}, fmt.Errorf("the first of %d blocks does not hold the event: %w", len(blocks), eventlog.ErrCorrupt)
	}
	for index, block := range blocks {
		// The parts of a tail would overlap the blocks that replace them.
		if block.IsSealed {
			r.cache.add(log, block, index > 0)
		}
	}
	return blocks[0], nil
}
