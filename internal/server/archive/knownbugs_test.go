package archive

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestKnownBugSuddenLoadOutrunsABucketOfUnknownBandwidth(t *testing.T) {
	knownbug.ExpectFailure(t, "K619", "the archive lacks an old event")
	synctest.Test(t, func(t *testing.T) {
		require.Less(t, startPacedNode(t, 16, 16).offerLoad(60*linkRate, 45*time.Second).maxLag, 30*time.Second, "the archive lacks an old event")
	})
}

func TestKnownBugStoreWithPurgedEventsIsDeletedDespiteAnEarlyPush(t *testing.T) {
	knownbug.ExpectFailure(t, "K527", "an open store has unreadable events")
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		var isDeletedAgain atomic.Bool
		w.evictsHistory, w.configure = true, func(config *Config) {
			config.DeleteStore = func(context.Context, eventlog.LogID, uint64) error {
				isDeletedAgain.Store(true)
				return nil
			}
		}
		w.loseDeletion(2 * testGracePeriod)
		w.commitEvents("crew", 1, 0)
		time.Sleep(time.Minute)
		_, err := w.leader.Load().db.ReadBlocks(0, "crew", 0, 1<<30)
		require.True(t, err == nil || isDeletedAgain.Load(), "an open store has unreadable events: %v", err)
	})
}

func TestKnownBugStoppedFormerOwnerKeepsItsEvictedEvents(t *testing.T) {
	knownbug.ExpectFailure(t, "K528", "the former cluster has lost its evicted events")
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.evictsHistory = true
		w.electLeader()
		w.commitEvents("crew", 100, 0)
		time.Sleep(time.Minute)
		former, formerID := w.leader.Load(), w.clusterID
		former.crash()
		w.takeOver()
		w.electLeader()
		time.Sleep(time.Minute)
		w.deleteStore("crew")
		time.Sleep(3 * testGracePeriod)
		w.startOnDisk(former.engine.Crash(former.engine.UnsyncedWriteCount()), formerID, former.log, true)
		_, err := w.replicas[len(w.replicas)-1].db.ReadBlocks(0, "crew", 0, 1<<30)
		require.NoError(t, err, "the former cluster has lost its evicted events")
	})
}
