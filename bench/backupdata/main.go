// Backupdata fills a cluster with many stores of a workload's events, for
// scripts/bench-backup.sh. It uses the restore endpoint, which takes many stores at once.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/backup/backupwire"
	"github.com/wistera/lineal/internal/eventlog"
	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/httpapi/apiclient"
	"github.com/wistera/lineal/internal/httpapi/apiwire"
)

const (
	pageSize        = 2 << 20
	taskStoreCount  = 500
	deviceCount     = 5
	workloadPath    = "workloads/catch_up.json"
	storeNameFormat = "store-%d"
)

var (
	url        = flag.String("url", "http://127.0.0.1:7400", "URL of a node")
	storeCount = flag.Int("stores", 1, "number of stores")
	eventCount = flag.Int("events", 1000, "events in each store")
)

func main() {
	flag.Parse()
	if err := fillCluster(); err != nil {
		log.Fatal(err)
	}
}

func fillCluster() error {
	client, err := apiclient.New(apiclient.Config{URLs: []string{*url}})
	if err != nil {
		return err
	}
	description, err := workload.Load(workloadPath)
	if err != nil {
		return err
	}
	source := workload.NewGenerator(description).NewStore(0, 0)
	tasks, ctx := errgroup.WithContext(context.Background())
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for firstIndex := 0; firstIndex < *storeCount; firstIndex += taskStoreCount {
		tasks.Go(func() error {
			return fillStores(ctx, client, source, firstIndex, min(firstIndex+taskStoreCount, *storeCount))
		})
	}
	return tasks.Wait()
}

func fillStores(ctx context.Context, client *apiclient.Client, source *workload.Store, firstIndex, endIndex int) error {
	page, size := &backupwire.Page{}, 0
	sendPage := func() error {
		defer func() { page, size = &backupwire.Page{}, 0 }()
		return client.CallMessage(ctx, backupwire.RestorePath, backupwire.ContentType, page, &backupwire.RestoreResult{})
	}
	var records, payload []byte
	for storeIndex := firstIndex; storeIndex < endIndex; storeIndex++ {
		storeID := fmt.Sprintf(storeNameFormat, storeIndex)
		for cursor := eventlog.StartCursor(storeID); int(cursor.Seq) < *eventCount; {
			fragment := &backupwire.Fragment{StoreId: storeID}
			for int(cursor.Seq) < *eventCount && len(fragment.Blocks) < pageSize {
				index := int(cursor.Seq)
				for records = records[:0]; index < *eventCount && len(records) < eventlog.TargetBlockSize; index++ {
					event := source.GetPreloadEvent(storeIndex**eventCount + index)
					payload = event.AppendPayload(payload[:0], nil)
					records = eventlog.AppendRecord(records, &eventlog.Event{
						ClientID: fmt.Sprint("device-", index%deviceCount), ID: fmt.Sprint("session.", index/deviceCount), Type: event.Type.Name, Data: payload,
					})
				}
				block := eventlog.NewBlock(cursor, records, index-int(cursor.Seq))
				fragment.Blocks, cursor = apiwire.AppendBlock(fragment.Blocks, block.Compress()), block.End
			}
			fragment.EndSeq, fragment.EndHash = cursor.Seq, cursor.Hash
			page.Fragments = append(page.Fragments, fragment)
			if size += len(fragment.Blocks); size >= pageSize {
				if err := sendPage(); err != nil {
					return err
				}
			}
		}
	}
	return sendPage()
}
