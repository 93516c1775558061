// Syncs one commit and reads one page, each for at most 5 s.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"time"

	"github.com/wistera/lineal/client"
)

const operationTimeout = 5 * time.Second

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	var parameters struct{ URL string }
	checkError(json.Unmarshal([]byte(os.Args[1]), &parameters))
	server := client.Server{URLs: []string{parameters.URL}, Token: func(context.Context) (string, error) { return "test-token", nil }}
	store, err := client.Open(client.Options{StoreID: "crew", Storage: client.InMemory(), Server: server})
	checkError(err)
	_, err = store.Commit(client.Event{Type: "note", Data: []byte("1")})
	checkError(err)
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	hasSynced := store.WaitUntilSynced(ctx) == nil
	reader, err := client.NewReader("crew", server)
	checkError(err)
	ctx, cancel = context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	_, err = reader.ReadPage(ctx, client.PageOptions{})
	checkError(json.NewEncoder(os.Stdout).Encode(map[string]any{"kind": "result", "hasSynced": hasSynced, "hasPage": err == nil}))
}
