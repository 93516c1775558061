package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/harness/rendezvous"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

const (
	// clusterTimeout is the time for the nodes to start and for the operator's "lineal init".
	clusterTimeout = 5 * time.Minute
	// Generator 0 publishes the plan. If it does not, the others try from planTimeout on, planDelay after each other.
	planTimeout, planDelay = 20 * time.Second, 2 * time.Second
	// fleetStartDelay lets every generator read the start time before it has passed.
	fleetStartDelay = 5 * time.Second
	maxFailureSize  = 400
)

// Fleet makes generators on separate machines agree on their stores and times.
type Fleet struct {
	Layout          string        `name:"fleet" placeholder:"GROUPS:COUNT ..." help:"The groups and the number of generators of each kind, such as 'depot:5 branch,crew:8'. --generator-index counts through all kinds. The generators divide the stores by their replicas, and start together."`
	PreloadTimeout  time.Duration `default:"5m" help:"Longest wait for the preloads of the other generators."`
	ConnectDuration time.Duration `default:"24s" help:"Time over which the devices connect."`
}

// fleetMember is this generator's part in a run with a Fleet.
type fleetMember struct {
	*run
	// index is among the generatorCount of all kinds.
	index, generatorCount int
	attempt               int
	store                 *rendezvous.Store
	stopStatuses          func()

	mutex sync.Mutex
	phase rendezvous.Phase
	// readProgress is nil before the load exists.
	readProgress func() *progress
}

// newFleetMember replaces r.config.Share with the share among the generators of this one's kind.
func newFleetMember(r *run) (*fleetMember, error) {
	c, m := r.config, &fleetMember{run: r, stopStatuses: func() {}}
	if c.GeneratorIndex == nil || len(c.URLs) == 0 || len(c.GroupNames) > 0 || c.GeneratorCount != 1 || !c.StartTime.IsZero() || c.IsPreloadOnly {
		return nil, errors.New("--fleet requires --urls and --generator-index, and excludes --groups, --generator-count, --start-time and --preload-only")
	}
	m.index = *c.GeneratorIndex
	var names []string
	for kind := range strings.FieldsSeq(c.Layout) {
		groups, countText, _ := strings.Cut(kind, ":")
		generatorCount, err := strconv.Atoi(countText)
		if err != nil || generatorCount < 1 {
			return nil, fmt.Errorf("--fleet has %q, expected groups and a positive count, such as branch,crew:8", kind)
		}
		if index := m.index - m.generatorCount; index >= 0 && index < generatorCount {
			c.Share = Share{GroupNames: strings.Split(groups, ","), GeneratorCount: generatorCount, GeneratorIndex: &index}
		}
		names, m.generatorCount = append(names, strings.Split(groups, ",")...), m.generatorCount+generatorCount
	}
	if m.index < 0 || m.index >= m.generatorCount {
		return nil, fmt.Errorf("--generator-index is %d, expected 0 to %d", m.index, m.generatorCount-1)
	}
	if err := r.loadWorkload(); err != nil {
		return nil, err
	}
	if expected := new(Share).listGroups(r.workload); !slices.Equal(slices.Sorted(slices.Values(names)), slices.Sorted(slices.Values(expected))) {
		return nil, fmt.Errorf("--fleet names the groups %v, expected each of %v once", names, expected)
	}
	return m, nil
}

// listParameters returns everything on which a generator's stores or load depend.
func (m *fleetMember) listParameters() (map[string]string, error) {
	c := m.config
	source, err := os.ReadFile(c.WorkloadPath)
	return map[string]string{
		"workload": formatDigest(source), "--urls": formatDigest(encodeJSON(c.URLs)), "--fleet": strings.Join(strings.Fields(c.Layout), " "),
		"--scale": fmt.Sprint(c.Scale), "--conflict-scope": string(c.ConflictScope), "--sdk-share": fmt.Sprint(c.SDKShare),
		"--report-networks": strings.Join(c.ReportNetworks, ","), "--contact-interval": c.ContactInterval.String(), "overrides": string(encodeJSON(c.Overrides)),
	}, err
}

func (m *fleetMember) openStore(types ...string) *rendezvous.Store {
	return rendezvous.Open(m.endpoint.anyNodes[m.index%len(m.config.URLs)], m.config.StorePrefix, types...)
}

// join waits for the cluster, and takes the topology and the placement from the first plan in the store.
func (m *fleetMember) join(ctx context.Context) error {
	parameters, err := m.listParameters()
	if err != nil {
		return err
	}
	if m.endpoint, err = newEndpoint(&m.config.Target); err != nil {
		return err
	}
	store := m.openStore()
	m.logger.Info("waiting for the cluster")
	var plan *rendezvous.Plan
	var hasEnded bool
	if !waitUntil(ctx, time.Now().Add(clusterTimeout), func() bool {
		err = store.Read(ctx, func(state *rendezvous.State) { hasEnded = state.HasEnded() })
		return err == nil
	}) {
		return fmt.Errorf("the cluster does not serve after %v: %w", clusterTimeout, err)
	}
	if hasEnded {
		return errors.New("the cluster has already had this run: choose a new --store-prefix")
	}
	deadline := time.Now().Add(time.Duration(min(m.index, 1))*planTimeout + time.Duration(m.index)*planDelay)
	readPlan := func(state *rendezvous.State) bool {
		plan, m.attempt = state.Plan, state.GetAttempt(m.index)
		return plan != nil || time.Now().After(deadline)
	}
	if err := store.WaitUntil(ctx, readPlan); err != nil {
		return err
	}
	if plan == nil {
		// One node that answers late must not cost the run this generator.
		if !waitUntil(ctx, time.Now().Add(clusterTimeout), func() bool {
			plan, err = m.newPlan(ctx, parameters)
			return err == nil
		}) {
			return err
		}
		if err := errors.Join(store.Publish(ctx, rendezvous.Message{Plan: plan}), store.WaitUntil(ctx, readPlan)); err != nil {
			return err
		}
	}
	// A second generator with this index must not publish its failure in place of the first one's verdict.
	host, _ := os.Hostname() // It is only for the message.
	process := fmt.Sprintf("process %d on %s since %s", os.Getpid(), host, time.Now().UTC().Format(time.RFC3339Nano))
	if first, err := store.Agree(ctx, fmt.Sprintf("generator %d, attempt %d", m.index, m.attempt), process); err != nil || first != process {
		return cmp.Or(err, fmt.Errorf("--generator-index %d is taken by %s", m.index, first))
	}
	m.store = store
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if parameters[name] != plan.Parameters[name] {
			return fmt.Errorf("%s is %s here, but %s on the generator that published the plan", name, parameters[name], plan.Parameters[name])
		}
	}
	m.topology, m.placement = topology{PartitionCount: len(plan.Replicas), NodeIDs: plan.NodeIDs}, &Placement{plan.Replicas}
	m.stopStatuses = repeatPeriodically(ctx, rendezvous.StatusInterval, func() {
		if err := m.publishStatus(ctx); err != nil && ctx.Err() == nil {
			m.logger.Warn("cannot publish the status", "error", err)
		}
	})
	return m.publishStatus(ctx)
}

func (m *fleetMember) newPlan(ctx context.Context, parameters map[string]string) (*rendezvous.Plan, error) {
	if err := m.endpoint.waitUntilReady(ctx); err != nil {
		return nil, err
	}
	layout, err := m.endpoint.readTopology(ctx, m.index)
	if err != nil {
		return nil, err
	}
	if index := slices.Index(layout.NodeIDs, 0); index >= 0 {
		return nil, fmt.Errorf("node %s did not return its ID within %v", m.config.URLs[index], topologyTimeout)
	}
	placement, err := m.endpoint.readPlacement(ctx, layout.PartitionCount)
	if err != nil {
		return nil, err
	}
	plan := &rendezvous.Plan{
		Parameters: parameters, NodeIDs: layout.NodeIDs, Replicas: placement.Replicas, GeneratorCount: m.generatorCount,
		StoreCount: m.newReport().Run.WorkloadStoreCount, Warmup: m.workload.Warmup, Duration: m.workload.Duration, FaultCount: len(m.listFaults()),
	}
	for index, fault := range m.listFaults() {
		if !isSupervised(&fault) {
			plan.OperatorFaults = append(plan.OperatorFaults, m.listExternalFaults()[index])
		}
	}
	return plan, nil
}

// verifyDivision catches what the parameters do not show, such as another build or another processor's rounding.
func (m *fleetMember) verifyDivision(ctx context.Context, shares [][]costedStore) error {
	hasher := xxh3.New()
	for index, share := range shares {
		for _, store := range share {
			fmt.Fprintln(hasher, index, store.GroupIndex, store.Index, store.PreloadCount)
		}
	}
	key, digest := "division of "+strings.Join(m.config.GroupNames, ","), fmt.Sprintf("%016x", hasher.Sum64())
	first, err := m.store.Agree(ctx, key, digest)
	if err == nil && first != digest {
		return fmt.Errorf("the %s is %s here, but %s on another generator: use one build on all machines", key, digest, first)
	}
	return err
}

func (m *fleetMember) beginPhase(next rendezvous.Phase, readProgress func() *progress) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.phase, m.readProgress = next, readProgress
}

func (m *fleetMember) publishStatus(ctx context.Context) error {
	m.mutex.Lock()
	status, readProgress := &rendezvous.GeneratorStatus{Index: m.index, Attempt: m.attempt, Phase: m.phase}, m.readProgress
	m.mutex.Unlock()
	if readProgress != nil {
		p := readProgress()
		if status.Phase == rendezvous.Running {
			status.Phase += rendezvous.Phase(max(p.Phase-running, 0))
		}
		status.Percent, status.DeviceCount = 100*p.DoneCounts[p.Phase]/max(p.TotalCounts[p.Phase], 1), p.TotalCounts[connecting]
		status.LiveCount, status.PendingCount, status.DelayedDialCount = p.LiveCount, p.PendingCount, p.DelayedDialCount
		status.CPUCores, status.ExcessP99Ms = math.Round(100*p.CPUCores)/100, map[string]float64{}
		for name, recent := range p.Recent {
			if recent.ScheduledCount > 0 {
				status.ExcessP99Ms[name], status.LagMs = math.Round(recent.ExcessMs.Quantile(0.99)), max(status.LagMs, math.Round(recent.MaxLagMs))
			}
		}
	}
	return m.store.Publish(ctx, rendezvous.Message{Generator: status})
}

// passBarrier takes Preloaded or Connected, and returns when the next phase is to start.
func (m *fleetMember) passBarrier(ctx context.Context, phase rendezvous.Phase, readProgress func() *progress) (time.Time, error) {
	timeout, delay := m.config.PreloadTimeout, time.Duration(0)
	if phase == rendezvous.Connected {
		timeout, delay = m.config.ConnectDuration+2*minConnectTimeout, fleetStartDelay
	}
	m.logger.Info(phase.String() + "; waiting for the other generators")
	m.beginPhase(phase, readProgress)
	if err := m.publishStatus(ctx); err != nil {
		return time.Time{}, err
	}
	release, err := m.store.PassBarrier(ctx, phase, timeout, delay)
	if len(release.LateIndexes) > 0 {
		m.logger.Warn("continuing without some generators", "indexes", release.LateIndexes)
	}
	m.beginPhase(phase+1, readProgress)
	return release.Time, err
}

// replaceFaults gives result the faults as the nodes' supervisors saw them.
func (m *fleetMember) replaceFaults(ctx context.Context, result *report.Report) {
	expectedCount := len(result.Faults)
	store := m.openStore(rendezvous.PlanType, rendezvous.ReleaseType, rendezvous.IncidentType)
	if err := store.Read(ctx, func(state *rendezvous.State) { result.Faults = state.ListFaults() }); err != nil {
		result.Notes = append(result.Notes, fmt.Sprintf("A generator assumes the workload's times for the faults: %v.", err))
	} else if len(result.Faults) != expectedCount {
		result.Notes = append(result.Notes, fmt.Sprintf("The workload has %d faults, but the nodes' supervisors saw %d.", expectedCount, len(result.Faults)))
	}
	for index := range result.Faults {
		result.Faults[index].Group = cmp.Or(result.Faults[index].Group, m.workload.Groups[0].Name)
	}
}

// finish publishes the verdict, also after ctx has ended.
func (m *fleetMember) finish(ctx context.Context, result *report.Report, runErr error) {
	if m.stopStatuses(); m.store == nil {
		return
	}
	status := &rendezvous.GeneratorStatus{Index: m.index, Attempt: m.attempt, Phase: rendezvous.Finished}
	switch {
	case runErr != nil:
		status.Failure = runErr.Error()
	case result.OK:
		status.PassedStoreCount = result.Run.StoreCount
	default:
		status.Failure = fmt.Sprint("violations of ", result.Violations[:min(len(result.Violations), 1)])
	}
	status.Failure = status.Failure[:min(len(status.Failure), maxFailureSize)]
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*rendezvous.StatusInterval)
	defer cancel()
	if err := m.store.Publish(ctx, rendezvous.Message{Generator: status}); err != nil {
		m.logger.Warn("cannot publish the verdict", "error", err)
	}
}

// StatusRequest selects the run whose state WriteStatus prints, and the moment.
type StatusRequest struct {
	Target
	Until   *time.Duration `xor:"until" help:"First wait until this time of the load, such as 0s or 190s."`
	IsFinal bool           `name:"until-end" xor:"until" help:"First wait for the verdict, and fail unless the run has passed."`
	Timeout time.Duration  `default:"9m" help:"Longest wait."`
}

// WriteStatus describes all machines of a run with a Fleet.
func WriteStatus(ctx context.Context, request *StatusRequest, output io.Writer) error {
	if len(request.URLs) == 0 {
		return errors.New("--urls is required")
	}
	e, err := newEndpoint(&request.Target)
	if err != nil {
		return err
	}
	var hasPassed bool
	deadline := time.Now().Add(request.Timeout)
	err = rendezvous.Open(e.anyNodes[0], request.StorePrefix).WaitUntil(ctx, func(state *rendezvous.State) bool {
		startTime := state.GetStartTime()
		isEarly := request.IsFinal || (request.Until != nil && (startTime.IsZero() || time.Since(startTime) < *request.Until))
		if isEarly && !state.HasEnded() && time.Now().Before(deadline) {
			return false
		}
		if state.WriteSummary(output, time.Now()); state.Plan != nil {
			_, hasPassed = state.GetVerdict()
		}
		return true
	})
	if err == nil && request.IsFinal && !hasPassed {
		return errors.New("the run has not passed")
	}
	return err
}

// isSupervised reports whether the nodes' supervisors inject fault.
func isSupervised(fault *workload.Fault) bool {
	return fault.Action == workload.Kill && slices.Equal(fault.Targets, []workload.Role{workload.Leader})
}
