package delivery

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// topicLog is a store whose events have random keys, topics and authors.
type topicLog struct {
	random  *rand.Rand
	records []eventlog.Record
	cursors []eventlog.Cursor // by seq
}

func newTopicLog(seed uint64) *topicLog {
	return &topicLog{random: rand.New(rand.NewPCG(seed, 0)), cursors: []eventlog.Cursor{eventlog.StartCursor("store")}}
}

func (l *topicLog) drawNames(maxCount int) []string {
	names := []string{}
	for range l.random.IntN(maxCount + 1) {
		names = append(names, "job/"+fmt.Sprint(l.random.IntN(120)))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (l *topicLog) appendEvent(event eventlog.Event) *wire.Update {
	event.Seq, event.Type = uint64(len(l.cursors)), "note"
	event.ID = fmt.Sprint(event.Seq)
	record := eventlog.NewRecord(&event)
	head := l.cursors[len(l.records)].Advance(record.Bytes, 1)
	l.records, l.cursors = append(l.records, record), append(l.cursors, head)
	var metadata eventlog.MetadataBuilder
	metadata.AddEvent(1, event.Topics)
	changes := []*wire.Change{{Kind: wire.ChangeKind_CHANGE_KIND_CONFIRM_RECORDS, Records: record.Bytes}}
	return &wire.Update{Changes: changes, HeadSeq: head.Seq, HeadHash: head.Hash, Metadata: metadata.Build()}
}

func (l *topicLog) appendRandomEvent() *wire.Update {
	event := eventlog.Event{ClientID: fmt.Sprint("client", l.random.IntN(20)), Data: fmt.Appendf(nil, "%q", strings.Repeat("x", 1<<l.random.IntN(10)))}
	if l.random.IntN(100) == 0 {
		event.Data = fmt.Appendf(nil, "%q", strings.Repeat("x", maxUnsentSize))
	}
	if l.random.IntN(20) > 0 {
		event.ConflictKeys, event.Topics = l.drawNames(2), append([]string(nil), l.drawNames(2)...)
	}
	return l.appendEvent(event)
}

func (l *topicLog) buildReset() *wire.Update {
	head := l.cursors[len(l.records)]
	return &wire.Update{ResetTerm: head.Seq + 1, HeadSeq: head.Seq, HeadHash: head.Hash}
}

// filteredDevice fails the test on any excerpt that does not continue its cursor.
type filteredDevice struct {
	testDevice
	subscription *eventlog.Subscription
	records      []eventlog.Record
}

func (d *filteredDevice) Send(prefix, suffix []byte) {
	d.sendCount++
	envelope := &wire.ServerEnvelope{}
	require.NoError(d.t, envelope.UnmarshalVT(slices.Concat(prefix, suffix)))
	for _, message := range envelope.GetMessages() {
		require.Nil(d.t, message.GetFrame())
		require.Empty(d.t, message.GetHeartbeat().GetSignedHead())
		if offer := message.GetOffer(); offer != nil && d.lagCursor == nil {
			require.Equal(d.t, offer.GetMinSeq(), d.cursor.Seq, "an excerpt up to the head precedes a message")
		}
		if frame := message.GetExcerpt(); frame != nil {
			update, err := d.decoder.Decode(frame)
			require.NoError(d.t, err)
			records, err := update.DecodeExcerpt(d.cursor)
			require.NoError(d.t, err)
			d.records, d.cursor = append(d.records, records...), update.Head()
			if frame.GetEncoding().IsStream() {
				d.streamFrameCount++
			}
		}
	}
}

func addFilteredDevice(t *testing.T, feed *Feed, id uint64, pool StreamPool, names, prefixes, authors []string) *filteredDevice {
	subscription, err := eventlog.NewSubscription(names, prefixes, authors)
	require.NoError(t, err)
	start := eventlog.StartCursor("store")
	device := &filteredDevice{testDevice: testDevice{t: t, id: id, cursor: subscription.MaskCursor(start), lagCursor: &start}, subscription: subscription}
	feed.AddFiltered(startTime, id, device, start, &wire.Welcome{}, subscription, pool)
	return device
}

// catchUpFiltered resumes, or else sends up to 8 events of the log.
func (d *filteredDevice) catchUpFiltered(feed *Feed, log *topicLog) {
	if d.lagCursor == nil {
		return
	}
	if action, _ := feed.Resume(d.id, *d.lagCursor); action == ActionLive {
		d.lagCursor = nil
		return
	}
	builder, endSeq := eventlog.NewExcerptBuilder(d.subscription, *d.lagCursor), min(d.lagCursor.Seq+8, feed.Head().Seq)
	for _, record := range log.records[d.lagCursor.Seq:endSeq] {
		if d.subscription.Selects(&record.Event) {
			builder.AddRecord(&record)
		}
	}
	d.lagCursor = new(log.cursors[endSeq])
	d.Send(EncodeExcerpt(wire.EncodeExcerpt(new(builder.Build(*d.lagCursor))), d.AcceptsStructure()), nil)
}

type countingPool struct{ acquiredCount int }

func (p *countingPool) Acquire() *wire.FrameStream {
	if p.acquiredCount == 3 {
		return nil
	}
	p.acquiredCount++
	return wire.NewExcerptStream()
}

func (*countingPool) ReserveTables(*wire.FrameStream) bool { return true }
func (p *countingPool) Release(*wire.FrameStream)          { p.acquiredCount-- }

func TestFilteredSessionsGetExactlyTheirEvents(t *testing.T) {
	streamFrameCount := 0
	for seed := range uint64(10) {
		log, feed, pool, now := newTopicLog(seed), NewFeed(startTime, "store", nil), &countingPool{}, startTime
		random := log.random
		require.NoError(t, feed.Flush(now, Input{Updates: []*wire.Update{log.buildReset()}}))
		addRandomDevice := func(id uint64) *filteredDevice {
			return addFilteredDevice(t, feed, id, pool, log.drawNames(9), log.drawNames(2), []string{fmt.Sprint("client", id)})
		}
		var devices []*filteredDevice
		for id := range uint64(6) {
			devices = append(devices, addRandomDevice(id))
		}
		for range 400 {
			input, device := Input{IsPartial: random.IntN(3) == 0, Key: eventlog.EpochKey{1}}, devices[random.IntN(len(devices))]
			for range random.IntN(4) {
				input.Updates = append(input.Updates, log.appendRandomEvent())
			}
			switch random.IntN(60) {
			case 0:
				input.Updates = []*wire.Update{log.buildReset()}
			case 1:
				feed.Remove(device.id)
				devices[device.id] = addRandomDevice(device.id)
			case 2, 3, 4, 5, 6, 7:
				offer := &wire.Offer{MinSeq: uint64(len(log.records))}
				input.Messages = []Message{{device.id, &wire.ServerMessage{Body: &wire.ServerMessage_Offer{Offer: offer}}}}
			}
			device.isCongested, now = random.IntN(8) == 0, now.Add(time.Duration(random.IntN(100))*time.Millisecond)
			require.NoError(t, feed.Flush(now, input))
			for _, lagging := range devices {
				lagging.catchUpFiltered(feed, log)
			}
		}
		for _, device := range devices {
			device.isCongested = false
			for feed.RequireSeq(now, device.id, feed.Head().Seq); device.lagCursor != nil; {
				device.catchUpFiltered(feed, log)
			}
			require.Equal(t, device.subscription.MaskCursor(feed.Head()), device.cursor)
			expected := slices.DeleteFunc(slices.Clone(log.records), func(record eventlog.Record) bool { return !device.subscription.Selects(&record.Event) })
			require.Len(t, device.records, len(expected), "seed=%d", seed)
			for index := range expected {
				require.Equal(t, expected[index].Event, device.records[index].Event, "seed=%d", seed)
			}
			streamFrameCount += device.streamFrameCount
		}
		feed.Close()
		require.Zero(t, pool.acquiredCount)
	}
	require.Positive(t, streamFrameCount)
}

func TestSkippedEventCausesNoWriteUntilItIsRequired(t *testing.T) {
	log, feed := newTopicLog(0), NewFeed(startTime, "store", nil)
	require.NoError(t, feed.Flush(startTime, Input{Updates: []*wire.Update{log.buildReset()}}))
	device := addFilteredDevice(t, feed, 1, nil, []string{"job/1"}, nil, nil)
	device.catchUpFiltered(feed, log)
	sendCount, skipped := device.sendCount, eventlog.Event{ClientID: "other", Data: []byte("1"), ConflictKeys: eventlog.Scope{"job/2"}}

	feed.RequireSeq(startTime, 1, 2)
	require.NoError(t, feed.Flush(startTime, Input{Updates: []*wire.Update{log.appendEvent(skipped)}}))
	require.Equal(t, sendCount, device.sendCount)
	require.NoError(t, feed.Flush(startTime, Input{Updates: []*wire.Update{log.appendEvent(skipped)}}))
	require.EqualValues(t, 2, device.cursor.Seq)

	require.NoError(t, feed.Flush(startTime, Input{Updates: []*wire.Update{log.appendEvent(skipped)}}))
	require.NoError(t, feed.Flush(feed.Deadline(), Input{}))
	require.EqualValues(t, 3, device.cursor.Seq, "a heartbeat advances the cursor")

	update := log.appendEvent(skipped)
	update.Metadata = nil
	require.ErrorIs(t, feed.Flush(feed.Deadline(), Input{Updates: []*wire.Update{update}}), eventlog.ErrCorrupt)
}

func TestPausedFilteredSessionGetsItsEventsInBatches(t *testing.T) {
	log, feed, now := newTopicLog(0), NewFeed(startTime, "store", nil), startTime
	require.NoError(t, feed.Flush(now, Input{Updates: []*wire.Update{log.buildReset()}}))
	device := addFilteredDevice(t, feed, 1, nil, []string{"job/1"}, nil, nil)
	device.catchUpFiltered(feed, log)
	feed.SetContactInterval(now, 1, wire.MinBatchInterval)
	advanceContact := func() {
		if cursor, needsBlocks := feed.AdvanceContact(now, 1); needsBlocks {
			device.lagCursor = &cursor
			device.catchUpFiltered(feed, log)
		}
	}
	advanceContact()
	for batchIndex := range 3 {
		for _, key := range []string{"job/1", "job/2", "job/1"} {
			update := log.appendEvent(eventlog.Event{ClientID: "a", Data: []byte("1"), ConflictKeys: eventlog.Scope{key}})
			require.NoError(t, feed.Flush(now, Input{Updates: []*wire.Update{update}, Key: eventlog.EpochKey{1}}))
		}
		require.Len(t, device.records, 2*batchIndex)
		now = now.Add(wire.MinBatchInterval)
		advanceContact()
		require.Len(t, device.records, 2*batchIndex+2)
	}
}

func TestExcerptMustBeIntactAndContinueTheCursor(t *testing.T) {
	log := newTopicLog(0)
	for range 5 {
		log.appendEvent(eventlog.Event{ClientID: "a", Data: []byte("1"), ConflictKeys: eventlog.Scope{}, Topics: []string{"job/1"}})
	}
	subscription, err := eventlog.NewSubscription([]string{"job/1"}, nil, nil)
	require.NoError(t, err)
	for name, damage := range map[string]func(*wire.Update, *eventlog.Cursor){
		"start hash": func(_ *wire.Update, start *eventlog.Cursor) { start.Hash++ },
		"start seq":  func(_ *wire.Update, start *eventlog.Cursor) { start.Seq++ },
		"end hash":   func(update *wire.Update, _ *eventlog.Cursor) { update.HeadHash++ },
		"end seq":    func(update *wire.Update, _ *eventlog.Cursor) { update.HeadSeq = math.MaxUint32 },
		"skip count": func(update *wire.Update, _ *eventlog.Cursor) { update.Excerpt.SkipCounts[0]++ },
		"topics":     func(update *wire.Update, _ *eventlog.Cursor) { update.Excerpt.TopicLists = nil },
		"record":     func(update *wire.Update, _ *eventlog.Cursor) { update.Changes[0].Records[1] = 'b' },
	} {
		builder := eventlog.NewExcerptBuilder(subscription, log.cursors[1])
		builder.AddRecord(&log.records[2])
		excerpt := builder.Build(log.cursors[5])
		update := wire.EncodeExcerpt(&excerpt)
		_, err := update.DecodeExcerpt(excerpt.Start)
		require.NoError(t, err)
		damage(update, &excerpt.Start)
		_, err = update.DecodeExcerpt(excerpt.Start)
		require.ErrorIs(t, err, eventlog.ErrCorrupt, name)
	}
}

func TestFlushBoundsItsCopiesForFilteredSessions(t *testing.T) {
	log, feed := newTopicLog(0), NewFeed(startTime, "store", nil)
	require.NoError(t, feed.Flush(startTime, Input{Updates: []*wire.Update{log.buildReset()}}))
	const dataSize, maxLiveCount = 128 << 10, maxRoutedSize / (128 << 10)
	var devices []*filteredDevice
	for id := range uint64(2 * maxLiveCount) {
		devices = append(devices, addFilteredDevice(t, feed, id+1, nil, nil, nil, nil))
		devices[id].catchUpFiltered(feed, log)
	}
	event := eventlog.Event{ClientID: "other", Data: fmt.Appendf(nil, "%q", strings.Repeat("x", dataSize))}
	require.NoError(t, feed.Flush(startTime, Input{Updates: []*wire.Update{log.appendEvent(event)}}))
	for index, device := range devices {
		require.Equal(t, index < maxLiveCount, device.lagCursor == nil)
		device.catchUpFiltered(feed, log)
		require.Len(t, device.records, 1)
	}
}
