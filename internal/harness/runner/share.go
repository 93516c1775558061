package runner

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sort"
	"syscall"

	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

const (
	// The CPU time of a machine, in microseconds and with its network stack, for a commit, for
	// a frame and each event in it, and for a second of an idle device. See journal/fleet-generators.md.
	commitCost, frameCost, deliveryCost, deviceCost = 300, 55, 0.25, 35
	// replayCost is added to each delivery in store scope, and backlogCost is for one in a catch-up.
	// Half of replayCost is headroom, since a late replay lengthens the queue that all devices replay.
	replayCost, backlogCost = 3.6, 0.7
	// maxFrameRate is the frames per second that a loaded node approaches for a busy store.
	maxFrameRate = 20
	// catchUpSeconds is the time over which the cost of a backlog is spread.
	catchUpSeconds = 60

	// A generator with an index, or with more than maxSingleProcessDeviceCount devices, has separate processes for the
	// stores above each of these loads. They allocate much, and each collection would scan all other devices.
	busyStoreLoad, mediumStoreLoad, maxSingleProcessDeviceCount = 900_000, 150_000, 2000
	// singleThreadLoad leaves a thread mostly idle. During a collection, each goroutine that wakes up
	// must scan at least 64 KiB, which multiplies the cost of a small store's frame.
	// Lean devices have no goroutines, and each further process costs the ticks of its loop.
	singleThreadLoad, leanSingleThreadLoad = 170_000, 400_000
	// Stores with a burst of minOverloadFactor run in processes of their own.
	minOverloadFactor = 8
	// leanLoadShare is the CPU time of a lean device, relative to an SDK instance.
	leanLoadShare = 0.6
	// A frame costs the SDK several times what it costs a loop, so one for coresPerLoop is mostly idle.
	// Lean devices run on the loops, and get one for each loopLoad, which leaves it half idle.
	coresPerLoop, loopLoad = 3, 1_600_000
	// reservedDescriptorCount covers requests and files, and descriptorsPerDevice the second
	// connections and those that are closing.
	reservedDescriptorCount, descriptorsPerDevice = 8 * requestCount, 1.15
)

// assignment is the work of one process.
type assignment struct {
	Share        report.Share
	Stores       []storeIndex
	HeapSize     float64
	PreloadCount int64
	LoopCount    int
	// ProcessCount covers this machine.
	ProcessCount int
	// IsBackground makes the process yield to the others, because a catch-up takes all the time that it gets.
	IsBackground bool
	// IsBatching is that of link.Loop.
	IsBatching bool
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
	eventCost := deliveryCost
	if scope == app.StoreScope {
		eventCost += replayCost
	}
	// The conversions prevent a fused multiply-add, which only some processors have.
	frameRate := maxFrameRate * store.EventRate / (maxFrameRate + store.EventRate)
	deviceLoad := float64(frameRate*frameCost) + float64(store.EventRate*eventCost) + deviceCost
	load := float64(store.EventRate*commitCost) + float64(deviceLoad*float64(store.Group.DeviceCount))
	for index := 0; index < store.Group.DeviceCount && len(store.Group.OfflineRules) > 0; index++ {
		device := store.GetDevice(index)
		load += (float64(float64(store.PreloadCount-device.StartSeq)*backlogCost) + float64(device.PendingCount*commitCost)) / catchUpSeconds
	}
	return load
}

// interpolate returns the mean over both kinds of devices.
func (c *Config) interpolate(sdkValue, leanValue float64) float64 {
	return c.SDKShare*sdkValue + (1-c.SDKShare)*leanValue
}

// scaleLoad takes a result of estimateLoad, which assumes SDK instances.
func (c *Config) scaleLoad(load float64) float64 { return c.interpolate(load, load*leanLoadShare) }

func (c *Config) countLoops(load float64, coreCount int) int {
	if c.SDKShare == 1 {
		return (coreCount + coresPerLoop - 1) / coresPerLoop
	}
	return min(int(load/loopLoad)+1, coreCount)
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

// processPlan holds the stores of one process.
type processPlan struct {
	stores                      []costedStore
	hasFewThreads, isBackground bool
}

// divideAmongProcesses takes one generator's stores, by descending load. It returns at least one plan.
func (c *Config) divideAmongProcesses(stores []costedStore, maxConnectionCount float64) (plans []processPlan) {
	if len(stores) == 0 || (c.GeneratorIndex == nil && sumWeights(stores, countConnections) <= min(maxSingleProcessDeviceCount, maxConnectionCount)) {
		return []processPlan{{stores: stores}}
	}
	// The backlog of an overload takes gigabytes, and its collections would count as the latency of the other stores.
	hasBursts := func(store costedStore) bool {
		return slices.ContainsFunc(store.Group.Bursts, func(burst workload.Burst) bool { return burst.Factor >= minOverloadFactor })
	}
	if steady := slices.DeleteFunc(slices.Clone(stores), hasBursts); len(steady) > 0 && len(steady) < len(stores) {
		plans = c.divideAmongProcesses(slices.DeleteFunc(slices.Clone(stores), func(store costedStore) bool { return !hasBursts(store) }), maxConnectionCount)
		for index := range plans {
			plans[index].isBackground = true
		}
		return append(plans, c.divideAmongProcesses(steady, maxConnectionCount)...)
	}
	isTooLarge := func(part []costedStore) bool { return sumWeights(part, countConnections) > maxConnectionCount }
	for _, minLoad := range []float64{busyStoreLoad, mediumStoreLoad, 0} {
		class := stores[:sort.Search(len(stores), func(index int) bool { return stores[index].load < minLoad })]
		if stores = stores[len(class):]; len(class) == 0 {
			continue
		}
		// A device of a small store is in no core's cache, and a single thread spares it the moves between cores.
		hasFewThreads, partCount, getWeight := minLoad == 0 && c.GeneratorIndex != nil, 1, countConnections
		if hasFewThreads {
			partCount, getWeight = int(c.scaleLoad(sumWeights(class, getLoad))/c.interpolate(singleThreadLoad, leanSingleThreadLoad))+1, getLoad
		}
		parts := divideStores(class, partCount, getWeight)
		for slices.ContainsFunc(parts, isTooLarge) {
			parts = divideStores(class, len(parts)+1, getWeight)
		}
		for _, part := range parts {
			plans = append(plans, processPlan{part, hasFewThreads, minLoad == mediumStoreLoad && c.GeneratorIndex != nil && len(part[0].Group.OfflineRules) > 0})
		}
	}
	return plans
}

// divideAmongGenerators returns the same on every machine. A store is never split, so each
// latency is the difference of two readings of one monotonic clock. placement may be nil.
func (c *Config) divideAmongGenerators(w *workload.Workload, placement *Placement) [][]costedStore {
	if placement != nil {
		return placement.divideStores(c.listStores(w), c.StorePrefix, c.GeneratorCount)
	}
	return divideStores(c.listStores(w), c.GeneratorCount, getLoad)
}

// listAssignments returns the work of each process on this machine.
func (c *Config) listAssignments(w *workload.Workload, shares [][]costedStore, descriptorLimit int) (assignments []assignment, err error) {
	maxConnectionCount := float64(descriptorLimit-reservedDescriptorCount) / descriptorsPerDevice
	for _, store := range slices.Concat(shares...) {
		if countConnections(store) > maxConnectionCount {
			return nil, fmt.Errorf("store %q needs %.0f connections, but a process may open only %d descriptors: raise ulimit -n",
				store.Name(), countConnections(store), descriptorLimit)
		}
	}
	for index, share := range shares {
		if c.GeneratorIndex != nil && *c.GeneratorIndex != index {
			continue
		}
		for processIndex, plan := range c.divideAmongProcesses(share, maxConnectionCount) {
			added := assignment{Share: report.Share{
				Groups: c.listGroups(w), Index: index, Count: c.GeneratorCount, ProcessIndex: processIndex, StoreCount: len(plan.stores),
				EstimatedCores: c.scaleLoad(sumWeights(plan.stores, getLoad)) / 1e6, CoreCount: runtime.GOMAXPROCS(0),
			}, HeapSize: sumWeights(plan.stores, c.estimateHeapSize), IsBackground: plan.isBackground}
			if plan.hasFewThreads {
				added.IsBatching = c.SDKShare < 0.5
				// A second thread takes the handshakes of a failover, which would stop the loop of so many lean devices.
				added.Share.CoreCount = min(int(math.Round(c.interpolate(1, 2))), added.Share.CoreCount)
			}
			added.LoopCount = c.countLoops(sumWeights(plan.stores, getLoad), added.Share.CoreCount)
			for _, store := range plan.stores {
				added.Stores = append(added.Stores, storeIndex{store.GroupIndex, store.Index})
				added.PreloadCount += int64(store.PreloadCount)
				added.Share.DeviceCount += store.Group.DeviceCount
			}
			assignments = append(assignments, added)
		}
	}
	for index := range assignments {
		assignments[index].ProcessCount = len(assignments)
	}
	c.limitHeapSizes(assignments)
	return assignments, nil
}

func readDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur, 1<<30))
}
