package runner

import (
	"encoding/json"
	"fmt"
	"slices"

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
			err = checkSameRun(merged, &part)
		}
		if err != nil {
			return nil, fmt.Errorf("merge measurements of %s: %w", path, err)
		}
		merged.Merge(&part)
	}
	generator := &merged.Generator
	slices.Sort(generator.Indexes)
	if len(generator.Indexes) < generator.ProcessCount {
		merged.Notes = append(merged.Notes, fmt.Sprintf("The histories cover only %d of %d generators: %v.",
			len(generator.Indexes), generator.ProcessCount, generator.Indexes))
	}
	result, err := checker.Check(history.ReadFiles(paths...))
	if err != nil {
		return nil, err
	}
	merged.Result.Merge(result)
	merged.Finish()
	return merged, nil
}

func checkSameRun(merged, part *report.Report) error {
	describeRun := func(r *report.Report) string {
		return fmt.Sprintf("workload %q, seed %d, scale %v, scope %s, %v s, %d generators",
			r.Run.Workload, r.Run.Seed, r.Run.Scale, r.Run.ConflictScope, r.Run.DurationS, r.Generator.ProcessCount)
	}
	if len(merged.Generator.Indexes) > 0 && describeRun(merged) != describeRun(part) {
		return fmt.Errorf("its run has %s, but an earlier file has %s", describeRun(part), describeRun(merged))
	}
	for _, index := range part.Generator.Indexes {
		if slices.Contains(merged.Generator.Indexes, index) {
			return fmt.Errorf("an earlier file is also from generator %d", index)
		}
	}
	return nil
}
