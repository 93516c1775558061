package maintenance

import (
	"time"

	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// An erasure takes three intervals. It leaves one of them to the replicas that lack the deletion.
	erasureInterval = 5 * time.Second
	// The pause after the rewrite of the files is a multiple of its duration, so that frequent deletions share one.
	erasurePauseFactor, maxErasurePause = 20, 30 * time.Second
)

// eraseDeletedData removes the events of deleted stores from this node's files.
func (r *Runner) eraseDeletedData() {
	eraser := storage.NewEraser(r.disk.DB)
	for rewriteTime := time.Now(); r.env.Sleep(erasureInterval); {
		truncations, err := eraser.PlanErasures()
		r.callbacks.SetPendingErasureCount(float64(eraser.PendingCount()))
		for _, truncation := range truncations {
			r.loop.Enqueue(func(_ time.Time, core *engine.Engine) { core.Host.TruncateLog(truncation.Group, truncation.Index) })
		}
		if start := time.Now(); err == nil && start.After(rewriteTime) {
			err = eraser.RunErasures(r.env.Context)
			rewriteTime = time.Now().Add(min(erasurePauseFactor*time.Since(start), maxErasurePause))
			r.callbacks.SetPendingErasureCount(float64(eraser.PendingCount()))
		}
		if err != nil && r.env.Context.Err() == nil {
			r.env.Logger.Warn("cannot erase deleted data yet", "error", err)
		}
	}
}
