// Package jsonlines reads and writes files with one JSON event on each line.
//
// Reading what was written gives the same events, byte for byte. A reader accepts
// CRLF, blank lines, a byte order mark (UTF-8 or UTF-16) and a missing last line
// break. Types are not safe for concurrent use unless they say so.
package jsonlines

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"runtime"

	"golang.org/x/text/transform"

	"github.com/wistera/lineal/internal/base/parallel"
	"github.com/wistera/lineal/internal/base/textfile"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// chunkSize is the amount of text that one goroutine parses.
	chunkSize = 256 << 10
	// maxChunkCount bounds the chunks in memory.
	maxChunkCount = 32
	minLineSize   = len(`{"type":"t","data":1}`)
)

// Line is a valid event and its line number, from 1.
type Line struct {
	eventlog.Event
	Number int
	// CommitTimeMs is 0 if the line has no committed_at.
	CommitTimeMs int64
}

// Defaults supplies the fields that a line may omit.
type Defaults struct {
	ClientID string
	// IsIDOptional accepts lines without an event ID. Their ID stays empty.
	IsIDOptional bool
}

// chunk holds whole lines, as text and then parsed.
type chunk struct {
	text        []byte
	firstNumber int
	// lines holds the events that precede err.
	lines []Line
	err   error
}

// Read yields the events of source in order, and parses them in parallel. An error
// names its line and is the last item. If the iteration ends early, one Read of
// source may still be running.
func Read(ctx context.Context, source io.Reader, defaults Defaults) iter.Seq2[*Line, error] {
	return func(yield func(*Line, error) bool) {
		for parsed, err := range parallel.Map(ctx, splitChunks(source), min(2*runtime.GOMAXPROCS(0), maxChunkCount), defaults.parseChunk) {
			for index := range parsed.lines {
				if !yield(&parsed.lines[index], nil) {
					return
				}
			}
			if err = cmp.Or(err, parsed.err); err != nil {
				yield(nil, err)
				return
			}
		}
	}
}

func splitChunks(source io.Reader) iter.Seq2[chunk, error] {
	return func(yield func(chunk, error) bool) {
		scanner := bufio.NewScanner(transform.NewReader(bufio.NewReaderSize(source, chunkSize), textfile.NewDecoder()))
		scanner.Buffer(make([]byte, 64<<10), apiwire.MaxLineSize)
		for lineCount, isEnd := 0, false; !isEnd; {
			next := chunk{text: make([]byte, 0, chunkSize+chunkSize/16), firstNumber: lineCount + 1}
			for len(next.text) < chunkSize && !isEnd {
				if isEnd = !scanner.Scan(); !isEnd {
					next.text, lineCount = append(append(next.text, scanner.Bytes()...), '\n'), lineCount+1
				}
			}
			if next.err = scanner.Err(); errors.Is(next.err, bufio.ErrTooLong) {
				next.err = fmt.Errorf("line %d has more than %d bytes: %w", lineCount+1, apiwire.MaxLineSize, eventlog.ErrTooLarge)
			}
			if !yield(next, nil) {
				return
			}
		}
	}
}

func (d Defaults) parseChunk(c chunk) (chunk, error) {
	c.lines = make([]Line, 0, min(bytes.Count(c.text, []byte("\n")), chunkSize/minLineSize))
	number := c.firstNumber - 1
	for content := range bytes.Lines(c.text) {
		number++
		// Concatenated files have a byte order mark in the middle.
		if content = bytes.TrimPrefix(content, []byte("\uFEFF")); len(bytes.TrimSpace(content)) == 0 {
			continue
		}
		event, err := parseLine(content, d)
		if err != nil {
			// A failed read comes first: it causes a parse error by cutting its line short.
			c.err = cmp.Or(c.err, fmt.Errorf("line %d: %w", number, err))
			break
		}
		c.lines = append(c.lines, Line{event.Event, number, event.CommitTimeMs})
	}
	return c, nil
}

func parseLine(content []byte, defaults Defaults) (apiwire.Event, error) {
	event, err := apiwire.ParseEvent(content)
	if err != nil {
		if content = bytes.TrimSpace(content); bytes.Contains(content, []byte("}\r{")) {
			return event, fmt.Errorf("events are separated by CR, expected LF or CRLF: %w", eventlog.ErrInvalid)
		}
		if content[0] != '{' || content[len(content)-1] != '}' {
			return event, fmt.Errorf("expected one complete JSON object on each line, found %.40q: %w", content, eventlog.ErrInvalid)
		}
		return event, err
	}
	event.ClientID = cmp.Or(event.ClientID, defaults.ClientID)
	return event, defaults.validateEvent(event.Event)
}

// validateEvent is like event.Validate, but honors IsIDOptional.
func (d Defaults) validateEvent(event eventlog.Event) error {
	if d.IsIDOptional {
		event.ID = cmp.Or(event.ID, "without id")
	}
	return event.Validate()
}

// AppendLine appends event and a line break. cursor may be nil.
func AppendLine(text []byte, event *eventlog.Event, commitTimeMs int64, cursor *eventlog.SignedCursor) []byte {
	return append(apiwire.AppendEvent(text, event, commitTimeMs, cursor, apiwire.FramingLine), '\n')
}
