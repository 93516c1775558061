package apiwire

import (
	"bytes"
	"encoding/json"
	"strconv"

	"github.com/wistera/lineal/internal/protocol/eventlog"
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
	// CommitTimeMs is in Unix milliseconds, or 0 if it is unknown.
	CommitTimeMs int64
}

// AppendEvent appends event as a JSON object. It omits a Seq or commitTimeMs of 0, an empty
// ClientID and a nil cursor.
func AppendEvent(text []byte, event *eventlog.Event, commitTimeMs int64, cursor *eventlog.SignedCursor, framing Framing) []byte {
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
		text = appendStrings(append(text, `,"conflict_keys":`...), event.ConflictKeys)
	}
	if len(event.Topics) > 0 {
		text = appendStrings(append(text, `,"topics":`...), event.Topics)
	}
	if commitTimeMs != 0 {
		text = append(appendTime(append(text, `,"committed_at":"`...), commitTimeMs), '"')
	}
	if cursor != nil {
		text = append(appendCursor(append(text, `,"cursor":"`...), *cursor), '"')
	}
	return append(text, '}')
}

func appendStrings(text []byte, values []string) []byte {
	text = append(text, '[')
	for index, value := range values {
		if index > 0 {
			text = append(text, ',')
		}
		text = appendString(text, value)
	}
	return append(text, ']')
}

// EstimateTextSize returns a size that the events of block, with their cursors, rarely exceed as text.
func EstimateTextSize(block eventlog.Block) int {
	const syntaxSize = 171
	// The quotes and the comma at most double a topic with its length.
	return block.PlainSize + 2*block.GetTopicSize() + syntaxSize*block.EventCount()
}

func appendCursor(text []byte, cursor eventlog.SignedCursor) []byte {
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

// decodeEvent returns an event whose Data may be a slice of data.
func decodeEvent(data []byte, isStrict bool) (event Event, err error) {
	var dataText string
	err = scanObject(data, isStrict, func(name, value []byte) (err error) {
		switch string(name) {
		case "seq":
			event.Seq, err = decodeNumber(value)
		case "client_id":
			event.ClientID, err = decodeString(value)
		case "id":
			event.ID, err = decodeString(value)
		case "type":
			event.Type, err = decodeString(value)
		case "data":
			event.Data = value
		case "data_text":
			dataText, err = decodeString(value)
		case "conflict_keys":
			event.ConflictKeys, err = decodeList(value, eventlog.MaxKeyCount, decodeString)
		case "topics":
			event.Topics, err = decodeList(value, eventlog.MaxTopicCount, decodeString)
		case "committed_at":
			event.CommitTimeMs, err = decodeCommitTime(value)
		case "cursor":
			var cursor *eventlog.SignedCursor
			if cursor, err = decodeCursor(value); cursor != nil {
				event.Cursor = cursor.Cursor
			}
		default:
			err = errUnknownField
		}
		return err
	})
	switch {
	case err != nil:
	case dataText != "" && event.Data != nil && !haveEqualTokens(event.Data, []byte(dataText)):
		err = newInvalidError("data and data_text differ; remove data_text after editing data")
	case dataText != "":
		event.Data = []byte(dataText)
	case event.Data == nil:
		err = newInvalidError("event %.256q has no data", event.ID)
	}
	return event, err
}

func haveEqualTokens(first, second []byte) bool {
	var compactFirst, compactSecond bytes.Buffer
	return json.Compact(&compactFirst, first) == nil && json.Compact(&compactSecond, second) == nil &&
		bytes.Equal(compactFirst.Bytes(), compactSecond.Bytes())
}

// UnmarshalJSON decodes an event of a response, in which later versions may add fields.
func (e *Event) UnmarshalJSON(data []byte) (err error) {
	*e, err = decodeEvent(data, false)
	e.Data = bytes.Clone(e.Data)
	return err
}

// ParseEvent decodes an event that a user wrote, and refuses unknown fields, which
// are usually misspelled ones. The result shares memory with data, and the caller
// must validate it.
func ParseEvent(data []byte) (Event, error) { return decodeEvent(data, true) }
