package main

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/linklimit"
	"github.com/wistera/lineal/internal/harness/report"
)

// One fast device in receiverStride records latencies, with that weight. Every slow one does.
const receiverStride = 10

// lateMs is the latency above which a sample between fast links counts as late.
const lateMs = 1500

// latencies holds a run's samples in milliseconds. All but outcome are from commit to visible.
type latencies struct {
	all, fastLinks, slowWriters, outcome report.Distribution
	fastCount, lateCount                 uint64
	// maxOutcomeGap is the longest time in which a device had pending events, a working link and no outcome.
	// maxConnectedGap covers the devices that have had no outage.
	maxOutcomeGap, maxConnectedGap time.Duration
	// outcomeCounts is indexed by report window.
	outcomeCounts []int
}

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

func (d *device) isFast() bool {
	return d.link.Network.Name == "office" || d.link.Network.Name == "lte"
}

// wasLive reports whether the device was online at the given time, and not catching up after an offline period.
func (d *device) wasLive(at time.Duration) bool {
	return d.returnTime == 0 && at >= d.liveTime && !d.link.IsDown(at)
}

func (d *device) recordLatencies(confirmed []*event) {
	m, weight := d.model, uint64(1)
	if d.isFast() {
		if weight = receiverStride; d.index%receiverStride != 0 {
			return
		}
	}
	for _, e := range confirmed {
		if !e.isMeasured || !d.wasLive(e.commitTime) {
			continue
		}
		latency := toMilliseconds(m.now - e.commitTime)
		m.latencies.all.AddRepeated(latency, weight)
		if !e.writer.isFast() {
			m.latencies.slowWriters.AddRepeated(latency, weight)
		} else if d.isFast() {
			m.latencies.fastLinks.AddRepeated(latency, weight)
			if m.latencies.fastCount++; latency > lateMs {
				m.latencies.lateCount++
			}
		}
	}
}

// recordOutcome takes the first pending event, which has just got its outcome.
func (d *device) recordOutcome(resolved *event) {
	m, l := d.model, &d.model.latencies
	if resolved.isMeasured {
		l.outcome.Add(toMilliseconds(m.now - resolved.commitTime))
	}
	gap := d.link.GetWorkingTime(max(d.outcomeTime, resolved.commitTime), m.now)
	if !d.link.HasBeenDown(m.now) {
		l.maxConnectedGap = max(l.maxConnectedGap, gap)
	}
	l.maxOutcomeGap, d.outcomeTime = max(l.maxOutcomeGap, gap), m.now
	if index := int(m.now / report.WindowDuration); index < len(l.outcomeCounts) {
		l.outcomeCounts[index]++
	}
}

// computeLimit returns the p99 of an ideal protocol on the same links, in milliseconds.
func (m *model) computeLimit() float64 {
	var limit report.Distribution
	for sample := range linklimit.ListSamples(m.store.Store, m.options.ConflictScope == app.KeyScope, float64(m.frameSize)/float64(m.scheduledCount)) {
		limit.Add(toMilliseconds(sample.Latency))
	}
	return limit.Quantile(0.99)
}

// figure is one column of the output.
type figure struct {
	name  string
	value float64
}

func (m *model) listFigures() []figure {
	l, thousandCount := &m.latencies, float64(m.scheduledCount)/1000
	counts, totalCount := l.outcomeCounts[burstStart/report.WindowDuration:], 0
	for _, outcomeCount := range counts {
		totalCount += outcomeCount
	}
	return []figure{
		{"all_p99_ms", l.all.Quantile(0.99)},
		{"all_p99_over_limit", l.all.Quantile(0.99) / m.computeLimit()},
		{"all_p50_ms", l.all.Quantile(0.5)},
		{"outcome_p99_ms", l.outcome.Quantile(0.99)},
		{"fast_p50_ms", l.fastLinks.Quantile(0.5)},
		{"fast_p99_ms", l.fastLinks.Quantile(0.99)},
		{"fast_late_per_1000", 1000 * float64(l.lateCount) / float64(max(l.fastCount, 1))},
		{"slow_writer_p50_ms", l.slowWriters.Quantile(0.5)},
		{"slow_writer_p99_ms", l.slowWriters.Quantile(0.99)},
		{"catch_up_p99_s", m.catchUpTimes.Quantile(0.99)},
		{"longest_outcome_gap_s", l.maxOutcomeGap.Seconds()},
		{"connected_outcome_gap_s", l.maxConnectedGap.Seconds()},
		{"mean_outcomes_per_s", float64(totalCount) / float64(len(counts)) / report.WindowDuration.Seconds()},
		{"min_outcomes_per_s", float64(slices.Min(counts)) / report.WindowDuration.Seconds()},
		{"starved_writers", float64(m.countStarvedWriters())},
		{"unresolved_events", float64(m.scheduledCount - m.resolvedCount)},
		{"offers_per_1000", float64(m.counters.OfferCount) / thousandCount},
		{"replacements_per_1000", float64(m.counters.ReplacementCount) / thousandCount},
		{"evictions_per_1000", float64(m.counters.EvictionCount) / thousandCount},
		{"bytes_per_event", float64(m.frameSize) / float64(m.scheduledCount)},
	}
}
