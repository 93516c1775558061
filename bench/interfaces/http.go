package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"

	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// latencySampleCount bounds the requests or commits whose median is reported.
const latencySampleCount = 101

func (s *session) formatURL(storeID, resource string) string {
	return s.urls[0] + apiclient.FormatStorePath(storeID, resource)
}

// readPage adds the events of a page to events. It cuts the body instead of parsing
// it, because a JSON parser would take longer than the node.
func (s *session) readPage(parameters url.Values, body *bytes.Buffer, events *digest) (end apiwire.PageEnd, err error) {
	body.Reset()
	err = s.sendRequest(http.MethodGet, s.formatURL(storeID, "events?"+parameters.Encode()), nil, func(source io.Reader) error {
		_, err := body.ReadFrom(source)
		return err
	})
	if err != nil {
		return end, err
	}
	list := bytes.TrimPrefix(body.Bytes(), []byte(`{"events":[`))
	for bytes.HasPrefix(list, []byte("{")) && bytes.IndexByte(list, '}') > 0 {
		size := max(0, bytes.Index(list, []byte(`_keys":["`)))
		size += bytes.IndexByte(list[size:], '}') + 1
		events.addLine(list[:size])
		list = bytes.TrimPrefix(list[size:], []byte(","))
	}
	return end, json.Unmarshal(append([]byte("{"), bytes.TrimPrefix(list, []byte("],"))...), &end)
}

func measurePages(s *session) error {
	in := s.input
	var body bytes.Buffer
	var all digest
	// A fresh read needs a round trip from the leader to a majority, besides the client's.
	const roundTripCount = 2
	err := s.reportJob("HTTP pages of 1,000, in order", in.eventCount, func() error {
		for parameters := (url.Values{}); ; {
			end, err := s.readPage(parameters, &body, &all)
			if parameters.Set("cursor", end.Cursor.String()); err != nil || !end.HasMore {
				return err
			}
		}
	}, func() error { return all.compareWith(&in.text) },
		s.boundBySocket(in.text.size, roundTripCount*(1+in.eventCount/1000)), s.boundByCores(in.decompressionTime))
	if err != nil {
		return err
	}
	return measureRandomPages(s, roundTripCount)
}

func measureRandomPages(s *session, roundTripCount int) error {
	type page struct {
		afterSeq, endSeq uint64
		actual, expected digest
	}
	in, pages := s.input, make([]page, latencySampleCount)
	var body bytes.Buffer
	median, err := measureMedian(len(pages), func(index int) error {
		current := &pages[index]
		current.afterSeq = rand.Uint64N(uint64(in.eventCount))
		end, err := s.readPage(url.Values{"after_seq": {strconv.FormatUint(current.afterSeq, 10)}, "limit": {"100"}}, &body, &current.actual)
		current.endSeq = max(end.Cursor.Seq, current.afterSeq+1)
		return err
	})
	for event := range in.generateEvents(s.Seed) {
		for index := range pages {
			if current := &pages[index]; current.afterSeq < event.Seq && event.Seq <= current.endSeq {
				current.expected.addEvent(event)
			}
		}
	}
	var totalSize int
	for index := range pages {
		err, totalSize = cmp.Or(err, pages[index].actual.compareWith(&pages[index].expected)), totalSize+pages[index].actual.size
	}
	if err == nil {
		pageSize := totalSize / len(pages)
		decompressedShare := float64(min(max(pageSize, eventlog.TargetBlockSize), in.text.size)) / float64(in.text.size)
		roofline := s.boundBySocket(pageSize, roundTripCount).duration + scaleDuration(in.decompressionTime, decompressedShare)
		printRow("HTTP page of 100, anywhere, p50", 0, measurement{duration: median}, bound{"latency", roofline})
	}
	return err
}

func measureStream(s *session) error {
	in := s.input
	var actual digest
	return s.reportJob("HTTP stream (SSE)", in.eventCount, func() error {
		return s.sendRequest(http.MethodGet, s.formatURL(storeID, "stream?until=head"), nil, func(body io.Reader) error {
			return scanLines(body, func(line []byte) {
				if data, isData := bytes.CutPrefix(line, []byte("data: ")); isData {
					actual.addLine(data)
				}
			})
		})
	}, func() error { return actual.compareWith(&in.text) }, s.boundBySocket(in.text.size, 2), s.boundByCores(in.decompressionTime))
}

// pushLog appends events to a new store, one push after the other.
type pushLog struct {
	*session
	id   string
	head eventlog.Cursor
}

func (l *pushLog) pushEvents(events []eventlog.Event) error {
	push := apiwire.Push{ClientID: "http", BaseCursor: &eventlog.SignedCursor{Cursor: l.head}, Events: events}
	results, err := l.api.Push(l.ctx, l.id, push)
	if err == nil && len(results) != len(events) {
		err = fmt.Errorf("push has %d results, expected %d", len(results), len(events))
	}
	for index := 0; err == nil && index < len(events); index++ {
		event := events[index]
		event.ClientID = push.ClientID
		l.head = l.head.Advance(eventlog.AppendRecord(nil, &event), 1)
		if expected := (apiwire.PushResult{ID: event.ID, Seq: l.head.Seq}); results[index] != expected {
			err = fmt.Errorf("result is %+v, expected %+v", results[index], expected)
		}
	}
	return err
}

func (l *pushLog) checkHead() error {
	head, err := l.api.ReadHead(l.ctx, l.id)
	if err == nil && head != l.head {
		err = fmt.Errorf("store %q has head %+v, expected %+v", l.id, head, l.head)
	}
	return err
}

func measurePushes(s *session) error {
	in, eventSize := s.input, s.input.backlogSize/len(s.input.backlog)
	single := &pushLog{s, "single", eventlog.StartCursor("single")}
	median, err := measureMedian(min(latencySampleCount, len(in.backlog)), func(index int) error { return single.pushEvents(in.backlog[index : index+1]) })
	if err = cmp.Or(err, single.checkHead()); err != nil {
		return err
	}
	printRow("HTTP push of 1, p50", 0, measurement{duration: median}, s.boundByLatency(eventSize, 1, 2))

	full := &pushLog{s, "full", eventlog.StartCursor("full")}
	return s.reportJob("HTTP pushes, full", len(in.backlog), func() (err error) {
		for events := in.backlog; len(events) > 0 && err == nil; {
			eventCount := 0
			for size := 0; eventCount < min(len(events), eventlog.MaxPushEventCount) && size+2*eventlog.MaxDataSize < eventlog.MaxPushSize; eventCount++ {
				size += len(events[eventCount].Data)
			}
			err, events = full.pushEvents(events[:eventCount]), events[eventCount:]
		}
		return err
	}, full.checkHead, s.listBacklogBounds(0)...)
}

// listBacklogBounds is for pushing the backlog, which deviceCount devices store too.
func (s *session) listBacklogBounds(deviceCount int) []bound {
	in := s.input
	share := float64(in.backlogSize) / float64(in.text.size)
	return []bound{
		s.boundByDisk(int(share*float64(nodeCount*in.compressedSize)) + deviceCount*in.backlogSize),
		s.boundByCores(scaleDuration(in.validationTime+in.compressionTime, share)),
	}
}
