package runner

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

const millisecond = time.Millisecond

func loadWorkload(t testing.TB, name string, overrides Overrides) *workload.Workload {
	config := Config{WorkloadPath: "../../../workloads/" + name, Scale: 1, Overrides: overrides, Share: Share{GeneratorCount: 1}}
	w, err := config.loadWorkload()
	require.NoError(t, err)
	return w
}

func TestOverridesChangeWorkload(t *testing.T) {
	w := loadWorkload(t, "chaos.json", Overrides{
		EventRate: new(1200.0), WriterCount: new(10), Seed: new(int64(9)), SkipsFaults: true,
		ExtraFaults: []string{`{"at_s": 1, "for_s": 2, "action": "pause", "targets": ["all"], "group": "crew"}`},
	})
	require.Equal(t, []float64{1200, 2}, []float64{w.Groups[0].EventRate, w.Groups[1].EventRate})
	require.Equal(t, []int{10, 5}, []int{w.Groups[0].WriterCount, w.Groups[1].WriterCount})
	require.EqualValues(t, 9, w.Seed)
	require.Equal(t, []workload.Fault{{
		Start: time.Second, End: 3 * time.Second, ResolveTime: time.Second, Action: workload.Pause, Targets: []workload.Role{workload.AllNodes}, GroupIndex: 1,
	}}, w.Faults)
}

func TestSharesCoverEveryStoreOnceAndAreBalanced(t *testing.T) {
	const generatorCount, descriptorLimit = 7, 20_000
	w := loadWorkload(t, "fleet.json", Overrides{})
	require.NoError(t, w.Scale(0.1))
	for _, scope := range []app.ConflictScope{app.StoreScope, app.KeyScope} {
		isAssigned, loads := map[storeIndex]bool{}, make([]float64, generatorCount)
		for index := range generatorCount {
			config := Config{ConflictScope: scope, SDKShare: 1, Share: Share{GeneratorCount: generatorCount, GeneratorIndex: &index}}
			assignments, err := config.listAssignments(w, config.divideAmongGenerators(w, nil), descriptorLimit)
			require.NoError(t, err)
			for _, work := range assignments {
				loads[index] += work.Share.EstimatedCores
				require.Less(t, work.Share.DeviceCount, 17_000)
				for _, store := range work.Stores {
					require.False(t, isAssigned[store])
					isAssigned[store] = true
					require.True(t, store.Group != 0 || len(work.Stores) == 1, "a depot shares its process")
				}
			}
		}
		require.Len(t, isAssigned, 5+20+107+19_868)
		require.InEpsilon(t, slices.Min(loads), slices.Max(loads), 0.01)
	}
	config := &Config{Share: Share{GeneratorCount: 1}}
	_, err := config.listAssignments(w, config.divideAmongGenerators(w, nil), 600)
	require.ErrorContains(t, err, `store "depot-0" needs 315 connections`)
}

func TestPlacementGivesEachGeneratorFewNodesAndAnEqualLoad(t *testing.T) {
	const setCount, storePrefix = 36, "run1-"
	w, placement := loadWorkload(t, "fleet.json", Overrides{}), &Placement{}
	for partition := range uint64(1080) {
		firstID := 3*(partition%setCount) + 1
		placement.Replicas = append(placement.Replicas, []uint64{firstID, firstID + 1, firstID + 2})
	}
	divide := func(partCount int, groupNames ...string) [][]costedStore {
		config := Config{ConflictScope: app.KeyScope, Share: Share{GroupNames: groupNames}}
		return placement.divideStores(config.listStores(w), storePrefix, partCount)
	}
	for _, part := range divide(50, "depot") {
		require.Len(t, part, 1)
	}
	for _, part := range divide(72, "branch", "crew") {
		require.InEpsilon(t, (1070*33+198_680*7)/72, sumWeights(part, countConnections), 0.1)
	}
	isAssigned, loads := map[string]bool{}, []float64{}
	for _, part := range divide(48, "regional", "branch", "crew") {
		firstIDs, regionalCount := map[uint64]bool{}, 0
		for _, store := range part {
			isAssigned[store.Name()], firstIDs[placement.findReplicas(storePrefix + store.Name())[0]] = true, true
			if store.Group.Name == "regional" {
				regionalCount++
			}
		}
		require.GreaterOrEqual(t, len(firstIDs), sharedSetCount)
		require.LessOrEqual(t, len(firstIDs), 2*sharedSetCount)
		require.InDelta(t, 4, regionalCount, 2)
		require.True(t, slices.IsSortedFunc(part, func(a, b costedStore) int { return cmp.Compare(b.load, a.load) }))
		loads = append(loads, sumWeights(part, getLoad))
	}
	require.Len(t, isAssigned, 200_000-50)
	require.InEpsilon(t, slices.Min(loads), slices.Max(loads), 0.3)
}

func TestLeanSharesOfWholeFleetFitDescriptorsAndNeedLessMemory(t *testing.T) {
	w := loadWorkload(t, "fleet.json", Overrides{})
	var heapSizes [2]float64
	for share := range heapSizes {
		config := Config{ConflictScope: app.KeyScope, SDKShare: float64(share), Share: Share{GeneratorCount: 50, GeneratorIndex: new(7)}}
		assignments, err := config.listAssignments(w, config.divideAmongGenerators(w, nil), 20_000)
		require.NoError(t, err)
		deviceCount := 0
		for _, work := range assignments {
			require.Less(t, work.Share.DeviceCount, 17_000)
			require.True(t, work.LoopCount >= 1 && work.LoopCount <= work.Share.CoreCount)
			deviceCount += work.Share.DeviceCount
		}
		require.InEpsilon(t, 30_000, deviceCount, 0.05)
		heapSizes[share] = sumWeights(config.listStores(w), config.estimateHeapSize)
	}
	require.Less(t, heapSizes[0], heapSizes[1]/2)
}

func TestShareSelectsSDKDevices(t *testing.T) {
	store := workload.NewGenerator(loadWorkload(t, "fleet.json", Overrides{})).NewStore(1, 0)
	countSDKDevices := func(config Config) (deviceCount int) {
		for index := range store.Group.DeviceCount {
			if config.usesSDK(store, new(store.GetDevice(index))) {
				deviceCount++
			}
		}
		return deviceCount
	}
	require.Equal(t, 300, countSDKDevices(Config{SDKShare: 1}))
	require.InDelta(t, 90, countSDKDevices(Config{SDKShare: 0.3}), 25)
	require.Equal(t, 2, countSDKDevices(Config{}), "two devices have readers")
	require.Equal(t, 250, countSDKDevices(Config{HasSnapshots: true}), "250 devices have offline periods")
}

func TestEachNodeIsMeasuredByOneGenerator(t *testing.T) {
	w := loadWorkload(t, "fleet.json", Overrides{})
	for nodeIndex := range 10 {
		generatorCount := 0
		for index := range 8 {
			share := Share{GroupNames: [][]string{{"depot"}, {"crew"}}[index/4], GeneratorCount: 4, GeneratorIndex: new(index % 4)}
			if share.measuresNode(w, nodeIndex) {
				generatorCount++
			}
		}
		require.Equal(t, 1, generatorCount)
	}
}

func newTestRecord(seq uint64) client.Record {
	return client.Record{Event: client.LogEvent{Seq: seq, Data: fmt.Appendf(nil, `{"a":0,"id":"%036d"}`, seq)}}
}

func TestAckGapsCountOnlyTimeWithWaitingEvents(t *testing.T) {
	var line timeline
	// Event 3 waits from 900 ms, although event 2 is confirmed before it.
	for index, times := range [][2]time.Duration{{0, 10 * millisecond}, {1000 * millisecond, 1400 * millisecond}, {900 * millisecond, 1401 * millisecond}} {
		record := newTestRecord(uint64(index + 1))
		line.addCommit(record.Data, timedEvent{serverTime: times[0]})
		line.addDelivery(times[1], []client.Record{record})
		line.addDelivery(time.Hour, []client.Record{record})
	}
	require.Equal(t, []report.AckGap{{StartS: 0.9, DurationMs: 500}, {StartS: 1.4, DurationMs: 1}}, line.listAckGaps(100*millisecond, time.Minute))
}

func TestReleasingEventsKeepsAckGaps(t *testing.T) {
	var kept, released timeline
	random := rand.New(rand.NewPCG(1, 2))
	const eventCount, pendingCount = 2000, 5
	now := time.Duration(0)
	for seq := uint64(1); seq <= eventCount+pendingCount; seq++ {
		event := timedEvent{serverTime: now + time.Duration(random.IntN(600))*millisecond}
		now += time.Duration(random.Int64N(int64(100 * millisecond)))
		for _, line := range []*timeline{&kept, &released} {
			if line.addCommit(newTestRecord(seq).Data, event); seq > pendingCount {
				timed := line.addDelivery(now, []client.Record{newTestRecord(seq - pendingCount)})
				require.Equal(t, now, timed.events[seq-pendingCount-timed.firstSeq].confirmedTime)
			}
		}
		released.releaseEvents(seq-min(seq, random.Uint64N(20)), time.Second, time.Hour)
	}
	require.Less(t, len(released.confirmed), 30)
	require.EqualValues(t, eventCount, released.getHeadSeq())
	require.Len(t, kept.listAckGaps(time.Second, time.Hour), maxAckGapCount)
	require.Equal(t, kept.listAckGaps(time.Second, time.Hour), released.listAckGaps(time.Second, time.Hour))
}

// newTestStore returns a store without SDKs, whose links have a round trip of 20 ms.
func newTestStore(t testing.TB, offlineRules ...workload.OfflineRule) *storeRun {
	w := loadWorkload(t, "lan.json", Overrides{})
	w.Networks[0].RoundTripMs, w.Groups[0].OfflineRules = workload.NewConstant(20), offlineRules
	s := &storeRun{
		generator: &generator{clock: link.NewClock()}, Store: app.NewStore(workload.NewGenerator(w).NewStore(0, 0), "store", app.KeyScope),
		statistics: newGroupStatistics(w, nil), recorder: new(history.Recorder).OpenStore("store", history.Preload{}),
	}
	for index := range 3 {
		s.devices = append(s.devices, newDevice(s, index, nil))
	}
	return s
}

func TestLatenciesExcludeOnlyWhatTheFormatExcludes(t *testing.T) {
	s := newTestStore(t, workload.OfflineRule{FirstDevice: 2, DeviceCount: 1, From: 6 * time.Second, UntilSeconds: workload.NewConstant(7)})
	s.devices[2].catchUps[0].endTime = 8 * time.Second
	// In the warm-up, measured, with device 2 offline, with device 2 catching up, measured.
	for index, seconds := range []float64{1, 5, 6.5, 7.5, 8.5} {
		scheduledTime := workload.ToDuration(seconds)
		records, now := []client.Record{newTestRecord(uint64(index + 1))}, scheduledTime+50*millisecond
		s.timeline.addCommit(records[0].Data, timedEvent{scheduledTime: scheduledTime, serverTime: scheduledTime + 10*millisecond, isSampled: true})
		for _, d := range s.devices {
			d.addLatencies(now, records, s.timeline.addDelivery(now, records))
		}
	}
	var group report.Group
	s.statistics.addTo(&group, s.Workload.Networks)
	require.EqualValues(t, 4+2, group.LatencyMs.Count())
	require.EqualValues(t, 2, group.Windows[0].LatencyMs.Count())
	require.InDelta(t, 50, group.LatencyMs.Max(), 1e-6)
	require.InDelta(t, 30, group.Networks["lan>lan"].ExcessMs.Max(), 1e-6)
}

func TestWriterIsStarvedOnlyAfterItsDownload(t *testing.T) {
	d := newTestStore(t, workload.OfflineRule{DeviceCount: 1, From: 6 * time.Second, UntilSeconds: workload.NewConstant(7)}).devices[0]
	require.False(t, d.isStarved(), "it has committed nothing")
	d.firstWaitTime = 7 * time.Second
	d.unresolvedTimes, d.catchUps[0].hasStarted, d.catchUps[0].headSeq = []time.Duration{6 * time.Second}, true, d.deliveredSeq+1
	d.updateCatchUps(10 * time.Second)
	require.False(t, d.isStarved(), "it is still downloading")
	d.deliveredSeq++
	d.updateCatchUps(14 * time.Second)
	require.True(t, d.isStarved(), "the event that it committed offline has no outcome")
	d.hasOutcome = true
	require.False(t, d.isStarved())
}

func TestOutcomeGapExcludesTimeWithoutEventsOrLink(t *testing.T) {
	d := newTestStore(t, workload.OfflineRule{DeviceCount: 1, From: 16 * time.Second, UntilSeconds: workload.NewConstant(18)}).devices[0]
	d.unresolvedTimes = []time.Duration{10 * time.Second}
	d.endOutcomeGap(12 * time.Second)
	require.Equal(t, 2*time.Second, d.longestOutcomeGap)
	d.endOutcomeGap(15 * time.Second)
	require.Equal(t, 3*time.Second, d.longestOutcomeGap, "it counts from the previous outcome")
	d.catchUps[0].downloadEndTime = 19 * time.Second
	d.endOutcomeGap(23 * time.Second)
	require.Equal(t, 4*time.Second, d.longestOutcomeGap, "it counts from the end of the download")
	require.Equal(t, 3*time.Second, d.connectedOutcomeGap)
}
