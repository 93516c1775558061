package node

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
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

// DeletionResult answers a StoreDeletion.
type DeletionResult struct {
	StoreDeletion
	// ArchiveGraceSeconds is set if the cluster has an archive, and ArchiveError if that may lack the store's latest changes.
	ArchiveGraceSeconds float64 `json:"archive_grace_s,omitempty"`
	ArchiveError        string  `json:"archive_error,omitempty"`
}

func (a adminAPI) serveStoreDeletion(request *http.Request, deletion StoreDeletion) (any, error) {
	ctx, result := request.Context(), DeletionResult{StoreDeletion: deletion}
	if err := eventlog.ValidateName("store_id", deletion.StoreID); err != nil {
		return nil, err
	}
	if a.config.Archive.Bucket != nil {
		result.ArchiveGraceSeconds = cmp.Or(a.config.Archive.GracePeriod, archive.DefaultGracePeriod).Seconds()
		// From here on the store refuses pushes, so the deletion must end even if its caller leaves.
		ctx = context.WithoutCancel(ctx)
		err := a.backend.ChangePhase(ctx, deletion.StoreID, &peerwire.HistoryChange{Kind: peerwire.HistoryChange_KIND_BEGIN_DELETION})
		if err != nil && !errors.Is(err, backend.ErrStoreDeleted) {
			return nil, err
		}
		// A deletion may be needed to free a disk, so an outage of the archive does not prevent it.
		if err := a.archive.FlushStore(ctx, deletion.StoreID); err != nil {
			result.ArchiveError = err.Error()
		}
		// Meanwhile a copy of the request may have deleted the store, and a restore may have revived it.
		err = a.backend.ChangePhase(ctx, deletion.StoreID, &peerwire.HistoryChange{Kind: peerwire.HistoryChange_KIND_END_DELETION})
		if err != nil && !errors.Is(err, backend.ErrStoreDeleted) {
			return nil, err
		}
	} else if err := a.backend.DeleteStore(ctx, deletion.StoreID); err != nil {
		return nil, err
	}
	a.env.Logger.Warn("an operator deleted a store", "store", deletion.StoreID)
	// A node that misses this serves no new request from its cache either, because
	// each one starts with a fresh head.
	_ = a.evictFromAllNodes(ctx, deletion.StoreID)
	return result, nil
}

func (a adminAPI) evictFromAllNodes(ctx context.Context, storeID string) error {
	return errors.Join(nodeenv.MapConcurrently(a.env.Placement.Load().Nodes(), func(member placement.Node) error {
		_, err := a.evictStore(ctx, member.ID, storeID)
		return err
	})...)
}

// eraseDeletedData removes the events of deleted stores from this node's files.
func (m *Maintenance) eraseDeletedData() {
	eraser := storage.NewEraser(m.disk.DB)
	for rewriteTime := time.Now(); m.env.Sleep(erasureInterval); {
		truncations, err := eraser.PlanErasures()
		m.loop.metrics.pendingErasureCount.Set(float64(eraser.PendingCount()))
		for _, truncation := range truncations {
			m.loop.inbox.add(func(time.Time) { m.loop.engine.Host.TruncateLog(truncation.Group, truncation.Index) })
		}
		if start := time.Now(); err == nil && start.After(rewriteTime) {
			err = eraser.RunErasures(m.env.Context)
			rewriteTime = time.Now().Add(min(erasurePauseFactor*time.Since(start), maxErasurePause))
			m.loop.metrics.pendingErasureCount.Set(float64(eraser.PendingCount()))
		}
		if err != nil && m.env.Context.Err() == nil {
			m.env.Logger.Warn("cannot erase deleted data yet", "error", err)
		}
	}
}
