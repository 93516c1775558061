// Fleet-audit prints the claims of all stores with a prefix. It needs no connection for each.
//
//	go run ./examples/fleet-audit -url http://127.0.0.1:7400 -store crew-
package main

import (
	"context"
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

// To survive a restart, store the cursors atomically with the output, as examples/postgres-export does.
func run(ctx context.Context, server client.Server, prefix string, output io.Writer) error {
	cluster, err := client.NewCluster(server)
	if err != nil {
		return err
	}
	defer cluster.Close()
	for batch, err := range cluster.Export(ctx, client.ExportOptions{StoreListOptions: client.StoreListOptions{Prefix: prefix}}) {
		if err != nil {
			return err
		}
		for _, store := range batch.Stores {
			for _, event := range store.Events {
				if event.Type == jobs.Claimed {
					fmt.Fprintf(output, "%q %d: %#q\n", store.StoreID, event.Seq, event.Data)
				}
			}
		}
	}
	return nil
}
