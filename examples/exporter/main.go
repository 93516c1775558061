// Exporter appends a store's new events to a JSON Lines file. Each line holds its
// cursor, so the file is its own checkpoint: a run that is killed at any instant
// is continued by the next, with no gap and no duplicate.
//
//	go run ./examples/exporter -url http://127.0.0.1:7400 -store jobs -output jobs.jsonl
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/examples/internal/command"
)

const linePrefix = `{"kind":"confirmed",`

func main() {
	path := flag.String("output", "events.jsonl", "file to append to")
	command.Run("jobs", func(ctx context.Context, server client.Server, storeID string) error {
		eventCount, err := run(ctx, server, storeID, *path)
		fmt.Printf("appended %d events to %s\n", eventCount, *path)
		return err
	})
}

func run(ctx context.Context, server client.Server, storeID, path string) (eventCount int, err error) {
	reader, err := client.NewReader(storeID, server)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	writer := bufio.NewWriter(file)
	defer func() { err = errors.Join(err, writer.Flush(), file.Sync(), file.Close()) }()
	cursor, err := prepareFile(file)
	if err != nil {
		return 0, fmt.Errorf("resume %s: %w", path, err)
	}

	encoder := json.NewEncoder(writer)
	for message, err := range reader.Stream(ctx, client.StreamOptions{After: cursor}) {
		if err != nil {
			return eventCount, err
		}
		switch message.Kind {
		case client.MessageConfirmed:
			if err := encoder.Encode(message); err != nil {
				return eventCount, err
			}
			eventCount++
		case client.MessageStale:
			fmt.Fprintln(os.Stderr, "retrying:", message.Reason)
		}
	}
	return eventCount, nil
}

// prepareFile removes an incomplete last line and returns the last line's cursor.
func prepareFile(file *os.File) (cursor string, err error) {
	var lastLine []byte
	var completeSize int64
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return "", err
		}
		if !strings.HasPrefix(linePrefix, string(line[:min(len(line), len(linePrefix))])) {
			return "", fmt.Errorf("the line at byte %d is not an exported event", completeSize)
		}
		if err != nil {
			break
		}
		lastLine, completeSize = line, completeSize+int64(len(line))
	}
	var message client.Message
	if lastLine != nil {
		if err := json.Unmarshal(lastLine, &message); err != nil {
			return "", err
		}
	}
	return message.Cursor, file.Truncate(completeSize)
}
