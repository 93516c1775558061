package leader

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/sequencer"
)

// Stats describes a Leader for operators.
type Stats struct {
	PartitionCount int
	// StoreCount counts the stores with state, SequencerCount those with recent pushes.
	StoreCount, SequencerCount int
	// QueueDepth counts the events that are pushed but not proposed.
	QueueDepth    int
	UnappliedSize int
}

// StoreActivity describes a store with recent pushes.
type StoreActivity struct {
	StoreID    string `json:"store_id"`
	HeadSeq    uint64 `json:"head_seq"`
	QueueDepth int    `json:"queue_depth"`
	// EventsPerSecond is the mean over the last few seconds.
	EventsPerSecond float64 `json:"events_per_s"`
}

// Stats returns the current counts, without visiting idle stores.
func (l *Leader) Stats() Stats {
	stats := Stats{PartitionCount: len(l.partitions)}
	for _, led := range l.partitions {
		stats.StoreCount += len(led.stores)
	}
	for _, s := range l.shards {
		stats.UnappliedSize += s.unappliedSize
	}
	for active := range l.visitActiveStores {
		stats.SequencerCount++
		stats.QueueDepth += active.getQueueDepth()
	}
	return stats
}

// visitActiveStores yields the stores that have a deadline.
func (l *Leader) visitActiveStores(yield func(*store) bool) {
	for _, s := range l.shards {
		for _, active := range s.timers {
			if !yield(active) {
				return
			}
		}
	}
}

// SumCounters returns the counts of all sequencers since New.
func (l *Leader) SumCounters() (sum sequencer.Counters) {
	for _, s := range l.shards {
		sum.Add(&s.counters)
	}
	return sum
}

func (s *store) getQueueDepth() int {
	if s.sequencer == nil {
		return 0
	}
	return s.sequencer.QueueDepth()
}

// ListBusiestStores returns at most maxCount stores by descending event rate.
func (l *Leader) ListBusiestStores(now time.Time, maxCount int) []StoreActivity {
	now = l.clock.AdvanceTime(now)
	var busiest []StoreActivity
	for active := range l.visitActiveStores {
		activity := StoreActivity{active.id, active.head.Seq, active.getQueueDepth(), active.eventRate.getRate(now)}
		index, _ := slices.BinarySearchFunc(busiest, activity, CompareActivity)
		if index < maxCount {
			busiest = slices.Insert(busiest, index, activity)[:min(len(busiest)+1, maxCount)]
		}
	}
	return busiest
}

// CompareActivity orders stores by descending event rate.
func CompareActivity(a, b StoreActivity) int {
	return cmp.Or(cmp.Compare(b.EventsPerSecond, a.EventsPerSecond), cmp.Compare(a.StoreID, b.StoreID))
}

// GetQueue describes the rebase queue of a store, which is empty for an idle one.
func (l *Leader) GetQueue(partitionID uint64, storeID string) sequencer.Stats {
	if led := l.partitions[partitionID]; led != nil && led.stores[storeID] != nil && led.stores[storeID].sequencer != nil {
		return led.stores[storeID].sequencer.Stats()
	}
	return sequencer.Stats{}
}

// ListPartitions returns the partitions that this node leads, in ascending order.
func (l *Leader) ListPartitions() []uint64 { return slices.Sorted(maps.Keys(l.partitions)) }

const rateTimeConstant = 5 * time.Second

// rateMeter is an exponentially weighted rate.
type rateMeter struct {
	rate float64
	time time.Time
}

func (m *rateMeter) add(now time.Time, count uint64) {
	m.rate, m.time = m.getRate(now)+float64(count)/rateTimeConstant.Seconds(), now
}

func (m *rateMeter) getRate(now time.Time) float64 {
	return m.rate * math.Exp(-max(now.Sub(m.time).Seconds(), 0)/rateTimeConstant.Seconds())
}
