package node

import (
	"context"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	// minHugePageRate is in allocated bytes per second.
	minHugePageRate = 96 << 20
	// The numbers of consecutive intervals that enable and disable huge pages. A start is one busy interval.
	minBusyIntervalCount  = 2
	minQuietIntervalCount = 20
)

// hugePagePolicy enables huge pages only while a node is very busy, when the state of thousands
// of stores and connections misses the TLB all the time. A lighter load gains little, a first
// access to a huge page can stall a virtual machine for 10 ms, and the kernel would fill the
// gaps in the heap of an idle node. journal/small-stores.md has the measurements.
type hugePagePolicy struct {
	isEnabled bool
	// contraryCount counts the consecutive intervals that argue against isEnabled.
	contraryCount int
}

// recordInterval reports whether isEnabled has changed.
func (p *hugePagePolicy) recordInterval(allocatedSize uint64) bool {
	isBusy := float64(allocatedSize) >= minHugePageRate*heapTuningInterval.Seconds()
	if p.contraryCount++; isBusy == p.isEnabled {
		p.contraryCount = 0
	}
	if isBusy && p.contraryCount == minBusyIntervalCount || p.contraryCount == minQuietIntervalCount {
		p.isEnabled, p.contraryCount = isBusy, 0
		return true
	}
	return false
}

func runHugePagePolicy(ctx context.Context, setHugePages func(isEnabled bool)) {
	var policy hugePagePolicy
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	runtimemetrics.Read(samples)
	for ctx.Err() == nil {
		previousSize := samples[0].Value.Uint64()
		time.Sleep(heapTuningInterval)
		runtimemetrics.Read(samples)
		if policy.recordInterval(samples[0].Value.Uint64() - previousSize) {
			setHugePages(policy.isEnabled)
		}
	}
}
