// Export measures a consumer of the fleet-wide export on a running cluster: its CPU time and its lag. The
// writer is a second process, which pushes to random stores. The reader checks every event.
//
//	go run ./bench/export -url $URLS -write-rate 25000 &
//	go run ./bench/export -url $URLS
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	storePrefix  = "export-"
	writerCount  = 1024
	maxPushCount = 4
)

func main() {
	urls := flag.String("url", "http://127.0.0.1:7400", "comma-separated URLs of the nodes")
	writeRate := flag.Float64("write-rate", 0, "push this many events per second instead of reading")
	storeCount := flag.Int("stores", 200_000, "number of stores to push to")
	warmup, duration := flag.Duration("warmup", 20*time.Second, "unmeasured time"), flag.Duration("duration", 30*time.Second, "measured time")
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), *warmup+*duration)
	defer cancel()
	var err error
	if *writeRate > 0 {
		err = writeEvents(ctx, strings.Split(*urls, ","), *storeCount, *writeRate)
	} else {
		err = readEvents(ctx, strings.Split(*urls, ","), time.Now().Add(*warmup))
	}
	if err != nil {
		log.Panic(err)
	}
}

func buildPayload(storeID, eventID string) []byte {
	return fmt.Appendf(nil, `{"store":%q,"event":%q,"note":"%0240d"}`, storeID, eventID, 0)
}

// writeEvents visits every store once, and then random ones.
func writeEvents(ctx context.Context, urls []string, storeCount int, eventsPerSecond float64) error {
	limiter, runID := rate.NewLimiter(rate.Limit(eventsPerSecond), int(eventsPerSecond/10)+maxPushCount), rand.Uint32()
	var pushCount atomic.Int64
	var writers errgroup.Group
	for writerIndex := range writerCount {
		api, err := apiclient.New(apiclient.Config{URLs: urls[writerIndex%len(urls):][:1]})
		if err != nil {
			return err
		}
		writers.Go(func() error {
			for {
				events := make([]eventlog.Event, 1+rand.IntN(maxPushCount))
				if limiter.WaitN(ctx, len(events)) != nil {
					return nil //nolint:nilerr // The run has ended.
				}
				pushIndex := int(pushCount.Add(1) - 1)
				storeIndex := pushIndex
				if storeIndex >= storeCount {
					storeIndex = rand.IntN(storeCount)
				}
				storeID := fmt.Sprint(storePrefix, storeIndex)
				for index := range events {
					eventID := fmt.Sprintf("%x.%d", runID, pushIndex*maxPushCount+index)
					events[index] = eventlog.Event{ID: eventID, Type: "noted", Data: buildPayload(storeID, eventID), ConflictKeys: []string{}}
				}
				if _, err := api.Push(ctx, storeID, apiwire.Push{ClientID: "writer", Events: events}); err != nil && ctx.Err() == nil {
					return err
				}
			}
		})
	}
	return writers.Wait()
}

func readEvents(ctx context.Context, urls []string, startTime time.Time) error {
	cluster, err := client.NewCluster(client.Server{URLs: urls})
	if err != nil {
		return err
	}
	defer cluster.Close()
	seqs := map[string]uint64{}
	var lags []time.Duration
	var startCPUTime time.Duration
	for batch, err := range cluster.Export(ctx, client.ExportOptions{StoreListOptions: client.StoreListOptions{Prefix: storePrefix}}) {
		if err != nil && ctx.Err() == nil {
			return err
		}
		now := time.Now()
		if now.Before(startTime) || startCPUTime == 0 {
			startCPUTime = readCPUTime()
		}
		for _, store := range batch.Stores {
			for _, event := range store.Events {
				if seqs[store.StoreID]++; event.Seq != seqs[store.StoreID] || !slices.Equal(event.Data, buildPayload(store.StoreID, event.ID)) {
					return fmt.Errorf("event %d of store %q has seq %d and data %s", seqs[store.StoreID], store.StoreID, event.Seq, event.Data)
				}
				if now.After(startTime) {
					lags = append(lags, now.Sub(event.CommittedAt))
				}
			}
		}
	}
	if len(lags) == 0 {
		return errors.New("no event arrived after the warm-up")
	}
	slices.Sort(lags)
	eventCount := float64(len(lags))
	fmt.Printf("%d stores, %.0f events/s, %.0f events per CPU second, lag p50 %v, p99 %v, max %v\n", len(seqs), eventCount/time.Since(startTime).Seconds(),
		eventCount/(readCPUTime()-startCPUTime).Seconds(), lags[len(lags)/2].Round(time.Millisecond),
		lags[len(lags)*99/100].Round(time.Millisecond), lags[len(lags)-1].Round(time.Millisecond))
	return nil
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
