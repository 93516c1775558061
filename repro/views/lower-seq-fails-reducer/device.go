// The device of device.js, on the Go SDK.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"time"

	"github.com/wistera/lineal/client"
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func getNumber(view client.View, key string) int {
	value, _ := view.Get(key)
	number, _ := strconv.Atoi(string(value))
	return number
}

func encodeNumber(number int) []byte { return []byte(strconv.Itoa(number)) }

func main() {
	var parameters struct {
		URL, StoreID, Type string
		ConflictKeys       []string
		DurationMs         time.Duration
	}
	checkError(json.Unmarshal([]byte(os.Args[1]), &parameters))
	createEvent := func(number int) client.Event {
		return client.Event{Type: parameters.Type, ConflictKeys: parameters.ConflictKeys, Data: encodeNumber(number)}
	}
	store, err := client.Open(client.Options{
		StoreID: parameters.StoreID, Storage: client.InMemory(), Server: client.Server{URLs: []string{parameters.URL}},
		Reduce: func(transaction client.Transaction, event *client.Event) error {
			if minSeq, _ := strconv.ParseUint(string(event.Data), 10, 64); event.Type == "reminder" && event.Seq < minSeq {
				return errors.New("the reminder is too early")
			}
			if event.Type == "tool" {
				transaction.Set("tool", encodeNumber(getNumber(transaction, "tool")+1))
			}
			return nil
		},
		Rebase: func(view client.View, event *client.Event) client.Decision {
			if event.Type == "tool" && strconv.Itoa(getNumber(view, "tool")) != string(event.Data) {
				return client.Drop("the tool is taken")
			}
			return client.Keep()
		},
	})
	checkError(err)
	checkError(store.WaitUntilSynced(context.Background()))
	for deadline := time.Now().Add(parameters.DurationMs * time.Millisecond); time.Now().Before(deadline); time.Sleep(rand.N(60 * time.Millisecond)) {
		event := createEvent(int(store.Status().Cursor.Seq) + rand.N(12))
		if event.Type == "tool" {
			store.Query(func(view client.View) { event = createEvent(getNumber(view, "tool")) })
		}
		_, err := store.Commit(event)
		checkError(err)
	}
	fmt.Printf("{\"kind\":\"result\",\"state\":%q}\n", store.Status().State)
	checkError(store.Close())
}
