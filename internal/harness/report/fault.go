package report

import "slices"

// settlingS is the time that the cluster gets to move its work off a faulty node.
const settlingS = 5

// Fault is one fault as it was carried out.
type Fault struct {
	AtS    float64 `json:"at_s"`
	ForS   float64 `json:"for_s"`
	Action string  `json:"action"`
	// Group is the group for whose store 0 the targets were resolved.
	Group string `json:"group,omitempty"`
	// Targets lists the roles, and Nodes the indexes that they resolved to.
	Targets []string `json:"targets"`
	Nodes   []int    `json:"nodes"`
	// IsExternal means that an operator was to inject the fault, at the stated time.
	IsExternal bool `json:"is_external,omitempty"`
	// LongestAckGapMs is the longest interval without an acknowledgement that
	// overlaps the fault, in the store for which the targets were resolved.
	LongestAckGapMs float64 `json:"longest_ack_gap_ms"`
	// WorstWindow covers the windows of Group from the fault's start until another
	// disturbance follows its recovery, and SettledWindow those of them from settlingS after the start.
	WorstWindow   WorstWindow `json:"worst_window"`
	SettledWindow WorstWindow `json:"settled_window"`
	// Groups covers the same windows as WorstWindow, by group. It is empty for an external fault.
	Groups map[string]FaultExcess `json:"groups,omitempty"`
}

// FaultExcess holds the highest p99 of Window.ExcessMs and of Window.OtherNodesExcessMs.
type FaultExcess struct {
	AllMs        float64 `json:"all_ms"`
	OtherNodesMs float64 `json:"other_nodes_ms"`
}

func (f *Fault) getDisturbance() Period { return Period{f.AtS - leadS, f.AtS + f.ForS + recoveryS} }

// summarizeWaits records what the devices of group waited.
func (f *Fault) summarizeWaits(group *Group, disturbances []Period) {
	f.LongestAckGapMs = group.findLongestAckGap(f.AtS, f.AtS+f.ForS)
	f.WorstWindow, f.SettledWindow = WorstWindow{}, WorstWindow{}
	for _, window := range f.listWindows(group, disturbances) {
		// A fault starts slightly after its time, which must not exclude one more window.
		if f.WorstWindow.addWindow(window); window.StartS >= f.AtS+settlingS-leadS {
			f.SettledWindow.addWindow(window)
		}
	}
}

func (f *Fault) summarizeGroups(groups map[string]*Group, disturbances []Period) {
	f.Groups = map[string]FaultExcess{}
	for name, group := range groups {
		var worst FaultExcess
		for _, window := range f.listWindows(group, disturbances) {
			worst.AllMs = max(worst.AllMs, roundFigure(window.ExcessMs.Quantile(0.99)))
			worst.OtherNodesMs = max(worst.OtherNodesMs, roundFigure(window.OtherNodesExcessMs.Quantile(0.99)))
		}
		f.Groups[name] = worst
	}
}

// listWindows returns those from the fault's start until another disturbance follows its recovery.
func (f *Fault) listWindows(group *Group, disturbances []Period) (windows []*Window) {
	own := f.getDisturbance()
	for _, window := range group.Windows {
		if !window.overlaps(own) && window.StartS < own.StartS {
			continue
		}
		if !window.overlaps(own) && slices.ContainsFunc(disturbances, window.overlaps) {
			break
		}
		windows = append(windows, window)
	}
	return windows
}

// SetFaultPeriods replaces the faults with external ones. If r lists as many, only their times change.
func (r *Report) SetFaultPeriods(periods []Period) {
	if len(r.Faults) != len(periods) {
		fault := Fault{Action: "fault", IsExternal: true}
		if shares := r.Generator.Shares; len(shares) > 0 {
			fault.Group = shares[0].Groups[0]
		}
		r.Faults = slices.Repeat([]Fault{fault}, len(periods))
	}
	for index, period := range periods {
		r.Faults[index].AtS, r.Faults[index].ForS = period.StartS, period.EndS-period.StartS
	}
}
