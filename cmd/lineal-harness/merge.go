package main

import (
	"fmt"

	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/runner"
)

type mergeCommand struct {
	ReportPaths  []string `arg:"" name:"reports" help:"Files that \"run --report\" or \"merge --report\" wrote."`
	FaultPeriods []string `placeholder:"START-END" help:"When an operator injected faults, in seconds from time 0, such as 100-140,221-281. They replace the times in the reports."`
	reportFlags
}

func (c *mergeCommand) Run() error {
	periods := make([]report.Period, len(c.FaultPeriods))
	for index, text := range c.FaultPeriods {
		period := &periods[index]
		if _, err := fmt.Sscanf(text+"\n", "%f-%f\n", &period.StartS, &period.EndS); err != nil || !(period.StartS < period.EndS) {
			return fmt.Errorf("--fault-periods has %q, expected a start and a later end in seconds, such as 100-140", text)
		}
	}
	result, err := runner.MergeReports(c.ReportPaths)
	if err != nil {
		return err
	}
	if len(periods) > 0 {
		result.SetFaultPeriods(periods)
	}
	return c.writeReport(result)
}
