package engine

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// ListQuotaRefusals covers refusalMemory, which spans the retry of a refused device, and at most maxListedRefusalCount stores.
	refusalMemory         = 15 * time.Second
	maxListedRefusalCount = 10
	// The disk size of a replica is estimated again once its Usage.Size has changed by a share, and after a number of
	// measurements in which the engine may have flushed or compacted it.
	sizeChangeDivisor = 32
	maxEstimateAge    = 60
	// minEstimatedSize is the Usage.Size below which an estimate is not worth its reads.
	minEstimatedSize = 64 << 10
)

// capacityRefusals records the pushes that CheckCapacity has refused.
type capacityRefusals struct {
	// mutex serializes the calls of CheckCapacity from concurrent shards. No other access overlaps them.
	mutex                     sync.Mutex
	diskFullCount, quotaCount uint64
	// quotaTimes holds the time of the last refusal, by message.
	quotaTimes map[string]time.Time
	// quotas are those that caused them.
	quotas *placement.Quotas
}

func (c collaborator) CheckCapacity(partition uint64, storeID string, size uint64, isRestore bool) sequencer.Refusal {
	if quota, isReached := c.Manager.FindReachedQuota(storeID, size); isReached && !isRestore {
		subject := fmt.Sprintf("store %q has", storeID)
		if quota.Kind == placement.QuotaPrefix {
			subject = fmt.Sprintf("the stores with the prefix %q have", quota.Name)
		}
		message := fmt.Sprintf("%s reached the quota of %d bytes", subject, quota.MaxBytes)
		c.recordQuotaRefusal(message)
		return sequencer.Refusal{Code: wire.CodeQuotaExceeded, Message: message}
	}
	if nodeID := c.Host.FindFullNode(partition); nodeID != 0 {
		c.refusals.mutex.Lock()
		c.refusals.diskFullCount++
		c.refusals.mutex.Unlock()
		return sequencer.Refusal{Code: wire.CodeDiskFull, Message: fmt.Sprintf("the disk of node %d, which holds the store, is full; an operator must free space", nodeID)}
	}
	return sequencer.Refusal{}
}

func (e *Engine) recordQuotaRefusal(message string) {
	e.refusals.mutex.Lock()
	defer e.refusals.mutex.Unlock()
	e.refusals.quotaCount++
	if e.expireQuotaRefusals(); e.refusals.quotaTimes == nil {
		e.refusals.quotaTimes = map[string]time.Time{}
	}
	if _, isListed := e.refusals.quotaTimes[message]; isListed || len(e.refusals.quotaTimes) < maxListedRefusalCount {
		e.refusals.quotaTimes[message] = e.contactCheckTime
	}
}

// expireQuotaRefusals takes contactCheckTime for the current time, from which it differs by at most one interval.
func (e *Engine) expireQuotaRefusals() {
	if quotas := e.Placement().Quotas(); quotas != e.refusals.quotas {
		e.refusals.quotas, e.refusals.quotaTimes = quotas, nil
	}
	maps.DeleteFunc(e.refusals.quotaTimes, func(_ string, refusalTime time.Time) bool { return e.contactCheckTime.Sub(refusalTime) > refusalMemory })
}

// ListQuotaRefusals returns the messages with which this node has recently refused pushes for a quota.
func (e *Engine) ListQuotaRefusals() []string {
	e.expireQuotaRefusals()
	return slices.Sorted(maps.Keys(e.refusals.quotaTimes))
}

// CountCapacityRefusals returns the number of pushes that this node has refused as a leader, for each cause.
func (e *Engine) CountCapacityRefusals() (diskFullCount, quotaCount uint64) {
	return e.refusals.diskFullCount, e.refusals.quotaCount
}

// UsageMeter measures the replicas of a node for Manager.SetUsage. It reads the disk, so it runs beside the Engine, on one goroutine.
type UsageMeter struct {
	DB *storage.DB
	// EstimateRange returns the bytes that the files have for a key range. Without it, the plain sizes count.
	EstimateRange func(start, end []byte) (uint64, error)

	measurementCount uint64
	estimates        map[uint64]sizeEstimate
}

// sizeEstimate is the disk size of a replica whose Usage.Size was size.
type sizeEstimate struct{ size, diskSize uint64 }

// MeasureGroups returns the value of placement.Usage.Groups. The reads that serve clients report any damage.
func (m *UsageMeter) MeasureGroups(groups []uint64, quotas *placement.Quotas) map[uint64]placement.GroupUsage {
	usages, estimates := make(map[uint64]placement.GroupUsage, len(groups)), make(map[uint64]sizeEstimate, len(groups))
	m.measurementCount++
	for _, group := range groups {
		if group == replication.MetadataGroup {
			continue
		}
		usage, err := m.DB.MeasureUsage(group, quotas.SumPrefixes())
		estimate := m.estimates[group]
		isOutdated := (m.measurementCount+group)%maxEstimateAge == 0 || max(usage.Size, estimate.size)-min(usage.Size, estimate.size) > estimate.size/sizeChangeDivisor
		if m.EstimateRange == nil || usage.Size < minEstimatedSize {
			estimate = sizeEstimate{usage.Size, usage.Size}
		} else if isOutdated && err == nil {
			estimate.size = usage.Size
			estimate.diskSize, err = storage.EstimateGroupSize(group, m.EstimateRange)
		}
		if err == nil {
			usages[group], estimates[group] = placement.GroupUsage{Usage: usage, DiskSize: estimate.diskSize}, estimate
		}
	}
	m.estimates = estimates
	return usages
}

func (c collaborator) GetSchemaVersion() uint64 { return c.Placement().Schemas().Version }
