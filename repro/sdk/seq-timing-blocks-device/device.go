// A device that commits one report, whose reducer loops up to its Seq.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math"
	"os"

	"github.com/wistera/lineal/client"
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	var parameters struct{ URL, Path string }
	checkError(json.Unmarshal([]byte(os.Args[1]), &parameters))
	store, err := client.Open(client.Options{
		StoreID: "crew", Storage: client.SQLite(parameters.Path), Server: client.Server{URLs: []string{parameters.URL}},
		Reduce: func(transaction client.Transaction, event *client.Event) error {
			if event.Type == "report" {
				value := 1.0
				for range event.Seq {
					value = math.Sin(value)
				}
				transaction.Set("value", fmt.Append(nil, value))
			}
			return nil
		},
	})
	checkError(err)
	checkError(store.WaitUntilSynced(context.Background()))
	fmt.Println(`{"kind":"synced"}`)
	receipt, err := store.Commit(client.Event{Type: "report", Data: []byte("1"), ConflictKeys: []string{"report"}})
	checkError(err)
	_, err = receipt.Wait(context.Background())
	checkError(err)
	fmt.Println(`{"kind":"result"}`)
	checkError(store.Close())
}
