package logread

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// datedSource has the same records in every generation, and the generation as their commit time.
type datedSource struct{ *testSource }

func (s datedSource) ReadBlocks(ctx context.Context, log eventlog.LogID, afterSeq uint64, _ int) ([]eventlog.Block, error) {
	blocks, err := s.testSource.ReadBlocks(ctx, log, afterSeq, 0)
	blocks[0].Metadata = eventlog.NewMetadata(blocks[0].EventCount(), int64(log.Generation))
	return blocks, err
}

func TestReadsAndCachesKeepGenerationsApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := datedSource{newTestSource()}
		source.readDelay = time.Second
		reader := New(source, nil, memory.NewAccount(1<<30), 1<<20)
		checkRead := func(generation eventlog.StoreGeneration) {
			log := eventlog.LogID{StoreID: storeID, Generation: generation}
			block, err := reader.ReadAfter(t.Context(), log, 0)
			assert.NoError(t, err)
			plain, err := reader.Decompress(log, block)
			assert.NoError(t, err)
			assert.EqualValues(t, generation, plain.Metadata.GetLastTimeMs())
		}
		// The first read outlasts the deletion, and overlaps the second.
		go checkRead(1)
		synctest.Wait()
		reader.Evict(storeID)
		checkRead(2)
		synctest.Wait()
		checkRead(3)
	})
}

func TestCursorOfALaterGenerationIsNoMismatch(t *testing.T) {
	source := newTestSource()
	source.headErr = backend.ErrGenerationChanged
	err := New(source, nil, memory.NewAccount(1<<30), 1<<20).Verify(t.Context(), logID, eventlog.Cursor{Seq: 5}, source.cursors[50])
	require.ErrorIs(t, err, backend.ErrGenerationChanged)
	require.NotErrorIs(t, err, eventlog.ErrHistoryMismatch)
}
