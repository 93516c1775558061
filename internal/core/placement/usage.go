package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/storage"
)

// Each node measures its replicas, and reports the sizes of those that it leads. The controller
// adds up the prefixes that have a quota, and tells all nodes those that have reached it.

// Usage describes what a node stores.
type Usage struct {
	// Capacity is the bytes that its replicas may take on its disk, or 0 if that is unknown.
	Capacity uint64
	// Groups lacks the replicas that could not be measured.
	Groups map[uint64]GroupUsage
}

// GroupUsage describes one replica.
type GroupUsage struct {
	storage.Usage
	// DiskSize estimates its share of the files, in bytes.
	DiskSize uint64
}

// QuotaStatus is the controller's view of one quota.
type QuotaStatus struct {
	Quota
	// UsedBytes is set for QuotaPrefix.
	UsedBytes uint64 `json:"used_bytes,omitempty"`
}

// prefixReport is a node's part of the sums.
type prefixReport struct {
	// Groups lists the led partitions that are measured.
	Groups []uint64          `json:"groups,omitempty"`
	Sizes  map[string]uint64 `json:"sizes,omitempty"`
}

// SetUsage replaces the previous measurement of this node. The Manager retains usage.
func (m *Manager) SetUsage(usage Usage) { m.usage = usage }

// GetStoredSize returns the storage.Usage.Size of this node's replicas of groups.
func (m *Manager) GetStoredSize(groups []uint64) (size uint64) {
	for _, group := range groups {
		size += m.usage.Groups[group].Size
	}
	return size
}

// addUsage completes a report that has its LedGroups.
func (m *Manager) addUsage(outgoing *report) {
	outgoing.Capacity, outgoing.Prefixes.Sizes = m.usage.Capacity, map[string]uint64{}
	for index := range outgoing.LedGroups {
		led := &outgoing.LedGroups[index]
		usage, isMeasured := m.usage.Groups[led.Group]
		if led.DiskSize = usage.DiskSize; isMeasured && m.current.quotas != nil {
			outgoing.Prefixes.Groups = append(outgoing.Prefixes.Groups, led.Group)
			for prefix, size := range usage.PrefixSizes {
				outgoing.Prefixes.Sizes[prefix] += size
			}
		}
	}
}

// prefixSums is the controller's result.
type prefixSums struct {
	sizes map[string]uint64
	// fullSizes is the value of instruction.FullPrefixSizes.
	fullSizes map[string]uint64
	nextTime  time.Duration
}

// updatePrefixSums ignores a report with a partition that another node has reported since. While it
// lacks a partition, no sum falls, so that a leader change does not lift a quota.
func (c *controller) updatePrefixSums(now time.Duration) {
	if now < c.prefixSums.nextTime || c.current.quotas == nil {
		return
	}
	sizes, partitionCount := map[string]uint64{}, 0
	for nodeID, health := range c.nodes {
		if reported := health.prefixes; !slices.ContainsFunc(reported.Groups, func(group uint64) bool {
			return group >= uint64(c.current.PartitionCount()) || c.groups[group].leader != nodeID
		}) {
			partitionCount += len(reported.Groups)
			for prefix, size := range reported.Sizes {
				sizes[prefix] += size
			}
		}
	}
	if partitionCount < c.current.PartitionCount() {
		for prefix, size := range c.prefixSums.sizes {
			sizes[prefix] = max(sizes[prefix], size)
		}
	}
	fullSizes := maps.Clone(sizes)
	maps.DeleteFunc(fullSizes, func(prefix string, size uint64) bool {
		quota, isFound := c.current.quotas.findQuota(QuotaPrefix, prefix)
		return !isFound || size < quota.MaxBytes
	})
	c.prefixSums = prefixSums{sizes, fullSizes, now + c.current.getReportInterval()/8}
}

func (c *controller) describeQuotas(m *Map) (quotas []QuotaStatus) {
	for _, quota := range m.quotas.List() {
		status := QuotaStatus{Quota: quota}
		if quota.Kind == QuotaPrefix {
			status.UsedBytes = c.prefixSums.sizes[quota.Name]
		}
		quotas = append(quotas, status)
	}
	return quotas
}
