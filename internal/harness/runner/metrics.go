package runner

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/report"
)

const cpuMetric, residentSizeMetric = "process_cpu_seconds_total", "process_resident_memory_bytes"

// nodeMetrics holds the metrics of a node by name, each summed over its labels.
// A histogram is the two counters with the suffixes _sum and _count.
type nodeMetrics struct{ counters, gauges map[string]float64 }

func (r *run) scrapeMetrics(ctx context.Context, index int) (metrics nodeMetrics, err error) {
	ctx, cancel := context.WithTimeout(ctx, remoteSampleInterval)
	defer cancel()
	response, err := r.endpoint.requestPath(ctx, index, "/metrics")
	if err != nil {
		return metrics, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil || families[cpuMetric] == nil {
		return metrics, fmt.Errorf("/metrics (%s) has no %s", response.Status, cpuMetric)
	}
	metrics = nodeMetrics{map[string]float64{}, map[string]float64{}}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			switch {
			case !strings.HasPrefix(name, "lineal_") && name != cpuMetric && name != residentSizeMetric:
			case metric.GetHistogram() != nil:
				metrics.counters[name+"_sum"] += metric.GetHistogram().GetSampleSum()
				metrics.counters[name+"_count"] += float64(metric.GetHistogram().GetSampleCount())
			case metric.GetCounter() != nil:
				metrics.counters[name] += metric.GetCounter().GetValue()
			default:
				metrics.gauges[name] += metric.GetGauge().GetValue()
			}
		}
	}
	return metrics, nil
}

// recordNodeWindows leaves out the windows at whose start or end node index did not answer.
func (r *run) recordNodeWindows(ctx context.Context, clock *link.Clock, index int) (windows []report.NodeWindow) {
	var previous nodeMetrics
	for end := time.Duration(0); end <= r.workload.Duration && clock.SleepUntil(ctx, end); end += report.WindowDuration {
		current, err := r.scrapeMetrics(ctx, index)
		// A lower CPU time means that the node has restarted.
		if err == nil && previous.counters != nil && current.counters[cpuMetric] >= previous.counters[cpuMetric] {
			values := map[string]float64{}
			for _, kind := range []map[string]float64{current.counters, current.gauges} {
				for name, value := range kind {
					if value = math.Round((value-previous.counters[name])*1e4) / 1e4; value != 0 && !math.IsNaN(value) && !math.IsInf(value, 0) {
						values[name] = value
					}
				}
			}
			windows = append(windows, report.NodeWindow{NodeIndex: index, StartS: (end - report.WindowDuration).Seconds(), Metrics: values})
		}
		previous = current
	}
	return windows
}
