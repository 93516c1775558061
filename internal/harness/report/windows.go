package report

import "slices"

// Events that are scheduled up to leadS before a fault or a return of devices are
// still in flight. Restarted nodes get recoveryS to catch up.
const leadS, recoveryS = 1, 5

// Period is a part of a run, in seconds from time 0.
type Period struct {
	StartS float64 `json:"start_s"`
	EndS   float64 `json:"end_s"`
}

// Extend makes p, which is empty if it is zero, cover other too.
func (p *Period) Extend(other Period) {
	if *p == (Period{}) {
		*p = other
	} else if other != (Period{}) {
		*p = Period{min(p.StartS, other.StartS), max(p.EndS, other.EndS)}
	}
}

// WorstWindow describes the window with the highest p99 excess.
type WorstWindow struct {
	StartS       float64 `json:"start_s"`
	ExcessP99Ms  float64 `json:"excess_p99_ms"`
	LatencyP99Ms float64 `json:"latency_p99_ms"`
	MaxLagMs     float64 `json:"max_lag_ms"`
}

func (w *WorstWindow) addWindow(window *Window) {
	if excessMs := roundFigure(window.ExcessMs.Quantile(0.99)); excessMs > w.ExcessP99Ms {
		*w = WorstWindow{window.StartS, excessMs, roundFigure(window.LatencyMs.Quantile(0.99)), window.MaxLagMs}
	}
}

// listDisturbances returns the periods of the faults and of the groups' catch-up.
func (r *Report) listDisturbances() (periods []Period) {
	for _, fault := range r.Faults {
		periods = append(periods, fault.getDisturbance())
	}
	return append(periods, r.listCatchUpPeriods()...)
}

func (r *Report) listCatchUpPeriods() (periods []Period) {
	for _, group := range r.Groups {
		if period := group.CatchUpPeriod; period != (Period{}) {
			periods = append(periods, Period{period.StartS - leadS, period.EndS})
		}
	}
	return periods
}

func (g *Group) summarizeWindows(warmupS float64, disturbances, catchUpPeriods []Period) {
	g.WorstWindow, g.SteadyExcessMs, g.CatchUpExcessMs = WorstWindow{}, Distribution{}, Distribution{}
	for _, window := range g.Windows {
		if window.StartS+WindowDuration.Seconds() > warmupS {
			g.WorstWindow.addWindow(window)
		}
		if window.StartS >= warmupS && !slices.ContainsFunc(disturbances, window.overlaps) {
			g.SteadyExcessMs.Merge(&window.ExcessMs)
		}
		if slices.ContainsFunc(catchUpPeriods, window.overlaps) {
			g.CatchUpExcessMs.Merge(&window.ExcessMs)
		}
	}
}

func (w *Window) overlaps(period Period) bool {
	return period.StartS < w.StartS+WindowDuration.Seconds() && w.StartS < period.EndS
}
