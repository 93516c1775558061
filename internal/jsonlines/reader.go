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

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/wistera/lineal/internal/eventlog"
	"github.com/wistera/lineal/internal/httpapi/apiwire"
)

const (
	// chunkSize is the amount of text that one goroutine parses.
	chunkSize = 256 << 10
	// maxChunkCount bounds the chunks in memory.
	maxChunkCount = 16
)

// Line is a valid event and its line number, from 1.
type Line struct {
	eventlog.Event
	Number int
}

// Defaults supplies the fields that a line may omit.
type Defaults struct {
	ClientID string
	// NewID, if set, returns a unique event ID. It is called concurrently.
	NewID func() string
}

// parsedChunk holds the lines of a chunk that precede its first error.
type parsedChunk struct {
	lines []Line
	err   error
}

// Read yields the events of source in order, and parses them in parallel. An error
// names its line and is the last item. If the iteration ends early, one Read of
// source may still be running.
func Read(ctx context.Context, source io.Reader, defaults Defaults) iter.Seq2[*Line, error] {
	return func(yield func(*Line, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan chan parsedChunk, min(runtime.GOMAXPROCS(0), maxChunkCount))
		go splitChunks(ctx, source, defaults, results)
		for ctx.Err() == nil {
			var result chan parsedChunk
			select {
			case result = <-results:
			case <-ctx.Done():
			}
			if result == nil {
				break
			}
			chunk := <-result
			for index := range chunk.lines {
				if !yield(&chunk.lines[index], nil) {
					return
				}
			}
			if chunk.err != nil {
				yield(nil, chunk.err)
				return
			}
		}
		if ctx.Err() != nil {
			yield(nil, ctx.Err())
		}
	}
}

func splitChunks(ctx context.Context, source io.Reader, defaults Defaults, results chan<- chan parsedChunk) {
	defer close(results)
	scanner := bufio.NewScanner(transform.NewReader(bufio.NewReaderSize(source, chunkSize), unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(make([]byte, 64<<10), apiwire.MaxLineSize)
	for lineCount, isEnd := 0, false; !isEnd; {
		text, firstNumber := make([]byte, 0, chunkSize+chunkSize/16), lineCount+1
		for len(text) < chunkSize && !isEnd {
			if isEnd = !scanner.Scan(); !isEnd {
				text, lineCount = append(append(text, scanner.Bytes()...), '\n'), lineCount+1
			}
		}
		readError := scanner.Err()
		if errors.Is(readError, bufio.ErrTooLong) {
			readError = fmt.Errorf("line %d has more than %d bytes: %w", lineCount+1, apiwire.MaxLineSize, eventlog.ErrTooLarge)
		}
		result := make(chan parsedChunk, 1)
		select {
		case results <- result:
		case <-ctx.Done():
			return
		}
		go func() {
			lines, err := parseChunk(text, firstNumber, defaults)
			// A failed read also causes a parse error, by cutting its line short.
			result <- parsedChunk{lines, cmp.Or(readError, err)}
		}()
	}
}

func parseChunk(text []byte, firstNumber int, defaults Defaults) ([]Line, error) {
	var lines []Line
	number := firstNumber - 1
	for content := range bytes.Lines(text) {
		number++
		// Concatenated files have a byte order mark in the middle.
		if content = bytes.TrimPrefix(content, []byte("\uFEFF")); len(bytes.TrimSpace(content)) == 0 {
			continue
		}
		event, err := parseLine(content, defaults)
		if err != nil {
			return lines, fmt.Errorf("line %d: %w", number, err)
		}
		lines = append(lines, Line{event, number})
	}
	return lines, nil
}

func parseLine(content []byte, defaults Defaults) (eventlog.Event, error) {
	event, err := apiwire.ParseEvent(content)
	if err != nil {
		if content = bytes.TrimSpace(content); content[0] != '{' || content[len(content)-1] != '}' {
			return event, fmt.Errorf("expected one complete JSON object on each line, found %.40q: %w", content, eventlog.ErrInvalid)
		}
		return event, err
	}
	event.ClientID = cmp.Or(event.ClientID, defaults.ClientID)
	if event.ID == "" && defaults.NewID != nil {
		event.ID = defaults.NewID()
	}
	return event, event.Validate()
}

// AppendLine appends event and a line break. cursor may be nil.
func AppendLine(text []byte, event *eventlog.Event, cursor *eventlog.Cursor) []byte {
	return append(apiwire.AppendEvent(text, event, cursor, apiwire.FramingLine), '\n')
}
