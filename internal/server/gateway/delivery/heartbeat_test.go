package delivery

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/device/freshness"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// timingSink records when it is written to.
type timingSink struct {
	Sink
	now        *time.Time
	writeTimes []time.Time
}

func (*timingSink) Prefetch() {}

func (s *timingSink) Send(_, _ []byte)       { s.writeTimes = append(s.writeTimes, *s.now) }
func (s *timingSink) IsCongested() bool      { return false }
func (s *timingSink) AcceptsStructure() bool { return false }

func TestQuietStoreGetsHeartbeatsOnlyAfterSilence(t *testing.T) {
	const eventsPerS, eventCount = 0.4, 4000
	for _, isLive := range []bool{true, false} {
		now, leader := startTime, newTestLeader(1)
		feed, sink := NewFeed(now, "store", nil), &timingSink{now: &now}
		require.NoError(t, feed.Flush(now, Input{Updates: []*wire.Update{leader.reset(t, 0)}}))
		feed.Add(now, 1, sink, leader.getHead(), &wire.Welcome{})
		if isLive {
			feed.Resume(1, leader.getHead())
		}
		heartbeatCount := 0
		for range eventCount {
			eventTime := now.Add(time.Duration(leader.random.ExpFloat64() / eventsPerS * float64(time.Second)))
			for ; feed.Deadline().Before(eventTime); heartbeatCount++ {
				now = feed.Deadline()
				require.NoError(t, feed.Flush(now, Input{}))
			}
			var changes tentative.ChangeList
			record := leader.newRecord()
			changes.AddConfirmRecords(record)
			leader.confirm(record)
			now = eventTime
			require.NoError(t, feed.Flush(now, Input{Updates: []*wire.Update{leader.publish(t, &wire.Update{Changes: changes.Take()})}}))
		}
		for index, writeTime := range sink.writeTimes[1:] {
			require.LessOrEqual(t, writeTime.Sub(sink.writeTimes[index]), activeHeartbeatInterval)
		}
		if isLive {
			require.InEpsilon(t, eventCount/math.Expm1(eventsPerS*activeHeartbeatInterval.Seconds()), heartbeatCount, 0.15)
		}
	}
}

// A device's state is live until the ExpiryTime of its tracker. maxLiveDuration is that of a store with recent events.
func TestKnownBugIdleStoreDetectsADeadConnectionLikeAnActiveOne(t *testing.T) {
	knownbug.ExpectFailure(t, "K479", "the longest time in the state live")
	const maxLiveDuration = activeHeartbeatInterval + 2*time.Second
	now, schedule := startTime, newHeartbeatSchedule(startTime)
	schedule.headAge = 4 * time.Second
	readClock := func() freshness.Time {
		return freshness.Time{Unix: now.UnixMilli(), Monotonic: now.Sub(startTime).Milliseconds()}
	}
	tracker := freshness.New(readClock(), 0, 0)
	tracker.Attach(now.UnixMilli())
	var liveDuration time.Duration
	for now.Sub(startTime) < 2*activeDuration {
		now = schedule.getDeadline()
		require.True(t, schedule.advance(now, false))
		tracker.Receive(readClock(), &wire.ServerMessage{Body: &wire.ServerMessage_Heartbeat{Heartbeat: schedule.describe(now, 0, true)}})
		tracker.Flush(readClock(), 0)
		liveDuration = max(liveDuration, time.UnixMilli(tracker.GetStatus(readClock()).ExpiryTime).Sub(now))
	}
	require.LessOrEqual(t, liveDuration, maxLiveDuration, "the longest time in the state live after a last heartbeat")
}
