package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverloadedNodeSendsFewerHeartbeatsToAQuietStore(t *testing.T) {
	const updateGap, duration = 12 * time.Second, 10 * time.Minute
	// countWrites returns the heartbeats that share no write with an update.
	countWrites := func(isOverloaded bool) (writeCount int) {
		schedule, updateTime, pingTime := newHeartbeatSchedule(startTime), startTime, startTime
		for now := startTime; now.Sub(startTime) < duration; {
			now = schedule.getDeadline()
			hasUpdates := updateTime.Before(now)
			if hasUpdates {
				now, updateTime = updateTime, updateTime.Add(updateGap)
			}
			if !schedule.advance(now, hasUpdates, isOverloaded) {
				continue
			}
			if !hasUpdates {
				writeCount++
			}
			require.LessOrEqual(t, now.Sub(pingTime), MaxPingInterval)
			if schedule.takePingID(now) != 0 {
				pingTime = now
			}
		}
		return writeCount
	}
	require.GreaterOrEqual(t, countWrites(false), int(duration/updateGap))
	require.LessOrEqual(t, countWrites(true), 1)
}
