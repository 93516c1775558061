package logread

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	storeID         = "store"
	blockEventCount = 10
)

var logID = eventlog.LogID{StoreID: storeID, Generation: 1}

// testSource has 100 sealed events and 5 unsealed ones.
type testSource struct {
	cursors   []eventlog.Cursor
	records   [][]byte
	headErr   error
	readDelay time.Duration
	readCount atomic.Int32 // of blocks
}

func newTestSource() *testSource {
	source := &testSource{cursors: []eventlog.Cursor{eventlog.StartCursor(storeID)}}
	for index := range 105 {
		record := eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "writer", ID: fmt.Sprint(index), Type: "note", Data: []byte("1")})
		source.records, source.cursors = append(source.records, record), append(source.cursors, source.cursors[index].Advance(record, 1))
	}
	return source
}

func (s *testSource) ReadLogHead(context.Context, eventlog.LogID) (eventlog.Cursor, error) {
	return s.cursors[len(s.records)], s.headErr
}

func (s *testSource) ReadBlocks(_ context.Context, _ eventlog.LogID, afterSeq uint64, maxSize int) (blocks []eventlog.Block, _ error) {
	time.Sleep(s.readDelay)
	for start := int(afterSeq) / blockEventCount * blockEventCount; start < len(s.records) && (len(blocks) == 0 || maxSize > 0); start += blockEventCount {
		s.readCount.Add(1)
		records := s.records[start:min(start+blockEventCount, len(s.records))]
		block := eventlog.NewBlock(s.cursors[start], slices.Concat(records...), len(records))
		if len(records) == blockEventCount {
			block = block.Compress()
			block.IsSealed = true
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}

func TestVerify(t *testing.T) {
	source := newTestSource()
	reader, staleHead := New(source, nil, memory.NewAccount(1<<30), 1<<20), source.cursors[50]
	for _, cursor := range source.cursors {
		require.NoError(t, reader.Verify(t.Context(), logID, cursor, staleHead))
		cursor.Hash++
		require.ErrorIs(t, reader.Verify(t.Context(), logID, cursor, staleHead), eventlog.ErrHistoryMismatch)
	}
	require.ErrorIs(t, reader.Verify(t.Context(), logID, eventlog.Cursor{Seq: 106}, staleHead), eventlog.ErrHistoryMismatch)

	source.headErr = context.DeadlineExceeded
	err := reader.Verify(t.Context(), logID, eventlog.Cursor{Seq: 106}, staleHead)
	require.ErrorIs(t, err, source.headErr)
	require.NotErrorIs(t, err, eventlog.ErrHistoryMismatch)
}

func TestConcurrentReadersShareReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource()
		source.readDelay = time.Second
		reader := New(source, nil, memory.NewAccount(1<<30), 1<<20)
		var readers sync.WaitGroup
		readers.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			_, err := reader.ReadAfter(ctx, logID, 0)
			assert.ErrorIs(t, err, context.DeadlineExceeded)
		})
		synctest.Wait() // the reader that gives up has started the first read
		for range 20 {
			readers.Go(func() {
				for seq := uint64(0); seq < 100; seq += blockEventCount {
					block, err := reader.ReadAfter(t.Context(), logID, seq)
					assert.NoError(t, err)
					assert.Equal(t, source.cursors[seq+blockEventCount], block.End)
				}
			})
		}
		readers.Wait()
		require.EqualValues(t, 11, source.readCount.Load())
	})
}

func TestCacheStaysWithinSize(t *testing.T) {
	for _, cacheSize := range []int{0, 2000} {
		source := newTestSource()
		reader := New(source, nil, memory.NewAccount(1<<30), cacheSize)
		for seq := uint64(105); seq > 0; seq-- {
			block, err := reader.ReadBefore(t.Context(), logID, seq)
			require.NoError(t, err)
			require.Equal(t, source.cursors[(seq-1)/blockEventCount*blockEventCount], block.Start)
			require.LessOrEqual(t, reader.cache.size, cacheSize)
		}
		require.Equal(t, cacheSize > 0, source.readCount.Load() == 15)
	}
}

func TestResizeCacheEvictsLeastRecentlyUsedBlocks(t *testing.T) {
	source := newTestSource()
	reader := New(source, nil, memory.NewAccount(1<<30), 1<<20)
	isCached := func(seq uint64) bool {
		readCount := source.readCount.Load()
		_, err := reader.ReadBefore(t.Context(), logID, seq)
		require.NoError(t, err)
		return source.readCount.Load() == readCount
	}
	for seq := uint64(1); seq <= 100; seq += blockEventCount {
		require.False(t, isCached(seq))
	}
	halfSize := reader.cache.size / 2
	reader.ResizeCache(halfSize)
	require.LessOrEqual(t, reader.cache.size, halfSize)
	require.True(t, isCached(100))
	require.False(t, isCached(1))
}

func TestReadAheadPausesWhenWasted(t *testing.T) {
	source := newTestSource()
	reader := New(source, nil, memory.NewAccount(1<<30), 0)
	for seq := uint64(0); seq < 100; seq += blockEventCount {
		_, err := reader.ReadAfter(t.Context(), logID, seq)
		require.NoError(t, err)
	}
	require.EqualValues(t, 11+9, source.readCount.Load(), "only the first read fetches further blocks")
}

// unavailableSource has only the store storeID.
type unavailableSource struct{ *testSource }

func (s unavailableSource) ReadBlocks(ctx context.Context, id eventlog.LogID, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	if id == logID {
		return s.testSource.ReadBlocks(ctx, id, afterSeq, maxSize)
	}
	ReportWait(ctx)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestUnavailableStoresLeaveMemoryForOtherReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := New(unavailableSource{newTestSource()}, nil, memory.NewAccount(64<<20), 1<<20)
		for index := range 100 {
			go func() {
				_, _ = reader.ReadAfter(t.Context(), eventlog.LogID{StoreID: fmt.Sprint("unavailable-", index)}, 0)
			}()
		}
		synctest.Wait()
		start := time.Now()
		_, err := reader.ReadAfter(t.Context(), logID, 0)
		require.NoError(t, err)
		require.Zero(t, time.Since(start))
		time.Sleep(2 * readTimeout)
	})
}

// largeBlockSource counts the concurrent reads of stores whose first block has the largest push.
type largeBlockSource struct {
	*testSource
	mutex                   sync.Mutex
	runningCount, peakCount int
}

func (s *largeBlockSource) ReadBlocks(ctx context.Context, id eventlog.LogID, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	addReads := func(count int) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.runningCount += count
		s.peakCount = max(s.peakCount, s.runningCount)
	}
	addReads(1)
	defer addReads(-1)
	return s.testSource.ReadBlocks(ctx, id, afterSeq, maxSize)
}

func TestConcurrentReadsOfLargeBlocksFitTheirShare(t *testing.T) {
	const accountSize, storeCount = 128 << 20, 20
	for _, isDiskStalled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			source := &largeBlockSource{testSource: newTestSource()}
			if source.readDelay = 10 * time.Millisecond; isDiskStalled {
				source.readDelay = 10 * time.Second
			}
			reader := New(source, nil, memory.NewAccount(accountSize), 1<<20)
			var readers sync.WaitGroup
			for index := range storeCount {
				readers.Go(func() {
					_, err := reader.ReadAfter(t.Context(), eventlog.LogID{StoreID: fmt.Sprint("store-", index)}, 0)
					assert.NoError(t, err)
				})
			}
			if readers.Wait(); isDiskStalled {
				require.Greater(t, source.peakCount, storeCount/2, "a stalled read must not block the others")
			} else {
				require.LessOrEqual(t, source.peakCount*3*eventlog.MaxPushSize, accountSize/4)
			}
		})
	}
}

// stalledSource never returns a block of another store than storeID.
type stalledSource struct{ *testSource }

func (s stalledSource) ReadBlocks(ctx context.Context, id eventlog.LogID, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	if id == logID {
		return s.testSource.ReadBlocks(ctx, id, afterSeq, maxSize)
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestStalledDiskReadsBlockNoOtherStoreInSmallAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := New(stalledSource{newTestSource()}, nil, memory.NewAccount(48<<20), 1<<20)
		for index := range 4 {
			go func() {
				_, _ = reader.ReadAfter(t.Context(), eventlog.LogID{StoreID: fmt.Sprint("stalled-", index)}, 0)
			}()
		}
		time.Sleep(time.Second)
		start := time.Now()
		_, err := reader.ReadAfter(t.Context(), logID, 0)
		assert.NoError(t, err)
		assert.Zero(t, time.Since(start))
		time.Sleep(2 * readTimeout)
	})
}
