package runner

import (
	"cmp"
	"fmt"
	"slices"
	"syscall"

	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

const (
	// The CPU time of a machine, in microseconds and with its network stack, for a commit, for
	// a frame and each event in it, and for a second of an idle device. See journal/harness.md.
	commitCost, frameCost, deliveryCost, deviceCost = 130, 45, 0.25, 5
	// replayCost is added to each commit in store scope.
	replayCost = 400
	// maxFrameRate is the frames per second above which a loaded node coalesces them.
	maxFrameRate = 40
	// catchUpSeconds is the time over which the cost of a backlog is spread.
	catchUpSeconds = 60

	// Stores above busyStoreLoad allocate so much that they get their own process, if the collector
	// would otherwise scan more than maxIdleDeviceCount devices of other stores in each cycle.
	busyStoreLoad, maxIdleDeviceCount = 700_000, 2000
	// reservedDescriptorCount covers requests and files, and descriptorsPerDevice the second
	// connections and those that are closing.
	reservedDescriptorCount, descriptorsPerDevice = 8 * requestCount, 1.15
)

// assignment is the work of one process.
type assignment struct {
	Share  report.Share
	Stores []storeIndex
	// ProcessCount covers this machine.
	ProcessCount int
}

type storeIndex struct{ Group, Store int }

// listGroups returns the groups that s selects, in the workload's order.
func (s *Share) listGroups(w *workload.Workload) (names []string) {
	for _, group := range w.Groups {
		if len(s.GroupNames) == 0 || slices.Contains(s.GroupNames, group.Name) {
			names = append(names, group.Name)
		}
	}
	return names
}

// measuresNode divides the nodes among the generators of the first group.
func (s *Share) measuresNode(w *workload.Workload, nodeIndex int) bool {
	return (s.GeneratorIndex == nil || *s.GeneratorIndex == nodeIndex%s.GeneratorCount) && s.listGroups(w)[0] == w.Groups[0].Name
}

// costedStore is a store with the generator's CPU time for it, in microseconds per second.
type costedStore struct {
	*workload.Store
	load float64
}

func estimateLoad(store *workload.Store, scope app.ConflictScope) float64 {
	eventCost := float64(commitCost)
	if scope == app.StoreScope {
		eventCost += replayCost
	}
	// The conversions prevent a fused multiply-add, which only some processors have.
	frameRate := maxFrameRate * store.EventRate / (maxFrameRate + store.EventRate)
	deviceLoad := float64(frameRate*frameCost) + float64(store.EventRate*deliveryCost) + deviceCost
	load := float64(store.EventRate*eventCost) + float64(deviceLoad*float64(store.Group.DeviceCount))
	if len(store.Group.OfflineRules) == 0 {
		return load
	}
	for index := range store.Group.DeviceCount {
		device := store.GetDevice(index)
		backlogCost := float64(float64(store.PreloadCount-device.StartSeq) * deliveryCost)
		load += (backlogCost + float64(float64(device.PendingCount)*eventCost)) / catchUpSeconds
	}
	return load
}

func countConnections(store costedStore) float64 {
	connectionCount := store.Group.DeviceCount
	for _, rule := range store.Group.ReaderRules {
		connectionCount += rule.ReaderCount
	}
	return float64(connectionCount)
}

func getLoad(store costedStore) float64 { return store.load }

func sumWeights(stores []costedStore, getWeight func(costedStore) float64) (sum float64) {
	for _, store := range stores {
		sum += getWeight(store)
	}
	return sum
}

// divideStores gives each store in turn to the lightest of partCount parts.
func divideStores(stores []costedStore, partCount int, getWeight func(costedStore) float64) [][]costedStore {
	parts, weights := make([][]costedStore, partCount), make([]float64, partCount)
	for _, store := range stores {
		lightest := slices.Index(weights, slices.Min(weights))
		parts[lightest], weights[lightest] = append(parts[lightest], store), weights[lightest]+getWeight(store)
	}
	return parts
}

// listStores returns the stores of the selected groups, by descending load.
func (c *Config) listStores(w *workload.Workload) (stores []costedStore) {
	generator, names := workload.NewGenerator(w), c.listGroups(w)
	for groupIndex, group := range w.Groups {
		for index := 0; index < group.StoreCount && slices.Contains(names, group.Name); index++ {
			store := generator.NewStore(groupIndex, index)
			stores = append(stores, costedStore{store, estimateLoad(store, c.ConflictScope)})
		}
	}
	slices.SortStableFunc(stores, func(a, b costedStore) int { return cmp.Compare(b.load, a.load) })
	return stores
}

// divideAmongProcesses takes one generator's stores, by descending load. It returns at least one part.
func divideAmongProcesses(stores []costedStore, maxConnectionCount float64) (parts [][]costedStore) {
	classes := [][]costedStore{stores}
	busyCount := slices.IndexFunc(stores, func(store costedStore) bool { return store.load < busyStoreLoad })
	if busyCount > 0 && sumWeights(stores[busyCount:], countConnections) > maxIdleDeviceCount {
		classes = [][]costedStore{stores[:busyCount], stores[busyCount:]}
	}
	for _, class := range classes {
		for count := 1; ; count++ {
			candidates := divideStores(class, count, countConnections)
			if count >= len(class) || !slices.ContainsFunc(candidates, func(part []costedStore) bool { return sumWeights(part, countConnections) > maxConnectionCount }) {
				parts = append(parts, candidates...)
				break
			}
		}
	}
	return parts
}

// listAssignments returns the work of each process on this machine. Every machine computes
// the same division among the generators. A store is never split, so each latency is the
// difference of two readings of one monotonic clock.
func (c *Config) listAssignments(w *workload.Workload, descriptorLimit int) (assignments []assignment, err error) {
	stores, maxConnectionCount := c.listStores(w), float64(descriptorLimit-reservedDescriptorCount)/descriptorsPerDevice
	for _, store := range stores {
		if countConnections(store) > maxConnectionCount {
			return nil, fmt.Errorf("store %q needs %.0f connections, but a process may open only %d descriptors: raise ulimit -n",
				store.Name(), countConnections(store), descriptorLimit)
		}
	}
	for index, share := range divideStores(stores, c.GeneratorCount, getLoad) {
		if c.GeneratorIndex != nil && *c.GeneratorIndex != index {
			continue
		}
		parts := divideAmongProcesses(share, maxConnectionCount)
		for processIndex, part := range parts {
			added := assignment{Share: report.Share{
				Groups: c.listGroups(w), Index: index, Count: c.GeneratorCount, ProcessIndex: processIndex, StoreCount: len(part),
				EstimatedCores: sumWeights(part, getLoad) / 1e6,
			}}
			for _, store := range part {
				added.Stores = append(added.Stores, storeIndex{store.GroupIndex, store.Index})
				added.Share.DeviceCount += store.Group.DeviceCount
			}
			assignments = append(assignments, added)
		}
	}
	for index := range assignments {
		assignments[index].ProcessCount = len(assignments)
	}
	return assignments, nil
}

func readDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur, 1<<30))
}
