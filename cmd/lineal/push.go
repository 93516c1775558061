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
	"github.com/wistera/lineal/internal/protocol/jsonlines"
	"github.com/wistera/lineal/internal/protocol/wire"
)

type pushCommand struct {
	Store       string      `arg:"" help:"ID of the store."`
	File        *os.File    `arg:"" optional:"" default:"-" help:"JSON Lines file with the events; by default the standard input. Not read with --type."`
	Type        string      `and:"event" env:"-" help:"Push one event of this type."`
	Data        string      `and:"event" env:"-" placeholder:"JSON" help:"Its payload."`
	ID          string      `env:"-" help:"Its ID; random by default. With an ID, repeating the command is safe."`
	ConflictKey []string    `xor:"scope" sep:"none" env:"-" help:"A conflict key of it. Repeatable. By default it conflicts with the whole store."`
	NoConflicts bool        `xor:"scope" env:"-" help:"It conflicts with no event."`
	ClientID    string      `default:"cli" env:"-" help:"Client ID of the events that have none."`
	BaseSeq     *uint64     `env:"-" placeholder:"SEQ" help:"Fail if a conflicting event follows SEQ. By default the events are appended whatever precedes them."`
	Client      clientFlags `embed:""`
}

func (c *pushCommand) Run(ctx context.Context) error {
	defer c.File.Close()
	client, err := c.Client.newClient()
	if err != nil {
		return err
	}
	if c.Type != "" {
		event, err := c.buildEvent()
		if err != nil {
			return err
		}
		return c.pushEvents(ctx, client, []eventlog.Event{event})
	}
	if c.ID != "" || c.ConflictKey != nil || c.NoConflicts {
		return errors.New("--id, --conflict-key and --no-conflicts need --type and --data")
	}
	return c.pushFile(ctx, client)
}

func (c *pushCommand) buildEvent() (eventlog.Event, error) {
	if c.File != os.Stdin {
		return eventlog.Event{}, fmt.Errorf("--type and the file %q exclude each other", c.File.Name())
	}
	event := eventlog.Event{ClientID: c.ClientID, ID: cmp.Or(c.ID, rand.Text()), Type: c.Type, Data: []byte(strings.TrimSpace(c.Data)), ConflictKeys: c.ConflictKey}
	if c.NoConflicts {
		event.ConflictKeys = eventlog.Scope{}
	}
	return event, event.Validate()
}

// pushFile makes as few pushes as the limits and the client IDs allow.
func (c *pushCommand) pushFile(ctx context.Context, client *apiclient.Client) error {
	var events []eventlog.Event
	var size int
	for line, err := range jsonlines.Read(ctx, c.File, jsonlines.Defaults{ClientID: c.ClientID, NewID: rand.Text}) {
		if err != nil {
			return fmt.Errorf("%s: %w", c.File.Name(), err)
		}
		eventSize := len(eventlog.NewRecord(&line.Event).Bytes)
		if len(events) == eventlog.MaxPushEventCount || size+eventSize > eventlog.MaxPushSize || (len(events) > 0 && line.ClientID != events[0].ClientID) {
			if c.BaseSeq != nil {
				return fmt.Errorf("%s: line %d: --base-seq needs events of one client that fit one push (%d events, %d bytes)",
					c.File.Name(), line.Number, eventlog.MaxPushEventCount, eventlog.MaxPushSize)
			}
			if err := c.pushEvents(ctx, client, events); err != nil {
				return err
			}
			events, size = events[:0], 0
		}
		events, size = append(events, line.Event), size+eventSize
	}
	if len(events) == 0 {
		return fmt.Errorf("%s has no events", c.File.Name())
	}
	return c.pushEvents(ctx, client, events)
}

func (c *pushCommand) pushEvents(ctx context.Context, client *apiclient.Client, events []eventlog.Event) error {
	push := apiwire.Push{ClientID: events[0].ClientID, Events: events, WaitForTurn: c.BaseSeq == nil}
	if c.BaseSeq != nil {
		push.BaseSeq = *c.BaseSeq
	} else {
		head, err := client.ReadHead(ctx, c.Store)
		if err != nil {
			return err
		}
		push.BaseSeq = head.Seq
	}
	results, err := client.Push(ctx, c.Store, push)
	for c.BaseSeq == nil && apiwire.HasCode(err, wire.CodeServerAhead) {
		// The events depend on no state, so replaying them changes only the base.
		rejection, _ := errors.AsType[*apiwire.Error](err)
		push.BaseSeq, push.Turn = *cmp.Or(rejection.HeadSeq, &push.BaseSeq), rejection.Turn
		results, err = client.Push(ctx, c.Store, push)
	}
	output := json.NewEncoder(os.Stdout)
	output.SetEscapeHTML(false)
	for index := 0; index < len(results) && err == nil; index++ {
		err = output.Encode(results[index])
	}
	return err
}
