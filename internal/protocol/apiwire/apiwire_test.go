package apiwire

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func requireInputError(t *testing.T, err error) {
	t.Helper()
	require.True(t, errors.Is(err, eventlog.ErrInvalid) || errors.Is(err, eventlog.ErrTooLarge), "unclassified error: %v", err)
}

// FuzzEventRoundTrip checks every encoding of a valid event against its decoder.
func FuzzEventRoundTrip(f *testing.F) {
	for _, data := range []string{
		`null`, `{"z":1.0,"a":9007199254740993,"a":"\u0000\ud800<>&"}`, "\"😀\u0085\u2028\u2029\"",
		"{\n  \"a\": 1\n\n}", "[1,\r\n\t2,\r3]", "[\"data: x\",\n\"\\n\"]",
	} {
		f.Add(`quote" backslash\ud800 `+"\uFFFD😀", []byte(data), uint8(len(data)))
	}
	f.Fuzz(func(t *testing.T, name string, data []byte, scopeKind uint8) {
		scope := []eventlog.Scope{nil, {}, {name, "key"}}[scopeKind%3]
		event := eventlog.Event{Seq: 7, ClientID: name, ID: name, Type: name, Data: data, ConflictKeys: scope}
		if event.Validate() != nil {
			t.Skip()
		}
		require.True(t, json.Valid(data))
		for _, framing := range []Framing{FramingDocument, FramingLine} {
			text := AppendEvent(nil, &event, 0, nil, framing)
			require.False(t, bytes.ContainsAny(text, string(framing)))
			parsed, err := ParseEvent(text)
			require.NoError(t, err)
			require.Equal(t, event, parsed.Event)
		}
		cursor := eventlog.NewSigner(eventlog.EpochKey{1}, "store").Sign(eventlog.Cursor{Seq: 7, Hash: 9})
		message, err := NewStreamReader(iotest.OneByteReader(bytes.NewReader(AppendStreamEvent(nil, &event, 0, cursor)))).ReadMessage()
		require.NoError(t, err)
		require.Equal(t, Message{Kind: KindEvent, Event: event, Cursor: cursor.Cursor, Signature: cursor.Signature}, message)

		event.Seq = 0
		expected := Push{ClientID: name, BaseSeq: 7, BaseCursor: &cursor, Turn: "1.2", Events: []eventlog.Event{event}}
		push, err := ParsePush(expected.EncodeBody())
		require.NoError(t, err)
		require.Equal(t, expected, push)
	})
}

func TestParsePushRefusals(t *testing.T) {
	const event = `{"id":"a","type":"t","data":1}`
	withEvents := func(events string) string { return `{"client_id":"c","base_seq":0,"events":[` + events + `]}` }
	for body, expected := range map[string]string{
		``:                       "incomplete",
		`[]`:                     "expected {",
		`{"client_id":x}`:        "malformed JSON at byte 13",
		withEvents(event) + `{}`: "followed by",
		`{"client_id":"c","events":[` + event + `]}`:                   "neither base_seq nor base_cursor",
		`{"client_id":"c","base_seq":-1}`:                              `base_seq: found "-1", expected a non-negative integer`,
		`{"client_id":7,"base_seq":0}`:                                 `client_id: found "7", expected a string`,
		`{"client_id":"c","base_cursor":"x"}`:                          "not a version 1 cursor",
		`{"client_id":"c","base_seq":0,"events":{}}`:                   `events: found "{}", expected [`,
		`{"base_seq":0,"events":[` + event + `]}`:                      "client_id is empty",
		`{"client_id":"c","client_id":"d"}`:                            `field "client_id" is given twice`,
		`{"Client_ID":"c"}`:                                            "unknown field",
		withEvents(``):                                                 "no events",
		withEvents(event + `,` + event):                                `indexes 0 and 1 both have id "a"`,
		withEvents(event + `,{"id":"b","type":"t"}`):                   `events: index 1: event "b" has no data`,
		withEvents(`{"id":"a","type":"t","data":1,"conflictKeys":[]}`): `unknown field "conflictKeys"`,
		withEvents(`{"id":"a","type":"t","data":1,"client_id":"d"}`):   `has client_id "d", expected "c"`,
		withEvents(`{"id":"a","type":"t","data":1,"data_text":"2"}`):   "data and data_text differ",
		withEvents(`{"id":"\ud800","type":"t","data":1}`):              "unpaired surrogate",
		withEvents(`{"id":"\udc00\ud800","type":"t","data":1}`):        "unpaired surrogate",
		withEvents("{\"id\":\"\xff\",\"type\":\"t\",\"data\":1}"):      "not UTF-8",
		withEvents(strings.Repeat(`{"data":1},`, 100_000) + `{}`):      "events: more than 1024 elements",
	} {
		_, err := ParsePush([]byte(body))
		assert.ErrorContains(t, err, expected, "%.200s", body)
		requireInputError(t, err)
	}
}

func TestParseEventKeepsSurrogatePairs(t *testing.T) {
	event, err := ParseEvent([]byte(`{"id":"\uD83D\ude00\ufffd\\ud800","data":null,"conflict_keys":null}`))
	require.NoError(t, err)
	assert.Equal(t, eventlog.Event{ID: "😀\uFFFD\\ud800", Data: []byte("null")}, event.Event)
}

func FuzzParsePush(f *testing.F) {
	f.Add([]byte(`{"client_id":"c","base_seq":4,"turn":"t","events":[{"id":"a\u00e9","type":"t","data":{"a":[1]},"conflict_keys":["k"]}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		push, err := ParsePush(body)
		if err != nil {
			requireInputError(t, err)
			return
		}
		require.True(t, json.Valid(body))
		reparsed, err := ParsePush(push.EncodeBody())
		require.NoError(t, err)
		require.Equal(t, push, reparsed)
	})
}

func TestParseQueryRefusals(t *testing.T) {
	for rawQuery, expected := range map[string]string{
		"after_seq=-1":                     `after_seq is "-1"`,
		"after_seq=1&after_seq=2":          "given 2 times",
		"after_seq=1&from=head":            "after_seq and from exclude each other",
		"cursor=":                          "not a version 1 cursor",
		"afterseq=1":                       `unknown parameter "afterseq"; this endpoint takes cursor, after_seq`,
		"limit=0":                          "minimum 1",
		"type=":                            "type is empty",
		"type=a;b":                         "query string",
		"direction=up":                     "expected forward or backward",
		"direction=backward&wait_ms=1":     "wait_ms",
		strings.Repeat("client_id=a&", 65): "client_id has 65 values",
	} {
		_, err := ParseQuery(rawQuery, PageParameters)
		assert.ErrorContains(t, err, expected)
	}
}

func FuzzParseQuery(f *testing.F) {
	f.Add("after_seq=3&until=head&limit=5&wait_ms=100&type=a&type=b%26&conflict_key=k&signals=true")
	f.Add(fmt.Sprintf("cursor=%s&direction=backward&until_seq=2&local=true&event_cursors=true", eventlog.StartCursor("s")))
	names := append([]string{"signals"}, PageParameters...)
	f.Fuzz(func(t *testing.T, rawQuery string) {
		query, err := ParseQuery(rawQuery, names)
		if err != nil {
			requireInputError(t, err)
			return
		}
		reparsed, err := ParseQuery(query.Encode().Encode(), names)
		require.NoError(t, err)
		require.Equal(t, query, reparsed)
	})
}

func TestStreamReaderSkipsUnknownAndIncompleteMessages(t *testing.T) {
	position := SignedPosition{Cursor: eventlog.SignedCursor{Cursor: eventlog.Cursor{Seq: 3}}, HeadSeq: 5}
	text := AppendStreamSignal([]byte(": comment\n\nevent: future\ndata: x\n\n"), KindStale, position, true)
	text = AppendStreamEvent(text, &eventlog.Event{ID: "a", Data: []byte("1")}, 0, position.Cursor)
	reader := NewStreamReader(bytes.NewReader(text[:len(text)-1]))
	message, err := reader.ReadMessage()
	require.NoError(t, err)
	assert.Equal(t, Message{Kind: KindStale, Cursor: position.Cursor.Cursor, HeadSeq: 5}, message)
	_, err = reader.ReadMessage()
	assert.Equal(t, io.EOF, err)
}

func FuzzStreamReader(f *testing.F) {
	f.Add(AppendStreamEvent(AppendStreamSignal(nil, KindCaughtUp, SignedPosition{}, true), &eventlog.Event{ID: "a", Data: []byte("[\n]")}, 0, eventlog.SignedCursor{}))
	f.Fuzz(func(t *testing.T, text []byte) {
		for reader := NewStreamReader(bytes.NewReader(text)); ; {
			message, err := reader.ReadMessage()
			if err != nil {
				return
			}
			require.Equal(t, message.Kind == KindEvent, message.Event.Data != nil)
		}
	})
}

func FuzzReadBlock(f *testing.F) {
	block := eventlog.NewBlock(eventlog.StartCursor("s"), eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "c", ID: "a", Type: "t", Data: []byte("1")}), 1)
	f.Add(AppendBlock(nil, block))
	f.Add(AppendBlock(nil, block.Compress()))
	f.Fuzz(func(t *testing.T, data []byte) {
		block, err := ReadBlock(bufio.NewReader(bytes.NewReader(data)), MaxImportBlockSize)
		if err != nil {
			return
		}
		require.True(t, block.EventCount() > 0 && block.EventCount() <= block.PlainSize && block.PlainSize <= MaxImportBlockSize)
		if records, err := block.AppendRecords(nil, 0); err == nil {
			require.Len(t, records, block.EventCount())
		}
	})
}
