package runner

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// Config holds the parameters of a run. Its tags define the flags of "run".
type Config struct {
	WorkloadPath       string            `arg:"" name:"workload" help:"Workload file, in the format of workloads/README.md."`
	Scale              float64           `default:"1" help:"Factor for the store counts and the server count."`
	ConflictScope      app.ConflictScope `default:"store" enum:"store,keys" help:"With keys, a conditional event names its job and the others an empty list."`
	ReportNetworks     []string          `placeholder:"NAME" help:"Limit the summary latencies to pairs with both ends on these networks."`
	HistoryPath        string            `name:"history" placeholder:"FILE" help:"Write the history and the measurements, for check."`
	CPUProfilePath     string            `name:"cpu-profile" placeholder:"FILE" help:"Write a CPU profile of each generator process, for the measured interval."`
	HeapProfilePath    string            `name:"heap-profile" placeholder:"FILE" help:"Write a heap profile of each generator process after the drain."`
	HasPrivateDecoders bool              `name:"private-decoders" help:"Make each device decode every message itself, at several times the CPU time."`
	HasSnapshots       bool              `name:"snapshots" help:"Run a snapshot worker, for a view with the latest event of each job and type."`
	ContactInterval    time.Duration     `help:"Contact interval of every device, such as 1s for apps in the foreground. Default: that of the SDKs."`
	SDKShare           float64           `name:"sdk-share" default:"1" help:"Share of the devices that are SDK instances. The others are lean: the same state machines on a few event loops."`
	IsSecure           bool              `name:"secure" help:"Use TLS for clients and between nodes, and a token for each device. With --urls, refuse to run without TLS and tokens."`
	MaxMemoryMiB       int64             `name:"max-memory-mib" placeholder:"SIZE" help:"Fail if a generator process needs more MiB. The limits of the machine and the cgroup always apply."`

	Overrides    `embed:"" group:"Overrides of the workload"`
	LocalCluster `embed:"" group:"Local cluster"`
	Target       `embed:"" group:"Existing cluster"`
	Share        `embed:"" group:"Several generators"`
	Fleet        `embed:"" group:"Generators on several machines"`
}

// Overrides change a workload without an edit of its file.
type Overrides struct {
	Seed         *int64         `help:"Seed."`
	Duration     *time.Duration `help:"Length of the load, such as 30s."`
	Warmup       *time.Duration `help:"Time that the statistics exclude."`
	DrainTimeout *time.Duration `help:"Time that the devices get to reach the head."`
	EventRate    *float64       `name:"rate" help:"Events per second for each store of the first group, not for all together; the other groups change by the same factor."`
	WriterCount  *int           `help:"writer_count of every group, at most its device_count."`
	PreloadCount *int           `name:"preload-events" help:"preload_events of every group."`
	ServerCount  *int           `help:"server_count, after scaling."`
	ExtraFaults  []string       `name:"fault" sep:"none" placeholder:"JSON" help:"Add a fault, such as '{\"at_s\":20,\"for_s\":5,\"action\":\"kill\",\"targets\":[\"leader\"]}'. Repeatable."`
	SkipsFaults  bool           `name:"skip-faults" help:"Ignore the faults in the file."`
}

// LocalCluster configures the cluster that a run without URLs starts.
type LocalCluster struct {
	ServerExecutable string   `name:"lineal" placeholder:"PATH" help:"The lineal binary. Default: beside this program, else on PATH."`
	ServerFlags      []string `name:"server-flag" sep:"none" placeholder:"FLAG" help:"Extra argument of lineal serve, as in --server-flag=--log-level=debug. Repeatable."`
	ServerCores      string   `placeholder:"LIST" help:"Pin all nodes to these cores with taskset, such as 0-5."`
	Directory        string   `name:"data-dir" placeholder:"DIR" help:"Keep the nodes' data and logs in this new directory. Default: a temporary one."`
}

// Target says how to reach a cluster.
type Target struct {
	URLs            []string `name:"urls" placeholder:"URL" help:"Use this cluster, given by all its nodes. Faults are left to the operator."`
	StorePrefix     string   `placeholder:"TEXT" help:"Prefix of the store IDs. Each run on one cluster needs its own."`
	AuthSecret      string   `name:"jwt-secret" env:"LINEAL_JWT_SECRET" placeholder:"SECRET" help:"The cluster's secret, to sign tokens with."`
	CertificatePath string   `name:"tls-ca" placeholder:"FILE" help:"PEM file with the root certificates for https URLs."`
}

// Share selects the stores of one generator, which starts as many processes as it needs.
type Share struct {
	GroupNames     []string  `name:"groups" placeholder:"NAME" help:"Run only these groups, so that other generators can run the rest. Default: all."`
	GeneratorCount int       `default:"1" help:"Number of generators, usually one for each machine. Without --generator-index, all are started on this machine."`
	GeneratorIndex *int      `help:"Run only this share of the stores, from 0. Requires --urls."`
	StartTime      time.Time `placeholder:"TIME" help:"Time 0, in RFC 3339. Default: as soon as this generator is ready."`
	IsPreloadOnly  bool      `name:"preload-only" help:"Stop after the preload. A later run verifies it instead of sending it."`
}

// loadWorkload validates c and returns the workload with the overrides applied.
func (c *Config) loadWorkload() (*workload.Workload, error) {
	w, err := workload.Load(c.WorkloadPath)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(w.Scale(c.Scale), c.ApplyOverrides(w)); err != nil {
		return nil, err
	}
	for _, name := range c.ReportNetworks {
		if w.FindNetwork(name) == nil {
			return nil, fmt.Errorf("--report-networks names %q, which workload %q does not define", name, w.Name)
		}
	}
	for _, name := range c.GroupNames {
		if !slices.ContainsFunc(w.Groups, func(group *workload.Group) bool { return group.Name == name }) {
			return nil, fmt.Errorf("--groups names %q, which workload %q does not define", name, w.Name)
		}
	}
	switch index := c.GeneratorIndex; {
	case c.MaxMemoryMiB < 0 || c.MaxMemoryMiB > 1<<30:
		return nil, fmt.Errorf("--max-memory-mib is %d, expected 0 to %d", c.MaxMemoryMiB, 1<<30)
	case wire.ValidateContactInterval(c.ContactInterval) != nil:
		return nil, fmt.Errorf("--contact-interval: %w", wire.ValidateContactInterval(c.ContactInterval))
	case !(c.SDKShare >= 0 && c.SDKShare <= 1):
		return nil, fmt.Errorf("--sdk-share is %v, expected 0 to 1", c.SDKShare)
	case c.GeneratorCount < 1:
		return nil, fmt.Errorf("--generator-count is %d, expected at least 1", c.GeneratorCount)
	case index != nil && (*index < 0 || *index >= c.GeneratorCount):
		return nil, fmt.Errorf("--generator-index is %d, expected 0 to %d", *index, c.GeneratorCount-1)
	case index != nil && len(c.URLs) == 0:
		return nil, errors.New("--generator-index requires --urls")
	case c.IsSecure && len(c.URLs) > 0 && (c.AuthSecret == "" || slices.ContainsFunc(c.URLs, func(url string) bool { return !strings.HasPrefix(url, "https://") })):
		return nil, errors.New("--secure with --urls requires https URLs and --jwt-secret")
	}
	return w, nil
}

// ApplyOverrides validates o and modifies w.
func (o *Overrides) ApplyOverrides(w *workload.Workload) error {
	override(&w.Seed, o.Seed)
	override(&w.Duration, o.Duration)
	override(&w.Warmup, o.Warmup)
	override(&w.DrainTimeout, o.DrainTimeout)
	override(&w.ServerCount, o.ServerCount)
	firstRate := w.Groups[0].EventRate
	switch {
	case w.Warmup < 0 || w.Warmup >= w.Duration:
		return fmt.Errorf("warm-up is %v, expected at least 0 and less than the duration %v", w.Warmup, w.Duration)
	case w.ServerCount < w.ReplicaCount:
		return fmt.Errorf("server count is %d, expected at least replica_count %d", w.ServerCount, w.ReplicaCount)
	case o.EventRate != nil && !(*o.EventRate >= 0 && *o.EventRate <= 1e9 && firstRate > 0):
		return fmt.Errorf("--rate is %v and the first group's events_per_s %v, expected 0 to 1e9 and a positive number", *o.EventRate, firstRate)
	case o.WriterCount != nil && *o.WriterCount < 1:
		return fmt.Errorf("--writer-count is %d, expected at least 1", *o.WriterCount)
	case o.PreloadCount != nil && (*o.PreloadCount < 0 || *o.PreloadCount > 1<<30):
		return fmt.Errorf("--preload-events is %d, expected 0 to %d", *o.PreloadCount, 1<<30)
	}
	for _, group := range w.Groups {
		if o.EventRate != nil {
			group.EventRate *= *o.EventRate / firstRate
		}
		if o.WriterCount != nil {
			group.WriterCount = min(*o.WriterCount, group.DeviceCount)
		}
		if o.PreloadCount != nil && group.WriterCount > 0 {
			group.PreloadEvents = workload.NewConstant(float64(*o.PreloadCount))
		}
	}
	if o.SkipsFaults {
		w.Faults = nil
	}
	for _, text := range o.ExtraFaults {
		if err := w.AddFault(text); err != nil {
			return err
		}
	}
	return nil
}

func override[T any](value, replacement *T) {
	if replacement != nil {
		*value = *replacement
	}
}
