package delivery

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

var startTime = time.Unix(1_800_000_000, 0)

var (
	testOffer   = &wire.ServerMessage{Body: &wire.ServerMessage_Offer{Offer: &wire.Offer{Chain: 1}}}
	testDropped = &wire.ServerMessage{Body: &wire.ServerMessage_Dropped{Dropped: &wire.Dropped{EventIds: []string{"1"}}}}
)

// testLeader produces a random but valid sequence of updates.
type testLeader struct {
	random  *rand.Rand
	queue   tentative.Queue
	cursors []eventlog.Cursor // by seq
	records [][]byte
	nextRef uint64
}

func newTestLeader(seed uint64) *testLeader {
	start := eventlog.StartCursor("store")
	return &testLeader{random: rand.New(rand.NewPCG(seed, 0)), queue: tentative.Queue{Head: start}, cursors: []eventlog.Cursor{start}}
}

func (l *testLeader) newRecord() []byte {
	l.nextRef++
	data := fmt.Sprintf("%q", strings.Repeat(fmt.Sprint(l.random.Uint32()), 1<<l.random.IntN(11)))
	return eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "writer", ID: fmt.Sprint(l.nextRef), Type: "note", Data: []byte(data)})
}

func (l *testLeader) getHead() eventlog.Cursor { return l.cursors[len(l.records)] }

func (l *testLeader) confirm(record []byte) {
	l.cursors, l.records = append(l.cursors, l.getHead().Advance(record, 1)), append(l.records, record)
}

func (l *testLeader) publish(t *testing.T, update *wire.Update) *wire.Update {
	update.HeadSeq, update.HeadHash = l.getHead().Seq, l.getHead().Hash
	_, err := l.queue.Apply(update, nil)
	require.NoError(t, err)
	return update
}

func (l *testLeader) reset(t *testing.T, skippedCount int) *wire.Update {
	for range skippedCount {
		l.confirm(l.newRecord())
	}
	return l.publish(t, &wire.Update{ResetTerm: l.queue.Term + 1})
}

func (l *testLeader) step(t *testing.T) *wire.Update {
	var changes tentative.ChangeList
	record := l.newRecord()
	switch choice := l.random.IntN(60); {
	case choice == 0:
		return l.reset(t, l.random.IntN(2))
	case choice < 25:
		changes.AddConfirmRecords(record)
		l.confirm(record)
	case choice < 42 || len(l.queue.Entries) == 0:
		changes.AddEnqueue(l.nextRef, record)
	case choice < 45:
		changes.AddReplace(l.queue.Entries[0].Ref, l.nextRef, record)
	default:
		changes.AddConfirmQueued(l.queue.Entries[0].Ref)
		l.confirm(l.queue.Entries[0].Bytes)
	}
	return l.publish(t, &wire.Update{Changes: changes.Take(), Revision: l.queue.Revision + 1})
}

// readBlock returns an aligned block, like a sealed one.
func (l *testLeader) readBlock(afterSeq uint64) eventlog.Block {
	start := int(afterSeq) / 8 * 8
	records := l.records[start:min(start+8, len(l.records))]
	return eventlog.NewBlock(l.cursors[start], slices.Concat(records...), len(records))
}

// testDevice fails the test on any message that does not follow from the earlier ones.
type testDevice struct {
	t           *testing.T
	id          uint64
	feed        *Feed
	decoder     wire.FrameDecoder
	queue       tentative.Queue
	cursor      eventlog.Cursor
	isCongested bool
	lagCursor   *eventlog.Cursor

	sendCount, offerCount, restartCount, streamFrameCount int
	heartbeats                                            []*wire.Heartbeat
}

func (d *testDevice) AcceptsStructure() bool { return d.id%2 == 0 }
func (d *testDevice) IsCongested() bool      { return d.isCongested }
func (*testDevice) Prefetch()                {}
func (d *testDevice) OnOffer(*wire.Offer)    { d.offerCount++ }

func (d *testDevice) OnLag(cursor eventlog.Cursor) { d.lagCursor = &cursor }

func (d *testDevice) Send(prefix, suffix []byte) {
	d.sendCount++
	envelope := &wire.ServerEnvelope{}
	require.NoError(d.t, proto.Unmarshal(slices.Concat(prefix, suffix), envelope))
	for _, message := range envelope.GetMessages() {
		switch body := message.GetBody().(type) {
		case *wire.ServerMessage_Block:
			if d.queue = (tentative.Queue{}); body.Block.GetStartSeq() == body.Block.GetEndSeq() {
				require.LessOrEqual(d.t, body.Block.GetEndSeq(), d.cursor.Seq)
				continue
			}
			block, err := body.Block.Decode().SliceAfter(d.cursor.Seq)
			require.NoError(d.t, err)
			require.Equal(d.t, d.cursor, block.Start)
			d.cursor = block.End
		case *wire.ServerMessage_Frame:
			update, err := d.decoder.Decode(body.Frame)
			require.NoError(d.t, err)
			if update.GetResetTerm() != 0 {
				require.Equal(d.t, d.cursor, update.Head())
			}
			_, err = d.queue.Apply(update, nil)
			require.NoError(d.t, err)
			d.cursor = d.queue.Head
			if body.Frame.GetEncoding() == wire.Encoding_ENCODING_ZSTD_STREAM_NEXT {
				d.streamFrameCount++
			}
		case *wire.ServerMessage_Offer, *wire.ServerMessage_Dropped:
			if d.queue.Term != 0 {
				require.Equal(d.t, d.feed.queue.Revision, d.queue.Revision, "a sequencer's message overtook a frame (K465)")
				require.Equal(d.t, d.feed.Head(), d.cursor)
			}
		case *wire.ServerMessage_Restart:
			d.restartCount++
		case *wire.ServerMessage_Heartbeat:
			d.heartbeats = append(d.heartbeats, body.Heartbeat)
		}
	}
}

func addDevice(t *testing.T, feed *Feed, id uint64, cursor eventlog.Cursor) *testDevice {
	device := &testDevice{t: t, id: id, feed: feed, cursor: cursor, lagCursor: &cursor}
	feed.Add(startTime, id, device, cursor, &wire.Welcome{})
	return device
}

// catchUp takes one step, if the device is lagging.
func (d *testDevice) catchUp(feed *Feed, leader *testLeader) {
	if d.lagCursor == nil {
		return
	}
	action, block := feed.Resume(d.id, *d.lagCursor)
	switch action {
	case ActionLive:
		d.lagCursor = nil
	case ActionReadLog:
		block = leader.readBlock(d.lagCursor.Seq)
		fallthrough
	case ActionSendBlock:
		d.Send(EncodeBlock(block))
		d.lagCursor = &block.End
	}
}

type testStreamPool struct{ acquiredCount int }

func (p *testStreamPool) Acquire() *wire.FrameStream { p.acquiredCount++; return wire.NewFrameStream() }
func (p *testStreamPool) ReserveTables(stream *wire.FrameStream) bool {
	return stream.GetTableSize() < 64<<10
}
func (p *testStreamPool) Release(*wire.FrameStream) { p.acquiredCount-- }

func startFeed(t *testing.T, leader *testLeader, streams StreamPool) *Feed {
	feed := NewFeed(startTime, "store", streams)
	require.NoError(t, feed.Flush(startTime, Input{Updates: []*wire.Update{leader.reset(t, 20)}}))
	return feed
}

func TestRandomSchedulesConverge(t *testing.T) {
	streamFrameCount := 0
	for seed := range uint64(20) {
		leader, streams := newTestLeader(seed), &testStreamPool{}
		feed, random, now := startFeed(t, leader, streams), leader.random, startTime
		var devices []*testDevice
		var input Input
		for step := range uint64(1000) {
			now = now.Add(time.Duration(random.IntN(3000)) * time.Microsecond)
			switch choice := random.IntN(100); {
			case choice < 40:
				input.Updates = append(input.Updates, leader.step(t))
			case choice < 55:
				if input.IsPartial = choice < 48 && len(devices) > 0; input.IsPartial {
					input.Messages = []Message{{devices[random.IntN(len(devices))].id, testOffer}}
				}
				require.NoError(t, feed.Flush(now, input))
				input = Input{}
			case choice < 57 || len(devices) == 0:
				// The cursor may be ahead of the feed, as after a move from another node.
				devices = append(devices, addDevice(t, feed, step, leader.cursors[max(0, len(leader.records)-random.IntN(20))]))
			case choice < 58:
				index := random.IntN(len(devices))
				feed.Remove(devices[index].id)
				devices = slices.Delete(devices, index, index+1)
			default:
				device := devices[random.IntN(len(devices))]
				device.isCongested = choice < 61
				device.catchUp(feed, leader)
			}
		}
		require.NoError(t, feed.Flush(now, input))
		for _, device := range devices {
			for range leader.records {
				device.catchUp(feed, leader)
			}
			require.True(t, proto.Equal(leader.queue.Snapshot(), device.queue.Snapshot()), "seed %d, device %d", seed, device.id)
			streamFrameCount += device.streamFrameCount
		}
		require.Equal(t, len(devices), feed.LiveCount())
		require.Len(t, feed.Close(), len(devices))
		require.Zero(t, streams.acquiredCount)
	}
	require.Positive(t, streamFrameCount)
}

func TestFlushSendsOneEnvelopePerSession(t *testing.T) {
	leader := newTestLeader(1)
	feed := startFeed(t, leader, nil)
	live, lagging := addDevice(t, feed, 1, feed.Head()), addDevice(t, feed, 2, leader.cursors[0])
	live.catchUp(feed, leader)
	live.sendCount, lagging.sendCount = 0, 0

	restart := &wire.ServerMessage{Body: &wire.ServerMessage_Restart{Restart: &wire.Restart{Chain: 1}}}
	require.NoError(t, feed.Flush(startTime, Input{
		Updates:  []*wire.Update{leader.step(t), leader.reset(t, 0), leader.step(t), leader.step(t)},
		Messages: []Message{{ConnectionID: 1, Message: restart}, {ConnectionID: 99, Message: restart}},
		IsStale:  true,
	}))
	require.Nil(t, live.lagCursor, "a reset at the same head keeps the session live")
	require.Equal(t, leader.getHead(), live.cursor)
	require.Equal(t, []int{1, 2, 1, 1}, []int{live.sendCount, live.restartCount, lagging.sendCount, lagging.restartCount})
	require.False(t, lagging.heartbeats[len(lagging.heartbeats)-1].GetIsCurrent())
}

func TestPartialFlushWritesOnlyToTheRecipientOfAnOffer(t *testing.T) {
	leader := newTestLeader(1)
	feed := startFeed(t, leader, nil)
	author, other := addDevice(t, feed, 2, feed.Head()), addDevice(t, feed, 4, feed.Head())
	for _, device := range []*testDevice{author, other} {
		device.catchUp(feed, leader)
		device.sendCount = 0
	}
	update := leader.step(t)
	require.Zero(t, update.GetResetTerm())
	require.NoError(t, feed.Flush(startTime, Input{Updates: []*wire.Update{update}, Messages: []Message{{author.id, testOffer}}, IsPartial: true}))
	require.Equal(t, []int{1, 1, 0}, []int{author.offerCount, author.sendCount, other.sendCount})
	require.True(t, proto.Equal(leader.queue.Snapshot(), author.queue.Snapshot()))

	require.NoError(t, feed.Flush(startTime, Input{}))
	require.Equal(t, []int{1, 1}, []int{author.sendCount, other.sendCount})
	require.True(t, proto.Equal(leader.queue.Snapshot(), other.queue.Snapshot()))
}

func TestDroppedInvalidatesTheQueueOfALaggingSession(t *testing.T) {
	for _, isPartial := range []bool{false, true} {
		leader := newTestLeader(1)
		feed := startFeed(t, leader, nil)
		device := addDevice(t, feed, 1, feed.Head())
		device.catchUp(feed, leader)
		device.isCongested = true
		require.NoError(t, feed.Flush(startTime, Input{Updates: []*wire.Update{leader.step(t)}, Messages: []Message{{device.id, testDropped}}, IsPartial: isPartial}))
		require.Zero(t, device.queue.Term)

		for device.lagCursor != nil {
			device.catchUp(feed, leader)
		}
		require.True(t, proto.Equal(leader.queue.Snapshot(), device.queue.Snapshot()))
	}
}

func TestFlushRejectsGap(t *testing.T) {
	leader := newTestLeader(1)
	feed := startFeed(t, leader, nil)
	require.ErrorIs(t, feed.Flush(startTime, Input{Updates: []*wire.Update{{HeadSeq: 99}}}), eventlog.ErrCorrupt)
}

func TestHeartbeatsKeepAnnouncedInterval(t *testing.T) {
	leader := newTestLeader(1)
	feed, streams := NewFeed(startTime, "store", nil), &testStreamPool{}
	feed.encoders[0].pool = streams
	require.NoError(t, feed.Flush(startTime, Input{Updates: []*wire.Update{leader.reset(t, 0)}}))
	device := addDevice(t, feed, 1, feed.Head())
	getInterval := func() time.Duration {
		return time.Duration(device.heartbeats[len(device.heartbeats)-1].GetHeartbeatIntervalMs()) * time.Millisecond
	}
	require.Equal(t, activeHeartbeatInterval, getInterval())

	now := startTime
	for range 1500 {
		now = now.Add(2 * time.Millisecond)
		device.catchUp(feed, leader)
		require.NoError(t, feed.Flush(now, Input{Updates: []*wire.Update{leader.step(t)}}))
	}
	require.Equal(t, 500*time.Millisecond, getInterval())
	require.Equal(t, 1, streams.acquiredCount)

	for idleTime := now.Add(activeDuration); now.Before(idleTime.Add(2 * MaxHeartbeatInterval)); {
		if now.Before(idleTime) {
			require.LessOrEqual(t, getInterval(), activeHeartbeatInterval)
		}
		require.LessOrEqual(t, feed.Deadline().Sub(now), getInterval())
		now = feed.Deadline()
		heartbeatCount := len(device.heartbeats)
		require.NoError(t, feed.Flush(now, Input{}))
		require.Len(t, device.heartbeats, heartbeatCount+1)
	}
	require.Equal(t, MaxHeartbeatInterval, getInterval())
	require.Zero(t, streams.acquiredCount, "an idle feed holds no stream")

	var pingID uint64
	for start := now; pingID == 0; pingID = device.heartbeats[len(device.heartbeats)-1].GetPingId() {
		now = feed.Deadline()
		require.LessOrEqual(t, now.Sub(start), MaxPingInterval)
		require.NoError(t, feed.Flush(now, Input{}))
	}
	roundTrip, isValid := MeasureRoundTrip(now.Add(60*time.Millisecond), pingID)
	require.True(t, isValid)
	require.InDelta(t, 0.06, roundTrip.Seconds(), 1e-4)
	_, isValid = MeasureRoundTrip(now.Add(-time.Second), pingID)
	require.False(t, isValid)
}

func TestStaleFeedSendsNoCopyOfALargeQueue(t *testing.T) {
	leader := newTestLeader(1)
	feed := startFeed(t, leader, nil)
	var changes tentative.ChangeList
	for range 100 {
		record := leader.newRecord()
		changes.AddEnqueue(leader.nextRef, record)
	}
	update := leader.publish(t, &wire.Update{Changes: changes.Take(), Revision: leader.nextRef})
	require.NoError(t, feed.Flush(startTime, Input{Updates: []*wire.Update{update}, IsStale: true}))
	addDevice(t, feed, 1, feed.Head())
	action, _ := feed.Resume(1, feed.Head())
	require.Equal(t, ActionWait, action)

	require.NoError(t, feed.Flush(startTime, Input{}))
	action, _ = feed.Resume(1, feed.Head())
	require.Equal(t, ActionLive, action)
}
