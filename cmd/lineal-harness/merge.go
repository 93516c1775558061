package main

import "github.com/wistera/lineal/internal/harness/runner"

type mergeCommand struct {
	ReportPaths []string `arg:"" name:"reports" help:"Files that \"run --report\" or \"merge --report\" wrote."`
	reportFlags
}

func (c *mergeCommand) Run() error {
	result, err := runner.MergeReports(c.ReportPaths)
	if err != nil {
		return err
	}
	return c.writeReport(result)
}
