package archive

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/objectstore"
	"github.com/wistera/lineal/internal/storage"
)

var seedCount = flag.Int("seeds", 12, "number of seeds of TestSimulation")

// TestSimulation checks the invariants after every change of the bucket, and the convergence after the faults.
func TestSimulation(t *testing.T) {
	var purgeCount, forkCount, sharingCount, finalPackCount, coldReadCount atomic.Int64
	t.Cleanup(func() {
		assert.True(t, purgeCount.Load() > 0 && forkCount.Load() > 0 && finalPackCount.Load() > 0, "%d purges, %d forks, %d final packs", purgeCount.Load(), forkCount.Load(), finalPackCount.Load())
		assert.Positive(t, coldReadCount.Load())
		assert.Positive(t, sharingCount.Load())
	})
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := simulateFaults(t, seed)
				w.mutex.Lock()
				defer w.mutex.Unlock()
				purgeCount.Add(int64(w.purgeCount))
				coldReadCount.Add(int64(w.coldReadCount))
				sharingCount.Add(int64(w.sharingCount))
				forkCount.Add(int64(w.forkCount))
				finalPackCount.Add(int64(w.finalPackCount))
			})
		})
	}
}

func simulateFaults(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed)
	var isHealed atomic.Bool
	faultDivisor, losesData := uint64(20<<(seed%3*2)), seed%2 == 1
	w.chooseFate = func(_ *replica, description string) (requestFate, time.Duration, time.Duration) {
		// A hash does not depend on the order of concurrent requests.
		hash := xxh3.HashString(fmt.Sprint(seed, description, time.Now().UnixNano()))
		delay := time.Duration(hash>>32) % (50 * time.Millisecond)
		switch kind := hash % faultDivisor; {
		case isHealed.Load():
		case kind <= uint64(fateLateEffect):
			return requestFate(kind), delay, delay * 1000
		case kind <= 5:
			return fateSuccess, delay * 400, 0
		}
		return fateSuccess, delay, 0
	}
	w.evictsHistory = seed%4 >= 2
	w.electLeader()
	for range 250 {
		storeID := fmt.Sprint("store-", w.random.IntN(6))
		switch choice := w.random.IntN(100); {
		case choice < 5:
			w.electLeader()
		case choice < 7:
			w.leader.Load().crash()
			w.electLeader()
		case choice < 10:
			w.crashFormerLeaders()
		case choice < 12:
			w.deleteStore(storeID)
		case choice < 14 && losesData:
			w.reviveStore(storeID)
		case choice < 17 && losesData:
			w.truncateLog(max(len(w.log)-w.random.IntN(30), 1))
			if choice == 16 {
				w.takeOver()
			}
			w.electLeader()
		case choice < 18:
			w.commitCommand(w.newEpochCommand())
		case choice < 19 && w.readManifest() != nil:
			w.startReplica("foreign", w.log[:1+w.random.IntN(len(w.log))], true)
		case choice < 22:
			w.goroutines.Go(w.readConcurrently)
		case choice < 25:
			w.commitEvents(storeID, 150, w.random.IntN(100))
		case choice < 30 && w.evictsHistory:
			w.restartLeader()
		case choice < 32 && w.evictsHistory && losesData:
			w.restoreFromLog(storeID)
		case choice < 34 && w.evictsHistory && losesData:
			// The leader's replica continues in a new epoch and cluster.
			w.takeOver()
			w.commitCommand(w.newEpochCommand())
			w.restartLeader()
		default:
			w.commitEvents(storeID, w.random.IntN(4), w.random.IntN(3)/2)
		}
		time.Sleep(time.Duration(w.random.Int64N(int64(12 * time.Second))))
		w.requireEvictedEvents()
	}
	isHealed.Store(true)
	w.commitEvents("last", 1, 1)
	time.Sleep(3 * time.Minute)
	w.requireComplete(losesData)
	w.crashFormerLeaders()
	// A new leader deletes the packs that have arrived late, as any leader does after garbageInterval.
	w.leader.Load().crash()
	w.electLeader()
	time.Sleep(2 * testGracePeriod)
	w.requireNoGarbage()

	w.startFromSummaries()
	w.crashFormerLeaders()
	for _, store := range w.openReader().ListStores() {
		if restored := w.readHead(store.ID); store.DeletionTime.IsZero() {
			require.Equal(t, store.CurrentHead.Seq, restored.Seq)
		} else {
			require.True(t, restored.IsDeleted)
		}
		w.commitEvents(store.ID, 2, 1)
	}
	require.NoError(t, w.leader.Load().db.Verify(t.Context(), 0))
	time.Sleep(3 * time.Minute)
	w.requireComplete(false)
	return w
}

// restoreFromLog deletes and revives a store, which gets its former events again. Its deposed leader knows only of the deletion.
func (w *world) restoreFromLog(storeID string) {
	var commits []storage.Command
	for _, command := range w.log {
		if slices.Contains(command.DeletedStores, storeID) {
			commits = nil
		} else if len(command.Commits) > 0 && command.Commits[0].StoreID == storeID {
			commits = append(commits, command)
		}
	}
	w.deleteStore(storeID)
	time.Sleep(time.Duration(w.random.Int64N(int64(testGracePeriod))))
	w.electLeader()
	w.reviveStore(storeID)
	for _, command := range commits {
		w.commitCommand(command)
	}
}

func (w *world) readManifest() []byte {
	w.objects.mutex.Lock()
	defer w.objects.mutex.Unlock()
	return w.objects.objects[partitionObjects{}.buildManifestKey()]
}

func (w *world) takeOver() {
	if w.readManifest() != nil {
		w.clusterID += "+"
		for TakeOver(context.Background(), w.newBucket(nil), backupwire.Source{ClusterID: w.clusterID, PartitionCount: 1}) != nil {
		}
		w.takeoverTime, w.expectedDeletions = time.Now(), map[string]bool{}
	}
}

// readConcurrently reads slowly, so that repacks delete its packs.
func (w *world) readConcurrently() {
	if w.readManifest() == nil {
		return
	}
	bucket := fakeBucket{w.objects, func(string) (requestFate, time.Duration, time.Duration) {
		return fateSuccess, 1001 * time.Millisecond, 0
	}, nil}
	w.mutex.Lock()
	expected := w.archived
	w.mutex.Unlock()
	reader, err := OpenReader(context.Background(), bucket, 0, func(string) bool { return false })
	if !assert.NoError(w.t, err) {
		return
	}
	for _, store := range reader.ListStores() {
		key := timelineKey{store.ID, store.Timeline}
		if content, err := w.readTimeline(reader, key); !errors.Is(err, ErrPurged) && assert.NoError(w.t, err) {
			assert.True(w.t, content.covers(expected[key]), "%v", key)
		}
	}
}

// TestCrashAtEveryRequest crashes the leader in each request of a run with uploads, repacks and a purge.
func TestCrashAtEveryRequest(t *testing.T) {
	runScript := func(t *testing.T, crashNumber int64, fate requestFate) (requestCount int64) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			var counter atomic.Int64
			var crashed atomic.Pointer[replica]
			w.chooseFate = func(sender *replica, _ string) (requestFate, time.Duration, time.Duration) {
				if counter.Add(1) == crashNumber {
					sender.crash()
					crashed.Store(sender)
					return fate, 0, 20 * time.Second
				}
				return fateSuccess, 15 * time.Millisecond, 0
			}
			w.electLeader()
			w.commitEvents("deleted", 10, 2)
			for step := range 26 {
				time.Sleep(DefaultInterval)
				if crashed.Load() == w.leader.Load() {
					w.electLeader()
				}
				if step == 2 {
					w.deleteStore("deleted")
				} else if step < 20 {
					w.commitEvents("kept", 1, step%2)
				}
			}
			requestCount = counter.Swap(crashNumber)
			w.electLeader()
			time.Sleep(2 * testGracePeriod)
			w.requireComplete(false)
			w.requireNoGarbage()
			require.Equal(t, 1, w.purgeCount)
		})
		return requestCount
	}
	requestCount := runScript(t, 0, fateSuccess)
	t.Logf("the script has %d requests", requestCount)
	for _, fate := range []requestFate{fateLostRequest, fateLostResponse, fateLateEffect} {
		t.Run(fmt.Sprint(fate), func(t *testing.T) {
			t.Parallel()
			for number := int64(1); number <= requestCount; number++ {
				t.Run(fmt.Sprint(number), func(t *testing.T) { runScript(t, number, fate) })
			}
		})
	}
}

// TestCrashAtEveryRequestOfAnEviction cuts the power in each request of a run with evictions, a repack and a purge.
func TestCrashAtEveryRequestOfAnEviction(t *testing.T) {
	runScript := func(t *testing.T, crashNumber int64) (requestCount int64) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, uint64(crashNumber))
			var counter atomic.Int64
			var crashed atomic.Pointer[replica]
			w.evictsHistory, w.chooseFate = true, func(sender *replica, _ string) (requestFate, time.Duration, time.Duration) {
				if counter.Add(1) == crashNumber {
					sender.crash()
					crashed.Store(sender)
					return fateLostResponse, 0, 0
				}
				return fateSuccess, 15 * time.Millisecond, 0
			}
			w.electLeader()
			w.commitEvents("deleted", 30, 2)
			for step := range 26 {
				if time.Sleep(DefaultInterval); crashed.Load() == w.leader.Load() {
					w.restartLeader()
				}
				if w.requireEvictedEvents(); step == 3 {
					w.deleteStore("deleted")
				} else if step < 20 {
					w.commitEvents("kept", 5, step%2)
				}
			}
			requestCount = counter.Swap(crashNumber)
			w.restartLeader()
			time.Sleep(2 * testGracePeriod)
			w.requireComplete(false)
			w.requireNoGarbage()
			sizes, err := w.leader.Load().db.MeasureLocalHistory(0)
			require.NoError(t, err)
			require.Zero(t, sizes["kept"])
			require.Positive(t, w.coldReadCount)
		})
		return requestCount
	}
	requestCount := runScript(t, 0)
	t.Logf("the script has %d requests", requestCount)
	for number := int64(1); number <= requestCount; number++ {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			t.Parallel()
			runScript(t, number)
		})
	}
}

// TestRevivedStoreStaysLocalWhileADeposedLeaderCanPurgeIt has a new leader that can read the archive, but not write it.
func TestRevivedStoreStaysLocalWhileADeposedLeaderCanPurgeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		var deposed atomic.Pointer[replica]
		releaseTime := time.Now().Add(2 * time.Minute)
		w.evictsHistory, w.chooseFate = true, func(sender *replica, description string) (requestFate, time.Duration, time.Duration) {
			switch {
			case deposed.Load() == nil || strings.HasPrefix(description, "read") || strings.HasSuffix(description, probeKey):
				return fateSuccess, 0, 0
			case sender != deposed.Load():
				return fateLostRequest, 0, 0
			}
			// The deposed leader uploads the deletion only after the new one has tried to evict.
			return fateSuccess, max(time.Until(releaseTime), 0), 0
		}
		w.electLeader()
		w.commitEvents("crew", 100, 0)
		time.Sleep(time.Minute)
		deposed.Store(w.leader.Load())
		w.deleteStore("crew")
		w.electLeader()
		w.reviveStore("crew")
		w.commitCommand(w.log[1])
		time.Sleep(3 * testGracePeriod)
		w.requireEvictedEvents()
		require.NotZero(t, w.openReader().stored.heads["crew"].GetMinTimeline())
	})
}

func TestRepackKeepsItsSourcesIfItsResultIsDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.electLeader()
		leader := w.leader.Load()
		time.Sleep(time.Second)
		leader.crash()
		synctest.Wait()
		opened, err := leader.archiver.openWriter(t.Context(), 0, 1, leader.archiver.nodePacer.addPartition())
		require.NoError(t, err)
		for range minRepackedRunCount {
			w.commitEvents("crew", 1, 0)
			_, err = opened.uploadChanges(t.Context(), time.Now())
			require.NoError(t, err)
		}
		opened.bucket = damagingBucket{opened.bucket}
		require.ErrorIs(t, opened.repackRuns(t.Context()), eventlog.ErrCorrupt)
		require.Len(t, w.openReader().manifest.GetRuns(), minRepackedRunCount)
	})
}

// damagingBucket changes the first byte of each pack that it stores.
type damagingBucket struct{ objectstore.Bucket }

func (b damagingBucket) Put(ctx context.Context, key string, data []byte) error {
	return b.Bucket.Put(ctx, key, append([]byte{^data[0]}, data[1:]...))
}

func TestUploadsTakeTwoRequestsForAnyNumberOfStores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.limits = defaultLimits
		w.electLeader()
		archiver := w.leader.Load().archiver
		time.Sleep(time.Minute)
		before := archiver.GetStatus()
		// Idle uploads send nothing. The commits must not coincide with one.
		time.Sleep(time.Minute + DefaultInterval/2)
		for index := range 500 {
			w.commitEvents(fmt.Sprint(index), 1, 1)
		}
		time.Sleep(DefaultInterval + time.Second)
		w.requireComplete(false)
		after := archiver.GetStatus()
		assert.Equal(t, []uint64{0, 2}, []uint64{after.ReadCount - before.ReadCount, after.WriteCount - before.WriteCount})
	})
}

func TestOldDisksStopUntilATakeover(t *testing.T) {
	for name, diverge := range map[string]func(*world){
		"behind":   func(*world) {},
		"equal":    func(w *world) { w.commitEvents("crew", 2, 1) },
		"ahead":    func(w *world) { w.commitEvents("crew", 5, 1) },
		"restored": func(w *world) { w.commitEvents("crew", 5, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1)
				w.electLeader()
				w.commitEvents("crew", 3, 0)
				oldLog := slices.Clone(w.log)
				if time.Sleep(time.Minute); name == "restored" {
					w.commitCommand(w.newEpochCommand())
				}
				w.commitEvents("crew", 2, 1)
				time.Sleep(time.Minute)
				w.leader.Load().crash()
				w.log = oldLog
				w.electLeader()
				diverge(w)
				time.Sleep(time.Minute)
				status := w.leader.Load().archiver.GetStatus()
				assert.Contains(t, status.Error, "old disks")
				assert.True(t, status.IsLagging)
				assert.EqualValues(t, 5, w.openReader().stored.heads["crew"].GetSeq())

				require.NoError(t, TakeOver(t.Context(), w.newBucket(nil), backupwire.Source{ClusterID: w.clusterID, PartitionCount: 1}))
				w.commitEvents("crew", 1, 0)
				time.Sleep(time.Minute)
				w.requireComplete(false)
				assert.Equal(t, 1, w.forkCount)
			})
		})
	}
}

func TestRevivedStoreIsNotPurged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.electLeader()
		w.commitEvents("crew", 3, 1)
		commit := w.log[1]
		time.Sleep(time.Minute)
		w.deleteStore("crew")
		time.Sleep(time.Minute)
		w.reviveStore("crew")
		time.Sleep(2 * testGracePeriod)
		w.commitCommand(commit)
		w.commitEvents("crew", 1, 1)
		time.Sleep(time.Minute)
		w.requireComplete(false)
		assert.Zero(t, w.purgeCount+w.forkCount)
	})
}

func TestStoreThatEndsBeforeADamagedPackStartsATimeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.objects.observeChange = nil
		w.electLeader()
		for range 2 {
			w.commitEvents("crew", 3, 0)
			time.Sleep(time.Minute)
		}
		w.leader.Load().crash()
		synctest.Wait()
		w.objects.objects[partitionObjects{}.buildPackKey(w.openReader().manifest.Runs[1].GetIndexPack())][1] ^= 1
		w.log = append(w.log[:2], w.newEpochCommand())
		w.electLeader()
		w.commitEvents("crew", 1, 0)
		time.Sleep(time.Minute)
		w.requireComplete(false)
		assert.Equal(t, 1, w.forkCount)
	})
}

func TestOtherTombstonesStartATimeline(t *testing.T) {
	for _, isRevived := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			w.electLeader()
			w.commitEvents("crew", 3, 0)
			w.commitEvents("crew", 0, 1)
			if time.Sleep(time.Minute + DefaultInterval/2); isRevived {
				w.deleteStore("crew")
				w.reviveStore("crew")
				w.commitCommand(w.log[1])
			} else {
				w.log = append(w.log[:2], w.newEpochCommand())
				w.electLeader()
			}
			w.commitEvents("crew", 1, 1)
			time.Sleep(time.Minute)
			w.requireComplete(false)
			assert.Equal(t, 1, w.forkCount)
		})
	}
}

func TestWriterDeletesNothingAfterAnUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.electLeader()
		leader := w.leader.Load()
		time.Sleep(time.Second)
		leader.crash()
		synctest.Wait()
		opened, err := leader.archiver.openWriter(t.Context(), 0, 1, leader.archiver.nodePacer.addPartition())
		require.NoError(t, err)
		w.chooseFate = func(_ *replica, description string) (requestFate, time.Duration, time.Duration) {
			if strings.HasPrefix(description, "replace") {
				return fateLateEffect, 0, time.Second
			}
			return fateSuccess, 0, 0
		}
		w.commitEvents("crew", 1, 0)
		_, err = opened.uploadChanges(t.Context(), time.Now())
		require.ErrorIs(t, err, errInjected)
		require.NoError(t, opened.deleteGarbage(t.Context(), ""))
		time.Sleep(time.Minute)
		w.requireComplete(false)
	})
}

func TestIdlePartitionNoticesAnOlderOrMissingArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.objects.observeChange = nil
		replaceObjects := func(objects map[string][]byte) (previous map[string][]byte) {
			time.Sleep(time.Minute + time.Second)
			w.objects.mutex.Lock()
			defer w.objects.mutex.Unlock()
			if previous = maps.Clone(w.objects.objects); objects != nil {
				w.objects.objects = objects
			}
			return previous
		}
		w.electLeader()
		older := replaceObjects(nil)
		w.commitEvents("crew", 3, 1)
		replaceObjects(older)
		time.Sleep(5 * time.Minute)
		w.requireComplete(false)
		replaceObjects(map[string][]byte{})
		time.Sleep(5 * time.Minute)
		assert.Contains(t, w.leader.Load().archiver.GetStatus().Error, DescriptionKey+": the object is missing")
	})
}

func TestEarlierManifestDeletesNoEvictedEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.objects.observeChange, w.evictsHistory = nil, true
		commitAndWait := func(storeID string) (manifest []byte) {
			w.commitEvents(storeID, 40, 0)
			time.Sleep(time.Minute + time.Second)
			return w.readManifest()
		}
		replaceManifest := func(manifest []byte) {
			w.objects.mutex.Lock()
			defer w.objects.mutex.Unlock()
			w.objects.objects[partitionObjects{}.buildManifestKey()] = manifest
		}
		w.electLeader()
		earlier, latest := commitAndWait("crew"), commitAndWait("crew")
		replaceManifest(earlier)
		for range 2 * minRepackedRunCount {
			commitAndWait("other")
		}
		assert.Contains(t, w.leader.Load().archiver.GetStatus().Error, errNotArchived.Error())
		replaceManifest(latest)
		headers, err := w.leader.Load().db.ReadStoredBlocks(0, "crew", 0, 1<<30)
		require.NoError(t, err)
		require.EqualValues(t, 80, headers[len(headers)-1].End.Seq)
		reader := NewColdReader(w.newBucket(nil), 0)
		defer reader.Close()
		_, err = reader.ReadBlocks(t.Context(), 0, "crew", headers)
		require.NoError(t, err)
	})
}

func TestLostObjectsAreNamedAndNothingElseIsDeleted(t *testing.T) {
	for _, lostKey := range []string{DescriptionKey, partitionObjects{}.buildManifestKey(), "pack"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			w.electLeader()
			w.commitEvents("crew", 3, 1)
			time.Sleep(time.Minute)
			w.leader.Load().crash()
			if synctest.Wait(); lostKey == "pack" {
				lostKey = partitionObjects{}.buildPackKey(w.openReader().manifest.Runs[0].GetIndexPack())
			}
			delete(w.objects.objects, lostKey)
			expected := maps.Clone(w.objects.objects)
			w.electLeader()
			time.Sleep(time.Minute)
			assert.Contains(t, w.leader.Load().archiver.GetStatus().Error, lostKey)
			w.objects.mutex.Lock()
			defer w.objects.mutex.Unlock()
			assert.Equal(t, expected, w.objects.objects)
		})
	}
}

func TestRepacksBoundTheRunsAndTheRewrites(t *testing.T) {
	const uploadSize, uploadCount = 30 << 10, 200_000
	var runs []*backupwire.Run
	var maxRunCount, rewrittenSize int
	for range uploadCount {
		runs = append(runs, &backupwire.Run{RewriteSize: uploadSize})
		if index := selectRepack(runs, defaultLimits); index >= 0 {
			merged := &backupwire.Run{}
			for _, run := range runs[index:] {
				merged.RewriteSize += run.RewriteSize
			}
			runs, rewrittenSize = append(runs[:index], merged), rewrittenSize+int(merged.RewriteSize)
		}
		maxRunCount = max(maxRunCount, len(runs))
	}
	t.Logf("at most %d runs; each byte is rewritten %.1f times", maxRunCount, float64(rewrittenSize)/uploadSize/uploadCount)
	assert.Less(t, maxRunCount, 40)
	assert.Less(t, rewrittenSize, 9*uploadSize*uploadCount)
}
