package archive

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUploadDoesNotWaitForAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.limits, w.configure = defaultLimits, func(config *Config) {
			config.Pace = func(ctx context.Context, _ int) { <-ctx.Done() }
		}
		w.objects.observeChange = nil
		w.electLeader()
		for range 10 {
			w.commitEvents("crew", 4000, 0)
		}
		time.Sleep(2 * DefaultInterval)
		require.Greater(t, w.openReader().MeasureSize(), uint64(pacedSize))
		require.EqualValues(t, 40_000, w.readArchivedHead("crew").GetSeq())
	})
}

// startDeposableLeader returns between two uploads. No other replica succeeds the leader.
func (w *world) startDeposableLeader() (_ *Archiver, isDeposed *atomic.Bool) {
	isDeposed = new(atomic.Bool)
	w.configure = func(config *Config) {
		config.ListTerms = func(context.Context) (map[uint64]uint64, error) {
			if isDeposed.Load() {
				return nil, nil
			}
			return map[uint64]uint64{0: 1}, nil
		}
	}
	w.electLeader()
	time.Sleep(time.Minute + time.Second)
	return w.leader.Load().archiver, isDeposed
}

func TestLeaderThatLosesItsMajorityMakesALastUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		_, isDeposed := w.startDeposableLeader()
		completeTime, _ := w.openReader().GetCompleteTime()
		w.commitEvents("crew", 3, 0)
		isDeposed.Store(true)
		time.Sleep(time.Minute)
		w.commitEvents("crew", 1, 0)
		time.Sleep(time.Minute)
		assert.EqualValues(t, 3, w.readArchivedHead("crew").GetSeq())
		assert.Equal(t, completeTime.UnixMilli(), w.openReader().manifest.GetCompleteTimeMs(), "only a leader knows that nothing is missing")
	})
}

func TestShutdownWaitsWhileItsUploadsProgress(t *testing.T) {
	for requestDelay, expectedError := range map[time.Duration]string{time.Second: "", time.Minute: "has succeeded for 5s"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			var delay atomic.Int64
			w.chooseFate = func(*replica, string) (requestFate, time.Duration, time.Duration) {
				return fateSuccess, time.Duration(delay.Load()), 0
			}
			archiver, isDeposed := w.startDeposableLeader()
			archiver.BeginShutdown()
			isDeposed.Store(true)
			time.Sleep(2 * time.Second)
			delay.Store(int64(requestDelay))
			for range 5 {
				w.commitEvents("crew", 400, 0)
			}
			if err := archiver.Flush(t.Context()); expectedError != "" {
				require.ErrorContains(t, err, expectedError)
			} else if assert.NoError(t, err) {
				require.EqualValues(t, 2000, w.readArchivedHead("crew").GetSeq())
			}
		})
	}
}

func TestNewLeaderInheritsTheLag(t *testing.T) {
	for _, healthyDuration := range []time.Duration{0, time.Minute + time.Second} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			outageTime := time.Now().Add(healthyDuration)
			w.chooseFate = func(*replica, string) (requestFate, time.Duration, time.Duration) {
				if time.Now().Before(outageTime) {
					return fateSuccess, 0, 0
				}
				return fateLostRequest, 0, 0
			}
			w.electLeader()
			time.Sleep(time.Until(outageTime))
			w.commitEvents("crew", 1, 0)
			time.Sleep(time.Minute)
			former := w.leader.Load().archiver
			w.electLeader()
			time.Sleep(time.Second)
			successor := w.leader.Load().archiver
			former.MergeLags(successor.ListLags([]uint64{0}), time.Now())
			successor.LoadLags(former.ListLags([]uint64{0}), time.Now())
			for _, archiver := range []*Archiver{former, successor} {
				assert.InDelta(t, 62, archiver.GetStatus().LagSeconds, 1)
				assert.True(t, archiver.GetStatus().IsLagging)
			}
		})
	}
}

// offerLoad pushes about 80 KB a second for duration, and returns the time of each admitted push by the head after it.
func (w *world) offerLoad(archiver *Archiver, duration time.Duration) (commitTimes map[uint64]time.Time, refusalCount int) {
	const eventCount, eventSize = 40, 100
	commitTimes = map[uint64]time.Time{}
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(50 * time.Millisecond) {
		if archiver.ChargePush(0, "crew", "device", eventCount*eventSize, true) {
			w.commitEvents("crew", eventCount, 0)
			commitTimes[w.readHead("crew").Seq] = time.Now()
		} else {
			refusalCount++
		}
	}
	return commitTimes, refusalCount
}

func TestPushesCannotOutrunAWorkingArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.objects.observeChange = nil
		var isDown atomic.Bool
		w.chooseFate = func(*replica, string) (requestFate, time.Duration, time.Duration) {
			if isDown.Load() {
				return fateLostRequest, time.Minute, 0
			}
			return fateSuccess, 400 * time.Millisecond, 0
		}
		archiver, _ := w.startDeposableLeader()
		commitTimes, refusalCount := w.offerLoad(archiver, time.Minute)
		require.Positive(t, refusalCount)
		archivedSeq := w.readArchivedHead("crew").GetSeq()
		completeTime, _ := w.openReader().GetCompleteTime()
		for seq, commitTime := range commitTimes {
			require.True(t, seq <= archivedSeq || time.Since(commitTime) < 30*time.Second, "event %d is %v old", seq, time.Since(commitTime))
			require.True(t, seq <= archivedSeq || !commitTime.Before(completeTime), "event %d precedes the complete time", seq)
		}
		assert.Less(t, time.Since(completeTime), time.Minute)
		assert.True(t, archiver.ChargePush(0, "other", "device", 1<<20, true))

		isDown.Store(true)
		time.Sleep(5 * time.Second)
		_, refusalCount = w.offerLoad(archiver, 5*time.Second)
		assert.Zero(t, refusalCount)
	})
}

func TestPushesCannotOutrunASlowArchive(t *testing.T) {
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

func TestShutdownWaitsForALargeUploadOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.limits, w.objects.observeChange = defaultLimits, nil
		var isSlow atomic.Bool
		w.chooseFate = func(*replica, string) (requestFate, time.Duration, time.Duration) {
			if isSlow.Swap(false) {
				// The request takes twice this delay.
				return fateSuccess, 3 * time.Second, 0
			}
			return fateSuccess, 0, 0
		}
		archiver, _ := w.startDeposableLeader()
		for range 10 {
			w.commitEvents("crew", 4000, 0)
		}
		isSlow.Store(true)
		archiver.BeginShutdown()
		require.NoError(t, archiver.Flush(t.Context()))
		require.EqualValues(t, 40_000, w.readArchivedHead("crew").GetSeq())
	})
}

func TestLateAttemptResetsTheLagOnlyInAConfirmedTerm(t *testing.T) {
	for _, hasSuccessor := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			var isDeposed atomic.Bool
			w.configure = func(config *Config) {
				config.ConfirmLeadership = func(context.Context, uint64, uint64) error {
					if isDeposed.Load() {
						return ErrNotLeader
					}
					return nil
				}
			}
			w.electLeader()
			time.Sleep(time.Minute + time.Second)
			// Occupied slots delay the attempts as a pause does.
			archiver := w.leader.Load().archiver
			var releases []func()
			for range archiver.uploadSlots.capacity {
				release, err := archiver.uploadSlots.acquire(t.Context(), time.Time{}, 1, 0)
				require.NoError(t, err)
				releases = append(releases, release)
			}
			isDeposed.Store(hasSuccessor)
			time.Sleep(time.Minute)
			for _, release := range releases {
				release()
			}
			time.Sleep(2 * DefaultInterval)
			age := archiver.ListLags([]uint64{0})[0].Age
			assert.Equal(t, hasSuccessor, age > DefaultInterval, "the lag is %v", age)
			assert.Equal(t, hasSuccessor, age > time.Minute+2*DefaultInterval, "the lag is %v", age)
		})
	}
}
