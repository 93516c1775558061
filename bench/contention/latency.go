package main

import (
	"time"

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

// figure is one column of the output.
type figure struct {
	name  string
	value float64
}

func (m *model) listFigures() []figure {
	l, thousandCount := &m.latencies, float64(m.scheduledCount)/1000
	return []figure{
		{"all_p99_ms", l.all.Quantile(0.99)},
		{"outcome_p99_ms", l.outcome.Quantile(0.99)},
		{"fast_p50_ms", l.fastLinks.Quantile(0.5)},
		{"fast_p99_ms", l.fastLinks.Quantile(0.99)},
		{"fast_late_per_1000", 1000 * float64(l.lateCount) / float64(max(l.fastCount, 1))},
		{"slow_writer_p50_ms", l.slowWriters.Quantile(0.5)},
		{"slow_writer_p99_ms", l.slowWriters.Quantile(0.99)},
		{"catch_up_p99_s", m.catchUpTimes.Quantile(0.99)},
		{"starved_writers", float64(m.countStarvedWriters())},
		{"unresolved_events", float64(m.scheduledCount - m.resolvedCount)},
		{"offers_per_1000", float64(m.counters.OfferCount) / thousandCount},
		{"replacements_per_1000", float64(m.counters.ReplacementCount) / thousandCount},
		{"evictions_per_1000", float64(m.counters.EvictionCount) / thousandCount},
		{"bytes_per_event", float64(m.frameSize) / float64(m.scheduledCount)},
	}
}
