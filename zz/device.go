// The device commits EventCount events online, and then streams their recovery against RestoredURL.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"

	"github.com/wistera/lineal/client"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	var parameters struct {
		StoreID, URL, RestoredURL, Path string
		EventCount                      int
		IsAtomic                        bool
	}
	requireValue(0, json.Unmarshal([]byte(os.Args[1]), &parameters))
	openStore := func(url, path string, start *client.Snapshot) *client.Store {
		return requireValue(client.Open(client.Options{
			StoreID: parameters.StoreID, ClientID: "tablet", Storage: client.SQLite(path), Server: client.Server{URLs: []string{url}}, Start: start,
		}))
	}
	ctx, store := context.Background(), openStore(parameters.URL, parameters.Path, nil)
	events := slices.Repeat([]client.Event{{Type: "note", Data: []byte("1"), ConflictKeys: []string{}}}, 8)
	if parameters.IsAtomic {
		requireValue(store.CommitAtomic(events[:2]))
	} else {
		requireValue(store.CommitAll(events[:2]))
	}
	for range parameters.EventCount / len(events) {
		requireValue(requireValue(store.CommitAll(events))[len(events)-1].Wait(ctx))
	}
	fmt.Println(`{"kind":"committed"}`)
	requireValue(os.Stdin.Read(make([]byte, 1)))
	requireValue(requireValue(store.Commit(client.Event{Type: "lost", Data: []byte("1")})).Wait(ctx))
	requireValue(0, store.Close())

	store = openStore(parameters.RestoredURL, parameters.Path, nil)
	if err := store.WaitUntilSynced(ctx); !errors.Is(err, client.ErrHistoryMismatch) {
		log.Fatalf("WaitUntilSynced returned %v, expected ErrHistoryMismatch", err)
	}
	recovered := openStore(parameters.RestoredURL, parameters.Path+".recovered", store.RecoverySnapshot())
	for message, err := range recovered.Stream(ctx, client.StreamOptions{IsLive: true, IncludePending: true}) {
		if requireValue(message, err).Kind == client.MessageConfirmed && message.Event.Type == "lost" {
			fmt.Println(`{"kind":"streamed"}`)
		}
	}
}
