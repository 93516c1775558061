// Command contention runs the first store of a workload's group in virtual time, on the
// production sequencer with the workload's links and modelled devices. It has no
// CPU cost and no noise, so it compares settings of the rebase queue in seconds. It
// does not check the history; lineal-harness does.
//
//	go run ./bench/contention workloads/depot.json --duration 40s --burst-factor 4
//	go run ./bench/contention workloads/depot.json --server-delay 30ms --flush-interval 50ms
package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/workload"
)

// burstStart is also where the rates of outcomes begin.
const burstStart = 10 * time.Second

type options struct {
	Workload         string            `arg:"" help:"Workload file. Readers and faults are ignored."`
	Group            int               `help:"Index of the group."`
	Settings         string            `default:"{}" help:"JSON that overrides fields of sequencer.Config; durations are in nanoseconds."`
	ConflictScope    app.ConflictScope `default:"store" enum:"store,keys" help:"Conflict scope of the events."`
	Seeds            []int64           `name:"seed" default:"0" help:"Comma-separated seeds, which run concurrently; 0 is the workload's seed."`
	JobCount         int               `help:"Replaces the number of jobs; fewer jobs give more conflicts."`
	Duration         time.Duration     `help:"Replaces the workload's duration."`
	BurstFactor      float64           `default:"1" help:"Factor for the rate from 10 s until the end of the load."`
	BurstDuration    time.Duration     `help:"Ends that burst earlier."`
	EventCost        time.Duration     `help:"CPU time of a device for each event that it receives or replays."`
	GeneratorCores   float64           `help:"Cores that all devices share, at the costs of the harness; 0 gives each device its own."`
	Pause            time.Duration     `help:"Time for which all devices stop, every 10 s."`
	FlushInterval    time.Duration     `default:"20ms" help:"Interval of the fan-out."`
	ServerDelay      time.Duration     `help:"Added delay of a commit, and between the leader and a gateway in each direction."`
	CompressionRatio float64           `default:"5.2" help:"Plain bytes of records for each byte that a device downloads."`
	faultOptions
	stallOptions
}

func main() {
	var options options
	command := kong.Parse(&options)
	runs := make([][]figure, len(options.Seeds))
	var group errgroup.Group
	for index, seed := range options.Seeds {
		group.Go(func() (err error) {
			runs[index], err = runSeed(options, seed)
			return err
		})
	}
	command.FatalIfErrorf(group.Wait())

	fmt.Printf("%-24s %9s %9s\n", "figure", "median", "maximum")
	for index, first := range runs[0] {
		var values []float64
		for _, figures := range runs {
			values = append(values, figures[index].value)
		}
		slices.Sort(values)
		fmt.Printf("%-24s %9.2f %9.2f\n", first.name, values[len(values)/2], slices.Max(values))
	}
}

func runSeed(options options, seed int64) ([]figure, error) {
	m, err := loadModel(options, seed)
	if err != nil {
		return nil, err
	}
	m.run()
	return m.listFigures(), nil
}

func loadModel(options options, seed int64) (*model, error) {
	w, err := workload.Load(options.Workload)
	if err != nil {
		return nil, err
	}
	config, decoder := sequencer.DefaultConfig(), json.NewDecoder(strings.NewReader(options.Settings))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&config); err != nil {
		return nil, fmt.Errorf("parse --settings: %w", err)
	}
	if options.Group < 0 || options.Group >= len(w.Groups) {
		return nil, fmt.Errorf("--group is %d, expected 0 to %d", options.Group, len(w.Groups)-1)
	}
	group := w.Groups[options.Group]
	if len(group.OfflineRules) == 0 {
		group.PreloadEvents = workload.NewConstant(0)
	}
	if options.BurstFactor > 1 {
		group.Bursts = []workload.Burst{{Start: burstStart, End: cmp.Or(options.Duration, w.Duration), Factor: options.BurstFactor}}
		if options.BurstDuration > 0 {
			group.Bursts[0].End = burstStart + options.BurstDuration
		}
	}
	w.Seed, w.Duration, group.JobCount = cmp.Or(seed, w.Seed), cmp.Or(options.Duration, w.Duration), cmp.Or(options.JobCount, group.JobCount)
	return newModel(app.NewStore(workload.NewGenerator(w).NewStore(options.Group, 0), "store", options.ConflictScope), config, options), nil
}
