package main

import (
	"errors"
	"fmt"

	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/runner"
)

type checkCommand struct {
	HistoryPaths []string `arg:"" name:"history" help:"Files that \"run --history\" wrote."`
	reportFlags
}

func (c *checkCommand) Run() error {
	result, err := runner.Check(c.HistoryPaths)
	if err != nil {
		return err
	}
	return c.writeReport(result)
}

type reportFlags struct {
	ReportPath string `name:"report" placeholder:"FILE" help:"Write the report as JSON."`
	HTMLPath   string `name:"html" placeholder:"FILE" help:"Write the report as a self-contained HTML page."`
}

// writeReport returns an error if the run did not pass.
func (f *reportFlags) writeReport(result *report.Report) (err error) {
	fmt.Print(result.FormatSummary())
	if f.ReportPath != "" {
		err = result.WriteFile(f.ReportPath)
	}
	if f.HTMLPath != "" {
		err = errors.Join(err, result.WriteHTMLFile(f.HTMLPath))
	}
	if !result.OK {
		err = errors.Join(err, errors.New("a promise was broken or the run did not drain"))
	}
	return err
}
