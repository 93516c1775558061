package runner

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

// maxShardCount bounds the memory of the histograms.
const maxShardCount = 32

// groupStatistics collects the statistics of one group. A device locks one shard for a
// whole batch of deliveries.
type groupStatistics struct {
	shards []*statisticsShard
	// localShards tends to give each core the same shard, which then stays in its cache.
	localShards sync.Pool
	nextIndex   atomic.Uint64
}

type statisticsShard struct {
	sync.Mutex
	report.Group
	warmup time.Duration
	// pairs is indexed by the receiver's network and then by the writer's.
	pairs [][]networkPair
}

type networkPair struct {
	report.Latencies
	isReported bool
}

func isReported(reportNetworks []string, network *workload.Network) bool {
	return len(reportNetworks) == 0 || slices.Contains(reportNetworks, network.Name)
}

func newGroupStatistics(w *workload.Workload, reportNetworks []string) *groupStatistics {
	statistics := &groupStatistics{}
	for range min(runtime.GOMAXPROCS(0), maxShardCount) {
		shard := &statisticsShard{warmup: w.Warmup}
		for _, receiver := range w.Networks {
			pairs := make([]networkPair, len(w.Networks))
			for index, writer := range w.Networks {
				pairs[index].isReported = isReported(reportNetworks, writer) && isReported(reportNetworks, receiver)
			}
			shard.pairs = append(shard.pairs, pairs)
		}
		statistics.shards = append(statistics.shards, shard)
	}
	return statistics
}

func (g *groupStatistics) lockShard() *statisticsShard {
	shard, isFound := g.localShards.Get().(*statisticsShard)
	for attempt := 0; !isFound || !shard.TryLock(); attempt++ {
		if shard, isFound = g.shards[g.nextIndex.Add(1)%uint64(len(g.shards))], true; attempt == len(g.shards) {
			shard.Lock()
			break
		}
	}
	return shard
}

func (g *groupStatistics) unlockShard(shard *statisticsShard) {
	shard.Unlock()
	g.localShards.Put(shard)
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration) * 1e-6 }

// addLatency requires the lock.
func (s *statisticsShard) addLatency(pair *networkPair, scheduledTime, latency, excess time.Duration, isOnOtherNodes bool) {
	latencyMs, excessMs := report.NewSample(toMilliseconds(latency)), report.NewSample(toMilliseconds(excess))
	if scheduledTime >= s.warmup {
		pair.LatencyMs.AddSample(latencyMs)
		pair.ExcessMs.AddSample(excessMs)
	}
	if pair.isReported {
		window := s.GetWindow(scheduledTime)
		window.LatencyMs.AddSample(latencyMs)
		window.ExcessMs.AddSample(excessMs)
		if isOnOtherNodes {
			window.OtherNodesExcessMs.AddSample(excessMs)
		}
	}
}

// addCounts requires the lock.
func (s *statisticsShard) addCounts(scheduledTime time.Duration, counts report.Counts) {
	s.GetWindow(scheduledTime).Counts.Merge(counts)
	if scheduledTime >= s.warmup {
		s.Counts.Merge(counts)
	}
}

// addScheduledEvent records an event that the generator started lag after its time.
func (g *groupStatistics) addScheduledEvent(scheduledTime, lag time.Duration) {
	shard := g.lockShard()
	defer g.unlockShard(shard)
	shard.addCounts(scheduledTime, report.Counts{ScheduledCount: 1})
	window := shard.GetWindow(scheduledTime)
	window.MaxLagMs = max(window.MaxLagMs, float64(lag.Microseconds())/1000)
	if scheduledTime >= shard.warmup {
		shard.LagMs.Add(toMilliseconds(lag))
	}
}

func (g *groupStatistics) addOutcome(now, scheduledTime time.Duration, counts report.Counts, wasOnline bool) {
	shard := g.lockShard()
	defer g.unlockShard(shard)
	shard.GetWindow(max(0, now)).AcknowledgedCount++
	if wasOnline && scheduledTime >= shard.warmup {
		shard.OutcomeMs.Add(toMilliseconds(now - scheduledTime))
	}
	if scheduledTime >= 0 {
		shard.addCounts(scheduledTime, counts)
	}
}

func (g *groupStatistics) addCatchUp(start, end time.Duration) {
	shard := g.lockShard()
	defer g.unlockShard(shard)
	shard.CatchUpS.Add((end - start).Seconds())
	shard.CatchUpPeriod.Extend(report.Period{StartS: start.Seconds(), EndS: end.Seconds()})
}

// mergeWindows returns the sum of the windows that start from start and before end.
func (g *groupStatistics) mergeWindows(start, end time.Duration) (total report.Window) {
	for _, shard := range g.shards {
		shard.Lock()
		for _, window := range shard.Windows {
			if start.Seconds() <= window.StartS && window.StartS < end.Seconds() {
				total.Merge(window)
			}
		}
		shard.Unlock()
	}
	return total
}

// addTo requires that all devices have stopped.
func (g *groupStatistics) addTo(total *report.Group, networks []*workload.Network) {
	for _, shard := range g.shards {
		total.Merge(&shard.Group)
		for receiver, pairs := range shard.pairs {
			for writer, pair := range pairs {
				if pair.LatencyMs.Count() > 0 {
					total.GetNetworkPair(networks[writer].Name, networks[receiver].Name).Merge(&pair.Latencies)
				}
				if pair.isReported {
					total.Latencies.Merge(&pair.Latencies)
				}
			}
		}
	}
}
