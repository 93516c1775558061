package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/wistera/lineal/cmd/lineal/internal/jsonlines"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

type tailCommand struct {
	Store       string      `arg:"" help:"ID of the store."`
	Last        uint32      `short:"n" default:"10" env:"-" help:"Start with this many of the latest matching events, unless --cursor, --after-seq or --since is given."`
	Follow      bool        `short:"f" default:"true" negatable:"" env:"-" help:"Wait for new events until interrupted (the default), or end at the current head."`
	Topic       []string    `sep:"none" env:"-" help:"Follow this topic or conflict key, and the whole-store events. The cursors are then valid only with the same topics. Repeatable."`
	TopicPrefix []string    `sep:"none" env:"-" help:"The same for all topics and conflict keys with this prefix. Repeatable."`
	Read        readFlags   `embed:""`
	Client      clientFlags `embed:""`
}

func (c *tailCommand) Run(ctx context.Context) error {
	err := c.printEvents(ctx)
	if c.Follow && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func (c *tailCommand) printEvents(ctx context.Context) error {
	relaxCollector(copyMemoryLimit)
	client, err := c.Client.newReadClient(c.Follow)
	if err != nil {
		return err
	}
	query := c.Read.getQuery()
	if len(c.Topic)+len(c.TopicPrefix) > 0 {
		if query.Subscription, err = eventlog.NewSubscription(c.Topic, c.TopicPrefix, nil); err != nil {
			return err
		}
	}
	if query.Cursor == nil && query.AfterSeq == nil && query.Since == nil {
		start, err := c.findStart(ctx, client, query)
		if err != nil {
			return err
		}
		query = query.ResumeAt(start)
	}
	// The stored blocks are the fastest way to the head, but only the stream can filter on the server.
	if query.Filter.IsEmpty() && query.Subscription == nil {
		history := &lineCopy{client: client, storeID: c.Store, hasCursors: true, writeLines: writeStandardOutput}
		if err := history.resolveStart(ctx, query); err != nil {
			return err
		}
		if err := history.copyBlocks(ctx, history.head.Seq); err != nil || !c.Follow {
			return err
		}
		query = query.ResumeAtSigned(history.cursor)
	}
	query.IsUntilHead = !c.Follow
	isStale := false
	for message, err := range client.Stream(ctx, c.Store, query) {
		switch {
		case err != nil:
		case message.Kind == apiwire.KindEvent:
			_, err = os.Stdout.Write(jsonlines.AppendLine(nil, &message.Event, message.CommitTimeMs, new(message.GetSignedCursor())))
		case message.Kind == apiwire.KindStale:
			isStale = true
			fmt.Fprintf(os.Stderr, "Lost contact with the store at seq %d; reconnecting.\n", message.Cursor.Seq)
		case message.Kind == apiwire.KindCaughtUp && isStale:
			isStale = false
			fmt.Fprintf(os.Stderr, "Caught up at seq %d.\n", message.Cursor.Seq)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findStart returns the position before the last c.Last events that selection has.
func (c *tailCommand) findStart(ctx context.Context, client *apiclient.Client, selection apiwire.Query) (eventlog.Cursor, error) {
	query := apiwire.Query{IsBackward: true, Limit: int(c.Last), Filter: selection.Filter, Subscription: selection.Subscription}
	if c.Last == 0 {
		// An empty page gives the head, masked for the subscription.
		query.UntilSeq = new(uint64(math.MaxUint64))
	}
	for {
		page, err := client.ReadPage(ctx, c.Store, query)
		if query.Limit -= len(page.Events); err != nil || query.Limit == 0 || !page.HasMore {
			return page.Cursor, err
		}
		query = query.ResumeAt(page.Cursor)
	}
}
