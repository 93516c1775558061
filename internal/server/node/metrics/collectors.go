package metrics

import (
	"context"
	"crypto/tls"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/server/node/archiving"
	"github.com/wistera/lineal/internal/server/node/inspection"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/peer"
)

// Sources holds the components whose state is read when it is scraped.
type Sources struct {
	Loop         nodeenv.Loop
	Status       *inspection.StatusReporter
	Uploader     *archiving.Uploader
	Eviction     *archiving.Eviction
	Memory       *memory.Account
	MemoryBudget int64
	// TLS and PeerTLS may be nil.
	TLS, PeerTLS    *tls.Config
	GetPeerCounters func() *peer.Counters
}

// RegisterSources may precede the start of the node.
func (m *Metrics) RegisterSources(s *Sources) {
	for _, collect := range []uncheckedCollector{s.collectState, s.collectHealth, s.collectMemory, s.collectArchive, s.collectEviction} {
		m.Registry.MustRegister(collect)
	}
}

// uncheckedCollector declares nothing, because its metrics need a running node and depend on its settings.
type uncheckedCollector func(output chan<- prometheus.Metric)

func (uncheckedCollector) Describe(chan<- *prometheus.Desc)          {}
func (c uncheckedCollector) Collect(output chan<- prometheus.Metric) { c(output) }

func (s *Sources) collectState(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(s.Loop.Environment().Context, inspection.ProbeTimeout)
	defer cancel()
	collected, _ := nodeenv.RunOnLoop(ctx, s.Loop, func(_ time.Time, core *engine.Engine) []prometheus.Metric { return s.collectEngine(core) }) // /healthz reports a stalled loop.
	s.collectCertificates(output)
	counters, disk := s.GetPeerCounters(), s.Status.MeasureDisk()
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
		newGauge("memory_budget_bytes", "The configured memory budget.", s.MemoryBudget),
	) {
		output <- metric
	}
}

var certificateExpiry = prometheus.NewDesc("lineal_certificate_expiry_timestamp_seconds", "Expiry of the certificate that this node shows to clients or to peers.", []string{"port"}, nil)

func (s *Sources) collectCertificates(output chan<- prometheus.Metric) {
	for port, config := range map[string]*tls.Config{"clients": s.TLS, "peers": s.PeerTLS} {
		if config == nil || config.GetCertificate == nil {
			continue
		}
		if certificate, err := config.GetCertificate(nil); err == nil {
			output <- prometheus.MustNewConstMetric(certificateExpiry, prometheus.GaugeValue, float64(certificate.Leaf.NotAfter.Unix()), port)
		}
	}
}

func (s *Sources) collectEngine(core *engine.Engine) []prometheus.Metric {
	events, replicas := core.Leader.SumCounters(), s.Status.CountReplicas(core)
	leader, relay := core.Leader.Stats(), core.Relay.Stats()
	histories := core.Leader.DescribeHistories()
	diskFullCount, quotaCount := core.CountCapacityRefusals()
	return []prometheus.Metric{
		newCounter("disk_full_refusals", "Pushes that a leader refused for the full disk of a replica.", diskFullCount),
		newCounter("quota_refusals", "Pushes that a leader refused for a quota.", quotaCount),
		newGauge("stored_bytes", "Size of the stores in the led partitions, as quotas count it.", core.Manager.GetStoredSize(core.Leader.ListPartitions())),
		newCounter("events_confirmed", "Events that this node has confirmed as their leader.", events.ConfirmedEventCount),
		newCounter("events_dropped", "Tombstones that this node has committed as their leader.", events.DroppedEventCount),
		newCounter("events_duplicate", "Pushed events that already had an outcome.", events.DuplicateEventCount),
		newCounter("push_rejections", "Pushes that the server was ahead of.", events.RejectionCount),
		newCounter("push_refusals", "Pushes that a leader refused for overload.", events.RefusalCount),
		newCounter("queue_offers", "Offers sent from rebase queues.", events.OfferCount),
		newCounter("queue_replacements", "Queued events that their author changed on replay.", events.ReplacementCount),
		newCounter("queue_evictions", "Evictions from rebase queues after a missed timeout.", events.EvictionCount),
		newCounter("queue_turns", "Exclusive turns that were granted.", events.TurnCount),
		newCounter("leadership_transfers", "Handovers of a leadership that this node began.", core.Host.Counters().TransferCount),
		newCounter("elections_won", "Elections that this node has won, those after a handover included.", core.Host.Counters().ElectionCount),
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
		newGauge("rebuilds", "Replicas that this node is rebuilding as their leader.", replicas.RebuildCount),
		newGauge("rebuild_unsent_bytes", "Events that those rebuilds are yet to send, before compression.", replicas.UnsentSize),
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

func (s *Sources) collectHealth(output chan<- prometheus.Metric) {
	verdict := s.Loop.Environment().Health.GetVerdict()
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
	output <- newCounter("health_moved_devices", "Requests to devices to use another node.", s.Loop.Environment().Health.MovedCount.Load())
}

func (s *Sources) collectArchive(output chan<- prometheus.Metric) {
	status := s.Uploader.GetStatus()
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

func (s *Sources) collectEviction(output chan<- prometheus.Metric) {
	if readCount, hasArchive := s.Eviction.CountColdReads(); hasArchive {
		output <- newCounter("archive_cold_read_requests", "Requests that read evicted events, or read events back before their eviction.", readCount)
	}
	if status := s.Eviction.GetStatus(); status != nil {
		output <- newGauge("local_history_bytes", "Size of the records that count against --local-history-size.", status.LocalHistoryBytes)
		output <- newCounter("evicted_bytes", "Size of the records that have left this node for the archive.", uint64(s.Eviction.GetEvictedSize()))
	}
}

func newUseDescription(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("lineal_memory_"+name, help, []string{"use"}, nil)
}

func (s *Sources) collectMemory(output chan<- prometheus.Metric) {
	sizes := newUseDescription("reserved_bytes", "The part of the memory budget that each use holds.")
	waiters := newUseDescription("waiting_reservations", "Reads that wait for memory.")
	refusals := newUseDescription("refusals_total", "Reservations beyond a store's share, which were delayed or refused.")
	freeSize, uses := s.Memory.GetStats()
	output <- newGauge("memory_free_bytes", "The part of the memory budget that no use holds. The block cache borrows from it.", freeSize)
	for _, use := range uses {
		output <- prometheus.MustNewConstMetric(sizes, prometheus.GaugeValue, float64(use.Size), use.Name)
		output <- prometheus.MustNewConstMetric(waiters, prometheus.GaugeValue, float64(use.WaiterCount), use.Name)
		output <- prometheus.MustNewConstMetric(refusals, prometheus.CounterValue, float64(use.RefusalCount), use.Name)
	}
}
