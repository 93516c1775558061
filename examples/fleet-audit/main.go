// Fleet-audit prints the claims of all stores with a prefix. It follows the feed of changed
// stores, so it needs no connection for each.
//
//	go run ./examples/fleet-audit -url http://127.0.0.1:7400 -store crew-
package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/examples/internal/command"
	"github.com/wistera/lineal/examples/jobs"
)

func main() {
	command.Run("", func(ctx context.Context, server client.Server, prefix string) error {
		return run(ctx, server, prefix, os.Stdout)
	})
}

const concurrency = 12

// position is how far a store has been read.
type position struct {
	headSeq uint64
	// mutex guards cursor, in case a page has a store twice.
	mutex  sync.Mutex
	cursor string
}

// To survive a restart, store positions and each page's Cursor atomically with the output.
func run(ctx context.Context, server client.Server, prefix string, output io.Writer) error {
	cluster, err := client.NewCluster(server)
	if err != nil {
		return err
	}
	defer cluster.Close()
	positions, logger := map[string]*position{}, log.New(output, "", 0)
	for page, err := range cluster.WatchStores(ctx, client.StoreListOptions{Prefix: prefix}) {
		if err != nil {
			return err
		}
		reads, ctx := errgroup.WithContext(ctx)
		reads.SetLimit(concurrency)
		for _, store := range page.Stores {
			current := cmp.Or(positions[store.StoreID], new(position))
			// After a leader change, the feed repeats stores that have not changed.
			if positions[store.StoreID] = current; store.HeadSeq != current.headSeq {
				current.headSeq = store.HeadSeq
				reads.Go(func() error {
					current.mutex.Lock()
					defer current.mutex.Unlock()
					return printClaims(ctx, cluster, store.StoreID, &current.cursor, logger)
				})
			}
		}
		if err := reads.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// printClaims advances cursor to the head of the store.
func printClaims(ctx context.Context, cluster *client.Cluster, storeID string, cursor *string, logger *log.Logger) error {
	options := client.StreamOptions{After: *cursor, Filter: client.Filter{Types: []string{jobs.Claimed}}}
	for message, err := range cluster.NewReader(storeID).Stream(ctx, options) {
		if refusal, ok := errors.AsType[*client.ServerError](err); ok && refusal.Code == "store_deleted" {
			break
		} else if err != nil {
			return err
		}
		if *cursor = message.Cursor; message.Kind == client.MessageConfirmed {
			logger.Printf("%q %d: %#q", storeID, message.Event.Seq, message.Event.Data)
		}
	}
	return nil
}
