// Command worker publishes a snapshot of the store "pushed", whose view has the last ID of each 500 events.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/wistera/lineal/client"
)

func main() {
	cluster, err := client.NewCluster(client.Server{URLs: []string{os.Getenv("LINEAL_URL")}})
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(cluster.RunSnapshotWorker(context.Background(), client.SnapshotWorkerOptions{
		Reduce: func(transaction client.Transaction, event *client.Event) error {
			transaction.Set(fmt.Sprint(transaction.GetSeq()/500), []byte(event.ID))
			return nil
		},
		MinEventCount: 2000,
		OnPublished:   func(client.PublishedSnapshot) { os.Exit(0) },
	}))
}
