package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestFollowerReportsStalenessDuringABlockedRead(t *testing.T) {
	f := startFixture(t, Config{})
	f.backend.commit(true, f.backend.newRecords(1, 10)...)
	follower, err := f.gateway.Follow(testLogID, startCursor)
	require.NoError(t, err)
	defer follower.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, err = follower.feed.waitForHead(ctx)
	require.NoError(t, err)
	peekBatch := func() Batch {
		batch, err := follower.Peek(ctx, func(eventlog.Block) error { return nil })
		require.NoError(t, err)
		require.True(t, batch.IsStale)
		return batch
	}

	func() {
		f.backend.mutex.Lock() // ReadBlocks needs it.
		defer f.backend.mutex.Unlock()
		time.AfterFunc(50*time.Millisecond, func() { follower.feed.OnStatus(backend.ErrUnavailable) })
		require.Zero(t, peekBatch().Block.EventCount())
		follower.Advance(peekBatch()) // This call starts on a stale feed.
	}()
	require.Equal(t, 1, peekBatch().Block.EventCount())
}
