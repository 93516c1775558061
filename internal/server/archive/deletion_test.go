package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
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
		// Neither the deletion nor the crash may coincide with an upload.
		time.Sleep(time.Minute + time.Second)
		w.deleteStore("crew")
		time.Sleep(time.Minute)
		leader := w.leader.Load()
		leader.crash()
		synctest.Wait()
		opened, err := leader.archiver.openWriter(t.Context(), 0, 1, leader.archiver.nodePacer.addPartition())
		require.NoError(t, err)
		for range 2 {
			opened.ageTime = opened.ageTime.Add(-100 * testGracePeriod)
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
		assert.Contains(t, w.leader.Load().archiver.GetStatus().KeepReason, "former cluster first ")

		w.crashFormerLeaders()
		time.Sleep(2 * testGracePeriod)
		assert.False(t, hasContent(w.readArchivedHead("crew")))
		assert.Empty(t, w.leader.Load().archiver.GetStatus().KeepReason)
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

func TestChecksOfSeveralStoresDoNotStarveEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, storeIDs := newWorld(t, 1), []string{"first", "second"}
		w.electLeader()
		for _, storeID := range storeIDs {
			w.commitEvents(storeID, 3, 0)
		}
		time.Sleep(time.Minute)
		for _, isExpected := range []bool{false, true} {
			for _, storeID := range storeIDs {
				progress, err := w.leader.Load().archiver.CheckStore(0, storeID, storage.EntryID{Index: 3, Term: 1})
				require.NoError(t, err)
				require.Equal(t, isExpected, progress.IsComplete, storeID)
				// The requested upload ends before the other store's check.
				time.Sleep(time.Second)
			}
		}
	})
}

// loseDeletion deletes the store "crew", and after pause continues from a disk that has only its first 100 events.
func (w *world) loseDeletion(pause time.Duration) {
	w.electLeader()
	w.commitEvents("crew", 100, 0)
	time.Sleep(time.Minute)
	oldLog, oldDisk := slices.Clone(w.log), w.leader.Load()
	oldDisk.crash()
	w.electLeader()
	w.commitEvents("crew", 100, 0)
	time.Sleep(time.Minute)
	w.deleteStore("crew")
	time.Sleep(pause)
	w.leader.Load().crash()
	w.log = append(oldLog, w.newEpochCommand())
	w.startOnDisk(oldDisk.engine.Crash(oldDisk.engine.UnsyncedWriteCount()), w.clusterID, w.log, false)
}

func TestAcceptedLossKeepsADeletionUntilANewEvent(t *testing.T) {
	for _, pause := range []time.Duration{time.Minute, 2 * testGracePeriod} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			w.loseDeletion(pause)
			time.Sleep(2 * testGracePeriod)
			head := w.readArchivedHead("crew")
			require.True(t, isDeleted(head))
			require.GreaterOrEqual(t, head.GetSeq(), uint64(100), "a store that the cluster serves is not purged")
			w.commitEvents("crew", 1, 0)
			time.Sleep(time.Minute)
			w.requireComplete(false)
		})
	}
}

func TestOnlyALaterRestoreEndsADeletion(t *testing.T) {
	// The store is missing, or in its state before the first deletion, after one revival, or after two.
	for _, entryCount := range []int{1, 2, 5, 8} {
		for _, pause := range []time.Duration{time.Minute, 2 * testGracePeriod} {
			t.Run(fmt.Sprint(entryCount, "/", pause), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w := newWorld(t, 1)
					w.electLeader()
					w.commitEvents("crew", 3, 0)
					events := w.log[1]
					for range 2 {
						time.Sleep(time.Minute)
						w.deleteStore("crew")
						w.reviveStore("crew")
						w.commitCommand(events)
					}
					time.Sleep(time.Minute)
					w.deleteStore("crew")
					time.Sleep(pause)
					w.leader.Load().crash()
					w.truncateLog(entryCount)
					w.takeOver()
					if w.electLeader(); entryCount == 1 {
						w.commitCommand(events)
					}
					time.Sleep(time.Minute)
					require.True(t, isDeleted(w.readArchivedHead("crew")))
					require.Contains(t, w.leader.Load().archiver.GetStatus().KeepReason, `"crew" is open`)

					w.endRevival()
					time.Sleep(time.Minute)
					w.requireComplete(false)
					require.Empty(t, w.leader.Load().archiver.GetStatus().KeepReason)
				})
			})
		}
	}
}

func TestLostDeletionOfPurgedEventsIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, headSeqs := newWorld(t, 1), make(chan uint64, 100)
		w.evictsHistory, w.configure = true, func(config *Config) {
			config.DeleteStore = func(_ context.Context, _ eventlog.LogID, headSeq uint64) error {
				headSeqs <- headSeq
				return nil
			}
		}
		w.loseDeletion(2 * testGracePeriod)
		time.Sleep(time.Minute)
		require.Len(t, headSeqs, 1)
		require.EqualValues(t, 100, <-headSeqs)
	})
}

func TestDeletionFromAnotherHistoryNeedsAConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.electLeader()
		for _, storeID := range []string{"revived", "listed", "missing"} {
			w.commitEvents(storeID, 3, 0)
		}
		time.Sleep(time.Minute)
		w.leader.Load().crash()
		w.log, w.clusterID = []storage.Command{w.newEpochCommand()}, "second"
		require.NoError(t, TakeOver(t.Context(), w.newBucket(nil), backupwire.Source{ClusterID: w.clusterID, PartitionCount: 1}, "listed"))
		w.electLeader()
		w.deleteStore("revived")
		w.deleteStore("listed")
		for progress := (StoreProgress{}); !progress.IsComplete; time.Sleep(time.Second) {
			progress, _ = w.leader.Load().archiver.CheckStore(0, "missing", storage.EntryID{Index: 1, Term: 1})
		}
		w.electLeader()
		time.Sleep(time.Minute)
		w.deleteStore("missing")
		time.Sleep(2 * testGracePeriod)
		for storeID, isKept := range map[string]bool{"revived": true, "listed": false, "missing": false} {
			assert.Equal(t, isKept, hasContent(w.readArchivedHead(storeID)), storeID)
		}
		assert.Contains(t, w.leader.Load().archiver.GetStatus().KeepReason, `"revived"`)
		assert.Empty(t, w.openReader().manifest.GetConfirmedDeletions())
	})
}

func TestPurgeWaitsForEveryReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, returnTime := newWorld(t, 1), time.Now().Add(3*testGracePeriod)
		w.configure = func(config *Config) {
			config.ConfirmDeletions = func(context.Context, uint64, []string) error {
				if time.Now().Before(returnTime) {
					return errors.New("node 3 is down")
				}
				return nil
			}
		}
		w.electLeader()
		w.commitEvents("crew", 3, 0)
		time.Sleep(time.Minute)
		w.deleteStore("crew")
		time.Sleep(2 * testGracePeriod)
		require.True(t, hasContent(w.readArchivedHead("crew")))
		require.Equal(t, "node 3 is down", w.leader.Load().archiver.GetStatus().KeepReason)
		time.Sleep(testGracePeriod)
		require.False(t, hasContent(w.readArchivedHead("crew")))
	})
}
