package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerDelaysOnlyBusyStoresWithDistantWriters(t *testing.T) {
	measure := func(gap, roundTrip time.Duration) (proposalCount int, maxDelay time.Duration) {
		var paced pacer
		var previous time.Time
		now := time.Unix(1, 0)
		for range 2000 {
			now = now.Add(gap)
			paced.recordInput(roundTrip)
			dueTime := paced.scheduleCommit(now)
			require.False(t, dueTime.Before(now))
			if dueTime != previous {
				proposalCount++
			}
			previous, maxDelay = dueTime, max(maxDelay, dueTime.Sub(now))
		}
		return proposalCount, maxDelay
	}
	proposalCount, maxDelay := measure(500*time.Microsecond, time.Second)
	require.Less(t, proposalCount, 200)
	require.LessOrEqual(t, maxDelay, maxProposalInterval)
	_, maxDelay = measure(500*time.Microsecond, time.Millisecond)
	require.Zero(t, maxDelay, "near writers")
	_, maxDelay = measure(time.Second, time.Second)
	require.Zero(t, maxDelay, "quiet store")
}
