package apiwire

import (
	"bytes"
	"encoding/json"
	"strconv"

	"github.com/wistera/lineal/internal/eventlog"
)

// MaxLineSize bounds a line of JSON Lines or of an event stream, in bytes. It fits
// the largest payload as "data" and again, fully escaped, as "data_text".
const MaxLineSize = 8 * eventlog.MaxDataSize

// Framing names the characters that a transport cannot carry between the tokens of
// a payload. A payload that has one is sent twice: as "data" with spaces in their
// place, and exactly, as the string "data_text".
type Framing string

const (
	// FramingDocument is for a JSON document, which can carry every payload.
	FramingDocument Framing = ""
	// FramingStream is for Server-Sent Events, which turn a CR into an LF.
	FramingStream Framing = "\r"
	// FramingLine is for JSON Lines.
	FramingLine Framing = "\r\n"
)

// Event is a confirmed event with the position after it.
type Event struct {
	eventlog.Event
	Cursor eventlog.Cursor
}

// AppendEvent appends event as a JSON object. It omits a Seq of 0, an empty
// ClientID and a nil cursor.
func AppendEvent(text []byte, event *eventlog.Event, cursor *eventlog.Cursor, framing Framing) []byte {
	text = append(text, '{')
	if event.Seq != 0 {
		text = append(strconv.AppendUint(append(text, `"seq":`...), event.Seq, 10), ',')
	}
	if event.ClientID != "" {
		text = append(appendString(append(text, `"client_id":`...), event.ClientID), ',')
	}
	text = appendString(append(text, `"id":`...), event.ID)
	text = appendString(append(text, `,"type":`...), event.Type)
	text = appendData(text, event.Data, framing)
	if !event.ConflictKeys.IsWholeStore() {
		text = append(text, `,"conflict_keys":[`...)
		for index, key := range event.ConflictKeys {
			if index > 0 {
				text = append(text, ',')
			}
			text = appendString(text, key)
		}
		text = append(text, ']')
	}
	if cursor != nil {
		text = append(appendCursor(append(text, `,"cursor":"`...), *cursor), '"')
	}
	return append(text, '}')
}

func appendCursor(text []byte, cursor eventlog.Cursor) []byte {
	text, _ = cursor.AppendText(text) // It never fails.
	return text
}

func appendData(text, data []byte, framing Framing) []byte {
	text = append(text, `,"data":`...)
	for index := range len(framing) {
		if bytes.IndexByte(data, framing[index]) >= 0 {
			text = append(text, replaceLineBreaks(data)...)
			return appendString(append(text, `,"data_text":`...), string(data))
		}
	}
	return append(text, data...)
}

// replaceLineBreaks keeps the value of data, because JSON allows a literal line
// break only between tokens.
func replaceLineBreaks(data []byte) []byte {
	return bytes.ReplaceAll(bytes.ReplaceAll(data, []byte("\r"), []byte(" ")), []byte("\n"), []byte(" "))
}

// eventObject is the JSON form of an event on every interface.
type eventObject struct {
	Seq          uint64          `json:"seq"`
	ClientID     exactString     `json:"client_id"`
	ID           exactString     `json:"id"`
	Type         exactString     `json:"type"`
	Data         json.RawMessage `json:"data"`
	DataText     exactString     `json:"data_text"`
	ConflictKeys json.RawMessage `json:"conflict_keys"`
	Cursor       eventlog.Cursor `json:"cursor"`
}

func (o *eventObject) decode() (Event, error) {
	event := eventlog.Event{Seq: o.Seq, ClientID: string(o.ClientID), ID: string(o.ID), Type: string(o.Type), Data: o.Data}
	if o.DataText != "" {
		event.Data = []byte(o.DataText)
		if o.Data != nil && !haveEqualTokens(o.Data, event.Data) {
			return Event{}, newInvalidError("data and data_text differ; remove data_text after editing data")
		}
	}
	if event.Data == nil {
		return Event{}, newInvalidError("event %.256q has no data", event.ID)
	}
	keys, err := decodeList[exactString]("conflict_keys", o.ConflictKeys, eventlog.MaxKeyCount)
	if keys != nil {
		event.ConflictKeys = make(eventlog.Scope, len(keys))
		for index, key := range keys {
			event.ConflictKeys[index] = string(key)
		}
	}
	return Event{event, o.Cursor}, err
}

func haveEqualTokens(first, second []byte) bool {
	var compactFirst, compactSecond bytes.Buffer
	return json.Compact(&compactFirst, first) == nil && json.Compact(&compactSecond, second) == nil &&
		bytes.Equal(compactFirst.Bytes(), compactSecond.Bytes())
}

// UnmarshalJSON decodes an event of a response, in which later versions may add fields.
func (e *Event) UnmarshalJSON(data []byte) (err error) {
	var object eventObject
	if err = json.Unmarshal(data, &object); err == nil {
		*e, err = object.decode()
	}
	return err
}

// ParseEvent decodes an event that a user wrote. The result shares no memory with
// data, and the caller must validate it.
func ParseEvent(data []byte) (eventlog.Event, error) {
	var object eventObject
	if err := decodeStrictly(data, &object); err != nil {
		return eventlog.Event{}, err
	}
	event, err := object.decode()
	return event.Event, err
}
