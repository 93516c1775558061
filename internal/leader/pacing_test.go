package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerDelaysOnlyBusyStoresWithDistantWritersOrCostlyFlushes(t *testing.T) {
	measure := func(gap, roundTrip, flushInterval time.Duration) (proposalCount int, maxDelay time.Duration) {
		var paced pacer
		var previous time.Time
		now := time.Unix(1, 0)
		for range 2000 {
			now = now.Add(gap)
			paced.recordInput(roundTrip, flushInterval)
			dueTime := paced.scheduleCommit(now)
			require.False(t, dueTime.Before(now))
			if dueTime != previous {
				proposalCount++
			}
			previous, maxDelay = dueTime, max(maxDelay, dueTime.Sub(now))
		}
		return proposalCount, maxDelay
	}
	proposalCount, maxDelay := measure(500*time.Microsecond, time.Second, 0)
	require.Less(t, proposalCount, 200)
	require.LessOrEqual(t, maxDelay, maxProposalInterval)
	_, maxDelay = measure(500*time.Microsecond, time.Millisecond, 0)
	require.Zero(t, maxDelay, "near writers")
	proposalCount, maxDelay = measure(500*time.Microsecond, time.Millisecond, 4*time.Millisecond)
	require.Less(t, proposalCount, 350, "near writers with costly flushes")
	require.LessOrEqual(t, maxDelay, 4*time.Millisecond)
	_, maxDelay = measure(time.Second, time.Second, time.Second)
	require.Zero(t, maxDelay, "quiet store")
}
