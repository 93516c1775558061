package runner

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

const (
	// The approximate CPU time, in microseconds, of a commit, of a frame and of each
	// event in it, and of a second of an idle device.
	commitCost, frameCost, deliveryCost, deviceCost = 100, 20, 0.25, 5
	// maxFrameRate is the frames per second above which a node coalesces them.
	maxFrameRate = 60
	// catchUpSeconds is the time over which the cost of a backlog is spread.
	catchUpSeconds = 15
	// deviceCountSlack is how far a process may exceed the mean number of devices.
	deviceCountSlack = 1.1
	// reservedDescriptorCount covers requests, files and connections that are closing.
	reservedDescriptorCount = 6 * requestCount
)

// listGroups returns the groups that s selects, in the workload's order.
func (s *Share) listGroups(w *workload.Workload) (names []string) {
	for _, group := range w.Groups {
		if len(s.GroupNames) == 0 || slices.Contains(s.GroupNames, group.Name) {
			names = append(names, group.Name)
		}
	}
	return names
}

// isFirst reports whether this process is the one that measures the servers.
func (s *Share) isFirst(w *workload.Workload) bool {
	return (s.GeneratorIndex == nil || *s.GeneratorIndex == 0) && s.listGroups(w)[0] == w.Groups[0].Name
}

// estimateLoad returns the generator's CPU time for store, in microseconds per second.
func estimateLoad(store *workload.Store) float64 {
	// The conversions prevent a fused multiply-add, which only some processors have.
	deviceLoad := float64(min(store.EventRate, maxFrameRate)*frameCost) + float64(store.EventRate*deliveryCost) + deviceCost
	load := float64(store.EventRate*commitCost) + float64(deviceLoad*float64(store.Group.DeviceCount))
	if len(store.Group.OfflineRules) == 0 {
		return load
	}
	for index := range store.Group.DeviceCount {
		device := store.GetDevice(index)
		backlogCost := float64(float64(store.PreloadCount-device.StartSeq) * deliveryCost)
		load += (backlogCost + float64(device.PendingCount*commitCost)) / catchUpSeconds
	}
	return load
}

// selectStores returns the stores of one of the share.Count processes for share.Groups.
// Every process computes the same assignment. A store is never split, so each latency
// is the difference of two readings of one monotonic clock.
func selectStores(generator *workload.Generator, share *report.Share) []*workload.Store {
	groups, totalDeviceCount := generator.Workload.Groups, 0
	for _, group := range groups {
		if slices.Contains(share.Groups, group.Name) {
			totalDeviceCount += group.StoreCount * group.DeviceCount
		}
	}
	maxDeviceCount := int(deviceCountSlack * float64(totalDeviceCount) / float64(share.Count))
	loads, deviceCounts := make([]float64, share.Count), make([]int, share.Count)
	var stores []*workload.Store
	for groupIndex, group := range groups {
		if !slices.Contains(share.Groups, group.Name) {
			continue
		}
		for storeIndex := range group.StoreCount {
			// At least one process is not above the mean number of devices.
			best := -1
			for index, load := range loads {
				if deviceCounts[index] <= maxDeviceCount && (best < 0 || load < loads[best]) {
					best = index
				}
			}
			store := generator.NewStore(groupIndex, storeIndex)
			loads[best] += estimateLoad(store)
			deviceCounts[best] += group.DeviceCount
			if best == share.Index {
				stores = append(stores, store)
			}
		}
	}
	return stores
}

// checkDescriptorLimit refuses a share whose connections this process cannot open.
func checkDescriptorLimit(stores []*workload.Store, generatorCount int) error {
	connectionCount := 0
	for _, store := range stores {
		connectionCount += store.Group.DeviceCount
		for _, rule := range store.Group.ReaderRules {
			connectionCount += rule.ReaderCount
		}
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read the descriptor limit: %w", err)
	}
	if available := max(1, int(min(limit.Cur, 1<<30))-reservedDescriptorCount); connectionCount > available {
		return fmt.Errorf("this process needs %d connections, but its limit is %d descriptors: raise it, or use --generator-count %d",
			connectionCount, limit.Cur, int(deviceCountSlack*float64(generatorCount*connectionCount))/available+1)
	}
	return nil
}
