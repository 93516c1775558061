package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"os/user"
	"path/filepath"

	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/jsonlines"
	"github.com/wistera/lineal/internal/protocol/pushstate"
)

type lineIterator = iter.Seq2[*jsonlines.Line, error]

// splitBatches yields as few pushes as the limits and the client IDs allow. getID supplies the missing IDs.
func splitBatches(lines lineIterator, getID func(pushstate.Digest) (pushstate.ID, error)) iter.Seq2[[]eventlog.Event, error] {
	return func(yield func([]eventlog.Event, error) bool) {
		var events []eventlog.Event
		var size int
		for line, err := range lines {
			var id pushstate.ID
			if err == nil && line.ID == "" {
				id, err = getID(pushstate.ComputeDigest(line.Event))
			}
			if err != nil {
				yield(nil, err)
				return
			}
			event := line.Event
			if event.ID == "" {
				event.ID = id.String()
			}
			eventSize := len(eventlog.NewRecord(&event).Bytes)
			if len(events) == eventlog.MaxPushEventCount || size+eventSize > eventlog.MaxPushSize || (len(events) > 0 && event.ClientID != events[0].ClientID) {
				if !yield(events, nil) {
					return
				}
				events, size = events[:0], 0
			}
			events, size = append(events, event), size+eventSize
		}
		if len(events) == 0 {
			yield(nil, errors.New("the input has no events"))
		} else {
			yield(events, nil)
		}
	}
}

// checkInput finds a bad line before anything is sent, since events cannot be removed.
// digests has an element for each line without an ID.
func (c *pushCommand) checkInput(lines lineIterator) (digests []pushstate.Digest, batchCount int, err error) {
	eventCount := 0
	for events, err := range splitBatches(lines, func(digest pushstate.Digest) (pushstate.ID, error) {
		digests = append(digests, digest)
		return pushstate.ID{}, nil
	}) {
		if err != nil {
			return nil, 0, err
		}
		batchCount, eventCount = batchCount+1, eventCount+len(events)
	}
	if c.BaseSeq != nil && batchCount > 1 {
		return nil, 0, fmt.Errorf("--base-seq needs events of one client that fit one push (%d events, %d bytes), but the input needs %d pushes",
			eventlog.MaxPushEventCount, eventlog.MaxPushSize, batchCount)
	}
	if eventCount > len(digests) {
		err = jsonlines.CheckUniqueIDs(lines)
	}
	return digests, batchCount, err
}

// pushLines iterates over lines several times.
func (c *pushCommand) pushLines(ctx context.Context, client *apiclient.Client, lines lineIterator) error {
	digests, batchCount, err := c.checkInput(lines)
	if err != nil {
		return fmt.Errorf("%s: %w (nothing was pushed)", c.File.Name(), err)
	}
	// A wrong address or token should leave no state behind.
	head, err := client.ReadHead(ctx, c.Store)
	if err != nil {
		return err
	}
	state := pushstate.New(digests)
	if err := c.beginState(state); err != nil {
		if batchCount > 1 {
			return fmt.Errorf("save the generated event IDs: %w; set --state-dir, or give every line an \"id\" (nothing was pushed)", err)
		}
		// A single push commits as a whole, so it can run without a writable directory.
		fmt.Fprintf(os.Stderr, "Repeating this command would add its events again, because --state-dir is unusable: %v\n", err)
		state = pushstate.New(digests)
	}
	nextIndex := 0
	errChanged := fmt.Errorf("%s has changed during the push; run the command again to resume", c.File.Name())
	err = c.sendBatches(ctx, client, head.Seq, splitBatches(lines, func(digest pushstate.Digest) (pushstate.ID, error) {
		if nextIndex == len(digests) || digests[nextIndex] != digest {
			return pushstate.ID{}, errChanged
		}
		nextIndex++
		return state.IDs[nextIndex-1], nil
	}))
	if err == nil && nextIndex < len(digests) {
		err = errChanged
	}
	return errors.Join(err, state.End(err == nil))
}

func (c *pushCommand) beginState(state *pushstate.State) error {
	if len(state.IDs) == 0 {
		return nil
	}
	directory := c.StateDirectory
	if directory == "" {
		cacheDirectory, err := os.UserCacheDir()
		if err != nil {
			// Services often run without HOME.
			account, accountErr := user.Current()
			if accountErr != nil {
				return err
			}
			cacheDirectory = filepath.Join(account.HomeDir, ".cache")
		}
		directory = filepath.Join(cacheDirectory, "lineal")
	}
	return state.Begin(filepath.Join(directory, "pushes"), c.Store)
}
