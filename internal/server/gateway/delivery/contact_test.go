package delivery

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// contactFixture has a device with a contact interval beside one without.
type contactFixture struct {
	t             *testing.T
	now           time.Time
	leader        *testLeader
	feed          *Feed
	device, other *testDevice
	// writeTimes holds the ticks in which device was written to.
	writeTimes []time.Time
}

func startContactFixture(t *testing.T, seed uint64, interval time.Duration) *contactFixture {
	f := &contactFixture{t: t, now: startTime, leader: newTestLeader(seed)}
	f.feed = startFeed(t, f.leader, &testStreamPool{})
	f.device, f.other = addDevice(t, f.feed, 1, f.leader.getHead()), addDevice(t, f.feed, 3, f.leader.getHead())
	f.feed.SetContactInterval(f.now, 1, interval)
	return f
}

// runFor publishes an update in updateShare of the ticks.
func (f *contactFixture) runFor(duration time.Duration, updateShare float64) {
	for range duration / ContactTick {
		var input Input
		if f.now = f.now.Add(ContactTick); f.leader.random.Float64() < updateShare {
			input.Updates = append(input.Updates, f.leader.step(f.t))
		}
		sendCount, restartCount := f.device.sendCount, f.device.restartCount
		require.NoError(f.t, f.feed.Flush(f.now, input))
		if cursor, needsBlocks := f.feed.AdvanceContact(f.now, 1); needsBlocks {
			f.device.lagCursor = &cursor
		}
		for f.device.lagCursor != nil || f.other.lagCursor != nil {
			f.device.catchUp(f.feed, f.leader)
			f.other.catchUp(f.feed, f.leader)
		}
		if f.device.sendCount-sendCount > f.device.restartCount-restartCount {
			f.writeTimes = append(f.writeTimes, f.now)
		}
	}
}

func TestShortContactIntervalBoundsTheSilenceOfItsDeviceAlone(t *testing.T) {
	f := startContactFixture(t, 1, time.Second)
	f.runFor(time.Minute, 0.03)
	for index, writeTime := range f.writeTimes[1:] {
		require.LessOrEqual(t, writeTime.Sub(f.writeTimes[index]), time.Second)
	}
	require.InDelta(t, 70, len(f.writeTimes), 12)
	require.Less(t, f.other.sendCount, 35)
}

func TestLongContactIntervalSendsOneBatchInEach(t *testing.T) {
	f := startContactFixture(t, 1, 30*time.Second)
	f.runFor(2*time.Minute+ContactTick, 0.5)
	require.Len(t, f.writeTimes, 5)
	require.Equal(t, f.leader.getHead(), f.device.cursor)
	require.Equal(t, f.other.restartCount, f.device.restartCount, "a paused device learns that its chain has ended")
	for _, heartbeat := range f.device.heartbeats[1:] {
		require.EqualValues(t, 30_000, heartbeat.GetHeartbeatIntervalMs())
		require.NotZero(t, heartbeat.GetPingId())
	}
}

func TestRequestAndOfferEndAPauseForSomeTime(t *testing.T) {
	for _, wake := range []func(*contactFixture){
		func(f *contactFixture) { f.feed.PostponePause(f.now, 1) },
		func(f *contactFixture) {
			require.NoError(t, f.feed.Flush(f.now, Input{Messages: []Message{{1, testOffer}}}))
		},
	} {
		f := startContactFixture(t, 1, time.Minute)
		f.runFor(5*time.Second, 1)
		wake(f)
		f.runFor(requestDuration-ContactTick, 1)
		require.Equal(t, f.leader.getHead(), f.device.cursor)
		f.runFor(5*time.Second, 1)
		require.Less(t, f.device.cursor.Seq, f.leader.getHead().Seq)
	}
}

func TestDroppedReplacesTheQueueOfAPausedSession(t *testing.T) {
	for _, updateShare := range []float64{0, 1} {
		f := startContactFixture(t, 1, time.Minute)
		f.runFor(5*time.Second, updateShare)
		require.NoError(t, f.feed.Flush(f.now, Input{Messages: []Message{{1, testDropped}}}))
		require.Zero(t, f.device.queue.Term)
		f.runFor(ContactTick, 0)
		require.True(t, proto.Equal(f.leader.queue.Snapshot(), f.device.queue.Snapshot()))
	}
}

func TestChangesOfTheContactIntervalSkipNoEvent(t *testing.T) {
	for seed := range uint64(20) {
		f, random := startContactFixture(t, seed, 0), rand.New(rand.NewPCG(seed, 1))
		for range 30 {
			f.feed.SetContactInterval(f.now, 1, []time.Duration{0, time.Second, wire.MinBatchInterval, time.Minute}[random.IntN(4)])
			f.runFor(time.Duration(random.IntN(7000))*time.Millisecond, 0.3)
		}
		f.feed.SetContactInterval(f.now, 1, 0)
		f.runFor(ContactTick, 0)
		require.Equal(t, f.leader.getHead(), f.device.cursor, "seed %d", seed)
		require.Equal(t, 2, f.feed.LiveCount())
	}
}
