package runner

import (
	"encoding/json"
	"fmt"

	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/report"
)

// Check judges history files and merges the measurements that they carry.
func Check(paths []string) (*report.Report, error) {
	merged := &report.Report{}
	for _, path := range paths {
		attachment, err := history.ReadAttachment(path)
		if err != nil {
			return nil, err
		}
		if attachment == nil {
			continue
		}
		var part report.Report
		if err = json.Unmarshal(attachment, &part); err == nil {
			err = merged.MergeShares(&part)
		}
		if err != nil {
			return nil, fmt.Errorf("merge measurements of %s: %w", path, err)
		}
	}
	result, err := checker.Check(history.ReadFiles(paths...))
	if err != nil {
		return nil, err
	}
	merged.Result.Merge(result)
	merged.Finish()
	return merged, nil
}

// MergeReports combines reports whose processes have each checked their own stores.
func MergeReports(paths []string) (*report.Report, error) {
	merged := &report.Report{}
	for _, path := range paths {
		part, err := report.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if err := merged.MergeShares(part); err != nil {
			return nil, fmt.Errorf("merge report %s: %w", path, err)
		}
	}
	merged.Finish()
	return merged, nil
}
