// Command contention runs the first store of a workload's group in virtual time, on the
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

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/workload"
)

type options struct {
	Workload      string            `arg:"" help:"Workload file. Readers and faults are ignored."`
	Group         int               `help:"Index of the group."`
	Settings      string            `default:"{}" help:"JSON that overrides fields of sequencer.Config; durations are in nanoseconds."`
	ConflictScope app.ConflictScope `default:"store" enum:"store,keys" help:"Conflict scope of the events."`
	Seed          int64             `help:"Replaces the workload's seed."`
	JobCount      int               `help:"Replaces the number of jobs; fewer jobs give more conflicts."`
	Duration      time.Duration     `help:"Replaces the workload's duration."`
	EventCost     time.Duration     `help:"CPU time of a device for each event that it receives or replays."`
	Pause         time.Duration     `help:"Time for which all devices stop, every 10 s."`
	FlushInterval time.Duration     `default:"20ms" help:"Interval of the fan-out."`
}

func main() {
	var options options
	command := kong.Parse(&options)
	w, err := workload.Load(options.Workload)
	command.FatalIfErrorf(err)
	config := sequencer.DefaultConfig()
	command.FatalIfErrorf(json.Unmarshal([]byte(options.Settings), &config))

	if options.Group < 0 || options.Group >= len(w.Groups) {
		command.Fatalf("--group is %d, expected 0 to %d", options.Group, len(w.Groups)-1)
	}
	group := w.Groups[options.Group]
	if len(group.OfflineRules) == 0 {
		group.PreloadEvents = workload.NewConstant(0)
	}
	w.Seed, w.Duration, group.JobCount = cmp.Or(options.Seed, w.Seed), cmp.Or(options.Duration, w.Duration), cmp.Or(options.JobCount, group.JobCount)
	store := app.NewStore(workload.NewGenerator(w).NewStore(options.Group, 0), "store", options.ConflictScope)
	m := newModel(store, config, options)
	m.run()

	counters, eventCount := config.Counters, float64(m.scheduledCount)
	fmt.Printf("p50 %.0f ms, p99 %.0f ms; poor writers p50 %.0f ms, p99 %.0f ms; starved %d, unresolved %d; per event: %.2f offers, %.4f replacements, %.4f evictions, %.0f B",
		m.latencies[0].Quantile(0.5), m.latencies[0].Quantile(0.99), m.latencies[1].Quantile(0.5), m.latencies[1].Quantile(0.99),
		m.countStarvedWriters(), m.scheduledCount-m.resolvedCount, float64(counters.OfferCount)/eventCount, float64(counters.ReplacementCount)/eventCount,
		float64(counters.EvictionCount)/eventCount, float64(m.frameSize)/eventCount)
	if times := &m.catchUpTimes; times.Count() > 0 {
		fmt.Printf("; catch-up of %d devices p50 %.0f s, p99 %.0f s", times.Count(), times.Quantile(0.5), times.Quantile(0.99))
	}
	fmt.Println()
}
