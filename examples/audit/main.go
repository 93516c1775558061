// Audit prints a live feed of who claimed and released jobs. It keeps no local
// state and needs only read rights.
//
//	go run ./examples/audit -url http://127.0.0.1:7400 -store jobs
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"os"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/examples/internal/command"
	"github.com/wistera/lineal/examples/jobs"
)

func main() {
	after := flag.String("after", "", `cursor to start after, or "head" (default: the start of the log)`)
	command.Run("jobs", func(ctx context.Context, server client.Server, storeID string) error {
		return run(ctx, server, storeID, *after, os.Stdout)
	})
}

func run(ctx context.Context, server client.Server, storeID, after string, output io.Writer) error {
	reader, err := client.NewReader(storeID, server)
	if err != nil {
		return err
	}
	defer reader.Close()
	options := client.StreamOptions{After: after, IsLive: true, Filter: client.Filter{Types: []string{jobs.Claimed, jobs.Released}}}
	for message, err := range reader.Stream(ctx, options) {
		if err != nil {
			return err
		}
		switch event := message.Event; message.Kind {
		case client.MessageConfirmed:
			// Quoting keeps a payload's line breaks and escape sequences out of the terminal.
			fmt.Fprintf(output, "%d %s by %s: %#q\n", event.Seq, event.Type, event.ClientID, event.Data)
		case client.MessageCaughtUp:
			fmt.Fprintf(output, "-- up to date at cursor %s\n", message.Cursor)
		case client.MessageStale:
			fmt.Fprintf(output, "-- possibly behind: %s\n", message.Reason)
		}
	}
	return nil
}
