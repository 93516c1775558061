package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"

	"github.com/wistera/lineal/client"
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	var parameters struct{ Step, URL, Path string }
	checkError(json.Unmarshal([]byte(os.Args[1]), &parameters))
	store, err := client.Open(client.Options{
		StoreID: "crew", Storage: client.SQLite(parameters.Path),
		Server: client.Server{URLs: []string{parameters.URL}}, StartOffline: parameters.Step == "read",
		Reduce: func(transaction client.Transaction, event *client.Event) error {
			transaction.Set("last_id", fmt.Appendf(nil, "%q", event.ID))
			return nil
		},
	})
	checkError(err)
	var result string
	if parameters.Step == "sync" {
		checkError(store.WaitUntilSynced(context.Background()))
	} else if page, err := store.ReadPage(context.Background(), client.PageOptions{Before: client.Head, Limit: 10}); err != nil {
		result = err.Error()
	} else {
		result = fmt.Sprintf("%d events", len(page.Messages))
	}
	checkError(store.Close())
	checkError(json.NewEncoder(os.Stdout).Encode(map[string]any{"kind": "result", "result": result}))
}
