package archive

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

func (w *world) setRequestDelay(delay time.Duration) {
	w.chooseFate = func(*replica, string) (requestFate, time.Duration, time.Duration) { return fateSuccess, delay, 0 }
}

func TestNewTimelineOfALargeStoreKeepsTheLossBound(t *testing.T) {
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

// acceptLoss continues after the first entryCount entries, with every store cut at its start.
func (w *world) acceptLoss(entryCount int) {
	w.idCount++
	epoch := storage.Epoch{CutMode: storage.CutAtStart, HistoryID: uint64(w.idCount)}
	copy(epoch.Key[:], fmt.Sprint("key", w.idCount))
	w.leader.Load().crash()
	w.log = append(slices.Clone(w.log[:entryCount]), storage.Command{Values: []storage.Value{storage.NewEpochValue(epoch)}})
	w.electLeader()
}

// archiveManyExtents archives a store whose comparison takes minutes.
func (w *world) archiveManyExtents() {
	w.objects.observeChange = nil
	w.setRequestDelay(400 * time.Millisecond)
	w.electLeader()
	for range 150 {
		w.commitEvents("crew", 15, 0)
	}
	time.Sleep(10 * time.Minute)
}

func TestNewEventsDoNotWaitForTheComparisonOfALargeStore(t *testing.T) {
	for _, lostCommitCount := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			w.archiveManyExtents()
			w.acceptLoss(len(w.log) - lostCommitCount)
			for range 3 {
				w.commitEvents("crew", 1, 0)
				time.Sleep(30 * time.Second)
				require.Equal(t, w.readHead("crew").Cursor, getCursor(getCurrentHead(w.readArchivedHead("crew"))))
			}
			time.Sleep(10 * time.Minute)
			w.requireComplete(false)
			assert.Equal(t, lostCommitCount, w.sharingCount)
			assert.Zero(t, w.readArchivedHead("crew").GetUncomparedSeq())
		})
	}
}

func TestLateComparisonFindsAnEarlyEventWithAnotherTime(t *testing.T) {
	for _, lostCommitCount := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			w.archiveManyExtents()
			first := w.log[1].Commits[0]
			expectedTimeMs := first.Commit.Block.Metadata.GetLastTimeMs() - 1
			first.Commit.Block.Metadata = eventlog.NewMetadata(15, expectedTimeMs)
			w.log[1].Commits = []storage.StoreCommit{first}
			w.acceptLoss(len(w.log) - lostCommitCount)
			w.commitEvents("crew", 1, 0)
			time.Sleep(time.Minute)
			// The comparison outlasts its leader.
			w.leader.Load().crash()
			w.electLeader()
			time.Sleep(10 * time.Minute)

			reader, head := w.openReader(), w.readArchivedHead("crew")
			require.Equal(t, w.readHead("crew").Cursor, getCursor(head))
			require.Nil(t, head.GetRestorePoint())
			blocks, err := reader.extents.readBlocks(t.Context(), reader.stored.selectExtents("crew", head.GetTimeline())[0])
			require.NoError(t, err)
			assert.Equal(t, expectedTimeMs, blocks[0].Metadata.GetLastTimeMs())
		})
	}
}

func TestForkBecomesCurrentWhenItIsWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.archiveLargeStore()
		w.truncateLog(6)
		w.electLeader()
		listCounts := w.observeRestores()
		w.commitEvents("crew", 1000, 1)
		time.Sleep(time.Minute)
		w.requireComplete(false)
		assert.Equal(t, 1, w.sharingCount)
		assert.Equal(t, []uint64{2010, 3000}, listCounts())
	})
}

func TestTakeoverReadsAChainOfForksThroughItsSummaries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.objects.observeChange = nil
		w.electLeader()
		// The third fork precedes the second, and repacks join the extents and summaries around each.
		for _, lostCommitCount := range []int{3, 3, 30, 0} {
			for range minRepackedRunCount + 4 {
				w.commitEvents("crew", 7, 1)
				time.Sleep(DefaultInterval)
			}
			w.leader.Load().crash()
			w.truncateLog(len(w.log) - lostCommitCount)
			w.electLeader()
		}
		time.Sleep(time.Minute)
		w.requireComplete(false)
		require.Equal(t, 3, w.sharingCount)
		require.NoError(t, w.openReader().VerifyCondensedRuns(t.Context()))
		expected := w.readHead("crew")
		w.leader.Load().crash()
		w.startFromSummaries()
		require.Equal(t, expected.Cursor, w.readHead("crew").Cursor)
		require.Equal(t, expected.TombstoneCount, w.readHead("crew").TombstoneCount)
		time.Sleep(time.Minute)
		w.requireComplete(false)
	})
}
