package runner

import (
	"fmt"
	"syscall"

	"github.com/wistera/lineal/internal/harness/workload"
)

const (
	// The load of a store is estimated in deliveries per second. These are the
	// approximate CPU costs of a commit and of a device, in deliveries.
	commitCost, deviceCost = 100, 20
	// deviceCountSlack is how far a process may exceed the mean number of devices.
	deviceCountSlack = 1.1
	// reservedDescriptorCount covers requests, files and connections that are closing.
	reservedDescriptorCount = 6 * requestCount
)

// selectStores returns the stores of one of generatorCount processes. Every process
// computes the same assignment. A store is never split, so each latency is the
// difference of two readings of one monotonic clock.
func selectStores(generator *workload.Generator, generatorIndex, generatorCount int) []*workload.Store {
	groups, totalDeviceCount := generator.Workload.Groups, 0
	for _, group := range groups {
		totalDeviceCount += group.StoreCount * group.DeviceCount
	}
	maxDeviceCount := int(deviceCountSlack * float64(totalDeviceCount) / float64(generatorCount))
	loads, deviceCounts := make([]float64, generatorCount), make([]int, generatorCount)
	var stores []*workload.Store
	for groupIndex, group := range groups {
		for storeIndex := range group.StoreCount {
			// At least one process is not above the mean number of devices.
			best := -1
			for index, load := range loads {
				if deviceCounts[index] <= maxDeviceCount && (best < 0 || load < loads[best]) {
					best = index
				}
			}
			store, deviceCount := generator.NewStore(groupIndex, storeIndex), float64(group.DeviceCount)
			// The conversions prevent a fused multiply-add, which only some processors have.
			loads[best] += float64(store.EventRate*(deviceCount+commitCost)) + float64(deviceCount*deviceCost)
			deviceCounts[best] += group.DeviceCount
			if best == generatorIndex {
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
