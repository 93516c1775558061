package client

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/device/snapshotsync"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	defaultWorkerConcurrency = 4
	// The delay before a failed store's next attempt doubles between these bounds.
	minWorkerBackoff, maxWorkerBackoff = time.Second, 5 * time.Minute
	// workerRecheckInterval is how long a worker assumes that the nodes still have a snapshot.
	workerRecheckInterval = 10 * time.Minute
)

// SnapshotWorkerOptions configures Cluster.RunSnapshotWorker. It needs Reduce or SelectReducer.
// All functions may run concurrently, for different stores.
type SnapshotWorkerOptions struct {
	// Prefix limits the stores. The token needs a rule that covers it and permits publishing.
	Prefix string

	// Reduce, ReducerVersion and SkipEvent must equal the Options of the devices.
	Reduce         Reducer
	ReducerVersion int
	SkipEvent      func(event *Event, err error) bool
	// SelectReducer replaces Reduce for stores with different reducers. The worker ignores
	// a store for which it returns nil, so it can also divide the stores among workers.
	SelectReducer func(storeID string) Reducer
	// InitialView returns the view before the first event, if the devices' Options.Start sets one.
	InitialView func(storeID string) map[string][]byte

	// MinEventCount is the least number of events between two snapshots of a store, and
	// before its first. The default is 10,000.
	MinEventCount int
	// Concurrency is the number of stores whose views are in memory at one time. The default is 4.
	Concurrency int

	// OnPublished, if not nil, follows each publication.
	OnPublished func(snapshot PublishedSnapshot)
	// OnError receives the failure of a store, which is retried with backoff. With an empty storeID, the
	// feed of stores has failed for several seconds and is retried. The default logs it.
	OnError func(storeID string, err error)
}

// PublishedSnapshot describes a snapshot. The sizes are compressed bytes.
type PublishedSnapshot struct {
	StoreID            string
	Cursor             Cursor
	Size, UploadedSize int64
}

type snapshotWorker struct {
	SnapshotWorkerOptions
	cluster *Cluster
	// slots holds one element for each running refresh.
	slots chan struct{}
	tasks sync.WaitGroup

	mutex sync.Mutex
	// stores holds only those with at least MinEventCount events.
	stores map[string]*workerStore
}

type workerStore struct {
	generation      eventlog.StoreGeneration
	headSeq, dueSeq uint64
	checkTime       time.Time
	hasTask         bool
}

// RunSnapshotWorker keeps the snapshots of all selected stores fresh, until ctx ends or the
// cluster refuses the feed of stores. It stores nothing, so it may be killed at any time, and
// several may run at once.
func (c *Cluster) RunSnapshotWorker(ctx context.Context, options SnapshotWorkerOptions) error {
	if (options.Reduce == nil) == (options.SelectReducer == nil) {
		return fmt.Errorf("exactly one of the options Reduce and SelectReducer must be set: %w", ErrInvalid)
	}
	if options.Reduce != nil {
		options.SelectReducer = func(string) Reducer { return options.Reduce }
	}
	if min(options.ReducerVersion, options.MinEventCount, options.Concurrency) < 0 {
		return fmt.Errorf("ReducerVersion is %d, MinEventCount %d and Concurrency %d, minimum 0: %w",
			options.ReducerVersion, options.MinEventCount, options.Concurrency, ErrInvalid)
	}
	options.ReducerVersion = cmp.Or(options.ReducerVersion, defaultReducerVersion)
	options.MinEventCount = cmp.Or(options.MinEventCount, snapshotsync.DefaultMinBacklog)
	if options.OnError == nil {
		options.OnError = func(storeID string, err error) { slog.Error("snapshot failed", "store_id", storeID, "error", err) }
	}
	w := &snapshotWorker{
		SnapshotWorkerOptions: options, cluster: c, stores: map[string]*workerStore{},
		slots: make(chan struct{}, cmp.Or(options.Concurrency, defaultWorkerConcurrency)),
	}
	ctx, cancel := context.WithCancel(ctx)
	defer w.tasks.Wait()
	defer cancel()
	reportFeedFailure := func(err error) { options.OnError("", fmt.Errorf("read the feed of stores: %w", err)) }
	for page, err := range c.readStorePages(ctx, apiwire.StoreChangesPath, StoreListOptions{Prefix: options.Prefix}, 0, reportFeedFailure) {
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		for _, head := range page.Stores {
			if options.SelectReducer(head.StoreID) != nil {
				w.recordHead(ctx, head)
			}
		}
	}
	return context.Cause(ctx)
}

func (w *snapshotWorker) recordHead(ctx context.Context, head StoreHead) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	store := w.stores[head.StoreID]
	if store != nil && (head.HeadSeq < store.headSeq || head.Generation != store.generation) {
		// The store was deleted or restored.
		delete(w.stores, head.StoreID)
		store = nil
	}
	if head.HeadSeq < uint64(w.MinEventCount) {
		return
	}
	if store == nil {
		store = &workerStore{generation: head.Generation}
		w.stores[head.StoreID] = store
	}
	store.headSeq = head.HeadSeq
	if !store.hasTask && (store.headSeq >= store.dueSeq || time.Since(store.checkTime) > workerRecheckInterval) {
		store.hasTask = true
		w.tasks.Go(func() { w.refreshWhileDue(ctx, head.StoreID, store) })
	}
}

// refreshWhileDue queues for a slot before each attempt, so neither a busy nor a failing store starves the others.
func (w *snapshotWorker) refreshWhileDue(ctx context.Context, storeID string, store *workerStore) {
	for backoff, isDue := minWorkerBackoff, true; isDue && ctx.Err() == nil; {
		w.slots <- struct{}{}
		dueSeq, err := w.refreshSnapshot(ctx, w.cluster.NewReader(storeID).endpoint)
		<-w.slots
		if err != nil && ctx.Err() == nil {
			w.OnError(storeID, exposeServerError(err))
			select {
			case <-time.After(backoff):
			case <-ctx.Done():
			}
			backoff = min(2*backoff, maxWorkerBackoff)
		} else {
			backoff = minWorkerBackoff
		}
		w.mutex.Lock()
		isDue = w.stores[storeID] == store && (err != nil || store.headSeq >= dueSeq)
		store.dueSeq, store.checkTime, store.hasTask = dueSeq, time.Now(), isDue
		w.mutex.Unlock()
	}
}
