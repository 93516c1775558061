package main

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/client"
)

const maxShardCount, commitTimeLayout = 3, "2006-01-02T15:04:05.000Z"

// fleetExporter is the database of the workers of Cluster.Export. It has an observer in each store's history.
type fleetExporter struct {
	*actor
	// mutex guards the following fields and the observers.
	mutex        sync.Mutex
	observers    map[string]*observer
	storeCursors map[string]string
	seqs         map[string]uint64
	feedCursors  []string // by shard
}

func (r *run) newFleetExporter() *fleetExporter {
	const name = "fleet-export"
	e := &fleetExporter{
		actor:     r.newActor(r.histories[0], &observer{Name: name}),
		observers: map[string]*observer{}, storeCursors: map[string]string{}, seqs: map[string]uint64{},
	}
	for _, h := range r.histories {
		e.observers[h.StoreID] = h.addObserver(&observer{Name: name, IsComplete: true, ReadsJSON: true})
	}
	return e
}

// exportWithRestarts restarts the workers, sometimes with another number of them, until ctx ends. They then read up to the final heads.
func (e *fleetExporter) exportWithRestarts(ctx, finalContext context.Context, histories []*history) {
	cluster, err := client.NewCluster(buildServer(e.urls))
	if err != nil {
		e.addFailure("NewCluster: %v", err)
		return
	}
	defer cluster.Close()
	for e.isActive(ctx) {
		if e.feedCursors == nil || e.random.IntN(4) == 0 {
			e.feedCursors = make([]string, 1+e.random.IntN(maxShardCount))
		}
		e.runWorkers(ctx, cluster, drawDuration(e.random, 6*time.Second), func() bool { return false })
	}
	<-ctx.Done()
	isComplete := func() bool {
		return !slices.ContainsFunc(histories, func(h *history) bool { return e.seqs[h.StoreID] < uint64(len(h.Log)) })
	}
	if e.isActive(finalContext) && !isComplete() {
		e.runWorkers(finalContext, cluster, recoveryTimeout, isComplete)
	}
}

func (e *fleetExporter) runWorkers(ctx context.Context, cluster *client.Cluster, timeout time.Duration, isComplete func() bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var workers sync.WaitGroup
	storeCursors := maps.Clone(e.storeCursors)
	for index, feedCursor := range e.feedCursors {
		options := client.ExportOptions{StoreCursors: storeCursors}
		options.Prefix, options.After, options.Shard = "audit", feedCursor, client.Shard{Index: uint32(index), Count: uint32(len(e.feedCursors))}
		workers.Go(func() {
			for batch, err := range cluster.Export(ctx, options) {
				if ctx.Err() != nil {
					return // like a crash before the batch is stored
				}
				e.mutex.Lock()
				if err != nil {
					e.addFailure("Export of shard %v: %v", options.Shard, err)
				} else if e.storeBatch(index, batch); isComplete() {
					cancel()
				}
				e.mutex.Unlock()
			}
		})
	}
	workers.Wait()
}

func (e *fleetExporter) storeBatch(shardIndex int, batch client.ExportBatch) {
	e.feedCursors[shardIndex] = batch.Cursor
	for _, store := range batch.Stores {
		if e.storeCursors[store.StoreID] = store.Cursor; store.IsDeleted {
			delete(e.storeCursors, store.StoreID)
		}
		if e.observers[store.StoreID] == nil {
			continue
		}
		for _, event := range store.Events {
			delivery := record{Kind: kindDelivery, Event: summarizeEvent(&event.LogEvent)}
			if !event.CommittedAt.IsZero() {
				delivery.Text = event.CommittedAt.Format(commitTimeLayout)
			}
			e.observers[store.StoreID].addRecord(delivery)
			e.seqs[store.StoreID] = event.Seq
		}
	}
}

// readSinceTimes records where reads start that name a time of the last minute.
func (a *actor) readSinceTimes(ctx context.Context) {
	for ; a.isActive(ctx); sleep(ctx, 200*time.Millisecond) {
		since := time.Now().Add(-drawDuration(a.random, time.Minute>>a.random.IntN(8))).UTC().Format(time.RFC3339Nano)
		if result, isRead := a.readPage(ctx, "limit=1&since="+url.QueryEscape(since)); isRead {
			startSeq := result.HeadSeq
			if len(result.Events) > 0 {
				startSeq = result.Events[0].Seq - 1
			}
			a.addRecord(record{Kind: kindSince, Seq: startSeq, Text: since, Result: fmt.Sprint(len(result.Events))})
		}
	}
}
