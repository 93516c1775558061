// Claim shows two devices that claim the same job, one of them offline, and the
// rebase that settles it.
//
//	go run ./examples/claim -url http://127.0.0.1:7400
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/examples/internal/command"
	"github.com/wistera/lineal/examples/jobs"
)

const job = 42

func main() {
	// A new store for each run keeps the job unclaimed at the start.
	command.Run(fmt.Sprintf("demo-%d", time.Now().UnixMilli()), func(ctx context.Context, server client.Server, storeID string) error {
		ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		return run(ctx, server, storeID, os.Stdout)
	})
}

func run(ctx context.Context, server client.Server, storeID string, output io.Writer) (err error) {
	directory, err := os.MkdirTemp("", "lineal-claim")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	var devices []*client.Store
	for _, name := range []string{"tablet", "phone"} {
		device, openErr := client.Open(client.Options{
			StoreID: storeID, ClientID: name, Storage: client.SQLite(filepath.Join(directory, name+".db")),
			Server: server, Reduce: jobs.Reduce, Rebase: jobs.Rebase,
		})
		if openErr != nil {
			return openErr
		}
		defer func() { err = errors.Join(err, device.Close()) }()
		if err := device.WaitUntilSynced(ctx); err != nil {
			return err
		}
		devices = append(devices, device)
	}
	tablet, phone := devices[0], devices[1]
	report := func(format string, arguments ...any) {
		fmt.Fprintf(output, format+"\n", arguments...)
		printDevice(output, tablet)
		printDevice(output, phone)
		fmt.Fprintln(output)
	}
	report("1. Two devices have opened store %s.", storeID)

	phone.GoOffline()
	offlineClaim, err := phone.Commit(jobs.NewEvent(jobs.Claimed, jobs.Payload{Job: job, Technician: "Bob"}))
	if err != nil {
		return err
	}
	report("2. The phone goes offline. Bob claims job %d on it, and the claim is saved as pending.", job)

	onlineClaim, err := tablet.Commit(jobs.NewEvent(jobs.Claimed, jobs.Payload{Job: job, Technician: "Alice"}))
	if err != nil {
		return err
	}
	outcome, err := onlineClaim.Wait(ctx)
	if err != nil {
		return err
	}
	report("3. Alice claims job %d on the tablet. Her claim is %s as event %d.", job, outcome.Kind, outcome.Event.Seq)

	phone.GoOnline()
	if outcome, err = offlineClaim.Wait(ctx); err != nil {
		return err
	}
	report("4. The phone reconnects and replays Bob's claim after Alice's. It is %s: %s.", outcome.Kind, outcome.Reason)
	return nil
}

func printDevice(output io.Writer, device *client.Store) {
	var owner string
	device.Query(func(view client.View) { owner = jobs.GetOwner(view, job) })
	status := device.Status()
	fmt.Fprintf(output, "   %-7s %-8s job %d: %-10s confirmed: %d  pending: %d\n",
		device.ClientID(), status.State, job, cmp.Or(owner, "unclaimed"), status.Cursor.Seq, status.PendingCount)
}
