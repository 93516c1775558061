// Command contention runs the first store of a workload in virtual time, on the
// production sequencer with the workload's links and modelled devices. It has no
// CPU cost and no noise, so it compares settings of the rebase queue in seconds. It
// does not check the history; lineal-harness does.
package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/alecthomas/kong"

	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/sequencer"
)

type options struct {
	Workload      string            `arg:"" help:"Workload file. Preloads, offline rules, readers and faults are ignored."`
	Settings      string            `default:"{}" help:"JSON that overrides fields of sequencer.Config; durations are in nanoseconds."`
	ConflictScope app.ConflictScope `default:"store" enum:"store,keys" help:"Conflict scope of the events."`
	Seed          int64             `help:"Replaces the workload's seed."`
	JobCount      int               `help:"Replaces the number of jobs; fewer jobs give more conflicts."`
	Duration      time.Duration     `help:"Replaces the workload's duration."`
	EventCost     time.Duration     `help:"CPU time of a device for each event that it receives or replays."`
	Pause         time.Duration     `help:"Time for which all devices stop, every 10 s."`
	FlushInterval time.Duration     `default:"10ms" help:"Interval of the fan-out."`
}

func main() {
	var options options
	command := kong.Parse(&options)
	w, err := workload.Load(options.Workload)
	command.FatalIfErrorf(err)
	config := sequencer.DefaultConfig()
	command.FatalIfErrorf(json.Unmarshal([]byte(options.Settings), &config))

	group := w.Groups[0]
	group.PreloadEvents, group.OfflineRules = workload.NewConstant(0), nil
	w.Seed, w.Duration, group.JobCount = cmp.Or(options.Seed, w.Seed), cmp.Or(options.Duration, w.Duration), cmp.Or(options.JobCount, group.JobCount)
	store := app.NewStore(workload.NewGenerator(w).NewStore(0, 0), "store", options.ConflictScope)
	m := newModel(store, config, options)
	m.run()

	counters, eventCount := config.Counters, float64(m.scheduledCount)
	fmt.Printf("p50 %.0f ms, p99 %.0f ms; poor writers p50 %.0f ms, p99 %.0f ms; unresolved %d; per event: %.2f offers, %.4f replacements, %.4f evictions, %.0f B; turns %d\n",
		m.latencies[0].Quantile(0.5), m.latencies[0].Quantile(0.99), m.latencies[1].Quantile(0.5), m.latencies[1].Quantile(0.99),
		m.scheduledCount-m.resolvedCount, float64(counters.OfferCount)/eventCount, float64(counters.ReplacementCount)/eventCount,
		float64(counters.EvictionCount)/eventCount, float64(m.frameSize)/eventCount, counters.TurnCount)
}
