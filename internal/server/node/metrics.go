package node

import (
	"context"
	"crypto/tls"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/server/node/archiving"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

// metrics holds what is measured as it happens. The rest is read when it is scraped.
type metrics struct {
	registry            *prometheus.Registry
	commitLatency       prometheus.Histogram
	iterationDuration   prometheus.Histogram
	diskTaskDuration    *prometheus.HistogramVec
	damageCount         prometheus.Counter
	pendingErasureCount prometheus.Gauge
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory, buckets := promauto.With(registry), prometheus.ExponentialBuckets(0.000125, 2, 17)
	return &metrics{
		registry: registry,
		commitLatency: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "lineal_commit_latency_seconds", Help: "Time from sequencing a Raft entry's first event until the entry is durable on a majority and applied.", Buckets: buckets,
		}),
		iterationDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "lineal_loop_turn_seconds", Help: "Duration of the node loop's iterations. The rate of the sum is the loop's utilization.", Buckets: buckets,
		}),
		diskTaskDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "lineal_disk_task_seconds", Help: "Duration of disk tasks, including fsync, by disk worker.", Buckets: buckets,
		}, []string{"lane"}),
		pendingErasureCount: factory.NewGauge(prometheus.GaugeOpts{
			Name: "lineal_pending_erasures", Help: "Deleted stores and replaced replicas whose data may still be in this node's files.",
		}),
		damageCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "lineal_damaged_reads_total", Help: "Reads that found damaged data on this node's disk.",
		}),
	}
}

// stateCollector exports the counts that the loop and the transport keep anyway.
type stateCollector struct {
	*environment
	loop   *loop
	status *StatusReporter
}

// Describe declares nothing, so that registration does not need a running node.
func (stateCollector) Describe(chan<- *prometheus.Desc) {}

func (c stateCollector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(c.env.Context, probeTimeout)
	defer cancel()
	collected, _ := runOnLoop(ctx, c.loop, func(time.Time) []prometheus.Metric { return c.collectEngine() }) // /healthz reports a stalled loop.
	c.collectCertificates(output)
	counters, disk := &c.loop.transport.Counters, c.status.measureDisk()
	for _, metric := range append(collected,
		newCounter("peer_sent_bytes", "Bytes sent to other nodes.", counters.SentBytes.Load()),
		newCounter("peer_writes", "Writes to the sockets of other nodes.", counters.Writes.Load()),
		newCounter("peer_received_bytes", "Bytes received from other nodes.", counters.ReceivedBytes.Load()),
		newCounter("peer_dropped_messages", "Messages for other nodes that found their queue full.", counters.DroppedMessages.Load()),
		newCounter("peer_refused_connections", "Connections to the peer port that failed the handshake.", counters.RefusedConnections.Load()),
		newGauge("peer_connections", "Open connections to and from other nodes.", counters.OpenConnections.Load()),
		newGauge("disk_used_bytes", "Size of the data directory's files.", disk.UsedBytes),
		newGauge("disk_free_bytes", "Free space on the data directory's file system.", disk.FreeBytes),
		newGauge("disk_reserve_bytes", "The free space below which pushes to this node's partitions are refused.", disk.ReserveBytes),
		newFlag("disk_full", "1 while the free space is below the reserve.", disk.IsFull),
		newGauge("memory_budget_bytes", "The configured memory budget.", c.config.MemoryBudget),
	) {
		output <- metric
	}
}

var certificateExpiry = prometheus.NewDesc("lineal_certificate_expiry_timestamp_seconds", "Expiry of the certificate that this node shows to clients or to peers.", []string{"port"}, nil)

func (c stateCollector) collectCertificates(output chan<- prometheus.Metric) {
	for port, config := range map[string]*tls.Config{"clients": c.config.TLS, "peers": c.config.PeerTLS} {
		if config == nil || config.GetCertificate == nil {
			continue
		}
		if certificate, err := config.GetCertificate(nil); err == nil {
			output <- prometheus.MustNewConstMetric(certificateExpiry, prometheus.GaugeValue, float64(certificate.Leaf.NotAfter.Unix()), port)
		}
	}
}

func (c stateCollector) collectEngine() []prometheus.Metric {
	events, replicas := c.loop.engine.Leader.SumCounters(), c.status.countReplicas()
	leader, relay := c.loop.engine.Leader.Stats(), c.loop.engine.Relay.Stats()
	histories := c.loop.engine.Leader.DescribeHistories()
	diskFullCount, quotaCount := c.loop.engine.CountCapacityRefusals()
	return []prometheus.Metric{
		newCounter("disk_full_refusals", "Pushes that a leader refused for the full disk of a replica.", diskFullCount),
		newCounter("quota_refusals", "Pushes that a leader refused for a quota.", quotaCount),
		newGauge("stored_bytes", "Size of the stores in the led partitions, as quotas count it.", c.loop.engine.Manager.GetStoredSize(c.loop.engine.Leader.ListPartitions())),
		newCounter("events_confirmed", "Events that this node has confirmed as their leader.", events.ConfirmedEventCount),
		newCounter("events_dropped", "Tombstones that this node has committed as their leader.", events.DroppedEventCount),
		newCounter("events_duplicate", "Pushed events that already had an outcome.", events.DuplicateEventCount),
		newCounter("push_rejections", "Pushes that the server was ahead of.", events.RejectionCount),
		newCounter("push_refusals", "Pushes that a leader refused for overload.", events.RefusalCount),
		newCounter("queue_offers", "Offers sent from rebase queues.", events.OfferCount),
		newCounter("queue_replacements", "Queued events that their author changed on replay.", events.ReplacementCount),
		newCounter("queue_evictions", "Evictions from rebase queues after a missed timeout.", events.EvictionCount),
		newCounter("queue_turns", "Exclusive turns that were granted.", events.TurnCount),
		newCounter("leadership_transfers", "Handovers of a leadership that this node began.", c.loop.engine.Host.Counters().TransferCount),
		newCounter("elections_won", "Elections that this node has won, those after a handover included.", c.loop.engine.Host.Counters().ElectionCount),
		newCounter("relay_link_failures", "Links to leaders that ended by a lost message, a timeout or a failed connection.", relay.LinkFailureCount),
		newGauge("queue_depth_events", "Events that are pushed but not proposed.", leader.QueueDepth),
		newGauge("unapplied_bytes", "Size of the commits that are sequenced but not applied.", leader.UnappliedSize),
		newGauge("led_partitions", "Partitions that this node leads.", leader.PartitionCount),
		newGauge("proven_loss_partitions", "Led partitions that refuse pushes, because a client has proven a loss of acknowledged events.", len(histories.ProvenLosses)),
		newGauge("cut_partitions", "Led partitions that refuse sequence numbers from after a restore or an accepted loss.", histories.CutPartitionCount),
		newGauge("active_stores", "Stores of the led partitions that had recent pushes.", leader.SequencerCount),
		newGauge("subscribed_stores", "Stores with a client on this node.", relay.SubscriptionCount),
		newGauge("waiting_requests", "Appends and reads that wait for a leader's answer.", relay.RequestCount),
		newGauge("replicas", "Replicas on this node.", replicas.Total),
		newGauge("leaderless_replicas", "Replicas on this node that know no leader.", replicas.Leaderless),
		newGauge("recovering_replicas", "Replicas on this node that may not vote yet.", replicas.Recovering),
		newGauge("conflicting_replicas", "Replicas on this node that have stopped because their history differs from that of their peers.", replicas.Conflicting),
		newGauge("degraded_partitions", "Led partitions with a replica that is missing, unreachable or recovering.", replicas.Degraded),
		newGauge("rebuilds", "Replicas that this node is rebuilding as their leader.", replicas.rebuildCount),
		newGauge("rebuild_unsent_bytes", "Events that those rebuilds are yet to send, before compression.", replicas.unsentSize),
		newGauge("replication_lag_entries", "Largest number of Raft entries that a replica on this node holds but has not applied.", replicas.MaxLag),
	}
}

func newCounter(name, help string, value uint64) prometheus.Metric {
	return prometheus.MustNewConstMetric(prometheus.NewDesc("lineal_"+name+"_total", help, nil, nil), prometheus.CounterValue, float64(value))
}

func newGauge[T int | int64 | uint64](name, help string, value T) prometheus.Metric {
	return prometheus.MustNewConstMetric(prometheus.NewDesc("lineal_"+name, help, nil, nil), prometheus.GaugeValue, float64(value))
}

func newFlag(name, help string, isSet bool) prometheus.Metric {
	if isSet {
		return newGauge(name, help, 1)
	}
	return newGauge(name, help, 0)
}

type healthCollector struct{ state *nodeenv.HealthState }

// Describe declares nothing, like that of stateCollector.
func (healthCollector) Describe(chan<- *prometheus.Desc) {}

func (c healthCollector) Collect(output chan<- prometheus.Metric) {
	verdict := c.state.GetVerdict()
	sendGauge := func(name, help, label, labelValue string, value float64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("lineal_"+name, help, []string{label}, nil), prometheus.GaugeValue, value, labelValue)
	}
	indicators := map[bool]float64{true: 1}
	for _, state := range health.States {
		sendGauge("health_state", "1 for the node's current state of health.", "state", string(state), indicators[state == verdict.State])
	}
	for index, delay := range verdict.Delays {
		resource := health.Resource(index)
		sendGauge("health_delay_seconds", "Recent peak of the delay that the node compares with its peers'.", "resource", resource.String(), delay.Seconds())
		sendGauge("health_slow_resource", "1 for the resource because of which the node gives up work.", "resource", resource.String(),
			indicators[verdict.AvoidsLeadership && verdict.Finding.Resource == resource])
	}
	output <- newGauge("health_detours", "Peers that this node reaches through a third node.", len(verdict.Detours))
	output <- newCounter("health_evictions", "Times that the node began to move all its devices away.", verdict.EvictionCount)
	output <- newCounter("health_moved_devices", "Requests to devices to use another node.", c.state.MovedCount.Load())
}

type archiveCollector struct{ uploader *archiving.Uploader }

// Describe declares nothing, because a node without an archive has no metrics of it.
func (archiveCollector) Describe(chan<- *prometheus.Desc) {}

func (c archiveCollector) Collect(output chan<- prometheus.Metric) {
	status := c.uploader.GetStatus()
	if status == nil {
		return
	}
	lag := prometheus.NewDesc("lineal_archive_lag_seconds", "Time since the archive last had all changes of every partition that this node leads.", nil, nil)
	output <- prometheus.MustNewConstMetric(lag, prometheus.GaugeValue, status.LagSeconds)
	output <- newGauge("archive_failing_partitions", "Led partitions whose uploads or repacks keep failing.", status.FailingPartitionCount)
	output <- newCounter("archive_read_requests", "Requests that read an object of the archive.", status.ReadCount)
	output <- newCounter("archive_write_requests", "Requests that write, list or delete objects of the archive.", status.WriteCount)
	output <- newCounter("archive_written_bytes", "Bytes written to the archive.", status.WrittenBytes)
}

type evictionCollector struct{ eviction *archiving.Eviction }

// Describe declares nothing, because a node without an archive has no metrics of it.
func (evictionCollector) Describe(chan<- *prometheus.Desc) {}

func (c evictionCollector) Collect(output chan<- prometheus.Metric) {
	if readCount, hasArchive := c.eviction.CountColdReads(); hasArchive {
		output <- newCounter("archive_cold_read_requests", "Requests that read evicted events, or read events back before their eviction.", readCount)
	}
	if status := c.eviction.GetStatus(); status != nil {
		output <- newGauge("local_history_bytes", "Size of the records that count against --local-history-size.", status.LocalHistoryBytes)
		output <- newCounter("evicted_bytes", "Size of the records that have left this node for the archive.", uint64(c.eviction.GetEvictedSize()))
	}
}
