package scheduler

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wistera/lineal/internal/core/pacing"
)

// RegisterMetrics publishes the State.
func (s *Scheduler) RegisterMetrics(registerer prometheus.Registerer) {
	const prefix = "lineal_scheduler_"
	factory := promauto.With(registerer)
	addGauge := func(name, help string, read func(State) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return read(s.GetState()) })
	}
	addGauge("interval_seconds", "Length of the node's epochs, in which it collects pushes.", func(state State) float64 { return state.EpochLength.Seconds() })
	addGauge("slow_fan_out", "1 while large stores are flushed only in every other epoch.", func(State) float64 {
		if s.IsFanOutSlow() {
			return 1
		}
		return 0
	})
	addGauge("live_cores", "Processors that live work occupies, with its preemptions.", func(state State) float64 {
		return state.Load.LiveTime.Seconds() / max(state.Load.Duration, pacing.Period).Seconds()
	})
	addGauge("flush_delay_seconds", "Mean wait of a store's update for its flush.", func(state State) float64 { return state.Load.FlushDelay.Seconds() })
	addGauge("processor_delay_seconds", "Mean wait for a processor.", func(state State) float64 { return state.Load.SchedulingDelay.Seconds() })
	addGauge("network_delay_seconds", "Queueing delay in a round trip to a typical peer.", func(state State) float64 { return state.Load.NetworkDelay.Seconds() })
	addGauge("loop_delay_seconds", "Mean wait for the node's loop.", func(state State) float64 { return state.Load.LoopDelay.Seconds() })
}
