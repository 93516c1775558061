// A device that commits the events of each input line, and prints its outcomes, its stream and its confirmed view.
package main

import (
	"context"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"os"
	"strconv"

	"github.com/wistera/lineal/client"
)

type fields = map[string]any

type increment struct {
	Key             string `json:"key"`
	Mode            string `json:"mode"`
	Count           int    `json:"count"`
	ReplacementType string `json:"replacementType"`
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func printMessage(message fields) { requireValue(0, json.NewEncoder(os.Stdout).Encode(message)) }

// readIncrement also returns the current count of the event's key.
func readIncrement(view client.View, event *client.Event) (data increment, count int) {
	requireValue(0, json.Unmarshal(event.Data, &data))
	value, _ := view.Get(data.Key)
	count, _ = strconv.Atoi(string(value))
	return data, count
}

func reduceEvent(transaction client.Transaction, event *client.Event) error {
	if data, count := readIncrement(transaction, event); data.Key != "" {
		transaction.Set(data.Key, []byte(strconv.Itoa(count+1)))
	}
	return nil
}

func rebaseEvent(view client.View, event *client.Event) client.Decision {
	data, count := readIncrement(view, event)
	switch {
	case data.Mode == "keep" || data.Count == count:
		return client.Keep()
	case data.Mode == "drop":
		return client.Drop("stale")
	}
	data.Count = count
	return client.Replace(client.Event{Type: data.ReplacementType, Data: requireValue(json.Marshal(data)), ConflictKeys: event.ConflictKeys})
}

func main() {
	var parameters struct {
		URLs                         []string
		TokenURL, Path, Cursor       string
		ReducerVersion, RetainedSize int
	}
	requireValue(0, json.Unmarshal([]byte(os.Args[1]), &parameters))
	store := requireValue(client.Open(client.Options{
		StoreID: "crew", Storage: client.SQLite(parameters.Path), Reduce: reduceEvent, Rebase: rebaseEvent,
		ReducerVersion: parameters.ReducerVersion, RetainedSize: parameters.RetainedSize, MinSnapshotBacklog: 300,
		Server: client.Server{URLs: parameters.URLs, Token: func(context.Context) (string, error) {
			response, err := http.Get(parameters.TokenURL)
			if err != nil {
				return "", err
			}
			defer response.Body.Close()
			token, err := io.ReadAll(response.Body)
			return string(token), err
		}},
		OnOutcome: func(outcome client.Outcome) {
			printMessage(fields{"kind": "outcome", "outcome": outcome.Kind, "id": outcome.Event.ID})
		},
	}))
	go func() {
		for message, err := range store.Stream(context.Background(), client.StreamOptions{After: parameters.Cursor, IsLive: true, IncludePending: true}) {
			printMessage(fields{"kind": "stream", "type": requireValue(message.Kind, err), "cursor": message.Cursor, "id": message.Event.ID, "ids": message.EventIDs})
		}
	}()
	printMessage(fields{"kind": "reply"})
	for input := json.NewDecoder(os.Stdin); ; {
		var command struct {
			Events []struct {
				client.Event
				Data json.RawMessage
			}
			IsAtomic bool
		}
		requireValue(0, input.Decode(&command))
		var events []client.Event
		store.Query(func(view client.View) {
			for _, decoded := range command.Events {
				event := decoded.Event
				event.Data = decoded.Data
				data, count := readIncrement(view, &event)
				data.Count = count
				event.Data = requireValue(json.Marshal(data))
				events = append(events, event)
			}
		})
		commitEvents, ids, values := store.CommitAll, []string{}, fields{}
		if command.IsAtomic {
			commitEvents = store.CommitAtomic
		}
		for _, receipt := range requireValue(commitEvents(events)) {
			ids = append(ids, receipt.ID)
		}
		store.QueryConfirmed(func(view client.View, cursor client.Cursor) {
			for key, value := range view.Scan("") {
				values[key] = json.RawMessage(value)
			}
			printMessage(fields{"kind": "reply", "ids": ids, "seq": cursor.Seq, "view": values})
		})
	}
}
