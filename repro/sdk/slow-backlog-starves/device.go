// The device commits a backlog with keys, and has a slow reducer.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/wistera/lineal/client"
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	var parameters struct{ URL, StoreID string }
	checkError(json.Unmarshal([]byte(os.Args[1]), &parameters))
	store, err := client.Open(client.Options{
		StoreID: parameters.StoreID, Storage: client.InMemory(), Server: client.Server{URLs: []string{parameters.URL}},
		Reduce: func(transaction client.Transaction, event *client.Event) error {
			if event.Type == "edit" {
				time.Sleep(20 * time.Millisecond)
				transaction.Set(event.ID, []byte("1"))
			}
			return nil
		},
	})
	checkError(err)
	for !store.Status().HasSynced {
		time.Sleep(5 * time.Millisecond)
	}
	store.GoOffline()
	var events []client.Event
	for index := range 100 {
		events = append(events, client.Event{Type: "edit", Data: []byte("1"), ConflictKeys: []string{fmt.Sprint("job-", index)}})
	}
	_, err = store.CommitAll(events)
	checkError(err)
	fmt.Println(`{"kind":"ready"}`)
	store.GoOnline()
	time.Sleep(time.Hour)
}
