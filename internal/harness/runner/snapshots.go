package runner

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/snapshotsync"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/server/auth"
)

// minWorkerRate, in events per second, gives the timeout for the first snapshots.
const minWorkerRate = 20_000

// startSnapshotWorker returns once each store with a long preloaded log has a snapshot.
func (g *generator) startSnapshotWorker(ctx context.Context) error {
	e := g.endpoint
	cluster, err := client.NewCluster(client.Server{URLs: e.URLs, Token: e.newTokenSource(auth.AllPermissions()), TLSConfig: e.tlsConfig})
	if err != nil {
		return err
	}
	reducers, timeout := map[string]client.Reducer{}, retryTimeout
	for _, s := range g.stores {
		reducers[s.ID] = func(transaction client.Transaction, event *client.Event) error {
			numbered := event.ToLogEvent()
			numbered.Seq = transaction.GetSeq()
			return s.ReduceFullView(transaction, &numbered)
		}
		timeout += time.Duration(s.PreloadCount) * time.Second / minWorkerRate
	}
	var worker sync.WaitGroup
	workerCtx, cancel := context.WithCancel(ctx)
	g.stopWorker = func() { cancel(); worker.Wait(); cluster.Close() }
	worker.Go(func() {
		err := cluster.RunSnapshotWorker(workerCtx, client.SnapshotWorkerOptions{
			Prefix: g.config.StorePrefix, SelectReducer: func(storeID string) client.Reducer { return reducers[storeID] },
			OnPublished: func(snapshot client.PublishedSnapshot) {
				g.logger.Info("published a snapshot", "store_id", snapshot.StoreID, "seq", snapshot.Cursor.Seq, "size", snapshot.Size, "uploaded_size", snapshot.UploadedSize)
			},
			OnError: func(storeID string, err error) { g.logger.Warn("snapshot failed", "store_id", storeID, "error", err) },
		})
		if workerCtx.Err() == nil {
			g.abort(fmt.Errorf("snapshot worker: %w", err))
		}
	})
	deadline := time.Now().Add(timeout)
	for _, s := range g.stores {
		if s.PreloadCount >= snapshotsync.DefaultMinBacklog && !waitUntil(ctx, deadline, func() bool {
			latest, err := s.getAPI().FindSnapshot(ctx, s.ID, 1)
			return err == nil && latest.Snapshot != nil
		}) {
			return fmt.Errorf("store %q has no snapshot within %v", s.ID, timeout)
		}
	}
	return nil
}

func (d *device) recordSnapshot(at client.Cursor, view []keyvalue.Entry) {
	var digest history.Digest
	for _, entry := range view {
		digest += history.DigestEntry(entry.Key, entry.Value)
	}
	now := d.store.clock.Now()
	d.app.UseFullView()
	d.actor.RecordSnapshot(now, at.Seq, digest)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.deliveredSeq = at.Seq
	d.snapshotCount++
	d.updateCatchUps(now)
}
