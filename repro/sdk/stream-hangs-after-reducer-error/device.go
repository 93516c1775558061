// Waits until its reducer fails, and then reads the whole log with a bounded and with a live stream.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"time"

	"github.com/wistera/lineal/client"
)

const streamTimeout = 15 * time.Second

func reduceEvent(_ client.Transaction, event *client.Event) error {
	if event.Type == "malformed" {
		return errors.New("the event is malformed")
	}
	return nil
}

func readStream(store *client.Store, isLive bool) (result string) {
	ctx, cancel := context.WithTimeout(context.Background(), streamTimeout)
	defer cancel()
	for _, err := range store.Stream(ctx, client.StreamOptions{IsLive: isLive}) {
		if ctx.Err() != nil {
			return "timeout"
		} else if err != nil {
			return "error"
		}
	}
	return "end"
}

func main() {
	var parameters struct{ URL string }
	if err := json.Unmarshal([]byte(os.Args[1]), &parameters); err != nil {
		log.Fatal(err)
	}
	store, err := client.Open(client.Options{
		StoreID: "crew", Storage: client.InMemory(), Server: client.Server{URLs: []string{parameters.URL}}, Reduce: reduceEvent,
	})
	if err != nil {
		log.Fatal(err)
	}
	if _, isReducerErr := errors.AsType[*client.ReducerError](store.WaitUntilSynced(context.Background())); !isReducerErr {
		log.Fatal("sync did not stop with a ReducerError")
	}
	_ = json.NewEncoder(os.Stdout).Encode(map[string]string{"kind": "result", "bounded": readStream(store, false), "live": readStream(store, true)})
}
