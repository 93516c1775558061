// Command device leaves a confirmed event and a tombstone in a store, and prints the dropped event.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/wistera/lineal/client"
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func claimOffline(clientID string) (*client.Store, *client.Receipt) {
	store, err := client.Open(client.Options{
		StoreID: os.Args[1], ClientID: clientID, Storage: client.InMemory(), Server: client.Server{URLs: []string{os.Getenv("LINEAL_URL")}},
		Reduce: func(transaction client.Transaction, event *client.Event) error {
			transaction.Set("job", event.Data)
			return nil
		},
		Rebase: func(view client.View, _ *client.Event) client.Decision {
			if _, isClaimed := view.Get("job"); isClaimed {
				return client.Drop("already claimed")
			}
			return client.Keep()
		},
	})
	exitOnError(err)
	store.GoOffline()
	receipt, err := store.Commit(client.Event{Type: "claimed", Data: []byte("1")})
	exitOnError(err)
	return store, receipt
}

func waitForOutcome(store *client.Store, receipt *client.Receipt) {
	store.GoOnline()
	_, err := receipt.Wait(context.Background())
	exitOnError(err)
	exitOnError(store.Close())
}

func main() {
	tablet, confirmed := claimOffline("tablet")
	phone, dropped := claimOffline("phone")
	waitForOutcome(tablet, confirmed)
	waitForOutcome(phone, dropped)
	fmt.Printf(`{"client_id":"phone","id":%q,"type":"claimed","data":1}`+"\n", dropped.ID)
}
