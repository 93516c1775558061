package httpapi

import (
	"context"
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// maxResumeDelay is how long after a commit time has passed an import still assumes that an earlier attempt has lowered it.
const maxResumeDelay = time.Hour

// verifyStoredEvents checks that the store has the events of block up to end, a cursor of it, with their topics and times.
func (i *blockImport) verifyStoredEvents(ctx context.Context, block eventlog.Block, end eventlog.Cursor) error {
	if err := i.verifyCursor(ctx, end); err != nil {
		return err
	}
	i.comparer.ReadBlock = func(afterSeq uint64) (eventlog.Block, error) { return i.clusterLog.ReadAfter(ctx, i.LogID, afterSeq) }
	i.comparer.AcceptsTime = i.acceptsTime
	if err := i.comparer.Compare(block, block.Start.Seq, end.Seq); err != nil {
		return fmt.Errorf("compare store %q with the import: %w", i.StoreID, err)
	}
	return nil
}

// acceptsTime reports whether an import of timeMs may have stored loggedMs. The leader keeps
// times between that of the previous event and the present.
func (i *blockImport) acceptsTime(timeMs, loggedMs int64, mayBeRaised bool) bool {
	switch {
	case timeMs == 0 || i.isRestore: // Devices may have pushed the events of a backup again.
		return true
	case timeMs < loggedMs:
		return mayBeRaised
	}
	return timeMs > time.Now().Add(-maxResumeDelay).UnixMilli()
}
