package report

import (
	"fmt"
	"math"
)

// The plot area of a chart, in the coordinates of the SVG elements in report.html.
const plotWidth, plotHeight = 470.0, 190.0

type chart struct {
	Title          string
	Series         []series
	XTicks, YTicks []tick
	Faults         []faultBand
	// Violations holds the x coordinate of each violation.
	Violations []float64
}

type series struct {
	Name string
	// Path is SVG path data. It has a gap at each window without samples.
	Path   string
	Points []point
}

type point struct {
	X, Y  float64
	Label string
}

type tick struct {
	Position float64
	Label    string
}

type faultBand struct {
	X, Width float64
	// Number refers to the table of faults.
	Number int
	Action string
}

// metric reads one series. It returns NaN for a window without samples.
type metric struct {
	name string
	read func(*Window) float64
}

func buildCharts(report *Report, group *Group) []chart {
	if len(group.Windows) == 0 {
		return nil
	}
	readQuantile := func(fraction float64) func(*Window) float64 {
		return func(window *Window) float64 {
			if window.LatencyMs.Count() == 0 {
				return math.NaN()
			}
			return window.LatencyMs.Quantile(fraction)
		}
	}
	seconds := WindowDuration.Seconds()
	return []chart{
		buildChart("Commit-to-visible latency (ms, logarithmic)", report, group, true,
			metric{"p50", readQuantile(0.5)}, metric{"p99", readQuantile(0.99)}, metric{"max", readQuantile(1)}),
		buildChart("Throughput (events/s)", report, group, false,
			metric{"scheduled", func(window *Window) float64 { return float64(window.ScheduledCount) / seconds }},
			metric{"acknowledged", func(window *Window) float64 { return float64(window.AcknowledgedCount) / seconds }}),
	}
}

func buildChart(title string, report *Report, group *Group, isLogarithmic bool, metrics ...metric) chart {
	result := chart{Title: title}
	durationS := max(report.Run.DurationS, float64(len(group.Windows))*WindowDuration.Seconds())
	scaleX := func(seconds float64) float64 { return math.Round(min(max(seconds/durationS, 0), 1) * plotWidth) }
	for seconds, step := 0.0, findTickStep(durationS/8); seconds <= durationS; seconds += step {
		result.XTicks = append(result.XTicks, tick{scaleX(seconds), formatNumber(seconds) + " s"})
	}
	highest := 1.0
	for _, metric := range metrics {
		for _, window := range group.Windows {
			if value := metric.read(window); value > highest {
				highest = value
			}
		}
	}
	scaleY, tickValues := buildAxis(highest, isLogarithmic)
	for _, value := range tickValues {
		result.YTicks = append(result.YTicks, tick{scaleY(value), formatNumber(value)})
	}
	for _, metric := range metrics {
		line, command := series{Name: metric.name}, "M"
		for _, window := range group.Windows {
			value := metric.read(window)
			if math.IsNaN(value) {
				command = "M"
				continue
			}
			x, y := scaleX(window.StartS+WindowDuration.Seconds()/2), scaleY(value)
			line.Path, command = fmt.Sprintf("%s%s%g %g", line.Path, command, x, y), "L"
			line.Points = append(line.Points, point{x, y, fmt.Sprintf("%s from %g s: %s", metric.name, window.StartS, formatNumber(value))})
		}
		result.Series = append(result.Series, line)
	}
	for index, fault := range report.Faults {
		x := scaleX(fault.AtS)
		result.Faults = append(result.Faults, faultBand{x, max(2, scaleX(fault.AtS+fault.ForS)-x), index + 1, fault.Action})
	}
	for _, violation := range report.Violations {
		result.Violations = append(result.Violations, scaleX(violation.TimeS))
	}
	return result
}

// buildAxis returns the mapping from values to y coordinates, and the values to label.
func buildAxis(highest float64, isLogarithmic bool) (scale func(float64) float64, tickValues []float64) {
	transform, step := func(value float64) float64 { return value }, findTickStep(highest/5)
	tickValues = []float64{0}
	if isLogarithmic {
		transform, tickValues = func(value float64) float64 { return math.Log10(max(value, 1)) }, []float64{1, 10}
	}
	top := tickValues[len(tickValues)-1]
	for top < highest {
		if isLogarithmic {
			step = 9 * top
		}
		top += step
		tickValues = append(tickValues, top)
	}
	return func(value float64) float64 { return math.Round(plotHeight * (1 - transform(value)/transform(top))) }, tickValues
}

// findTickStep rounds minimum up to 1, 2 or 5 times a power of ten.
func findTickStep(minimum float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(minimum)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= minimum {
			return factor * power
		}
	}
	return 10 * power
}
