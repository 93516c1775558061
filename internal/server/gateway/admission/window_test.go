package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPushWindowSharesBytesBetweenStores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window PushWindow
		releaseFirst, err := window.Acquire(t.Context(), "busy", 4*PushWindowSize)
		require.NoError(t, err)
		var order []string
		for _, storeID := range []string{"busy", "busy", "busy", "other", "other"} {
			go func() {
				release, err := window.Acquire(t.Context(), storeID, PushWindowSize)
				assert.NoError(t, err)
				order = append(order, storeID)
				release()
				release()
			}()
			synctest.Wait()
		}
		require.Empty(t, order)
		releaseFirst()
		synctest.Wait()
		require.Equal(t, []string{"busy", "other", "busy", "other", "busy"}, order)
		require.Zero(t, window.heldSize)
	})
}

func TestPushWindowDiscardsExpiredHoldersAndWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window PushWindow
		start := time.Now()
		releaseExpired, err := window.Acquire(t.Context(), "unavailable", PushWindowSize)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), maxHoldTimeout/2)
		defer cancel()
		_, err = window.Acquire(ctx, "other", 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		_, err = window.Acquire(t.Context(), "other", 7)
		require.NoError(t, err)
		require.Equal(t, maxHoldTimeout, time.Since(start))
		releaseExpired()
		synctest.Wait()
		require.Equal(t, 7, window.heldSize)
	})
}

func TestPushWindowPausesOnlyUnderOverload(t *testing.T) {
	const pushDuration = 10 * time.Millisecond
	for waitingSize, expectedPause := range map[int]time.Duration{overloadSize - 1: 0, overloadSize: pauseFactor * pushDuration} {
		synctest.Test(t, func(t *testing.T) {
			var window PushWindow
			release, err := window.Acquire(t.Context(), "busy", PushWindowSize)
			require.NoError(t, err)
			time.AfterFunc(pushDuration, release)
			start := time.Now()
			_, err = window.Acquire(t.Context(), "busy", waitingSize)
			require.NoError(t, err)
			require.Equal(t, pushDuration+expectedPause, time.Since(start))
		})
	}
}
