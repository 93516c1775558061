package archive

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/storage"
)

// beginRevival empties the deleted store "crew", and keeps it closed.
func (w *world) beginRevival() {
	command := w.newEpochCommand()
	command.RevivedStores, command.Values = []string{"crew"}, append(command.Values, storage.NewPhaseValue("crew", storage.PhaseRestoring))
	w.commitCommand(command)
}

// endRevival is the last step of restore --store, also for a store that was not deleted.
func (w *world) endRevival() {
	w.idCount++
	w.commitCommand(storage.Command{Values: []storage.Value{storage.NewRestoreValue("crew", uint64(w.idCount)), storage.NewPhaseValue("crew", storage.PhaseOpen)}})
}

func TestUnfinishedRevivalStaysDeleted(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Minute, 2 * testGracePeriod} {
		synctest.Test(t, func(t *testing.T) {
			w, abortedSeqs := newWorld(t, 1), make(chan uint64, 100)
			w.configure = func(config *Config) {
				config.AbortRevival = func(_ context.Context, _ eventlog.LogID, headSeq uint64) (bool, error) {
					abortedSeqs <- headSeq
					return false, nil
				}
			}
			w.electLeader()
			w.commitEvents("crew", 3, 0)
			time.Sleep(time.Minute + time.Second)
			w.deleteStore("crew")
			w.beginRevival()
			w.commitCommand(w.log[1])
			time.Sleep(pause)
			require.Equal(t, pause > 0, isDeleted(w.readArchivedHead("crew")))
			require.True(t, hasContent(w.readArchivedHead("crew")), "the revival can still end")
			require.Equal(t, pause > testGracePeriod, len(abortedSeqs) > 0)
			if pause > testGracePeriod {
				require.EqualValues(t, 3, <-abortedSeqs)
				w.deleteStore("crew")
				time.Sleep(time.Minute)
				require.False(t, hasContent(w.readArchivedHead("crew")))
				w.beginRevival()
				w.commitCommand(w.log[1])
			}
			w.endRevival()
			time.Sleep(time.Minute)
			w.requireComplete(false)
		})
	}
}

func TestRevivalEvictsAndOutlastsTheGracePeriod(t *testing.T) {
	for name, test := range map[string]struct {
		pause         time.Duration
		isOtherLog    bool
		restoredCount uint64
	}{"archived": {time.Minute, false, 400}, "other": {time.Minute, true, 400}, "purged": {2 * testGracePeriod, false, 0}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1)
				w.evictsHistory, w.configure = true, func(config *Config) { config.EvictsHistory = true }
				w.electLeader()
				for range 4 {
					w.commitEvents("crew", 100, 1)
				}
				time.Sleep(time.Minute)
				w.deleteStore("crew")
				time.Sleep(test.pause)
				w.beginRevival()
				for _, command := range w.log[1:5] {
					if test.isOtherLog {
						w.commitEvents("crew", 100, 1)
					} else {
						w.commitCommand(command)
					}
					w.restartLeader()
					time.Sleep(testGracePeriod / 2)
					sizes, err := w.leader.Load().db.MeasureLocalHistory(0)
					require.NoError(t, err)
					require.Zero(t, sizes["crew"])
					w.requireEvictedEvents()
					head := w.readArchivedHead("crew")
					require.True(t, isDeleted(head))
					require.Equal(t, test.restoredCount, getCurrentHead(head).GetSeq())
				}
				w.endRevival()
				time.Sleep(2 * testGracePeriod)
				w.requireComplete(false)
			})
		})
	}
}

// Version 0.4.0 has stored neither a restore ID nor the age of a manifest.
func TestRevivalBeforeAnUpgradeEndsADeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.electLeader()
		w.commitEvents("crew", 3, 0)
		time.Sleep(time.Minute)
		w.deleteStore("crew")
		// An upload is due at each full minute, and its request would outlive the crash.
		time.Sleep(time.Minute + DefaultInterval/2)
		w.leader.Load().crash()
		objects := partitionObjects{w.newBucket(nil), 0}
		manifest, version, err := objects.readManifest(t.Context())
		require.NoError(t, err)
		manifest.AgeMs = 0
		_, err = objects.replaceManifest(t.Context(), manifest, version)
		require.NoError(t, err)
		revival := w.newEpochCommand()
		revival.RevivedStores = []string{"crew"}
		w.log = append(w.log, revival, w.log[1])
		w.electLeader()
		time.Sleep(time.Minute)
		w.requireComplete(false)
	})
}

func TestScanReadsNoOtherTimeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.electLeader()
		for range 3 {
			w.commitEvents("crew", 1, 0)
			time.Sleep(time.Minute)
			w.deleteStore("crew")
			w.reviveStore("crew")
		}
		readCount := 0
		bucket := fakeBucket{w.openReader().bucket.(fakeBucket).objectMap, func(string) (requestFate, time.Duration, time.Duration) {
			readCount++
			return fateSuccess, 0, 0
		}, nil}
		reader := w.openReader()
		reader.bucket, reader.stored.prefetched = bucket, nil
		require.NoError(t, reader.ScanTimeline(t.Context(), "crew", 0, func(*backupwire.Fragment) error { return nil }))
		require.LessOrEqual(t, readCount, 1)
	})
}

func TestAbortedRevivalDoesNotHideLeftOutEvents(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			w.configure = func(config *Config) { config.EvictsHistory = true }
			w.archiveLargeStore()
			w.deleteStore("crew")
			w.beginRevival()
			w.commitEvents("crew", 10, 0)
			time.Sleep(time.Minute)
			require.True(t, isNewTimelinePending(w.readArchivedHead("crew")))
			w.deleteStore("crew")
			w.beginRevival()
			for _, command := range w.log[1:6] {
				w.commitCommand(command)
			}
			head := w.readHead("crew").Cursor
			removal := eventlog.Commit{Block: eventlog.Block{Start: head, End: head}, Tombstones: []eventlog.EventKey{eventlog.NewRemovalKey(eventlog.EventKey{ClientID: "device", ID: "removed"})}}
			w.commitCommand(storage.Command{Commits: []storage.StoreCommit{{StoreID: "crew", Commit: removal}}})
			time.Sleep(pause)
			w.endRevival()
			listCounts := w.observeRestores()
			for range 2 {
				time.Sleep(time.Minute)
				reader := w.openReader()
				hasCursor, err := reader.HasCursor(t.Context(), "crew", head)
				require.NoError(t, err)
				require.True(t, hasCursor, "restore --store would refuse the archive as behind")
				require.True(t, reader.ListStores()[0].HasLeftOutEvents)
				var revivableCount uint64
				require.NoError(t, reader.ReadRevivable(t.Context(), "crew", func(fragment *backupwire.Fragment) error {
					revivableCount = fragment.GetEndSeq()
					return nil
				}))
				require.EqualValues(t, 2010, revivableCount)
				w.leader.Load().crash()
				w.startFromSummaries()
				require.EqualValues(t, 6, w.readHead("crew").TombstoneCount)
			}
			w.commitEvents("crew", 1, 0)
			time.Sleep(time.Minute)
			w.requireComplete(false)
			require.Equal(t, []uint64{2000, 2001}, listCounts())
		})
	}
}

func TestRevivalOfPurgedStoreIsAborted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, isAborted := newWorld(t, 1), atomic.Bool{}
		w.configure = func(config *Config) {
			config.AbortRevival = func(context.Context, eventlog.LogID, uint64) (bool, error) {
				isAborted.Store(true)
				return false, nil
			}
		}
		w.electLeader()
		w.commitEvents("crew", 3, 0)
		time.Sleep(time.Minute)
		w.deleteStore("crew")
		time.Sleep(2 * testGracePeriod)
		require.False(t, hasContent(w.readArchivedHead("crew")))
		w.beginRevival()
		w.commitCommand(w.log[1])
		time.Sleep(testGracePeriod / 2)
		require.False(t, isAborted.Load())
		// No leader serves for a whole grace period.
		for range 3 {
			w.electLeader()
			time.Sleep(testGracePeriod / 2)
		}
		require.True(t, isAborted.Load())
	})
}
