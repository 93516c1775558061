package admission

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMovesEqualizeLanes(t *testing.T) {
	const step = 100 * time.Millisecond
	readsPerS, readerCounts := []float64{2000, 2000, 4000}, []float64{5000, 0, 500}
	getDelays := func() (delays []time.Duration) {
		for index, count := range readerCounts {
			delays = append(delays, time.Duration(count/readsPerS[index]*float64(time.Second)))
		}
		return delays
	}
	var knownDelays []time.Duration
	var movedCount float64
	for stepIndex := range 200 {
		if stepIndex%10 == 0 {
			knownDelays = getDelays()
		}
		for from, delay := range getDelays() {
			for to := range readerCounts {
				if to != from {
					count := readsPerS[from] * step.Seconds() / 2 * GetMoveProbability(delay, knownDelays[to])
					readerCounts[from], readerCounts[to], movedCount = readerCounts[from]-count, readerCounts[to]+count, movedCount+count
				}
			}
		}
	}
	require.Less(t, slices.Max(getDelays()), 2*slices.Min(getDelays()))
	require.Less(t, movedCount, 5000.0, "no reader needs to move twice")
	require.Zero(t, GetMoveProbability(minMoveDelay, 0))
}

func TestGateSpreadsCrowdWithoutJitter(t *testing.T) {
	gate, start := NewGate(1000, 100), time.Unix(1, 0)
	var retryTimes []time.Time
	newAttempt := func(index int) Attempt {
		return Attempt{StoreID: strconv.Itoa(index % 100), ClientID: strconv.Itoa(index)}
	}
	for index := range 5000 {
		if retryAfter := gate.Admit(start, newAttempt(index)); retryAfter > 0 {
			retryTimes = append(retryTimes, start.Add(retryAfter.Truncate(time.Millisecond)))
		}
	}
	require.InDelta(t, 4850, len(retryTimes), 50)
	for index, retryTime := range retryTimes {
		require.Zero(t, gate.Admit(retryTime, newAttempt(index)))
	}
}

func TestGateFollowsItsShare(t *testing.T) {
	gate, now := NewGate(1000, 10), time.Unix(1, 0)
	for _, share := range []float64{0.05, 1} {
		gate.SetShare(now, share)
		admittedCount := 0
		for index := range 20_000 {
			if now = now.Add(500 * time.Microsecond); gate.Admit(now, Attempt{ClientID: strconv.Itoa(index)}) == 0 {
				admittedCount++
			}
		}
		require.InEpsilon(t, 10_000*share, admittedCount, 0.1)
	}
}

func TestGateAdmitsNewClientBesideReconnectLoops(t *testing.T) {
	for name, newAttempt := range map[string]func(loopID, uniqueID string) Attempt{
		"same store, token and host": func(loopID, _ string) Attempt { return Attempt{"store", loopID, "token", "proxy"} },
		"changing client IDs":        func(_, uniqueID string) Attempt { return Attempt{"other", uniqueID, "token", "proxy"} },
		"changing store IDs":         func(loopID, uniqueID string) Attempt { return Attempt{uniqueID, uniqueID, loopID, "proxy"} },
		"changing tokens":            func(loopID, uniqueID string) Attempt { return Attempt{uniqueID, uniqueID, uniqueID, loopID} },
	} {
		t.Run(name, func(t *testing.T) {
			gate, now, admittedCount := NewGate(1000, 200), time.Unix(1, 0), 0
			for index := range 50_000 {
				now = now.Add(200 * time.Microsecond)
				retryAfter := gate.Admit(now, newAttempt(strconv.Itoa(index%8), strconv.Itoa(index)))
				if retryAfter == 0 {
					admittedCount++
				}
				if index%10_000 == 9999 {
					require.Zero(t, gate.Admit(now, Attempt{"store", "new", "token", "proxy"}))
				}
			}
			require.InDelta(t, 10_300, admittedCount, 100, "the loops get the remaining capacity")
		})
	}
}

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
