package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// The bounds of what a summary lists.
const maxSummaryViolationCount, maxSummaryNoteCount = 10, 10

// FormatSummary calls Finish and returns the main figures as text for a terminal.
func (r *Report) FormatSummary() string {
	r.Finish()
	var text strings.Builder
	if len(r.Groups) > 0 {
		r.writeMeasurements(&text)
	}
	// The last note names missing shares.
	if omittedCount := len(r.Notes) - maxSummaryNoteCount; omittedCount > 0 {
		fmt.Fprintf(&text, "The JSON report has %d more notes.\n", omittedCount)
	}
	for _, note := range r.Notes[max(0, len(r.Notes)-maxSummaryNoteCount):] {
		fmt.Fprintf(&text, "Note: %s\n", note)
	}
	for _, violation := range r.Violations[:min(len(r.Violations), maxSummaryViolationCount)] {
		fmt.Fprintf(&text, "Violation of %v\n", violation)
	}
	var checkCount, violationCount int64
	for _, verdict := range r.Verdicts {
		checkCount, violationCount = checkCount+verdict.CheckCount, violationCount+verdict.ViolationCount
	}
	verdict := "PASSED"
	if !r.OK {
		verdict = "FAILED"
	}
	if r.Run.StoreCount < r.Run.WorkloadStoreCount {
		verdict += fmt.Sprintf(" for %d of %d stores", r.Run.StoreCount, r.Run.WorkloadStoreCount)
	}
	fmt.Fprintf(&text, "%s: %d checks, %d violations\n", verdict, checkCount, violationCount)
	return text.String()
}

func (r *Report) writeMeasurements(text *strings.Builder) {
	const mebibyte = 1 << 20
	run := r.Run
	fmt.Fprintf(text, "%s, scope %s, scale %v: %d servers, %d stores, %d devices; %v s of load, drained in %.2f s\n",
		run.Workload, run.ConflictScope, run.Scale, run.ServerCount, run.StoreCount, run.DeviceCount, run.DurationS, run.DrainS)
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		r.Groups[name].writeSummary(text, name, run.ReportNetworks)
	}
	fmt.Fprintln(text)
	if len(r.Groups) > 1 {
		r.writeOverview(text)
	}
	for _, fault := range r.Faults {
		nodes := fmt.Sprintf("node indexes %v", fault.Nodes)
		if fault.IsExternal && len(fault.Nodes) == 0 {
			nodes = "left to the operator"
		}
		fmt.Fprintf(text, "Fault at %.1f s for %.1f s: %s of %v (%s); longest acknowledgement gap %.0f ms\n",
			fault.AtS, fault.ForS, fault.Action, fault.Targets, nodes, fault.LongestAckGapMs)
		fmt.Fprintf(text, "  excess p99 of the worst window: %.0f ms (latency %.0f ms); from %d s after the start: %.0f ms\n",
			fault.WorstWindow.ExcessP99Ms, fault.WorstWindow.LatencyP99Ms, settlingS, fault.SettledWindow.ExcessP99Ms)
		for _, name := range slices.Sorted(maps.Keys(fault.Groups)) {
			fmt.Fprintf(text, "  group %s: %.0f ms; %.0f ms between the devices of other nodes\n", name, fault.Groups[name].AllMs, fault.Groups[name].OtherNodesMs)
		}
	}
	fmt.Fprintf(text, "Servers: %.2f cores, %d MiB peak memory (largest node %d MiB), %d MiB on disk\n",
		r.Server.CPUCores, r.Server.PeakRSSBytes/mebibyte, r.Server.MaxNodeRSSBytes/mebibyte, r.Server.DiskBytes/mebibyte)
	var peakSize, totalSize int64
	var slowest Share
	for _, share := range r.Generator.Shares {
		if peakSize, totalSize = max(peakSize, share.PeakRSSBytes), totalSize+share.PeakRSSBytes; share.LagP99Ms >= slowest.LagP99Ms {
			slowest = share
		}
	}
	fmt.Fprintf(text, "Generator: %.2f cores, %d MiB in the largest process, lag p99 %.1f ms, maximum %.1f ms; preload took %.1f s\n",
		r.Generator.CPUCores, peakSize/mebibyte, r.Generator.LagMs.Quantile(0.99), r.Generator.LagMs.Max(), run.PreloadS)
	if len(r.Generator.Shares) > 1 {
		fmt.Fprintf(text, "  %d processes with %d MiB; highest lag p99 %.1f ms, in %v\n", len(r.Generator.Shares), totalSize/mebibyte, slowest.LagP99Ms, slowest)
	}
}

// writeOverview writes one row for each group.
func (r *Report) writeOverview(text *strings.Builder) {
	var catchUp Period
	for _, group := range r.Groups {
		catchUp.Extend(group.CatchUpPeriod)
	}
	fmt.Fprintf(text, "p99 by group; excess on %s links; catch-up from %.0f to %.0f s\n", formatNetworks(r.Run.ReportNetworks), catchUp.StartS, catchUp.EndS)
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "group\texcess ms\tsteady\tduring catch-up\tworst window\tlatency ms, all links\tcatch-up s\tgenerator lag ms\t")
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		g := r.Groups[name]
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%.1f\t%s\t%s\t%s\t\n", name, formatP99(&g.ExcessMs), formatP99(&g.SteadyExcessMs), formatP99(&g.CatchUpExcessMs),
			g.WorstWindow.ExcessP99Ms, formatP99(&g.AllNetworks.LatencyMs), formatP99(&g.CatchUpS), formatP99(&g.LagMs))
	}
	fmt.Fprintln(table)
	_ = table.Flush() // A strings.Builder does not fail.
}

func formatP99(distribution *Distribution) string {
	if distribution.Count() == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f", distribution.Quantile(0.99))
}

func formatNetworks(reportNetworks []string) string {
	return cmp.Or(strings.Join(reportNetworks, ","), "all")
}

func (g *Group) writeSummary(text *strings.Builder, name string, reportNetworks []string) {
	fmt.Fprintf(text, "\nGroup %s: %.0f events/s scheduled, %.0f confirmed, %.0f resolved; %d dropped, %d rewritten\n",
		name, g.ScheduledPerS, g.ConfirmedPerS, g.ResolvedPerS, g.DroppedCount, g.RewrittenCount)
	fmt.Fprintf(text, "  %d starved writers, longest acknowledgement gap %.0f ms, longest outcome gap %.0f ms (%.0f without an outage), %.0f B per delivery\n",
		g.StarvedWriterCount, g.LongestAckGapMs, g.LongestOutcomeGapMs, g.ConnectedOutcomeGapMs, g.BytesPerDelivery)
	if f := &g.Filtered; f.DeviceCount > 0 {
		fmt.Fprintf(text, "  each of %d filtered devices: %.1f events/s, %.1f MB an hour down and %.1f up\n", f.DeviceCount, f.DeliveriesPerS, f.DownloadMBPerHour, f.UploadMBPerHour)
	}
	if g.SnapshotCount > 0 {
		fmt.Fprintf(text, "  devices installed %d snapshots\n", g.SnapshotCount)
	}
	if worst := g.WorstWindow; worst.ExcessP99Ms > 0 {
		fmt.Fprintf(text, "  worst window: excess p99 %.1f ms from %.0f s, where the generator's lag reached %.1f ms (p99 %.1f ms in the run)\n",
			worst.ExcessP99Ms, worst.StartS, worst.MaxLagMs, g.LagMs.Quantile(0.99))
	}
	if steady := &g.SteadyExcessMs; steady.Count() > 0 {
		fmt.Fprintf(text, "  windows without faults and catch-up: excess p99 %.1f ms in %d samples\n", steady.Quantile(0.99), steady.Count())
	}
	if g.Slowest.MeanMs > 0 {
		fmt.Fprintf(text, "  slowest 1%%: %v\n", &g.Slowest)
	}
	if outcomes := &g.OutcomeMs; outcomes.Count() > 0 {
		fmt.Fprintf(text, "  commit to outcome: p50 %.1f ms, p99 %.1f ms\n", outcomes.Quantile(0.5), outcomes.Quantile(0.99))
	}
	if catchUp := &g.CatchUpS; catchUp.Count() > 0 {
		fmt.Fprintf(text, "  catch-up of %d devices: p50 %.2f s, p99 %.2f s, maximum %.2f s\n",
			catchUp.Count(), catchUp.Quantile(0.5), catchUp.Quantile(0.99), catchUp.Max())
	}
	if readers := &g.Readers; readers.ReaderCount > 0 {
		fmt.Fprintf(text, "  %d readers: %d confirmed events, %d pending, %d rollbacks, %d failed reads; %d consumed a backlog, within %.1f s\n",
			readers.ReaderCount, readers.ConfirmedCount, readers.PendingCount, readers.RollbackCount, readers.ErrorCount,
			readers.BacklogS.Count(), readers.BacklogS.Max())
	}
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer table.Flush()
	writeRow := func(label string, latencies *Latencies, limitMs *Distribution) {
		fmt.Fprintf(table, "%s\t%d\t", label, latencies.LatencyMs.Count())
		for _, distribution := range []*Distribution{&latencies.LatencyMs, &latencies.ExcessMs} {
			fmt.Fprintf(table, "%.1f\t%.1f\t%.1f\t", distribution.Quantile(0.5), distribution.Quantile(0.99), distribution.Max())
		}
		if limitMs != nil && limitMs.Count() > 0 {
			fmt.Fprintf(table, "%.1f\t%.1f\t", limitMs.Quantile(0.5), limitMs.Quantile(0.99))
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table, "writer>receiver\tsamples\tp50 ms\tp99\tmax\texcess p50\tp99\tmax\tlimit p50\tp99\t")
	writeRow(formatNetworks(reportNetworks), &g.Latencies, &g.LimitMs)
	if g.Filtered.DeviceCount > 0 {
		writeRow("all>filtered", &g.Filtered.Latencies, nil)
	}
	if len(reportNetworks) > 0 {
		writeRow("all", &g.AllNetworks, nil)
	}
	for _, network := range slices.Sorted(maps.Keys(g.Writers)) {
		writeRow(network+">all", &g.Writers[network].Latencies, &g.Writers[network].LimitMs)
	}
	for _, pair := range slices.Sorted(maps.Keys(g.Networks)) {
		writeRow(pair, g.Networks[pair], nil)
	}
}
