package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

// Placement is a record of a cluster's replicas, by which generators divide the stores. Each
// generator would get another answer from a cluster whose replicas move, so one publishes it.
type Placement struct {
	// Replicas holds the sorted node IDs of each partition.
	Replicas [][]uint64
}

func (e *endpoint) readPlacement(ctx context.Context, partitionCount int) (*Placement, error) {
	placement := &Placement{Replicas: make([][]uint64, partitionCount)}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestCount)
	for number, isAsked := 0, map[int]bool{}; len(isAsked) < partitionCount; number++ {
		storeID := "placement-" + strconv.Itoa(number)
		if partition := findPartition(storeID, partitionCount); !isAsked[partition] {
			isAsked[partition] = true
			group.Go(func() error {
				var status storeStatus
				err := e.anyNodes[partition%len(e.anyNodes)].CallJSON(ctx, http.MethodGet, formatStoreStatusPath(storeID), nil, &status)
				placement.Replicas[partition] = status.Replicas
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("read the replicas of a partition: %w", err)
	}
	return placement, nil
}

func encodeJSON(value any) []byte {
	data, _ := json.Marshal(value) // The callers pass only finite numbers and strings.
	return data
}

func formatDigest(data []byte) string { return fmt.Sprintf("%016x", xxh3.Hash(data)) }

// GetDigest identifies p.
func (p *Placement) GetDigest() string { return formatDigest(encodeJSON(p)) }

// ListSets returns the distinct sets of replicas, sorted.
func (p *Placement) ListSets() [][]uint64 {
	return slices.CompactFunc(slices.SortedFunc(slices.Values(p.Replicas), slices.Compare), slices.Equal)
}

func (p *Placement) findReplicas(storeID string) []uint64 {
	return p.Replicas[findPartition(storeID, len(p.Replicas))]
}

// sharedSetCount is the number of replica sets whose small stores share their generators. All devices
// of such a store are on its leader, and one machine would need seconds for the handshakes of a lost node.
const sharedSetCount = 3

// divideStores gives each of partCount parts an equal load from consecutive replica sets, so that a
// generator exchanges packets with few nodes. It takes and returns stores by descending load.
func (p *Placement) divideStores(stores []costedStore, storePrefix string, partCount int) [][]costedStore {
	type class struct{ setIndex, groupIndex int }
	type position struct {
		class
		storeIndex int
		// rank is first a hash, and then the position within the class.
		rank uint64
	}
	sets, storeCounts, positions := p.ListSets(), map[class]uint64{}, make([]position, len(stores))
	unitCount := len(sets)
	if slices.ContainsFunc(stores, func(store costedStore) bool { return store.Group.DeviceCount <= maxSteeredDeviceCount }) {
		unitCount = max(1, len(sets)/sharedSetCount)
	}
	for index, store := range stores {
		storeID := storePrefix + store.Name()
		setIndex, _ := slices.BinarySearchFunc(sets, p.findReplicas(storeID), slices.Compare)
		positions[index] = position{class{setIndex * unitCount / len(sets), store.GroupIndex}, index, xxh3.HashString(storeID)}
	}
	// In the order of their loads, one part of a set would get the many devices of all its quiet stores.
	slices.SortFunc(positions, func(a, b position) int { return cmp.Compare(a.rank, b.rank) })
	for index := range positions {
		at := &positions[index]
		at.rank = storeCounts[at.class]
		storeCounts[at.class]++
	}
	// The groups of a set are interleaved, so that every part of it gets its share of a storm and of the connections.
	getFraction := func(at position) float64 { return (float64(at.rank) + 0.5) / float64(storeCounts[at.class]) }
	slices.SortStableFunc(positions, func(a, b position) int {
		if a.setIndex != b.setIndex {
			return a.setIndex - b.setIndex
		}
		return cmp.Compare(getFraction(a), getFraction(b))
	})
	partIndexes, partLoad, precedingLoad := make([]int, len(stores)), sumWeights(stores, getLoad)/float64(partCount), 0.0
	for _, at := range positions {
		load := stores[at.storeIndex].load
		partIndexes[at.storeIndex] = min(int((precedingLoad+load/2)/partLoad), partCount-1)
		precedingLoad += load
	}
	parts := make([][]costedStore, partCount)
	for index, store := range stores {
		parts[partIndexes[index]] = append(parts[partIndexes[index]], store)
	}
	return parts
}
