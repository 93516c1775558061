package rendezvous

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// maxListedCount bounds the generators that a line names, and the failures that a summary quotes.
const maxListedCount = 6

// WriteSummary describes the whole run at the time now, in a few lines. The last is the verdict.
func (s *State) WriteSummary(output io.Writer, now time.Time) {
	if s.Plan == nil {
		fmt.Fprintf(output, "No generator has published a plan yet. %d nodes report.\n", len(s.nodes))
		return
	}
	s.writeTimes(output, now)
	s.writeGenerators(output)
	s.writeNodes(output)
	verdict, _ := s.GetVerdict()
	fmt.Fprintln(output, verdict)
}

func (s *State) writeTimes(output io.Writer, now time.Time) {
	for _, phase := range slices.Sorted(maps.Keys(s.Releases)) {
		if late := s.Releases[phase].LateIndexes; len(late) > 0 {
			fmt.Fprintf(output, "Generators %v were not %v in time.\n", late, phase)
		}
	}
	startTime := s.GetStartTime()
	if startTime.IsZero() {
		fmt.Fprintf(output, "The load has not started. This phase began %.0f s ago.\n", now.Sub(s.barrierTime).Seconds())
		return
	}
	nowS := now.Sub(startTime).Seconds()
	fmt.Fprintf(output, "Time 0 is %s, and now is %.0f s of %.0f.\n", startTime.UTC().Format(time.RFC3339), nowS, s.Plan.Duration.Seconds())
	for _, fault := range s.Plan.OperatorFaults {
		if fault.AtS+fault.ForS > nowS {
			fmt.Fprintf(output, "The operator's %s of %v for %.0f s is due in %.0f s.\n", fault.Action, fault.Targets, fault.ForS, fault.AtS-nowS)
		}
	}
	for _, fault := range s.ListFaults() {
		fmt.Fprintf(output, "Node index %d: %s at %.0f s for %.0f s.\n", fault.Nodes[0], fault.Action, fault.AtS, fault.ForS)
	}
}

func formatSpread(values []float64) string {
	slices.Sort(values)
	return fmt.Sprintf("%.0f, %.0f, %.0f", values[len(values)/2], values[len(values)*9/10], values[len(values)-1])
}

func (s *State) writeGenerators(output io.Writer) {
	var total GeneratorStatus
	var lagsMs []float64
	phases, excessesMs := map[Phase][]*generatorState{}, map[string][]float64{}
	for _, index := range slices.Sorted(maps.Keys(s.generators)) {
		g := s.generators[index]
		if phases[g.Phase] = append(phases[g.Phase], g); g.Phase != Running {
			continue
		}
		total.DeviceCount += g.DeviceCount
		total.LiveCount += g.LiveCount
		total.PendingCount += g.PendingCount
		total.DelayedDialCount += g.DelayedDialCount
		total.CPUCores += g.CPUCores
		lagsMs = append(lagsMs, g.LagMs)
		for name, excessMs := range g.ExcessP99Ms {
			excessesMs[name] = append(excessesMs[name], excessMs)
		}
	}
	for _, phase := range slices.Sorted(maps.Keys(phases)) {
		generators := phases[phase]
		fmt.Fprintf(output, "Generators %v: %d", phase, len(generators))
		if phase == Preloading || phase == Connecting || phase == ReadingLogs {
			slices.SortStableFunc(generators, func(a, b *generatorState) int { return int(a.Percent - b.Percent) })
			for _, g := range generators[:min(len(generators), maxListedCount)] {
				fmt.Fprintf(output, "; index %d at %d%%", g.Index, g.Percent)
			}
		}
		fmt.Fprintln(output, ".")
	}
	if len(lagsMs) > 0 {
		fmt.Fprintf(output, "%d of %d devices are live, with %d pending events and %d delayed dials, on %.1f cores.\n",
			total.LiveCount, total.DeviceCount, total.PendingCount, total.DelayedDialCount, total.CPUCores)
		fmt.Fprintf(output, "Median, p90 and worst generator, in ms: lag %s", formatSpread(lagsMs))
		for _, name := range slices.Sorted(maps.Keys(excessesMs)) {
			fmt.Fprintf(output, "; %s excess p99 %s", name, formatSpread(excessesMs[name]))
		}
		fmt.Fprintln(output, ".")
	}
	failed := slices.DeleteFunc(phases[Finished], func(g *generatorState) bool { return g.Failure == "" })
	for _, g := range failed[:min(len(failed), maxListedCount)] {
		fmt.Fprintf(output, "Generator %d failed: %s\n", g.Index, g.Failure)
	}
}

func (s *State) writeNodes(output io.Writer) {
	var current, measured Usage
	var busiest NodeStatus
	var silentIndexes []int
	for index := range s.Plan.NodeIDs {
		node := s.nodes[index]
		if node != nil && node.measuredCount > 0 {
			measured.add(node.measuredSum, 1/float64(node.measuredCount))
		}
		if node == nil || s.elapsed-node.lastSeen > 2*StatusInterval {
			silentIndexes = append(silentIndexes, index)
		} else if current.add(node.Usage, 1); node.ConnectionCount > busiest.ConnectionCount {
			busiest = node.NodeStatus
		}
	}
	const format = "%s, the nodes used %.1f cores; their machines had %.1f busy and %.1f stolen.\n"
	fmt.Fprintf(output, format, "Lately", current.Node, current.Busy, current.Stolen)
	if measured != (Usage{}) {
		fmt.Fprintf(output, format, "In the measured interval", measured.Node, measured.Busy, measured.Stolen)
	}
	if busiest.ConnectionCount > 0 {
		fmt.Fprintf(output, "The most connected node has index %d, with %d connections.\n", busiest.Index, busiest.ConnectionCount)
	}
	if len(silentIndexes) > 0 {
		fmt.Fprintf(output, "Node indexes %v have no recent status.\n", silentIndexes)
	}
}

// GetVerdict returns one line for a state with a plan. A run passes if all its stores did and no node exited by itself.
func (s *State) GetVerdict() (verdict string, hasPassed bool) {
	var storeCount int
	var failedIndexes, exitedIndexes []int
	for _, index := range slices.Sorted(maps.Keys(s.generators)) {
		if storeCount += s.generators[index].PassedStoreCount; s.generators[index].Failure != "" {
			failedIndexes = append(failedIndexes, index)
		}
	}
	for _, incident := range s.Incidents {
		if incident.Action == Exit {
			exitedIndexes = append(exitedIndexes, incident.NodeIndex)
		}
	}
	indexes, lostIndexes := s.listBehind(Finished)
	hasPassed = len(indexes)+len(failedIndexes)+len(exitedIndexes) == 0 && storeCount == s.Plan.StoreCount
	switch {
	case hasPassed:
		verdict = "PASSED"
	case s.HasEnded():
		verdict = "FAILED"
	default:
		verdict = "UNFINISHED"
	}
	verdict += fmt.Sprintf(": %d of %d stores passed", storeCount, s.Plan.StoreCount)
	if faultCount := len(s.ListFaults()); s.HasEnded() && faultCount != s.Plan.FaultCount {
		verdict += fmt.Sprintf("; the load had %d faults in place of %d", faultCount, s.Plan.FaultCount)
	}
	appendIndexes := func(label string, indexes []int) {
		if len(indexes) > 0 {
			verdict += fmt.Sprintf("; %s %v", label, indexes)
		}
	}
	if len(indexes) <= s.Plan.GeneratorCount/2 {
		appendIndexes("unfinished generators", indexes)
	}
	appendIndexes("lost generators", lostIndexes)
	appendIndexes("failed generators", failedIndexes)
	appendIndexes("exits of node indexes", exitedIndexes)
	return verdict, hasPassed
}
