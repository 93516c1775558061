//go:build ignore

// This program wrote the files beside it. To repeat that, run it in a module that uses a checkout of
// the commit, with the URLs of two empty nodes as its arguments.
package main

import (
	"context"
	"os"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/examples/jobs"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func openStore(path, clientID string, start *client.Snapshot, urls ...string) *client.Store {
	return must(client.Open(client.Options{
		StoreID: "depot", ClientID: clientID, Storage: client.SQLite(path), Server: client.Server{URLs: urls}, Start: start, Reduce: jobs.Reduce,
	}))
}

func newNote(text string, keys []string) client.Event {
	return client.Event{Type: "note", Data: []byte(`"` + text + `"`), ConflictKeys: keys}
}

func main() {
	ctx, payload := context.Background(), jobs.Payload{Job: 1, Technician: "Alice"}
	office := openStore("office.db", "office", nil, os.Args[1])
	must(must(office.Commit(jobs.NewEvent(jobs.Claimed, payload))).Wait(ctx))
	old := openStore("abandoned.db", "tablet", nil, os.Args[1])
	must(old.CommitAll([]client.Event{newNote("confirmed", nil), jobs.NewEvent(jobs.Released, payload)}))
	check(old.WaitUntilSynced(ctx))
	check(old.Close())

	old = openStore("abandoned.db", "tablet", nil, os.Args[2])
	_ = old.WaitUntilSynced(ctx) // It ends with the mismatch.
	recovering := openStore("recovering.db", "tablet", old.RecoverySnapshot())
	must(recovering.Commit(newNote("new", nil)))
	must(old.Commit(newNote("late", nil)))

	random := openStore("random.db", "", nil)
	must(random.CommitAll([]client.Event{newNote("none", []string{}), newNote("keyed", []string{"job"}), newNote("whole", nil)}))
	check(random.Close())
	check(os.WriteFile("replaced.db", must(os.ReadFile("random.db")), 0o600))
	for _, store := range []*client.Store{office, old, recovering, openStore("replaced.db", "phone", nil)} {
		check(store.Close())
	}
	check(os.Remove("office.db"))
}
