// Package report defines the result of a harness run and writes it as JSON and HTML.
//
// Each generator process fills in a Report for its own stores, and Merge combines
// them without loss. Nothing in the package is safe for concurrent use.
package report

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/harness/checker"
)

const (
	// FormatVersion is the version of the JSON form.
	FormatVersion    = 3
	minFormatVersion = 2
	// WindowDuration is the length of a Window.
	WindowDuration = 5 * time.Second
)

// Report is the result of one run.
type Report struct {
	FormatVersion int `json:"format_version"`
	// OK is set by Finish.
	OK bool `json:"ok"`
	checker.Result
	Run       Run               `json:"run"`
	Generator Generator         `json:"generator"`
	Server    Server            `json:"server"`
	Groups    map[string]*Group `json:"groups"`
	Faults    []Fault           `json:"faults,omitempty"`
	// Notes lists what the run skipped or substituted.
	Notes []string `json:"notes,omitempty"`
}

// Run holds the parameters of a run and the totals after scaling.
type Run struct {
	Workload       string   `json:"workload"`
	Seed           int64    `json:"seed"`
	Scale          float64  `json:"scale"`
	ConflictScope  string   `json:"conflict_scope"`
	ReportNetworks []string `json:"report_networks,omitempty"`
	// Placement is the digest of the replicas by which the generators divided the stores.
	Placement string `json:"placement,omitempty"`
	// SDKShare is the value of --sdk-share.
	SDKShare  float64 `json:"sdk_share"`
	DurationS float64 `json:"duration_s"`
	WarmupS   float64 `json:"warmup_s"`
	// StartTime is time 0 on the generator's wall clock.
	StartTime time.Time `json:"start_time,omitzero"`
	// PreloadS is the time that generating and importing the preloaded events took.
	PreloadS float64 `json:"preload_s"`
	// DrainS is the time from the end of the load until nothing was pending.
	DrainS      float64 `json:"drain_s"`
	ServerCount int     `json:"server_count"`
	StoreCount  int     `json:"store_count"`
	DeviceCount int     `json:"device_count"`
	// WorkloadStoreCount exceeds StoreCount if the report lacks some shares.
	WorkloadStoreCount int `json:"workload_store_count"`
}

// Generator describes the load generator itself.
type Generator struct {
	LagMs    Distribution `json:"lag_ms"`
	CPUCores float64      `json:"cpu_cores"`
	// IsBottleneck means that a process lacked CPU time, so that the latencies
	// overstate the cluster's. A note gives the figures.
	IsBottleneck bool `json:"is_bottleneck"`
	// Shares lists the processes that the report covers.
	Shares []Share `json:"shares,omitempty"`
}

// Server holds sums over the nodes, for the measured interval.
type Server struct {
	CPUCores     float64 `json:"cpu_cores"`
	CPUSeconds   float64 `json:"cpu_s"`
	PeakRSSBytes int64   `json:"peak_rss_bytes"`
	DiskBytes    int64   `json:"disk_bytes"`
	// MaxNodeRSSBytes is the highest peak of a single node.
	MaxNodeRSSBytes int64        `json:"max_node_rss_bytes"`
	Windows         []NodeWindow `json:"windows,omitempty"`
}

// NodeWindow holds the non-zero metrics of one node in one WindowDuration: the increase
// of each counter, and each gauge at the end.
type NodeWindow struct {
	NodeIndex int                `json:"node_index"`
	StartS    float64            `json:"start_s"`
	Metrics   map[string]float64 `json:"metrics"`
}

// GetGroup returns the statistics of a group, and creates them if necessary.
func (r *Report) GetGroup(name string) *Group { return getOrCreate(&r.Groups, name) }

// Merge adds the report of another process of the same run. Server figures and
// totals are summed, so only one process may report each node, store and injected fault.
func (r *Report) Merge(other *Report) {
	r.Result.Merge(&other.Result)
	run := other.Run
	run.DrainS, run.ServerCount = max(run.DrainS, r.Run.DrainS), max(run.ServerCount, r.Run.ServerCount)
	run.PreloadS = max(run.PreloadS, r.Run.PreloadS)
	run.StoreCount += r.Run.StoreCount
	run.DeviceCount += r.Run.DeviceCount
	r.Run = run
	r.Generator.LagMs.Merge(&other.Generator.LagMs)
	r.Generator.CPUCores += other.Generator.CPUCores
	r.Generator.IsBottleneck = r.Generator.IsBottleneck || other.Generator.IsBottleneck
	r.Generator.Shares = append(r.Generator.Shares, other.Generator.Shares...)
	r.Server.CPUCores += other.Server.CPUCores
	r.Server.CPUSeconds += other.Server.CPUSeconds
	r.Server.PeakRSSBytes += other.Server.PeakRSSBytes
	r.Server.DiskBytes += other.Server.DiskBytes
	r.Server.MaxNodeRSSBytes = max(r.Server.MaxNodeRSSBytes, other.Server.MaxNodeRSSBytes)
	r.Server.Windows = append(r.Server.Windows, other.Server.Windows...)
	for name, group := range other.Groups {
		r.GetGroup(name).Merge(group)
	}
	// Every generator lists the same external faults.
	if len(r.Faults) == 0 || !r.Faults[0].IsExternal {
		r.Faults = append(r.Faults, other.Faults...)
	}
	for _, note := range other.Notes {
		if !slices.Contains(r.Notes, note) {
			r.Notes = append(r.Notes, note)
		}
	}
}

// Finish computes OK and the figures that derive from others. It may be called repeatedly.
func (r *Report) Finish() {
	r.FormatVersion, r.OK = FormatVersion, r.IsOK()
	if r.Violations == nil {
		r.Violations = []checker.Violation{}
	}
	r.updatePartialNote()
	disturbances := r.listDisturbances()
	for _, group := range r.Groups {
		group.computeRates(r.Run.DurationS - r.Run.WarmupS)
		group.summarizeWindows(r.Run.WarmupS, disturbances, r.listCatchUpPeriods())
		group.summarizeWriters()
		group.Slowest.computeMeans()
	}
	for index, fault := range r.Faults {
		if group := r.Groups[fault.Group]; group != nil {
			r.Faults[index].summarizeWaits(group, disturbances)
		}
		if !fault.IsExternal {
			r.Faults[index].summarizeGroups(r.Groups, disturbances)
		}
	}
}

func getOrCreate[T any](values *map[string]*T, name string) *T {
	if *values == nil {
		*values = map[string]*T{}
	}
	if (*values)[name] == nil {
		(*values)[name] = new(T)
	}
	return (*values)[name]
}
