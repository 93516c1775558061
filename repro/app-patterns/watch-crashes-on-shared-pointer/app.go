// Command app watches a view while it commits, and prints how many results repeat their predecessor.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/wistera/lineal/client"
)

// board is a view model. Its store would serve the methods that commit.
type board struct {
	store     *client.Store
	pageCount int
}

func reduceEvent(transaction client.Transaction, event *client.Event) error {
	transaction.Set("count", event.Data)
	transaction.Set("job/"+string(event.Data), event.Data)
	return nil
}

func main() {
	var parameters struct {
		URL       string
		IsControl bool
	}
	if err := json.Unmarshal([]byte(os.Args[1]), &parameters); err != nil {
		log.Fatal(err)
	}
	store, err := client.Open(client.Options{StoreID: "crew", Storage: client.InMemory(), Server: client.Server{URLs: []string{parameters.URL}}, Reduce: reduceEvent})
	if err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	go func() {
		for count := 1; ctx.Err() == nil; count++ {
			if _, err := store.Commit(client.Event{Type: "job_created", Data: []byte(strconv.Itoa(count))}); err != nil {
				log.Fatal(err)
			}
			time.Sleep(time.Millisecond)
		}
	}()
	queryBoard := func(view client.View) board {
		value, _ := view.Get("count")
		count, _ := strconv.Atoi(string(value)) // 0 before the first event
		if parameters.IsControl {
			return board{nil, count / 10}
		}
		return board{store, count / 10}
	}
	previous, resultCount, repeatCount := board{pageCount: -1}, 0, 0
	for result := range client.Watch(ctx, store, queryBoard) {
		if result == previous {
			repeatCount++
		}
		previous, resultCount = result, resultCount+1
	}
	fmt.Printf("{\"resultCount\":%d,\"repeatCount\":%d}\n", resultCount, repeatCount)
}
