package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/wistera/lineal/internal/harness/cluster"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

// listFaults returns the faults that start during the load.
func (r *run) listFaults() []workload.Fault {
	return slices.DeleteFunc(slices.Clone(r.workload.Faults), func(fault workload.Fault) bool { return fault.Start >= r.workload.Duration })
}

func (r *run) describeFault(fault *workload.Fault) report.Fault {
	result := report.Fault{Action: string(fault.Action), Group: r.workload.Groups[fault.GroupIndex].Name}
	for _, role := range fault.Targets {
		result.Targets = append(result.Targets, string(role))
	}
	return result
}

// listExternalFaults returns the faults as an operator is to inject them.
func (r *run) listExternalFaults() (results []report.Fault) {
	for _, fault := range r.listFaults() {
		result := r.describeFault(&fault)
		result.AtS, result.ForS, result.IsExternal = fault.Start.Seconds(), (min(fault.End, r.workload.Duration) - fault.Start).Seconds(), true
		results = append(results, result)
	}
	return results
}

// injectFaults runs the workload's faults and returns when the last has ended.
func (r *run) injectFaults(ctx context.Context, clock *link.Clock, load load) []report.Fault {
	faults := r.listFaults()
	results := make([]report.Fault, len(faults))
	injector := &faultInjector{run: r, clock: clock, load: load, lastStatuses: map[string]storeStatus{}}
	var group sync.WaitGroup
	for index, fault := range faults {
		injector.readStoreStatus(ctx, injector.getStoreID(&fault))
		group.Go(func() {
			var err error
			if results[index], err = injector.runFault(ctx, &fault); err != nil {
				r.abort(fmt.Errorf("fault %s at %v: %w", fault.Action, fault.Start, err))
			}
		})
	}
	group.Wait()
	return results
}

type faultInjector struct {
	*run
	clock *link.Clock
	load  load

	mutex sync.Mutex
	// lastStatuses holds, by store ID, the latest status that named a leader.
	lastStatuses map[string]storeStatus
}

func (f *faultInjector) getStoreID(fault *workload.Fault) string {
	return f.config.StorePrefix + workload.FormatStoreName(f.workload.Groups[fault.GroupIndex], 0)
}

func (f *faultInjector) runFault(ctx context.Context, fault *workload.Fault) (result report.Fault, err error) {
	result = f.describeFault(fault)
	if !f.clock.SleepUntil(ctx, fault.ResolveTime) {
		return result, ctx.Err()
	}
	if result.Nodes, err = f.resolveTargets(ctx, fault); err != nil {
		return result, err
	}
	diskCopies := map[*cluster.Node]string{}
	for _, index := range result.Nodes {
		if node := f.cluster.Nodes()[index]; fault.Action == workload.RestoreDisk {
			if diskCopies[node], err = node.CopyDisk(); err != nil {
				return result, err
			}
		}
	}
	if !f.clock.SleepUntil(ctx, fault.Start) {
		return result, ctx.Err()
	}
	result.AtS = f.clock.Now().Seconds()
	f.load.markFaultyNodes(result.Nodes)
	f.logger.Info("starting a fault", "time_s", int(result.AtS), "action", fault.Action, "targets", fault.Targets, "node_indexes", result.Nodes)
	endFault, err := f.startFault(fault, result.Nodes, diskCopies)
	if err != nil {
		return result, err
	}
	if !f.clock.SleepUntil(ctx, min(fault.End, f.workload.Duration)) {
		return result, ctx.Err()
	}
	result.ForS = f.clock.Now().Seconds() - result.AtS
	return result, endFault()
}

func (f *faultInjector) startFault(fault *workload.Fault, indexes []int, diskCopies map[*cluster.Node]string) (end func() error, err error) {
	if fault.Action == workload.Partition || fault.Action == workload.PartitionOutbound {
		heal, err := f.cluster.Partition(indexes, fault.Action == workload.PartitionOutbound)
		return func() error { heal(); return nil }, err
	}
	// The targets of one fault fail at the same time.
	applyToTargets := func(apply func(position int) error) error {
		errs := make([]error, len(indexes))
		var group sync.WaitGroup
		for position := range indexes {
			group.Go(func() { errs[position] = apply(position) })
		}
		group.Wait()
		return errors.Join(errs...)
	}
	ends := make([]func() error, len(indexes))
	err = applyToTargets(func(position int) (err error) {
		ends[position], err = f.startNodeFault(fault, indexes[position], diskCopies)
		return err
	})
	return func() error { return applyToTargets(func(position int) error { return ends[position]() }) }, err
}

func (f *faultInjector) startNodeFault(fault *workload.Fault, index int, diskCopies map[*cluster.Node]string) (end func() error, err error) {
	var undo func()
	switch node := f.cluster.Nodes()[index]; fault.Action {
	case workload.Isolate:
		undo = f.cluster.Isolate(index)
	case workload.Delay:
		undo = node.Delay(fault.Delay)
	case workload.LimitBandwidth:
		undo = node.LimitBandwidth(fault.MbitRate)
	case workload.SlowDisk:
		undo = node.SlowDisk(fault.Delay)
	case workload.LimitCPU:
		return node.LimitCPU(fault.CPUShare), nil
	case workload.Pause:
		return node.Resume, node.Pause()
	case workload.WipeDisk, workload.RestoreDisk:
		node.Kill()
		return node.Restart, node.ReplaceDisk(diskCopies[node])
	default:
		node.Kill()
		return node.Restart, nil
	}
	return func() error { undo(); return nil }, nil
}

// resolveTargets returns the sorted indexes of the nodes that have the fault's roles.
func (f *faultInjector) resolveTargets(ctx context.Context, fault *workload.Fault) ([]int, error) {
	status := f.readStoreStatus(ctx, f.getStoreID(fault))
	followers := slices.DeleteFunc(slices.Sorted(slices.Values(status.Replicas)), func(nodeID uint64) bool { return nodeID == status.Leader })
	nodeIDs := append([]uint64{status.Leader}, followers...)
	var indexes []int
	for _, role := range fault.Targets {
		switch position := slices.Index([]workload.Role{workload.Leader, workload.FirstFollower, workload.SecondFollower}, role); {
		case role == workload.AllNodes:
			for index := range f.cluster.Nodes() {
				indexes = append(indexes, index)
			}
		case role == workload.MostConnected:
			statuses := probeNodes[nodeStatus](ctx, f.endpoint, nodeStatusPath, probeTimeout, f.isStopped)
			busiest := slices.MaxFunc(statuses, func(a, b nodeStatus) int { return a.ConnectionCount - b.ConnectionCount })
			indexes = append(indexes, slices.Index(statuses, busiest))
		case status.Leader == 0 || position >= len(nodeIDs):
			return nil, fmt.Errorf("store %q has no %s: leader %d, replicas %v", f.getStoreID(fault), role, status.Leader, status.Replicas)
		default:
			indexes = append(indexes, int(nodeIDs[position])-1)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes), nil
}

func (f *faultInjector) isStopped(index int) bool { return !f.cluster.Nodes()[index].IsRunning() }

// readStoreStatus returns the status on which most replicas agree, since a node that
// is cut off may name an old leader. Without a leader, it returns the previous status.
func (f *faultInjector) readStoreStatus(ctx context.Context, storeID string) storeStatus {
	statuses := probeNodes[storeStatus](ctx, f.endpoint, formatStoreStatusPath(storeID), probeTimeout, f.isStopped)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	voteCounts, maxVoteCount := map[uint64]int{}, 0
	for index, status := range statuses {
		if status.Leader == 0 || !slices.Contains(status.Replicas, uint64(index+1)) {
			continue
		}
		if voteCounts[status.Leader]++; voteCounts[status.Leader] > maxVoteCount {
			maxVoteCount, f.lastStatuses[storeID] = voteCounts[status.Leader], status
		}
	}
	return f.lastStatuses[storeID]
}
