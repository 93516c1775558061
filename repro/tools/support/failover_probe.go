// Usage: failover_probe URLS STORE TOKEN DIRECTORY. Runs each HTTP user of the Go SDK several
// times, because each instance orders URLS randomly. Prints the failure counts as a JSON line.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/wistera/lineal/client"
)

const (
	instanceCount = 20
	probeTimeout  = 20 * time.Second
)

func reduceEvent(transaction client.Transaction, event *client.Event) error {
	transaction.Set("last", event.Data)
	return nil
}

func syncDevice(ctx context.Context, server client.Server, path string, reducerVersion int) error {
	store, err := client.Open(client.Options{
		StoreID: os.Args[2], Storage: client.SQLite(path), Server: server, Reduce: reduceEvent, ReducerVersion: reducerVersion, RetainedSize: 1,
	})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()
	if err := store.WaitUntilSynced(ctx); err != nil {
		return fmt.Errorf("state %v: %v", store.Status().State, store.Status().LastError)
	}
	return nil
}

func readPage(ctx context.Context, server client.Server) error {
	reader, err := client.NewReader(os.Args[2], server)
	if err != nil {
		log.Fatal(err)
	}
	defer reader.Close()
	for range 5 {
		if _, err = reader.ReadPage(ctx, client.PageOptions{}); err == nil {
			break
		}
	}
	return err
}

func watchStores(ctx context.Context, server client.Server) error {
	cluster, err := client.NewCluster(server)
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()
	for _, err := range cluster.WatchStores(ctx, client.StoreListOptions{}) {
		return err
	}
	return ctx.Err()
}

func main() {
	server := client.Server{URLs: strings.Split(os.Args[1], ","), Token: func(context.Context) (string, error) { return os.Args[3], nil }}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	failureCounts := map[string]int{}
	runProbe := func(name string, probe func(context.Context) error) {
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		err := probe(ctx)
		mutex.Lock()
		defer mutex.Unlock()
		if failureCounts[name] += 0; err != nil {
			if failureCounts[name]++; failureCounts[name] == 1 {
				fmt.Printf("%s: %v\n", name, err)
			}
		}
	}
	for index := range instanceCount {
		path := filepath.Join(os.Args[4], fmt.Sprint("device", index, ".db"))
		probes.Go(func() {
			runProbe("first sync", func(ctx context.Context) error { return syncDevice(ctx, server, path, 1) })
			runProbe("rebuild", func(ctx context.Context) error { return syncDevice(ctx, server, path, 2) })
		})
		probes.Go(func() { runProbe("page", func(ctx context.Context) error { return readPage(ctx, server) }) })
		probes.Go(func() { runProbe("feed", func(ctx context.Context) error { return watchStores(ctx, server) }) })
	}
	probes.Wait()
	_ = json.NewEncoder(os.Stdout).Encode(failureCounts)
}
