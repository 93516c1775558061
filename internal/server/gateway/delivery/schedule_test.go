package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScheduleFollowsPacedCommits(t *testing.T) {
	const interval, jitter = 12 * time.Millisecond, 2 * time.Millisecond
	var schedule FlushSchedule
	start := time.Unix(1, 0)
	require.True(t, schedule.GetDueTime(false).Before(start), "the first input is due at once")

	schedule.RecordFlush(start, interval)
	require.True(t, schedule.GetDueTime(true).Before(start.Add(interval-jitter)), "an early commit does not wait")
	require.True(t, schedule.GetDueTime(true).After(start.Add(interval/3)), "unpaced commits are coalesced")
	require.True(t, schedule.GetDueTime(false).After(start.Add(interval+jitter)), "other input waits for a late commit")

	schedule.RecordFlush(start, 0)
	require.Equal(t, start, schedule.GetDueTime(false), "a small store is not delayed")
}
