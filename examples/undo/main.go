// Undo is an interactive timeline that includes pending events. The log is never
// edited: an undo commits a compensating event, which is rebased like any other.
//
//	go run ./examples/undo -url http://127.0.0.1:7400 -technician Alice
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
	"time"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/examples/internal/command"
	"github.com/wistera/lineal/examples/jobs"
)

const usage = "commands: claim JOB, release JOB, undo ROW, offline, online, sync, quit"

func main() {
	technician := flag.String("technician", "Alice", "name in the events")
	path := flag.String("database", "undo.db", "SQLite file of this device")
	command.Run("jobs", func(ctx context.Context, server client.Server, storeID string) error {
		store, err := client.Open(client.Options{
			StoreID: storeID, Storage: client.SQLite(*path), Server: server, Reduce: jobs.Reduce, Rebase: jobs.Rebase,
		})
		if err != nil {
			return err
		}
		return errors.Join(run(ctx, store, *technician, os.Stdin, os.Stdout), store.Close())
	})
}

func run(ctx context.Context, store *client.Store, technician string, input io.Reader, output io.Writer) error {
	timeline, err := loadTimeline(ctx, store, client.Filter{Types: []string{jobs.Claimed, jobs.Released}})
	if err != nil {
		return err
	}
	fmt.Fprintln(output, usage)
	for lines := bufio.NewScanner(input); ; {
		drops, err := timeline.update(ctx)
		if err != nil {
			return err
		}
		printTimeline(output, timeline, drops)
		fmt.Fprint(output, "> ")
		if !lines.Scan() || lines.Text() == "quit" {
			return lines.Err()
		}
		if err := runCommand(ctx, timeline, technician, lines.Text()); err != nil {
			fmt.Fprintln(output, err)
		}
	}
}

func runCommand(ctx context.Context, timeline *timeline, technician, line string) (err error) {
	var name string
	var number int
	fieldCount, _ := fmt.Sscan(line, &name, &number) // Some commands have no number.
	switch store := timeline.store; {
	case name == "claim" && fieldCount == 2:
		_, err = store.Commit(jobs.NewEvent(jobs.Claimed, jobs.Payload{Job: number, Technician: technician}))
	case name == "release" && fieldCount == 2:
		_, err = store.Commit(jobs.NewEvent(jobs.Released, jobs.Payload{Job: number, Technician: technician}))
	case name == "undo" && fieldCount == 2:
		err = undoRow(timeline, number)
	case name == "offline":
		store.GoOffline()
	case name == "online":
		store.GoOnline()
	case name == "sync":
		ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		err = store.WaitUntilSynced(ctx)
	case name != "":
		err = errors.New(usage)
	}
	return err
}

// undoRow commits the opposite of the event in row, which counts from 1.
func undoRow(timeline *timeline, row int) error {
	events := timeline.listEvents()
	if row < 1 || row > len(events) {
		return fmt.Errorf("row is %d, expected 1 to %d", row, len(events))
	}
	var payload jobs.Payload
	if err := json.Unmarshal(events[row-1].Data, &payload); err != nil {
		return err
	}
	opposites := map[string]string{jobs.Claimed: jobs.Released, jobs.Released: jobs.Claimed}
	_, err := timeline.store.Commit(jobs.NewEvent(opposites[events[row-1].Type], payload))
	return err
}

func printTimeline(output io.Writer, timeline *timeline, drops []client.Message) {
	for _, drop := range drops {
		fmt.Fprintf(output, "%s: %q\n", drop.Kind, drop.Reason)
	}
	for index, event := range timeline.listEvents() {
		state := "confirmed"
		if event.Seq == 0 {
			state = "pending"
		}
		fmt.Fprintf(output, "%3d %-9s %-12s %#q\n", index+1, state, event.Type, event.Data)
	}
}
