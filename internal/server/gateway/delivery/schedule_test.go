package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/wire"
)

const testInterval = 16 * time.Millisecond

var (
	testCommit  = newChangeUpdate(wire.ChangeKind_CHANGE_KIND_CONFIRM_RECORDS, 0)
	testEnqueue = newChangeUpdate(wire.ChangeKind_CHANGE_KIND_ENQUEUE, 0)
)

func newChangeUpdate(kind wire.ChangeKind, count uint32) *wire.Update {
	return &wire.Update{Changes: []*wire.Change{{Kind: kind, Count: count}}}
}

func startSchedule(t *testing.T, start time.Time, interval time.Duration) *FlushSchedule {
	schedule := &FlushSchedule{}
	schedule.RecordUpdate(start, testEnqueue)
	require.Equal(t, start, schedule.GetDueTime(), "the first input is due at once")
	require.False(t, schedule.StartFlush(start))
	require.Zero(t, schedule.GetDueTime())
	schedule.EndFlush(interval, 0)
	return schedule
}

func TestScheduleFollowsTheCommitsOfEpochs(t *testing.T) {
	const jitter = 3 * time.Millisecond
	start := time.Unix(1, 0)
	for name, test := range map[string]struct {
		interval, delay, minDueDelay, maxDueDelay time.Duration
		update                                    *wire.Update
	}{
		"an early commit does not wait":            {testInterval, testInterval - jitter, testInterval - jitter, testInterval - jitter, testCommit},
		"unpaced commits are coalesced":            {testInterval, jitter, testInterval / 2, testInterval, testCommit},
		"a queue change waits for a late commit":   {testInterval, jitter, testInterval + jitter, 2 * testInterval, testEnqueue},
		"it does so in a quiet store too":          {testInterval, time.Second, time.Second + jitter, time.Second + testInterval, testEnqueue},
		"a store of an idle node is never delayed": {0, 0, 0, 0, testEnqueue},
	} {
		schedule := startSchedule(t, start, test.interval)
		schedule.RecordUpdate(start.Add(test.delay), test.update)
		require.WithinRange(t, schedule.GetDueTime(), start.Add(test.minDueDelay), start.Add(test.maxDueDelay), name)
	}
}

func TestOfferGetsAPartialFlushAtOnce(t *testing.T) {
	start := time.Unix(1, 0)
	schedule, now := startSchedule(t, start, testInterval), start.Add(time.Millisecond)
	schedule.RecordUpdate(now, testEnqueue)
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

func TestLongQueueIsFlushedByTheShareOfItsConfirmations(t *testing.T) {
	start := time.Unix(1, 0)
	tenth := newChangeUpdate(wire.ChangeKind_CHANGE_KIND_CONFIRM_QUEUED, minLongQueueCount/10)
	for name, test := range map[string]struct {
		interval      time.Duration
		queuedCount   int
		updates       []*wire.Update
		expectedDelay time.Duration
	}{
		"a short queue is not delayed":            {testInterval, minLongQueueCount - 1, []*wire.Update{tenth}, testInterval / 2},
		"few confirmations wait":                  {testInterval, minLongQueueCount, []*wire.Update{testEnqueue, tenth}, maxLongQueueDelay},
		"they wait less in a cheap feed":          {time.Millisecond, minLongQueueCount, []*wire.Update{tenth}, longQueueFactor * time.Millisecond},
		"confirmations add up":                    {testInterval, minLongQueueCount, []*wire.Update{tenth, tenth}, testInterval / 2},
		"an event that bypassed the queue is due": {testInterval, minLongQueueCount, []*wire.Update{tenth, testCommit}, testInterval / 2},
	} {
		schedule := startSchedule(t, start, test.interval)
		schedule.EndFlush(test.interval, test.queuedCount)
		for _, update := range test.updates {
			schedule.RecordUpdate(start, update)
		}
		require.Equal(t, test.expectedDelay, schedule.GetDueTime().Sub(start), name)
	}
}

func TestSlowScheduleSkipsTheEpochAfterAFlush(t *testing.T) {
	const jitter = 3 * time.Millisecond
	start := time.Unix(1, 0)
	schedule := startSchedule(t, start, testInterval)
	schedule.SetSlow(true)
	schedule.RecordUpdate(start.Add(testInterval+jitter), testCommit)
	require.Equal(t, start.Add(2*testInterval), schedule.GetDueTime(), "the next epoch may have no commit")

	now := start.Add(testInterval + 2*jitter)
	schedule.RecordMessage(now)
	require.Equal(t, now, schedule.GetDueTime(), "an offer does not wait")
	require.True(t, schedule.StartFlush(now))

	now = start.Add(2*testInterval - jitter)
	schedule.RecordUpdate(now, testCommit)
	require.Equal(t, now, schedule.GetDueTime())
	require.False(t, schedule.StartFlush(now))

	now = now.Add(time.Second)
	schedule.RecordUpdate(now, testCommit)
	require.Equal(t, now, schedule.GetDueTime(), "a commit after a pause does not wait")
}
