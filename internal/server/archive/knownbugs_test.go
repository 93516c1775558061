package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
)

func (w *world) setRequestDelay(delay time.Duration) {
	w.chooseFate = func(*replica, string) (requestFate, time.Duration, time.Duration) { return fateSuccess, delay, 0 }
}

func TestKnownBugNewTimelineOfALargeStoreKeepsTheLossBound(t *testing.T) {
	knownbug.ExpectFailure(t, "K618", "the archive lacks an old event")
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.objects.observeChange = nil
		w.setRequestDelay(400 * time.Millisecond)
		w.electLeader()
		for range 40 {
			w.commitEvents("crew", 400, 0)
		}
		time.Sleep(10 * time.Minute)
		w.log = append(w.log[:40], w.newEpochCommand())
		w.electLeader()
		w.commitEvents("crew", 1, 0)
		time.Sleep(30 * time.Second)
		require.Equal(t, w.readHead("crew").Cursor, getCursor(getCurrentHead(w.readArchivedHead("crew"))), "the archive lacks an old event")
	})
}

func TestKnownBugPushesCannotOutrunASlowArchive(t *testing.T) {
	knownbug.ExpectFailure(t, "K619", "the archive lacks an old event")
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.objects.observeChange = nil
		w.setRequestDelay(2 * time.Second)
		archiver, _ := w.startDeposableLeader()
		commitTimes, _ := w.offerLoad(archiver, time.Minute)
		archivedSeq := w.readArchivedHead("crew").GetSeq()
		for seq, commitTime := range commitTimes {
			require.True(t, seq <= archivedSeq || time.Since(commitTime) < 30*time.Second, "the archive lacks an old event")
		}
	})
}
