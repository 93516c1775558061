// The device commits an event beside a live stream, and reports when the stream shows it.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/wistera/lineal/client"
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	var parameters struct {
		Path, After string
		URLs        []string
	}
	exitOnError(json.Unmarshal([]byte(os.Args[1]), &parameters))
	store, err := client.Open(client.Options{StoreID: "crew", Storage: client.SQLite(parameters.Path), Server: client.Server{URLs: parameters.URLs}})
	exitOnError(err)
	if len(parameters.URLs) > 0 {
		exitOnError(store.WaitUntilSynced(context.Background()))
	}
	eventType, commitTime := fmt.Sprint("note", os.Getpid()), time.Now().Add(300*time.Millisecond)
	time.AfterFunc(time.Until(commitTime), func() {
		_, err := store.Commit(client.Event{Type: eventType, Data: []byte("1")})
		exitOnError(err)
	})
	for message, err := range store.Stream(context.Background(), client.StreamOptions{After: parameters.After, IsLive: true, IncludePending: true}) {
		if exitOnError(err); message.Event.Type == eventType {
			fmt.Printf(`{"kind":"shown","cursor":%q,"delayMs":%d}`+"\n", message.Cursor, time.Since(commitTime).Milliseconds())
			break
		}
	}
	exitOnError(store.Close())
}
