// Package metrics exports the state of a node's components to Prometheus.
package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics holds what is measured as it happens. The rest is read when it is scraped.
type Metrics struct {
	Registry            *prometheus.Registry
	CommitLatency       prometheus.Histogram
	IterationDuration   prometheus.Histogram
	DiskTaskDuration    *prometheus.HistogramVec
	DamageCount         prometheus.Counter
	PendingErasureCount prometheus.Gauge
}

func New() *Metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory, buckets := promauto.With(registry), prometheus.ExponentialBuckets(0.000125, 2, 17)
	return &Metrics{
		Registry: registry,
		CommitLatency: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "lineal_commit_latency_seconds", Help: "Time from sequencing a Raft entry's first event until the entry is durable on a majority and applied.", Buckets: buckets,
		}),
		IterationDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "lineal_loop_turn_seconds", Help: "Duration of the node loop's iterations. The rate of the sum is the loop's utilization.", Buckets: buckets,
		}),
		DiskTaskDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "lineal_disk_task_seconds", Help: "Duration of disk tasks, including fsync, by disk worker.", Buckets: buckets,
		}, []string{"lane"}),
		PendingErasureCount: factory.NewGauge(prometheus.GaugeOpts{
			Name: "lineal_pending_erasures", Help: "Deleted stores and replaced replicas whose data may still be in this node's files.",
		}),
		DamageCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "lineal_damaged_reads_total", Help: "Reads that found damaged data on this node's disk.",
		}),
	}
}
