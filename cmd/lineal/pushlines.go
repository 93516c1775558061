package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"os/user"
	"path/filepath"
	"slices"

	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/jsonlines"
	"github.com/wistera/lineal/internal/protocol/pushstate"
)

type lineIterator = iter.Seq2[*jsonlines.Line, error]

// splitBatches yields as few pushes as the limits and the client IDs allow. getID is called for
// each line, and supplies the missing IDs.
func splitBatches(lines lineIterator, getID func(pushstate.Line) (pushstate.ID, error)) iter.Seq2[[]eventlog.Event, error] {
	return func(yield func([]eventlog.Event, error) bool) {
		var events []eventlog.Event
		var size int
		for line, err := range lines {
			var id pushstate.ID
			if err == nil {
				id, err = getID(pushstate.DescribeLine(line.Event))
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
func (c *pushCommand) checkInput(lines lineIterator) (described []pushstate.Line, batchCount int, err error) {
	hasOwnIDs := false
	for _, err := range splitBatches(lines, func(line pushstate.Line) (pushstate.ID, error) {
		described, hasOwnIDs = append(described, line), hasOwnIDs || !line.NeedsID
		return pushstate.ID{}, nil
	}) {
		if err != nil {
			return nil, 0, err
		}
		batchCount++
	}
	if c.BaseSeq != nil && batchCount > 1 {
		return nil, 0, fmt.Errorf("--base-seq needs events of one client that fit one push (%d events, %d bytes), but the input needs %d pushes",
			eventlog.MaxPushEventCount, eventlog.MaxPushSize, batchCount)
	}
	if hasOwnIDs {
		err = jsonlines.CheckUniqueIDs(lines)
	}
	return described, batchCount, err
}

// pushLines iterates over lines several times. If it succeeds, it ends the process.
func (c *pushCommand) pushLines(ctx context.Context, client *apiclient.Client, lines lineIterator) error {
	described, batchCount, err := c.checkInput(lines)
	if err != nil {
		return fmt.Errorf("%s: %w (nothing was pushed)", c.File.Name(), err)
	}
	// A wrong address or token should leave no state behind.
	head, err := client.ReadHead(ctx, c.Store)
	if err != nil {
		return err
	}
	state, err := c.beginState(batchCount, pushstate.Push{
		StoreID: c.Store, URLs: c.Client.URL, Lines: described, Path: getRegularFilePath(c.File), IsFromFlags: c.Type != "",
		HasAnyEvent: func(clientID string, ids []string) (bool, error) {
			outcomes, err := client.FindOutcomes(ctx, c.Store, head, apiwire.OutcomeRequest{ClientID: clientID, IDs: ids})
			if apiwire.HasCode(err, apiwire.CodeNotFound) {
				return true, nil // A node of 0.1.0 cannot tell, and a rerun is likelier than another cluster.
			}
			return len(outcomes) > 0, err
		},
	})
	if err != nil {
		return fmt.Errorf("%w (nothing was pushed)", err)
	}
	defer state.Close()
	nextIndex := 0
	errChanged := fmt.Errorf("%s has changed during the push; run the command again to resume", c.File.Name())
	err = c.sendBatches(ctx, client, head.Seq, state, splitBatches(lines, func(line pushstate.Line) (pushstate.ID, error) {
		if nextIndex == len(described) || described[nextIndex] != line {
			return pushstate.ID{}, errChanged
		}
		nextIndex++
		return state.GetID(nextIndex - 1), nil
	}))
	if err == nil && nextIndex < len(described) {
		err = errChanged
	}
	if err == nil {
		err = state.ExitWithSuccess()
	}
	return err
}

func (c *pushCommand) beginState(batchCount int, push pushstate.Push) (*pushstate.State, error) {
	state := pushstate.New(push)
	directory, err := c.findStateDirectory()
	if err == nil {
		err = state.Begin(filepath.Join(directory, "pushes"))
	}
	if err == nil {
		return state, nil
	}
	state.Close()
	if _, isLookup := errors.AsType[pushstate.LookupError](err); isLookup {
		return nil, err
	}
	if slices.ContainsFunc(push.Lines, func(line pushstate.Line) bool { return line.NeedsID }) {
		if state.MayHaveSavedIDs() {
			return nil, fmt.Errorf("--state-dir may hold the event IDs of an interrupted push, but is unusable: %w", err)
		}
		if batchCount > 1 {
			return nil, fmt.Errorf("save the generated event IDs: %w; set --state-dir, or give every line an \"id\"", err)
		}
		// A single push commits as a whole, so it can run without a writable directory.
		fmt.Fprintf(os.Stderr, "Repeating this command would add its events again, because --state-dir is unusable: %v\n", err)
	}
	return pushstate.New(push), nil
}

func (c *pushCommand) findStateDirectory() (string, error) {
	if c.StateDirectory != "" {
		return c.StateDirectory, nil
	}
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		// Services often run without HOME.
		account, accountErr := user.Current()
		if accountErr != nil {
			return "", err
		}
		cacheDirectory = filepath.Join(account.HomeDir, ".cache")
	}
	return filepath.Join(cacheDirectory, "lineal"), nil
}
