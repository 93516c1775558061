// Commits one event. The reducer keeps a timeline of the last 100 sequence numbers.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strconv"

	"github.com/wistera/lineal/client"
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func reduceEvent(transaction client.Transaction, event *client.Event) error {
	if event.Seq == 0 {
		return nil
	}
	value, _ := transaction.Get("first_seq")
	firstSeq, _ := strconv.ParseUint(string(value), 10, 64)
	for ; firstSeq+100 <= event.Seq; firstSeq++ {
		transaction.Delete(fmt.Sprint("timeline/", firstSeq))
	}
	transaction.Set("first_seq", fmt.Append(nil, firstSeq))
	transaction.Set(fmt.Sprint("timeline/", event.Seq), []byte(strconv.Quote(event.ID)))
	return nil
}

func main() {
	var parameters struct {
		URL, StoreID string
		ConflictKeys []string
	}
	checkError(json.Unmarshal([]byte(os.Args[1]), &parameters))
	store, err := client.Open(client.Options{
		StoreID: parameters.StoreID, Storage: client.InMemory(), Server: client.Server{URLs: []string{parameters.URL}}, Reduce: reduceEvent,
	})
	checkError(err)
	fmt.Println(`{"kind":"open"}`)
	receipt, err := store.Commit(client.Event{Type: "edit", Data: []byte("1"), ConflictKeys: parameters.ConflictKeys})
	checkError(err)
	outcome, err := receipt.Wait(context.Background())
	checkError(err)
	fmt.Printf(`{"kind":"result","outcome":%q}`+"\n", outcome.Kind)
	checkError(store.Close())
}
