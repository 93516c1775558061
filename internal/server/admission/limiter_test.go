package admission

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPushLimiterRemembersRefusedSenderAmongManyOthers(t *testing.T) {
	limiter, now := NewPushLimiter(100, 1000), time.Unix(1, 0)
	require.Zero(t, limiter.Admit(now, "store", "a", 500, 0))
	for index := range 2 * generationSize {
		if limiter.Admit(now, strconv.Itoa(index), "b", 1, 0); index%1000 == 0 {
			require.Positive(t, limiter.Admit(now, "store", "a", 1, 0))
		}
	}
	require.LessOrEqual(t, len(limiter.current)+len(limiter.previous), 3*generationSize)
}

func TestPushLimiter(t *testing.T) {
	limiter, now := NewPushLimiter(100, 1000), time.Unix(1, 0)
	require.Zero(t, limiter.Admit(now, "store", "a", 500, 0), "a push above the burst passes once")
	retryAfter := limiter.Admit(now, "store", "a", 1, 0)
	require.Positive(t, retryAfter)
	require.Zero(t, limiter.Admit(now, "store", "b", 1, 500*BytesPerEvent))
	require.Positive(t, limiter.Admit(now, "store", "b", 1, 0), "size counts as events")
	require.Zero(t, limiter.Admit(now.Add(retryAfter), "store", "a", 1, 0))

	for index := range 3 {
		require.Zero(t, limiter.Admit(now, "busy", strings.Repeat("c", index+1), 1000, 0))
	}
	require.Positive(t, limiter.Admit(now, "busy", "new", 1, 0))
	require.Zero(t, limiter.Admit(now, "other", "new", 1, 0))
}

func TestPushLimiterServesDistantClientOfASaturatedStore(t *testing.T) {
	const rate, eventCount, duration = 100, 50, 10 * time.Minute
	for _, distantRoundTrip := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 900 * time.Millisecond} {
		limiter, start := NewPushLimiter(10_000, rate), time.Unix(1, 0)
		// Each client pushes again one round trip after its admission or its retry delay. The last one is distant.
		pushTimes, admissionTimes, admittedCount := make([]time.Duration, 20), make([]time.Duration, 20), 0
		for now := time.Duration(0); now < duration; now = slices.Min(pushTimes) {
			index, roundTrip := slices.Index(pushTimes, now), 10*time.Millisecond
			if index == len(pushTimes)-1 {
				roundTrip = distantRoundTrip
			}
			retryAfter := limiter.Admit(start.Add(now), "store", strconv.Itoa(index), eventCount, 0)
			if pushTimes[index] = now + retryAfter + roundTrip; retryAfter == 0 {
				admissionTimes[index], admittedCount = now, admittedCount+eventCount
			}
			// One push of each client takes 10 s of the rate.
			require.Less(t, now-slices.Min(admissionTimes), 30*time.Second, "distantRoundTrip=%v", distantRoundTrip)
		}
		require.InEpsilon(t, rate*duration.Seconds(), admittedCount, 0.01)
	}
}

func TestPushLimiterChargesAPushBeyondTheBurst(t *testing.T) {
	limiter, now := NewPushLimiter(10_000, 100), time.Unix(1, 0)
	require.Zero(t, limiter.Admit(now, "store", "bulk", 400, 0))
	limiter.Charge(now, "store", "holder", 400, 0)
	require.Positive(t, limiter.Admit(now.Add(5*time.Second), "store", "other", 1, 0))
	require.Zero(t, limiter.Admit(now.Add(7*time.Second), "store", "other", 1, 0))
}

func TestPushLimiterBoundsConcurrentWaivers(t *testing.T) {
	// The first limiter's clients share the store's rate, and the second has one client.
	for clientCount, limiter := range map[int]*PushLimiter{100: NewPushLimiter(10_000, 100), 1: NewPushLimiter(100, 10_000)} {
		now := time.Unix(1, 0)
		require.Zero(t, limiter.Admit(now, "store", "0", 100, 0))
		var releases []func()
		for index := range 100 {
			if release := limiter.ReserveWaiver(now, "store", strconv.Itoa(index%clientCount), 100, 0); release != nil {
				releases = append(releases, release)
			}
		}
		require.Len(t, releases, 10)
		require.Zero(t, limiter.Admit(now, "store", "0", 1, 0), "an unverified token delays no other push")
		for _, release := range releases {
			release()
		}
		require.Empty(t, limiter.reserved)
	}
}
