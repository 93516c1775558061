package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testInterval = 16 * time.Millisecond

func startSchedule(t *testing.T, start time.Time, interval time.Duration) *FlushSchedule {
	schedule := &FlushSchedule{}
	schedule.RecordUpdate(start, false)
	require.Equal(t, start, schedule.GetDueTime(), "the first input is due at once")
	require.False(t, schedule.StartFlush(start))
	require.Zero(t, schedule.GetDueTime())
	schedule.SetInterval(interval)
	return schedule
}

func TestScheduleFollowsTheCommitsOfEpochs(t *testing.T) {
	const jitter = 3 * time.Millisecond
	start := time.Unix(1, 0)
	for name, test := range map[string]struct {
		interval, delay, minDueDelay, maxDueDelay time.Duration
		isCommit                                  bool
	}{
		"an early commit does not wait":            {testInterval, testInterval - jitter, testInterval - jitter, testInterval - jitter, true},
		"unpaced commits are coalesced":            {testInterval, jitter, testInterval / 2, testInterval, true},
		"a queue change waits for a late commit":   {testInterval, jitter, testInterval + jitter, 2 * testInterval, false},
		"it does so in a quiet store too":          {testInterval, time.Second, time.Second + jitter, time.Second + testInterval, false},
		"a store of an idle node is never delayed": {0, 0, 0, 0, false},
	} {
		schedule := startSchedule(t, start, test.interval)
		schedule.RecordUpdate(start.Add(test.delay), test.isCommit)
		require.WithinRange(t, schedule.GetDueTime(), start.Add(test.minDueDelay), start.Add(test.maxDueDelay), name)
	}
}

func TestOfferGetsAPartialFlushAtOnce(t *testing.T) {
	start := time.Unix(1, 0)
	schedule, now := startSchedule(t, start, testInterval), start.Add(time.Millisecond)
	schedule.RecordUpdate(now, false)
	fullDueTime := schedule.GetDueTime()
	schedule.RecordMessage(now)
	require.Equal(t, now, schedule.GetDueTime())
	require.True(t, schedule.StartFlush(now))
	require.Equal(t, fullDueTime, schedule.GetDueTime(), "the other sessions still lack the update")

	schedule.RecordMessage(now)
	require.Equal(t, now.Add(testInterval/partialFlushDivisor), schedule.GetDueTime())
	require.False(t, schedule.StartFlush(fullDueTime))
	require.Zero(t, schedule.GetDueTime())
}
