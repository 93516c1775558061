package report

import (
	"strings"
	"time"
)

// Counts are numbers of events, by their scheduled time.
type Counts struct {
	ScheduledCount int64 `json:"scheduled_count"`
	// ConfirmedCount includes the rewritten events.
	ConfirmedCount int64 `json:"confirmed_count"`
	DroppedCount   int64 `json:"dropped_count"`
	RewrittenCount int64 `json:"rewritten_count"`
}

// Merge adds other to c.
func (c *Counts) Merge(other Counts) {
	c.ScheduledCount += other.ScheduledCount
	c.ConfirmedCount += other.ConfirmedCount
	c.DroppedCount += other.DroppedCount
	c.RewrittenCount += other.RewrittenCount
}

// Latencies holds commit-to-visible latencies and their excess over the network floor.
type Latencies struct {
	LatencyMs Distribution `json:"latency_ms"`
	ExcessMs  Distribution `json:"excess_ms"`
}

// Merge adds the samples of other to l.
func (l *Latencies) Merge(other *Latencies) {
	l.LatencyMs.Merge(&other.LatencyMs)
	l.ExcessMs.Merge(&other.ExcessMs)
}

// Window holds the statistics of the events scheduled in one WindowDuration.
type Window struct {
	StartS float64 `json:"start_s"`
	Counts
	Latencies
	// OtherNodesExcessMs omits the writers and receivers that had no other node than a target when the latest
	// fault started. It is empty in a workload without faults.
	OtherNodesExcessMs Distribution `json:"other_nodes_excess_ms,omitzero"`
	// AcknowledgedCount counts the outcomes that arrived in the window, whenever
	// their events were scheduled.
	AcknowledgedCount int64 `json:"acknowledged_count"`
	// MaxLagMs is the generator's highest lag for the events of the window.
	MaxLagMs float64 `json:"max_lag_ms"`
}

// Merge adds the statistics of other to w.
func (w *Window) Merge(other *Window) {
	w.Counts.Merge(other.Counts)
	w.Latencies.Merge(&other.Latencies)
	w.OtherNodesExcessMs.Merge(&other.OtherNodesExcessMs)
	w.AcknowledgedCount += other.AcknowledgedCount
	w.MaxLagMs = max(w.MaxLagMs, other.MaxLagMs)
}

// AckGap is an interval in which a store confirmed nothing, although an event had
// had the time to reach the cluster.
type AckGap struct {
	StartS     float64 `json:"start_s"`
	DurationMs float64 `json:"duration_ms"`
}

// Readers holds what the readers of a group consumed during the whole run.
type Readers struct {
	ReaderCount    int   `json:"reader_count"`
	ConfirmedCount int64 `json:"confirmed_count"`
	PendingCount   int64 `json:"pending_count"`
	RollbackCount  int64 `json:"rollback_count"`
	// ErrorCount counts the failed reads, after each of which a reader resumed.
	ErrorCount int64 `json:"error_count"`
	// BacklogS holds the times at which readers with a backlog had consumed it.
	BacklogS Distribution `json:"backlog_s"`
}

// Merge adds other to r.
func (r *Readers) Merge(other *Readers) {
	r.ReaderCount += other.ReaderCount
	r.ConfirmedCount += other.ConfirmedCount
	r.PendingCount += other.PendingCount
	r.RollbackCount += other.RollbackCount
	r.ErrorCount += other.ErrorCount
	r.BacklogS.Merge(&other.BacklogS)
}

// Group holds the statistics of one group of stores. Except for Windows, they
// exclude the warm-up. Report.Finish computes the fields up to AllNetworks.
type Group struct {
	ScheduledPerS float64 `json:"scheduled_per_s"`
	ConfirmedPerS float64 `json:"confirmed_per_s"`
	// ResolvedPerS counts confirmed and dropped events.
	ResolvedPerS     float64     `json:"resolved_per_s"`
	BytesPerDelivery float64     `json:"bytes_per_delivery"`
	WorstWindow      WorstWindow `json:"worst_window"`
	// SteadyExcessMs covers the windows without a fault and without catch-up in any group.
	SteadyExcessMs Distribution `json:"steady_excess_ms"`
	// CatchUpExcessMs covers the windows with catch-up in any group, faults included.
	CatchUpExcessMs Distribution `json:"catch_up_excess_ms"`
	// AllNetworks is not limited to Run.ReportNetworks.
	AllNetworks Latencies `json:"all_networks"`

	// SnapshotCount is the number of snapshots that devices installed.
	SnapshotCount int `json:"snapshot_count,omitempty"`

	StarvedWriterCount int     `json:"starved_writer_count"`
	LongestAckGapMs    float64 `json:"longest_ack_gap_ms"`
	// LongestOutcomeGapMs is the longest time in which a device had a working link, pending events and no outcome. A download after an offline period is exempt.
	LongestOutcomeGapMs float64 `json:"longest_outcome_gap_ms"`
	// ConnectedOutcomeGapMs covers only the devices that have had no outage, and so no backlog to download.
	ConnectedOutcomeGapMs float64 `json:"connected_outcome_gap_ms"`
	// AckGaps lists the longest gaps of the group's store 0, by start.
	AckGaps []AckGap `json:"ack_gaps,omitempty"`
	Counts
	// LinkBytes counts both directions of the devices' links.
	LinkBytes     int64 `json:"link_bytes"`
	DeliveryCount int64 `json:"delivery_count"`
	// Latencies and those of Windows cover only pairs on Run.ReportNetworks.
	Latencies
	// LimitMs is the latency of an ideal protocol on the same links; see package linklimit.
	LimitMs Distribution `json:"limit_ms"`
	Slowest Attribution  `json:"slowest"`
	// OutcomeMs is the time from a commit until its author has the outcome, on all networks.
	OutcomeMs Distribution `json:"outcome_ms"`
	CatchUpS  Distribution `json:"catch_up_s"`
	// CatchUpPeriod runs from the first return of a device to the end of the last catch-up.
	CatchUpPeriod Period `json:"catch_up_period,omitzero"`
	// LagMs is the generator's lag for the events of the group.
	LagMs    Distribution `json:"lag_ms"`
	Readers  Readers      `json:"readers"`
	Filtered Filtered     `json:"filtered,omitzero"`
	// Networks covers all pairs, by "<writer network>><receiver network>".
	Networks map[string]*Latencies `json:"networks,omitempty"`
	// Writers covers all receivers, by the network of the writer.
	Writers map[string]*WriterNetwork `json:"writers,omitempty"`
	Windows []*Window                 `json:"windows,omitempty"`
}

// Filtered holds the part of a Group that its devices with a subscription have received.
type Filtered struct {
	DeviceCount   int   `json:"device_count"`
	DownloadBytes int64 `json:"download_bytes"`
	UploadBytes   int64 `json:"upload_bytes"`
	DeliveryCount int64 `json:"delivery_count"`
	Latencies
	// Report.Finish computes these means of one device.
	DownloadMBPerHour float64 `json:"download_mb_per_hour"`
	UploadMBPerHour   float64 `json:"upload_mb_per_hour"`
	DeliveriesPerS    float64 `json:"deliveries_per_s"`
}

func (f *Filtered) merge(other *Filtered) {
	f.DeviceCount, f.DeliveryCount = f.DeviceCount+other.DeviceCount, f.DeliveryCount+other.DeliveryCount
	f.DownloadBytes, f.UploadBytes = f.DownloadBytes+other.DownloadBytes, f.UploadBytes+other.UploadBytes
	f.Merge(&other.Latencies)
}

// WriterNetwork holds the latencies from the writers on one network. Report.Finish computes Latencies.
type WriterNetwork struct {
	Latencies
	LimitMs Distribution `json:"limit_ms"`
}

// GetWriterNetwork returns the entry of Writers for a network.
func (g *Group) GetWriterNetwork(name string) *WriterNetwork { return getOrCreate(&g.Writers, name) }

func (g *Group) summarizeWriters() {
	for _, writers := range g.Writers {
		writers.Latencies = Latencies{}
	}
	g.AllNetworks = Latencies{}
	for pair, latencies := range g.Networks {
		g.AllNetworks.Merge(latencies)
		name, _, _ := strings.Cut(pair, ">")
		g.GetWriterNetwork(name).Merge(latencies)
	}
}

// GetWindow returns the window that contains the time at, which is not negative.
func (g *Group) GetWindow(at time.Duration) *Window {
	for time.Duration(len(g.Windows))*WindowDuration <= at {
		g.Windows = append(g.Windows, &Window{StartS: float64(len(g.Windows)) * WindowDuration.Seconds()})
	}
	return g.Windows[at/WindowDuration]
}

// GetNetworkPair returns the latencies from writers on one network to receivers on another.
func (g *Group) GetNetworkPair(writerNetwork, receiverNetwork string) *Latencies {
	return getOrCreate(&g.Networks, writerNetwork+">"+receiverNetwork)
}

// Merge adds the statistics of other stores of the group.
func (g *Group) Merge(other *Group) {
	g.SnapshotCount += other.SnapshotCount
	g.StarvedWriterCount += other.StarvedWriterCount
	g.LongestAckGapMs = max(g.LongestAckGapMs, other.LongestAckGapMs)
	g.LongestOutcomeGapMs = max(g.LongestOutcomeGapMs, other.LongestOutcomeGapMs)
	g.ConnectedOutcomeGapMs = max(g.ConnectedOutcomeGapMs, other.ConnectedOutcomeGapMs)
	g.AckGaps = append(g.AckGaps, other.AckGaps...)
	g.Counts.Merge(other.Counts)
	g.LinkBytes += other.LinkBytes
	g.DeliveryCount += other.DeliveryCount
	g.Latencies.Merge(&other.Latencies)
	g.LimitMs.Merge(&other.LimitMs)
	g.Slowest.Merge(&other.Slowest)
	g.OutcomeMs.Merge(&other.OutcomeMs)
	for name, writers := range other.Writers {
		g.GetWriterNetwork(name).LimitMs.Merge(&writers.LimitMs)
	}
	g.CatchUpS.Merge(&other.CatchUpS)
	g.CatchUpPeriod.Extend(other.CatchUpPeriod)
	g.LagMs.Merge(&other.LagMs)
	g.Readers.Merge(&other.Readers)
	g.Filtered.merge(&other.Filtered)
	for pair, latencies := range other.Networks {
		getOrCreate(&g.Networks, pair).Merge(latencies)
	}
	for index, window := range other.Windows {
		g.GetWindow(time.Duration(index) * WindowDuration).Merge(window)
	}
}

func (g *Group) findLongestAckGap(startS, endS float64) (durationMs float64) {
	for _, gap := range g.AckGaps {
		if gap.StartS <= endS && gap.StartS+gap.DurationMs/1000 >= startS {
			durationMs = max(durationMs, gap.DurationMs)
		}
	}
	return durationMs
}

func (g *Group) computeRates(measuredSeconds float64) {
	if measuredSeconds > 0 {
		g.ScheduledPerS = float64(g.ScheduledCount) / measuredSeconds
		g.ConfirmedPerS = float64(g.ConfirmedCount) / measuredSeconds
		g.ResolvedPerS = float64(g.ConfirmedCount+g.DroppedCount) / measuredSeconds
	}
	if f, seconds := &g.Filtered, measuredSeconds*float64(g.Filtered.DeviceCount); seconds > 0 {
		const bytesPerSecond = 1e6 / 3600 // at 1 MB an hour
		f.DownloadMBPerHour, f.UploadMBPerHour = float64(f.DownloadBytes)/seconds/bytesPerSecond, float64(f.UploadBytes)/seconds/bytesPerSecond
		f.DeliveriesPerS = float64(f.DeliveryCount) / seconds
	}
	if g.DeliveryCount > 0 {
		g.BytesPerDelivery = float64(g.LinkBytes) / float64(g.DeliveryCount)
	}
}
