package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

const partialNotePrefix = "The report covers only "

// Share describes one generator process.
type Share struct {
	// The process ran part ProcessIndex of share Index, of Count, of the stores of Groups.
	Groups       []string `json:"groups"`
	Index        int      `json:"index"`
	Count        int      `json:"count"`
	ProcessIndex int      `json:"process_index"`
	StoreCount   int      `json:"store_count"`
	DeviceCount  int      `json:"device_count"`
	// EstimatedCores is the load by which the stores were divided. It includes the network stack.
	EstimatedCores float64 `json:"estimated_cores"`
	// CPUCores is the mean use of CoreCount cores in the measured interval.
	CPUCores  float64 `json:"cpu_cores"`
	CoreCount int     `json:"core_count"`
	LagP99Ms  float64 `json:"lag_p99_ms"`
	// PeakRSSBytes covers the process up to the end of the final read.
	PeakRSSBytes int64 `json:"peak_rss_bytes"`
}

func (s Share) String() string {
	return fmt.Sprintf("generator %d of %d for %s, process %d", s.Index, s.Count, strings.Join(s.Groups, ","), s.ProcessIndex)
}

// overlaps reports whether s and other may have a store in common.
func (s Share) overlaps(other Share) bool {
	if slices.Equal(s.Groups, other.Groups) && s.Count == other.Count {
		return s.Index == other.Index && s.ProcessIndex == other.ProcessIndex
	}
	return slices.ContainsFunc(s.Groups, func(name string) bool { return slices.Contains(other.Groups, name) })
}

// MergeShares is Merge for a report that must cover other stores of the same run.
func (r *Report) MergeShares(other *Report) error {
	describeRun := func(run *Run) string {
		return fmt.Sprintf("workload %q, seed %d, scale %v, scope %s, %v s, warm-up %v s, report networks %v, placement %q",
			run.Workload, run.Seed, run.Scale, run.ConflictScope, run.DurationS, run.WarmupS, run.ReportNetworks, run.Placement)
	}
	if len(r.Generator.Shares) > 0 && describeRun(&r.Run) != describeRun(&other.Run) {
		return fmt.Errorf("its run has %s, but an earlier file has %s", describeRun(&other.Run), describeRun(&r.Run))
	}
	for _, share := range other.Generator.Shares {
		if index := slices.IndexFunc(r.Generator.Shares, share.overlaps); index >= 0 {
			return fmt.Errorf("it is from %v, but an earlier file is also from %v", share, r.Generator.Shares[index])
		}
	}
	r.Merge(other)
	return nil
}

// updatePartialNote replaces the note, since a merge may have completed the report.
func (r *Report) updatePartialNote() {
	r.Notes = slices.DeleteFunc(r.Notes, func(note string) bool { return strings.HasPrefix(note, partialNotePrefix) })
	if run := &r.Run; run.StoreCount < run.WorkloadStoreCount {
		r.Notes = append(r.Notes, fmt.Sprintf("%s%d of the workload's %d stores%s.", partialNotePrefix, run.StoreCount, run.WorkloadStoreCount, r.describeMissingShares()))
	}
}

// describeMissingShares can name only those of groups for which some share is present.
func (r *Report) describeMissingShares() (text string) {
	missing := map[string][]int{}
	for _, share := range r.Generator.Shares {
		groups := strings.Join(share.Groups, ",")
		if _, isFound := missing[groups]; !isFound {
			for index := range share.Count {
				missing[groups] = append(missing[groups], index)
			}
		}
		missing[groups] = slices.DeleteFunc(missing[groups], func(index int) bool { return index == share.Index })
	}
	for _, groups := range slices.Sorted(maps.Keys(missing)) {
		if len(missing[groups]) > 0 {
			text += fmt.Sprintf("; generators %v for %s are missing", missing[groups], groups)
		}
	}
	return text
}
