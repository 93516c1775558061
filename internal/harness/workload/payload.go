package workload

import (
	"encoding/json"
	"math/bits"
	"strconv"
	"strings"
	"time"
)

const (
	// EpochMs is the time_ms of an event that is scheduled at time 0.
	EpochMs   = 1_800_000_000_000
	wordCount = 8192

	hexAlphabet    = "0123456789abcdef"
	base64Alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
	letterAlphabet = "abcdefghijklmnopqrstuvwxyz"
)

type fieldKind string

// The field generators, named as in the format, and the fields of every payload.
const (
	uuidField    fieldKind = "uuid"
	integerField fieldKind = "int"
	decimalField fieldKind = "decimal"
	enumField    fieldKind = "enum"
	hexField     fieldKind = "hex"
	base64Field  fieldKind = "base64"
	textField    fieldKind = "text"
	arrayField   fieldKind = "array"

	deviceField   fieldKind = "device_id"
	revisionField fieldKind = "expected_revision"
	idField       fieldKind = "id"
	jobField      fieldKind = "job_id"
	timeField     fieldKind = "time_ms"
	typeField     fieldKind = "type"
)

var standardFields = []field{
	{name: "device_id", kind: deviceField}, {name: "expected_revision", kind: revisionField}, {name: "id", kind: idField},
	{name: "job_id", kind: jobField}, {name: "time_ms", kind: timeField}, {name: "type", kind: typeField},
}

type field struct {
	name string
	// key is the quoted name and a colon.
	key          string
	kind         fieldKind
	distribution Distribution
	// options holds JSON texts.
	options      []string
	optionChoice choice
	fields       []field
}

// quote returns text as a JSON string with only the mandatory escapes.
func quote(text string) string {
	var builder strings.Builder
	builder.WriteByte('"')
	for _, character := range text {
		if character >= ' ' && character != '"' && character != '\\' {
			builder.WriteRune(character)
			continue
		}
		escaped, _ := json.Marshal(string(character))
		builder.Write(escaped[1 : len(escaped)-1])
	}
	builder.WriteByte('"')
	return builder.String()
}

func generateWords(seedKey streamKey) []string {
	words := make([]string, wordCount)
	for index := range words {
		stream := Stream(seedKey.addText("/word").addIndex(index))
		length := 2 + (bits.Len(uint(index+1))-1)/2
		words[index] = string(appendCharacters(nil, &stream, letterAlphabet, length))
	}
	return words
}

func appendCharacters(text []byte, stream *Stream, alphabet string, length int) []byte {
	for range length {
		text = append(text, alphabet[int(stream.Draw()*float64(len(alphabet)))])
	}
	return text
}

// Event is a generated event before its payload is formatted.
type Event struct {
	// Time is the scheduled time. It is negative for preloaded and initially
	// pending events.
	Time time.Duration
	// Writer is a device index and Job a job index.
	Writer, Job int
	Type        *EventType
	store       *Store
	// stream is positioned before the draws of the id.
	stream Stream
}

// AppendID appends the text of the event's id.
func (e *Event) AppendID(text []byte) []byte {
	stream := e.stream
	return stream.appendUUID(text)
}

// AppendPayload appends the event's JSON payload. revision is the expected_revision
// of a conditional event, as the text of a UUID, or empty for null.
func (e *Event) AppendPayload(payload, revision []byte) []byte {
	stream := e.stream
	stream.Skip(2)
	return e.appendObject(payload, e.Type.fields, &stream, revision)
}

func (e *Event) appendObject(payload []byte, fields []field, stream *Stream, revision []byte) []byte {
	payload = append(payload, '{')
	for index := range fields {
		if index > 0 {
			payload = append(payload, ',')
		}
		payload = e.appendValue(append(payload, fields[index].key...), &fields[index], stream, revision)
	}
	return append(payload, '}')
}

func (e *Event) appendValue(payload []byte, f *field, stream *Stream, revision []byte) []byte {
	switch f.kind {
	case integerField:
		return strconv.AppendInt(payload, int64(f.distribution.DrawCount(stream)), 10)
	case decimalField:
		return strconv.AppendFloat(payload, f.distribution.Draw(stream), 'f', 6, 64)
	case enumField:
		return append(payload, f.options[f.optionChoice.drawIndex(stream)]...)
	case typeField:
		return append(payload, f.options[0]...)
	case timeField:
		return strconv.AppendInt(payload, (EpochMs*time.Millisecond + e.Time).Milliseconds(), 10)
	case revisionField:
		return AppendRevision(payload, revision)
	case arrayField:
		payload = append(payload, '[')
		for index := range f.distribution.DrawCount(stream) {
			if index > 0 {
				payload = append(payload, ',')
			}
			payload = e.appendObject(payload, f.fields, stream, nil)
		}
		return append(payload, ']')
	default:
		return append(e.appendStringContent(append(payload, '"'), f, stream), '"')
	}
}

func (e *Event) appendStringContent(payload []byte, f *field, stream *Stream) []byte {
	switch f.kind {
	case deviceField:
		deviceStream := Stream(e.store.deviceKey.addIndex(e.Writer))
		return deviceStream.appendUUID(payload)
	case jobField:
		jobStream := Stream(e.store.jobKey.addIndex(e.Job))
		return jobStream.appendUUID(payload)
	case idField:
		return e.AppendID(payload)
	case hexField:
		return appendCharacters(payload, stream, hexAlphabet, f.distribution.DrawCount(stream))
	case base64Field:
		return appendCharacters(payload, stream, base64Alphabet, f.distribution.DrawCount(stream))
	case textField:
		generator := e.store.generator
		for index := range f.distribution.DrawCount(stream) {
			if index > 0 {
				payload = append(payload, ' ')
			}
			payload = append(payload, generator.words[generator.wordChoice.drawIndex(stream)]...)
		}
		return payload
	default:
		return stream.appendUUID(payload)
	}
}

// AppendRevision appends the JSON value of revision, which is null if it is empty.
func AppendRevision(payload, revision []byte) []byte {
	if len(revision) == 0 {
		return append(payload, "null"...)
	}
	return append(append(append(payload, '"'), revision...), '"')
}
