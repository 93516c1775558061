package archive

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/storage"
)

func (w *world) readArchivedHead(storeID string) *backupwire.StoreHead {
	return w.openReader().stored.heads[storeID]
}

func TestClockJumpEndsNoGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.electLeader()
		w.commitEvents("crew", 3, 0)
		time.Sleep(time.Minute)
		w.deleteStore("crew")
		time.Sleep(time.Minute)
		leader := w.leader.Load()
		leader.crash()
		synctest.Wait()
		opened, err := leader.archiver.openWriter(t.Context(), 0, 1)
		require.NoError(t, err)
		for range 2 {
			_, err = opened.uploadChanges(t.Context(), time.Now().Add(100*testGracePeriod))
			require.NoError(t, err)
		}
		require.True(t, hasContent(w.readArchivedHead("crew")))

		// Each leader of an idle partition continues the period.
		for range 6 {
			w.electLeader()
			time.Sleep(time.Minute)
			w.leader.Load().crash()
		}
		require.False(t, hasContent(w.readArchivedHead("crew")))
	})
}

func TestFormerOwnerKeepsItsEvictedEventsWhileItRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.evictsHistory = true
		w.electLeader()
		w.commitEvents("crew", 100, 0)
		time.Sleep(time.Minute)
		former := w.leader.Load()
		holder := Holder{Config: former.archiver.config}
		require.NoError(t, holder.RenewHold(t.Context()))
		_, _, err := w.openReader().bucket.Get(t.Context(), holdKey)
		require.Error(t, err, "an owner needs no hold")

		w.takeOver()
		w.electLeader()
		w.commitEvents("later", 1, 0)
		time.Sleep(time.Minute)
		w.deleteStore("crew")
		w.deleteStore("later")
		for range 3 * testGracePeriod / DefaultInterval {
			require.NoError(t, holder.RenewHold(t.Context()))
			time.Sleep(DefaultInterval)
		}
		_, err = former.db.ReadBlocks(0, "crew", 0, 1<<30)
		require.NoError(t, err)
		assert.False(t, hasContent(w.readArchivedHead("later")))
		assert.Equal(t, "first", w.leader.Load().archiver.GetStatus().HolderID)

		w.crashFormerLeaders()
		time.Sleep(2 * testGracePeriod)
		assert.False(t, hasContent(w.readArchivedHead("crew")))
		assert.Empty(t, w.leader.Load().archiver.GetStatus().HolderID)
	})
}

func TestOnlyOneClusterInheritsASharedID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.electLeader()
		w.commitEvents("crew", 3, 0)
		time.Sleep(time.Minute)
		startUpgradedCluster := func(clusterID string, hasUsedArchive bool) Status {
			w.leader.Load().crash()
			w.clusterID, w.configure = clusterID, func(config *Config) {
				config.LegacyClusterID, config.HasUsedArchive = "first", func(context.Context, string) bool { return hasUsedArchive }
			}
			w.electLeader()
			time.Sleep(time.Minute)
			return w.leader.Load().archiver.GetStatus()
		}
		assert.Contains(t, startUpgradedCluster("first+staging", false).Error, "belongs to cluster first,")
		assert.Empty(t, startUpgradedCluster("first+production", true).Error)
		assert.Equal(t, "first+production", w.openReader().manifest.GetClusterId())
		assert.Contains(t, startUpgradedCluster("first+staging", true).Error, "belongs to cluster first+production,")
	})
}

func TestStoreIsCompleteOnlyAfterTheBarrierAndInTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.electLeader()
		w.commitEvents("crew", 1000, 0)
		archiver := w.leader.Load().archiver
		checkStore := func(barrier storage.EntryID) (progress StoreProgress, err error) {
			for attempt := 0; attempt < 100 && !progress.IsComplete && (err == nil || errors.Is(err, ErrNotLeader)); attempt++ {
				time.Sleep(100 * time.Millisecond)
				progress, err = archiver.CheckStore(0, "crew", barrier)
			}
			return progress, err
		}
		progress, err := checkStore(storage.EntryID{Index: 2, Term: 1})
		require.NoError(t, err)
		require.True(t, progress.IsComplete)
		require.EqualValues(t, 1000, w.readArchivedHead("crew").GetSeq())

		_, err = checkStore(storage.EntryID{Index: 2, Term: 2})
		require.ErrorIs(t, err, ErrNotLeader)
		progress, err = checkStore(storage.EntryID{Index: 3, Term: 1})
		require.NoError(t, err)
		require.False(t, progress.IsComplete, "the replica lacks the entry")

		w.objects.mutex.Lock()
		for key := range w.objects.objects {
			if strings.HasSuffix(key, "/manifest") {
				delete(w.objects.objects, key)
			}
		}
		w.objects.mutex.Unlock()
		w.commitCommand(storage.Command{Values: []storage.Value{storage.NewPhaseValue("crew", storage.PhaseDeleting)}})
		_, err = checkStore(storage.EntryID{Index: 3, Term: 1})
		require.ErrorContains(t, err, "the object is missing")
	})
}
