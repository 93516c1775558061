package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/client"
)

const (
	largeBatchCount          = 2
	connectionsPerLargeBatch = 24
	largeBatchEventCount     = 3
	fastBatchEventCount      = 500
	stalledStreamCount       = 100
	stormDeviceCount         = 16
)

// overloadFlags lower the nodes' limits to what one machine can exceed. The other writers stay below them.
var overloadFlags = []string{"--memory-budget", "256MiB", "--client-event-rate", "2000"}

// overload is the load between the script steps "overload" and "relieve".
type overload struct {
	// After stop, the writers complete their last batches, until abort.
	stop, abort  context.CancelFunc
	clients      sync.WaitGroup
	refusalCount atomic.Int64
}

// startOverload exceeds the memory for pushes and one client's rate on the nodes of urls, and stalls streams there.
// Its clients are checked like all others.
func (r *run) startOverload(ctx context.Context, urls []string) {
	finalContext, abort := context.WithCancel(ctx)
	loadContext, stop := context.WithCancel(ctx)
	o := &overload{stop: stop, abort: abort}
	r.overload = o
	addWriter := func(name string) *httpWriter {
		writer := r.newWriter(r.overloadHistory, fmt.Sprintf("%s-%d", name, r.scriptCount))
		writer.urls, writer.onRefusal = urls, func() { o.refusalCount.Add(1) }
		return writer
	}
	// Many connections repeat few batches, which exhausts memory but keeps the log small.
	for batchIndex := range largeBatchCount {
		var batch []client.Event
		var finalPushMutex sync.Mutex
		for range connectionsPerLargeBatch {
			writer := addWriter(fmt.Sprint("large-writer-", batchIndex))
			if batch == nil {
				batch = writer.generateIndependentBatch(largeBatchEventCount, maxPayloadSize)
			}
			events := batch
			o.clients.Go(func() {
				for writer.isActive(loadContext) {
					writer.push(loadContext, events, "")
					sleep(loadContext, drawDuration(writer.random, 200*time.Millisecond))
				}
				// Concurrent retries would continue the overload.
				finalPushMutex.Lock()
				defer finalPushMutex.Unlock()
				writer.pushUntilAccepted(finalContext, events)
			})
		}
	}
	fastWriter := addWriter("fast-writer")
	// buildURL uses the writer's random source, so it precedes the writer's goroutine.
	for range stalledStreamCount {
		streamURL := fastWriter.buildURL("stream?after_seq=0")
		o.clients.Go(func() { stallStream(loadContext, streamURL) })
	}
	o.clients.Go(func() {
		for fastWriter.isActive(loadContext) {
			fastWriter.pushUntilAccepted(finalContext, fastWriter.generateIndependentBatch(fastBatchEventCount, 0))
		}
	})
}

// stopOverload first waits until a node has refused a push, because the script would otherwise test nothing.
func (r *run) stopOverload(ctx context.Context) error {
	err := waitUntil(ctx, func() error {
		if r.overload.refusalCount.Load() == 0 {
			return errors.New("no node has refused a push for overload or rate")
		}
		return nil
	})
	r.overload.stop()
	defer time.AfterFunc(recoveryTimeout, r.overload.abort).Stop()
	r.overload.clients.Wait()
	return err
}

func (w *httpWriter) generateIndependentBatch(eventCount, payloadSize int) []client.Event {
	events := make([]client.Event, eventCount)
	for index := range events {
		w.eventCount++
		events[index] = client.Event{
			ClientID: w.Name, ID: fmt.Sprint("e.", w.eventCount), Type: typePlain, ConflictKeys: []string{}, Data: generatePayload(w.random, "1", payloadSize),
		}
	}
	return events
}

func (w *httpWriter) pushUntilAccepted(ctx context.Context, events []client.Event) {
	for w.isActive(ctx) {
		result, _ := w.push(ctx, events, "")
		if result == resultAccepted {
			return
		} else if result != resultUnknown {
			w.addFailure("push of %s, which conflicts with nothing: %s", events[0].ID, result)
		}
	}
	w.addFailure("event %s has no outcome although the overload has ended", events[0].ID)
}

// stallStream never reads the response's body.
func stallStream(ctx context.Context, streamURL string) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, streamURL, nil) // the URL is valid
	if response, err := httpClient.Do(request); err == nil {
		defer response.Body.Close()
		<-ctx.Done()
	}
}

// startStorm connects empty devices at once. Each must reach the head with the log's view.
func (r *run) startStorm(ctx context.Context) {
	for index := range stormDeviceCount {
		h := r.bulkHistory
		if index%2 == 0 {
			h = r.histories[0]
		}
		device := r.newActor(h, &observer{Name: fmt.Sprintf("storm-%d-%d", r.scriptCount, index)})
		r.writers.Go(func() error {
			store, err := client.Open(client.Options{StoreID: h.StoreID, Storage: client.InMemory(), Server: buildServer(device.urls), Reduce: reduceEvent, MinSnapshotBacklog: -1})
			if err != nil {
				return err
			}
			device.addRecord(record{Kind: kindView})
			if err := device.recordSync(ctx, store); err != nil {
				device.addFailure("catch-up: %v: status=%+v", err, store.Status())
			}
			store.QueryConfirmed(func(view client.View, at client.Cursor) {
				device.addRecord(record{Kind: kindView, Seq: at.Seq, Text: readDigests(view)[wholeStore]})
			})
			return store.Close()
		})
	}
}
