package placement

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testCapacity = 1 << 40

func newSizedFleet(t *testing.T, seed uint64, nodeCount, partitionCount int) *fleet {
	f := newFleet(t, seed, buildMap(t, nodeCount, nodeCount, partitionCount))
	f.sizes, f.capacities = map[int]uint64{}, map[uint64]uint64{}
	for _, node := range f.current.nodes {
		f.capacities[node.ID] = testCapacity
	}
	return f
}

// settleSizes returns the utilization by node ID, once nothing moves any more.
func (f *fleet) settleSizes() map[uint64]float64 {
	f.run(10 * time.Minute)
	version := f.current.Version
	f.run(2 * time.Minute)
	require.Equal(f.t, version, f.current.Version, "replicas keep moving")
	utilizations := map[uint64]float64{}
	for index, group := range f.current.groups {
		for _, nodeID := range group.Replicas {
			utilizations[nodeID] += float64(f.sizes[index]) / float64(f.capacities[nodeID])
		}
	}
	return utilizations
}

func TestUnevenPartitionsAndDisksEndUpEquallyFull(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f := newSizedFleet(t, seed, 8, 128)
			f.capacities[1], f.capacities[2] = testCapacity/4, 2*testCapacity
			var totalSize, totalCapacity uint64
			for index := range 128 {
				size := f.random.ExpFloat64()
				f.sizes[index] = uint64(size * size * testCapacity / 250)
				totalSize += DefaultReplicaCount * f.sizes[index]
			}
			for _, capacity := range f.capacities {
				totalCapacity += capacity
			}
			for nodeID, utilization := range f.settleSizes() {
				require.LessOrEqual(t, utilization, float64(totalSize)/float64(totalCapacity)+sizeTolerance, "node %d", nodeID)
			}
		})
	}
}

func TestOtherPartitionsLeaveTheDisksThatOneStoreFills(t *testing.T) {
	f := newSizedFleet(t, 1, 6, 128)
	f.sizes[7] = testCapacity / 2
	f.settleSizes()
	require.EqualValues(t, 1, f.current.Version, "moving empty partitions gains nothing yet")

	f.sizes[7] = testCapacity / 10 * 8
	fullNodes := f.current.groups[7].Replicas
	f.settleSizes()
	require.Equal(t, fullNodes, f.current.groups[7].Replicas)
	for index, group := range f.current.groups[:128] {
		require.Equal(t, index == 7, slices.ContainsFunc(group.Replicas, func(nodeID uint64) bool { return slices.Contains(fullNodes, nodeID) }), "partition %d", index)
	}
}

func TestRebuildFillsNoDisk(t *testing.T) {
	f := newSizedFleet(t, 1, 5, 20)
	for index := range 20 {
		f.sizes[index] = testCapacity / 20
	}
	f.capacities[2], f.isDown[1] = testCapacity/10*7, true
	utilizations := f.settleSizes()
	require.Zero(t, utilizations[1])
	require.LessOrEqual(t, utilizations[2], 1.0)
}

func TestPrefixSumCountsEachPartitionOnceAcrossLeaderChanges(t *testing.T) {
	f := newFleet(t, 1, buildMap(t, 3, 3, 2))
	f.controller.receiveRequest(1, 0, Request{Action: ActionSetQuota, Quota: Quota{QuotaPrefix, "a/", 100}, BaseVersion: 1})
	f.run(time.Second)
	reportSize := func(nodeID, size uint64, groups ...uint64) uint64 {
		f.now += time.Second
		incoming := &report{Prefixes: prefixReport{groups, map[string]uint64{"a/": size}}}
		for _, group := range groups {
			incoming.LedGroups = append(incoming.LedGroups, groupReport{Group: group})
		}
		f.controller.receiveReport(f.now, nodeID, incoming)
		return f.controller.describeQuotas(f.current)[0].UsedBytes
	}
	require.EqualValues(t, 60, reportSize(1, 60, 0))
	require.EqualValues(t, 90, reportSize(2, 30, 1))
	require.EqualValues(t, 90, reportSize(3, 60, 0), "node 1 has stopped reporting")
	require.Empty(t, f.controller.prefixSums.fullSizes)
	require.EqualValues(t, 110, reportSize(2, 50, 1))
	require.EqualValues(t, 110, reportSize(2, 0), "partition 1 has no leader")
	require.Equal(t, map[string]uint64{"a/": 110}, f.controller.prefixSums.fullSizes)
	require.EqualValues(t, 70, reportSize(3, 70, 0, 1), "a store was deleted")
	require.Empty(t, f.controller.prefixSums.fullSizes)
}

func TestQuotaChanges(t *testing.T) {
	c := newFleet(t, 1, buildMap(t, 3, 3, 2)).controller
	initial, current := c.current, c.current
	change := func(action Action, quota Quota, baseVersion uint64) *response {
		current = current.clone(current.Version + 1)
		return c.changeQuota(current, Request{Action: action, Quota: quota, BaseVersion: baseVersion})
	}
	for _, quota := range []Quota{{QuotaPerStore, "", 10}, {QuotaPerStore, "a/", 20}, {QuotaStore, "a/large", 30}, {QuotaPrefix, "a", 50}} {
		require.Empty(t, change(ActionSetQuota, quota, current.Version).Refusal)
	}
	require.True(t, change(ActionSetQuota, Quota{QuotaStore, "a/large", 5}, 2).IsOutdated, "a late copy")
	for _, quota := range []Quota{{"other", "a", 1}, {QuotaStore, "", 1}, {QuotaPrefix, "a\x00", 1}, {QuotaPrefix, "a", 0}} {
		require.NotEmpty(t, change(ActionSetQuota, quota, current.Version).Refusal, quota)
	}

	updated, err := initial.applyDelta(current.buildDelta(initial.Version))
	require.NoError(t, err)
	decoded := &Map{}
	require.NoError(t, json.Unmarshal(mustMarshal(updated), decoded))
	m := &Manager{current: decoded}
	for storeID, maxSize := range map[string]uint64{"b": 10, "a/small": 20, "a/large": 30} {
		_, isReached := m.FindReachedQuota(storeID, maxSize-1)
		require.False(t, isReached, storeID)
		reached, _ := m.FindReachedQuota(storeID, maxSize)
		require.Equal(t, maxSize, reached.MaxBytes, storeID)
	}
	m.fullPrefixSizes = map[string]uint64{"a": 50}
	reached, _ := m.FindReachedQuota("a/new", 0)
	require.Equal(t, QuotaPrefix, reached.Kind)
}
