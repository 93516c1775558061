package runner

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

// maxShardCount bounds the memory of the histograms.
const maxShardCount = 16

// groupStatistics collects the statistics of one group. Each device writes to one
// shard, and locks it once for a whole batch of deliveries.
type groupStatistics struct {
	shards []*statisticsShard
}

type statisticsShard struct {
	sync.Mutex
	report.Group
	warmup time.Duration
	// pairs is indexed by the receiver's network and then by the writer's.
	pairs [][]networkPair
	lagMs report.Distribution
}

type networkPair struct {
	report.Latencies
	isReported bool
}

func newGroupStatistics(w *workload.Workload, reportNetworks []string) *groupStatistics {
	isReported := func(network *workload.Network) bool {
		return len(reportNetworks) == 0 || slices.Contains(reportNetworks, network.Name)
	}
	statistics := &groupStatistics{}
	for range min(2*runtime.GOMAXPROCS(0), maxShardCount) {
		shard := &statisticsShard{warmup: w.Warmup}
		for _, receiver := range w.Networks {
			pairs := make([]networkPair, len(w.Networks))
			for index, writer := range w.Networks {
				pairs[index].isReported = isReported(writer) && isReported(receiver)
			}
			shard.pairs = append(shard.pairs, pairs)
		}
		statistics.shards = append(statistics.shards, shard)
	}
	return statistics
}

func (g *groupStatistics) getShard(index int) *statisticsShard { return g.shards[index%len(g.shards)] }

func toMilliseconds(duration time.Duration) float64 { return float64(duration) * 1e-6 }

// addLatency requires the lock.
func (s *statisticsShard) addLatency(pair *networkPair, scheduledTime, latency, excess time.Duration) {
	latencyMs, excessMs := toMilliseconds(latency), toMilliseconds(excess)
	if scheduledTime >= s.warmup {
		pair.LatencyMs.Add(latencyMs)
		pair.ExcessMs.Add(excessMs)
	}
	if pair.isReported {
		window := s.GetWindow(scheduledTime)
		window.LatencyMs.Add(latencyMs)
		window.ExcessMs.Add(excessMs)
	}
}

// addCounts requires the lock.
func (s *statisticsShard) addCounts(scheduledTime time.Duration, counts report.Counts) {
	s.GetWindow(scheduledTime).Counts.Merge(counts)
	if scheduledTime >= s.warmup {
		s.Counts.Merge(counts)
	}
}

// addTo requires that all devices have stopped.
func (g *groupStatistics) addTo(total *report.Group, lagMs *report.Distribution, networks []*workload.Network) {
	for _, shard := range g.shards {
		total.Merge(&shard.Group)
		lagMs.Merge(&shard.lagMs)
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
