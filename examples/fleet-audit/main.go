// Fleet-audit prints the claims of all stores with a prefix. It follows the feed of changed
// stores, so it needs no connection for each.
//
//	go run ./examples/fleet-audit -url http://127.0.0.1:7400 -store crew-
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/examples/internal/command"
	"github.com/wistera/lineal/examples/jobs"
)

func main() {
	command.Run("", func(ctx context.Context, server client.Server, prefix string) error {
		return run(ctx, server, prefix, os.Stdout)
	})
}

// To survive a restart, store cursors and each page's Cursor atomically with the output.
func run(ctx context.Context, server client.Server, prefix string, output io.Writer) error {
	cluster, err := client.NewCluster(server)
	if err != nil {
		return err
	}
	defer cluster.Close()
	cursors := map[string]string{}
	for page, err := range cluster.WatchStores(ctx, client.StoreListOptions{Prefix: prefix}) {
		if err != nil {
			return err
		}
		for _, store := range page.Stores {
			options := client.StreamOptions{After: cursors[store.StoreID], Filter: client.Filter{Types: []string{jobs.Claimed}}}
			for message, err := range cluster.NewReader(store.StoreID).Stream(ctx, options) {
				if refusal, ok := errors.AsType[*client.ServerError](err); ok && refusal.Code == "store_deleted" {
					break
				} else if err != nil {
					return err
				}
				if cursors[store.StoreID] = message.Cursor; message.Kind == client.MessageConfirmed {
					fmt.Fprintf(output, "%q %d: %#q\n", store.StoreID, message.Event.Seq, message.Event.Data)
				}
			}
		}
	}
	return nil
}
