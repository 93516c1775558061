package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"slices"

	"github.com/wistera/lineal/client"
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	var parameters struct {
		Step, URL, Path, ClientID, Cursor string
		DropCount                         int
	}
	checkError(json.Unmarshal([]byte(os.Args[1]), &parameters))
	isOffline := parameters.Step == "commit" || parameters.Step == "read"
	store, err := client.Open(client.Options{
		StoreID: "crew", ClientID: parameters.ClientID, Storage: client.SQLite(parameters.Path),
		Server: client.Server{URLs: []string{parameters.URL}}, StartOffline: isOffline,
		Rebase: func(_ client.View, event *client.Event) client.Decision {
			if event.Type == "claim" {
				return client.Drop("already claimed")
			}
			return client.Keep()
		},
	})
	checkError(err)
	switch parameters.Step {
	case "drop":
		_, err = store.CommitAll(slices.Repeat([]client.Event{{Type: "claim", Data: []byte("1")}}, parameters.DropCount))
	case "commit":
		_, err = store.Commit(client.Event{Type: "note", Data: []byte("1")})
	}
	if checkError(err); !isOffline {
		checkError(store.WaitUntilSynced(context.Background()))
	}
	page, err := store.ReadPage(context.Background(), client.PageOptions{After: parameters.Cursor, IncludePending: true})
	checkError(err)
	checkError(store.Close())
	kinds := []client.MessageKind{}
	for _, message := range page.Messages {
		kinds = append(kinds, message.Kind)
	}
	checkError(json.NewEncoder(os.Stdout).Encode(map[string]any{"kind": "result", "cursor": page.Cursor, "kinds": kinds}))
}
