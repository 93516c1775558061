package node

import (
	"net/http"
	"time"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// An erasure takes three intervals. It leaves one of them to the replicas that lack the deletion.
	erasureInterval = 5 * time.Second
	// The pause after the rewrite of the files is a multiple of its duration, so that frequent deletions share one.
	erasurePauseFactor, maxErasurePause = 20, 30 * time.Second
)

// StoreDeletion is the request and the result of a deletion. The ID is not in the
// path, because a wildcard of http.ServeMux does not match every store ID.
type StoreDeletion struct {
	StoreID string `json:"store_id"`
}

func (a adminAPI) serveStoreDeletion(request *http.Request) (any, error) {
	var deletion StoreDeletion
	if err := decodeAdminBody(request, &deletion); err != nil {
		return nil, err
	}
	if err := eventlog.ValidateName("store_id", deletion.StoreID); err != nil {
		return nil, err
	}
	if err := a.backend.DeleteStore(request.Context(), deletion.StoreID); err != nil {
		return nil, err
	}
	a.logger.Warn("an operator deleted a store", "store", deletion.StoreID)
	// A node that misses this serves no new request from its cache either, because
	// each one starts with a fresh head.
	mapConcurrently(a.placement.Load().Nodes(), func(member placement.Node) error {
		_, err := a.evictStore(request.Context(), member.ID, deletion.StoreID)
		return err
	})
	return deletion, nil
}

// eraseDeletedData removes the events of deleted stores from this node's files.
func (m *Maintenance) eraseDeletedData() {
	eraser := storage.NewEraser(m.disk.db)
	for rewriteTime := time.Now(); m.sleep(erasureInterval); {
		truncations, err := eraser.PlanErasures()
		m.loop.metrics.pendingErasureCount.Set(float64(eraser.PendingCount()))
		for _, truncation := range truncations {
			m.loop.inbox.add(func(time.Time) { m.loop.engine.Host.TruncateLog(truncation.Group, truncation.Index) })
		}
		if start := time.Now(); err == nil && start.After(rewriteTime) {
			err = eraser.RunErasures(m.ctx)
			rewriteTime = time.Now().Add(min(erasurePauseFactor*time.Since(start), maxErasurePause))
			m.loop.metrics.pendingErasureCount.Set(float64(eraser.PendingCount()))
		}
		if err != nil && m.ctx.Err() == nil {
			m.logger.Warn("cannot erase deleted data yet", "error", err)
		}
	}
}
