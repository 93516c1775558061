package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"strings"

	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/jsonlines"
	"github.com/wistera/lineal/internal/protocol/pushstate"
	"github.com/wistera/lineal/internal/protocol/wire"
)

type pushCommand struct {
	Store          string      `arg:"" help:"ID of the store."`
	File           *os.File    `arg:"" optional:"" default:"-" help:"JSON Lines file with the events; by default the standard input. Not read with --type."`
	Type           string      `and:"event" env:"-" help:"Push one event of this type."`
	Data           string      `and:"event" env:"-" placeholder:"JSON" help:"Its payload."`
	ID             *string     `env:"-" help:"Its ID; random by default. With an ID, repeating the command adds nothing."`
	ConflictKey    []string    `xor:"scope" sep:"none" env:"-" help:"A conflict key of it. Repeatable. By default it conflicts with the whole store."`
	NoConflicts    bool        `xor:"scope" env:"-" help:"It conflicts with no event."`
	ClientID       string      `default:"cli" env:"-" help:"Client ID of the events that have none."`
	BaseSeq        *uint64     `env:"-" placeholder:"SEQ" help:"Fail if a conflicting event follows SEQ. By default the events are appended whatever precedes them."`
	StateDirectory string      `name:"state-dir" type:"path" help:"Directory in which an interrupted push leaves its generated IDs, so that running it again resumes it (default: lineal in the user's cache directory)."`
	Client         clientFlags `embed:""`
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
		return c.pushLines(ctx, client, func(yield func(*jsonlines.Line, error) bool) { yield(&jsonlines.Line{Event: event}, nil) })
	}
	if c.ID != nil || c.ConflictKey != nil || c.NoConflicts {
		return errors.New("--id, --conflict-key and --no-conflicts need --type and --data")
	}
	input, err := readWholeInput(ctx, c.File)
	if err != nil {
		return err
	}
	return c.pushLines(ctx, client, func(yield func(*jsonlines.Line, error) bool) {
		jsonlines.Read(ctx, startPass(input), jsonlines.Defaults{ClientID: c.ClientID, IsIDOptional: true})(yield)
	})
}

func (c *pushCommand) buildEvent() (eventlog.Event, error) {
	if c.File != os.Stdin {
		return eventlog.Event{}, fmt.Errorf("--type and the file %q exclude each other", c.File.Name())
	}
	event := eventlog.Event{ClientID: c.ClientID, Type: c.Type, Data: []byte(strings.TrimSpace(c.Data)), ConflictKeys: c.ConflictKey}
	if c.NoConflicts {
		event.ConflictKeys = eventlog.Scope{}
	}
	if c.ID != nil {
		event.ID = *c.ID
	}
	return event, jsonlines.Defaults{IsIDOptional: c.ID == nil}.ValidateEvent(event)
}

// sendBatches prints the result of each event. headSeq is a recent head of the store.
func (c *pushCommand) sendBatches(ctx context.Context, client *apiclient.Client, headSeq uint64, state *pushstate.State, batches iter.Seq2[[]eventlog.Event, error]) error {
	var addedCount, duplicateCount int
	defer func() {
		if duplicateCount > 0 {
			fmt.Fprintf(os.Stderr, "Added %d events to store %q. It already had %d, with the same IDs or from an interrupted push of equal events.\n", addedCount, c.Store, duplicateCount)
		}
	}()
	output := json.NewEncoder(os.Stdout)
	output.SetEscapeHTML(false)
	for events, err := range batches {
		if err == nil {
			err = state.RecordProgress(addedCount + duplicateCount)
		}
		if err != nil {
			return err
		}
		results, err := c.pushEvents(ctx, client, headSeq, events)
		for apiwire.HasCode(err, wire.CodeEventRefused) {
			if err := replaceRefusedID(state, addedCount+duplicateCount, events, err); err != nil {
				return errors.Join(err, state.DiscardDrawnIDs(addedCount+duplicateCount))
			}
			results, err = c.pushEvents(ctx, client, headSeq, events)
		}
		if err != nil {
			return err
		}
		for _, result := range results {
			if err := output.Encode(result); err != nil {
				return err
			}
			if headSeq = max(headSeq, result.Seq); result.IsDuplicate {
				duplicateCount++
			} else {
				addedCount++
			}
		}
	}
	return nil
}

// replaceRefusedID returns refusal unless it names the generated ID of an interrupted push. events[0] is line firstIndex.
func replaceRefusedID(state *pushstate.State, firstIndex int, events []eventlog.Event, refusal error) error {
	response, _ := errors.AsType[*apiwire.Error](refusal)
	index := slices.IndexFunc(events, func(event eventlog.Event) bool { return event.ID == response.ID })
	if index < 0 {
		return refusal
	}
	if isReplaced, err := state.ReplaceRefusedID(firstIndex + index); err != nil || !isReplaced {
		return cmp.Or(err, refusal)
	}
	events[index].ID = state.GetID(firstIndex + index).String()
	return nil
}

func (c *pushCommand) pushEvents(ctx context.Context, client *apiclient.Client, headSeq uint64, events []eventlog.Event) ([]apiwire.PushResult, error) {
	push := apiwire.Push{ClientID: events[0].ClientID, BaseSeq: *cmp.Or(c.BaseSeq, &headSeq), Events: events, WaitForTurn: c.BaseSeq == nil}
	results, err := client.Push(ctx, c.Store, push)
	for c.BaseSeq == nil && apiwire.HasCode(err, wire.CodeServerAhead) {
		// The events depend on no state, so replaying them changes only the base.
		rejection, _ := errors.AsType[*apiwire.Error](err)
		push.BaseSeq, push.Turn = *cmp.Or(rejection.HeadSeq, &push.BaseSeq), rejection.Turn
		results, err = client.Push(ctx, c.Store, push)
	}
	return results, err
}
