package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

// preloadBatchSize bounds the unacknowledged events of a preload.
const preloadBatchSize = 2000

// event is a generated event. The first observer sets each atomic field, and all
// later ones must agree with it.
type event struct {
	scheduledTime time.Duration
	writer        int
	payload       []byte
	// seq is the stream's sequence number, which has gaps in a shared stream.
	seq atomic.Uint64
	// position counts the store's events from 1, in the order of delivery.
	position atomic.Uint64
	// confirmedTime is when the first device received the event.
	confirmedTime time.Duration
}

// store is one subject of a stream.
type store struct {
	*workload.Store
	stream  jetstream.Stream
	subject string
	// events holds the preloaded events and then the live ones. An event's message
	// ID is "<store index>.<index in events>".
	events  []*event
	devices []*device
	lagMs   report.Distribution
}

func newStore(source *workload.Store, stream jetstream.Stream) *store {
	s := &store{Store: source, stream: stream, subject: stream.CachedInfo().Config.Name + "." + strconv.Itoa(source.Index)}
	addEvent := func(e workload.Event) {
		s.events = append(s.events, &event{scheduledTime: e.Time, writer: e.Writer, payload: e.AppendPayload(nil, nil)})
	}
	for index := range s.PreloadCount {
		addEvent(s.GetPreloadEvent(index))
	}
	for _, e := range s.LiveEvents() {
		addEvent(e)
	}
	return s
}

func (s *store) newMessage(eventIndex int) *nats.Msg {
	id := strconv.Itoa(s.Index) + "." + strconv.Itoa(eventIndex)
	return &nats.Msg{Subject: s.subject, Header: nats.Header{jetstream.MsgIDHeader: {id}}, Data: s.events[eventIndex].payload}
}

func (s *store) preloadEvents(ctx context.Context, client jetstream.JetStream) error {
	for firstIndex := 0; firstIndex < s.PreloadCount; firstIndex += preloadBatchSize {
		futures := make([]jetstream.PubAckFuture, min(preloadBatchSize, s.PreloadCount-firstIndex))
		for offset := range futures {
			var err error
			if futures[offset], err = client.PublishMsgAsync(s.newMessage(firstIndex + offset)); err != nil {
				return err
			}
		}
		for offset, future := range futures {
			select {
			case ack := <-future.Ok():
				s.events[firstIndex+offset].seq.Store(ack.Sequence)
			case err := <-future.Err():
				return err
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

// checkDelivery records that a device received a message as its event number position.
// An event has one position for all devices, so a gap, a duplicate or another order
// is an error here, or leaves the device short of len(s.events) at the end.
func (s *store) checkDelivery(id string, payload []byte, seq, position uint64, now time.Duration) (*event, error) {
	_, indexText, _ := strings.Cut(id, ".")
	index, err := strconv.Atoi(indexText)
	if err != nil || index < 0 || index >= len(s.events) || !bytes.Equal(payload, s.events[index].payload) {
		return nil, fmt.Errorf("message %q is not a generated event", id)
	}
	e := s.events[index]
	if e.position.Load() == 0 && e.position.CompareAndSwap(0, position) {
		e.confirmedTime = now
	}
	if expected := e.position.Load(); position != expected {
		return nil, fmt.Errorf("message %q has position %d, expected %d", id, position, expected)
	}
	return e, e.checkSeq(seq)
}

// checkSeq compares the sequence numbers of e's acknowledgement and deliveries.
func (e *event) checkSeq(seq uint64) error {
	if e.seq.Load() != seq && !e.seq.CompareAndSwap(0, seq) && e.seq.Load() != seq {
		return fmt.Errorf("event has seq %d, expected %d", seq, e.seq.Load())
	}
	return nil
}

// getHeadSeq returns the highest sequence number that was acknowledged or delivered.
func (s *store) getHeadSeq() (seq uint64) {
	for _, e := range s.events {
		seq = max(seq, e.seq.Load())
	}
	return seq
}

// findLongestAckGap follows the harness's definition. The devices must have stopped.
func (s *store) findLongestAckGap() (longest report.AckGap) {
	events := slices.DeleteFunc(slices.Clone(s.events[s.PreloadCount:]), func(e *event) bool { return e.position.Load() == 0 })
	slices.SortFunc(events, func(a, b *event) int { return cmp.Compare(a.position.Load(), b.position.Load()) })
	waitingSince := s.Workload.Duration
	for index, e := range slices.Backward(events) {
		waitingSince = min(waitingSince, e.scheduledTime)
		start := max(s.Workload.Warmup, waitingSince)
		if index > 0 {
			start = max(start, events[index-1].confirmedTime)
		}
		if durationMs := toMilliseconds(e.confirmedTime - start); start < s.Workload.Duration && durationMs > longest.DurationMs {
			longest = report.AckGap{StartS: start.Seconds(), DurationMs: durationMs}
		}
	}
	return longest
}

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }
