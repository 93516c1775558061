// Command fillstores appends events to many stores of a cluster in steps, through the restore endpoint, for scripts/bench-takeover.sh.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

// Each store is a crew.
const deviceCount, jobCount, requestStoreCount, concurrentRequestCount = 7, 200, 250, 16

type store struct {
	id       string
	head     eventlog.Cursor
	counters [deviceCount]int
}

func (s *store) buildFragment(eventCount int) *backupwire.Fragment {
	var records []byte
	for range eventCount {
		device, job := rand.N(deviceCount), rand.N(jobCount)
		s.counters[device]++
		records = eventlog.AppendRecord(records, &eventlog.Event{
			ClientID: fmt.Sprint("device-", device), ID: fmt.Sprint("AbCdEfGh.", s.counters[device]), Type: "job_noted", ConflictKeys: eventlog.Scope{fmt.Sprint("job/", job)},
			Data: fmt.Appendf(nil, `{"job":%d,"reading":"%016x%016x","note":"the usual text of an event"}`, job, rand.Uint64(), rand.Uint64()),
		})
	}
	block, fragment := eventlog.NewBlock(s.head, records, eventCount), &backupwire.Fragment{StoreId: s.id}
	fragment.AppendBlock(block.Compress())
	s.head = block.End
	return fragment
}

func main() {
	url := flag.String("url", "http://127.0.0.1:7400", "URL of a node")
	storeCount := flag.Int("store-count", 1000, "number of stores")
	stepCount := flag.Int("step-count", 20, "number of steps, each of which should become an upload")
	eventCount := flag.Int("step-events", 5, "events of each store in each step")
	minStepDuration := flag.Duration("step-duration", 2*time.Second, "least duration of a step")
	flag.Parse()
	client, err := apiclient.New(apiclient.Config{URLs: []string{*url}})
	if err != nil {
		log.Fatal(err)
	}
	stores := make([]store, *storeCount)
	for index := range stores {
		stores[index].id = fmt.Sprint("crew-", index)
		stores[index].head = eventlog.StartCursor(stores[index].id)
	}
	for range *stepCount {
		stepEnd := time.After(*minStepDuration)
		requests, ctx := errgroup.WithContext(context.Background())
		requests.SetLimit(concurrentRequestCount)
		for chunk := range slices.Chunk(stores, requestStoreCount) {
			requests.Go(func() error {
				page := &backupwire.Page{}
				for index := range chunk {
					page.Fragments = append(page.Fragments, chunk[index].buildFragment(*eventCount))
				}
				return client.CallMessage(ctx, backupwire.RestorePath, backupwire.ContentType, page, &backupwire.RestoreResult{})
			})
		}
		if err := requests.Wait(); err != nil {
			log.Fatal(err)
		}
		<-stepEnd
	}
}
