package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

type pushCommand struct {
	Store       string                 `arg:"" help:"ID of the store."`
	File        *os.File               `arg:"" optional:"" default:"-" help:"JSON Lines file with the events; by default the standard input. Not read with --type."`
	Type        string                 `and:"event" env:"-" help:"Push one event of this type."`
	Data        string                 `and:"event" env:"-" placeholder:"JSON" help:"Its payload."`
	ID          *string                `env:"-" help:"Its ID; random by default. With an ID, repeating the command adds nothing."`
	ConflictKey []string               `xor:"scope" sep:"none" env:"-" help:"A conflict key of it. Repeatable. By default it conflicts with the whole store."`
	NoConflicts bool                   `xor:"scope" env:"-" help:"It conflicts with no event."`
	Topic       []string               `sep:"none" env:"-" help:"A topic of it, which needs --conflict-key or --no-conflicts. Repeatable."`
	RunID       *string                `env:"-" placeholder:"NAME" help:"Give the Nth event of the input the ID NAME.N if its line has none. Use the same name for a rerun, and a new one for other input."`
	ClientID    string                 `default:"cli" env:"-" help:"Client ID of the events that have none."`
	BaseCursor  *eventlog.SignedCursor `xor:"base" env:"-" placeholder:"CURSOR" help:"Fail if a conflicting event follows CURSOR. By default the events are appended whatever precedes them."`
	BaseSeq     *uint64                `xor:"base" env:"-" placeholder:"SEQ" help:"The same for a sequence number, which a restore can make ambiguous."`
	Client      clientFlags            `embed:""`
}

func (c *pushCommand) Run(ctx context.Context) error {
	defer c.File.Close()
	client, err := c.Client.newClient()
	if err != nil {
		return err
	}
	if c.Type != "" {
		return c.pushFlagEvent(ctx, client)
	}
	if c.ID != nil || c.ConflictKey != nil || c.NoConflicts || c.Topic != nil {
		return errors.New("--topic, --id, --conflict-key and --no-conflicts need --type and --data")
	}
	return c.pushInput(ctx, client)
}

// Validate is called by the parser.
func (c *pushCommand) Validate() error {
	switch {
	case c.RunID == nil:
		return nil
	case c.Type != "":
		return errors.New("--run-id applies to lines; with --type, use --id")
	}
	return eventlog.ValidateName("--run-id", *c.RunID)
}

func (c *pushCommand) pushFlagEvent(ctx context.Context, client *apiclient.Client) error {
	if c.File != os.Stdin {
		return fmt.Errorf("--type and the file %q exclude each other", c.File.Name())
	}
	event := eventlog.Event{
		ClientID: c.ClientID, ID: *cmp.Or(c.ID, new(rand.Text())), Type: c.Type, Data: []byte(strings.TrimSpace(c.Data)), ConflictKeys: c.ConflictKey,
		Topics: c.Topic,
	}
	if c.NoConflicts {
		event.ConflictKeys = eventlog.Scope{}
	}
	if err := event.Validate(); err != nil {
		return err
	}
	headSeq, err := c.readHeadSeq(ctx, client)
	if err != nil {
		return err
	}
	_, err = c.sendBatches(ctx, client, headSeq, func(yield func([]eventlog.Event, error) bool) { yield([]eventlog.Event{event}, nil) })
	if err != nil && c.ID == nil && !apiwire.HasCode(err, wire.CodeEventRefused) {
		// Even a refusal says nothing of an earlier attempt.
		return fmt.Errorf("%w; retry with --id %s, so that the event is stored at most once", err, event.ID)
	}
	return err
}

func (c *pushCommand) pushInput(ctx context.Context, client *apiclient.Client) error {
	input, err := readWholeInput(ctx, c.File)
	if err != nil {
		return err
	}
	lines := c.readLines(ctx, input)
	eventCount, err := c.checkInput(lines)
	if err != nil {
		return fmt.Errorf("%s: %w (nothing was pushed)", c.File.Name(), err)
	}
	headSeq, err := c.readHeadSeq(ctx, client)
	if err != nil {
		return err
	}
	if err := c.checkSchema(ctx, client, lines); err != nil {
		return fmt.Errorf("%s: %w (nothing was pushed)", c.File.Name(), err)
	}
	storedCount, err := c.sendBatches(ctx, client, headSeq, splitBatches(lines))
	switch {
	case apiwire.HasCode(err, wire.CodeEventRefused):
		return fmt.Errorf("%w; the first %d events are stored, and a refused ID stays refused, so push the others with new IDs", err, storedCount)
	case apiwire.HasCode(err, wire.CodeEventIDConflict) && c.RunID != nil:
		return fmt.Errorf("%w; --run-id %q was used for other input, so push only new events, with a new --run-id", err, *c.RunID)
	case err != nil && storedCount > 0:
		return fmt.Errorf("%w; the first %d events are stored", err, storedCount)
	case err == nil && storedCount != eventCount:
		return fmt.Errorf("%s has changed during the push: it had %d events, and then %d", c.File.Name(), eventCount, storedCount)
	}
	return err
}

// readHeadSeq returns 0 for a token that is limited to topics. A push that needs a later base then learns it from its rejection.
func (c *pushCommand) readHeadSeq(ctx context.Context, client *apiclient.Client) (uint64, error) {
	head, err := client.ReadHead(ctx, c.Store)
	if apiwire.HasCode(err, wire.CodeTopicForbidden) {
		return 0, nil
	}
	return head.Seq, err
}

// sendBatches prints the result of each event. headSeq is a recent head of the store.
func (c *pushCommand) sendBatches(ctx context.Context, client *apiclient.Client, headSeq uint64, batches batchIterator) (storedCount int, _ error) {
	duplicateCount := 0
	defer func() {
		if duplicateCount > 0 {
			fmt.Fprintf(os.Stderr, "Added %d events to store %q. It already had %d with the same IDs.\n", storedCount-duplicateCount, c.Store, duplicateCount)
		}
	}()
	output := json.NewEncoder(os.Stdout)
	output.SetEscapeHTML(false)
	for events, err := range batches {
		if err != nil {
			return storedCount, err
		}
		results, err := c.pushEvents(ctx, client, headSeq, events)
		if err != nil {
			return storedCount, err
		}
		for _, result := range results {
			if err := output.Encode(result); err != nil {
				return storedCount, err
			}
			if headSeq, storedCount = max(headSeq, result.Seq), storedCount+1; result.IsDuplicate {
				duplicateCount++
			}
		}
	}
	return storedCount, nil
}

func (c *pushCommand) hasBase() bool { return c.BaseSeq != nil || c.BaseCursor != nil }

func (c *pushCommand) pushEvents(ctx context.Context, client *apiclient.Client, headSeq uint64, events []eventlog.Event) ([]apiwire.PushResult, error) {
	if c.hasBase() {
		return client.Push(ctx, c.Store, apiwire.Push{ClientID: events[0].ClientID, BaseSeq: *cmp.Or(c.BaseSeq, new(uint64)), BaseCursor: c.BaseCursor, Events: events})
	}
	push := apiwire.Push{ClientID: events[0].ClientID, BaseSeq: headSeq, Events: events, WaitForTurn: true, TrustsSeq: true}
	results, err := client.Push(ctx, c.Store, push)
	for apiwire.HasCode(err, wire.CodeServerAhead) {
		// The events depend on no state, so replaying them changes only the base.
		rejection, _ := errors.AsType[*apiwire.Error](err)
		push.BaseSeq, push.Turn = *cmp.Or(rejection.HeadSeq, &push.BaseSeq), rejection.Turn
		results, err = client.Push(ctx, c.Store, push)
	}
	return results, err
}
