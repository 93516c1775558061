package archive

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/objectstore"
	"github.com/wistera/lineal/internal/storage"
)

// countRestored returns what a restore of the cluster gets of a store, and its failure.
func countRestored(reader *Reader, storeID string) (eventCount uint64, tombstoneCount int, _ error) {
	err := reader.ReadCurrent(context.Background(), storeID, func(fragment *backupwire.Fragment) error {
		eventCount, tombstoneCount = fragment.GetEndSeq(), tombstoneCount+len(fragment.GetTombstones())
		return nil
	})
	return eventCount, tombstoneCount, err
}

// observeRestores returns a function that lists the distinct event counts that a disaster would have left of "crew" since the call.
func (w *world) observeRestores() (listCounts func() []uint64) {
	var counts []uint64
	w.objects.mutex.Lock()
	defer w.objects.mutex.Unlock()
	w.objects.observeChange = func(objects *objectMap) {
		w.checkInvariants(objects)
		reader, err := OpenReader(context.Background(), fakeBucket{objectMap: objects}, 0, readAll)
		if assert.NoError(w.t, err) && !isDeleted(reader.stored.heads["crew"]) {
			eventCount, _, err := countRestored(reader, "crew")
			assert.NoError(w.t, err)
			counts = slices.Compact(append(counts, eventCount))
		}
	}
	return func() []uint64 {
		w.objects.mutex.Lock()
		defer w.objects.mutex.Unlock()
		return slices.Clone(counts)
	}
}

// archiveLargeStore archives 2000 events, which need several uploads, and then 10 more.
func (w *world) archiveLargeStore() {
	w.electLeader()
	for range 5 {
		w.commitEvents("crew", 400, 1)
	}
	w.commitEvents("crew", 10, 0)
	time.Sleep(time.Minute + time.Second)
}

func (w *world) reviveWithoutLastCommit() {
	w.deleteStore("crew")
	time.Sleep(time.Minute)
	w.reviveStore("crew")
	for _, command := range w.log[1:6] {
		w.commitCommand(command)
	}
}

func TestNewTimelineBecomesCurrentWhenItIsWhole(t *testing.T) {
	for name, test := range map[string]struct {
		removeEvents   func(*world)
		expectedCounts []uint64
	}{
		"loss": {func(w *world) {
			w.log = append(w.log[:6], w.newEpochCommand())
			w.electLeader()
		}, []uint64{2010, 2001}},
		"revival": {(*world).reviveWithoutLastCommit, []uint64{2000, 2001}},
	} {
		for _, pause := range []time.Duration{0, time.Minute} {
			t.Run(fmt.Sprint(name, pause), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w := newWorld(t, 1)
					w.limits.fork = math.MaxInt32
					w.archiveLargeStore()
					test.removeEvents(w)
					listCounts := w.observeRestores()
					time.Sleep(pause)
					w.commitEvents("crew", 1, 0)
					time.Sleep(time.Minute)
					w.requireComplete(false)
					assert.Equal(t, test.expectedCounts, listCounts())
				})
			})
		}
	}
}

func TestInterruptedRestoreKeepsTheRestorePoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.limits.fork = math.MaxInt32
		w.electLeader()
		for range 3 {
			w.commitEvents("crew", 700, 0)
		}
		time.Sleep(time.Minute)
		firstLog := slices.Clone(w.log)
		w.log = append(w.log[:3], w.newEpochCommand())
		w.electLeader()
		w.commitEvents("crew", 1, 0)
		for w.readArchivedHead("crew").GetTimeline() == 0 {
			time.Sleep(time.Millisecond)
		}
		w.leader.Load().crash()
		listCounts := w.observeRestores()

		w.takeOver()
		w.log = append(firstLog[:2], w.newEpochCommand())
		w.electLeader()
		time.Sleep(time.Minute)
		assert.Equal(t, []uint64{2100}, listCounts())
	})
}

func TestRestoreOmitsTheEventsThatARevivalHasLeftOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.archiveLargeStore()
		removedCommit := w.log[6]
		w.reviveWithoutLastCommit()
		head := w.readHead("crew").Cursor
		removal := eventlog.Commit{Block: eventlog.Block{Start: head, End: head}, Tombstones: []eventlog.EventKey{eventlog.NewRemovalKey(eventlog.EventKey{ClientID: "device", ID: "removed"})}}
		w.commitCommand(storage.Command{Commits: []storage.StoreCommit{{StoreID: "crew", Commit: removal}}})
		listCounts := w.observeRestores()
		time.Sleep(time.Minute)
		for range 2 {
			w.leader.Load().crash()
			w.startFromSummaries()
			require.EqualValues(t, 2000, w.readHead("crew").Seq)
			require.EqualValues(t, 6, w.readHead("crew").TombstoneCount)
			time.Sleep(time.Minute)
		}
		assert.Equal(t, []uint64{2000}, listCounts())

		// An operator adds them again.
		w.commitCommand(removedCommit)
		time.Sleep(time.Minute)
		assert.Equal(t, []uint64{2000, 2010}, listCounts())
	})
}

func TestPartialReaderReturnsAllThatIsIntact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.limits = defaultLimits
		w.electLeader()
		time.Sleep(time.Minute + time.Second)
		for runIndex := range 3 {
			w.commitEvents("crew", 2, 1)
			w.commitEvents(fmt.Sprint(runIndex), 1, 0)
			time.Sleep(time.Minute)
		}
		intact := w.openReader()
		for lostIndex, run := range intact.manifest.GetRuns() {
			reader := openWithoutIndex(t, intact, run)
			_, err := OpenReader(t.Context(), reader.bucket, 0, readAll)
			require.ErrorIs(t, err, objectstore.ErrNotFound)
			require.Len(t, reader.ListProblems(), 1)
			require.Len(t, reader.ListStores(), 3)
			for _, store := range reader.ListStores() {
				eventCount, tombstoneCount, err := countRestored(reader, store.ID)
				if store.ID != "crew" {
					assert.True(t, err == nil && eventCount == 1, "store %s: %d events, %v", store.ID, eventCount, err)
					continue
				}
				assert.Equal(t, []int{2 * lostIndex, 2}, []int{int(eventCount), tombstoneCount})
				if lostIndex < 2 {
					assert.ErrorContains(t, err, run.GetIndexPack())
				}
			}
		}
	})
}

// openWithoutIndex returns a partial reader of a copy of the archive that lacks the index pack of run.
func openWithoutIndex(t *testing.T, intact *Reader, run *backupwire.Run) *Reader {
	bucket := fakeBucket{objectMap: &objectMap{objects: maps.Clone(intact.bucket.(fakeBucket).objects)}}
	delete(bucket.objects, intact.buildPackKey(run.GetIndexPack()))
	reader, err := OpenPartialReader(t.Context(), bucket, 0, readAll)
	require.NoError(t, err)
	return reader
}

func TestPartialReaderKeepsTheCutOfATimelineWithAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.limits = defaultLimits
		w.electLeader()
		time.Sleep(time.Minute + time.Second)
		for range 4 {
			w.commitEvents("crew", 2, 0)
			time.Sleep(time.Minute)
		}
		w.log = append(w.log[:4], w.newEpochCommand())
		w.electLeader()
		w.commitEvents("crew", 1, 0)
		time.Sleep(time.Minute)
		intact := w.openReader()
		require.EqualValues(t, 1, intact.stored.heads["crew"].GetTimeline())
		for lostIndex, run := range intact.manifest.GetRuns()[:4] {
			var eventCount uint64
			err := openWithoutIndex(t, intact, run).ReadTimeline(t.Context(), "crew", 0, func(fragment *backupwire.Fragment) error {
				eventCount = fragment.GetEndSeq()
				assert.True(t, fragment.CutSeq != nil && fragment.GetCutSeq() <= 6, "lost run %d: expected a cut at seq 6 or earlier", lostIndex)
				return nil
			})
			assert.True(t, err == nil || IsDamage(err), "lost run %d: %v", lostIndex, err)
			assert.EqualValues(t, 2*lostIndex, eventCount, "lost run %d", lostIndex)
		}
	})
}
