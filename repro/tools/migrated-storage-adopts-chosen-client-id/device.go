// Usage: device URL PATH CLIENT_ID commit|open|sync. It builds against release 0.1.0 too.
package main

import (
	"context"
	"log"
	"os"
	"time"

	"github.com/wistera/lineal/client"
)

func main() {
	mode := os.Args[4]
	store, err := client.Open(client.Options{
		StoreID: "crew", ClientID: os.Args[3], Storage: client.SQLite(os.Args[2]), Server: client.Server{URLs: os.Args[1:2]}, StartOffline: mode != "sync",
		Reduce: func(client.Transaction, *client.Event) error { return nil },
	})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	switch mode {
	case "commit":
		_, err = store.Commit(client.Event{Type: "signed", Data: []byte(`"` + os.Args[3] + `"`)})
	case "sync":
		err = store.WaitUntilSynced(ctx)
	}
	if err != nil {
		log.Fatal(err)
	}
}
